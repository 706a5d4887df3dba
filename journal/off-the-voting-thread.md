# Taking the store off the thread that votes

**The problem.** On separate machines one shard saved 8,800 transactions a second with its voting thread 96% busy, and the other threads nearly
idle. Of a step, RocksDB's point reads were 39% in votes and up to 10% in answers, and applying sealed epochs was 19%. Most of those reads were of
keys that do not exist yet, with all data in memory. And when RocksDB stalled a write, the tick stalled.

The store alone, with `ticks 1000 480000` (crates/storage/examples), in µs a part. Two pairs of runs, each side by side on a busy machine:

| | absent keys | present keys | writing | other threads | in all | written, MB |
|---|---|---|---|---|---|---|
| f915653 | 2.9, 3.2 | 2.2, 2.4 | 3.1, 3.3 | 3.0, 3.1 | 11.1, 12.0 | 531, 523 |
| 0ad3dde | 1.9, 1.9 | 1.8, 1.9 | 0.2, 0.2 | 5.5, 5.2 | 9.4, 9.2 | 399, 345 |

That program does not fetch ahead, which takes the first two columns off the voting thread as well. We could not measure what that gives:
our machine had no processors to spare, and so hardly ever did it.

## Writes

| option | |
|---|---|
| the state machine hands over a job, and keeps the epoch in memory until it is done | sorting and encoding would move too. But metadata, spills and copied pages would still meet a stall, each in its own way |
| a queue inside the store, which reads look through (chosen) | one mechanism for every write, and the `Store` contract does not change |

A write joins [the queue](../crates/storage/src/store/backlog.rs), and one thread empties it. A snapshot is one of RocksDB's plus the batches that were waiting,
so pinning does not wait either. From 16 batches or 16 MB the store says that it is behind, and applying and catching up pause. At four times that
a write does wait, which only replay or a spill can bring about. The simulator's slow disks say that they are behind for part of every second.

It costs a wake-up for each slice of 256 transactions, so it is always on. In a profile of two replicas the new thread had 4.4% of the samples.
**Sorting, encoding and the row cache's copies stay on the voting thread.** They were about 1% of its samples, apart from their share of
`memmove`, which did not seem worth a second mechanism.

## Reads

Before, a tick fetched its cold rows on 16 threads and waited for them. Now a step begins the fetch for its own requests, and judges those of the step
before. Only members' requests wait, so heartbeats do not. To the protocol it is a delay in the network. A key that is written while it is being
fetched is struck from the list, so the cache stays exact.

**We first built that for cold stores only**, and the profile above showed that to be too little. It now also runs whenever the driver
screens a batch, which it does when it is busy and has processors to spare. Where it has none, and the store is warm, nothing is held or fetched.
The price is one more beat of latency.

The old fetch checked a whole part against the tables to learn whether its author may read the keys, and the vote then checked it again.
Now it uses the screen's verdict, or else asks only about the keys that it lacks.

## Filters in one piece

Filters were cut into blocks because 125 million keys' filters outgrew a cache of 64 MB, though whole ones made an absent key [40% cheaper](store-costs.md#reads).
The cache now grows by 2 bytes for each key, and the filters are whole.

## Rebuilding

One shard on one overloaded machine, one run each. Neither says what separate machines will do.

| | copied | time | rate |
|---|---|---|---|
| 10 KB documents, under 1,000 transactions a second, peers' data in memory | 0.75 GB | 7.5 s | 100 MB/s |
| no load, peers' files dropped from the page cache every 0.3 s | 1.0 GB | 5.1 s | 200 MB/s |
