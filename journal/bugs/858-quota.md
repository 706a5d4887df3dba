# 858. A replica exited at the end of a quota

**How it showed.** An independent check of file handling used up a btrfs quota, and the replica exited within ten
writes.

**Cause.** Only `ENOSPC` counted as a full disk.

**Fix.** `EDQUOT` counts too. RocksDB does not resume from it, so the replica starts again from its disk, once a second
until there is room.

**Cost.** `statvfs` need not show a quota, so the reserve may not act first, and reads are not answered between those
starts.

**Test.** `one_error_during_a_start_costs_neither_the_log_nor_the_store` and
`only_an_error_about_the_file_itself_is_damage_whatever_rocksdb_was_doing`.
