# 152. A shard that was switched off fills its disks with empty seals

**Open** if a commit came just before the outage, as its cost says.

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

| also considered | against |
|---|---|
| One seal for a whole run | It changes the protocol, so it would not help at level 1 |
| Pruning at full speed | It takes the receipts that clients have waited for ([165](165-pruned-as-an-outage-ends.md)) |
| Pruning only the empty epochs | Feeds, copies and backups all need a history with no holes |

**Cost.** On a disk with under 500 MiB of room for each day missed, seals stay behind for half of the retention
period. With no room for one period's seals, they do for as long as the outage lasted. Writes commit meanwhile, but their
receipts, snapshots and feeds wait. More room ends that at once. A commit in the last seconds before the outage, or during
it, holds up that pruning. Such a disk may reach its end, and then only answers reads until it has room.

Pruned seals free no bytes until a merge, but `may_hurry` stops counting them at once. So an independent check saw disks with 85 MiB free, and a
retention period of 32 epochs, refuse writes for two minutes at a time while they caught up. No test shows that: the simulator's store frees rows at once.

**What was tried, and taken out.** c1f7813b let a short disk also prune the writes that have left memory, unless any was an add, and declined to vouch
for a read whose watermark was that old. The expected failure then passed, though not for a payment. But that check found that it brought
those refusals to a shard that had been free of them. And by its reading, a replica that is taking a full copy might prune history before an add
in it has arrived. That could hide a lost row, and we had not ruled it out.

**Why a day's empty seals still cost a day's room.** We looked again at level 3, which may change the protocol. One seal for a whole gap is not simple:

- A report holds the digest of the one before, so a day's chain is 86,400 hashes for whoever checks it. It would have to skip.
- The history has a row for each epoch. Pages of it count only if peers' digests match, so replicas must agree on where each run begins and ends.
  But each cuts its own runs, by its clock and by what it holds, and no consensus could settle that.
- Leaving out all empty epochs needs no such agreement. But feeds, copies, the look-back for conflicts and `backup check` tell a lost row
  from an empty epoch only by its seal. Each would need a new proof of absence, beside the old one for level 2.
- It would not help a shard that idles, as in [370](370-seals-spend-the-reserve.md), unless each new seal replaced the last one's row.

Keeping signatures only on the last seal of a run would save most of the 2.3 KB. That still grows with the day, and a copy verifies each seal of a page by itself.

**Tests.** `sealing_the_time_of_an_outage_fits_in_the_room_that_is_left`,
`with_little_room_missed_time_is_all_sealed_soon_after_the_last_receipts_have_expired`,
`with_no_room_a_shard_seals_all_the_time_that_it_missed_as_fast_as_it_prunes` and
`an_exhausted_replica_neither_applies_nor_copies_what_its_peers_go_on_to_seal`. As an expected failure, the first asked
for an hour's seals, all within the retention period, in 1 MiB. It now asks that they stay within it until room is added.
`even_if_a_commit_came_just_before_the_outage` is expected to fail.
