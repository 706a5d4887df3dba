# 157. With short epochs and a slow flush, a replica can stay just too far behind to serve

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core ran seed 1500917000464, which has epochs of 100 ms and flushes of
400. Real processes with such epochs rejoined after each of 27 faults.

**Cause.** The replica copies four empty epochs, and waits a flush for them to be durable, by when four more are sealed.
Its beacon names only what is durable, so peers keep sending it a seal that it has passed.

**Test.** `a_replica_whose_flush_takes_four_epochs_catches_up` is expected to fail. It runs the seed. Scripts with the
same timing, after 25 lengths of cut and 20 of outage, all caught up, so the seed has a further condition that we have
not found.
