# 157. With short epochs and a slow flush, a replica can stay just too far behind to serve

**How it showed.** An independent check of the core ran seed 1500917000464, which has epochs of 100 ms and flushes of
400. Real processes with such epochs rejoined after each of 27 faults.

**Cause.** A start ends only at a moment when all that has been copied is durable. The replica missed every second seal,
since it lacked one peer's report, the liar's, and its own. So it copied again every 400 ms, before each flush ended.

**Fix.** A replica that waits only for that flush begins no further copy.

**A wrong guess.** We blamed its beacon, which names only what is durable, so that peers send it a seal that it has
passed. But a running replica serves while it is so far behind, which is why 45 scripts of cuts and outages all passed.

**Tests.** `a_start_ends_although_the_replica_must_copy_every_second_epoch` is the script, and
`a_replica_whose_flush_takes_four_epochs_catches_up` runs the seed.
