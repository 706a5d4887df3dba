# 151. While seals are held up, an idle replica's log grows without end

**How it showed.** An independent check of the core took three replicas from one shard, with a transaction across two
undecided. With no further call, each log of the healthy shard grew from 0.8 to 15.1 MiB in 120 s, which is 10 GiB a
day. On disks of 120 MiB all six exited after 14 minutes, and at every start after that. The three survivors' logs grew
by 4.9 GiB a day.

**Cause.** Each pulse, and each position from a peer, logs the whole `HardState` and syncs a padded block. The log is
pruned by the store's durable epoch, which stands still. `Room` counts only parts. A long log also makes the next start
slow.

**Fix.** The writer keeps the *gist* of its segment in memory: every record, but for a hard state that another follows
at once. If the segment fills while an older one is unpruned, and the gist is under half its size, the gist is written
into the next segment's file, which is renamed over it. So an idle log holds three files, and a busy one at most twice
its records. The format is unchanged, and an older build reads it.

Aborts are logged too, so clients that keep calling could still fill the log. Near the disk's end a replica now takes in
no new transaction, while it still has the room to seal those that it has. Spare segments take at most an eighth of the
unused space.

| also considered | against |
|---|---|
| A file of its own for the hard state | A build that an operator goes back to would not read it, and would find its log stale |
| Rewriting full segments as sparse files | A block and a file each minute, which is no bound |
| Logging positions less often | They are what shows a log to be stale |

**Cost.** While seals are held up, five more syncs about once a minute. Up to 4 MiB of records in memory.

**Tests.** `a_log_that_cannot_be_pruned_keeps_its_votes_and_does_not_grow_with_hard_states`,
`a_crash_at_any_step_of_rewriting_a_segment_loses_nothing`, `an_idle_log_stops_growing_while_seals_are_held_up` and
`a_shard_whose_aborts_filled_its_logs_in_anothers_outage_seals_again_by_itself`.
