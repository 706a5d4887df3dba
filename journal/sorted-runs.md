# Making the store cheaper: sorted runs, tiers and outlines

**The problem.** RocksDB, applying epochs and the log took 31 µs of a part's 101, and the whole part should take 30. A transaction wrote 26 KB, and
should write 18. **Both are still missed.** What follows took 2 to 4% off a replica's time, about 5% more by a later change, and 5 to 9% off its bytes.

**How we measured.** The machine was busy, and one run's times differ from the next one's by a factor of two. So old and new replicas were run in one
shard, three of each, under the same load at the same time. The store alone was measured with `ticks` (crates/storage/examples), several copies side
by side. It now writes Harbor's rows, of which over half are index rows, so its figures cannot be compared with those in older entries.

## The result

One shard at 4,000 a second for 40 s, with short ticks: a6fce34 beside 8bab904. Each figure is one replica's, for a transaction, as the mean of three.

| | documents of 1 KB | of 4.5 KB |
|---|---|---|
| bytes written | 5,450 → 4,950 | 10,780 → 10,260 |
| the store's writer, µs | 9.4 → 6.4 | 11.1 → 8.1 |
| flushing and merging, µs | 10.8 → 10.8 | 18.9 → 17.5 |
| the thread that votes, with its sockets and syncs, µs | 158 → 157 | 173 → 170 |
| all, µs | 179 → 175 | 207 → 199 |
| the largest size, MB | 377 → 425 | 508 → 541 |

A store of 40 s is too young to show what tiers save. Short ticks cost far more than long ones, in time and in padding, so these are not the costs at full load.

## An epoch as one sorted run

The writer spent most of its time in searching the memtable's skip list, a cache miss at each step. We had long set `memtable_insert_hint_per_batch`
and believed that it helped. **RocksDB ignores it unless several threads write at once.** The hint that works has no setter in the Rust crate.

| `ticks 1000 400000`, the writer's µs a transaction | no hint | the hint |
|---|---|---|
| slices of 256 transactions (before) | 14.9; 14.8 | 14.7; 12.3 |
| slices of 4,096, which would hold up the tick | 8.6 | 7.4 |
| slices of 256, merged by the writer (chosen) | 9.4 | 7.5 |

So the writer lets batches gather, up to a snapshot or 8 MB. It wakes on a random clock, since all replicas seal at once. Reads must now look through
up to 32 batches, so the queue has a filter. Our first was of counters, wrong about one key in seven, and added 1.2 µs to every read.

Not built: ingesting table files, which cannot hold blobs; a vector as the memtable, which any read would have to sort; and RocksDB's direct writing of
blobs, which it calls experimental.

## Tiers, not levels

The tables are 3% of a real store, so room to have them twice costs nothing. We shrank the memtable to make a short run behave like a long one.

| `ticks 520 N` | written in all, GB | in the background, µs a transaction | an absent key, µs |
|---|---|---|---|
| 2,500,000, memtables of 12 MB: levels | 11.3 | 29.4 | 7.0 |
| tiers | 7.3 | 21.0 | 6.8 |
| 700,000, memtables of 300 KB: levels | 5.7 | 55.0 | 6.2 |
| tiers, of 8 sorted runs | 3.5 | 39.4 | 7.0 |
| tiers, of up to 12 (chosen) | 3.0 | 34.7 | 7.2 |
| tiers, of as many as RocksDB likes | 2.9 | 33.5 | 7.2 |

About 1.4 KB of each transaction is written once in any case, so the rewriting fell by a half or more. The weekly merge is now of all tables at once, and the test
of [removal](disk-bytes.md#a-document-is-not-rewritten-and-yet-it-can-be-removed) passes unchanged. On a real store that merge will take hours, which we have not run.

## Outlines in the row cache

With documents of 4.5 KB, RocksDB's reads were 16% of a replica: documents and index rows swept the cache's 32 MB before anything was read again.
All six replicas check a read, and need only its version and first line. Only two answer it. So a row of 2 KB or more is cached as that outline until someone
wants the rest, a quote is checked in place, and index rows are not cached. Reads are still 13% of a replica with 1 KB documents, since a patient's records are
mostly read for the first time.

| tried for reads, in `ticks` | an absent key, µs | a present one |
|---|---|---|
| as it is | 2.6 | 6.3 |
| `MultiGet`, 64 keys at a time | 1.9 | 6.3 |
| indexes in one piece | 2.5 | 5.9 |
| blocks of 2 KB | 2.7 | 6.6 |

None is worth having: `MultiGet` would need a pass over each batch, which costs about what it saves.

## A slice in one buffer

Each row was two allocations on the thread that votes, freed by the writer. Now a slice is [one buffer](../crates/replica/src/io/rows.rs). Three replicas of each kind, as above:

| µs a transaction, 822ac79 without → with | the thread that votes | the writer | all |
|---|---|---|---|
| 1 KB | 79.9 → 80.4 | 8.0 → 5.2 | 97.8 → 93.8 |
| 4.5 KB | 47.3 → 44.2 | 8.9 → 7.7 | 75.1 → 71.0 |

We had meant to hand documents over without copying them, and to move all of a slice's encoding to the writer. A profile put that copy at 0.4% of a replica and the sort at 0.4%.
What is left of applying is mostly releasing locks, which cannot move.

Slices were spread over their epoch only if they had 256 transactions. With index rows they reach 1,024 writes first, and those were applied in a burst. Now both are spread.

## The log

- **A group ends where a block does.** A sync used to write its first block again and pad its last, wasting 4 KB. Now it wastes 2, and no write touches a vote that is
  already durable. Sectors of 512 bytes would save more, but this disk's physical blocks are of 4 KB.
- **Compression stays.** We expected documents to be its cost. It took 4.5 µs a transaction with documents of 1 KB and 3 with 4.5 KB, in two profiles: LZ4 soon strides over
  what it cannot match, and the time goes on the keys and quotes that it does shrink. That is 2% of all CPU for about a sixth of all bytes.
- **Syncs are as many as ticks**, and each is one system call and one unsynced note. We found nothing more to take away.

## Why 18 KB is out of reach

Computed from [the earlier count](disk-bytes.md#counting-first), for one copy of each shard, of which the aim allows 3,000 bytes.

| | bytes | |
|---|---|---|
| before | 4,330 | 26 KB over six copies |
| less padding, as built | −140 | at 17,000 a second, with ticks of 20 ms |
| the history compressed | −230 | a guess. It should be RocksDB's own compression, which this build lacks |
| documents written once | −790 | [the log could then no longer be lost or pruned by itself](store-costs.md#writing-each-value-once-not-built) |
| all three | 3,170 | 19 KB |

The last would also need our own collection of dead and aborted documents, and backups that hold the log. It matters most with large documents, which are
two thirds of all bytes at 4.5 KB. A replica with a disk of its own does not need it.

## Cold data, and rebuilding

- **32 readers, not 16.** A bare program read 54,000 random blocks a second on 16 threads, 64,000 to 72,000 on 32, and 73,000 to 81,000 on 64.
- **They wake each other.** With the store's files dropped from the page cache twice a second, the thread that votes took 46 µs a transaction when it woke them all, and 39 when
  it woke one. The readers took 85 and 97.
- **16 pages on their way, not 8.** No thread of a rebuilding replica was over a third busy: it was waiting for round trips. One run each, on a machine with a load of 55 to 60,
  under 1,000 transactions a second, with the peers' documents dropped from the page cache twice a second: 1.2 GB took 13.3 s before and 10.7 s after, which is 90 and 112 MB/s.
- **A copy could fail to end**, as the simulator showed. With two replicas out, its only two sources had pruned their history unequally, and it insisted on what only one had.
  After a failed page it now leaves out whatever a source has pruned, if that is past the retention period. A replica that is only behind, and needs such an epoch, still waits
  for a third source: the other way on is to empty its store, which must not rest on one peer's word.
