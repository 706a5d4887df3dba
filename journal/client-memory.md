# A client's memory grows, and then stops

**The problem.** An independent check saw a Python client grow from 57 to 94 MiB in 25 minutes under load, and `watch` from
48 to 72. Was either a leak? We found none, and changed nothing.

**The method.** Clients of a272ed92 ran for 31 minutes on 2 shards and 4 busy cores, and 12 replicas were restarted
meanwhile. Each minute, a Python client noted its resident size, the bytes that `malloc` had in use, and Python's own
count of blocks. That count rose by at most 26 in any of them.

| Python client | work | resident, MiB | in use, MiB |
|---|---|---|---|
| Writes the same 100 keys | 37,600 transactions | 40, and 39 at the end | 6 throughout |
| Follows the feed | 319,000 changes | 37, and 36 at the end | 5 to 6 |
| Writes 8 new keys each time | 30,500 transactions | 43, 88 after 10 minutes, and 112 at the end | 10 rising to 41, and then a sawtooth from 34 to 42 |

**What grows in Python is the read cache,** which has two generations of 16 MiB (`client/attempt/read_cache.rs`). Only new
keys fill it, and the sawtooth is the older generation being dropped.

**But the resident size went on creeping** after the cache was full, so the cache alone was not the answer. The runtime's
threads take turns to fill the cache, and glibc gives each thread an arena that keeps its own peak. To test that, two
clients each read 160,000 keys 36 times over, which replaces the whole cache each time.

| | after 7 rounds | after 36 rounds |
|---|---|---|
| As it ships, with 4 threads | 100 MiB | 101 MiB |
| With `MALLOC_ARENA_MAX=1` | 78 MiB | 79 MiB |

So it is bounded, at worst by one cache for each thread, and there are at most 8 threads. We did not run with 8.

**`watch` keeps its peak.** The `ledgerline` command tells mimalloc never to return memory, and gets it in huge pages of
2 MiB. Its own memory rose from 22 to 26 MiB in the first minutes, and was then flat. Twelve pauses of 35 s each, after
which it fetched fuller pages, took it to 32 MiB in three steps. The last four pauses added nothing, nor did the next ten
minutes. A feed holds at most one page for each shard, and the same code in Python had a flat heap. The rest of its
resident size, up to 33 MiB, is the program's own file, which the kernel takes back at will.

**Not shown.** These runs are short, and had no liar. They would miss a leak of under about a megabyte an hour.
