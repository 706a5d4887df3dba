# 143. One of four that has missed a commit refuses its readers

**Open.** Nothing is lost or wrong, and each attempt aborts within a second. It came with shard verdicts.

**How it showed.** A key is deleted while two replicas are cut off. One comes back, the other crashes, and the liar falls silent. A transaction that read the
key as absent then aborts until the next seal, about 3 s later. If seals are held back as well, every attempt aborts. The old protocol saved the first.

**Cause.** A yes takes 4 votes, and the fourth replica finds the read stale. It would fetch a version that was cited, but the read of a deletion, a total or a
range cites no writer. So it learns of the commit only from the seal. The commit must be from before the second fault, since four cannot commit without each other.

**Not done.** A replica that hears from a peer after a silence could take that peer's list of unsealed commits. Lists are served only for the epoch that is being
sealed, so that needs a new request, a meter against a liar that asks for it, and a walk of the spill. Or [yes voters could name the writers](../verdicts-rounds.md#what-got-worse).

**Test.** `also_while_seals_are_held_back` is expected to fail. `a_reader_of_what_one_of_four_has_missed_is_saved_within_seconds` is its control.

**Thought through again.** Yes voters could show the verdicts of unsealed writers with a message that exists. But hidden credits make an honest peer find reads stale at will, and each showing spends that peer's budgets.
So it is a new defence with a new limit, for a delay of one seal. It has since been [built, but not checked](../precedence.md), and is left out.
