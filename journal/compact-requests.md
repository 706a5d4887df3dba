# The way into the compact core

## The problem

In a replay of two shards at 10,400 a second under attack, the voting thread took 25 µs for a part. Its stage "requests"
had 6.6 of that, and all threads took 79. [The plan](compact-core-plan.md) had four steps here: findings that ride with
their message (D1), a fuller descriptor (D2), one log record for a tick (D4), and statements prepared at intake (R1).
**We built D1, and then followed the profile to the errands. The other three would each gain less than the noise.**

## The account

This is a profile with call stacks of the tape's measured window, before any change.

| the voter's µs for a part | | whose work it is |
|---|---|---|
| outcomes: the entry, its locks and its record | 1.7 | the table and the keys |
| errands: finding what is missing, dealing, collecting, and judging again | 1.3 | **the way in** |
| a part's entry and permit | 1.1 | the table; the permit is 0.15 |
| reads of one record | 0.9 | **the way in** |
| looking for a key's line at every change of a lock | 0.7 | the lines |
| making log records and acks, in all stages | 0.8 | D4 would move about half |
| moving messages, and looking up their findings | 0.7 | **the way in** |
| signed evidence, and finishers' replies and signatures | 0.7 | trouble |
| whether a batch speaks for each statement | 0.2 | R1 |

| intake's µs for a part | |
|---|---|
| decoding, of which SHA-256 is about 1.7 and moving memory about 2 | 7.2 |
| rule 1 | 4.4 |
| peers' batches: trees 1.6, Ed25519 1.8 | 3.6 |
| looking at rows | 1.8 |
| acks' paths and MACs | 1.5 |
| relayed MACs | 0.7 |

## What we built

Each build was played beside its parent, at the same time and on the same four cores, while the machine's load was 30
to 70. The figures are in [lookups](tapes.md), and are medians. One pair's difference varies by about 3%.

| commit | pairs | the voter | all threads |
|---|---|---|---|
| *Carry what the screen finds beside each message* | 4 | 16.0 → 15.7 | 49.2 → 48.2 |
| *Keep the usual requests in a third of the room* | 4 | 16.9 → 16.7 | 49.4 → 49.6 |
| *Have intake check a read's right, and copy and hash its row* | 4 | 17.1 → 17.0; "requests" 4.45 → 4.12 | 51.8 → 52.0 |
| *Have intake load the rows that it misses, while the store needs no disk* | 6 | 15.5 → 14.1 | 50.7 → 48.1 |
| the same, three pairs a little earlier | 3 | 15.7 → 15.6 | 52.5 → 53.7 |
| *Screen large parts too, up to a budget for each inbox* | | not measured | |

**Only the fourth is clearly beyond the noise.** The voter was lower in eight of its nine pairs, and the total in seven.
The first two stay because a finding can no longer be taken for another message's, and three hash tables went. The
third only moves work.

**The inbox.** `Inbox` holds each message with what was found in it, and passes from lane to mailbox to voter by swapping.
A `Message` takes about 300 bytes because of its largest reply, so the three usual requests have a smaller form.

**Reads.** The screen places the key, checks the right, and makes the answer from the row. The tick takes that right only
under the same version of the charter, and still checks doubt, freezes and the member's budget. It believes the row by
the rule that a reader's word already had.

**Loads.** [The readers' design](readers.md) had intake never ask the store. So a row that the cache lacked was looked
for three times, and then cost a queue, a wake-up, a second judgement and a further tick. From memory the row takes less
than that. Now intake loads it, unless the store has lately waited for its disk. The readers' 3.5 lookups went, and
intake gained 1.9 to 3.6. The price is that a lane can wait for the disk: about nine times before the store counts as
cold, and then for one load in 32 at most. No quota has been asked by then, so one inbox may load or copy only 512 KiB,
which is 256 small rows. A flood that uses that up leaves the others on the old path. **A store that is far larger than
memory is always cold, and gains nothing from this.**

**Large parts.** Parts of more than 64 items were left to the voter until their author's quota had admitted them. An inbox
now has a budget of 4,096 such items. The tape has them only in its loading, where their rule 1 was 4% of the voter's
samples for the whole tape.

**Threads in tests.** A replica takes threads only when it is busy and has three processors, so no test on real processes
was sure to run that path. `--test-always-threaded` forces it, and `tests/operators/threads.rs` uses that.

## What failed, and wrong guesses

- **A profile of a whole tape is mostly its loading.** Our first showed 1.1 µs of rule 1 on the voter. In the measured
  window there is none.
- **That floods of keys are intake's cost.** Three in four keys are junk, but they are empty and rule 1 stops at the
  second. We estimate their decoding at 1.4 µs. To refuse unsorted keys in the decoder would only teach the attacker to
  sort them.
- **That intake hashes twice, or copies much that it need not.** Values and shared facts are hashed once, and no function
  but SHA-256 and `memmove` has 3% of the thread. The next gain is in sending less, such as index rows.
- **That the size of messages mattered.** Cutting it to a third gained 1%.
- **A build that votes a tick sooner can diverge from a tape.** With the loads, the replay reported another digest for one
  epoch. So did the unchanged build with `--one-thread`, which also votes without errands. The verdict on one backdated
  hostile transaction needed this replica's yes. Both builds of the fourth row ignore that one transaction's
  conflicts, by an edit that was never committed. Counting samples of the diverged replays showed gains of 0 to 8%, by
  which build applied more epochs, so we threw those out.

## What is left

- The lines hash every written key at a part's arrival and at each change of its lock. By digest that would save about
  0.5 µs, if the descriptor outlived the outcome.
- The voter frees relayed verdicts and junk that a lane has allocated, for about 0.2 µs.
- None of this has been confirmed live, and none of it helps a replica on one thread, which has no screen. With 16
  shards on 32 cores, nearly all are on one thread.
