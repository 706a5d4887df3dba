# 862. `restore` refused the folder of a replica that had emptied its store

**How it showed.** An independent check of disks followed the cure for four emptied stores. `restore` asked for a new
folder, which would have lost the vote log.

**Cause.** The replica had made a new, empty store.

**Fix.** A store that is older than the backup is set aside, and the log stays. The refusal of any other says to remove
only `store`.

**Cost.** None.

**Test.** `a_backup_is_restored_beside_the_vote_log_of_a_replica_that_has_emptied_its_store`.
