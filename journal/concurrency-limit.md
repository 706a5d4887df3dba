# One concurrency limit in the client

## The problem

Outside tests left 6,800 outcomes unknown in 15 s on one machine, when one member sent half of 17,000 payments a second, and 15,000 in two minutes on VMs.
Every shard had its quorum. The client had [two admission controls](admission.md), one before an attempt and one before each shard was sent to, each with its own line and its own wait.
An attempt held one shard's place while it waited for the next, a dropped future gave up its place while its transaction went on, and a call could be sent with half a second left.

## What we tried

Single runs on 32 idle cores of an AMD EPYC, 10 to 12 s each, with `--traffic skewed` on 16 shards. Other work landed between the rows, and made each transaction dearer from the third on.

| design | offered | saved a second | unknown | longest to end | start delay, p99 |
|---|---|---|---|---|---|
| the two admission controls | 30,000 | 20,046 | 0 | 4.8 s | 0.7 s |
| a limit for each shard, taken just before sending (not kept) | 30,000 | 17,489 | 1,765 | 7.0 s | 1.8 s |
| the same, taken at the first read (d238b21) | 36,000 | 13,486 | 740 | 6.7 s | 1.9 s |
| and one over all attempts (3c57cc0) | 30,000 | 14,160 | 2,430 | 6.5 s | 0.9 s |

**Our wrong guess** was that overload is the replicas' queue. The last column says otherwise: calls *began* two seconds late, so it was the client's own thread that was behind.
A limit at the moment of sending lets every call read first, which is most of what it costs that thread. Refusing reads while a shard was shedding made no difference
(4,031 against 4,036 saved a second, on 4 shards).

Limits for each shard alone failed for two more reasons. Their round trips are timed in the driver, which can be prompt while its callers wait. And a floor of one slot in each of 16 shards
is far more than a busy thread can serve. So the same limit is also kept over all attempts, and timed by the caller. That is nearly where we began. What is new is that there is one
structure, one line to wait in and one rule of adjustment.

## It is not enough

**Twice the peak still leaves outcomes unknown on 16 shards.** The last change cured the client: on 4 shards and 8 busy cores, side by side, it took the saved from 1,454 to 2,464 a second,
the longest call from 6.8 to 4.6 s, and the unknown from 3 to 0. But by the time that it ran on 16 shards, the commit protocol and the replica's threads had changed too, and there the replicas fell behind instead.

| 16 shards, 10 to 12 s | finishers started | found stuck | oldest seal | unknown |
|---|---|---|---|---|
| Harbor, 36,000/s, before those changes | 35,691 | 236 | 4.1 s | 156 |
| Harbor, 30,000/s, at f915653 | 89,975 | 26,852 | 9.3 s | 276 |
| `skewed`, 30,000/s, at f915653 | 142,792 | 90,002 | 7.8 s | 2,430 |
| `even`, 30,000/s, at f915653 | 216,210 | 161,173 | 14.6 s | 3,545 |

In the last, what was saved fell from 12,000 a second to 2,000. Our guess was that finishers took up transactions whose authors were alive, timed out, and tried again, so that the work
fed on itself. [Their timers now grow with the measured round trip](windows.md#lock-time) (c80180c, 85d571b), and the collapse is gone from the two workloads that we ran again.

| `--rate 30000 --seconds 12`, one run each | saved a second | oldest seal | unknown | longest to end |
|---|---|---|---|---|
| Harbor, at 86114cf | 14,455 | 4.2 s | 3 | 4.7 s |
| `skewed`, at 86114cf | 16,199 | 4.2 s | 118 | 5.1 s |
| Harbor, at 0c970f7, on a busy host | 11,564 | 4.2 s | 1 | 4.5 s |

That load is two and a half times the rate that holds. **The aim was none unknown, and this missed it.** [The causes were found later](unknown-outcomes.md). `even`, which was the worst, was not run again.

## The other choices

- **No one waits with a slot in hand.** An attempt that needs a full shard gives back what it has, and goes before all new work. So one slow shard cannot fill the others, and two cannot deadlock.
- **The driver holds the slots**, so a caller that gives up early cannot get round the limit.
- **Nothing is sent in the last 40% of a call's time.** That held only after a conflict. A shard without its quorum is still waited for until the last 20%: we removed that too, and a test of outages failed.
- **The target is 100 ms in queues for each round trip.** With the limit at the moment of sending, on 4 shards, targets of 120, 200 and 300 ms left 4, 3,399 and 4,276 unknown.
- **Quick reads raise the limit**, while no commit has lately been slow. Otherwise a hundred closures that each think for a second would be shed by an idle cluster.

## What is left

A client cannot tell a queue from a disk that has suddenly become slow, and learns the new distance by 5 ms a second. Snapshots and feeds are not limited.
A call's deadline is kept by its own thread, so one that is starved of processor time still ends late.
