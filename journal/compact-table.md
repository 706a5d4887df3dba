# The table and the counting of a compact core

## The problem

On [a tape](tapes.md) of two shards at 10,400 a second under attack, the voting thread took 25 µs for a part. Agreeing,
hearing peers, resolving and applying epochs were 9.1 of those, where [the prototype](tapes.md#a-study-of-a272ed92) took
about 2. This entry covers steps T1 to T3, R2 and R3 of [the plan](compact-core-plan.md).

**Those four stages now take a fifth less, and the whole thread about a tenth less.** That is far from the prototype. The rest of this
entry says where the difference lies.

## What was built

| change | commit |
|---|---|
| **Spans.** A stamp finds its entry through a small hash table for each 65 ms. Entries lie side by side in chunks. A span is sorted only if someone pages through it, and then stays sorted. | *Find entries by span of time, and keep them side by side* |
| **Words and first alarms.** Bits say when four words of one round are there. A word of round 0 wakes its entry only as the fourth. While no one has left round 0, an entry works out none of its timers: it has one alarm, in a queue, a wait after it was first heard of. Hearing finds each entry once, not twice. | *Look at an entry only when a word can change something* |
| **A box** for what an entry needs only until its outcome. An entry has 640 bytes, where it had 1,024. | *Box what an entry needs only until its outcome* |
| **Eviction in place,** and one search for a span in place of one for each statement. | *Evict an entry where it lies, and find a batch's stamps span by span* |

The bits decide nothing. A certificate or a verdict is still made from the signed words by `Tally::quorum`, so a wrong bit or a
missed wake could only delay one until the alarm. The first alarm is a lower bound: to give up, to repeat and to fetch each
take at least a wait, and an alarm that is early only has the timers worked out as before.

The plan had a table for each epoch. Spans are smaller, need no charter to be found, and bound what one page of a hand-over has to
sort. Entries are not kept in their span, since one stuck part would then pin the memory of all that was spilled around it.
The price of chunks is that their places are used again but never given back: a replica keeps 640 bytes for each entry of its peak.

## What each gains

Builds were played at the same time on the same four cores, at a load of 50 to 80. Each has only the changes above it. Stages
are medians in µs. These are incremental builds, which inline less than those that ship, and so may overstate a saving of calls.

| build | in lookups, each replay | agreeing | hearing | resolving | applying | the four |
|---|---|---|---|---|---|---|
| e81268d7 | 18.1, 19.2, 17.3, 16.7, 20.3 | 4.65 | 2.85 | 2.41 | 2.84 | 12.8 |
| spans | 18.3, 18.6, 17.1, 16.3, 19.0 | 4.62 | 2.74 | 2.33 | 3.11 | 12.8 |
| words and first alarms | 17.2, 17.7, 16.3, 15.8, 18.0 | 3.33 | 2.40 | 2.39 | 3.15 | 11.3 |
| the box | 16.3, 17.6, 16.3, 16.1, 17.8 | 2.89 | 2.24 | 2.36 | 2.99 | 10.5 |
| | | | | | | |
| e81268d7, again | 17.9, 16.3, 19.2, 18.1 | 4.57 | 2.69 | 2.36 | 2.73 | 12.4 |
| the box, again | 16.7, 14.5, 17.7, 16.2 | 2.82 | 2.11 | 2.30 | 2.88 | 10.1 |
| eviction in place | 15.9, 14.6, 17.3, 16.8 | 2.85 | 2.00 | 2.28 | 2.64 | 9.8 |

Spans by themselves gain nothing that a tape can show, and eviction in place only takes back what they had added to applying.
The row for the box includes one more mend: every record had cloned its entry's part, and four of five then dropped it.
Spans left the fingerprints of 300 seeds unchanged. First alarms change them, since they move ticks.

None of this has been confirmed on a live replica by itself.

## What failed

| tried | result |
|---|---|
| Spans in a B-tree | Hearing went from 2.18 to 2.55. Twelve searches for each part cost more than the misses that they saved. |
| *Box the words too,* for an entry of 416 bytes | 15.0 lookups against 15.3, which is noise. Applying gained 0.2 and hearing lost 0.1. It also passed the budget of 12 allocations. |
| *Warm the entries that agreeing and resolving are about to look at* | Agreeing took 2.70 against 2.73. The misses only moved into the warming loop. |

The names are those of commits, which *Keep the words inline, and warm no queue* takes out.

## Wrong guesses

- **That one large index was the cost of finding an entry.** It was the number of searches.
- **That applying is the table's work,** so that T3 would remove it. By samples, the table and its quotas are about a quarter of
  that stage. The rest is slots, the row cache and the store's queue. So T3 could gain 0.6 µs at most, and we did not build it.
- **That resolving is.** A third of its parts commit there, which changes their locks, and a quarter of it is finishers, with their signatures.

## What is left

To divide the samples of `perf` by stage, we logged the time of each lap and recorded with `-k CLOCK_REALTIME`. In agreeing no
function then has 0.6% of the thread. A part is visited in five ticks, and each visit misses on the entry, its box, its header and
its part. It makes five records for the log, and changes about 40 counts of references. The prototype had no log, no proofs and
no finishers. We estimate each of these at 0.1 to 0.5 µs:

- one record for a certificate and its ack;
- moving the acks into the verdict, where they are now cloned;
- verifying finishers' replies at intake, and cutting signatures for hand-overs and late askers on another thread.

## The spill

To measure it, a throwaway build spilled each commit at the age of 150 ms, and brought it back for its seal. Such a replay does not
keep to its tape, and each figure is from one of two runs.

| on the voter | µs for a spilled part |
|---|---|
| moving it out: encoding, sums, cuts and its locks | 33 to 49 |
| bringing it back | 36 to 38 |
| votes and reads that then look for a key among the spilled writes | more than those two together |

Encoding is the only piece that the sealer could take without sharing the scratch rows' sums. It is a third of the first row, so
about a tenth of the whole, and we left it. **A spilled part costs as much as it did.** The cure is to have the readers search the spill.

That build did show a fault. An alarm whose entry had left memory was taken to be needed, so a decided entry that was spilled within
one wait was read back and spilled again: 239 batches went out where 148 had to. In an overload a wait can be seconds long, and the queue of
first alarms made that likelier than the swept heap had. Now the spill says which alarms still stand.
