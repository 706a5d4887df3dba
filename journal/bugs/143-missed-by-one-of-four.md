# 143. One of four that has missed a commit refuses its readers

**Open in part.** A reader's first attempt or two still abort, and a later one is saved. Nothing is lost or wrong. It came with shard verdicts.

**How it showed.** A key is deleted while two replicas are cut off. One comes back, the other crashes, and the liar falls silent. A transaction that read the
key as absent then aborts until the next seal, about 3 s later. If seals are held back as well, every attempt aborts. The old protocol saved the first.

**Cause.** A yes takes 4 votes, and the fourth replica finds the read stale. It would fetch a version that was cited, but the read of a deletion, a total or a
range cites no writer. So it learns of the commit only from the seal. The commit must be from before the second fault, since four cannot commit without each other.

**Fix, in part.** After an abort to which one peer alone objected, and to its reads, the yes voters show it the verdicts of the unsealed commits behind
those reads (`resolve/missed.rs`). It then fetches them. The message is an old one, so no level is needed. In the test the third attempt is saved.

**Cost.** Up to 256 verdicts from each yes voter for such an abort. The author pays for them from its budget for reading.

**What is left.** The attempts that come before the peer has caught up. Commits that are spilled, or beyond the first 256, still wait for a seal.
To save the first attempt, the replica would have to abstain on every read that cites no writer and differs, since it cannot know that it is the fourth.
A stale read of a counter or a range that split the votes would then hold its keys for 450 ms and a wait. That was not built.

**Not chosen.** A replica that hears from a peer after a silence could take that peer's list of unsealed commits. Lists are served only for the epoch that is being
sealed, so that needs a new request, a meter against a liar that asks for it, and a walk of the spill.

**Test.** `also_while_seals_are_held_back` was expected to fail, and passes. `and_at_its_first_attempt` is expected to fail.
