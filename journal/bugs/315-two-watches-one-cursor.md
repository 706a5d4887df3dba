# 315. Two `watch` commands on one cursor both showed each change

**Found by** an independent check of the connectors. It happens when a timer starts one before the last has ended.

**Cause.** Nothing locked the file.

**Fix.** The file is locked, and so is each draft before it takes the name. A second command is refused. A lock file
beside it would have been left behind.

**Test.** `a_watch_that_is_stopped_resumes_with_nothing_missed_or_repeated`.
