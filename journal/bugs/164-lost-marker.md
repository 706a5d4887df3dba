# 164. A replica that loses an empty marker file exits at every start

**How it showed.** An independent check of the core removed the file `owner-...`, or the log's `mark-...`, as a file
system's repair can.

**Cause.** `DataFolder::check_owner` refuses data with no owner, although the signed marks show whose it is.
`check_marks` refuses a log with no mark, which it could take for a damaged one.

**Fix.** A folder that names no owner is ours if it has one of our marks, or our backup key. The log gets a spare mark,
in a file that is not empty. A log that has lost both is [set aside](162-unreadable-file.md), since anyone can write a
log, and the replica rejoins as after a loss. If the store has lost its mark too, any rows that can be read must be under our key
([375](375-unmarked-and-unflushed.md)). Anything else is still refused, and left as it is.

**A wrong turn.** The first fix had no spare. One clean-up of empty files at three replicas then made three stale disks,
which stop a shard for good. `a_shard_outlives_the_loss_of_every_empty_file_of_all_six` shows that it no longer does.

**Tests.** `a_folder_that_has_lost_its_owners_file_is_still_its_owners` and
`a_replica_rejoins_whichever_of_its_files_are_lost_or_unreadable`. The two tests of a peer's files are unchanged.
