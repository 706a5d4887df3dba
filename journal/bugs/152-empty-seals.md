# 152. A shard that was switched off fills its disks with empty seals

**Open** if an add to a counter came just before the outage, as its cost says.

**How it showed.** An independent check of the core started a shard three days after stopping it, on disks with 202 MiB
of room. Five of six replicas ran out of space within 35 s, and again at each start.

**Cause.** Each missed second gets a whole seal, about 200 MiB for a day. Neither `Epochs::run_from` nor `Room` counts
those, and history is pruned at only twice real time.

**Fix.** A replica seals missed time at full speed only while the seals take less room than they leave. After that it
reports empty epochs at twice real time, which is the pace of pruning, so the history stops growing. Once pruning has
spent a whole period among empty epochs, it passes the rest at 320 a second, and sealing follows. A replica that its
peers outrun stops applying and copying 20 MiB before the disk's end.

We had expected the two paces to be enough. But nothing was pruned: the oldest watermark stays before an outage until
all of it is sealed. We first let a short disk prune past it, but a planted bug showed that an add could then hide a lost
one. So it prunes past it only as far as the epochs are empty.

That left any commit just before the outage holding up all pruning. But of the writes that have left memory, only adds are needed
later: the rest serve only a read whose own watermark is that old, and a replica now declines to vouch for such a read once its history
is pruned. So a short disk also prunes what has left memory, unless any of that is an add. To prune adds as well would let the next one
hide a lost row, which `nor_on_a_disk_that_has_no_room_for_the_seals_of_that_hold_up` forbids. To keep them apart from the history would
need a new row that seals vouch for, and that copies bring.

| also considered | against |
|---|---|
| One seal for a whole run | It changes the protocol, so it would not help at level 1 |
| Pruning at full speed | It takes the receipts that clients have waited for ([165](165-pruned-as-an-outage-ends.md)) |
| Pruning only the empty epochs | Feeds, copies and backups all need a history with no holes |

**Cost.** On a disk with under 500 MiB of room for each day missed, seals stay behind for half of the retention
period. With no room for one period's seals, they do for as long as the outage lasted. Writes commit meanwhile, but their
receipts, snapshots and feeds wait. More room ends that at once. An add in the last seconds before the outage, or during
it, holds up that pruning. Such a disk may reach its end, and then only answers reads until it has room.

Pruned seals free no bytes until a merge, but `may_hurry` stops counting them at once. So an independent check saw disks with 85 MiB free, and a
retention period of 32 epochs, refuse writes for two minutes at a time while they caught up. 4ab79b24 did so only with no commit just before the
outage. We kept the change, since those spells end by themselves and the old stop did not. No test shows them: the simulator's store frees rows at once.

**Tests.** `sealing_the_time_of_an_outage_fits_in_the_room_that_is_left`,
`with_little_room_missed_time_is_all_sealed_soon_after_the_last_receipts_have_expired`,
`with_no_room_a_shard_seals_all_the_time_that_it_missed_as_fast_as_it_prunes` and
`an_exhausted_replica_neither_applies_nor_copies_what_its_peers_go_on_to_seal`. As an expected failure, the first asked
for an hour's seals, all within the retention period, in 1 MiB. It now asks that they stay within it until room is added.
`even_if_a_commit_came_just_before_the_outage` passes, and `or_if_that_was_a_payment` is expected to fail.
