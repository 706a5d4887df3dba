# A hundred processes on one machine

The number is a rate at which the slowest 1% stay under 250 ms. At 15,000 a second, on 32 virtual cores of a Xeon, p50 was 140 ms and p99 750, and yet 12% of the
machine was idle while 80 to 100 threads were runnable. We logged every tick, sync and rest. Replicas woke on time. Generators woke 2.5 ms late at the median and 59 ms late at p99,
because some cores had long queues while others had none.

One run each, with `--liars mixed --hostile-percent 6`:

| 15,000/s on 32 cores | p50, ms | p99, ms | a generator's lateness at p99, ms |
|---|---|---|---|
| as it was | 139 | 750 | 59 |
| 64 generators in place of 32 | 176 | 876 | 64 |
| replicas at a lower priority | 210 | 1,189 | 55 |
| ticks of 35 ms and steps of 15 | 125 | 412 | 26 |
| **each process kept to a group of 4 cores** | 83 | 255 | 14 |

So the benchmark deals its own processes out to groups of four cores. That is a matter of the rig, in which one machine stands in for 112, and not of the database.

**It has a price.** A process cannot leave a group that something else is using. With busy loops on four of the cores, 12,000 a second collapsed, since two replicas of several shards were then slow
at once. On a machine that is not idle, run the benchmark under `taskset` on the cores that are. On an EPYC whose host was busy, we could not tell groups of 2, 4, 8 and 32 apart.

**Fewer generators.** A member with more traffic than one generator's share has a client in several, and each has its own 96 connections. Once clients were cheap enough to need under half of the cores,
halving the generators gave larger writes: at 17,000 a second on 28 cores, CPU fell from 1,526 to 1,437 µs and p50 from 108 to 86 ms.

**The burst after each seal.** Commits took 48 ms in most tenths of a second, and 59 to 68 in the three after a seal, when all 96 replicas apply an epoch at once. We had [spread that out before](cadence.md), and
[taken it back](faults-at-scale.md#applying-could-not-keep-up), because a replica that was behind could not regain. It is spread again, but only while no later epoch is closed. We did not measure it apart.

**A wrong guess.** We lost several runs to a collapse that we put down to the new signature code. It was the busy loops.
