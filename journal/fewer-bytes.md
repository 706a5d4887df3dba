# Fewer bytes in the log and the history

**The problem.** Sixteen shards [write 37.5 KB for a transaction](needless-work.md#where-the-bytes-are), and should write 30,
with no more processor time. **That is still missed.** Only the history is now compressed, which we compute to save 1.1 KB. Two ways
to compress the log better were built, and removed because they took processor time, which is what binds on one machine.

## The log

We decoded one replica's log after 4 shards had run at 700 a second under attack. A part takes 2,970 bytes before compression: 1,500 for itself
and its header, 800 for peers' batches, 340 for hard states and 320 for later facts. Each sync's group is compressed alone, so it
spells out again the stamps, keys and hard state of the one before. We regrouped those records and compressed them again, with the
C libraries and a warm cache. A part is written 13.2 times for a transaction, so 100 bytes here are 1.3 KB.

| bytes for a part, with so many parts in a group | 3 | 10 | 30 | µs, at 30 |
|---|---|---|---|---|
| LZ4, each group alone (kept) | 1,720 | 1,560 | 1,437 | 3.7 to 4.1 |
| LZ4, with the last 64 KB | 1,382 | 1,384 | | |
| one Zstandard stream: level −3, 1 MB | | | 1,267 | 4.4 |
| level −1, 2 MB | 1,181 | | 1,166 | 7.0 |
| level 3, 2 MB | 1,149 | | 1,135 | 14.5 |

So we expected a quick level of Zstandard to cost what LZ4 does. **Live it cost three times as much,** probably since its window is cold when
replicas share cores. These are of 2 shards at 1,000 or 1,100 a second under attack, on four cores of a busy machine. Both rows
compress the history too, and each figure follows its control's.

| | KB for a transaction | compression's share of all processor time |
|---|---|---|
| Zstandard at level −4, with 1 MB | 36.7 → 31.0; 34.5 → 31.1; 35.1 → 32.5 | 1.2 → 3.6% |
| linked LZ4 blocks, on a later base with longer ticks | 31.4 → 32.4; 30.5 → 26.2; 34.6 → 31.2 | 1.35 to 1.39 → 1.89 to 1.96% |

Runs of 20 s differ by several KB, by where the last flush falls, so the first table is the better guide to the bytes. On 16 shards
it gives about 3.6 KB for Zstandard and 2.3 for linked blocks, and less as ticks grow longer. Neither reaches 30.

They are the commits "Compress the log as one Zstandard stream, and the history with LZ4" and "Link the log's LZ4 blocks, in place
of Zstandard". Both ran all the log's tests in both formats. Take the second if a disk ever binds before the processors do.
[On 16 shards](beside-a-serving-liar.md#bytes) it later saved only 0.2 KB.

## The history

It is 22% of what the store writes, and is mostly keys. LZ4 leaves 66% of it, and Zstandard 60% in 1.6 times the time. So from level 3
the store packs each such row of 2 KB or more with LZ4, and takes the MAC of what it stores. That also saves a third of the history's room.
**It is not quite free:** the store's writer went from 2.12 and 2.16% of all processor time to 2.27 and 2.35.

The store goes by its data folder's marker of the level, which is what keeps the last release out. A row's first byte says whether it
is packed, so old rows are read as they are, and nothing is converted. Peers still copy and compare whole rows.

RocksDB's own compression would also take a tenth off the tables, or 0.6 KB. But it would try every encrypted document too. We did not build it.

## Why documents are still written twice

It would save 5 to 6 KB, and 30 cannot be reached without it. A document must be durable before the vote, and only the seal says that it stays.

| | what it would break |
|---|---|
| The store points into the log | A damaged log, which now costs seconds of votes, [would cost the store](store-costs.md#writing-each-value-once-not-built). Documents are under half of a segment, so keeping it doubles the disk, and copying them out is the second write again |
| Documents go to files of their own before the vote, and both point there | Every tick syncs two files, and the second's padding takes back about half of the gain. Aborted and hostile documents lie among the rest. Their collection, the 28 days for removal, backups, seeds, and the scrub would each need our own code in RocksDB's place |
| Each replica logs a share of an erasure code | One honest voter could no longer give its peers the part, which hand-overs, finishing and revival all rest on |
| The file system shares the blocks | ext4 cannot, and documents would have to be padded to blocks |

The second is the one to build if documents of 10 KB come to bind on a disk, since the padding then matters little. It is a new store of
documents, which must be checked as the log was, and no saved byte may depend on less.

Index rows take 38 bytes of a part in the log, and leaving them out would make replay derive them. The padding is 2 KB for a sync, and only
rewriting a durable block, or trusting sectors of 512 bytes, would [lessen it](sorted-runs.md#the-log). We left both.
