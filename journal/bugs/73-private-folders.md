# 73. A backup into an existing folder was readable by everyone

**How it showed.** With `--to` a folder of mode 755, the backup in it was 755 too. A data folder followed the umask.

**Cause.** The mode was set only on the folder of backups, and only if `take` made it.

**Fix.** The one function that makes the data folder, its log, its store and each backup sets mode 700, even on one that was there.

**Test.** `a_backup_is_private_although_the_folder_for_backups_was_there_before`.

**Found by an independent check.** The runbook for a lost shard wrote its exports under the shell's umask. It now sets one.
