# 864. A backup failed if the store was replaced while it was being opened

**How it showed.** `a_backup_that_waits_for_a_seal_goes_on_when_the_store_is_replaced` failed once on a busy machine, with "wal_dir not found".

**Cause.** A backup's links go with a store that is replaced. That was allowed for while they were made, but not while RocksDB opened them.

**Fix.** An error counts only if the links are still there. Otherwise they are made again. It costs nothing.

**Test.** That one, which meets this moment only by chance.
