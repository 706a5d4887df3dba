# Reading without locks

**The problem.** A transaction that only read was voted on like any other. It cost as much as a write, and writers waited for it. A balance that
took 5,000 adds a second could hardly be read: of ten reads a second 30% succeeded, and trying raised the payments' median from 5 ms to 200.

[docs/reading.md](../docs/reading.md) has the design that we chose. We put each option in [the model](model.md) before building any.

| option | verdict |
|---|---|
| Four matching replies that show no prepared write, as a lone read had | Not enough for several keys, or for a counter: an earlier write can still commit, and a snapshot then contradicts the reader. |
| Read everything as of a timestamp, as Spanner and Basil do | Not strict. A member with a slow clock can begin after a saved transaction and be stamped before it. |
| Check that what was read is still the newest, and leave a mark | Chosen. Strict with no trust in any clock, but a busy counter never passes. |

## Busy counters

| option | verdict |
|---|---|
| Read it as of a time that the replicas name | Built first, and removed. Fresh with any clocks, but strict only if they agree. |
| The same, and refuse an add that arrives after a later one | Still not strict: the model finds a run of 13 steps in which the slow clock is in another shard. |
| The same, and retry if an add seems to have been overtaken | The counter's shard cannot see that run. Every vote would have to say whom it followed. |
| Order the adds by when they were decided | Any add that had votes before then may have been saved first, and must be included too. In a steady stream that never ends. |
| Pause the adds, read, and send an ordinary check | Strict, with no new rule of safety. But the pause then includes a round trip and the application's code. |
| Pause the adds, and let the check read | Chosen. The pause is one commit long. |

We cannot have all three of strictness, writers that never wait, and no trust in clocks. At first we gave up strictness, and said so. That was the
wrong one to give up: a wait costs milliseconds, and an anomaly is a wrong answer. The simulator showed it with two adds, once its auditor
held these readers to real time: "B wrote it before the reader used it; the reader read it before A wrote it; A ended before B started".

We had rejected waiting because any reader could make writers wait, for a fifth of the time at ten reads a second. Fixing the times of the pauses answers
both: readers share them, and the worst case is a sum. The price is that a read takes 200 ms where it took 120.

The model added the second round: without it, two shards are quiet at different moments, and it finds a run of 10 steps. The simulator showed that
an author took a long pause for two dead replicas, and asked for slow votes. So a paused add is now answered with `Blocked`.

## Along the way

**A wrong guess.** We first meant to check an absence once, like a version; a key that comes and goes defeats that.

**A counter's version is a hash over each unsealed add**, some 17,000 at this rate. Replicas keep a subtotal a quarter of a second back. At first it was
dropped whenever sealing moved the store on, which happens in slices, many times a second. The payments' p99 was then 31, 31 and 52 ms, against 29, 19 and 21 with no reads.

## What we measured

On an idle machine of 32 cores, with 4 shards unless it says otherwise. *Before* is 38c41c9 with the new shapes of traffic. Each figure is one run.
*After* also has the commit on five votes, except in the row of 10,000 a second.

| `--rate 5000 --traffic balance` | before | after | `one-account`, which has no reads |
|---|---|---|---|
| reads that succeeded | 31%; 29%; 32% | all | |
| the slowest read | never | 144; 149 ms | |
| the payments' p99 | 465; 432; 405 ms | 15; 13 ms | 23; 25 ms |

A usual second has a p99 of 7 to 10 ms with the reads or without, and the rest is the machine's hiccups. Beside mixed liars, before the subtotal was mended, every read took under 255 ms.

| `--traffic read-only`, µs of processor time for each | before | after | |
|---|---|---|---|
| 3,000 a second | 3,092 | 1,330 | 43% |
| 10,000 a second | 1,988; 2,101; 2,107 | 1,208; 1,128; 1,149 | 55% |
| 15,000 a second, 16 shards | 1,868 | 1,438 | 77% |

**The aim was half, and we met it only at a low rate.** What is left is 14 small requests and their replies, each with a system call and a wake-up. At the
higher rates the old path had fallen back on long ticks, which share those: its median was 81 ms in the last row, against 7.
