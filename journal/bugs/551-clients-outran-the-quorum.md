# 551. Clients outran a slow replica that the quorum needed

**How it showed.** Two shards on virtual machines, offered just over their capacity, fell from 13,000 saved a second to
between 3,000 and 6,000, and stayed there. Seals were 20 to 90 s old, and 2,573 outcomes were unknown.

**Cause.** Beside a liar that does not vote, a shard goes at the pace of its second-slowest honest replica. Clients followed
the third-worst report, which came from a replica with no queue. The slow one fell behind with the seals. Then all began to
spill, at a fixed 160 MiB, which tripled what a part costs.

**Fix.** The second-worst report counts as far as commits are slow, a window grows more slowly after a cut, and spilling
goes by the machine's memory. [The journal](../past-the-limit.md) has what each gained.

**Test.** `calls::unequal_machines`.
