# A second fault that lasts, and the replica that comes back

*Ties, and the planned stop that avoided them, [are gone](bugs/37-ties.md).*

**The problem.** [On 96 machines](earlier-fleets.md#faults-by-turns-and-a-power-cut), an honest replica of every shard was killed for 15 s beside a
silent liar. Seals aged to 18 s. When it came back the rate halved for 2 s, and over 1% went unsaved for 8 s. The benchmark's own faults had never
shown this, because none lasted over 4 s. `--faults lose-each` now does, and showed it on one shard at the first try:

```sh
ledgerline bench --shards 1 --rate 3000 --seconds 36 --round-trip-ms 8 --liars silent --hostile-percent 6 --faults lose-each
```

The seconds after the return saved 2,439, 2,500, 1,234 and 2,302, with a p99 over 2 s in three of them.

## What happened

We logged each replica's counts every second, the processor time of each step of a tick, and the reason for each abort vote.

| what | why | now |
|---|---|---|
| Six transactions were tied, and seals stopped for the whole outage | Hostile members had left them with two replicas and the one that was then killed | A planned stop leaves none. A crash still does |
| The four healthy replicas stalled together | They sealed 15 epochs at 5 to 7 a second. Each was applied in one tick, and before that its spilled commits were read back in one tick, at about 23 µs each | Late epochs are spread over 0.4 s each. A batch of the next epoch's spilled commits comes back with each slice |
| The replica that was back voted abort on over a third of all transactions | It had the newest seal, so it served, but it lacked 15 s of commits. It fetched only one missing version for each transaction, and none once that epoch was sealed | It fetches each in turn, until the grace ends |
| New ties formed after it was back | Its beacons said that it would vote, so its peers voted fast. Then the seals ran ahead of it and it stopped voting, to copy them: a second sudden outage | Its beacons say that it will not vote until it has applied what it missed |

Its abort votes matter more than they seem to. With a liar's they make the two that justify an abort, and on the 96 machines the liar had begun to vote
again just then. That may be why calls failed for 8 s there. We have not shown it.

Our first guess was that its copying loaded its peers. Pages are cut on other threads, and we saw no sign of that.

## The result: the dip is shallower, and no smaller

**The target is still missed.** It is 90% of the throughput, and no second with a p99 over 1 s. We ran three variants of cb0ca6f side by side on an idle machine, each with its
replicas and clients on 10 cores, three times at each rate. The command is the one above with `--seconds 50`, so the outage lasts 20 s. Every audit was clean.

| late epochs are applied | offered | the worst second saved | not saved, in thousands | seals are fresh after |
|---|---|---|---|---|
| at once, with none of the changes above | 3,200/s | 16% | 11.4 | 7 s |
| **over 0.4 s each: kept** | | 50, 62, 62% | 11.7, 7.9, 8.3 | 13 to 17 s |
| over 0.6 s each, and the replica that is back warns only once it is 3 seals behind | | 38, 59, 47% | 12.0, 7.3, 9.8 | over 23 s |
| at once | 4,400/s | 9, 9, 5% | 34, 38, 52 | 11 to over 23 s |
| **over 0.4 s** | | 16, 11, 11% | 41, 37, 45 | 15 to 19 s |
| over 0.6 s | | 23, 25, 27% | 39, 49, 44 | over 23 s |

The first row has one run, because in the other two no tie held up the seals. **Those two saved every call, and their worst second's p99 was under 300 ms.** So four
replicas and a restart are not the trouble. The backlog behind a tie is.

We had expected pacing to remove the loss. It only spreads it: as many calls fail, over a longer time. These cores are nearly full with four replicas, since every
commit takes the slow path. The backlog must be read back, applied and copied on top of that, and we think that no pace hides it without processors to spare. We kept
0.4 s for its better worst second at the lower rate, and its sooner seals. The differences in calls not saved are within the spread of the runs. The variant of 0.6 s was only
ever a switch for this trial. What to try next is to make the backlog cheaper, by spilling later where memory allows, or to have none.

## The planned stop

[We had left it out](four-replicas.md#left-out), because a rolling restart lost no call without it. That run had no hostile members. With them, a replica
that is simply killed beside a silent liar leaves ties nearly every time, and an upgrade is the most common second fault. On `SIGTERM` a replica now
says in its beacons that it will not vote, and serves on until that moment is sealed. One run each, on a busy machine, with the benchmark patched to send
either signal:

| `--shards 1 --rate 600 --seconds 24 --round-trip-ms 8 --liars silent --hostile-percent 15 --misbehave partial --faults lose-each` | tied | oldest seal | not saved, of 14,332 |
|---|---|---|---|
| `SIGKILL` | 19 | 12 s | 65 |
| `SIGTERM` | 0 | 3 s while it was away | 0 |

Nothing else about stopping has changed: the process flushes nothing, so every start is still a recovery from a crash.

## Not built

- **Keeping a replica that lacks epochs from voting at all.** It would do no harm then. But seals can be held up for hours by another shard's outage, and
  a rolling restart in that time would leave no one to vote.
- **Fetching a deserted part in place of voting abort on it.** Then two holders would make 4 commit votes, and not a tie. The abort votes are cast before the
  outage is noticed, so this would have to be done whenever one peer is silent. Every deserted transaction would then cost a round and a part more, and
  many would commit. A hostile member would still make ties, with two transactions that conflict.
- **Seals that pass a tie.** That is the cure for the stopped seals, and [it changes snapshots, feeds and catch-up](four-replicas.md#left-out).

So a crash beside a silent liar, under attack, still stops the seals until the replica is back. Calls that want a tied transaction's keys still retry until
their time is up, and then end as conflicts.
