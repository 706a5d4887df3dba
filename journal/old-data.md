# Old data

**The question.** Every run so far has mostly read what it had just written. Does one shard hold 10,000 parts a second for 30
minutes, under attack and through full merges, when its store is ten times its memory and a fifth of the calls read old
documents? Does the audit finish? How do a read, a merge, a restart, a backup and a rebuild grow with the store? One machine
has neither the disk for six such stores nor the idle cores, so this takes six VMs for replicas and two for members.

**The rate was kept up and the audit was clean, but the run does not hold:** 99.93% were saved, with a p99 of 302 ms. It
is one run, of 14efdf45 with the benchmark's new flags. The cluster cost 47 core-hours.

## What the benchmark needed

- **Documents that a later run can check.** Harbor's are encrypted, and only the run that wrote them knows them. So old
  documents are in a plain write-once table, and their keys and bytes follow from their numbers. The audit is given the
  value that was worked out, as if the run had inherited it, and needs no new rule. They load at 105 MB/s.
- **An old call also writes,** or only two replicas would hear of it.
- **An audit that finishes.** It takes a new snapshot when one expires, and reads in the store's order, not member by
  member. The generators end before their facts are read, so those are in memory once. Nothing is sampled. It read back
  12.0 million keys in 3.5 minutes, and judged 18.3 million commits in 51 s and 16 GB.

## The run

```
ledgerline bench --rate 10000 --seconds 1800 --seed 6202 --hostile-percent 6 \
    --old-documents 2100000 --old-loaded 2100000 --old-percent 20 --light-percent 58
```

Five honest replicas had 6 cores of an EPYC each, and a `mixed` liar had 8. The 340 members had 16 on two more VMs. Round
trips were 2 ms, through tunnels that use the same cores.

**A memory cgroup bounded each honest replica together with its page cache.** It ran with `--memory-mib 1300 --cache-mib 192`,
and took 1,050 to 1,080 MiB itself. The liar was not bounded, nor was any cache of the VMs' hosts.

| from minute | the bound, MiB | a store, MiB | times the bound |
|---|---|---|---|
| 0 | 1,300 | 12,600 | 9.7, and over 10 by minute 2 |
| 13 | 1,700 | 16,900 to 17,800 | 10.0 to 10.5 |
| 15 | 1,800 | 18,300 to 18,700, and 24,100 at the end | 10.2 to 13.4 |

**It is lighter than a shard's share in one way.** The parts are as many, but 2,200 a second were Harbor's calls, where one
of sixteen shards stores the data of 3,750. That would add 20 GB in 30 minutes, and a VM had 24 GiB free. We also moved the
oldest 7.9 GB of blob files to its second volume, behind symbolic links. The old documents lie in a range of keys of their own.

| minutes | the median second's p99 in each minute, ms | seconds over 250 ms | what else happened |
|---|---|---|---|
| 0 to 9 | 122 to 198 | 8 | |
| 10 to 19 | 176 to 203 | 42 | One honest replica was out from 11.3 to 19.9, beside the liar |
| 20 to 27 | 159 to 236 | 68 | In 22 and 23, the two worst, the members' first VM lost 2.6 to 2.9 cores to its host |
| 28 and 29 | 365; 201 | 45 | The disks were full. The same replica refused new data and fell behind, and the others rationed it |

Only minute 28 saved under 9,970 a second, and only it had seconds in which over 1% failed. Of 18.0 million calls, 12,681 were
unavailable and 384 conflicts. None was unknown, and no seal was over 5.1 s old. An old call took 99 ms at the median, whatever
its size, and reading took 31 of those.

**We saw no cost grow, but the latency rose.** A replica's threads took 1.9 to 2.3 cores in minute 3, and 1.8 to 2.2 in
minute 27. It read its disk 9,000 times a second, and 7,700 once it had more page cache. Each later stretch has a cause of its
own for being slower than the first, so this run neither shows decay nor rules it out. Every replica made several full merges.

## What it showed

**A replica that fell behind took its page cache, and thrashed.** Its host took 0.9 cores from it during a full merge. Its
backlog then added 200 MiB in 8 s, which left 6 for the cache, and it read 300 to 1,300 MB/s while doing nothing. It was
not killed, and stayed so for 90 s, until we raised the bound. It ended at 1,654 MiB. We first blamed the end of the merge,
but its lag began 3 s before that, and a peer's merge a minute later did no harm. The rooms for transactions have floors, so
`--memory-mib 1300` does not make a replica fit in that. The sizing page now says so. It asks for 4 GB in any case.

**It then took 7 minutes to catch up on 100 s.** Its first round copied 224 epochs in 163 s, and later ones lost ground. It got
back only by hearing what committed meanwhile. A catch-up asked two peers for every key that the history names, and each
was a read of a cold disk. But over half of those are index rows, which are empty or deleted, and the sealed history says
all that there is to say of them. **They are now stored without asking.** That happens where they would have been asked for,
and not as the history is replayed, so the store goes through the same states as before. A test counts the keys: 4, where it
was 4,000. We have not timed it on cold stores.

**A full merge counts twice against the room.** Its output takes disk, while the room that is kept for it stays kept. That
errs on the safe side, by 3% of a real store, so we left it. Here the tables were 15%, and it brought the rationing forward.

## How each cost grows

These are of the sixth replica, run as an honest one, with its page cache dropped before each. The shard was idle, except
for the audit's reads at the largest size. Reads are by `cold_reads` (crates/storage/examples), one at a time.

| the store, and its tables, GB | 1.2; 0.01 | 12.2; 0.09 | 26.7; 4.1 |
|---|---|---|---|
| a cold read of 1 KB, p50 and p99, µs | 71; 274 | 150; 460 | 199; 568 |
| of 10 KB | 81; 277 | 164; 477 | 213; 567 |
| opening the store, and knowing its keys, s | 0.03 | 0.15 | 0.8 |
| from a kill until it serves, s | 1.8; 1.9 | 1.9; and 20.6 as all its peers restarted too | 2.9; 2.9 |
| the first backup, into memory, s | 5.4 | 78 | 171 |
| the next one, s | 0.5 | 0.5 | 1.2 |
| a rebuild, s | 9.9 | 84 | **over 270** |

The last rebuild was into memory, for want of disk. It copied 10.9 GB in its first 65 s, and had 24.0 when we gave the
cluster back, by our mistake before it had ended. We do not know why it slowed. That store has many more small rows and
much more history, and history is copied one page at a time.

| a full merge under load: tables, GB | 0.35 | 0.9 | 1.6 | 2.1 | 3.0 |
|---|---|---|---|---|---|
| seconds | 3 to 4 | 12 to 14 | 15 to 22 | 23 to 32 | 37 |
| of a processor | 2 to 3 | 7 | 10 to 12 | 14 to 16 | 21 |

Those are read from a listing of each store every second. Two more, of 2.6 and 3.3 GB, came out at 97 and 134 s with 20 and
25 s of a processor; we probably mistook their starts. No merge copied documents, since none was 14 days old.
