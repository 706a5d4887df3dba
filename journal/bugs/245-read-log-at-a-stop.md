# 245. A planned stop dropped answered reads from the read log

**How it showed.** An independent check of the operator's tools stopped the replicas under a reader. 131 of 2,409
answered reads were in no log, and no log counted them.

**Cause.** The log's thread wrote every 200 ms, and the process did not wait for it.

**Fix.** However the server returns, it first has the thread write what is left.

**Test.** `a_replica_that_stops_first_writes_every_read_that_it_has_answered`, in `crates/server/src/read_log.rs`.
