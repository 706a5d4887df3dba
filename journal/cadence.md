# How long a tick should be

**The problem.** A replica that ticks whenever something arrives pays for a wake-up, a sync, a signature and a write to each connection every
time. Batches do grow by themselves under load, but only once the processors are full, and by then every wait is long. With 96 replicas on 32
cores that happens early: at 1,000 tx/s a transaction costs 5,600 µs in replicas, nearly all of it the fixed price of ticks.

**Options.**

| rule for the rest between ticks | verdict |
|---|---|
| None | Best latency while a processor is free. Kept for that case. |
| Fixed | A knob, and pure latency on an idle machine. Used only for the first profiles. |
| By the rate of messages | Slows one client that waits for each answer, and a hot record, on a machine with nothing else to do. Kept as an upper bound. |
| **By how long the thread waits for a processor** | Chosen. It is zero until batching is needed, and the kernel already counts it. |

The rest grows to 20 ms at a replica and 8 ms at a client. At 1,000 tx/s p50 is 5 ms, and at 5,000 it is 17 ms.

With it came two ways to save writes: a resting replica writes to each connection once a tick rather than twice, and an outcome that no one is
waiting for may wait 24 ms for another message to ride with. We did not measure these apart.

**What we tried around it**, one run each at 17,000 tx/s with silent liars, which is just past what the machine holds. The default, run twice, saved only
98.7% each time, and settings that should hardly matter gave a p99 from 450 to 900 ms. So only the first row is clearly outside the noise.

| | p50, ms | p99, ms | CPU, µs a transaction |
|---|---|---|---|
| data on a memory file system (not a legitimate result) | 85 | 177 | 1,706 |
| ticks of 35 ms and steps of 14 | 145 | 397 | 1,608 |
| steps of 20 ms at clients | 143 | 487 | 1,637 |
| resting at a third of the wait | 155 | 474 | 1,668 |
| batch scheduling, with slices of 3 ms and of 20 | 166, 190 | 891, 616 | 1,664, 1,669 |
| each process pinned to one core; to a group of eight | 175; 103 | unbounded; 303 | 2,617; 1,719 |
| 16 generators in place of 32 | 120 | 803 | 1,678 |
| RocksDB flushing 256 KB at a time, strictly | 220 | 909 | 1,721 |

**Wrong guesses.** Every shard seals at the same moment, so we blamed the tail on all 96 replicas applying an epoch, or flushing, at once. Spreading
both over time (1b2ec2d) made no difference that we could see, and spreading the epoch [did harm](faults-at-scale.md#applying-could-not-keep-up), so it is gone. And longer ticks save far less than we expected: most of the cost follows the
messages, not the ticks.

**A limit.** The wait for a processor does not show time that a hypervisor steals, so on rented machines the cadence may never engage.
