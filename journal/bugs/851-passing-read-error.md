# 851. Reads that failed for under a second made six replicas empty their stores

**How it showed.** An independent check of disks failed reads with `EIO` on all six replicas for 0.4 to 2 s. Each set
its store aside, and the shard never served again.

**Cause.** One `EIO` counted as damage, and nothing looked at the remains again. One `EACCES` on `CURRENT` did the same,
and a failed read of the manifest skipped our own check of it.

**Fix.** The replica closes the store and reads the file again after five pauses, 8 s in all. Only if that fails is the
store set aside, under a name that says why. A thread then keeps trying to verify it, and the replica takes it back if
it is whole and has more than the new store. [The design](../passing-errors.md) has the reasons.

**Cost.** A replica with a bad sector is silent for 8 s before it begins to refill. Verifying reads every file and then
every row, which takes hours for a terabyte.

**Test.** `a_shard_whose_stores_could_all_not_be_read_for_long_takes_them_back`,
`one_error_during_a_start_costs_neither_the_log_nor_the_store` and
`only_an_error_about_the_file_itself_is_damage_whatever_rocksdb_was_doing`.
