# 120. A failed restore spoiled the next

**How it showed.** A restore failed part of the way, and the operator restored an older backup into the same folder. That was reported as done,
and the replica would then have emptied its store and copied everything from its peers.

**Cause.** The second restore copied its files beside those that the first had left, so the store did not match its inventory.

**Fix.** A restore first removes what an earlier one has left, as a backup always did.

**Test.** `a_restore_that_has_failed_does_not_spoil_the_next`.

**Cost.** None.

**An independent check** read what that can remove. It is only `unfinished` in the target, once that is locked and found to have no store and no log. A backup that is being taken
there holds the same lock.

**A second check** killed 21 restores part of the way, and restored an older backup into each folder. Each then passed `backup check`.
