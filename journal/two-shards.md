# Two shards on machines of their own

**The question.** One machine of 32 cores runs out of processors near 12,000 a second, with three replicas to a core. That cannot say whether a replica with 4 cores of its own carries its share of 60,000.
Two shards at 10,400 a second carry as many parts each as sixteen at 60,000, so 12 machines for replicas and 8 for members are the least that can. Does that rate hold locally, through a failure, and at a distance?

**It does not, at 9e907381.** Each row is one run, of 340 members, with a `mixed` liar in each shard and `--hostile-percent 6`. Every VM had 4 cores, and each host of members ran 3 generators. Both audits were clean.

| 10,400 a second | seed | saved | p50, ms | p99, ms | not saved | oldest seal, s |
|---|---|---|---|---|---|---|
| local, for 120 s | 7101 | 99.69% | 143 | 1,418 | 3,816 unavailable, 65 conflicts | 4.3 |
| 10 ms within a region and 70 between, for 60 s | 7102 | 90.8% | 361 | none | 42,385 unavailable, 14,607 orphaned, 287 conflicts | 4.5 |

No outcome was unknown. We did not go on to a failure, since neither of these held. An idle round trip took 1 ms, and we did not measure it under load.

**Locally,** most seconds had a p99 of 200 to 400 ms until the 92nd. From the 96th to the 117th calls were shed, while the replicas' writes to disk came in bursts of twice their usual rate. We take that for the stores' first merge,
which begins at eight sorted runs. A run of 30 s never meets it. An honest replica's VM was about two thirds busy, with 0 to 3% stolen, and the replica grew to 780 to 880 MB. Members' VMs were under half busy.

| one replica's threads, over the whole local trial | processor time, s |
|---|---|
| voting | 102 |
| the network and the log, by subtraction | 62 |
| `store-rows`, which reads rows ahead of the vote | 35 |
| merging | 18 |
| scrubbing | 12 |
| writing and flushing | 14 |
| the audit's reads | 5 |

That is about 250 µs for each of its 8,000 parts a second, and **the voting thread is up to 85% busy.** Both include loading, the audit, and any time in which one thread ran all the stages. [The rig in one process](key-table.md) puts a step at 28 µs a part, so it hides most of the cost.
With five votes, the same load took 28% of that thread.

**At a distance,** the p99 rose from 360 ms through the first 15 s, and over 1% were shed in every second after that. Replicas fell behind, and spilled 27,628 transactions. We did not keep the logs, so we cannot say whether
those were the liars. In a profile of one honest replica, voting had 46%, the network 26%, `store-rows` 15% and the log 6%. The voting thread's largest were `memcmp` (7.8% of it), `Table::find` (5.9),
`memmove` (5.4), `Slots::get` (4.1), and inserting into and removing from B-trees (3.8).

**What to try, in order.**

1. Profile the voting thread at 8,000 parts a second, with one shard on a machine with cores to spare. Sixteen shards on one machine give a replica a fifth of that, and never fill its caches.
   The B-tree is probably the order of locked keys, which is kept from 131,072 locks on. Four seconds of unsealed parts come to about that many.
2. Find why so many rows are read from the store. A key's first look-up always reaches RocksDB, even if the key is new.
3. Keep merges from taking processors from the vote.

## With 8 cores

**The question.** Is the voting thread the limit, or the 4 cores? And where does its time go? On the one machine, beside other work, a replica cannot be given 8,000 parts a second and a core for each stage.
The same 12 replicas, with 8 cores each, can say.

**With 8 cores it holds, at 61372c0a.** One run each, with clean audits. The VMs lost 0 to 29% of their time to their hosts, and some hosts of members over half.

| offered | seed | saved | p50, ms | p99, ms | worst second | voting thread | holds |
|---|---|---|---|---|---|---|---|
| 10,400 for 60 s | 8101 | 99.991% | 68 | 130 | 169 | 49 to 61% | yes |
| the same beside a silent liar, with one more replica of each shard dead for 10 s | 8103 | 99.998% | 77 | 219 | 288 | 58, 66% | yes |
| 15,600 for 32 s | 8104 | 96.8% | 164 | none | none | 72, 93% | no |

A run at a distance never began, because we gave it the flags of a local one.

At 15,600 the voting thread took 81 µs a part. Of that, 14% was [the tree of locked keys](key-order.md), and 5% was reading again the rows that an epoch replaces: the row cache had turned over in the 3 to 4 s since their votes.
`store-rows` took 41% of a core beside it.

Reading the code then gave another cause for the shedding on 4 cores. The stages go back to one thread when the machine is over 90% busy, and a replica's own merge can make it so.

## With 4 cores again

**The question.** With sorted runs of locked keys, a row cache that lasts five epochs, [a census of keys](absent-keys.md), and stages that ignore their own load, do 4 cores hold 10,400 for 120 s, locally and at a distance?

**They do, at c124d55c.** One run each, with clean audits. The VMs were 58 to 74% busy, and most lost under 10% to their hosts.

| 10,400 a second | seed | saved | p50, ms | p99, ms | worst second | voting thread |
|---|---|---|---|---|---|---|
| local, for 120 s | 8201 | 99.999% | 83 | 176 | 287 | 43 to 62% |
| at a distance, for 40 s | 8202 | 99.987% | 195 | 393 | 483 | 44 to 59% |

The second reported that it did not hold, since a slice could not be told that its limit is 500 ms. Now it can.

The four changes were not run apart. By the voting thread's profile, ordering keys fell from 14% to 1.6%, and reading replaced rows from 5.1% to 1.9%, though the first figures are at 15,600. `store-rows` fell from about 26% of a core to 16%.
What is left is flat: applying takes 19%, votes 16%, handling messages 13%, fetching ahead 11%, agreeing 7%, cutting slices 7% and verifying peers 6%.

## The limit, and large documents

**The question.** Before 96 machines are borrowed: how far do two shards go with 8 cores for a replica, and do they hold their share with documents of 10 KB? The quota and the client's limit have changed since the last runs,
so does the share still hold at a distance, now for 120 s?

One run each at 8124b238, with 10 hosts for members. Some of these VMs had older processors, without AVX-512: a transaction cost its client 985 µs where it had cost 814.

| offered | seed | saved | p50, ms | p99, ms | voting thread | holds |
|---|---|---|---|---|---|---|
| 10,400 at a distance, for 120 s | 8303 | 99.994% | 206 | 446 | 63 to 71% | yes |
| 10,400 with documents of 10 KB, for 40 s | 8302 | 99.977% | 135 | 449 | 63 to 72% | no |
| 15,600 for 60 s | 8301 | 80.8% | 435 | none | 89 to 99% | no |

So the limit lies between 10,400 and 15,600, and the voting thread sets it. Scaled, that is under 90,000 for 96 machines.

**The last run left 406 outcomes unknown, and could not be audited,** since one replica had not caught up. The other two audits were clean.
That replica was too slow for its shard, missed parts, and began to copy an epoch. A copy that begins near the seals let it go on serving however long the copy took, on the belief that it would hear all that commits meanwhile. It did not.
It came to lack over 100,000 parts, and asked for each twice a second, which took 38% of its voting thread. Peers pay for parts and pages from one budget, and it got 17 pages in all. After a minute it was 58 s behind, still said that it was serving,
and had grown to 1.9 GB. Then it reported its disk of 8 GiB full. We have this from its metrics, its profile and the code, and the simulator shows the same growth in requests.

Now a copy keeps a replica in service only while it settles the epochs that are sealed meanwhile. And one that is out of service fetches, of what is sealed, only the parts of the next epoch.
To fetch none would be simpler, but after two lost disks a part may have one holder, and a page needs two. The test is `a_replica_that_lacks_more_with_each_epoch_stops_serving_and_asking_until_it_has_copied`.

## Overload, a failure and a rebuild

**The question.** Do all replicas now come back after an overload? Do 4 cores hold the share through a failure for 120 s? And how fast does an emptied replica rebuild under load? On 3 shared cores that was 56 MB/s,
which says little of a replica that has its own.

**Near its limit, a shard collapses.** These are at d4cc41a9, with 4 cores. The VMs were slower than before: at 10,400 the voting thread was 56 to 73% busy, and waited for a core for up to 23% more. Hosts of members lost up to 39% of their time.

| offered | seed | saved | unknown | oldest seal, s | audit |
|---|---|---|---|---|---|
| 10,400 for 120 s beside a silent liar, with one more replica of each shard dead from the 60th second to the 70th | 8401 | 68.1% | **38,325** | **35** | clean |
| 18,000 for 48 s | 8402 | 31.7% | **8,199** | 18 | clean |
| 18,000 for 32 s | 8403 | 56.9% | 514 | 6.7 | clean |
| the same at 61372c0a, while one replica's VM lost 61% of its time | 8403 | 50.4% | 0 | 7.0 | not made, since that replica did not answer |

In the first, seconds had a p99 of 280 to 1,700 ms even before the failure. From then on over 1% failed in every second, for the 50 s after the replicas were back too. Every replica did catch up once the load had ended.
A replica that is behind copies pages and reads spilled transactions back on its voting thread: they took 23% and about 25% of one. So falling behind makes it slower. We did not get to the rebuild.

61372c0a has now left no outcome unknown in two overloads, and every later run has left some. So this looks like a regression.

**The next question.** Is it the client's target for queueing, which went from 150 ms to 300, and so past the grace of 200? One run to find out never began, since loading took too long. The same 20 machines can alternate the two.

**It is.** One run each, on the same VMs with the same seed (8501), at 20,000 a second for 36 s. Both audits were clean.

| target, ms | saved a second | unknown | oldest seal, s | voting thread |
|---|---|---|---|---|
| 300 | 5,200 | 5,234 | 14.7 | 85 to 92% |
| 150 | 10,300 | 2 | 4.4 | 48 to 70% |

But with 150 for everything, `a_shard_on_a_busy_host_has_nothing_shed` fails. A late read costs replicas nothing more, and a late part does. So commits have 150 again, and reads keep 300. The gate's tests of commits follow
the commits' target, as they did at 61372c0a. That test of a busy host sends only reads, so it does not show what this costs commits there. **Does that keep the gain?**

**Most of it, at a6524d85.** These are other VMs, so they compare only roughly. Both audits were clean.

| offered | seed | saved | p50, ms | p99, ms | unknown | oldest seal, s |
|---|---|---|---|---|---|---|
| 20,000 for 36 s | 8501 | 9,800 a second | | | 390 | 8.9 |
| 10,400 for 120 s, through the same failure | 8401 | 99.82% | 112 | 791 | 0 | 4.3 |

The failure no longer ends in a collapse, but 4 cores do not hold through it. Calls were shed for 5 s soon after the replicas came back, and for 3 s later. On one machine, too, the worst seconds are those just after a return.

**What to try next.** Find what a returning replica costs its peers. Take copying and the spill off the voting thread. And have replicas refuse parts when they are behind, since a client's one target cannot serve both a busy host and a real overload.

## Before the whole fleet

**The question.** How fast does an emptied replica rebuild under load, when it has cores of its own? And do 8 cores hold the share through a failure for 120 s, and not only for 60?
One machine cannot give twelve replicas that. The same run rehearses the steps for 96 machines.
And does a shard keep 75% of its rate for ten minutes with a store of ten times a replica's memory? That takes 20 GB for each replica, which the one machine's disk does not have.

One run each at c775d0dc, with 8 cores, on one ledger and in this order.

| | seed | saved | p50, ms | p99, ms | audit |
|---|---|---|---|---|---|
| 10,400 for 120 s beside a silent liar, with one more replica of each shard dead for 12 s | 9101 | 99.999% | 68 | 229 | clean |
| 2,000 for 130 s on 1.2 million claims of 10 KB, beside a silent liar, with one replica of each shard emptied | 9102 | all | 26 | 91 | clean |
| 7,800 for 600 s beside a mixed liar, with 1.3 GB for each replica and its page cache, and `--cache-mib 128` | 9103 | all but 4 | 64 | 140 | **not finished** |

**The failure held.** Its worst second had a p99 of 873 ms, and the returning replicas served after 16 and 20 s.

**The rebuilds took 78 and 90 s,** from an empty folder to serving. The stores had been 8,503 and 11,639 MiB, which gives 114 and 135 MB/s. But the second was probably in the middle of a merge, since its peers had under 10,000 afterwards.
With the first one's size it would be 99.

**The large store showed no decay.** By the minute, the median second's p99 went from 152 ms to 109. The stores grew from about 10 GB to 17, which is from 7 to 13 times memory; the disks allowed no more. Three things weaken that run:

- Both liars were killed for want of memory, at 1.2 GB, within the first five minutes. From then on they were only silent. Honest replicas stayed under 1.04 GB.
- The run mostly reads claims that it wrote itself, so it says little of reads of old data.
- Seven of the 24 generators could not read their keys back before their snapshots expired, so the benchmark reported 7 violations. The six that we could read in full were of that kind, and the seventh began alike. The audit should take a new snapshot when one expires, and does not.

## An overload, with and without the changes against it

**The next question.** On saturated cores of one machine, the changes against an overload lost to their parent, though they won in one pair of runs on VMs. Which is better where replicas have machines of their own?

**Neither.** These took turns on the same VMs of 8 cores, at 20,000 a second for 25 s. Each cell has what was saved a second, and the unknown outcomes. Every audit was clean.

| seed | c775d0dc, without | 75d09200, with | 8a97be86, which also counts later rounds in the client's limit |
|---|---|---|---|
| 9401 | 14,632; 0 | 14,552; 13 | 15,576; 2 |
| 9402 | 11,865; 99 | 16,059; 0 | 15,184; 15 |
| 9403 | 16,321; 0 | 8,679; 242 | 16,369; 0 |

Each of the first two began to collapse once. [The changes](feeding-an-overload.md) stay, since their tests count less work and the last checks were all made with them, but no gain is shown.
The third never collapsed, here or in its one earlier trial. Four runs do not prove that, and it breaks two tests of deliberate rules, so it is the first thing to look at again.
