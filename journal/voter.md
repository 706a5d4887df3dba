# What is left on the voting thread

## The problem

With [intake](intake.md), [readers](readers.md) and [the sealer](sealer.md) in place, the voting thread still took 41 to
52 µs for a part on VMs, with two shards at 10,400 a second under attack. It must take 30, and the goal is 15. We looked
for work that could leave it or shrink without a new core. **We found none that we could measure, and the code is as it was.**

## The account

This is one [tape](tapes.md) of two shards under attack, played to 24c9d6c7. It was offered 900 a second, stretched
eightfold, on four cores of a machine whose load was 90 to 210. **Only 54% was saved,** so it has 3,400 parts in an epoch
and 25 in a tick, which is a third of a shard's share of 60,000. A first recording, at 1,300 a second, saved 44% and
diverged. **That is a regression, which we have not traced.** At 900 a second 1cb37133 then saved 99.8% on the same cores,
and 24c9d6c7 again 54%. The calls that were not saved mostly ended as unavailable. The stages are medians of five replays, and *live* is the recorded replica.

| µs for a part | replay | live |
|---|---|---|
| requests | 10.1 | 12.2 |
| voting | 8.4 | 8.8 |
| agreeing | 4.4 | 4.2 |
| resolving | 4.1 | 4.5 |
| applying and reporting epochs | 3.9 | 3.7 |
| hearing peers | 2.9 | 3.0 |
| late reads | 1.4 | 1.6 |
| verifying batches | 1.0 | 1.8 |
| upkeep and the driver | 3.1 | 4.3 |
| **all** | **39.2** | **44.0** |

One more replay had a lap after each message and each step of a vote, which added about a tenth. It divides the stages
by what the work is for. Beside that is [the prototype of a compact core](tapes.md#a-study-of-a272ed92), under attack. That
ran on idle cores and on another tape, so the ratios flatter it.

| µs for a part | today | of which | the prototype |
|---|---|---|---|
| taking a part in, and voting | 11.8 | its entry and permit 2.5; warming 2.4; the rules 2.5; locks and the log's record 2.5 | 0.7 |
| hearing and counting | 7.3 | hearing 2.9; certificate, ack and verdict 4.4 | 0.7 |
| outcomes | 4.4 | the author's message 2.1; resolving 2.3 | 0.6 |
| epochs | 3.9 | | 0.6, with all the rest |
| **what a compact core would replace** | **27** | | **2.6** |
| trouble | 7.2 | peers' messages other than batches 2.5; finishers and timers 1.9; inquiries, signed evidence and other requests 1.8; batches 1.0 | has little of it |
| reads | 3.1 | 0.36 for each part, at 4.7 µs each; parked reads and checks 1.4 | only parks them |
| upkeep and the driver | 3.1 | | has none |
| **what it would leave** | **13** | | |

So a core at twice the prototype's cost would bring the thread to about 18 µs. That meets the must. The goal also needs
the trouble to leave the thread. A stretched tape overstates the last row and the trouble, since liars and timers keep
their pace, and a full tick has three times the parts.

The profile is flat. Under the load `memmove` has 6%, `memcmp` 4%, probing hash tables 4%, and the allocator and B-trees
about 6% each. No function of ours has 2%. On a VM the largest was `Table::find`, at about 5%.

## What we tried

Builds were played at the same time, on the same four cores. Each figure is the voter's time in lookups, for one replay.

| build | replays | median |
|---|---|---|
| 24c9d6c7 | 21.9, 19.9, 21.3, 18.8, 20.1 | 20.1 |
| *Find each entry once for a peer's statement* | 20.9, 20.7, 20.4, 18.6, 19.4 | 20.4 |
| and *Warm the keys that a lookup compares* | 20.3, 20.1, 22.2, 19.7, 19.9 | 20.1 |
| | | |
| the last again, with four builds at a time | 21.9, 20.3, 21.7, 21.9 | 21.8 |
| and *Box what an entry needs only until its outcome* | 21.9, 20.5, 20.4, 21.9 | 21.2 |
| or with no warming, but for the searches of hearing and applying | 19.6, 20.7, 21.4, 22.3 | 21.1 |
| or with no list of locked keys for scans, which is unsound | 20.1, 21.5, 21.4, 21.5 | 21.5 |

The names are those of commits, which the next one takes out again. The first hands warming's findings on to the
stage, and changes the B-tree of unsettled stamps twice for a part in place of at every fact. The second warms the key that a slot
points to, and no value or quote that a reader has vouched for. The third shrinks an entry from 1,024 bytes to under 410.
All differences are within the noise, which is about 5%.

## Wrong guesses

- **That floods of keys cost the voter much.** A part has 47 keys on average, where an honest one has 6. But parts of more
  than 64 keys take about 0.5 µs of the 39, without their share of freeing and of rule 1.
- **That hashing keys at intake would pay.** All hashing of long keys is 1% of the thread here, and about 2% on a VM.
  We did not build it.
- **That copies of rows matter.** The sealer stages them already, and all point reads together take 1.7 µs.
- **That the thread mostly waits for memory.** [It once did](key-table.md#warming). On this tape it is no slower without
  warming, and no faster with small entries. The tape's tables and ticks are small, so that is no reason to delete
  warming, and the three commits may yet gain at the full rate. But it suggests that a compact core has to do less for a
  part, and not only to lie in fewer lines.
