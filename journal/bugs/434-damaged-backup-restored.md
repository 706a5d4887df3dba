# 434. `backup restore` reported success for a damaged backup

**How it showed.** An independent check changed, cut and removed a file of documents. `backup check` failed each backup, and
`restore` succeeded. The replica would then have discarded the store and copied everything, where an older backup would have done.

**Cause.** Only the replica's start held the files against the inventory.

**Fix.** `restore` does so before it makes anything, which costs one more read of the backup. So does `backup export`, to which
a manifest without its end would pass for an older state. It still exported a folder that had no inventory, until
[466](466-export-without-an-inventory.md).

**Test.** `a_backup_with_any_file_damaged_is_neither_restored_nor_exported`.
