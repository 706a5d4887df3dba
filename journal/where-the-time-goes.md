# Where each microsecond goes

The target leaves 533 µs of CPU for a transaction. We spent about four times that under attack when we first took this account, and [later spent](#the-third-account) 2.5 times. [The results with five votes](five-vote-results.md) say by how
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

## The second account

At 19,000 a second under attack, on the Xeon, a transaction costs about 1,400 µs. Much of the fall is the rate itself, since a tick costs nearly the same whatever it carries.
The lines come from several profiles, and do not add up exactly.

| µs a transaction | replicas, a liar among every six | the client |
|---|---|---|
| writing to sockets | 106 | 148 |
| polling, reading and decoding | 140 | 85 |
| the state machine | 376 | 60 |
| signing; verifying | 19 | 67 |
| RocksDB | 150 | |
| the vote log | 36 | |
| the application and the generator | | 70 |
| **all** | **about 920** | **470 to 590** |

Signatures are now 6% of the whole. The kernel's sockets are a quarter or more: 25 to 31 writes for each transaction, at about 14 µs each. The disk takes 25 KB a transaction, or 480 MB/s.
Removing any one line would not reach 30,000 a second.

| tried after it | result |
|---|---|
| Other builds, mixed among the replicas of one run | Ticks of user time: 108 and 111 as it is; 108 and 109 with one codegen unit; 106 and 108 with thin LTO; 110 and 108 for Broadwell. Not kept. |
| Other cadences, at 21,000/s | p99 was 205 to 275 ms as it is; 406 to 428 resting sooner; 280 to 503 with longer ticks; 176 to 474 with shorter; 436 to 465 with client steps of 3 ms. Not kept. |
| Answering reads before the tick's sync | Reads fell from 30 to 25 ms at the median, and commits rose from 74 to 78. Not kept. |

## The third account

With [the heap warmed](first-touch.md), one profile of 25,000 a second under attack on the Xeon, which is past what it holds. The faults of the row cache were mended afterwards.

| µs a transaction | replicas | the client |
|---|---|---|
| the ticking thread's state machine, with 18 of page faults | 336 | |
| writing to sockets, with TLS | 105 | |
| polling, reading and decoding | 141 | |
| the vote log, and signing | 50 | |
| RocksDB, and the scrub | about 110 | |
| **all** | **about 780** | **468** |

Over both, the kernel has 400 µs, three quarters of it for sockets, and the curve about 60. In user space the largest functions are copying (72), allocating (69), SHA-256 (45) and SipHash (23), and no caller has over a fifth of any of the first three.
On the EPYC, at 16,000 a second, replicas took 970 and the client 835: the kernel 690, and the curve 200.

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

## The writes, counted

For each transaction at 20,000 a second under attack, a write that carries several kinds being counted under the first:

| from clients | | from replicas | |
|---|---|---|---|
| prepares | 8.4 | votes and acks | 10.1 |
| requests for acks | 3.5 | answers to reads, and others | 1.0 |
| outcomes | 3.3 | to peers | 0.3 |
| reads, and others | 1.2 | | |

A replica writes to a connection once a tick, and clients write hardly more often than that. So the connections are simply sparse, and no longer wait would merge much. A third of all ticks are
express ones, for the 1% of transactions that queue at a hot record.

## What we would try next

[One table for each key](replica-cpu.md#a-third-attempt-fewer-misses-not-overlapped-ones) has since been built, and gave 2% where we expected several times that. The estimates below deserve the same doubt. Even all of them together fall short of 30,000 a second.

1. **Fewer socket writes.** [Datagrams](cold-connections.md) would save about 240 µs, but they give up TLS, and we would have to write our own retransmission and congestion control.
2. **Lighter parts that only read**, which are a third of all. Such a part could leave just a mark on its keys, and never learn its outcome or be sealed (we estimate 8%). The argument for seals would have to be made again.
3. **Fewer messages.** The logging shard's replicas could exchange votes among themselves (4%), and `Log` and `Decide` could leave out a header that the replica has (1.5%).
4. **Writing each value once.** The disk is next: with 96 synced writers it took 930 MB/s, and 30,000 a second would need 700.

Beyond about 20,000 a second [the hottest record](hottest-record.md) is a limit of its own.
