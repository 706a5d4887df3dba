# Where each microsecond goes

The target leaves 533 µs of CPU for a transaction. We spend about four times that under attack, and [the results](../docs/results.md) say by how
much each figure is missed. This is the account of it, and of what is left to try.

`perf record -a -g` for 3 s of `bench --rate 13000 --liars silent`, 16 shards, at 82f6a0b, on 32 busy virtual cores where one plain verification takes
45 µs when they are idle. Later work on the store and on claims took perhaps 150 µs off the replicas' share.

| µs a transaction | 13 replicas | the client |
|---|---|---|
| writing to sockets, with the kernel's delivery | 151 | 188 |
| reading sockets, and polling | 87 | 63 |
| TLS | 72 | 64 |
| framing, encoding and queueing | 46 | 46 |
| decoding, with the hashes of values and headers | 74 | 27 |
| verifying Ed25519 | 10 | 153 |
| Merkle paths, signing and MACs | 63 | 40 |
| the state machine | 281 | 55 |
| claims on keys, and the ledger | 91 | |
| RocksDB, in the tick and behind it | 171 | |
| the vote log | 61 | |
| the driver, the application and the generator | | 86 |
| other | 70 | 27 |
| **all** | **1,177** | **749** |

No line is a fifth of the whole, and the same code is several times faster with warm caches: one message costs 5 µs between two hot endpoints and about
17 here. 128 processes share the cores, and each tick starts cold. The disk is the second limit: a transaction writes about 20 KB, so 500 MB/s would
stop us near 25,000 tx/s, and near the peak a sync takes 3 ms at the median and 25 ms at p99.

## The designs that we set out to try

| design | what became of it |
|---|---|
| Replicas skip signatures | [Built](relaying-macs.md). Verifications fell from 87 a transaction to about 10. |
| Always the slow path | [Measured](client-cpu.md): more CPU, and half as much latency again. |
| One tick for everything, and outcomes that ride along | [Built](cadence.md). io_uring was [measured](store-costs.md), and gave nothing. |
| Verify only what the proof needs, with keys cached | [Built](verifying.md): a quarter less for each batch. |
| Write each value once | [Ruled out](store-costs.md) for now: it would lift the disk's ceiling only to about 32,000 tx/s. |
| Read less | [Built](remembering-records.md): 2.7 reads a transaction became 1.15. |
| Read-only transactions without a vote | Built for one key only. Every Harbor transaction writes, so it cannot move the number. |
| Hot records | [Built](remembering-records.md): a client's own updates queue. Speculative reads were refused. |
| Couriers, our own idea | [Built and removed](couriers.md). |

## What we would try next

1. **Fewer bytes touched for each part**, since the cost is cache misses: a part decoded in place in one allocation, and per-epoch arenas in place of
   many small frees seconds later. Shaving single allocations [gave nothing](replica-cpu.md).
2. **Fewer messages**, rather than fewer writes: 6 replicas are sent what 5 could decide, and a liar's share is pure waste.
3. **The client's window** starts to hold transactions back when commits pass 100 ms, which may be too early for a p99 of 250.
4. **Pinning to groups of cores** gave the best single run on a real disk, and needs repeating.
