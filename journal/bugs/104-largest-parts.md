# 104. A crowd that deserts the largest parts stalls a shard

**Open.** It breaks promise 4. Nothing is lost, no answer is wrong, and memory stays within [its bound](../../docs/protocol/stalls.md#memory).

**How it shows.** 102 members send parts that read 1,000 keys each, a fifth of them with a value of 1 MiB, as fast as they can, and desert them.
An honest member that wrote keys of its own saved nothing for 13 s, and 2 of its 90 calls failed. Six replicas shared four busy cores. At 100 such
parts a second its longest pause was 0.2 s, but 8 to 41 s when the other attacks of the mixed test also ran at ten times their usual rate.
Without these parts, that mix paused it for 0.6 s. It has not been tried on replicas that each have a machine.

**Cause.** A window counts parts, and [the sum](../../docs/protocol/stalls.md#the-sum) takes each to cost 23 µs to clear. One of these costs about 3 ms
to lock, finish, commit and apply, and once it has its votes none of that can be refused. The stopwatch shares out only messages, votes and checks.
So epochs close with thousands undecided, the seals fall behind, and replicas lose their leases. Spilling then gives the crowd its room back,
and adds the work of writing each part out and reading it in again.

**Test.** `a_crowd_that_deserts_the_largest_parts_as_fast_as_it_may_pauses_no_one`, among the slow tests, is expected to fail.

**What might mend it.** No fix has been tried. A part could take a slot for every so many keys, but each member is sure of 4 MiB under way, which is
ten of these. Or large parts could share a quota, as dear jobs do, but replicas would refuse different ones, and split votes cost more still.
