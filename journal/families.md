# Families: a scan costs what it finds

**The problem.** A scan must find the keys in its range that are locked for a write, and a vote on one must also find
those that were lately sealed. Both lay in [sorted runs](key-order.md). A scan made a binary search in every run, with two
cache misses at each step, and first went through every run that a part had left since the last scan. So it cost what
else was locked. A profile of a272ed92, whose rulings all scanned, gave that 13 to 15 µs of the voting thread's 93 for
each part. Writers paid too, since each run was sorted when it filled, whether or not anyone scanned.

| option | |
|---|---|
| One hash table from each family to its locks, with the family taken from the charter | The study's prototype, and not built here. Each write misses the cache when it comes and again when it goes, on loads that never scan. And one insurer's part of an index is a single family, in which a page would pass thousands of keys |
| The same with a tree for each large family | Not built. That is the tree that [took 14%](key-order.md) |
| **Runs with copies of the keys, which the first scan groups by its own prefix** | Chosen |

A write is appended to a run, and that is all. A part that leaves touches no key. A scan hashes its prefix, and looks that
up in each run. Runs are grouped when a scan first meets them, once for each depth of prefix that is in use, and a family
is sorted when it is first scanned. A key that has left is passed by one scan, which takes it out. The family is thus the
range's own prefix, and needs no charter. The locks and the sealed writes now share this code.

## Figures

The benchmark no longer scans. So this tape is `--traffic even` on one shard, at 9,000 parts an epoch, with a throwaway
change: half of the transactions also list the group of the record that they read, and a quarter of those have the
listing confirmed by their vote. Each is one replay, in turn, on four cores of a machine whose load was about 55.

| for a part | before (1cb37133) | families alone |
|---|---|---|
| voting thread, µs | 71.9, 75.7 | 63.4, 58.4 |
| the same in lookups | 36.7, 35.7 | 30.7, 28.1 |
| of the µs, requests | 27.5, 29.0 | 20.7, 19.4 |
| of the µs, voting | 17.5, 18.7 | 11.8, 10.9 |

Most of what a scan still cost was RocksDB's iterator, which has since gone to [the readers](readers.md).

## What it costs

- The first scan after a quiet spell groups all that is locked. By estimate that is 6 ms for 250,000 keys. We did not
  measure it. The sealed writes had always been sorted in this way, which took longer.
- A scan still asks every run, which is one lookup for each 8,192 writes.
- A locked key is in memory twice.
