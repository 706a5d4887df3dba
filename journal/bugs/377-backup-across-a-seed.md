# 377. A backup that waited while the store was replaced hung for two minutes, and failed

**How it showed.** An independent check of the operator's tools began a backup of a split's child before it had its seed.

**Cause.** [The fix of 353](353-no-backup-of-a-volume.md) moved a backup's links into the store's folder, so they went with
the store. Their folder was made only once, and each later try took its absence for a race.

**Fix.** Each try makes that folder if it is gone, but never the store's own. By reading, the links would also have kept a
seed from taking the place of a store behind a symbolic link, so the child removes them first.

**Test.** `a_backup_that_waits_for_a_seal_goes_on_when_the_store_is_replaced`.
