# 163. A damaged store on a volume of its own is never repaired

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core mounted a volume as the store, and cut a table short. The replica
exited at each of 5 starts.

**Cause.** `RocksStore::destroy` renames the folder first, and a mount point cannot be renamed.

**Test.** `a_store_on_a_volume_of_its_own_can_be_destroyed` is expected to fail.
