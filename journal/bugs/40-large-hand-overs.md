# 40. Large undecided transactions kept a wiped replica from rejoining

**How it showed.** Beside a silent liar, 16 transactions of 7 MiB were left where no one could decide them. A wiped replica needed
all four hand-overs, and never finished one.

**Cause.** It asked a peer for no more while 48 MiB that the peer had been the first to list was undecided.

**Fix.** What a second peer lists is charged to neither. What only one lists may still be honest, so the cap rises by 48 MiB for
every 2 s that it holds a hand-over up, until it is past all that members can make a replica hold.

**Test.** `a_wiped_replica_rejoins_beside_large_ties` and the two beside it, in `testkit/sim/tests/recovery/rejoining.rs`.

**Cost.** While an honest peer is away, a liar can make a rejoining replica hold as much as hostile members can make any hold.
