# How fast the whole is, after the work on costs

[Shard verdicts](verdicts-speed.md) left processors as the limit. The replica, the store, the wire and the client were then each made cheaper, and Harbor began to [encrypt](secrecy.md).
This page has every run of the whole on one VM of 32 cores, an AMD EPYC without AVX-512. Each section had a fresh VM, so compare runs only within one.

**In [the last sitting](#5f2b8df4-against-f4d92c9), 9,000 a second held under attack, and 10,000 in two runs of three. We wanted 17,000, and the processors are full at about 11,000 to 12,500.**

## Method

There was no warm-up, and each run drew a new seed. *Stolen* is the share of the cores' time that the host kept during the load, and *idle* includes waiting for the disk.
*None* is a p99 where over 1% were not saved. *CPU* is for each saved transaction, of replicas + clients, and *KB* is what the replicas wrote for each.

| setting | flags of `ledgerline bench` |
|---|---|
| local | `--liars mixed --hostile-percent 6` |
| failure | `--liars silent --faults lose-each --hostile-percent 6` |
| distance | as local, with `--round-trip-ms 10 --region-round-trip-ms 70` |
| one member | `--traffic one-member --generators 1 --shards 8` |
| one member, far | `--traffic one-member --shards 2 --members 48 --round-trip-ms 70 --liars silent` |

Some hosts keep half of the time. So from b410ba7e on, a sitting began with 5 s of load on all cores, and was to be given up if over 3% was stolen. One of four was, at 18%.
That does not keep a host quiet: single runs later lost up to 8%.

## The cadence, at b056f0b3

Local, at 11,000 a second for 10 s, before encryption and with [the blunt attack](verdicts-speed.md#the-attack-had-gone-blunt). A transaction cost about 1,680 + 970 µs, and 28 KB.
Before this, at 8,000 for 30 s, [e3deabbb had held in 0 of 3, and 9544387a in 2 of 3](verdicts-speed.md#the-spike).

| | p99 of three runs, ms | |
|---|---|---|
| as it was | 788, 1,131, 205 | |
| a client's longest round of 16 ms, for 8 | 273, 237, 244 | now the default |
| that, and a replica's longest tick of 30 ms | 285, 238, 222 | no gain |
| processes not dealt out to groups of 4 cores | 824, 610, 504 | the groups stay |

## Link-time optimization, at b410ba7e

A first trial, at f1866ce4, was spoilt by a host that kept 50 to 70% of the time. Its runs took 556 to 560 s of the host's CPU, against 541 to 707 without, and its build 8.5 minutes.
In the second, the two builds took turns. LTO is `lto = "fat"` with one codegen unit. These runs are of 10 s, with encryption and the blunt attack.

| setting | offered | build | seed | saved | p50, ms | p99, ms | CPU, µs | KB | idle | stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| local | 13,000 | plain | 23471 | 88.7% | 533 | none | 1,875 + 957 | 36 | 4% | 8% |
| | | plain | 46893 | 99.48% | 227 | 1,816 | 1,647 + 853 | 33 | 4% | 0 |
| | | plain | 62488 | 99.83% | 177 | 1,297 | 1,615 + 865 | 35 | 3% | 0 |
| | | LTO | 60337 | 97.2% | 272 | none | 1,699 + 872 | 34 | 4% | 3% |
| | | LTO | 48757 | 99.89% | 162 | 1,066 | 1,561 + 840 | 34 | 5% | 0 |
| | | LTO | 83251 | 99.987% | 144 | 506 | 1,537 + 839 | 33 | 5% | 0 |
| | 15,000 | plain | 70131 | 88.2% | 482 | none | 1,682 + 892 | 33 | 2% | 1% |
| distance | 9,000 | plain | 27251 | 99.956% | 259 | 502 | 1,942 + 1,142 | 29 | 14% | 0 |
| one member | 12,000 | plain | 99995 | 99.83% | 221 | 1,385 | 1,613 + 225 | 20 | 28% | 0 |

None held. In the two quiet pairs LTO took 4% less CPU. Building both at once took 10 minutes on 32 cores, where the plain build alone takes 3.
Tests share the one release profile, and it is still built without LTO. `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` turns it on.

## Every setting, at 8a5bc826

This is the first commit whose stallers hold their keys again. Runs are of 30 s, but for the overload's 20. No audit found a violation, and no outcome was unknown.

| setting | offered | seed | saved | p50, ms | p99, ms | worst second, ms | CPU, µs | KB | idle | stolen | holds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| local | 8,000 | 78224 | 99.999% | 82 | 185 | 230 | 2,099 + 1,179 | 41 | 17% | 1% | **yes** |
| | 9,000 | 70069 | 99.82% | 110 | 1,340 | none | 2,006 + 1,101 | 41 | 13% | 1% | no |
| | 10,000 | 61625 | 99.47% | 115 | 1,787 | none | 1,797 + 990 | 40 | 13% | 0 | no |
| | 11,000 | 64096 | 96.7% | 299 | none | none | 1,902 + 945 | 40 | 5% | 1% | no |
| | 30,000 | 82149 | 32.0% | none | none | none | 2,018 + 1,267 | 41 | 12% | 0 | no |
| failure | 6,000 | 7777 | 99.993% | 42 | 142 | 220 | 2,518 + 1,299 | 42 | 26% | 0 | **yes** |
| | 6,000 | 54364 | 99.997% | 43 | 141 | 279 | 2,470 + 1,292 | 41 | 27% | 0 | **yes** |
| | 7,500 | 84548 | 99.82% | 81 | 1,168 | none | 2,080 + 1,208 | 39 | 19% | 5% | no |
| distance | 6,000 | 6306 | 99.983% | 219 | 356 | 399 | 2,558 + 1,301 | 41 | 26% | 0 | **yes** |
| | 7,500 | 31309 | 99.914% | 308 | 1,043 | 1,803 | 2,401 + 1,184 | 40 | 13% | 6% | no |
| one member | 8,000 | 2241 | all | 66 | 136 | 171 | 2,137 + 277 | 29 | 37% | 1% | **yes** |
| | 12,000 | 79154 | 99.60% | 194 | 1,200 | none | 1,683 + 217 | 26 | 26% | 0 | no |
| one member, far | 2,000 | 86461 | all | 218 | 230 | 423 | 2,995 + 864 | 35 | 76% | 0 | **yes** |
| | 2,000 | 36348 | all | 218 | 226 | 408 | 2,949 + 842 | 35 | 77% | 0 | **yes** |

- **Our guess from the short runs was wrong.** They suggested that 10,000 or 11,000 would hold. But 9,000 and 10,000 begin with a p99 of about 200 ms, and pass 1 s in seconds 24 and 22.
  Both had then been offered about 220,000 transactions.
- **Overload.** Of 30,000 a second, 8,356 were saved, which is more than the rate that holds.
- **Failure.** 7,500 had no second over 155 ms while the replicas were away. It lost its calls when they came back.
- **One member** misses 12,000 with a quarter of the cores' time idle, and its client takes under 3 cores. [The cause was found later](needless-refusals.md#one-member-at-12000-a-second).

## f4d92c9 against 3a7cfe87

The two took turns, old first. The old one has no encryption. Runs are of 30 s, and at most 1% was stolen in any. No audit found a violation, and no outcome was unknown.

| setting | offered | commit | seed | saved | p50, ms | p99, ms | worst second, ms | CPU, µs | KB | idle | holds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| local | 8,000 | f4d92c9 | 62968 | 87.0% | 382 | none | none | 3,019 + 1,281 | 34 | 5% | no |
| | | | 50152 | 99.60% | 228 | 1,096 | none | 2,246 + 1,259 | 32 | 12% | no |
| | | | 51372 | 96.1% | 296 | none | none | 2,549 + 1,281 | 32 | 7% | no |
| local | 8,000 | 3a7cfe87 | 46344 | 99.999% | 73 | 160 | 193 | 2,036 + 1,172 | 41 | 19% | **yes** |
| | | | 74196 | 99.996% | 66 | 141 | 177 | 2,021 + 1,194 | 41 | 18% | **yes** |
| | | | 12435 | 99.999% | 72 | 149 | 187 | 2,038 + 1,182 | 39 | 18% | **yes** |
| | 10,000 | | 17333 | 99.994% | 91 | 201 | 263 | 1,744 + 1,040 | 39 | 13% | **yes** |
| failure | 6,000 | | 85933 | 99.992% | 46 | 204 | 531 | 2,479 + 1,300 | 42 | 27% | **yes** |
| | | | 91523 | 99.991% | 44 | 154 | 282 | 2,481 + 1,301 | 41 | 27% | **yes** |
| | | | 91108 | 99.991% | 47 | 155 | 277 | 2,475 + 1,323 | 41 | 27% | **yes** |
| distance | 6,000 | | 90769 | 99.993% | 222 | 357 | 430 | 2,604 + 1,331 | 39 | 25% | **yes** |
| | | | 93964 | 99.987% | 219 | 351 | 410 | 2,589 + 1,333 | 40 | 25% | **yes** |
| | | | 57417 | 99.992% | 221 | 345 | 368 | 2,636 + 1,341 | 40 | 25% | **yes** |
| one member | 8,000 | | 56955 | all | 62 | 118 | 147 | 2,173 + 281 | 28 | 36% | **yes** |
| one member, far | 2,000 | | 26939 | all | 218 | 228 | 420 | 3,000 + 873 | 35 | 76% | **yes** |

- **CPU for each transaction fell by only 8%** from the old code's best run, with encryption added, and the bytes written rose by a quarter. The cost falls as the rate rises, from 3,210 µs at 8,000 to 2,780 at 10,000.
  17,000 needs about 1,750.
- **The run at 10,000 was meant to catch the jump at 220,000 transactions,** and sampled every thread's time. There was no jump, only 248 and 263 ms in seconds 19 and 20.
  We had guessed at merges in all the stores at once, but in this run RocksDB's threads never took over 0.6 of a core together. The cause is not known.
  Both the VM and the commit differ from those of the run that failed.
- **A surge.** `--rate 8000 --seconds 80 --surge 3`, local, with seed 35469, offers 24,000 a second from 20 to 40 s. It saved 10,800 a second meanwhile, and 8,946 in the worst second.
  From 42 s to the end it saved only 6,000 to 7,100 a second, so no later second has a p99. The run had 227,309 unavailable, 85,960 orphaned and 1,112 conflicts.
  The later stages of refused claims are orphans, and are enough to explain that. But it was the wrong workload for timing the recovery, which needs `--traffic even`.

### The ways in

`scripts/ways.py`, on 4 shards, once each way. Every result was whole. Inputs of two items took 0.06 to 0.14 s.

| a second | items | no liar | `--liars silent` |
|---|---|---|---|
| import | 100,000 | 99,592 | 110,766 |
| export | 100,000 | 25,069 | 23,799 |
| 837, patients at random | 20,000 | 15,971 | 16,644 |
| 837, 8 claims for a patient | 20,000 | 14,728 | 15,663 |
| a run from the shell: adjudicate; pay | 20,002 | 2,208; 3,952 | 2,139; 3,581 |
| a run over HTTP: adjudicate; pay | 17,500 | 2,058; 3,622 | 1,999; 3,636 |
| HTTP, 128 calls in flight: enrol | 5,000 | 7,036 | 6,978 |
| the same: adjudicate; pay | 2,500 | 4,540; 6,888 | 4,305; 7,917 |

## Not measured

A search for the highest rate; the figure without batches, which took in under 1% of calls; Python; and `make matrix`.

## With sorted runs, the census and a shared quota

Runs of 30 s on 32 cores without AVX-512, by turns with the older commit. No audit found a violation. The host kept under 1% of the time, except where it says.

| commit | setting | seeds | saved, % | p99, ms | replicas' + clients' µs |
|---|---|---|---|---|---|
| f4d92c9 | 10,000 | 487421 (9%), 242056, 929889 | 55.2, 78.4, 86.9 | none | 3,782 + 1,497; 2,718 + 1,217; 2,408 + 1,171 |
| 1b1f996a | 10,000 | 937360 (2%), 482257, 648531 | 99.917, 99.995, 98.819 | 1,181, 201, none | 1,923 + 979; 1,728 + 1,050; 2,006 + 1,035 |
| 61372c0a | 9,000 | 925575, 306530, 110764 | over 99.99 | 304, 193, 192 | 2,052 + 1,107; 1,942 + 1,134; 1,908 + 1,121 |
| de8d4213 | 9,000 | 903371, 101600, 405305 | over 99.98 | 213, 200, 214 | 1,991 + 1,141; 1,954 + 1,155; 1,975 + 1,136 |
| 1b1f996a | 7,500 through a failure | 829478, 319128, 140004 | over 99.98 | 335, 330, 327 | about 1,930 + 1,220 |
| de8d4213 | 6,750 through a failure | 700860, 645707, 32684 | over 99.98 | 283, 210, 228 | about 2,180 + 1,300 |
| 1b1f996a | 7,500 at a distance | 727086, 337551, 824577 | over 99.96 | 504, 498, 473 | about 2,170 + 1,240 |
| de8d4213 | 6,750 at a distance | 67604, 58314, 15927 | over 99.96 | 426, 417, 388 | about 2,350 + 1,340 |
| de8d4213 | one member, far, 2,000 | 843734 | all | 230 | 2,894 + 866 |
| de8d4213 | one member, 12,000 | 719973 (20%) | 83.8 | none | 1,575 + 330 |

**On one machine, those changes gained nothing that shows.** They are aimed at a replica with five times the parts. Every run through a failure had its worst seconds at 16 to 18, just after the return. We did not find out why.

## c775d0dc against the baseline, 5b92dd3

Local, at 9,000 a second for 30 s, by turns, old first. Each commit runs its own benchmark: the baseline's has five attacks where there are now eleven, and no encryption.
Under 1% was stolen, no audit found a violation, and no outcome was unknown.

| commit | seed | saved | p50, ms | p99, ms | CPU, µs | KB | verified | holds |
|---|---|---|---|---|---|---|---|---|
| 5b92dd3 | 248519 | 64.8% | 7,558 | none | 4,512 + 1,101 | 85 | 71 | no |
| | 554474 | 73.8% | 7,154 | none | 3,990 + 919 | 83 | 68 | no |
| | 979919 | 70.2% | 7,430 | none | 4,204 + 979 | 84 | 70 | no |
| c775d0dc | 502150 | 99.992% | 105 | 454 | 2,011 + 1,103 | 39 | 10.5 | no |
| | 921030 | 99.995% | 87 | 207 | 1,943 + 1,164 | 37 | 10.8 | **yes** |
| | 254516 | 99.997% | 84 | 587 | 1,884 + 1,140 | 40 | 10.5 | no |

The disk itself took 55 to 58 KB for each of the baseline's transactions, and about 40 for the new code's. **9,000 held in only one run of three here.** We did not find what slowed the other two.

## A third search, by cause

**We looked for one more change worth 5%, found none, and changed nothing.**

### What a transaction takes

The counts are the whole machine's during the load, at 5f2b8df4. The floor is [the bare program](less-for-each-part.md) with the same sockets, log and signatures, and no rules, store, conflicts or attackers.
It was measured earlier at 35,000 a second, where far more transactions share each tick and each write.

| for each transaction | at 8,000 | at 9,000 | at 10,000 | the floor |
|---|---|---|---|---|
| CPU, µs | 3,290 | 3,020 | 2,830 | about 570 |
| verifications, by clients + replicas | 7.1 + 4.9 | 6.8 + 4.0 | 6.5 + 3.5 | 4.8 + 0.6 |
| packets | 60 | 56 | 52 | about 28 |
| flushes of the disk | 0.47 | 0.38 | 0.33 | 0.135 syncs |
| KB written | 39 | 39 | 37 | 14 to 16 |
| context switches | 11.1 | 8.7 | 6.8 | |
| page faults | 0.02 | 0.02 | 0.02 | |

**So it is five times the floor, and 17,000 needs about 1,750 µs.** Packets and syncs are about twice the floor's, and fall as the rate rises. But the kernel has only a quarter of the time, so they are not most of the gap.
One profile, of two shards at 700 a second on 3 shared cores of a Xeon with AVX-512, has these shares:

| kernel | Ed25519 | copying and comparing | allocator | TLS and ciphers | SHA-256 | RocksDB | LZ4 | all else |
|---|---|---|---|---|---|---|---|---|
| 22% | 11% | 8% | 6% | 4.5% | 3% | 3% | 1.4% | 41% |

No module in the last column has over 4%, and no caller of the allocator over 0.3%. Page faults are gone already. Another hash or cipher could not give 5% even if it were free, so we tried none.
In one replica's store the tables were as large as the blob files. RocksDB's compression is still untried: f4d92c9 is built without it, and could not read such tables.

### Profile-guided optimization

We guessed that a flat profile, with four processes to a core, meant time spent on fetching instructions. So our crates, rustls, tokio and the curve were built with a profile of the benchmark, and one codegen unit.
The profile had no values, such as the targets of indirect calls. Local, at 10,500 for 30 s, by turns, on the code of c775d0dc:

| build | seed | saved | p50, ms | p99, ms | CPU, µs | stolen | holds |
|---|---|---|---|---|---|---|---|
| plain | 847592 | 88.8% | 262 | none | 2,170 + 1,021 | 5% | no |
| | 508594 | 99.992% | 123 | 411 | 1,728 + 981 | 0 | no |
| | 429743 | 99.994% | 121 | 333 | 1,783 + 1,014 | 0 | no |
| guided | 548088 | 82.5% | 559 | none | 2,109 + 1,095 | 10% | no |
| | 141460 | 99.989% | 110 | 297 | 1,692 + 981 | 0 | no |
| | 481948 | 99.993% | 105 | 246 | 1,721 + 1,010 | 0 | **yes** |

In the two quiet pairs it took 2% less CPU, and its median was 12% lower. The first understates it, since [the cadence](cadence.md) spends a saving on latency.
It added 7 minutes to a build of 4, and needs a cluster to run during the build. Not kept. LTO, at 2 to 4% in two earlier trials, was not tried again.

### A wrong guess: that the generators are the limit

In those quiet runs a write to the disk took 0.2 to 0.5 ms, in slow seconds as in others. But a generator of small members ran for up to 49% of the time, and waited for a core for nearly all the rest.
A replica was runnable for about half of the time. So we took the tail for the rig's, and gave small members 30 generators where they had about 14.
We also let a small member's replies gather for eight times as long. Commit 82df11d4 has the switches, which were run on c775d0dc. Local, at 11,000 for 15 s, by turns, with up to 2% stolen:

| | seeds | saved, % | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| as it is | 648766, 256671, 719366 | 96.2, 99.98, 99.98 | 353, 139, 153 | none, 384, 487 | 3,040; 2,789; 2,749 |
| more generators for small members | 550417, 63040, 432515 | 94.6, 99.84, 99.79 | 355, 203, 194 | none, 1,224, 871 | 2,997; 2,863; 2,876 |
| `--generators 40`, which divides large members further too | 654816, 406692, 62651 | 98.8, 96.6, 99.58 | 211, 324, 252 | none, none, 1,642 | 2,802; 2,974; 2,839 |
| longer gathering | 589253, 782580, 419024 | 99.98, 99.97, 99.97 | 131, 210, 131 | 399, 633, 363 | 2,725; 2,784; 2,763 |
| more for small members, and longer gathering | 581654, 132096, 849579 | 98.3, 97.8, 99.88 | 257, 295, 164 | none, none, 725 | 2,855; 2,887; 2,745 |
| those two, and ticks of 28 ms | 969482, 969803, 362601 | 99.96, 98.9, 99.96 | 192, 259, 161 | 713, none, 542 | 2,757; 2,809; 2,743 |

None held, and more generators did no good: the cores were over 92% busy either way. Longer gathering may gain a little, but its median CPU is only 1% lower, which is inside the noise. Nothing was kept.

## 5f2b8df4 against f4d92c9

Runs of 30 s on one VM. Each of the old commit's runs was followed by three of the new one's. No audit found a violation. The old one's first run left 332 outcomes unknown, and no other run left any.
Under 1% was stolen, except where a seed says.

| setting | offered | commit | seed | saved | p50, ms | p99, ms | worst second, ms | CPU, µs | KB | holds |
|---|---|---|---|---|---|---|---|---|---|---|
| local | 9,000 | f4d92c9 | 480115 | 78.2% | 496 | none | none | 3,116 + 1,267 | 34.9 | no |
| | | | 952768 | 87.3% | 463 | none | none | 2,655 + 1,246 | 33.5 | no |
| | | | 877372 | 89.5% | 369 | none | none | 2,564 + 1,244 | 33.7 | no |
| | 8,000 | 5f2b8df4 | 82835 | 99.992% | 73 | 159 | 233 | 2,056 + 1,243 | 39.8 | **yes** |
| | | | 679204 | 99.990% | 72 | 157 | 197 | 2,079 + 1,233 | 39.8 | **yes** |
| | | | 991625 | 99.993% | 74 | 158 | 201 | 2,037 + 1,225 | 38.5 | **yes** |
| | 9,000 | | 133866 | 99.995% | 81 | 175 | 204 | 1,868 + 1,151 | 38.9 | **yes** |
| | | | 971002 | 99.993% | 81 | 169 | 203 | 1,860 + 1,145 | 38.8 | **yes** |
| | | | 95432 | 99.995% | 90 | 193 | 249 | 1,903 + 1,136 | 38.7 | **yes** |
| | 10,000 | | 377232 | 99.996% | 103 | 268 | 388 | 1,787 + 1,053 | 37.5 | no |
| | | | 338400 | 99.994% | 94 | 228 | 366 | 1,738 + 1,072 | 36.4 | **yes** |
| | | | 969913 | 99.996% | 99 | 235 | 328 | 1,764 + 1,062 | 36.3 | **yes** |
| failure | 6,750 | f4d92c9 | 337980 | 98.5% | 209 | none | none | 2,459 + 1,395 | 30.8 | no |
| | | | 588251 | 97.3% | 226 | none | none | 2,561 + 1,417 | 31.3 | no |
| | | | 120730 | 97.7% | 229 | none | none | 2,590 + 1,413 | 31.4 | no |
| | | 5f2b8df4 | 851089 | 99.994% | 55 | 240 | 475 | 2,181 + 1,334 | 39.3 | **yes** |
| | | | 20413 | 99.991% | 53 | 192 | 384 | 2,127 + 1,314 | 39.7 | **yes** |
| | | | 553036 | 99.991% | 54 | 373 | 896 | 2,179 + 1,327 | 39.3 | no |
| distance | 6,750 | | 634769 | 99.990% | 237 | 393 | 462 | 2,339 + 1,346 | 36.3 | **yes** |
| | | | 980766 | 99.966% | 235 | 400 | 486 | 2,337 + 1,341 | 37.7 | **yes** |
| | | | 299792 | 99.976% | 233 | 406 | 456 | 2,333 + 1,360 | 37.7 | **yes** |
| one member | 12,000 | | 812857 (1%) | all | 112 | 245 | 321 | 1,861 + 304 | 26.1 | **yes** |
| | | | 730158 | all | 79 | 174 | 219 | 1,803 + 326 | 26.2 | **yes** |
| | | | 317380 (2%) | all | 134 | 259 | 305 | 1,869 + 302 | 26.1 | no |

One member had held 12,000 in three runs of three at 147b37d7, with a p50 of 68 to 72 ms and a p99 of 158, 201 and 139. That was another VM, and the two were not run by turns, so we do not know whether the code got slower.
One member far from its shards was not run again, and we did not search for a rate that holds through a failure every time.
