# Verifying signatures at intake

**The problem.** On [a tape](tapes.md) under attack, the voting thread spent 8 µs of its 58 for each part on peers'
batches: their Merkle trees and their signatures. Signed outcomes took about 3 more. None of that needs the replica's
state. A prototype had moved the batches, but verified them before it asked the peer's budget, so one liar could have
kept an intake thread busy.

## What was built

| question | chosen | rejected |
|---|---|---|
| Where the budgets are | In one place that all screens and the tick share, under a lock that is held for a few additions | One for each screen. Screens are made anew whenever the threads part, and each would begin with a full burst |
| Which clock they go by | The time of the last tick | The intake thread's own. A replay runs several times faster than its tape, and would have throttled honest peers |
| A batch that is over its budget | The screen leaves it, and the tick asks again by the same function | Dropping it there. After a long tick the screen's clock is behind, and honest batches would be lost |
| What crosses threads for a batch | `Verified<SignedBatch>`, under its sender, its address and the charter's version. The tick verifies again what was checked under another version | Taking the batch out of the messages. Whoever hands messages back would have to know of two lists |
| What crosses for evidence | Only that its roots are good, through a cache that all of a replica's verifiers share | The verified certificate or outcome. Most that are shown are no news, and only the tick knows which |

The cache had to be shared in any case. A certificate, a report or a finisher's ack from our own shard lies under a root
that a batch has already brought, and the tick would have verified each of those again. An entry names the time at which
its key was seated, and each verifier asks its own chain which key counts. So a screen with an old charter cannot make a
retired key count.

Evidence is verified before anyone knows that it is needed. So each party may have 500 signatures a second verified that
way, and all together 5,000. The rest are left to the tick, which treats them as it always has. A crowd can use that
budget up, and then we are where we were.

In the simulator half of the replicas screen. Each keeps its screen for one batch after its charter has changed.

## What it gave

One tape of two shards under attack, stretched eightfold, on four cores of a machine with a load of 50 to 75. The
recorded run saved only 86% of what was offered. The builds took turns, three times.

| for each part | before | after |
|---|---|---|
| the voter, in lookups | 32.0, 31.5, 29.4 | **27.8, 26.1, 27.0** |
| the voter, µs | 59.5, 57.7, 50.4 | 51.6, 50.4, 48.6 |
| of which peers' batches | 8.1, 7.9, 7.4 | 0.4, 0.4, 0.4 |
| of which requests | 12.0, 11.4, 9.8 | 9.9, 9.8, 9.8 |
| all threads, in lookups | 62.3, 61.2, 58.3 | 61.6, 58.1, 59.4 |

That is 14% of the voter, and no change in all.

Live, the recorded replica's voter spent 8.5 µs on batches before, and 1.1 in one later run. That build had other changes
too, so its totals say nothing of this one. A live intake thread reads more often than the voter ticks, so it verifies
fewer signatures together, and one alone costs 50 µs where one of four costs 32. We have not measured that loss. The tape
hands over a whole tick at once, and cannot show it.

## What is left in the requests

We had meant to move hashing, weights and the checks of headers too. There was nothing to move: a part is hashed and
measured as it is decoded, its weight is a sum of three lengths, and a header's check is five comparisons. We timed each
kind of message in one replay instead.

| µs for each part | |
|---|---|
| relayed outcomes: locks are released, and writes become visible | 3.0 |
| parts: quotas and the entry | 2.8 |
| reads | 1.6 |
| [the liar's hand-overs](false-starts.md) | 1.3 |
| signed outcomes, which took 2.9 on one thread | 0.5 |
| all others | 1.2 |
