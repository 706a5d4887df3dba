# Telling a delay from a queue

**The problem.** The concurrency limit took all that a commit needed beyond the quickest one for a queue. So late clocks, a longer
route or a busy host brought it down to 1, on an idle shard ([bug 171](bugs/171-delay-taken-for-a-queue.md)).

**One client cannot always know.** If sixty members overload a shard, then one of them sending less shortens nothing, just as with a
longer route. Replicas could say that they are busy, but not that the link in front of them is. So every rule is a bet, and we compared
them in a model: the real limit, and a shard that is one queue and a delay. What is left of it is `control/limit/crowds.rs`.

## What we tried

Each run lasts 60 s, and answers become slow after 5. The first three columns count the calls that were shed, of 30,000 at 500 a
second. The last two are the mean queue in ms, when 24 clients offer 1.2 and 3 times a capacity of 3,000 a second.

| rule | commits take 240 ms | reads 200, commits 400 | 300 to 700, by turns | 1.2 times | 3 times |
|---|---|---|---|---|---|
| as it was | 12,301 | 26,872 | 26,970 | 155 | 181 |
| a delay that lasts for three rounds is distance | 0 | 441 | 6,775 | 417 | 493 |
| the same by means, and the earlier limit is restored | 0 | 0 | 2,547 | 711 | 1,257 |
| the first of those, taken back upon a slower round | 0 | 441 | 26,910 | 279 | 299 |
| room for the rate that was served while the shard was quick | 0 | 0 | 0 | 176 | 157 |
| that room, and a delay that *stands still* is distance | 0 | 0 | 0 | 376 | 215 |
| **both, with the three guards below** | 0 | 0 | 0 | 232 | 177 |

**Our wrong guess** was the obvious cure: if holding back has not helped, call the delay distance. Whoever does so in an overload keeps
a queue on top of it. The others then find that holding back does not help, and the queue climbs to its cap.

The room alone is safest, but a client that goes from 2 calls a second to 50 beside late clocks still shed 2,325 of 2,600. With both
rules and no guards, two of the simulator's overloads failed. So:

- A slow round takes back a delay that had passed for distance.
- A delay must stand still for eight rounds, and not three, within 5 s of a request that was shed or timed out.
- The room shrinks for a client that asks for over 1.25 times what it did, and each lost request wears it away. So do
  answers that keep taking over 600 ms.

## What it costs

The simulator's overloads are as they were, and rest on their seeds as much as they did. Over 16 seeds:

| | both rules off | on |
|---|---|---|
| the uneven overload leaves an outcome unknown | 3 | 4 |
| 5 s after 60 members' overload, a call takes over 250 ms | 3 | 1 |

The tests' own seeds pass. They failed with several of the variants that we tried on the way, so that is no evidence for this one.

In the model, the queue of a mild overload by very many clients is longer: 418 ms against 203, with 340 of them at 1.2 times. At 3 times
it is 238 against 243. And such an overload, or a loss of capacity, begins with a longer queue, until its clients shed: for 10 to 15 s at 1.2 times.
We took that to be at most 600 ms. Measured, it peaks at 837 ms when 2 clients offer 1.2 times, and at 1,369 ms when the capacity halves: the room is
for 1.25 times 600 ms of the *old* rate.

## What is left

These still shed calls in the model, though no more than before:

| delay | who sheds |
|---|---|
| commits take 700 ms | clients of 50 calls a second or fewer. A distance is at most 500 ms |
| it jumps about between 200 and 700 ms | a client whose rate rises meanwhile loses most calls. One of 10 a second loses up to a third |
| commits take 400 ms | a client that goes from 2 calls a second to 50 within 3 s of the change loses 115 of 2,600 |

The estimators on this page have given way to [reports and one window](reports-and-one-window.md).
