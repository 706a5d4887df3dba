# What feeds an overload, and what a returning replica costs

**The problem.** [On two shards](two-shards.md#overload-a-failure-and-a-rebuild), twice the rate that holds left outcomes unknown, and the worst seconds of a failure were
those after the replica came back. **The first is still missed.** We found and removed some work that grows when a replica is behind, but not the largest part.

## An independent check of two earlier changes

We read both, and found nothing that bears on safety.

- **The commits' target, a6524d85.** Its three tests moved with the constant and kept their margins, so they are as strict. No test in `gate.rs` now pins the reads' target. And the target is no bound:
  in the collapse below, commits took 537 ms on average while 10,000 a second still ended.
- **Catching up, d9a38586.** A dropped fetch begins again when its epoch is next, or the epoch is copied, so nothing is stranded. But a replica leaves service only for commits that it knows it lacks.
  One that is merely slow to copy stays in. We saw one that said it was serving 11 s behind, and abstained on most reads.

## The trace

f0cbcb03 writes each replica's counts and times every second, and what the author had heard of each unknown outcome. It also has the switches. These are single runs on VMs of 8 cores,
at 20,000 a second for 36 s, with seed 9201.

| | saved a second | unknown | oldest seal, s | parts refused for quota | finishers |
|---|---|---|---|---|---|
| no switch | 3,914 | 34,259 | 39 | 441,708 | 121,283 |
| changes 1, 2, 3 and 6 below | 17,091 | 2 | 4.5 | 95,424 | 67,124 |

**The second may be partly luck.** The collapse went like this, and none of those four is aimed at its start.

1. The voting thread is over 90% busy, and 5,000 parts are undecided. Members reach their quotas, and each replica refuses 500 to 2,500 parts a second.
2. A part that some replicas refused ends only by a timer. Its author has the abort after 1 to 3 s.
3. Meanwhile the other shard has said yes, and starts finishers, up to 3,000 a second at one replica. That replica took in 69,000 replies and 24,000 inquiries in a second, beside 8,000 parts.
4. A wait is six round trips. It grows from 0.5 s to its ceiling of 6 s, which is longer than a call. Whatever needs a timer is then unknown, and holds up the seal.
5. Only then does spilling begin. It takes a fifth to a third of the thread.

Of the traced attempts that ran out of time, 79% had met a refusal for quota, and 24% had been sent with under 3 s left. Over nine in ten finishers with a verdict were for parts that the replica had voted for.
**Our wrong guess** was that they came from replicas that were behind and had not voted.

## The changes

Each gain is that change's alone, in the simulator, unless it says otherwise.

| | change | before | after |
|---|---|---|---|
| 1 | A replica that has a verdict without having voted asks its peers for the outcome, before it asks other shards | 100 finishers for 100 transactions | 0 |
| 2 | A fetch is not repeated within two round trips. Real replicas that lagged got each part 2 to 5 times | 500 parts for 100 | at most 100 |
| 3 | While a shard sheds calls, a commit needs twice the usual time for its outcome | 7, 74, 1 and 1 unknown | 3, 62, 3 and 0 |
| 4 | An author sends a busy replica the part again only if it says that it lacks it (tried in c6fe777c) | 7, 74 and 1 unknown; 148 to 177 saved a second | 1, 0 and 0; 200 to 203 |
| 5 | Pages for peers are cut at a merge's priority | [below](#a-returning-replica) | |
| 6 | Not kept (77d2f36e): the limit also times commits of later rounds, and each shard of one that waited in another | 7, 74, 1 and 1 unknown | the same |

1 and 2 were switched on together, each with a test of its own. 3 and 4 together left none unknown in three seeds. That model charges a copy of a part as much as the first, which flatters 4.
6 would let a liar's split rounds lower a limit, and the collapse began with at most one such commit a second. Two more switches in f0cbcb03 were never run.

## On real processes

`--shards 2 --members 24 --traffic even --liars mixed --rate 4000 --surge 3`, alternating, with eight replicas on three cores and four on one. Compilers shared those cores. Every audit was clean.

| | unknown, seeds 51 to 53 | oldest seal, s |
|---|---|---|
| before, 40 s | 5,690; 0; 12,271 | 15, 4, 23 |
| changes 1 to 5, in an incremental build | **23,354; 2,297; 16,974** | 31, 19, 32 |
| before, 32 s | 0; 7,388; 0 | 4, 21, 4 |
| changes 1 to 5 and later work, in a normal build | 20,078; 707; 0 | 31, 12, 4 |

**Both collapse, and the new code did worse in four pairs of six.** One build's runs differ as much as the two builds do, and 4,000 a second often did not hold before the surge. So we cannot rule out a regression.
The suspects are 4 and 5, which did not run on VMs.

## A returning replica

Hand-overs took about 1 s of the voting threads of ten replicas, over a whole run. Pages cost more: they are cut on 16 threads of each peer, which together took up to a core for 10 s, at only 3,000 parts a second.
With four replicas left, whatever slows one slows the shard.

`--shards 1 --members 40 --rate 3000 --seconds 30 --liars silent --faults lose-each --hostile-percent 6`, alternating on eight shared cores:

| | worst p99 of a second after the return, ms | shed | serving after, s |
|---|---|---|---|
| before | 838; 717; over 1% unsaved | 0, 0, 195 | 10.9, 8.8, 18.4 |
| changes 1, 2 and 5 | 740; 973; 1,422 | 0, 0, 0 | 10.1, 8.2, 13.1 |

That is within the noise. On VMs of 8 cores at 10,400 a second, the worst second was 358 ms with changes 1, 2, 3 and 6 and without. The fault showed on 4 cores, which were not tried again.

## On cores of their own

**That command did not collapse without the compilers.** We made 18 single runs of 32 s at 445b97c2, which has changes 1 to 5. None left an outcome unknown, or a seal older than 4.4 s.
Only the two with hostile members had parts refused. The others never reached a quota, since the clients shed first.

| varied | over |
|---|---|
| cores | 2 to 6; one for a whole shard; busy loops beside the replicas, steady or in bursts |
| members | 24 to 1,000 |
| offered in the surge, a second | 6,000 to 30,000 |
| traffic | even, Harbor's, and payments to one account |
| other | a round trip of 70 ms; a silent liar beside a dead replica |

So there was no collapse to blame on the five changes, and we undid none. That does not clear them on separate machines. In the simulator, carrying change 4 further is what cured the surge of 340 members.

Then ten surges, with no part repeated but before refused parts were withdrawn: `--shards 2 --members 24 --traffic even --liars mixed --rate 3000 --seconds 32`, on three cores, two runs at a time, in an incremental build.
Tests ran on those cores for a few seconds, and the disk was shared. That rate was at the edge: before the surge, the median second had a p99 of 180 to 630 ms.

| | unknown | oldest seal, s | saved a second in the surge |
|---|---|---|---|
| `--surge 2`, seeds 61 to 65 | 0, **1**, 0, 0, 0 | 4.0, **5.1**, 3.8, 3.9, 4.1 | 3,000 to 4,060 |
| `--surge 3`, seeds 66 to 70 | 0, **4**, 0, 0, 0 | 3.9, **5.1**, 3.9, 4.0, 4.0 | 2,550 to 3,200 |
| 445b97c2, built alike, seeds 61 and 66 | 0, 0 | 3.9, 3.9 | 3,735 and 3,226 |

Every audit was clean, and every seal was under 4 s old from 10 s after the surge. The two runs that missed ran together, and each had a second in which it saved next to nothing. So we suspect a stall of the machine, but did not show one.

**Not kept:** asking a silent replica about its part at the first timeout. An inquiry starts the timer that gives the part up, so a slow write took three attempts where it had taken two.
And the slowest call after an overload of 60 members took 252 ms, against a limit of 250. With no inquiry during the grace it takes 222, and it took 217 before.

## What to try next

- **Put a ceiling on the first rounds' wait.** [Refused parts](bugs/137-unknown-in-an-overload.md) no longer need it, but lost ones do.
- **Bound finishers that have a verdict,** as the others are bounded, and have them ask only the shards that have not answered.
- **Have refusals lower the client's limit** even if the part commits. Today such a commit is not timed.

We did not get to calls that update two busy records, or to a lost quorum that is reported as a conflict.
