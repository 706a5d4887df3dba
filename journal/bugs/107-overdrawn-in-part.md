# 107. A member that was overdrawn at only some replicas could be kept from writing

**How it showed.** Seed 500002004734 failed: after the storm, an honest member's update was aborted six times in a row, with no rival. Lost packets had
left it overdrawn at some replicas, which can last for three minutes. It is a twin of [bug 86](86-overdrawn-writer.md).

**Cause.** Those replicas held its part back until the end of the grace, and the others prepared it. Beside a liar's abort vote its author appealed, which had it
finished early, and a part that is held back got an abort vote as soon as finishers asked. A liar's fetch, or any member that waited for the key, did the same.

**Fix.** Such a part now gets its vote when half of the grace is over, if finishers ask.

**Test.** `nor_is_it_aborted_because_someone_waits_for_it_in_another_shard`, and that seed.

**Cost.** A staller that is overdrawn only in some shards can hold a key there for the second half of a grace, and elsewhere for the first. That is as long as anyone may without being charged.

**An independent check** measured that: such a staller kept a writer waiting until 108 ms after its `ts`, where it had been 31 ms, and one that has never been charged
manages 100 ms. It also found that readers could still keep an overdrawn member from writing, with or without this fix: [bug 108](108-overdrawn-and-overtaken.md).
