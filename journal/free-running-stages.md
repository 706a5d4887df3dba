# Letting the stages run freely

*The network stage is now [several threads](intake.md), which read once a tick, and part by the replica's own load.*

**The problem.** On 96 machines 30,000 transactions a second held and 60,000 did not, although no machine looked full. We had blamed the generators' network.

**How we knew better.** We built the fleet at an eighth of its size: 2 shards on 12 VMs of 4 cores, and 6 or 8 more for generators. There 11,000 a second
loads a shard as 60,000 loads each of 16. Then we timed each replica's votes at the clients, and looked at every machine and not at the median one.

- Most replicas voted in 6 to 21 ms. Three of the twelve took 30 to 60, and they were the ones whose time the hypervisor stole: up to 1.8 cores of 4.
- Beside a liar, one slow replica takes away the fast path, and two set the pace of their shard. Among 80 honest VMs some shard always has two.
- Those replicas were doing everything on one thread. [The stages](pipeline.md) parted only when a thread seldom waited for a processor, and stolen time shows as waiting.
  So a replica gave up its other threads exactly when it needed them.
- When the stages did part, they met at the end of each beat. A message took three beats, and a stall of any one thread stalled all three.

## Options

One run each on the same 18 VMs, with `--hostile-percent 6 --seconds 15` and a `mixed` liar in each shard. The VMs' speed drifts from minute to minute, so only large differences count.

| | 8,000 a second: saved; p50, p99 in ms | 11,000 a second |
|---|---|---|
| in lockstep, when a thread seldom waits (beb9341) | 99.1%; 163, 1,940 | 66%; 964, never |
| in lockstep, whatever the wait | 100%; 112, 316 | |
| **each stage at its own pace** (c999851) | 100%; 87, 195 | 99.99%; 148, 1,110 |
| the same, with ticks 8 ms apart and not 4 | | 99.99%; 176, 633 |

The voting thread went from about 0.7 of a core to 0.4 or 0.5, and the network's from under 0.1 to 0.4. With the replica's work on each part cut as well, and 8 generators, 10,000 a second then
held in seven runs of seven, with a p99 of 141 to 178 ms and the voting thread 0.3 busy. At 15,000 it saved 96%.

## Why it needs no queues

We had turned free-running threads down because each queue needs a bound and a rule for when it is full. Both turned out to exist already.

- **From the network to the voter.** The transport gives each party a share of one poll. The network stage now goes on with *the same poll* until the voter has collected what it read
  (`Endpoint::read_on`). So the mailbox never holds more than one poll could have, and a flood gains nothing from a slow tick.
- **From the voter to the log.** A batch is handed over only when the log has finished the last, so the state is no further ahead of the disk than it was in lockstep.
- **Anything unusual** ends the arrangement: a new charter, a clock that steps back, a planned stop. The threads are joined, and the one-thread loop deals with it as it always has.

The network stage reads once a millisecond, and does not wait on the sockets. On these VMs a wake-up is dearer than a millisecond is long, and it needs no way to be woken by the log.

## When to part

| signal | |
|---|---|
| the wait for a processor, with a laxer limit (c999851) | Under faults the worst VMs still fell back to one thread, and others changed back and forth within seconds |
| **the share of the machine's time that is in use, not counting what is stolen** (23716e4) | It asks the real question. 96 replicas on one machine stay on one thread each, as before |

## What we got wrong

- We reported medians over the machines. A quorum system runs at the pace of its slow ones.
- The first version read the clock and then collected its batch, so a paused process could have judged a message by a time before it came. We saw that on rereading.
- It also read the sockets again after writing each batch, with more batches waiting to be written. An independent review showed that (d325a9e).
