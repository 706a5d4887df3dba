# 92. A reader can have adds wait for longer than was promised

**How it showed.** A reader is to delay adds by at most 250 ms, and for 40% of the time. One that kept asking had them wait for up to 700 ms and 70% of
the time where replicas are close, and at most 1.5 s and 80%. It must have the right to read the counter.

**Cause.** It is the price of the fix for [bug 49](49-hidden-credits.md), which was worse: any payer could keep a balance from being read for good.

**Fix, in part.** All the long pauses of a cycle of 2.5 s now lie in its first 900 ms, and two short ones follow. That is 40% by arithmetic, wherever
a shard's replicas are within 25 ms of each other. Further apart it is at most 72%.

**Cost.** One add can wait for 900 ms, or 1.75 s far apart. Pauses are up to 750 ms apart, where they were 250, so a busy balance takes longer to read.
With `--shards 1 --rate 300 --traffic balance`, one run each on a busy machine, all 105 reads succeeded. The slowest took 0.9 s, 2.4 s beside a silent liar, and 3.6 s
if the round trip was 70 ms as well. There was no control.

**Open: the 250 ms.** No reader can keep it, if its total is that of all adds up to some stamp, no clock is trusted, and it has no say in other shards.

1. A payer stamps an add B at every moment. Each waits for 400 ms for a key in another shard, and then commits. Honest adds go on too.
2. So whatever time *t* the reader takes, it must count a B that gets its last votes 400 ms after *t*. Let A be an honest add just after *t*.
3. If A waits for only 250 ms, it is saved before then. Someone hears of that, and begins X, which reads the key that B is waiting for. X's clock is slow,
   so it is stamped before B and does not wait for it.
4. X is before B, B before the reader, and the reader before A. But A was saved before X began. So the total fits no moment.
5. The reader and the counter's shard see the same whether or not there is an X. So they must always hold A, or never answer.

Each premise could be given up, and none cheaply.

| instead | why not |
|---|---|
| Let a part wait for a key for under 250 ms | It starved honest writes, and a withheld part and a late vote take as long |
| Read as of a time, or from a seal and what followed, and hold no add | That is step 3 with no wait. It is right only if clocks are |
| Leave B out, and count the fast adds after it | A snapshot whose seal falls between them shows B without them, so the two readers disagree on the order |
| Have the pause mark every key in every shard, which refuses X | A balance would need all 16 shards, and any reader could refuse every write that is a little late |
| Keep a pause open only on evidence of a stalled add | A hostile reader can stall an add of its own |

**Open: the 40%, far apart.** A pause of length *L* at 40% comes once in 2.5 *L*. A reader that has just missed one needs 3.5 *L*, and a call has 4.5 s. So *L* is at most
1.3 s, and at a round trip of 70 ms the slowest add takes 1.7 s. To let a long pause earn a rest only when it has been used does not help. Each replica would keep its
own account, and a reader could use up those of three replicas at one time and the other three at another. Either three hold up an add.

**Test.** In `voting_attacks::busy_counters`, `hostile_readers_that_keep_asking_keep_adds_waiting_for_at_most_two_fifths_of_the_time` now passes. The next
is expected to fail, for the 250 ms, and so is the one for replicas that are far apart.

**Tried again,** once [the slowest add was quicker](142-split-rounds.md): no pause outlasts 900 ms, at any distance. The 40% then holds at 70 ms. But the slowest add takes 1.08 s there, so the counter cannot be read,
and two tests of [bug 49](49-hidden-credits.md) fail. It was not kept.
