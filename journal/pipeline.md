# Three stages side by side

*The stages no longer meet at the end of each beat: [they now run freely](free-running-stages.md).*

**The problem.** A busy replica had one thread that stepped, encoded, synced and signed, and a second that did a part of the network's work.
On machines of their own, the first was full while half of the processors were idle.

## What was built

A batch now passes through [three stages](../crates/server/src/pipeline.rs): the network, the voter and the log.

| option | |
|---|---|
| threads joined by queues | each queue needs a bound, and a rule for when it is full. A slow stage is hidden until its queue has filled |
| a voter for each range of keys | locks, scans, epochs and a member's window all span keys. The state machine would no longer be one pure function |
| stages that meet at the end of each beat (chosen) | nothing queues, the slowest stage sets the beat, and batches grow with the load |

A reply still leaves only after its own batch has been synced. With no processor to spare, or nothing to gain, one thread takes a batch through
all three stages, and the other two sleep.

## What it gave by itself: nothing

One shard on six VMs of 8 cores, offered 14,000 transactions a second with documents of 6 KB, for 15 s. One run each.

| | saved each second | voter | network | log |
|---|---|---|---|---|
| 633233f, before | 8,796 | | | |
| 25b61da, after | 8,831 | 96% busy | 22% | 4% |

**We had guessed that the sync and the signature were what held the voter up.** They were 4% of a thread. The step itself was the limit: RocksDB's reads
were 39% of it, applying epochs 19% and rule 1 14%. The stages were kept because they are where that work could go, and then it went there:
see [screening](screening.md) and [the store](off-the-voting-thread.md). Those were measured on one machine only, and these VMs were not run again.

## Fewer packets, by waiting: built and removed

On VMs a packet is dear, and the queues that it waits in cannot be seen from inside. So 5da3c0b let a party with over 10,000 messages a second wait up
to 6 ms for more, even with processors free. 22be2b0 removed it. Four shards on 24 VMs, with 12 for generators, at 15,000 a second under attack, one run each:

| | saved | |
|---|---|---|
| no waiting | 90.4% | it collapsed after 10 s: 1,239 unknown, and seals 9.5 s old |
| a short wait | 100% | p50 81 ms, p99 299 ms |
| a long wait | 82.3% | 118 unknown |
| a long wait, and TCP's acknowledgements delayed | 98.2% | |

Single runs so near a collapse rank nothing. But there were only 5 to 15% fewer packets, for about twice the median. A replica talks to 340 members, so in a few milliseconds hardly two messages gather
for the same one. The collapses had another cause: fixed timers sent finishers after transactions whose authors were alive, which made ticks longer still. Those timers now
scale with the measured round trip (c80180c, 85d571b).

Those counts of packets [were wrong](packets.md#we-had-counted-the-wrong-thing). One part of the experiment stayed. Side by side a batch takes three beats, so the stages now part only when one thread is falling behind, and not whenever it is busy.
