# Why overload left outcomes unknown

## The problem

With [one concurrency limit](concurrency-limit.md), twice the peak still left from 1 to 118 calls unknown, although every
shard had its quorum. We had counts, and no causes. So we had each author print, for any transaction that ended unknown
or took over a second, the time that it had been given and when each vote had come.

**Our wrong guess** was that these transactions were slow. Of the ten unknown in the first traced run, none had been given
half a second, and two were sent after their deadline. The protocol page promised them 1.5 s.

## The causes

The first was seen in the traces. The others were found by reading the code with that in mind. Each has a test that
sets it up.

| cause | the limit that ends it |
|---|---|
| The time for sending was checked before the wait for a slot and the trip to the driver. On a busy thread those take seconds | The driver checks it, as it builds the transaction |
| A call that begins late, or has a short timeout, kept 30% of very little | It also keeps 8 of the slowest recent round trips, up to 2.5 s, or is shed |
| A batch was sent by the deadline of its youngest call, when its oldest might have no time left | It is sent only while each call has time. Otherwise the others run again |
| A part that finds its window full waits for 8 round trips, and only a wait for a key could be withdrawn | Either can be |

A batch has a quarter longer to be sent than its calls had to join it. Otherwise, behind a standing queue, every batch
would hold a call that had joined at its last moment, and none would ever go.

The reserve counts only time in queues, so a distant client with a short timeout is not shed for its distance.

## What fed on itself

Past the peak we counted the requests that clients sent, by kind. Inquiries and appeals stayed under 1% of them,
and finishers hardly grew. **Second rounds did**, from 0.2% of commits to 14% and more.

- **Busy replicas were taken for absent.** One late vote put a replica in doubt, though it was answering everything else.
  With two in doubt a client asks for slow votes, and those always need a second round. Now only silence counts.
- **The wait for a fifth vote was capped at 50 ms**, when a second round took several times that. It is now 100 ms.
- **The driver yielded before it wrote**, so that callers could add to the same write. On a thread that was behind, it
  came back to time out requests that it had not yet sent. It no longer yields there.

These are side-by-side runs on a busy machine: `--shards 2 --members 43 --liars mixed --hostile-percent 6`, each on 4
cores, at 4,500 a second for the cap and 7,000 for the rest. Throughput differed by less than the noise.

| | parts that asked for a slow vote | requests to log, two runs |
|---|---|---|
| a cap of 50 ms | | 40,050 and 36,252 |
| a cap of 500 ms | | 17,418 and 32,280 |
| any late answer casts doubt | 11,754 and 9,285 | 21,756 and 29,856 |
| **only silence does** | 229 and 262 | 15,624 and 16,368 |
| and also wait for a second unreliable replica, unless it is mute (not kept) | 181 and 138 | 8,112 and 38,376 |
| the same, even if it is mute (not kept) | 696 and 273 | 24,570 and 41,694 |

The cap of 100 ms was not measured apart. We first chose 250, but a test of the session expects the second round within 100,
and 250 is the whole of the limit on p99. The driver's change made no difference that we could measure.

## Slots and hot keys

On a starved machine a limit falls to 1. A call that replicas kept waiting for a hot key then held that slot, and calls
on private keys were shed behind it. A task that 2 replicas have parked or blocked is no load on them, so it now gives up
its slots. A part that is held back for a full window does not: that is overload.

We ran the check of the promises again with the seed that had shed calls, on 8 busy cores. It shed no call that was promised
an answer, and broke another promise once: a call whose first attempt spent all its time on reads of hot keys ended as
`TimedOut`, which blames the replicas. An attempt now remembers that it has waited for a key, and such a call ends as a
conflict. The run after that fix kept all 37, but replicas waited only half as long for a core.

## A reserve that took the whole call

The reserve could reach 2.5 s whatever the call's timeout. On 2 cores the check of the promises, whose calls have 3 s, then had honest calls refused as
`Overloaded` at 100 a second. One commit of 0.6 s, as across an outage, was enough to leave that client's next calls 0.2 s in which to be sent.
And a call that had spent its time on conflicts was reported as shed. That is now a conflict, and a call keeps at most half of its time, or 1.5 s if that is more.
We first tried half alone, but then a call of 1 s is sent with no hope of an outcome, and a test said so.

## The result

Alternating runs of 12 s on 32 idle cores. The second commit also has other work, which made transactions cheaper, so
the gain in throughput is not all from this. It does not yet have the change to doubt.

| `ledgerline bench --seconds 12` | unknown, beb9341 | d1a55bd | saved a second, beb9341 | d1a55bd | longest call, d1a55bd |
|---|---|---|---|---|---|
| `--rate 30000 --traffic skewed`, three runs | 0, 44, 0 | **0, 0, 0** | 15,895 to 17,004 | 17,456 to 19,076 | 4.4 s |
| `--rate 30000` | 11 | **0** | 15,193 | 20,355 | 4.85 s |
| `--rate 16000`, under attack | 0 | **0** | 15,727 | 15,817 | 3.1 s |
| `--rate 24000`, under attack | 2 | **0** | 14,369 | 15,685 | 3.5 s |

At one and a half times the rate that holds, the cluster saves as much as at that rate, for 5% more processor time each.

## What is left

- **A starved thread still ends calls late.** With 80 runnable threads on 32 cores, `skewed` left none unknown, but its
  longest call took 5.4 s. One in a hundred had begun 2 s late.
- The reserve is a forecast. A client that has seen nothing slow, and whose thread then stops for longer than a call has
  left, still ends that call as unknown.
- A call with a timeout under 1.7 s is shed for up to 10 s after one very slow commit.
- At 24,000 a second under attack, a quarter of commits still took a second round. That was before the change to doubt.
