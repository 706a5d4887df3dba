# What the disk costs, and what was done about it

The benchmark reported 48 to 75 KB written for each transaction, and RocksDB's reads were high in a replica's profile.
All figures are from a 32-core virtual machine that other work kept overloaded, on ext4 without a journal. Bytes are exact,
from the block layer's trace. Times vary by a third between runs, so only runs made side by side are compared.

## The result

`bench --shards 2 --members 60 --rate 2000 --seconds 20 --liars silent`, with and without 019a126, 8d35ea2 and 6cc57d0, both at
once, three times. That is 1,580 parts a second at each replica. The pairs differ because ticks lengthen when the machine is busy.

| old → new | pair 1 | pair 2 | pair 3 |
|---|---|---|---|
| syncs a second, at each replica | 445 → 429 | 77 → 82 | 836 → 825 |
| the replicas' CPU for each transaction, µs | 1,483 → 1,297 | 1,097 → 921 | 1,969 → 1,774 |
| RocksDB's reads, µs a part | 18.4 → 4.4 | 15.1 → 2.4 | 23.4 → 5.4 |
| the ledger's own code, µs a part | 10.8 → 8.0 | 10.3 → 7.1 | 13.7 → 9.6 |
| CPU for each sync, µs | 110 → 119 | 155 → 158 | 99 → 108 |
| the log's bytes at the device, MB/s | 5.8 → 4.6 | 4.2 → 2.4 | 7.6 → 6.9 |
| "written", as the benchmark reports it, MB | 2,803 → 1,207 | 1,483 → 911 | 4,736 → 1,591 |
| the largest replica, MB | 93 → 124 | 112 → 126 | 103 → 128 |

With `--document-bytes 10000 --rate 1000` the rate held (p99 237 ms), the largest replica took 161 MB, and 133 KB were written for each transaction.

## The vote log

**Much of the reported figure never reached the disk.** Linux charges a process for a whole folio of the page cache when it
dirties one byte, and then writes only the dirty blocks. We first believed the figure. What was real was the zeros with which
new segments were filled, 1.4 to 1.6 MB/s for as long as the log grew, and a fixed cost of up to 8 KB for each sync: 4 KB
because the first block is written again and the last is padded, and the inode's block, which this file system writes for most syncs.

Sixteen writers of a small C program, one sync every 10 ms, two runs each:

| | 3 KB: CPU, µs; bytes at the device | 60 KB |
|---|---|---|
| through the cache, then `fdatasync` (before) | 116 to 140; 10.3 KB | 138 to 179; 67 KB, reported as 89 |
| `O_DIRECT` and `O_DSYNC`, into a recycled file (chosen) | 105 to 144; 10.6 KB | 119 to 138; 67 KB |
| the same, into a file from `fallocate` (chosen while the log grows) | 106 to 149; 11.1 KB | 135 to 156; 68 KB |
| direct, recycled, in sectors of 512 bytes | 87 to 130; 7.1 KB | 111 to 129; 64 KB |

- **Direct writes** were meant to save CPU, and in the real system saved none: a sync's cost is in ringing the device and in
  sleeping and waking. They stay because they keep the log, which nothing reads, out of memory.
- **No zeros** nearly halves the log's bytes while it grows if ticks are long, and gains little if they are short, since every sync
  then writes the inode. On a file system with a journal those syncs will wait for it, which we could not measure.
- **Sectors** save 3.5 KB a sync, and half that in a new file, for a third request. At 15 ms a tick that is 2% of the bytes of a
  full load, and many disks would have to read before writing. Not built.
- **io_uring**, with 48 writers of 15 KB: 68 to 102 µs, against 81 to 86 for `pwrite`. There is only one call left to save. Not built.
- **The note** of how far the log is synced: 72 to 95 µs without it, in the same runs. It stays.
- **A header is logged once.** Later facts name the stamp and take 51 bytes, where small records averaged 150.
- rustix's `OFlags::DSYNC` is really `O_SYNC`, so the flag comes from libc.

What is left is the number of syncs, at 100 to 160 µs each. That is for the length of a tick to settle.

## Reads

The recent writes were a tree. They are now hashed, with an ordered copy of the keys only while someone scans. Behind them are
32 MB of the rows last written or fetched, which share their values, already hashed, with the parts that wrote them. Any other
write to the data, such as a copied page, empties that cache; with that line removed the simulator fails within 70 seeds.

We did not store versions or digests apart from the values. A second row for each key would add a put, about 2 µs, to every
write, and all of RocksDB's remaining reads cost 2 to 5 µs a part, most of them for keys that do not exist.

RocksDB's options, with `crates/storage/examples/ticks.rs` (`ticks 1000 480000`; µs a part, three runs each):

| | absent keys | present keys | writing | background | |
|---|---|---|---|---|---|
| as it was | 2.4 to 2.6 | 2.5 | 3.8 to 4.0 | 4.1 to 5.0 | |
| whole filters and indexes | 1.5 to 1.6 | 2.0 to 2.1 | 3.8 to 3.9 | 4.2 to 5.3 | no: 125 million keys' filters outgrow the cache |
| their pieces of 32 KB, not 4 | 2.0 to 2.3 | 2.3 to 2.6 | 3.7 to 4.1 | 4.2 to 6.1 | no: at that size most reads would fetch one |
| hashed data blocks | 2.5 to 2.8 | 2.4 to 2.7 | 3.6 to 4.4 | 4.4 to 6.0 | no gain |
| a memtable filter a quarter the size | 2.3 to 2.5 | 2.3 to 2.5 | 3.3 to 3.8 | 4.0 to 4.7 | within the noise |
| batches allocated at their full size | 2.4 to 2.7 | 2.3 to 2.6 | 3.5 to 4.0 | 4.1 to 4.8 | within the noise |
| no concurrent memtable writes | 2.4 to 2.9 | 2.4 to 2.7 | 3.8 to 4.1 | 4.3 to 5.2 | no gain |
| direct flushes and compactions | 3.6 to 3.9 | 4.6 to 5.5 | 4.3 to 4.5 | 4.2 to 4.6 | worse |
| compacting 8 new files at a time, not 4 | 3.1 to 3.4 | 2.5 to 2.6 | 3.9 to 4.1 | 3.7 to 4.6 | **chosen**: 17% fewer bytes |

Over 1.2 million parts the last wrote 1.8 GB instead of 2.6, for 17.1 µs a part instead of 19.6. With mimalloc as RocksDB's
allocator a shorter run took 8.7 to 10.0 µs a part, against 10.0 to 12.9, but 25 to 40 MB more; we left it.

RocksDB was then built without SSE 4.2, so it checksummed blobs in software: 17% of that program's samples with documents of 10 KB, and
0.3% of a replica's with 1 KB. Building it for a newer processor removes that, and [has since been done](replica-cpu.md#a-third-attempt-fewer-misses-not-overlapped-ones).

The longest write of a slice was usually under 150 ms, and at worst 2 s, at the lowest priority and with four copies writing as fast as
they could. We did not separate RocksDB's waits from the scheduler's. It still blocks the tick once three memtables are full.

## Writing each value once: not built

The log's segments could keep the documents, and the store point into them. The most that can save is what `ticks` saves when
a document is replaced by 24 bytes:

| documents | the store's CPU, µs a part | its bytes, for each part |
|---|---|---|
| 1 KB | 13.1 → 6.9 | 1,070 → 280 |
| 10 KB | 21.2 → 8.1 | 5,580 → 160 |

The CPU is overstated, since reading a document back is left out. In the whole system a transaction writes about 11 KB to six
logs and 9 KB to six stores, and its documents are 4.5 KB of each. So a disk of 500 MB/s, shared by all replicas, carries about
25,000 transactions a second, would carry about 32,000 with this design, and 45,000 if the stores wrote nothing at all. It
cannot reach 60,000 on such a disk, and a replica with a disk of its own does not need it. With 10 KB it would nearly halve the bytes.

Against that, the log could no longer be pruned, cleared or lost by itself. A damaged log now costs seconds of votes, and would
cost 1.25 TB; a kept segment would keep its aborted parts, its votes and its small records, over half of it at 1 KB, until
something copied the live values out, which is the second write again; and rows would differ between replicas, so that copying
and scrubbing could no longer compare them raw.
