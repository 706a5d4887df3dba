# 16. A backup of a store that had not moved was a success

**How it showed.** `backup take` of a dead replica, or of one whose seals had stopped, said "Backed up" and exited with 0 for ever.

**Cause.** It knew the seal's epoch, and not its time.

**Fix.** The store records when its newest epoch ended. `take` prints that, and fails if it is more than `--max-age` ago.

**Test.** `a_backup_of_a_store_that_has_stopped_moving_is_no_success`.

**Cost.** One more field in the store's metadata.
