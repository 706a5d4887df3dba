# Tapes: one replica's input, replayed

## The problem

One thread does most of a replica's work, and its data path is to be rebuilt in many steps. Each step must be measured
by itself, often on a machine that is doing other things. The benchmark cannot do that: it needs many cores, and its
figures move by more than a step gains. [`testkit/tape`](../testkit/tape/README.md) records one replica and replays it.

## A study of a272ed92

A throwaway rig came first. It slowed every process's clock with a preloaded C library, so that 12 cores could carry two
shards at 10,400 a second, and sampled one replica's stacks. These are single runs on a busy machine, in µs for a part.

| thread, or stage of the voter | no attack | a liar and hostile members |
|---|---|---|
| **voter** | **77** | **93** |
| scans | 22.5 | 23.2 |
| applying epochs and cutting slices | 12.6 | 15.4 |
| voting | 7.8 | 9.1 |
| fetching ahead | 6.6 | 6.9 |
| signatures, mostly of peers' batches | 5.2 | 8.6 |
| hearing and agreeing | 5.4 | 7.7 |
| parts, outcomes and point reads | 8.6 | 12.4 |
| **network** | 74 | 85 |
| **log** | 16 | 16 |
| **all threads** | **189** | **235** |

At full speed on 32 full cores the voter took 97 and 112. A part had 6.3 keys, came with 0.49 reads and 0.24 scans, and
took 1,649 bytes of log. The scans were one query in every ruling, which [has since gone](upgrade-step.md). A prototype
of a core that sees only small descriptors took 2.3 to 2.6 µs, and without attackers it made the real seals.

The study also found what a rig must cope with. One build on one tape took 38 µs and 79 as the machine's other work
changed. A live replica cost up to twice its replay. And seven replays stopped with a store error that no one explained.

## What we chose

| question | chosen | rejected |
|---|---|---|
| What drives the replay | The server's own loop, behind the traits `Wire` and `Pace` | A driver of the rig's own, as in the study. Every new thread would have to be written twice, and the copy would be what was measured |
| Time | Each tick's recorded time, with no rests | Real time: a replay that fell behind on a busy machine would close epochs on transactions that it had yet to see |
| Noise | Dividing by lookups in a fixed table, made on the voting thread between ticks | Dividing by the log thread, as in the study. The rebuild will change that thread too |
| A high rate | Longer epochs and ticks at a lower rate | A slowed clock. The study's is unsafe C. We did not try `faketime`: the server and the benchmark read some clocks without the C library, where it cannot reach |

## Today's profile

This is d188a68a, on two shards at 1,300 a second stretched eightfold, on four cores of a machine whose load was 100 to
190. The recorded shard got 8,900 parts in an epoch under attack, where 99.4% were saved. Without attack it got 7,300,
since tests shared those cores and only 85% were saved. Replays are medians of five and of three. *Live* is the recorded
replica, between the same ticks.

| µs for a part | no attack: replay | live | attack: replay | live |
|---|---|---|---|---|
| **voter** | **45.0** | **57.8** | **57.0** | **68.5** |
| applying epochs | 9.8 | 12.6 | 9.9 | 11.8 |
| reporting epochs, with their slices | 3.1 | 3.2 | 4.1 | 4.2 |
| requests: parts, outcomes and reads | 5.5 | 8.5 | 10.4 | 13.4 |
| voting | 8.0 | 9.8 | 8.8 | 10.6 |
| verifying batches | 6.5 | 6.9 | 7.2 | 7.7 |
| hearing peers, and agreeing | 5.1 | 6.0 | 6.7 | 8.0 |
| fetching ahead | 4.2 | 6.4 | 4.9 | 6.3 |
| resolving | 1.5 | 2.4 | 2.3 | 3.1 |
| late reads, upkeep and the driver | 1.2 | 2.0 | 2.8 | 3.4 |
| **network** | 19.2 | 78.0 | 24.3 | 83.0 |
| **log** | 12.2 | 13.9 | 11.9 | 13.4 |
| **the store's threads** | 10.8 | 12.4 | 16.7 | 16.4 |
| **all threads** | **87** | **162** | **110** | **181** |
| the voter, in lookups | 27.3 | 28.2 | 34.1 | 35.4 |

A part has 6.3 keys without attack, and 35 on average with the hostile members' floods. It comes with 0.45 reads and no
scan. So making scans cheap would gain this workload nothing now. The epochs' work is the largest item that can leave
the voter whole, at 13 to 14 µs, and peers' batches are next, at 7. The live network thread is inflated here: it reads
its sockets every millisecond, and that is not stretched.

**How far to trust it.** Over five replays the voter's µs ranged by 8% and its lookups by 7%. On another tape, over
three, the ranges were 16% and 5%. A fourth replay of that tape at a quieter moment took 29% fewer µs, and 11% fewer
lookups. So the yardstick removes most of the noise but not all: run two builds in turn, and doubt a gain under 10%. In
lookups, the voter's replay is within 4% of live on both tapes above. A replay of those takes 10 to 15 s.

## What went wrong

- **The first tape was of a replica that hardly voted.** Only the recorded replica had a beat of 8 ms, so its peers
  reached their verdicts before it had looked at the part. The replay agreed with the recording perfectly, and voted yes
  on 3% of the parts. Now every honest replica of a recorded run keeps the same beat.
- **Stretched ticks broke the loading.** Its transactions make long chains of reads, and ran out of time. Ticks are now
  stretched only under the load.
- **The study's store error is very likely the scrub.** A replica asks its peers for a page's digest under a running
  tag. Pages are cut on another thread, so in a replay the same tag can come to stand for another page or epoch. If the
  recording had asked all five peers, which a liar brings about, their recorded answers agree against the replay, and it
  condemns its store. With our guard switched off, a replay on one thread stopped with "four peers agree on a page that
  differs from ours". The player now delivers a page only to the same question. The product is not at fault.
- **One tick's difference could stall a replay for good.** On one thread, members' requests are not held for a step to
  fetch their rows. That was enough for one transaction to stay unsettled, as if its answers had come before it was asked
  about. Its epoch was never applied, and 11,563 votes of 59,186 went missing. Every step of the rebuild will shift
  timing like that. The player now repeats what the tape has had about an overdue transaction, and the same replay
  has 18 other votes, 7 missing, and no other seal.

We have not played a tape to a build that votes *later* than the recorded one. It will skip the votes whose verdicts come
first, and past 1% the rig refuses it. That build then needs a tape of its own.
