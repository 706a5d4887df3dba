# 376. A new volume in the store's place took no backup, and its replica exited at every start

**How it showed.** An independent check of the operator's tools mounted an empty volume at `store`. `backup restore` said that
the folder was not empty. In a new data folder the replica exited too: "does not say whose it is".

**Cause.** `DataFolder::holds_data` asked only whether `log` or `store` existed. And a restore renamed its copy over `store`,
which no volume allows.

**Fix.** A log or a store holds data only if it has files of its own. A restore copies into a volume, and moves the files up.
If that is cut short they do not match the inventory, and the replica refills its store. The inventory now leaves out
whatever is no part of a store, such as `lost+found`, by the same list as the marks. A restore needs only the store to be
gone, so a replica keeps its vote log: an old store beside a newer log is a state that it already recovers from.

`--found` still refuses an empty folder `log`, which may be a volume that has not been mounted.

A replica of 445b97c2 cannot start on a volume that was restored so, if it has `lost+found`. Its own tool refused that restore. Remove
that folder, or start this build on it once.

**Test.** `a_new_volume_in_the_stores_place_takes_a_backup_or_a_copy_from_peers`.
