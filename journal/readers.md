# Readers fetch, compare and answer

**The problem.** The voting thread did all the reading. It iterated RocksDB for every scan and every page of a feed, and
one cold document or long range held up every vote. [Fetching ahead](off-the-voting-thread.md#reads) hid the disk for
single rows, but at a price. While a replica was busy, every member's request waited a tick, whether or not it needed a
row. The voting thread still listed the keys, copied each row into the cache, and waited if the fetch was late.
[The tapes](tapes.md#todays-profile) gave that stage 4 to 6 µs a part.

## The invariant

We wrote this first: **what a reader has found is believed only where memory shows that nothing has changed since.**
Between a reader's look and its use, commits arrive, epochs are applied, a catch-up may replace the store, and a key may
be frozen.

| a reader gives | it stands if | otherwise |
|---|---|---|
| A *word* on a part's or a check's keys: one bit for each read that the store agrees with, the epoch that it had wholly applied, and how often it had been copied into | No rows have been copied since, memory still has every write after that epoch, the key has no unsealed commit, and its last sealed write is the version read | The exact rules, on the cache. If that lacks the row, another errand |
| A word on ranges: their keys and writers, from a snapshot under the unsealed commits of the same moment | Nothing has been copied or spilled, no further epoch has begun to be applied, and it shows each commit that is now in the range | Another errand |
| A row, for a read | As a word on a key. So an answer is as fresh as if the voting thread had read it, and may still count as a clearance | The read begins again |
| A page of a range or a feed | Always: it is the very page of the moment when it was asked for | |

Every answer goes back through the voting thread, which asks again whether the member may have it. After three errands
that were overtaken, the voting thread reads for itself, so nothing starves. `testkit/sim/tests/recovery/slow_readers.rs`
holds a report back across each of these changes, and each rule has a planted bug.

## Choices

| question | chosen | rejected |
|---|---|---|
| Where the ordinary part's rows are compared | At intake, beside rule 1, from the cache and the store's list of keys. It never asks the disk. Only a part that misses gets an errand, which starts as it arrives | An errand for every part. It costs a tick, as before |
| Where the cache lives | In `replica`, in 32 locked pieces, so that the simulator runs it | Between the store's queue and RocksDB. It would learn on the writer's thread for nothing, but every read would search the queue first, under its one lock |
| How it learns what an epoch wrote | The voting thread puts the rows in, just before the store gets them. A load that overlaps a write of its key is not kept | The sealer could do that. But the cache would then be ahead of the store for a while, and a row that expired meanwhile could be loaded again as it was |
| A read whose row is in the cache | Up to 16 KB, the voting thread copies it and answers at once | Always a reader. An errand costs more than that copy, and a tick |
| A range with over 1,250 locks on the way | The voting thread scans it, as before | Naming them all. The locks are then most of the work, and the thread went through them twice |
| Whether a part holds its place while it waits | No. It is as if it had come later | A queued lock. A member's cold reads would then hold up others' keys |

An idle replica with a warm store hands over only ranges and feeds, and one with under three processors nothing. There a
further tick costs more than the read.

## Sharing the readers

**Our first bounds were only for each member:** eight shares of errands out at once, each of which ends when it has cost
enough. Six of the simulator's tests then failed, and most of them rightly. A crowd of 102 had 816 reads of 1 MB served at
once, the cap on large requests no longer applied, and a check was refused for the budget that its own errand had used.
So there is now a bound on all jobs together, and shares are dealt first to whoever has had the least. Errands run under
the tick's cap, apart from one job at a time. One that the cap cuts short waits for that job, and is charged to the same
budgets for large work as on the voting thread.

Two tests had to change. One has the stopwatch say that a request takes the voting thread 50 ms, which it no longer does
with readers. It now names a replica without them, and has a twin for one with them. The other counted on a flood of large
reads to use up a member's budget for large work. Readers find out under the cap that a read is large, so there the flood
uses up its budget for reading first, and more of its later parts are served. That test now holds the sum to its old bound.

## Figures

Replays were made in turn, one each, on four cores of a machine whose load was 30 to 80. *Before* is the build with the
sealer, and *after* also has [families](families.md) and a few unrelated changes. The tape is Harbor's, under attack.

| for a part | before | after |
|---|---|---|
| voting thread, in lookups | 24.9, 24.2, 22.4 | 20.8, 22.5, 21.0 |
| the same in µs | 45.6, 45.8, 39.5 | 38.0, 43.0, 42.4 |
| of the µs, fetching ahead | 5.6, 5.7, 4.8 | none |
| all threads, in lookups | 64.8, 64.1, 58.6 | 58.4, 61.7, 59.1 |
| with `--one-thread`: the voting thread, in lookups | 45.7, 44.2, 48.4 | 43.2, 44.5, 49.9 |

So the voting thread gains about a tenth there, which is near what the rig can show, and a replica on one thread neither
gains nor loses. **We had expected more:** the study estimated 9 µs. Voting itself is no cheaper. We think that it still
misses the cache for each key's slot, which only a new table of keys can mend.

On the tape of [listings beside writes](families.md#figures), a part with a range now votes a tick later than it was
recorded to, so that took a new tape. These are two replays of each. The last column also has the sealer and the checks at
intake, which do not touch the stages shown.

| µs for a part | 1cb37133 | families | and readers |
|---|---|---|---|
| requests, late reads and fetching ahead | 31.9, 33.8 | 26.2, 24.3 | 8.9, 8.2 |
| voting | 17.5, 18.7 | 11.8, 10.9 | 7.5, 6.7 |
| the readers' threads, or the store's for fetching | 2.5, 2.7 | 2.7, 2.6 | 20.9, 20.1 |

The work has moved, and has not shrunk: a scan still costs a new iterator of RocksDB's. We did not measure the tick of
latency that the ordinary transaction no longer waits.

## What is left on the voting thread

- Copying an epoch's rows into the cache, and small rows out of it.
- Counters, credit and everything that is spilled. These go through the cache, which an errand has filled, but can still
  meet the disk: the counters of a credit limit are not fetched ahead.
- Snapshots from before a restart, for the minute that they last.
- Finding out whether a part that has aborted may keep its place at its keys.

One errand reads its keys one after another, where a fetch had 32 threads. So a single part with hundreds of cold keys
takes longer than it did, though it holds up no other member's vote. We did not measure a store that is larger than memory.
