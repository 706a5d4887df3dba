# What it costs to apply an epoch

With commits at three hops, processors are the limit. Sampled stacks of four replicas put an eighth of their time in two things that no
client waits for: the rows that are kept for a restart's snapshots, and the recent writes that a vote's rows are held against.

## Method

`ledgerline bench --shards 2 --members 48 --rate 2000 --seconds 20 --liars mixed --hostile-percent 6`, on 4 cores of a machine whose other cores were busy.
The four builds ran in turn, with seeds 1, 2 and 3. Each has the changes above it too. Like runs differ by more than one change gains, so the
share of samples is the better guide. All saved 99.97% or more, and every audit was clean.

| change | replicas' µs a transaction | median | share of samples, before and after |
|---|---|---|---|
| none | 1,333, 1,160, 1,200 | 1,200 | |
| Replaced rows come from the row cache | 1,188, 1,157, 1,162 | 1,162 | 8.0% to 6.1% |
| Recent writes are found by hash | 1,210, 1,099, 1,132 | 1,132 | 5.9% to 2.5% |
| An index's replaced rows are derived | 1,108, 1,056, 1,147 | 1,108 | 6.1% to 1.5% |

We timed all three together on 32 quiet cores, at 8,000 a second under attack, in three runs of 30 s:

| | replicas' µs a transaction | p99, ms |
|---|---|---|
| before | 2,251, 2,287, 2,631 | 242, 251, and the third run failed |
| after | 2,091, 2,148, 2,149 | 218, 269, 245 |

## Replaced rows

Each was fetched from RocksDB again, on other threads. **Wrong guess:** that the cache would have nearly all of them, since a vote has just read them. It had a quarter.
The rest were rows of indexes, which are written blind and never cached. To cache them would have helped only where a record is updated within seconds, as in the benchmark.

But every write of a record writes all of its index rows, so each row's last writer is the version that the next write read, and its key follows from the quoted fields.
`Charter::replaced_index_rows` derives them, and the fetching threads no longer show in the profile. A long document is still fetched, since the cache has only its outline.

## Recent writes

They were a `BTreeMap` of keys, because a scan must find those in its range.

| option | against |
|---|---|
| `KeyMap`, which sorts all its keys at the first scan | Ten seconds at the target rate are about 400,000 keys. That sort would be a long tick, which a member could ask for again and again |
| A sorted run for each slice | A scan would search about 400 runs |
| A hash table, and a run for each epoch that a scan sorts (chosen) | A scan searches about 14 runs. The first after a quiet time sorts them all, but no run is sorted from scratch twice |

The benchmark does not scan, so what this costs a load of scans was not measured.

## Flushes in step

Each of those runs had one spike, at second 17 to 19: a p99 of 430 to 540 ms, where other seconds had 110 to 160. We looked at each replica's writes by the second, on 2 shards at 1,400 a second.

**Wrong guess:** that the memtables fill together. A flush writes about 20 MB of the 48 that would force one. It is the timer. Its first wait was spread over 10 s, but a flush is asked for at the start,
which used that wait up. The next was spread over only 5 s, and all ten replicas flushed between seconds 11 and 16. Each wait is now from 2.5 to 12.5 s. The longest is as it was, since tests count on it, so there are a third more flushes, and each is smaller.

It is not shown that this is the spike, which 2 shards do not have. In one run with waits of 5 to 15 s, 8 of the 10 still flushed between seconds 17 and 20, and the next flushes were spread over 8 s.
**Another suspect:** a shard's five honest replicas flush at once when they catch its liar (`equivocation::keep`). We saw that in two runs of three. It makes the evidence durable, so it stays.

## Not done

**A filter for absent keys.** All of the voting thread's reads of RocksDB for versions are about 2% of samples, and RocksDB's own filters answer them. A second filter of every key
would save part of that. It would take over 100 MB for a full shard, and a pass over all its keys at each start.

What is left in the store has no part above 4%: the memtable 3.5%, the scrub and other pages 3.9%, LZ4 for the log 2.6%, and flushes 1.8%. Another 4.3% is the kernel clearing new pages
as the process grows.
