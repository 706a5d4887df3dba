# 815. A power cut damaged folders that had just been moved

**How it showed.** [An independent check](../checking-0.4.0.md) moved all six folders of a shard to other disks with `mv`, started the replicas, and cut
the power 80 s later. Every store was damaged, and the shard did not serve again.

**Cause.** `mv` does not sync what it copies, and the store takes the files that it finds to be on disk. So the replicas went on from data that was only in memory. We first
put it down to the check, but an operator would move a folder in the same way.

**Fix.** A replica that starts syncs each file of its folder, log and store whose inode has changed in the last hour. To sync them all would slow the start of
a large store, and to sync the whole file system would wait for other programs' writes.

**Test.** `a_copy_that_kept_its_old_date_is_synced_until_the_kernel_has_written_it` covers the choice of files, and [the test of 850](850-failed-sync-ignored.md) fails unless a real start syncs a moved one. No test in the suite cuts the power to a real disk. The check's own run, still with no `sync`, now passes.
