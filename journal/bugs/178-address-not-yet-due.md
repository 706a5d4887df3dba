# 178. A replica that restarts before its new address is due listens there, and says that it is ready

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the operator's tools moved one replica's port from the next day, and
restarted it. It passed `/readyz`, but no client could reach it.

**Cause.** `Config::own_terms` takes the newest terms that have the key, whether or not they govern. Taking those that
do would only move the outage to when the change is due, unless the replica then listens anew. `--listen` gets round it.

**Test.** `a_replica_that_restarts_before_its_new_address_is_due_listens_at_the_old_one` is expected to fail.
