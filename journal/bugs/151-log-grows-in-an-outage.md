# 151. While seals are held up, an idle replica's log grows without end

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core took three replicas from one shard, with a transaction across two
undecided. With no further call, each log of the healthy shard grew from 0.8 to 15.1 MiB in 120 s, which is 10 GiB a
day. On disks of 120 MiB all six exited after 14 minutes, and at every start after that. The three survivors' logs grew
by 4.9 GiB a day.

**Cause.** Each pulse, and each position from a peer, logs the whole `HardState` and syncs a padded block. The log is
pruned by the store's durable epoch, which stands still. `Room` counts only parts. A long log also makes the next start
slow.

**Test.** `an_idle_log_stops_growing_while_seals_are_held_up` is expected to fail.
