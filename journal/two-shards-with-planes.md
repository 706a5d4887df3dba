# Two shards, with the planes

**The question.** Intake, readers and the sealer now have threads of their own. One machine cannot give twelve replicas
eight cores each, so it cannot say whether a replica now grows with its cores. Does it, from 4 to 8? Does 20,800 hold? Does
three times the limit still collapse a shard? What do packets of 1,500 bytes cost? The control is a272ed92, on the same
machines.

## The runs

These are of 0d92ef1b, on 12 VMs of 8 cores, with 340 members in 42 generators on 14 more VMs. Each row is one run, with a
`mixed` liar in each shard and `--hostile-percent 6`. Every audit was clean. *Voter* is the voting thread's time for each part
that arrived, on the median honest replica and on the worst. *Stolen* is in cores, likewise.

| build and setting | offered | for | saved | p50, ms | p99, ms | unknown | voter, µs | stolen | holds |
|---|---|---|---|---|---|---|---|---|---|
| a272ed92 | 10,400 | 40 s | 98.8% | 149 | none | 0 | 72% and 88% of a core | 1.2, 4.0 | no |
| 8 cores | 10,400 | 40 s | 99.95% | 68 | 146 | 0 | 43, 55 | 0.6, 1.2 | **yes** |
| 8 cores | 15,600 | 40 s | 99.74% | 100 | 453 | 0 | 42, 49 | 0.5, 0.9 | no |
| 8 cores | 20,800 | 120 s | **26.7%** | none | none | 2,573 | about 150 | 0.6, 4.0 | no |
| 4 cores, with the others switched off | 10,400 | 40 s | 99.88% | 116 | 299 | 0 | 41, 50 | 0.1, 1.2 | no |
| packets of 1,500 bytes, on other VMs | 10,400 | 40 s | 96.7% | 143 | none | 11 | about 55 | 1.7, 4.1 | no |
| all at once, beside a silent liar | 10,400 | 60 s | 95.1% | 309 | none | 2 | about 48 | 0.6, 3.3 | no |

**The control is not a fair one.** The same VMs lost twice as much to their hosts during its run, and it does less for each
claim, since it has no keys against duplicates. Only the voting thread's share compares well: 72% then, and 39% now. The run
with small packets had the worst hosts of all, so it shows only that the kernel's time rose little, from 1.64 cores to 1.68.

**From 4 cores to 8,** the p99 halves, and the rate that is nearly all saved rises from about 10,400 to about 15,600. We did
not search for either limit. On 8 cores, four stay idle at any rate, because the voter binds.

| cores that one replica used at 10,400 | |
|---|---|
| the voter | 0.39 |
| intake | 0.58 |
| readers | 0.20 |
| the rest of the replica, and of user space | about 0.4 |
| the kernel outside our threads, which is mostly the tunnel | about 1.4 |

**Past the limit it collapsed,** and that took only a third more than the limit, so we did not offer three times as much. It
saved 13,000 a second for 8 s, and then 3,000 to 6,000. The voter was full, with spilled transactions and with cutting
signatures for peers that were behind. Two replicas of one shard had lost 2.7 and 4.0 cores to their hosts.

**All at once,** the p99 was 530 to 690 ms before any replica died, which already misses 500. Once one was dead beside the
silent liar, every call needed all four others, and one of those had lost 3.3 cores. The replicas that came back at 30 s were
still catching up at 60 s. The records were loaded before the distance was set, since the loader failed at 70 ms.

## On one machine

This compares 1cb37133, from before the planes, with d000e7ee. They ran by turns on one VM of 32 cores, for 20 s each, under
attack. Every audit was clean, and no outcome was unknown. The cores waited for their host for 0.2 to 1.6% of their time.

| shards, and offered | build | saved, % | p99, ms | voter, µs | CPU, ms | held |
|---|---|---|---|---|---|---|
| 1, 12,000 | before | 99.58, 95.83, 94.48 | 1,846, never, never | 79, 82, 83 | 1.9 to 2.0 | 0 of 3 |
| | after | 99.98, 99.93, 99.95 | 170, 279, 225 | 47, 52, 48 | 2.0 to 2.1 | 2 of 3 |
| 1, 16,000 | after | 85.9, 86.6, 92.2 | never | 55, 54, 50 | 1.8 to 2.0 | 0 of 3 |
| 16, 9,000 | before | 99.60, 99.19, 99.81 | 2,123, 2,510, 625 | 131, 137, 129 | 3.5 to 3.6 | 0 of 3 |
| | after | 99.88, 98.06, 99.18 | 387, never, 2,163 | 120, 130, 128 | 3.4 to 3.6 | 0 of 3 |
| 16, 7,000 | after | 99.99 in each | 283, 261, 188 | 147, 146, 143 | 4.0 to 4.1 | 1 of 3 |

One shard gains, since it has cores for its threads. Sixteen gain nothing: each replica has a third of a core and one thread,
and the work is the same. The older build had held 7,000 in three runs of three on a quieter VM, at 3.8 ms, and we did not run
it at that rate here. Its p99 at 9,000 was about 300 ms there, so this VM was the slower, but a small loss is not ruled out.
