# The vote log and the store

Figures are from `crates/storage/examples/measure.rs`, with the option in question edited, on a shared 32-core machine
under other load, on ext4. Each is one run, or the range of two: trust the bytes and the ratios more than the times.

## A torn tail or damage?

A replica that takes damage for the end of its log forgets votes. One that takes a torn tail for damage must rebuild from
its peers, and after a power loss at all six there are none to rebuild from. Neither mistake is acceptable.

With a checksum on each record, the two cannot be told apart: the blocks of the last write land in any order, so a good
record after a bad one proves nothing. So the unit is the **group**, all that one sync writes, and a group is written only
once the one before is durable. A buffer that reaches 4 MiB is synced, not merely written. Any sign of a group after a bad
one is then damage. The sign is the segment's random salt, which begins every group. It also keeps a recycled file's old
groups, and a client's imitation of a group inside a value, from being read.

That leaves the ends. A note names the first segment, the last group of each segment says that another follows, and a segment
shorter than it was made is damage. For the very last group we considered a marker after it, but the zeroed block that takes
the group would take the marker too. Instead each sync is followed by 20 bytes to a separate file that is never synced. It
can only be too old, and its cost was within the noise (last row below).

What still passes for a shorter log is a power loss that takes the note, together with rot that reaches to the very end of
the log. That is the same as a rollback, and is left to the witnesses. We also assume that a torn write spares the bytes of
its first sector that it does not change.

## Growing, or writing beforehand

| 16 KB a sync | 1 writer: CPU, median | 48 writers: CPU, median, p99 |
|---|---|---|
| a growing file | 119 to 169 µs, 306 to 358 µs | 154 to 168 µs, 2.7 to 3.2 ms, 7.8 to 8.4 ms |
| written beforehand or recycled (chosen) | 55 to 57 µs, 111 to 129 µs | 105 to 112 µs, 1.6 to 1.7 ms, 7.8 to 8.4 ms |
| the same without the note | 52 to 59 µs, 123 to 125 µs | 96 to 109 µs, 1.6 to 1.8 ms, 8.1 to 8.5 ms |

It nearly halves the median, and does nothing for the tail. (Filling *new* segments with zeros was later given up:
[store-costs.md](store-costs.md).) Segments start at 256 KiB and double to 8 MiB, so starting 96
replicas writes 24 MiB. Another thread makes the next one, so rolling costs the tick no extra sync, and if that thread is late
the present segment grows instead.

## Blob files

Putting 1,000 MiB in random key order; CPU for each put includes compaction, and the last figure is all that was written.

| value | in the tables | in blob files, RocksDB's default collection (oldest 25%) | oldest 5% (chosen) | no collection |
|---|---|---|---|---|
| 200 B | 4.4 µs, 4.3 GB | 5.1 µs, 2.9 GB | | |
| 1 KB | 7.6 to 8.8 µs, 3.2 to 3.7 GB | 10.3 to 12.2 µs, 2.1 to 2.2 GB | 10.7 µs, 1.5 GB | 7.9 µs, 1.3 GB |
| 10 KB | 37 to 55 µs, 3.4 to 3.5 GB | 41 to 58 µs, 1.7 GB | 30 µs, 1.2 GB | 24 µs, 1.1 GB |

We expected blob files to save CPU, and with the default collection they saved none, because it copies live values. They do
save the disk, which the vote log shares. The threshold is 512 bytes: smaller values gain least, and only in the tables are
they cached. Collection has to stay on, or deleted history would never be freed. How much space the 5% leaves unreclaimed
over days has not been measured.

The process peaked at 100 to 153 MB in those runs, and at 173 MB with 10 million rows of 200 bytes. RocksDB still makes
the writer wait if compaction falls far behind, and that wait was in the tick, [until writes got a thread](off-the-voting-thread.md).
Collection has since been made to go [by age](disk-bytes.md#a-document-is-not-rewritten-and-yet-it-can-be-removed).
