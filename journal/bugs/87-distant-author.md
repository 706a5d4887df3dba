# 87. A liar aborts the writes of a distant author that misses one replica

**How it showed.** An author could not reach one honest replica, and its round trip to the others was 160 ms. No key was contended and no
member was hostile. The liar had 20 of its 20 writes aborted.

**Cause.** Since [bug 37](37-ties.md), two votes justify an abort. The replica that lacks the part gives one after the grace, and the liar
the other, so the author's `Log` must arrive within the grace. It waited 100 ms for the sixth vote first. It would have stopped after
two lapses, but it counted those only when a transaction was saved.

**Fix.** It also counts them when it has asked for a commit and got an abort. So it loses two attempts, and no more.

That left an author whose round trip is itself longer than the grace. So an abort by just two votes is now
acked only on the word of the author or of an honest finisher. A replica that anyone else shows it to
finishes the transaction itself, finds the four commit votes, and has the commit logged. How far off the author is no longer matters.

**Found by an independent check.** A member could make up a header, get two abort votes for it, and so have six honest replicas finish it in
every shard that it named, with no window to hold it back. That used up the budgets that their finishers need for real deserters: beside 40 members,
one held its keys for 550 ms and not 250. So a replica that does not hold the transaction now leaves it to those that do, unless a replica pays. To leave it
to them always was too slow for what only one holds, and starved a write. The fix could also be delayed by [bug 99](99-crowded-askers.md).

A later check found that changes to the charter had been left out, where one vote justifies an abort. So a liar could veto its own replacement, with
no one's help, whenever the author took longer than the grace to hear from every shard. Such an abort is now narrow too:
`a_liar_cannot_veto_its_own_replacement_because_the_author_is_slow`, in `testkit/sim/tests/charter.rs`. A test of [bug 35](35-lone-witness.md) had the liar flood its peers
with such aborts, which are no longer acked at once. Members now send the same flood, at the same times, as its authors.

That still left the author itself, which asked for the abort if the liar's was the only vote that it had soon after the grace. It now waits for up to 2 s, while
a commit is possible: `nor_because_its_vote_reaches_the_author_long_before_the_others`. So a change that has three commit votes, one abort vote and two
silent replicas can take that long to fail. A finisher still waits only half a grace for the other shards' votes. `a_lone_abort_vote_does_not_hurry_the_author_of_a_change_to_the_charter`
had demanded that very abort within 350 ms. It now demands it once the others are taken to be gone, after 1.5 s, and a test beside it keeps the old times for two votes.

**Test.** In `testkit/sim/tests/voting_attacks/missing_parts.rs`, from `an_author_stops_waiting_for_a_vote_that_has_cost_it_two_commits` to
`a_narrow_abort_of_a_made_up_header_sets_no_finisher_to_work`.

**Cost.** A deserted transaction that has two abort votes, and could still get four commit votes, is aborted up to 80 ms later. That takes a replica that
does not answer, or a wait for a key. If only one finisher has it, the log shard's own take as long again, and a round trip. None of this applies once its epoch has closed.

**What failed.** Two other rules were thought through, and not built. If the replica that lacks a part asked its peers for it before voting, every withheld part
would hold its keys for a round trip longer. If only those that hold it put off their acks, the liar and the one that lacks it would make the two acks that others adopt.
