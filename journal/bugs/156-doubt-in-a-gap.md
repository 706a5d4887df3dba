# 156. Four working replicas can wait for each other over a change to the charter

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core ran seed 2000917000043. It has not been seen on real processes.

**Cause.** Three replicas have a seal from the middle of a run of empty epochs, and need the fourth's reports to make
the seals before it. The fourth holds a change that only it voted for. So it is in doubt, and takes no later seal. The
three neither vote on the change, since its epoch counts as sealed, nor give a receipt, since that is not applied.

**Test.** `and_one_in_which_it_holds_a_change_to_the_charter` is expected to fail. Its control holds a plain write.
