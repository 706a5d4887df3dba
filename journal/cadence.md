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

## Under shard verdicts

A commit now takes three ticks, and the guess was that shorter ones would use the quarter of the processors that seemed idle. They did not.
These are single runs of 8 s (one of 14) on 4 cores of a busy machine: 2 shards, 340 members, mixed liars and 6% hostile. Like runs differ by up to
half in p99, so they show only that nothing clearly wins. Every run saved all. Commit 8cb13752 has the switches.

| | at 1,250 a second: p50, p99 ms | replicas' µs | at 1,450: p50, p99 ms | replicas' µs |
|---|---|---|---|---|
| as it is, twice | 49, 116; 45, 90 | 1,584; 1,558 | 81, 254; 127, 380 | 1,513; 1,569 |
| ticks of at most 10 ms; of 14 | 49, 150 | 1,764 | 102, 573 | 1,621 |
| ticks of 30 ms | | | 82, 334 | 1,503 |
| clients' steps of 3 ms; of 14 | 57, 194 | 1,617 | 189, 1,338 | 1,633 |
| no outcome waits for a ride | 52, 118 | 1,640 | | |
| ticks of 10, steps of 4, and no rides | 54, 157 | 1,840 | | |
| ticks of 30, and steps of 14 | | | 134, 429 | 1,494 |
| saturated at a wait of 1.5 ms; of 3 ms | 60, 200; 56, 200 | 1,758; 2,097 | | |

At 1,450 the cores were about 92% busy, and evenly so through the second. A tick's own price is now a sync, a signature and five peers' signatures, so
more ticks buy queueing. The cadence stays as it was.

Nor was there a cheap gain in the client. Of its processor time, by sampled stacks at 1,100 a second:

| | share |
|---|---|
| writing to sockets, and TLS | 20% |
| Ed25519: four acks a shard, in one batch | 18% |
| reading from sockets, and decoding | 10% |
| rehearsing and checking the tables' rules | 8% |
| all encoding, with each part six times | 1.3% |
| following Merkle paths, and the second check of a proof | under 2% |

A replica also verifies its own batch when that comes back: an estimated 1.5% of its time. None of the last three reaches the 3% that a mechanism must earn.

One fault was mended, with no effect on the benchmark. A replica judged whether it had processors to spare by the whole machine's load, so one that was confined to a few
busy cores of an idle machine ran its stages side by side. It now counts only its own.
