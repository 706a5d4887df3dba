# 87. A liar aborts the writes of a distant author that misses one replica

**How it showed.** An author could not reach one honest replica, and its round trip to the others was 160 ms. No key was contended and no
member was hostile. The liar had 20 of its 20 writes aborted.

**Cause.** Since [bug 37](37-ties.md), two votes justify an abort. The replica that lacks the part gives one after the grace, and the liar
the other, so the author's `Log` must arrive within the grace. It waited 100 ms for the sixth vote first. It would have stopped after
two lapses, but it counted those only when a transaction was saved.

**Fix.** It also counts them when it has asked for a commit and got an abort. So it loses two attempts, and no more.

**Open.** If the round trip itself is longer than the grace, every write is still aborted. Votes are cast at `ts`, so dating it ahead does
not help. A consortium with such members needs a longer `grace_ms`. A rule that waits longer on just two votes would only move the
limit, and let deserted transactions hold their keys for longer. None was tried.

**Test.** `an_author_stops_waiting_for_a_vote_that_has_cost_it_two_commits`, in `testkit/sim/tests/voting_attacks/missing_parts.rs`.
The one after it is expected to fail.
