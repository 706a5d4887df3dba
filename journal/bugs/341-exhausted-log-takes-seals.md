# 341. A replica at the end of its disk went on logging its peers' seals

**How it showed.** An independent check of [334](334-no-start-on-a-full-disk.md)'s fix left one replica 19 MiB, with epochs
of 20 ms. It exited after a minute, and at each start.

**Cause.** It had stopped applying, so nothing was pruned, but it logged each newest seal.

**Fix.** Once it knows that it is a run of epochs behind, it takes no more seals until it has room.

**Test.** `an_exhausted_replica_neither_applies_nor_copies_what_its_peers_go_on_to_seal`.
