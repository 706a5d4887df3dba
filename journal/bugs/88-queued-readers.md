# 88. Readers that queued behind one attempt at a write held up the next

**Fixed,** the last of it by shard verdicts (see the end).

**How it showed.** An independent check of the fix for [bug 64](64-much-read-record.md) had hostile readers of a record also write one of three other keys, so that they
waited for each other. In the simulator, beside a silent liar, a write of the record then took up to 3.1 s at a round trip of 70 ms, and over 6 s at 100 ms. Before that
fix it took 1.4 s and 3.3 s. The promise is 2 s.

**Cause.** A reservation barred only the readers that had yet to queue. Those that had queued behind the write stayed when its wait ran out, and could wait for almost as
long as its next attempt could. That attempt failed too, the reservation lapsed, and the honest writer was soon made to rest.

**Fix.** A reservation bars a reader that is already waiting, and a write whose wait runs out has those readers judged again at once. The same writes take up to 1.1 s and 1.5 s.

**Test.** `readers_that_wait_for_each_other_keep_a_distant_write_out_for_under_two_seconds`, and
`a_write_whose_wait_runs_out_turns_away_the_readers_that_are_waiting_for_other_keys`.

**Cost.** An honest reader that queued behind a write which gives up must try again. In the open test of bug 64, 97% of the readers are saved, where 98% were.

**What that left.** The fix for [bug 83](83-disk-under-a-second-old.md) doubled the hops. A write that waits in vain, and is aborted and then committed on the slow
path, takes 14 round trips beyond its wait. So the wait now shrinks again with distance. Of 144 simulated writes, the slowest took 1.97 s at a round trip of
100 ms. At 120 ms five took about 2.5 s, and at 150 ms they took up to 3 s. `nor_do_they_keep_it_out_for_longer_at_a_round_trip_of_150_ms` was expected to fail.
To end a part's wait after 400 ms if a write waited behind it helped at 70 ms, but made the writes slower at 100 ms.

**What failed.** Barring only the readers that would go on waiting still starved the write at 150 ms. Finishing a reader early if it got in past a waiting write gained
next to nothing, and failed more honest readers.

**Fixed by shard verdicts.** An abort and a commit take 6 round trips, and no longer 14. At 150 ms the slowest of the test's 24 writes takes 1.95 s, and it passes.
A liar that splits rounds is [a new way](142-split-rounds.md) to miss the 2 s.
