# 1052. Behind slow links, a write could be backdated by the whole delay

**How it showed.** An independent check of rights and rules let a shard's replicas hear each other 30 s late. A client with a slow clock
then saved a bid 25 s after the close.

**Cause.** Epochs close by the shard's clock, which is held to the peers' last readings. Nothing compared a timestamp with the
replica's own clock.

**Fix.** A replica abstains on a part that comes over 5 s after its epoch's end, until two peers have voted yes.
[The design](../backdating.md) has the options and the cost. It holds at every level, once a shard's honest replicas all have it.

**Tests.** `slow_links.rs` in the simulator, with three planted bugs.
