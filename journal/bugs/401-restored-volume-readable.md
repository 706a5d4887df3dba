# 401. A restore left the records on a new volume open to other users

**How it showed.** An independent check of [the fix of 376](376-new-volume-passes-for-data.md) restored into a `store` that was a link to a
volume with mode 755. Anyone could read the files until the replica first started. No release had this.

**Cause.** The files were moved out of their private draft, and only the replica made the store's own folder private.

**Fix.** The restore does that before it moves them.

**Test.** `a_new_volume_in_the_stores_place_takes_a_backup_or_a_copy_from_peers` checks the mode.
