# The runs of the check from outside

[The check](../testkit/promises/README.md) grew from 15 promises to 43. These are its runs, oldest first. The early ones were of a version that
committed on five votes, and those of shard verdicts begin at [that heading](#shard-verdicts).

## What it had found

No run showed a saved write lost, a forged or unserializable read, or an unauthorized write. Progress did fail:

- On a machine so busy that replicas waited for a core 4 to 21 times as long as they ran, honest transactions ended as refused or unknown
  although every shard had a quorum. Some were refused as `Throttled`, with 16 shards even before the first fault.
- Clients shed calls at 100 a second, because they took waits for hot keys and outages for overload. [The journal](faults-at-scale.md) has the cure.
- `--seed 2 --liar silent --faults kill-all,wipe` left hot keys unreadable and receipts unobtainable while the liars stayed. That was [a tie](bugs/37-ties.md).
- With the hot keys saturated, by 400 calls a second on 2 shards, about one contended call in a thousand ended as unknown. Each was decided when asked about again.
- Once, a contended call was refused with `NoQuorum` while its shard had 5 honest replicas, on which the same client saved just before and just after.
- Once, beside liars and on an idle machine, a contended call committed and yet ended as unknown. We think that it was waiting for a seal to complete its proof, and [it no longer has to](protocol-review.md#a-commit-that-its-author-could-not-prove-in-time).
- On 2 cores shared with 8 busy loops, where replicas waited 10 times as long as they ran, the run of `make test` fails "transactions end in seconds".
  With 20 and with 48 loops it fails both promises on time, and still no other.
- Beside liars, where replicas waited for a core nearly 5 times as long as they ran, a client with 25 calls a second shed 19 of them as `Overloaded` within half a second,
  two on keys of their own. Other members saved in the same shard meanwhile. We think that its limit there had fallen to 1, and that attempts which waited for hot keys held the slot.
  [They now give it up](unknown-outcomes.md#slots-and-hot-keys). That has been tried where replicas waited 1.7 times as long as they ran, and not 5.
- On 2 cores, at `eefea63`, the run of `make test` had calls refused as `Overloaded` although every shard had a quorum: 1 without the rounds of reads, and 7 with them. While other runs shared those cores, 39
  calls failed a promise on time. After one slow commit a client [kept nearly all of a call's time in reserve](unknown-outcomes.md#a-reserve-that-took-the-whole-call). With that mended, three runs on 2 cores of their own kept every promise. None has been made on shared cores.
- A shard that stands still for just under a second is not excused, and [used to have a few calls refused](bugs/78-refused-after-a-stall.md).

[Each of these has a verdict](bugs/verdicts.md#what-the-check-from-outside-had-found).

## The runs

An independent check repeated it on commit `0ccb9bf`, on 32 cores, the first three runs side by side. Each was made once, with every fault.
After one more fix, another made the two runs on `cd59295`, once each and side by side, on a busy machine: the replicas waited for a core about
as long as they ran. The first had every fault, and the one with `--liar` every fault but `lie`.
"With a quorum" covers the calls of which progress was required; those that were not saved lost to a rival or to their own repeat. No call was excused.

| commit | flags | calls | saved with a quorum | longest of those calls | longest recovery | promises kept |
|---|---|---|---|---|---|---|
| `0ccb9bf` | `--shards 4 --seconds 120 --rate 200` | 28,077 | 15,629 of 17,305 | 1.4 s | 4.6 s | all 15 |
| `0ccb9bf` | the same, and `--liar mixed` | 28,352 | 3,922 of 4,218 | 2.4 s | 3.9 s | all 15 |
| `0ccb9bf` | the same, and `--liar equivocate --seed 540217` | 28,454 | 4,012 of 4,299 | 0.9 s | 3.8 s | all 15 |
| `0ccb9bf` | `--shards 16 --rate 200` | 14,130 | 8,037 of 8,841 | 0.8 s | 4.0 s | all 15 |
| `cd59295` | `--shards 4 --seconds 100 --rate 200` | 24,062 | 13,104 of 14,478 | 1.8 s | 3.8 s | all 15 |
| `cd59295` | the same, and `--liar mixed --seed 731905` | 23,160 | 3,182 of 3,472 | 2.1 s | 3.9 s | all 15 |

These runs have the doors, the feeds and the changes of the charter, and `--timed`. Each was made once, on a machine with 20 to 110 runnable threads
for its 32 cores. The first three had no pause before a fault of the second act. In the third that let two faults meet, and 7 calls were refused just then.

| commit | flags | calls | saved with a quorum | longest of those calls | longest recovery | promises kept |
|---|---|---|---|---|---|---|
| `01d06f4` | `--shards 4 --seconds 120 --rate 200 --seed 11` | 37,294 | 20,553 of 23,217 | 2.7 s | 4.0 s | all 32 |
| `01d06f4` | `--shards 4 --seconds 120 --rate 200 --seed 12 --liar mixed` | 37,371 | 7,999 of 9,178 | 2.7 s | 4.0 s | 31: the `NoQuorum` above |
| `d78d333` | `--seconds 100 --rate 400 --seed 13 --faults kill` | 60,287 | 24,061 of 45,082 | 5.9 s | 3.4 s | 29: two on time broken, and one without evidence |
| `d78d333` | `--shards 4 --rate 200 --seed 12 --liar mixed --faults split` | 10,668 | 5,789 of 6,689 | 3.0 s | 3.9 s | all 32 |
| `d78d333` | `--shards 4 --seconds 120 --rate 200 --seed 14 --liar forge` | 36,823 | 8,639 of 9,440 | 1.9 s | 10.9 s | all 32 |
| `26e79de` | `--shards 4 --seconds 120 --rate 200 --seed 15` | 38,703 | 21,116 of 23,818 | 2.7 s | 6.0 s | all 32 |
| `26e79de` | `--seconds 120 --seed 16 --liar equivocate` | 21,826 | 4,726 of 5,090 | 1.5 s | 4.0 s | all 32 |
| `e8baf4b` | `--shards 4 --seconds 120 --rate 200 --seed 17 --liar mixed` | 36,943 | 8,380 of 9,411 | 2.7 s | 4.0 s | all 32 |

On `206373e`, `--shards 4 --seconds 120 --rate 200 --timed --liar mixed` with seeds 48611 and 90273, side by side on an idle machine, kept all 32 in both runs. So had the same runs on `a383ae3` and `7be7844`.

Independent checks made these, once each and three at a time, with `--shards 4 --seconds 120 --rate 200 --timed`. A seed does not fix the timing, so that 305871 passed after the fix does not prove its cause.

| commit | other flags | calls | saved with a quorum | longest of those calls | longest recovery | promises kept |
|---|---|---|---|---|---|---|
| `8ed0f13` | `--liar mixed --seed 662093` | 39,725 | 9,492 of 10,474 | 2.4 s | 3.9 s | all 32 |
| `8ed0f13` | `--liar stale --seed 918427` | 39,595 | 9,685 of 10,589 | 0.8 s | 3.6 s | all 32 |
| `8ed0f13` | `--seed 305871` | 38,597 | 21,493 of 23,757 | 2.7 s | 3.8 s | 31: the commit that ended as unknown |
| `137207f` | `--seed 305871` | 38,786 | 21,589 of 23,867 | 2.4 s | 3.9 s | all 32 |
| `137207f` | `--liar mixed --seed 662943` | 40,415 | 9,612 of 10,618 | 2.5 s | 6.6 s | all 32 |
| `137207f` | `--liar bad-signatures --seed 118457` | 40,490 | 9,636 of 10,628 | 2.6 s | 3.6 s | all 32 |

These have the races and the silent liars too. Each was made once, with `--shards 4 --seconds 90 --rate 200 --timed`, two or three at a time. The first two were
made just before `0e567e9`, on a machine with about 60 runnable threads.

| commit | other flags | calls | saved with a quorum | longest of those calls | longest recovery | promises kept |
|---|---|---|---|---|---|---|
| | `--liar mixed --seed 771203` | 38,608 | 8,763 of 10,772 | 2.7 s | 4.6 s | 36: the calls that were shed |
| | `--liar silent --seed 418866` | 39,511 | 9,144 of 10,930 | 2.4 s | 4.1 s | all 37 |
| `0e567e9` | `--seed 650391` | 39,277 | 19,982 of 22,109 | 1.8 s | 4.2 s | all 37 |
| `0e567e9` | `--liar equivocate --seed 207754` | 40,343 | 11,305 of 12,288 | 1.9 s | 3.4 s | all 37 |
| `af07075` | `--liar mixed --seed 935018` | 41,227 | 11,411 of 12,290 | 1.8 s | 4.6 s | all 37 |
| `af07075` | `--liar forge --seed 144729` | 39,328 | 11,062 of 11,963 | 1.6 s | 3.8 s | all 37 |
| `bbbaf15` | `--liar mixed --seed 935018` | 41,649 | 11,417 of 12,322 | 1.9 s | 4.0 s | all 37 |
| `bbbaf15` | `--seed 650391` | 38,395 | 19,067 of 21,007 | 1.9 s | 3.9 s | all 37 |
| `bbbaf15` | `--liar mixed --seed 771203` | 37,792 | 10,959 of 11,828 | 1.7 s | 3.6 s | all 37 |

The last repeats the seed that shed calls, but on a machine with processors to spare. It does not show that to be mended.

These have the rounds of reads and SIGTERM too. Each was made once, with `--shards 4 --seconds 90 --rate 200 --timed`, two or three at a time. No call was excused.

| commit | other flags | calls | saved with a quorum | longest of those calls | longest recovery | promises kept |
|---|---|---|---|---|---|---|
| `eefea63`, with the new checks | `--seed 482915` | 48,926 | 23,182 of 25,299 | 2.0 s | 3.9 s | all 42 |
| the same | `--liar mixed --seed 736204` | 51,336 | 13,180 of 14,175 | 1.8 s | 3.7 s | all 42 |
| `37afda5` | `--seed 259361` | 49,141 | 23,050 of 25,356 | 1.8 s | 3.8 s | all 42 |
| `37afda5` | `--liar mixed --seed 804477` | 49,617 | 12,589 of 13,547 | 1.8 s | 4.1 s | all 42 |
| `37afda5` | `--liar stale --seed 613052` | 49,806 | 12,563 of 13,549 | 1.8 s | 3.7 s | all 42 |
| `4eded4a` | `--seed 370846` | 48,300 | 22,236 of 24,507 | 2.1 s | 3.8 s | all 42 |
| `4eded4a` | `--liar mixed --seed 591728` | 51,248 | 12,913 of 13,894 | 1.8 s | 3.6 s | all 42 |
| `4eded4a` | `--liar equivocate --seed 128593` | 50,140 | 12,772 of 13,682 | 1.8 s | 3.6 s | all 42 |

We also planted three bugs in how replicas check a reader: versions not compared, undecided adds ignored, and every check cleared. Each broke "transactions are serializable" in both of its runs.
The second broke the promise on counters, and the third the one on sealed records, but only on 2 cores: on an idle machine a commit reaches every replica too soon for those two to see.

These have the commit on six votes, the unusual requests and the lost folders. Each was made once, where replicas waited for a core
2 to 5 times as long as they ran.

| commit | flags | saved with a quorum | longest of those calls | longest recovery | promises kept |
|---|---|---|---|---|---|
| `3d9c21e` | `--shards 4 --seconds 60 --seed 7730 --timed --restart-in-rotation` | 10,589 of 11,611 | 2.4 s | 4.1 s | all 43 |
| `3d9c21e` | `--liar forge --seed 880213 --restart-in-rotation` | 6,713 of 7,215 | 1.8 s | 4.0 s | all 39 |
| `3d9c21e` | `--liar silent --seed 4417 --restart-in-rotation` | 6,364 of 6,883 | 1.8 s | 3.9 s | all 39 |
| `0feccf9` | none | 9,636 of 10,984 | 2.6 s | 4.1 s | all 39 |
| `0feccf9` | `--liar mixed --seed 52711 --restart-in-rotation` | 5,330 of 6,059 | 2.7 s | 4.4 s | 38: three calls were [refused](bugs/66-shed-after-outage.md) |

At `e7d44ff`, where replicas waited half as long as they ran, two runs kept all 39: one with no flags (10,750 of 11,612 saved), and the last one
above (6,757 of 7,279). No call with a quorum took over 1.9 s.

These were made once each, with `--restart-in-rotation`. The third had 10 cores, and the others 5 each. In the first two, replicas waited for a core about 3 times as long as they ran.

| commit | flags | saved with a quorum | longest of those calls | longest recovery | promises kept |
|---|---|---|---|---|---|
| `f1b7a4b` | `--shards 3 --rate 150 --timed --seed 734101` | 9,068 of 14,157 | 5.1 s | 5.0 s | all 43 |
| `f1b7a4b` | `--liar mixed --seed 734102` | 4,909 of 5,842 | 2.7 s | 5.3 s | all 39 |
| `f1b7a4b` | `--shards 3 --rate 150 --timed --liar equivocate --seed 734171` | 9,649 of 10,384 | 2.7 s | 4.9 s | all 43 |
| `bbc9378` | `--shards 3 --rate 150 --timed --seed 734201` | 13,749 of 15,374 | 2.7 s | 5.0 s | all 43 |
| `bbc9378` | `--liar mixed --seed 734202` | 6,529 of 7,033 | 2.7 s | 4.8 s | all 39 |

With bugs 5, 7 and 8 put back, it broke the promises on batches, reused keys and feeds.

**On `c7f5eee`,** an independent check recorded 459,083 calls in 17 runs, with this harness and with one that was written without reading the code. It had
kills, pauses, power cuts, bad links and clocks, lost, old, damaged and full disks, rotations, liars and deserters. Nothing was lost, wrong or forbidden.
With eight clusters on 32 cores, four runs had 26 calls on keys of their own fail beside a quorum, which is among [the known issues](../README.md#known-issues).
With 8 cores each, the same seeds had none. At 3,200 calls a second beside a silent liar, crashes and lost disks left no outcome unknown, and no seal over 4.8 s old.

**On `0299517`,** another recorded 275,049 calls in 11 such runs, with new seeds and 8 cores each. Nothing was lost, wrong or forbidden. One call on keys of its own was
refused beside four working replicas: [bug 133](bugs/133-own-keys-on-four.md). At 8,000 calls a second on one shard beside a liar, damaged disks left no
outcome unknown, and no seal over 4.0 s old; 86% were saved, and 87% without the damage.

## The matrix at `0299517`

It passed 17 of its 22 rows. In one run, on an Intel Xeon, 1,600,467 transactions met 40 faults. Every audit was clean, and no outcome was unknown beside five working replicas.

| row | what it missed | why |
|---|---|---|
| `kill-each` | One second had a p99 of 1,194 ms | No processor to spare. At 2,500 a second the worst had 378 ms |
| `restart-all`, `everything` | A call took 5,169 ms to end, and one 5,191 | Starved clients: 1% of calls began over 450 ms late, and a call keeps 500 ms in hand. At 2,500 a second, the longest of `restart-all` took 4,713 ms |
| `liar+rolling` | 2 of 199,514 were refused, with four replicas working | Probably [bug 133](bugs/133-own-keys-on-four.md). The benchmark does not record the reason |
| `quorum-loss` | Another shard did not go on | The benchmark was wrong: it also asked a shard that an earlier fault still had down. It no longer holds that against the row |

`restart-all` kills every replica four times in 13 s, and saved 60%, or 85% at 2,500 a second. With five votes it saved 99.98%.

## The last runs of the first release

**On `6afe86e`,** an independent check recorded 295,299 calls in 12 runs, with this harness and with one that was written without reading the code. It had
kills, pauses, power cuts, bad links and clocks, lost, old, damaged and full disks, liars, deserters, and keys that were replaced while two disks were lost.
**Nothing was lost, wrong or forbidden. Two runs broke a promise on progress:** 14 calls on keys of their own were refused beside a quorum, 8 of them with no fault at all.
That is [bug 133](bugs/133-own-keys-on-four.md). Each run was made once, with a new seed, on 7 cores that the simulator and a build also used at idle priority.
Seventeen short scripts for earlier bugs passed, and so did one that counts verifications.

These were then run once each, beside a control without the fault or the attack. The machine had 30 cores, and little else to do.

| load | with | saved | by the control | unknown | oldest seal | |
|---|---|---|---|---|---|---|
| 3,200 a second on one shard, a silent liar and deserters | crashes | all | all | 0 | 4.0 s | passed |
| the same | lost disks | all but 2 | all | 0 | 5.1 s | passed |
| 8,000 a second on one shard, a liar | damaged disks | 89.7% | all | **1** | 5.5 s | **failed:** calls were shed as overload, so probably [bug 137](bugs/137-unknown-in-an-overload.md) |
| 1,450 a second on skewed keys | members that stall | 86.5% | 97.6% | 0 | 3.7 s | **both failed:** the difference is [bug 65](bugs/65-stallers-on-skewed-keys.md) |

[The matrix](#the-matrix-at-6afe86e) missed two rows of 22.

While its new case was being tried on an older commit, the check found [bug 139](bugs/139-old-key-turned-away-elsewhere.md). That fix came after `6afe86e`,
so none of these runs has it. Two more were made **on `1f7f32d`,** which does: that case with the seed that had shown it, and this harness beside liars. Their 44,962 calls broke no promise.
The case had also passed twice without the fix, so the simulator's test is the evidence for that.

**On `1f7f32d`, which ships the final code,** another independent check made the 12 runs again with new seeds, and four more with disks lost around a change of keys. Each had 8 cores, beside
the simulator at idle priority. **Of 374,432 calls, none was lost, wrong or forbidden, and no shard stopped. Three runs broke a promise on progress:**

- Ten calls on keys of their own were refused beside four replicas, which is [bug 133](bugs/133-own-keys-on-four.md).
- A snapshot expired after 6 s, as disks were lost and a seat changed hands. That fits [bug 130](bugs/130-snapshot-held-by-too-few.md).
- One call was refused as too far ahead, a second after every replica's clock had been put right from up to 3 s off, which is beyond the charter's bound. Its client had probably followed the wrong clocks, but we have not shown that.

## The matrix at `6afe86e`

It passed 20 of its 22 rows. It offers 5,000 a second, twice what then held, and that took nearly every core before any fault.
In one run, on 30 cores of an Intel Xeon whose other two ran tests, 1,600,467 transactions met 41 faults. Every audit was clean, and no outcome was unknown beside five working replicas.

| row | what it missed | why |
|---|---|---|
| `restart-all` | A call took 5,819 ms to end | Starved clients: 1% of calls began over 700 ms late, and a call keeps 500 ms in hand |
| `liar+rolling` | 1 of 199,514 ended as a conflict, where all must be saved | Not known. Four replicas work at a time, and the benchmark does not record the reason |

`restart-all` kills every replica four times, and saved 62%. With five votes it saved 99.98%.
[The run before](#the-matrix-at-0299517) missed both of these rows too, and three more. Two of those were short of processors, and no fix was made for them.

## Shard verdicts

An independent check made these runs, each once. **Apart from the control that must fail, no call was lost, wrong or forbidden, and none
ended as unknown beside four working replicas.** *Ours* is `ledgerline-promises --timed --restart-in-rotation`. All others are of
[the second check](../testkit/promises/README.md#a-second-check), on 2 shards at 150 to 250 calls a second unless they say otherwise.

Both checks were made stricter first. A contended call must now end as saved or as a conflict beside four working replicas, where five
were needed. The second check had that rule from its seventh run, with a limit of 6 s on the seals beside four. Ours has required fresh
snapshots and feeds beside four since seed 810112.

| name | liars | faults |
|---|---|---|
| disks | `equivocate`, `out-of-step`, deserters | lost, old and damaged disks, backups, power cuts, storms of crashes, pauses, splits; at the end also two copies of a replica |
| rotations | deserters | new keys beside a power cut or two lost disks, two dead replicas, restarts of all |
| network | `forge`, `silent`, deserters | cut, lossy and one-way links, wrong clocks, full and frozen disks, three dead replicas, SIGTERM |
| distant | `silent`, `mixed`, deserters | kills, pauses, cuts, lost and old disks and rolling restarts, at 20 ms within a region and 70 between. The delay is the benchmark's, in the honest replicas |
| upgrade | `stale` in one shard | 20 s on format 6, clients killed in mid-call, the upgrade with one replica down, and then faults or new keys |

### On the way, with 4 cores of a crowded machine

| commit | run | seed | calls | result |
|---|---|---|---|---|
| `3d4a3300` | no fault, and 22 anomalies planted in the record | 810101 | 6,404 | passed, and all 22 were found |
| | all six disks of a shard put back | 810102 | 995 | failed, as it must: 625 lost writes |
| | disks | 810103 | 33,831 | passed |
| | rotations | 810104 | 33,514 | passed |
| | distant | 810105 | 20,550 | **failed as a test:** its deserters did not start |
| | network | 810106 | 33,463 | passed |
| | upgrade, and two copies | 810107 | 19,541 | passed |
| | ours, sharing its cores with the next | 810108 | 28,672 | **failed:** 5 contended calls were refused beside four |
| | ours, `--liar mixed` | 810109 | 25,750 | **failed:** 49 were, and the freshness of snapshots had no evidence |
| `a955e64c` | the same, alone, as a control | 810110 | 26,690 | **failed:** 1 was |
| | distant, waiting longer for its deserters | 810105 | 20,449 | **failed:** 1 was |
| | new keys beside `silent` and `equivocate` | 810111 | 31,017 | **failed as a test,** twice: see below |
| | ours | 810112 | 29,419 | passed |
| | upgrade, and new keys | 810113 | 19,360 | passed |
| `3534f1c8` | disks, on one shard at 450 a second with values to 2 KB, beside `mixed` | 810114 | 55,459 | **failed:** 83 contended calls were refused beside four |
| | ours, `--liar out-of-step` | 810115 | 26,974 | passed |

**The refusals.** Most said that a replica was not ready. The client took two such answers for an outage, though four others were serving.
So a call that had lost race after race ended as unavailable, and not as a conflict. Since `b7362cde` it takes three. The rest said
"overloaded" or "timed out", all but one on saturated cores. No change was aimed at those.

**Seed 810111.** It gave a silent liar's seat to a successor that was silent too, and then tried to replace another seat of that shard.
[The rule](../docs/internals/charter.md#one-replacement-at-a-time) forbids that, as it did before. But `charter submit` blamed the notice,
which had run out while it tried. The run also demanded that a replica starts again when a copy of it runs. The copy had taken over its
connections, so it was isolated instead, until the copy died. That is harmless, and the demand was dropped.

### On `f21d59c9`, side by side on 32 cores

| run | cores | seed | calls | result |
|---|---|---|---|---|
| ours, 3 shards at 150 a second | 4 | 920206 | 38,341 | passed |
| the same, `--liar mixed` | 4 | 920207 | 35,141 | passed |
| rotations, and two copies | 5 | 920202 | 51,842 | passed. 3 reads of snapshots were refused, which it does not judge |
| network | 5 | 920204 | 57,436 | passed |
| upgrade, and new keys | 5 | 920205 | 44,648 | passed |
| distant | 4 | 920203 | 34,282 | **failed as a test:** its deserters did not start again. It broke no promise |
| disks | 5 | 920201 | 55,961 | **failed:** 398 calls were not saved or decided beside a quorum, 21 of them on keys of their own |

The last one shared 4 of its 5 cores with a compiler, from about 45 s to 180 s. The median call on own keys took about 40 ms before that, 250 ms
or more during it, and 55 ms afterwards, and every failure fell in that time. Of the 398, 320 were shed as overload, 59 timed out, 12 were over
their member's budget, 4 ended as conflicts, and 3 were late. None had any effect.

**A control for it did not finish, because a shard stopped for good.** It had the same seed, for 110 s on 4 other cores. One replica's folder had been put back from a copy
that the check never synced, and 9 s later a power cut left its store and its log unreadable. In the same storm a second replica lost its disk, as planned, and
the liar's was stale too. Three stale disks at once are [beyond the assumptions](../docs/concepts/guarantees.md#beyond-the-assumptions), and the shard did what that page says.
This is read from the replicas' logs. The run's calls could not be judged, so the first sentence of this section does not cover it. The check now syncs
its copies. With that, the control passed: 28,222 calls, none refused beside a quorum, and all 389 on own keys beside four saved. It covers the first half of the failed run's faults.

In the second check's runs that measured it, the newest seal beside a quorum was at most 3.8 s old. Every honest replica served again within 6.4 s of a fault's end.
No run has `38fd25d4`, which came later and changes a timer of round 0. None was near the highest rate that holds.

### On `cb3bc5ac`, the same seven runs on an idle machine

This has the timer of `38fd25d4`. The seeds were 930001 to 930007. Of 318,697 calls none was lost, wrong or forbidden, and six runs passed, the one
of bad disks among them. The distant run failed again as a test, for two findings of idleness and no broken promise. So hostile members at a distance are not covered.

The simulator passed 100,000 new seeds on the same replica: 30,000 in each of the first two ranges and 20,000 in each of the others, from 2,000,000 past each range's start.

## One quota, and encryption

The second check now also gives each claim a document, which must open for its insurer, be priced rightly, and be on no replica's disk. It rotates
members' encryption keys under load, erases a patient, kills and races payment runs, and fills all six disks of a shard. Its distant run waits for its deserters' first commit, so they now start.

Seven shorter runs came first, on 4 shared cores at 80 to 120 calls a second, with seeds 1040001 to 1040007. Six passed. In 1040006, 462 calls were refused: six replicas
exited when their disks were suddenly full, as they may, and the check left them down for 10 s. It now restarts them, and that seed passed.

### On `4960aa8f`, side by side on 32 cores

The machine was not idle: a build and its tests ran on all cores, at idle priority. The seeds were 1050001 to 1050007.

| run | calls | result |
|---|---|---|
| disks | 56,976 | **failed:** 11 calls took over 5 s beside four replicas, and 4 were refused |
| rotations | 51,578 | **failed:** 5 took over 5 s. Its deserters also failed to start again once |
| distant | 34,191 | **failed:** 2 took over 5 s |
| network, and full disks | 62,205 | **failed:** 1 took over 5 s, and 2 were refused |
| upgrade, which then turns encryption on | 44,490 | passed |
| ours | 37,319 | **failed:** 137 of 16,946 calls did not commit or abort beside a quorum, and 8 unopposed ones were not saved. 48 failed at the doors or during changes |
| ours, `--liar mixed` | 34,745 | **failed:** likewise 352 of 14,979, 29 and 134 |

Of these 321,504 calls none was lost, wrong or forbidden. All 7,979 claims opened and were priced rightly. In the second check's runs the longest late call took 6.1 s,
all 2,089 calls on keys of their own beside four replicas were saved, and the newest seal beside a quorum was at most 3.6 s old.

**The refusals are a regression, and not only load.** In our two runs the replicas waited for a core about three times as long as they ran. So the last one was repeated
with its seed, beside a build from before these changes, each on 4 cores that were as saturated. This is one pair.

| | saved beside a quorum | neither committed nor aborted | unopposed, and not saved | at the doors or during changes |
|---|---|---|---|---|
| before | 13,546 of 20,087 | 0 | 0 | 4 |
| `4960aa8f` | 17,137 of 23,885 | 219 | 7 | 35 |

So as large a share is saved, but calls that fail are more often called unavailable, and a few unopposed ones are shed as overload. `0f2fce99`, which came later, calls it a conflict
when a call that has lost a race meets its deadline. **None of these runs has it,** and it is not aimed at the shedding. We suspect [the client's limit](permits-for-requests.md), and have not shown that.
The calls of over 5 s had no control. In the second row's run three paused replicas also died of SIGHUP, when the shell that had started it ended, which added 30 s to it.

## Regions, receipts and fewer limits

An independent check made these runs on `72e6206c`, each once, two at a time on 4 cores each of a busy machine. In our two, the replicas waited for a core
1.4 times as long as they ran, which is half the saturation of the last section. So they do not show by themselves that [the refusals](needless-refusals.md) are gone. The last also shared its cores with a compiler at idle priority.

| run | seed | calls | longest beside a quorum | result |
|---|---|---|---|---|
| disks | 1160001 | 56,924 | 3.1 s | passed |
| rotations | 1160002 | 51,686 | 4.5 s | passed. Two reads of snapshots were refused and one had expired, which it does not judge |
| distant | 1160003 | 34,207 | 3.3 s | passed |
| network, and full disks | 1160004 | 62,084 | 4.5 s | **failed:** a write to a full shard was told that it had kept conflicting |
| upgrade | 1160005 | 44,316 | 4.5 s | passed |
| ours | 1160006 | 38,130 | 3.9 s | passed |
| ours, `--liar mixed` | 1160007 | 34,464 | 3.0 s | passed |
| regions | 1160008 | 30,679 | 4.5 s | passed |

Of these 352,490 calls none was lost, wrong or forbidden. The second check's longest calls are those beside five replicas, and none beside four took over 5 s.
All its 9,076 claims opened and were priced rightly, and the newest seal beside a quorum was at most 3.2 s old.

### What the second check gained

- **Regions.** A consortium of one shard, with a liar, opens two more by the runbook. As the second opens, its six replicas and one of each other shard lose power.
  The load moves in with its old charter files, and the new shards then lose disks and power like the others. Since `2576c5ce` a new shard takes writes only after 3 s,
  so the clients whose calls must be saved now wait for that long. The others still move in at once.
- **Receipts.** The mirror, which is killed every few seconds, must have a receipt for every write that it has seen. Those of 235 claims were taken out and verified.
- **Its deserters start again reliably.** The benchmark first checks that its keys are empty, and by our reading the load could reach them meanwhile. No fault now comes until
  they have begun, and they may try again with later keys, which no run needed.

### The failure

It had no effect, and the other write to a full shard in that run was told why. The cause was read from the code, and not traced. Full replicas abstain, so a client may withdraw
its last attempt, and they then vote no as overtaken. That used to be outweighed by the earlier attempts, but since `ce07c2c9` the latest race takes the blame.
Our first guess was a wait for a key, but a full replica reports none. A call that has met a full shard now says so, however it ends.
`nor_are_they_blamed_for_a_full_shard_however_the_last_attempt_ends` failed before that. The check wrote this mend itself.
With it, on top of `1266e5a1`, that seed passed with 61,526 calls, and so did the run of regions with seed 1160009 and 31,205. A run has only two such writes, so the test is the better evidence.

The same rule calls some outages conflicts. As every replica restarted, a lone read ended as one after 4 s. That breaks no promise, and was left.

### The tests that changed since `61372c0a`

| test | finding |
|---|---|
| `a_call_blames_what_took_most_of_its_time_and_not_what_came_last` | **One case is reversed:** 20 ms lost to a race and 2,980 to an overload now make a conflict. Both checks accept a conflict, so they see less of shedding than they did. The second now counts attempts: of 122,438 calls beside a quorum, 85 ended as conflicts after only one or two, and 46 of those were at a distance. We have no such count for the earlier rule. That case was restored after these runs |
| `all_that_a_crowd_can_leave_is_cleared_in_the_time_that_is_promised` | It was expected to fail. The same bound now holds, at compile time |
| Two tests of bugs 49 and 142 | They pass with the same bounds, and each bug keeps a harder one that fails |
| `nor_do_they_at_150_ms_whatever_the_seed` | Unchanged, but now a slow test |
| The two bounds on the wall clock | Unchanged, but now in slow tests. `make test` alone would miss a gateway that lets others in only once a hoarder's connections time out |
| `attack_41_a_crowd_deserts_a_different_read_at_each_replica`, the test of a member that takes all the lines, and the quota's own | Their lower floors only show that the attack filled a limit, and follow that limit. The first is now 90% of it, and was 85%. What they ask for the victim is the same |
| The tests of the gate, the row cache, the order of keys, real ids in keys, and a new shard's first commit | They follow their mechanisms, and are as strict |
| The planted bug "one member can take all the lines" | It died with the limit on lines, and its test stays. No other row was deleted. Those that were reworded were read, and not run |

### The manual

No promise on the list was reworded or dropped, and every step of the upgrade is still there. We read the guarantees, limits, stalls, changelog, upgrades, privacy, access and the two guides
beside their old text. The other pages were compared only by their figures and their warnings. Four things had been lost, and are back: that scans and `import` deal in stored keys, in the changelog;
that one party can undo the other's erasure; that bug 137 is worse on a busy machine; and that the time to clear a crowd's transactions is computed from an earlier protocol's figure.

## After the mends to copying and to the client's limit

The same eight runs, side by side on 4 cores each, with seeds from 1270001 at de8d4213 and from 1380001 at a6524d85. Each time seven passed, and no call was lost, wrong or forbidden.

**The run that opens regions failed both times,** on 2 and 3 `Unavailable` errors that a client process raised just after it had restarted. By our reading, it was reopening a feed with a cursor that names a new shard, and with a charter file that does not.
That needs the newer charter, which could not be had in time, where other feeds can be opened in an outage. The next section confirms that, and has the mend.

At a6524d85 `ledgerline-promises` also passed on 2 cores. Six sweeps of 3,000 new seeds were given 36 s each. Four passed, and two did not end in that time.

## Splits, and the second check made again

The adapted second check had been lost, so an independent check made it again from the first release's copy, the manual and this page. It read the source only for
the names of flags and files, and for the libraries' interfaces. All its runs are back, with the rules for four replicas. These are new:

- **Splits,** by the runbook, beside a liar and deserters. A child shares its parent's disk, so one power cut strikes both. Power is cut to one machine, or to all six, within 5 s of the split.
  *Growth* opens a region and then splits a shard, and *splits* splits twice. In both, clients keep the founding charter. *Upgrade* now also splits a shard that the first release wrote.
- **Listings under load.** A snapshot's index must have, once each, exactly the claims that were submitted before it. A full run has 266 to 418 of them.
- **Exports** of every shard are searched for documents and patients' ids, as the disks are. No two may have the same claim.
- **Both parties erase** a patient, and a power cut strikes each folder up to 0.3 s into its conversion.

The runs were made one at a time, on 5 cores of a machine with 50 to 150 runnable threads. Each had 200 s of load unless it says otherwise.

| commit | run | seed | calls | result |
|---|---|---|---|---|
| `c775d0dc` | disks | 1500001 | | **did not start:** the check's trace was malformed |
| | disks, 25 s | 1500001 | 6,486 | passed |
| | growth, 130 s | 1500008 | 20,287 | **failed:** 3 feeds could not be reopened. 42 more findings were the check's mistakes |
| | splits, 120 s | 1500009 | 18,201 | passed |
| | upgrade | 1500005 | 36,358 | **failed:** 1 feed could not be reopened |
| | network, and full disks | 1500004 | 51,260 | **failed as a test:** it called its own marker forged |
| | distant | 1500003 | 31,143 | passed |
| | rotations | 1500002 | 45,722 | passed. One snapshot had expired, which it does not judge |
| | ours, `--liar mixed` | 1500007 | | **did not start:** its Python lacked the package |
| | ours, `--liar mixed` | 1500007 | 35,167 | passed |
| `1834847f` | growth | 1500008 | 31,343 | passed |
| | disks | 1500001 | 52,002 | passed |
| | ours | 1500006 | 38,227 | passed |
| | upgrade | 1500005 | 37,382 | passed |
| | network, and full disks | 1500004 | 51,378 | passed |
| | no fault, 25 s, and 23 anomalies planted in the record | 1500010 | 17,696 | passed, and all 23 were found |
| | a control: all six disks of a shard put back | 1500011 | 1,515 | failed, as it must: 839 lost writes |

Of the 472,652 calls outside the control, none was lost, wrong or forbidden, and no search found a document or an id. The newest seal beside a quorum was at most 3.2 s old. No run was near the highest rate that holds.

**The feeds.** The earlier guess was right. Python's `feed` itself raised `Unavailable`, in a restarted client whose cursor named a shard that its charter file lacked,
while every replica was without power. `1834847f` has the mend, and both seeds then passed. A seed does not fix the timing, so the mend's test is the better evidence.

**The splits.** In the five that were measured, the first call on a moved key was saved 3.9 to 4.2 s after the split, and once 7.4 s, when all six machines lost power 1.9 s in.
Where no more than one machine did, the 41 calls on unmoved keys of their own took at most 0.19 s. For 10 s the check lets a call on its own keys fail only if a later proof shows that one of them moved.
It lets any contended call be refused in that time, since it does not record all of such a call's keys. None may be late or unknown.

### The check's own mistakes

| what it did | the mend |
|---|---|
| It used a new region up to 0.64 s before it opened, and complained of 27 denials, one of them twice. `charter propose` prints that time in whole seconds | It adds the founding's fraction of a second |
| It complained that 14 snapshots had no such region | That is accepted only of a snapshot from before the opening |
| Its mark that the deserters had begun was named like a list, so a follower read it as one | Another name |
| Its thief named a real patient, so its own client refused before any replica was asked. No run failed for that | It names the pseudonym |
| All keys of a caller's own were in one group, so a split moved none of them | They are in 64 |

**What it does not show.** Its thief has a doctored charter, which cannot follow a change, so after one only our own check tests authority. No theft is tried on a child.
No split was made beside a silent liar or at a distance, and none lived to its sweep. Neither check guesses at headers.

## After the changes for overload

The eight runs were made once at `75d09200`, side by side on 4 cores each. **Five passed, and three failed on progress.** Of their 321,522 calls, none was lost, wrong or forbidden.

| run | seed | calls | result |
|---|---|---|---|
| disks | 1600001 | 51,092 | passed |
| rotations | 1600002 | 46,684 | passed |
| distant | 1600003 | 31,473 | passed |
| network, and full disks | 1600004 | 51,292 | passed |
| upgrade | 1600005 | 36,593 | **failed:** 1 unknown outcome and 11 shed calls, beside a quorum |
| ours | 1600006 | 38,506 | **failed:** 1 shed call, of 17,689 beside a quorum |
| ours, `--liar mixed` | 1600007 | 34,955 | passed |
| growth | 1600008 | 30,927 | **failed:** 1 unknown outcome, at a split |

The failures break B7, and the last one D102. None was traced, mended or run again. The records show this much:

- **Upgrade.** The unknown call began 1.5 s after all 18 replicas were serving again after a power cut. Its third attempt had 1.8 s. About 3 s after that call began, another client shed 11 calls as overloaded, while a change of keys was being made.
- **Ours.** A contended call was shed after 0.67 s. It began 2.8 s after every replica had been killed. Over the run, replicas waited for a core twice as long as they ran.
- **Growth.** The call began 0.2 s into the split's pause, and one machine lost power 1.6 s later, beside the liar. Its fourth attempt had 0.7 s. The child may have had fewer than four working replicas then, but D102 allows no unknown outcome.

The runs of the previous section had no such failure. They came before `5f2b8df4` changed when a client sheds, but they also had other seeds and ran one at a time. So we cannot say whether that change is the cause.

In the second check, all 2,093 calls on keys of their own beside four replicas were saved, and the newest seal beside a quorum was at most 3.5 s old. The first moved key was saved 4.0 and 4.1 s after the two splits.

### The tests that changed since `9518c5ca`

An independent check read these changes. It built nothing, and did not replay the failed seed.

| change | finding |
|---|---|
| `cc4126a5`: a parent's lost disk counts in its child | **The simulator draws fewer faults, and the stall of seed 3500006009292 is not mended.** The rule is sound, since the child's only copy for that seat is on the parent's disk, and it ends sooner than the runbook's. But the seed had one lost disk in each shard, which the guarantees and the list allowed. The runbook counted the halves as one, but named only liars until the seed failed. The guarantees now say so too, and D101 is kept only in part |
| `prying.rs` | Stricter: both requests, before and after the seal, with a right guess answered exactly like a wrong one |
| `held_up.rs` and `hindering.rs` | The same bounds, on the same loads from the store. Their askers are now refused, so "each is answered" counts refusals, and the first no longer fetches a spilled header |
| The forging liar, and the sessions' tests | The false header in `Blocked` went with that field |
| Three scripts in `7219898b`, and one in `8f63254e` | Their assertions stay, and their inputs or checks are harder |
| The planted row "marks are lost in a restart" | **Weaker:** it now removes two defences, so nothing tests the first alone |
| Six planted rows on trade | **Looser:** they have 20,000 seeds in which to be caught, where they named a test of about 2,000. That test stays |
| Other planted rows, and their runner | Rows that moved to new tests left the old tests in place. None was deleted. The runner now demands that a test passes without its bug |
| The overload's tests | Only additions |
| The auditor | It takes a listing as one read, and checks that an index's row is beside its record. It lets a read go to any shard of the same ancestor, and ignores the other half's rows in a store. Without a split it is as strict as before |
| `grow_under_load` | As strict for a region. Its new case of a split allows any failed call, on unmoved keys too |
| Billing | Two tests now begin a plan or an offer in 2020, and one dates its claim, because an undated line now takes its document's date. The changelog says so. The models add denied lines to what a patient owes. No assertion was removed |
| Examples that moved beside the tests | Every shell command is still there, and a test names each new page. Three commands of setting up now discard their output |
| The second check, against its first release's copy | Stricter on refusals, on seals beside four replicas, and on listings. It excuses moved keys, and contended calls, from being refused for 10 s at a split, and does not watch a child's seals in that time. It also accepts a biller's clean exit in the last 2 s, and syncs a disk that it has put back |

**Bug 146.** We found no way left to another member's header, but for the stranded ones that `Health` names. The privacy page said that listed ids show nothing else.
They are listed by shard and epoch, so they show each transaction's epoch and shards, though not its author. The page now says so, and D106 is kept only in part.
