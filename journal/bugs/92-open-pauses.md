# 92. A reader can have adds wait for longer than was promised

**How it showed.** A reader is to delay adds by at most 250 ms, and for 40% of the time. One that keeps asking has them wait for up to 700 ms and 70% of
the time where replicas are close, and at most 1.5 s and 80%. It must have the right to read the counter.

**Cause.** It is the price of the fix for [bug 49](49-hidden-credits.md), which was worse: any payer could keep a balance from being read for good.

**Open.** The two promises cannot both be kept while an add may stay undecided for over 250 ms. A reader must see every add that was saved before it began.
To agree with the snapshots, it must then see each that is stamped before those and commits, so it has to wait for a stalled one. And
[later adds must wait with it](../../docs/reading.md#counters). A part may wait for a key for 400 ms, and to cut that short starved honest writes.

Replicas could keep a pause open only on evidence of a stalled add. That would bound nothing, since a hostile reader can stall an add of its own. And where one
honest replica holds the add, its word is all the evidence that there is, and the liar can give the same.

**Test.** `hostile_readers_that_keep_asking_keep_adds_waiting_for_at_most_two_fifths_of_the_time`, in `voting_attacks::busy_counters`, is expected to fail.
The one before it holds them to the new bound.
