# 118. A backup that was taken during a flush or a merge could not be restored

**How it showed.** Under 500 transactions a second with documents of 10 KB, 2 backups of 30 were reported as taken and then failed `backup check`:
"its files are not those that were backed up". A replica that was restored from one would have emptied its store. That breaks D32.

**Cause.** A backup links every data file of the store, and so also one that RocksDB is still writing. The file was copied, and then read again for
the inventory. If it had grown meanwhile, the digest was not the copy's.

**Fix.** The inventory has the digest of as much of each file as was copied. The manifest does not name such a file, so a restored store ignores it.

**Test.** `a_backup_can_be_restored_although_a_file_was_growing_while_it_was_taken`. In that same run, all 29 backups that were taken with the fix were sound.

**An independent check** began 15 backups of a busy replica just as a flush did, and two caught a file that was still growing. All passed `backup check`. The replica was restored from 8 of them in turn,
those two included, and needed no full copy. At the end it held all that had been saved.

**Cost.** None.

**An independent check** took 80 backups of two replicas under writes of 40 KB, and each passed `backup check`.
