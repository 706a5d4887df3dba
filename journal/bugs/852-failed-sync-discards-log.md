# 852. One failed sync during a start discarded a sound vote log

**How it showed.** An independent check of disks failed one `fdatasync` on each of three starting replicas. They set
their logs aside, and the shard stopped.

**Cause.** Every `EIO` from opening the log counted as damage, though opening also writes.

**Fix.** A log is set aside for an error only if one of its files stays unreadable. Otherwise the replica stops, and its
next start finds the log whole. Remains that cannot be listed are now kept for as long as a log's.

**Cost.** A log with a bad sector is set aside 8 s later.

**Test.** `one_error_during_a_start_costs_neither_the_log_nor_the_store` and
`remains_that_cannot_be_listed_are_kept_as_long_as_a_logs`.
