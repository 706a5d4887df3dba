# Overload, desertion and a contested record

The figures are from 4 shards and 85 members pinned to 8 cores (`taskset -c 24-31 ledgerline bench --shards 4 --members 85 ...`), on a
machine that other work was using too. They are single runs, so only large differences mean anything. Such a cluster had a p99 of 261 ms at
5,000 a second, which we take as its peak.

## Overload

Past the peak, latency passed the finishers' patience. Replicas finished transactions whose authors were alive, and the seals stopped.

| `--rate 14000 --seconds 8` | before | with a window in each client |
|---|---|---|
| saved in each second | 4,800 to 7,500, then a tail of 7 s | 4,700 to 10,400, then under 1 s |
| finishers started | 73,528 | 0 |
| ended as unknown | 8,695 | 0 |
| longest to end | 8.4 s | 4.5 s |
| age of the seals at the end | 12.8 s | 2.8 s |

With `--traffic even --rate 4000 --surge 3`, the 12,000 a second of the surge gave 7,000 to 10,700 saved. Transactions that were due 3 s after
its end had their usual p99 again, and the largest replica had 154 MB.

These choices were reasoned and not measured. The window is in the client, because there a transaction can be shed before it has cost
anything. It does not exist until most commits are slow, so a start from idle is not slowed. The line waits 2 s at first and 100 ms once it
sheds: serving the newest first would starve a closed loop, and a standing line of 2 s would outlast the overload by 8 s at 80% of the peak.

**What failed.** To end within its timeout, a transaction lost its 2 s of overtime, and sent nothing in the last 15%. The check of the promises then
found 24 contended calls that ended badly: some as unknown, and some as `Overloaded` when it was conflicts that had used up their time. Those are
now conflicts, and after a conflict nothing is sent in the last 40%. It also showed that the window does close on a client most of whose commits are contested.

**What is left open.** A client cannot tell a queue from a disk that has suddenly become slow. It narrows to 4 attempts, and learns the new
distance by only 1 ms a second. One run at 2,500 a second, beside a build and the tests, saved about 2,000 for 3 s and then caught up with
nothing shed; we did not find out whether this was why. A member with a client of its own making need not hold back at all.

## Desertion

A stall that blocked no one was never charged, and debts built slowly. Blaming slowness harder was no answer, because honest members were
already being throttled on a busy machine. So strikes rest on what only an author can do: not announcing an outcome, or withholding a
part. A stall with no such proof now costs a quarter of the debt that it did.

| `--traffic hot-stalls --rate 3000` | run | p99 | worst second |
|---|---|---|---|
| suspension alone | 10 s | 549 ms | 888 ms, and 775 ms when the first suspensions ended |
| and probation after a suspension | 30 s | 505 ms | 2,985 ms at the onset, and 255 ms later |
| and probation as soon as a member falls silent | 30 s | 198 ms | 456 ms at the onset, and 351 ms later |

On Harbor at 2,500 a second, all were saved in each of these. With mixed liars and 6% hostile traffic, p99 was 174 ms without suspension and 100 ms
with it, and the CPU for each was no less. With 30% of members and of traffic hostile it was 79 ms inside the grace, and 91 ms for the other four
kinds together, at 19% and 17% more CPU than with no attack. Those who finish inside the grace were stopped by their debts, and seldom suspended.

**What failed.** The simulator's seed 136 had an honest member, with a short deadline on a bad network, suspended for longer than the 10 s
that a debt can last. Hence the appeal. The client library also goes on with a transaction for a while after its caller has given up.

**What it costs.** Random runs now hardly ever get a member into debt: 65 throttled votes in 5,000 seeds before, and 0 or 1 in 3,000 after.
The scripts for attack 28 still do. And three planted bugs went uncaught, since blame no longer got as far as throttling and the accomplices in
the script were now put on probation. So the scripts for attack 27 now demand that no blame be laid at all, and a new one has accomplices who announce.

## A contested record

With 1,000 updates a second of one record, each client's queue was long, and each transaction that reached its front had little time left, and
lost a race of its own. Now the queue itself rests after a loss.

| `--traffic hot-update --rate 3000 --seconds 10` | abort votes | updates a second | others' p50 |
|---|---|---|---|
| before | 215,000; 155,000 | 115; 56 | 13 ms; 42 ms |
| with rests | 42,000; 27,000 | 119; 52 | 11 ms; 31 ms |

We had hoped for more updates, and got only less waste ([later](hot-keys.md) we got them). Their rate follows the time of a round trip, which is to say how busy the cores were.

## Honest members that stayed out

Two seeds in a sweep, 11467 and 14731 at the time, ended with an honest member that could not commit after the storm. In both it had been
suspended for what a bad network did, which is allowed for a few seconds. The traces showed three faults behind that.

- A replica heard an announcement only while it held the transaction. A member that came back and announced everything from the seals
  kept its strikes, and was suspended by its next transaction. For the same reason its appeals went unheard. A late announcement now takes back
  the strike that it drew, and one for a refused transaction is an appeal. It earns nothing else, for it might be made up.
- A refused author asked for votes once, when the grace ended by its own clock. Replicas whose clocks were behind ignored that, so the
  author was a second late, and the replicas that had not refused it struck it. The suspension passed from one half of the shard to the other.
  The author now asks again after the skew.
- A replica forgot that it had refused a part as soon as the suspension ended. It then called the transaction abandoned, and could
  testify that the part had been withheld. It now remembers the latest timestamp that it refused.
