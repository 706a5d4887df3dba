# Where a transaction's bytes go, and how a document leaves the disk

**The aim** was 18 KB written for each Harbor transaction, over all replicas. One machine's disk takes 540 to 700 MB/s, so at 30,000 a
second the bytes are a limit as much as the processors are. **We missed it**, and [again later](sorted-runs.md#why-18-kb-is-out-of-reach).

| `bench --shards 1 --rate 1500 --seconds 25 --liars silent`, both at once on a busy machine | f915653 | 0ad3dde |
|---|---|---|
| KB written for each transaction, in two pairs of runs | 27.9, 24.7 | 23.0, 22.3 |
| the replicas' CPU for each, µs | 831, 709 | 819, 754 |

Sixteen shards write more, since a transaction then has 2.2 parts, and we have not measured them. Every such figure leaves out what is still in
memtables when the run ends, and nearly all compaction.

## Counting first

We decoded one replica's log and listed its store's files after `bench --shards 2 --rate 4000 --seconds 20 --liars mixed --hostile-percent 6`.
The figures are bytes for each transaction, with one copy of each shard: multiply by six. Ticks were long, as they are under a full load.

| the log | 2,880 | the store | about 2,000 |
|---|---|---|---|
| claims and responses | 790 | the same again, in blob files | 870 |
| the other values | 330 | tables: those values, index rows, keys, stamps | 680 |
| what all shards are told alike (`Shared`), with salts | 330 | history: headers and changed keys | 440 |
| the keys of index rows; all other keys | 240; 150 | compaction | 0 in so short a run |
| quotes of fields | 230 | | |
| headers; stamps that name one again | 220; 130 | | |
| padding to 4 KB | 180 | | |
| versions read | 120 | | |
| hostile junk, and the rest | 160 | | |

We had expected padding, and blob files being rewritten. Neither mattered. Declared rules and indexes had meanwhile raised the total to
29 KB, and **the values alone, written twice, are 13.4 KB**. So 18 KB would leave 380 bytes in the log and 380 in the store for all keys, headers
and stamps. With short ticks padding does matter: at 800 syncs a second it was a third of the log. A disk is not the limit then.

## What was done

- **Each group of the log is compressed with LZ4.** A tick's parts repeat each other's keys and quotes, and 29.4 MB of real groups became
  21.5. The library's safe encoder did 390 MB/s and its usual one 810, so we take that, and the safe decoder. It was 2 to 3% of a replica's
  samples, and is in the log's stage of the pipeline. Leaving index rows and quotes out of the records would save about as much, but
  replay would have to derive them again, under the right charter, to get the same digest.
- **The history's keys are sorted**, so each now stores only what differs from the last.
- **Memtables are 48 MB, not 24**, which halves the files that compaction starts from. They are still flushed every 10 s.

Not done:

- **Documents written once**, with the store pointing into the log. It would save about 5 KB, and a damaged log would then cost
  the store ([as before](store-costs.md#writing-each-value-once-not-built)). A document is written twice, and that is the design.
- **RocksDB's own compression** of the tables and the history. It is the next thing to try, and we have no figure for it.

## A document is not rewritten, and yet it can be removed

Compaction used to copy the live values out of the oldest 5% of the blob files. What is copied goes to a new file, and then another 5% is the
oldest, so the copying never ended: it added 15% with values of 1 KB ([the table](storage.md#blob-files)). And it promised nothing, since
a table that no new key overlaps was not compacted for a month, if then.

| option | a live document is rewritten | a dead one is gone |
|---|---|---|
| the oldest 5% (before) | the more often, the more is written | some day |
| no collection | never | never, if one neighbour lives |
| our own files, and zeros written over a body | never | at once. But rows would hold pointers, and no longer be alike on all replicas |
| by age (chosen) | at most once in 14 days | within 28 days |

[`upkeep.rs`](../crates/storage/src/store/upkeep.rs) sets the share that is collected to that of the files over 14 days old, and RocksDB compacts every
table at least weekly. For 1.25 TB that is about 1 MB/s, computed. If half of the blob files' bytes are dead, the oldest quarter is collected at any age.
Pruned history lies in the same files, so it too may stay for those weeks. A test runs the whole cycle with 4 s for the 28 days, and searches the files.
The bound counts only time during which the replica runs. The log's spare segments, which are used again without being wiped, are now deleted when a day old.

## A row keeps its document's digest

A value of over 256 bytes is stored after its digest. A read no longer hashes it, and a page's digest covers the stored one in place of the
bytes, so a body could be dropped and its row still be compared. Shorter values are hashed again: the digest would add 70% to an index row.

That takes away a check, since a rotten body no longer changes its page. So whoever copies a page hashes its documents, and so does a
replica that cuts one for its scrub or for an audit. Our first version had that replica empty its store at once. An audit's test failed:
the auditor could no longer name it. Now the page gets a digest that no sound replica has, and all goes on as for any other difference.
