# 528. Two restored backups covered for a witness that had been rolled back

**How it showed.** A backup that is newer than all three witnesses proves that one of them is false, and a revival must refuse. It did with one backup.
An independent check restored two or three, as the runbook says to. The witnesses then started without `--force`, and what had been saved after the
backups was gone.

**Cause.** Two peers are sources enough for a copy. So the witnesses caught up from the backups, even before they were marked, and then passed the check
that one of them has the newest seal's data.

**Fix.** A replica whose own log is not stale copies an epoch only if a peer that has started has it, or one that its mark trusts. A forced mark trusts
all. Within the promises that costs at most the wait for a peer's start, which never waits for a copy unless it is stale.

**What is left.** If nothing committed between the witnesses' end and the backup, they apply the empty seals with no copy, and pass. No later seal covers
what is lost then, so the guarantees' exception applies. The false witness could tell, since it has signed a seal of an epoch that its log has not closed.
But the only lasting record of that is to be stale, which not even `--force` passes, and that would turn a revival into a reload.

**Test.** `witnesses_do_not_make_up_from_restored_backups_for_what_they_have_lost`.
