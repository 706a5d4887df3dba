# Reading without locks

**The problem.** A transaction that only read was voted on like any other. It cost as much as a write, and writers waited for it. A balance that
took 5,000 adds a second could hardly be read: of ten reads a second 30% succeeded, and trying raised the payments' median from 5 ms to 200.

[docs/reading.md](../docs/reading.md) has the design that we chose. We put each option in [the model](model.md) before building any.

| option | verdict |
|---|---|
| Four matching replies that show no prepared write, as a lone read had | Not enough for several keys, or for a counter: an earlier write can still commit, and a snapshot then contradicts the reader. |
| Read everything as of a timestamp, as Spanner and Basil do | Not strict. A member with a slow clock can begin after a saved transaction and be stamped before it. |
| Check that what was read is still the newest, and leave a mark | Chosen. Strict with no trust in any clock, but a busy counter never passes. |
| For a busy counter, read as of a time that the replicas name | Chosen for that case alone. Serializable and fresh with any clocks, and strict if they agree. |
| The same, and refuse an add that arrives after a later one | Still not strict: the model finds a run of 13 steps in which the slow clock is in another shard. |
| The same, and hold later adds until the earlier are decided | We believe it strict. Not built: writers would wait, for about a fifth of the time at ten reads a second, and any reader could make them. |

So for a busy counter we could not have all three of strictness, writers that never wait, and no trust in members' clocks. The promise is
serializability, and a proof still gives the strict read.

**Wrong guesses.** We first meant to check an absence once, like a version; a key that comes and goes defeats that. We meant to give a reader the
oldest time that fits what it read, so that most would leave no mark. But the reader of a busy counter is strict only if every other reader's mark is
no older than its beginning.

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
