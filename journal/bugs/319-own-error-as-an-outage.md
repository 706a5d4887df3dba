# 319. One failure among many joined functions was reported as an outage

**Found by** an independent check of the clients. One of 60 gathered functions raised, at a round trip of 70 ms.

**Cause.** A failed attempt was run again with its pieces in turn, in case another order would pass. That took a round
trip for each.

**Fix.** Only a clash voids an attempt. Without one, the failure is what running that piece first would give.

**Test.** `a_failure_does_not_put_pieces_in_turn`.

**Cost.** As in 445b97c2, a gathered function can fail because it ran before an earlier one that it depends on. If the
functions share a key, the rerun in turn can still use up the call's time: see
[bug 298](298-piece-awaits-a-read-around-it.md).
