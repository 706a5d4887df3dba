# Calls that were refused though they could have finished

**The problem.** On saturated cores, [the check of the promises](promise-runs.md#one-quota-and-encryption) saw 1 to 2% of calls refused beside a quorum, some on keys of their own.
An earlier build had refused none. It also saw 19 calls take 5 to 6 s.

**Our wrong guess** was that the limit's target of 150 ms was simply too low. Logging every round trip showed medians of only 15 to 130 ms, in a run that shed calls.
The limit was brought down by single slow answers, of 0.5 to 1.2 s.

## The causes

| cause | now |
|---|---|
| A slow answer cut the limit to what was in flight at that moment. After a stall the answers come together, so the last of them left a limit of 1, however large it had been | It is cut to the most that was in flight in the last second or two |
| An answer counted as a queue although later requests had overtaken it | The later one's time counts in its place |
| A read that was sent just before its call's deadline counted as a timeout | It counts only after 300 ms |
| Retries went before every new call, and rivals for a key use up whatever they are given | Retries and new calls take turns |
| A call was shed while the limit was still growing back | It is sent, if its shards have under 150 ms of queue and under 32 in flight |
| A call blamed what took most of its time, which is often the last attempt, cut short by the deadline | It blames rivals if it has met any, and no outage since. A lost quorum is an outage, and so is a commit that is never answered |
| Calls that gave up in a key's queue repeated the first one's timeout, or an outage that was over | They repeat only an outage, and a lost quorum only while it lasts |
| Python gave a call that was shed a new timeout. By our reading that made the calls of 5 to 6 s. We did not reproduce them | It does so only for one of more calls than have room |

The target is 300 ms again. An overflowing line serves the newest first until it is empty, and no longer for one second.

## What we tried

Single runs of `ledgerline-promises` with no flags, on 2 cores that also ran two busy loops. The replicas waited 5.5 to 6.3 times as long as they ran, which is twice the
saturation at which the fault was found. The host's load changed between the pairs, so only the rows of a pair compare. No change was measured by itself.

| pair | design | contended calls refused, of 12,400 | unopposed ones not saved, of 2,000 |
|---|---|---|---|
| 1 | as it was | 531 | 74 |
| 1 | the peak, the new blame, and a target of 300 ms | 119 | 6 |
| 2 | and retries in turn, and no timeout passed down a queue | 3 | 1 |
| 2 | the same, with 500 ms | 0 | 0 |
| 3 | the same, with 300 ms for reads and 600 for commits | 181 | 24 |
| 3 | the same, with 250 and 750 | 377 | 74 |
| 4 | 300 ms, and overtaken answers left out | 7 | 1 |
| 5 | the final design, at 147b37d7 | 284 | 55 |

**So the final design still fails when that saturated.** Nearly all its refusals came while the median unopposed call took over a second of its 3. It passed these, each run once:

| | waiting for a core, to running |
|---|---|
| no flags, 4 cores | 1.0 |
| no flags, 2 cores, beside a compiler | 4.3 |
| no flags, 2 cores of a busy machine, at 147b37d7 | 4.4 |
| the run that had failed (3 shards, `--timed --liar mixed`, seed 1050007), 4 cores and two busy loops | 4.4 |

**A higher target loses elsewhere.** An overload leaves a queue of reads and one of commits, each as long as the target. In the simulator's overload, with a fifth of the capacity spare afterwards,
the slowest call from 5 s after its end must take under 250 ms.

| target, ms | a new call's wait in an overload | 60 members | 2 members |
|---|---|---|---|
| 150 | whole | 129 | 120 |
| 300 | whole | 231 | 84 |
| 300, and a least limit of 2 | whole | 357 | 84 |
| 400 | whole | 299 | 364 |
| 500 | whole | 549 | 841 |
| 150 + 600 / √limit | whole | 517 | 73 |
| 600, and 250 once calls are shed (1e6f2009) | whole | 38 calls timed out | 67 |
| the same, dropping unused room at 250 | whole | 365 | 115 |
| 400, nine seeds | halved | 62 to 347 | 55 to 256 |
| **300,** nine seeds | halved | 54 to 178 | 55 to 234 |

So the halved wait stays. With the sending past the limit, the test's own seed gives 213 and 73. Two targets are also unfair: the member that is shed first yields to all the others.

## What it costs

The queue in an overload is twice as long. Where the client itself is short of processors, that may save less: with one member's client confined as below,
12,000 a second for 15 s left 2,174 to 10,699 calls unsaved, against 0, 0 and 2,920 before. Those were three alternating pairs.

## Three times the rate

`--shards 2 --members 100 --traffic even --liars mixed --rate 2500 --surge 3 --seconds 80`, on 4 cores of a busy machine. The surge lasts 20 s. No outcome was unknown.

| | seed | saved a second in the surge | its worst second | p99 in the 3rd to 8th second after it, ms |
|---|---|---|---|---|
| before | 31 | 4,585 | 3,598 | 1,361, 519, 147, 235, 181, 134 |
| now | 31 | 3,992 | 1,146 | 1,054, 310, 119, 104, 106, 115 |
| before | 32 | 3,616 | 2,428 | shed, shed, 865, 353, 369, 278 |
| now | 32 | 3,966 | 3,002 | 1,128, 410, 169, 148, 595, 430 |

We do not know what the last two figures are due to. The last row also has other changes to the replica.

## At a distance

All with `--round-trip-ms 10 --region-round-trip-ms 70 --liars mixed`. One member's 3,000 a second on 2 shards were all saved, before and after. The first second's p99 was 468 and 561 ms,
against 263 and 430 in the next, so starting at 32 costs about one round trip. Over 12 s the p99 was 396 and 729 ms, in one run each on 4 busy cores.

The benchmark at 9,000 a second for 15 s, alternating on 32 idle cores, had a p99 of 726, 678 and 606 ms before, and 595, 605 and 575 after. One call was unavailable before, and none after.
Neither holds. It took 28 to 30 of the cores, so processors bind, and not the limit.

## Records that several members update

Traces of 20 s on 2 shards, with `--round-trip-ms 30 --liars mixed`. Twenty members update 40 records, each at random 5 times a second, and each call also writes a new key.

| | saved | p99, ms | attempts each |
|---|---|---|---|
| other records, which do not exist yet, take over every 4 s | all 3,979 | 328 | 1.05 |
| the same, and one update in ten stalls, in each of the four ways. Two seeds | all 7,273 | 1,061, 1,037 | 1.06 |
| `--traffic warm-stalls --rate 500 --members 48`, for 12 s | all 5,954 | 1,036 | 1.02 |
| every call updates **two** of the 40. Two runs, the second with later replicas | **94.9%, 78.0%** | | 2.3 |
| the same, at 4 times a second | all 1,985 | 1,099 | 1.26 |

**Two busy records in every call is a miss.** An update takes about 100 ms, so each record is half busy. By our reading, a call holds its [turn](turns.md) at one record while it waits for the other, the turn lapses,
and the attempt that follows is stale. Mending that needs turns that are given for several keys at once.

## One member at 12,000 a second

**The benchmark bound it, and not the limit, the quota or a key.** It [deals its processes out to groups of four cores](sharing-one-machine.md), and so gave the one generator four threads on cores that six replicas used too.
The sign was five threads that were each half busy, while a quarter of the machine was idle. A generator with a busy member is now left out of the groups.

`--traffic one-member --generators 1 --shards 8`, alternating on 32 idle cores, where a verification took 43 µs:

| | rate | saved | p50, ms | p99, ms | client µs | holds |
|---|---|---|---|---|---|---|
| in a group, 30 s | 12,000 | 99.2, 95.9, 90.4% | 324 to 691 | 2,360, none, none | 213 to 239 | 0 of 3 |
| not in one, 30 s | 12,000 | all | 68 to 72 | 158, 201, 139 | 340 to 344 | **3 of 3** |
| not in one, 12 s | 15,000 | all | 189 to 316 | 476, 864, 934 | 290 | 0 of 3 |

At 15,000 the replicas take 24 cores and the client 4.

**The client's processor time is unchanged,** at about 1,150 µs for Harbor's 340 members at a distance. A new profile had nothing over 4.5%. One member's client needs 340, on simpler transactions, because
it shares each write and each signed root among many calls. Small members cannot.

## Tests

| | |
|---|---|
| died with its rule | `a_call_blames_what_took_most_of_its_time_and_not_what_came_last`. Its successor reverses one case: a call that loses a race and is then shed ends in a conflict |
| moved with the target | In `gate.rs`, the bound on the limit beside slow commits is the target and 50, as it was. The longer route is 350 ms and not 200, for the same 150 round trips |
| restaged | `retries_that_keep_coming_do_not_keep_a_new_call_in_line` marks its retries as such |

The estimators on this page have given way to [reports and one window](reports-and-one-window.md).
