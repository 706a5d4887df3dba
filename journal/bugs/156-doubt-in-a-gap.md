# 156. Four working replicas could wait for each other over a change to the charter

**How it showed.** An independent check of the core ran seed 2000917000043. It has not been seen on real processes.

**Cause.** Three replicas have a seal from the middle of a run of empty epochs, and need the fourth's reports to make
the seals before it. The fourth holds a change that only it voted for. So it is in doubt, and takes no later seal. The
three neither vote on the change, since its epoch counts as sealed, nor give a receipt, since that is not applied.

**Fix.** A replica in doubt takes a seal if a chain of empty reports leads to it from the epoch that it has applied, and
its store has no change that awaits its proof. Each honest signer of such a seal vouched for every epoch on the way, so
the change has aborted, and the old charter's keys are the right ones. Four leaked keys gain nothing new: they could
already seal the change's own epoch as empty.

The other way was for the three to answer "aborted" from a gap. It takes two such answers, and hand-overs can leave
three of the four holding the change, so that would have mended only this seed. The fix costs nothing, and changes no
message.

**Tests.** `and_one_in_which_it_holds_a_change_to_the_charter`, and for the seals that are still refused,
`a_replica_in_doubt_takes_no_seal_of_the_new_time_that_leaves_the_change_possible`.
