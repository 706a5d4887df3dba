# How cheap the store can be on RocksDB

**The aim** was 4 µs a part, which is about 9 µs for one replica's copy of a transaction, and 20 KB written for a transaction over all
replicas. **Both are missed.** All figures are from 4 cores of a busy virtual machine, with one shard, where a part is a whole transaction.

## Where it goes

Sampled stacks of three replicas at e3deabbb, at 3,000 a second for 30 s. A replica took 97 µs a transaction, so a percent is about a µs.

| | % of a replica |
|---|---|
| gets | 13.8 |
| the writer: the memtable; merging slices; row MACs; the rest | 3.6; 1.2; 0.9; 1.1 |
| flushes, of which the kernel | 4.8; 2.0 |
| keeping replaced rows, of records and of indexes | 1.8; 1.0 |
| the scrub and its peers' pages | 1.2 |

**Wrong guess:** that gets are mostly spent on absent keys. We counted and timed them by table, at 1,500 a second:

| for each transaction | gets | µs each |
|---|---|---|
| a coverage or a deductible, which documents had pushed out of the row cache | 0.57 | 11 |
| a claim or a response | 0.05 | 23 |
| a key that is about to be created | 1.6 | 2.1 |
| an account's round, which is absent, and was not remembered as such | 0.23 | 2.2 |

So two thirds of that time is for [the table of keys](key-table.md) to save, and not for the store.

On 32 quiet cores, with 16 shards at 11,000 a second (b056f0b3), a transaction wrote 28 KB. There RocksDB was 6.6% of a replica, row MACs 0.8%, and the scrub 4.2%,
since its cost is fixed and each replica has less to do. **One busy shard had hidden that.** A slower scrub would save most of it, and find damage later. That was not tried.

## An index's replaced rows are derived at a start

A transaction wrote about 8.2 rows, and 1.1 of them were copies of index rows, for the snapshots that outlive a restart. They follow
from the kept records, and only the next process reads them. So that process derives them before it takes its first snapshot.

That took 1.0% of a replica's samples off the thread that votes. The writer should have gained an eighth, but one profile of each showed nothing:
6.8% before and 7.4% after, with other changes between them.

The price is that a start reads up to two minutes of kept rows: an estimated second at 3,750 transactions a second. Members choose how
much is kept, so beyond 1 GB it gives up the earlier snapshots. It does so too if its charter is too old to place the records.

We had meant to pack a slice's kept rows into one. With only one row for each transaction left, that would save little, and the packs would
lie dead in blob files for weeks.

One planted bug died with its mechanism, "an index's row that an epoch has written itself is kept as what it replaced". The row for records now covers
both. Its test is unchanged.

## Tried, with no gain

**RocksDB's options,** one for each replica of the same shard. Flushes took 134 to 460 ms for like bytes, so they show nothing.

| | an absent key, µs | a present one | the writer, ms in all |
|---|---|---|---|
| as it is | 1.7 | 11.6 | 577 |
| hashed blocks, with a restart every 4 rows | 1.8 | 11.7 | 482 |
| indexes in one piece | 1.8 | 10.9 | 531 |
| a block's keys apart from its values | 1.8 | 11.2 | 537 |
| mapped files, and no concurrent writes | 1.7 | 11.0 | 536 |
| direct flushes that fill the block cache | 1.7 | 12.5 | 541 |

**Pacing flushes** (8c9aaec7), from 64 MB/s in pieces of 256 KB. We expected a flush of 15 MB to hold up every log on the disk. That commit's
`neighbours` times a log's syncs beside many stores:

| a sync's p50 and p99 in ms, two runs each | unpaced | paced |
|---|---|---|
| 64 stores, 190 MB/s in all | 1.9, 9.8; 2.1, 10.1 | 2.1, 9.8; 1.0, 7.7 |
| 96 stores, 480 MB/s offered | 0.7, 12.6; 0.8, 10.8 | 0.8, 12.3; 0.7, 10.2 |

That is within the noise, so it was removed. The runs were of 12 to 14 s, and a slower disk might show a gain. The spike at second 17 was not the store's.

## Not built

All gains are estimates, for one replica's copy of a transaction.

| | gain | against |
|---|---|---|
| One filter of all keys | 3 µs, about 2% of all processor time | The crate cannot list keys without loading their documents, so each start would read 1.25 TB. Stored fingerprints grow with writes and not with keys, and a lost one is a wrong answer. A filter only for young stores would help only the benchmark |
| Ingesting each epoch as a table | 6 µs | Tables cannot hold blobs, and ten times as many files cost about that in merges |
| One sorted run for each flush | 1.5 µs | Each epoch's snapshot would have to stay in memory for its minute |
| Compressing the history | 0.7 KB of a transaction's bytes | It costs about 1 µs. zlib took only 36% off a slice |
| Documents written once | 5 KB | [As before](store-costs.md#writing-each-value-once-not-built) |

With 7 rows at about 1.2 µs each, a flush, and 1.6 gets of absent keys, the floor on RocksDB is about 15 µs a transaction, or 7 a part on
16 shards. Three of the 7 rows are Harbor's two indexes.
