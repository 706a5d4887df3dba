# 466. `backup export` checked nothing if the inventory was damaged too

**How it showed.** An independent check cut the ends off a backup's manifest and its inventory. The export succeeded, as of epoch
42, though the backup was of epoch 53. A copy that lacked its inventory did the same.

**Cause.** [434](434-damaged-backup-restored.md) took any folder without a sound inventory for a replica's own, which has none.

**Fix.** A replica's own folder is known by its vote log. Any other must pass its inventory. A shard's last copy must still be
readable, so `--damaged` exports it all the same. That replaces the advice to move the inventory away.

**Test.** `a_backup_with_any_file_damaged_is_neither_restored_nor_exported`.
