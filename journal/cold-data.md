# Data that is not in memory

The figures are from [one shard of VMs](earlier-fleets.md#more-data-than-memory), each with 2 GB for its replica and its page cache. Each is one run.
The hypervisor stole from nothing to 1.8 of a VM's 4 cores, and that changed by the minute, so only large differences mean anything.

Before this, the ticking thread read the disk itself, a row at a time. Old claims were adjudicated at 2,400 a second, and a rebuild went at 10 MB/s under
load while a quarter of that load failed.

## A tick's rows, together

The tick [no longer waits](off-the-voting-thread.md#reads) for the fetch that is described here.

A request could wait for its row while the replica went on with others. But then it would have to be woken, bounded, and checked against what was written
meanwhile, in every handler that reads. Instead the replica looks through a tick's messages first, and has the store fetch their rows into the row cache on
16 threads. No handler changed, and if this fetches the wrong rows only speed suffers.

It fetches only what the sender may read, and charges its budget for it. A charge for anything else would tell a member how large another's record is.

With data in memory that is wasted work, so it is done only while the store says that it is cold. **Our first test of that was wrong**: more than one read in 32
taking over 70 µs. On these VMs, replicas with half a gigabyte of data and 16 GB of memory then read ahead about 450 times a second. Now a slow read counts only if the
kernel says that the thread has had bytes from a disk.

Old claims now go at 5,200 to 6,400 a second, against 8,700 on a small store. **That still misses the aim** of losing under a quarter. New claims did no better, at 4,600
to 5,800, so it is no longer the waits for old rows that cost most. One replica's thread was running 86% of the time, with RocksDB's filters and indexes at the top of
its profile: proving that a key is absent takes longer in a deeper tree. Two others were losing over a core each to the hypervisor. We did not separate the two causes.

## Pages, on the side and side by side

- **Errands.** A page is thousands of rows, and the scrub cuts one every 2 s. So pages are cut on other threads, from a snapshot, for peers, auditors and the scrub alike.
- **Open files.** Neighbouring keys have their values in different blob files, and the store kept 256 files open of its 400 or more. It now takes a quarter of the
  process's descriptors. We did not measure this change by itself.
- **Stretches.** One cursor allows one page for each round trip, since a page's end is not known until it is cut. Peers could name places to start from, but that is a
  new message, and one more thing to lie about. Instead each page's first and last keys show how dense the keys are, and a further cursor starts some tens of pages on.
  A bad guess wastes a page. Halving the whole range would do too, but only the first cursor is stored, and near ones lose little in a crash.
- **Patience** grows with how long the quicker of two peers takes. Otherwise slow disks would get every page asked of all five.

| under 3,000 a second | time | rate | the others' p99, by the second |
|---|---|---|---|
| 7.9 GB | 95 s | 83 MB/s | from 70-140 ms to mostly 130-300, with 3 s above 1 s that we did not explain. All were saved |
| 10.8 GB, on the VM that lost most time | 150 s | 72 MB/s | from 70-130 ms to mostly 90-290. 1.2% were not saved, in two spells; in the one that we watched, a peer's ticks were long with its thread idle |

**That misses 100 MB/s.** In three samples the replica received 62, 107 and 112 MB/s. The limit is now its own ticking thread, which hashes, copies and writes every page.
