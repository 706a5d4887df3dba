# 854. A replica that could not read its inventory threw away its restored store

**How it showed.** An independent check of disks restored a backup as root, and gave the service only `store`. The
replica called the backup altered, and deleted it.

**Cause.** Any error in reading `inventory` passed for a forged one. The spare mark and several tests of whether a file
exists dropped their errors too.

**Fix.** Only a missing or damaged file counts as lost. Any other error stops the replica, and names the file.

**Cost.** None.

**Test.** `a_protected_backup_is_restored_and_served_under_a_folder_that_cannot_be_listed`.
