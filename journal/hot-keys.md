# Hot keys: who waits, and who is kept out

Three shapes of traffic missed their targets. We logged every vote and outcome on a hot key, and every step of every attempt, on 16 shards.
The machine was shared, and other work sometimes took several of its cores, so counts are more telling here than latencies.

## A crowd that stalls

In `hot-stalls` at 8,000 a second, the log of one key showed it held by one hostile write after another for the whole run, for 60 ms each at
first and 200 to 500 ms later. Each time one committed, all the readers behind it were stale, and by the time they had read again the next was
prepared. Nothing stopped this. No one was throttled, since replicas finish a stall at twice the usual time and blame it at four times. And each
of the 102 attackers met a given shard twice a second and was seldom first in line, while only a prepared transaction draws a strike.

Harsher strikes could not have been enough: one stall from each attacker is 25 on each key. So the key learns too. After one desertion it is
closed to members who have not been announcing their outcomes, which any honest client can begin to do at the cost of one abort.

| `--rate 8000 --seconds 10 --traffic hot-stalls` | saved | unknown | attempts each | finishers | waits |
|---|---|---|---|---|---|
| before | 87%; 87% | 10; 19 | 1.68; 1.63 | 12,885; 13,414 | 481,181; 447,343 |
| with deserted keys closed | 100%; 100% | 0; 0 | 1.003; 1.001 | 379; 243 | 2,609; 1,626 |

The last of these had the machine nearly to itself, and a p99 of 57 ms. With mixed liars at 5,000 a second all were saved, with a p99 of 91 ms.

**What failed.** At first a key demanded as much trust as its most trusted victim had, up to a cap, and demanded it again of every woken waiter.
The simulator's seed 199 then found an honest member that needed more than 6 tries, and a script for attack 27 had accomplices raise the demand above
an honest newcomer that had already waited 757 ms. One fixed demand, made once on arrival, passed both. Longer sweeps then found, in 3 seeds of 12,000, an honest member
that stayed distrusted: only a transaction that a replica still held earned any trust. Now any announcement earns enough to get in.

**What is left open.** Trust is cheap. Attackers that announce every outcome, or only claim to, keep theirs, and then each is stopped only by its own debt,
one shard at a time. No benchmark has a hundred of those on the same keys.

## Finishing just inside the grace

Read from the code and not traced: at 8,000 a second, four usual times are about as long as such a stall, so it often went unblamed. Most replicas'
turns to ask who lacked the part came after it was over. And those that were sent the part last saw a prompt transaction, and repaid the debt. With the three mended,
`--rate 8000 --seconds 10 --hostile-members 102 --hostile-percent 30 --misbehave inside-grace` had a p99 of 141 ms. An earlier build had 255.

## Unknown outcomes

The calls that ended as unknown had been sent at up to 3 s of their 5, and a replica let them wait until their epoch closed, 2 to 3 s later. We first bounded
a wait at 1 s. But no one bound suits every timeout: one of 3 s leaves its last attempt 1.05 s, and the scripts have honest waits of three quarters of
a second that end in a commit. The author knows its own deadline, so it now withdraws at half of it.

## A record that thousands read

`hot-read` held at 8,000 a second in our first run, with every update saved within 92 ms, and collapsed at 11,000. A write waits for the slowest of the
hundreds of readers ahead of it, which took 1.3 s. Meanwhile reads were answered at once, since only a prepared write parked them, and for 40 ms. So 8,500 readers queued
with a version that was about to be stale, held their other keys, aborted together, and each read again from all 6 replicas. Now a waiting write parks reads as well, for as long
as the load calls for, and tells the client, which would otherwise ask the other replicas too. Only those who had read before the write arrived lose an attempt.
At 11,000 a second all 22 updates were then saved within 514 ms, where 7 had been. At 8,000 the slowest of 23 took 84 ms, and the other traffic had a p99 of 80 ms.

**What failed.** In that run at 11,000, 17 readers still ended as conflicts. We had just lengthened the rests of a client's queues, and a reader that also updated some
quiet record rested for it. A queue now rests long only if its own record changed between two losses.

Letting a write pass earlier readers, as Basil does, would remove the wait. It would also give up strictness whenever clocks differ, so we did not.

## A record that thousands update

A client that has just won knows the new version a round trip before anyone else. It threw that away: the record had been changed by others, so its memory
was not trusted, and the next in its queue read it again. Now a queue that has not been beaten runs from memory, one round trip for each update.
On 1 shard and 4 cores, with `--rate 500 --seconds 8 --traffic hot-update`, that gave 133 updates a second against 79.

| 16 shards, `--rate 8000 --seconds 10 --traffic hot-update`, one run each | updates a second |
|---|---|
| from memory, with rests that start at the length of a race | 84 |
| and the express lane as soon as the cadence begins | 95 |
| and for the last in a contested queue too | 98 |

The last two steps are within what runs differ by. That run had 41 and 83 in its first two seconds, while the queues were short, and 102 to 114 in each after. What is
left is the wait for the slowest of 6 votes, each of which needs a sync of a disk that 96 replicas share. Two more runs, while other work took several cores, gave 29 and 44.

## The main job

At `--rate 11000 --liars mixed --hostile-percent 6`, once the start was past, every slow commit in a sample of 14 had been waiting behind another transaction for 100 ms or more.
After these changes, at 12,000 and with other savings of processor time, p99 was 104 ms. Past the first 1.5 s, about 7% of the slowest 1% had needed a second attempt, most behind their own client's
update of a deductible. With `--patients 150000 --rate 14000` the hottest deductible gets 44 updates a second, and kept up: they took 83 ms at the median and 488 ms at most.
