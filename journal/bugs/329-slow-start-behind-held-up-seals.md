# 329. While seals are held up, a restart takes longer with all that has committed since

**Open.** Nothing is lost or wrong, and the other five go on. We measured it, and built no fix.

**How it showed.** An independent check of the core saw restarts of 5 to 7 s while a replica had spilled, where the manual
says about 1.5 s. We held up a shard's seals by pausing another, wrote values of 100 KB, and killed one replica. This is one
run each, with both shards on 5 cores:

| its log | replay | hand-overs | serving after |
|---|---|---|---|
| 2 MiB | 0.0 s | 0.1 s | 1.7 s |
| 112 MiB | 0.2 s | 0.1 s | 1.9 s |
| 216 MiB | 0.6 s | 0.6 s | 2.8 s |
| 425 MiB | 2.0 s | 3.5 s | 7.1 s |

**Cause.** Two steps go through all that is unsealed. Replay reads the whole log, and writes the spill again. And a peer lists
a spilled entry by reading its row, part and all, within the 160 MiB a second that any party may have it read.

**What would mend it.** A small row for each spilled entry, apart from its part, would cure the hand-overs for large values,
but not for many small ones. Those need the digests of each epoch that [were left out](../verdicts-starting.md). Replay needs
a spill that outlives the process, whose checksums are now only in memory. Each is a new mechanism on the path that keeps a
restart safe. A larger budget would give a liar as much more of each peer's time.

**Test.** `a_restart_takes_no_longer_for_unsealed_data_that_the_replica_has` is expected to fail. It shows the hand-overs'
share, since the simulator replays in no time.
