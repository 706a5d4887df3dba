# Ninety-six machines

**The question.** [Two shards](two-shards-with-the-core.md) hold a shard's share of the peak. Sixteen have more connections, fewer
messages in each packet, and epochs that wait for the slowest shard. [The last fleet](the-fleets-time.md) had 4 cores for each replica,
and never ran 60,000 a second properly. Two shards show that a replica needs about 2.8 cores at that rate, and loses 0.7 more to its
host, so 6 is the smallest size that leaves any room. With those, does 60,000 hold, locally and through a failure? What happens all
at once? Is a miss the machines' doing or the code's? And does every saved transaction survive a power cut of all 96?

**No rate held on 96 machines.** Offered 60,000 a second, they saved 49,200, with no collapse. At 30,000 they saved 99.95%, with a p99 of
611 ms. Nothing was lost in any run, or in the power cut. Every figure here is of one run, on VMs that share their hosts with others, and whose
processors differ.

## The first fleet

This was aa45f88a, optimised as a whole, beside the liar that [stays in service](beside-a-serving-liar.md). Replicas had 96 VMs of 6 cores.

| members' hosts | offered 60,000 for | saved | a second | members' bare round trip: p50; p99, ms | stolen from a host of members |
|---|---|---|---|---|---|
| 36 of 8 cores | 60 s | 47% | 27,800 | 71; 804 | 2.3 of 8 |
| 96 of 3 cores | 45 s | 70% | 41,800 | 13; 97 | 0.24 of 3 |

**A wrong guess.** We gave members large hosts, so that one stolen core would matter less. But all of a VM's traffic passes through one thread of
its tunnel, and on a large host that thread was full while 2.5 cores were idle. Many small hosts, with the same cores in all, saved half as much again.

In the second run, a replica's tunnel took 0.5 to 0.7 of a core. So a replica whose host takes 40% of each core cannot keep up, however many cores it has. Of the 16 honest
replicas that lost 2 cores or more, 13 fell 12 to 40 s behind. The four shards with the slowest calls each had two that were behind. A machine's stolen time in one
run predicted little of the next (a correlation of 0.4), so choosing machines beforehand would not have helped.

## Longer and shorter rounds

**The second question.** By a model of Poisson arrivals, rounds of 24 ms at both ends would nearly halve a replica's packets. Do they halve the tunnel's work, and
what do they add to a call? Four shards at 19,000 a second load each replica about as sixteen do at 60,000. These are runs of 30 s on 24 VMs of 6 cores, in this order.

| a busy replica's longest tick | a client gathers while commits are slow | segments a second | kernel, cores | of which the tunnel | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 8 ms, as it was | no | 58,500 | 1.48 | 0.52 | 98 | 339 |
| 28 ms | up to 24 ms | 50,600 | 1.30 | 0.47 | 138 | 506 |
| **8 ms** | **up to 24 ms** | 53,600 | 1.37 | 0.50 | 101 | 313 |
| 28 ms | no | 58,200 | 1.42 | 0.52 | 157 | 551 |
| 16 ms | up to 24 ms | 51,100 | 1.31 | 0.48 | 130 | 427 |

**The model was wrong about the cost.** Segments fell by an eighth at best, and the tunnel's time by a tenth. Its cost seems to follow bytes and wake-ups as much as our writes. We kept the
client's half, which by itself takes 8% off the segments and the kernel's time, and adds no more to a call than the noise. A client that is busy now rests for a sixth of what its commits take beyond 40 ms.
The longer ticks are in "Gather for longer while answers are slow, or a busy replica lacks processors", and the next commit but one removes them.

Since long ticks cost so much time, we tried short ones, for 25 s each, with [the bounds on priority](bounding-priority.md). The hosts had grown noisier, and grew more so with each run.

| tick; a client's step, ms | kernel, cores | most stolen from an honest replica | saved | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 8; 8, and up to 24 | 1.38 | 1.7 | 99.99% | 105 | 457 |
| 4; 8, and up to 24 | 1.49 | 2.6 | 99.996% | 94 | 379 |
| 4; 3 | 1.53 | 3.0 | 99.995% | 114 | 382 |
| 2; 8, and up to 24 | 1.57 | 3.5 | 93% | 142 | |

Ticks of 4 ms may gain 10 ms, for 8% more of the kernel's time, which is what a starved replica lacks. We left them at 8.

## The last fleet

This is a18ef16d, as `make build` makes it. It adds [quicker catching up](the-laggard.md), clients that do not take their own stops for a queue, the bounds on priority with the attack on it, cheaper
checks of a forger's batches, and the client's gathering. We did not price those apart on the fleet. Members had 96 hosts of 3 cores, with two generators each. Each run had a new ledger.

| setting | offered | for | saved | a second | p50, ms | p99, ms | unknown | oldest seal, s | commits audited |
|---|---|---|---|---|---|---|---|---|---|
| local | 15,000 | 120 s | 99.994% | 15,000 | 89 | 360 | 0 | 4.3 | 1.8 million |
| local | 30,000 | 120 s | 99.95% | 29,900 | 137 | 611 | 0 | 5.7 | 3.6 million |
| local | 60,000 | 120 s | 82.1% | 49,200 | 310 | | 472 | 11 | 6.0 million |
| through a failure | 60,000 | 120 s | 79.5% | 47,600 | 383 | | 19,157 | 35 | 5.8 million |
| all at once | 30,000 | 60 s | 95.2% | 28,400 | 343 | | 4,603 | 12 | 1.7 million |
| a power cut of all 96 | 30,000 | 60 s | 71.8% | 21,500 | 284 | | 13,294 | 21 | 1.3 million |

Every audit was clean. A run of *all at once* at 60,000 was spoilt: a third of the hosts were not ready by the start that we had set. There was no time to repeat it.

**The failure** took one replica from each shard from 12 s to 60 s. The rate fell to 8,000 in the sixth second, and was over 40,000 again 18 s after the loss. Fourteen of the sixteen
served again 10 to 44 s after they were started, and two did not while the load lasted. All at once, fifteen were back in 8 to 14 s.

**The power cut** came at 21 s, dropped all that was not synced, and the replicas were started again 2 s later. Calls were saved again 6 s after the cut. The rate then took 25 s to
climb from 14,000 to 26,000, and had not reached 30,000 by the end.

## Where the time goes

A triple is *half of the honest replicas / 90% / the last one*. The limits are counted as [before](the-fleets-time.md).

| | the limit | 15,000 | 30,000 | 60,000 |
|---|---|---|---|---|
| reading: p50, p99, ms | 2.7 | 17, 147 | 32, 189 | 57, 855 |
| committing | 6 | 67, 229 | 99, 425 | 187, 1,630 |
| earlier attempts | 0 | 0, 34 | 0, 120 | 0, 614 |
| **A replica's 6 cores** | | | | |
| user space | 0.5 at 60,000 | 0.6 / 0.7 / 1.0 | 0.8 / 1.0 / 1.3 | 1.4 / 1.6 / 2.1 |
| of which the voter | | 0.12 | 0.18 | 0.37 |
| the kernel, with the tunnel | 0.7 at 60,000 | 1.1 | 1.3 | 1.5 |
| stolen | 0 | 0.9 / 2.1 / 2.9 | 1.0 / 2.2 / 3.1 | 0.8 / 1.9 / 3.1 |
| idle | | 3.4 | 2.7 | 2.2 |
| MB a second: received; sent | | 9; 5 | 16; 10 | 36; 23 |
| a bare round trip's p50, ms | 2 | 3 / 8 / 19 | 7 / 20 / 42 | 14 / 32 / 63 |
| and its p99 | | 49 / 182 / 293 | 88 / 185 / 336 | 115 / 222 / 359 |
| **Hosts of members:** the quarter that lost least to their hosts; most | | | | |
| calls not saved, % | | 0.003; 0.011 | 0.025; 0.098 | 16; 20 |
| the median host's p99, ms | | 229; 339 | 505; 572 | |

**The machines' part.** They lost as much to their hosts at 15,000 as at 60,000, so most of that is not our load's doing. At 15,000, with over half of all cores idle, one machine in ten had bare round
trips whose p99 was over 180 ms. A call needs two of those, and more for the peers' votes. Members on the better half of the hosts had a p99 of about 230 ms, and those on the worst quarter 339. So the limit of 250 was
nearly out of reach on these machines at any rate.

**The code's part.** Better machines would not be enough.

1. **A slow replica costs its shard too much.** At 60,000, members on sound hosts lost nearly as many calls as the others, so the cause was in the shards. The two slowest each had two honest replicas that lost about 2 cores or more, and
   one or two that fell 20 to 70 s behind. Beside a liar, a shard can spare only one. Such a replica still receives and decodes every part, although it cannot use them in time.
2. **A replica receives 36 MB a second,** or about 4 KB for each part, and sends 23, where we reckon that 12 would do. Each member sends its part to all six, and late messages bring help from peers and finishers. To send less takes a change of protocol.
3. **A commit takes three ticks, and a read one.** On four shards of mostly sound machines, the same load on each replica had a median of 100 ms, and a p99 of 313. Calls on the busiest patients wait for each other's commits.
4. **Outcomes go unknown in an overload,** by the thousand when a replica is lost as well. That is [bug 137](bugs/137-unknown-in-an-overload.md). No audit found one of them wrong.

The voter, which bound the last release, took 0.6 of a core on the busiest replica.

## Two shards again

**The third question.** Two shards missed 20,800 because a slow replica stayed behind, and missed *all at once* because
a host of members stood still. Both causes have had a mend. Do those two rates hold now, on the same build as the fleet?

They do not. Replicas had 12 VMs of 8 cores, and members 28 of 3. Each run took 120 s.

| setting | offered | saved | p50, ms | p99, ms | unknown | audit |
|---|---|---|---|---|---|---|
| local | 10,400 | 99.999% | 61 | 153 | 0 | clean, and it **holds** |
| local | 20,800 | 81.1% | 313 | | 0 | spoilt |
| the same again | 20,800 | 82.6% | 200 | | 16 | clean |
| all at once | 10,400 | 99.37% | 225 | 1,528 | 1 | spoilt |
| the same again | 10,400 | 91.2% | 338 | | 14 | clean |

**Two audits reported lost writes,** 189,596 and 401,863 of them. Our script had emptied the replicas for the next run at a fixed time, when 3 and 12 of the hosts were still reading back. We ran both
again with the same seeds, and waited for every host. Those audits were clean.

**20,800 is worse than [the 96% before](two-shards-with-the-core.md),** when the liar was mostly absent and the VMs were others. In the second run the rate was kept for 70 s. In each run one honest replica
fell 40 s or more behind, although it lost under 2 of its 8 cores. So quicker catching up has not cured that at twice a shard's share. We did not trace why the rate then fell to a third at times.
In the worse run *all at once*, one replica lost 4 cores. In both, the replicas that returned were over 70 s behind at their worst.
