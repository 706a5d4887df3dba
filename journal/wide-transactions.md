# Finishing a transaction that names every shard

**The problem.** With contracts kept in every shard, hostile insurers' rewrites named all 16, and replicas sent other
shards 18 messages and 34 KB for each honest transaction, against about 2 messages otherwise. Wherever someone waited for
such a transaction, the replicas there asked all 96 about it. Each answered with an ack of 90 MACs and a signed verdict,
and each finisher then told all 96 the outcome. The author's quota counts that as one part in each shard.

## What was built

- **An inquiry gets the ack or the verdict.** A first one gets the ack, if that is of the verdict's round. Whoever asks
  again gets the verdict, since the acks that it has may be too few or out of step. That case now costs one retry.
- **Beyond four shards, replicas ask only the first shard,** and announce nothing. Once two replicas of one shard have
  asked, so that one is honest, the first shard's finishers begin, and tell everyone. If the first shard never got its
  part, its own no is the outcome, and each asker has it at once.
- **There is no new timer.** If the first shard is dead or cut off, the transaction gets stuck after a second, as any
  would, and its waiters are let go. From then on every replica asks every shard.
- **About six replicas ask every shard all the same,** by a secret lot. Only such a replica can see that the author has
  withheld a part, and charge its lock time. Without them, naming five shards would have made stalls free.

## What it gave

These are from the simulator, with 5 ms one way. The author sends every part and leaves, and someone waits in every
shard. Each figure is the mean of eight transactions, for messages between replicas, **divided by the width.**

| messages; KB | 4 shards | 5 | 8 | 16 |
|---|---|---|---|---|
| before | 259; 166 | 326; 229 | 528; 468 | 1,070; 1,465 |
| only the ack or the verdict | 187; 86 | 236; 129 | 382; 305 | 775; 1,136 |
| only asking the first shard | 259; 166 | 154; 106 | 175; 152 | 192; 241 |
| **both** | 187; 86 | 106; 54 | 113; 83 | **131; 170** |

At 16 shards that is an eighth of the messages and of the bytes. With the last shard's part withheld, it takes 107
messages for each of 8 shards, and 132 for each of 16. `recovery/wide.rs` counts them. We have not run the benchmark
with contracts everywhere.

No random seed is sure to have a wide transaction. So we also ran 1,000 seeds with every transaction of two shards
treated as wide, and they passed.

## What got worse, and what is left

- A waiter in another shard than the first saves after 54 ms where it took 44, which is one more round trip.
- A replica charges one in *w* of the stalls of a transaction of *w* shards. So an author can stall for about *w* times
  as long before it is overdrawn everywhere.
- If the first shard is dead, and a third has said no, the abort waits for a lot or for that second.
- Bytes still grow with the square, as an honest author's do: each ack has a MAC for every other replica.
- A wide transaction that is stuck costs the square again. A replica runs at most 32 finishers for those that name a
  dead shard.

## Rejected without being built

| idea | why |
|---|---|
| Later turns for later shards | The waiter may be in the last shard alone, and would wait through 15 turns |
| Asking every shard after a few round trips | A withheld part takes the whole grace to abort, so in the commonest attack everyone would ask |
| Charging the author whenever a finisher aborts its wide transaction late | An honest part that waits in vain for a key ends the same way |
| The same rule for narrow transactions | Harbor's own would pay the round trip, and their square is small |
