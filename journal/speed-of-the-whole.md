# How fast the whole is, after the work on costs

[Shard verdicts](verdicts-speed.md) left processors as the limit. The replica, the store, the wire and the client were then each made cheaper, and Harbor began to [encrypt](secrecy.md).
This page has every run of the whole on one VM of 32 cores, an AMD EPYC without AVX-512. Each section had a fresh VM, so compare runs only within one.

**8,000 a second holds under attack. We wanted 17,000, and the processors are full at about 11,000 to 12,500.**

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

Some hosts keep half of the time. So from b410ba7e on, a sitting began with 5 s of load on all cores, and was to be given up if over 3% was stolen. None was.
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
- **One member** misses 12,000 with a quarter of the cores' time idle, and its client takes under 3 cores. We have not found what binds it.
