# 922. A replica that returned while seals were held up spilled nothing

**How it showed.** An independent check of the core kept one replica away while 5 million writes committed behind a dead shard. It took 2,461 MiB to start, where
its peers held the same in 644.

**Cause.** Only closed epochs are spilled, and a replica closed none until it had started. A restart then replayed the whole hand-over without a spill too.

**Fix.** A replica that is starting closes epochs by the latest transaction that it knows to have had a quorum, since no honest replica speaks of a time that the
shard's clock has not reached. It spills in each tick until memory is no longer short, and replay does so after each MiB of log. A start also forgets which peers
have called a transaction committed once that is settled, which would have taken 100 bytes for each.

**Cost.** Such a start writes the spill, and so takes longer.

**Test.** `a_replica_that_returns_during_a_hold_up_spills_what_it_is_handed_before_it_has_started`.
