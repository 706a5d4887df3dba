# 329. While seals are held up, a restart takes longer with all that has committed since

**Open** in part: replay still takes longer with the log. Nothing is lost or wrong, and the other five go on.

**How it showed.** An independent check of the core saw restarts of 5 to 7 s while a replica had spilled, where the manual
says about 1.5 s. We held up a shard's seals by pausing another, wrote values of 100 KB, and killed one replica. This is one
run each, with both shards on 5 cores:

| its log | replay | hand-overs | serving after |
|---|---|---|---|
| 2 MiB | 0.0 s | 0.1 s | 1.7 s |
| 112 MiB | 0.2 s | 0.1 s | 1.9 s |
| 216 MiB | 0.6 s | 0.6 s | 2.8 s |
| 425 MiB | 2.0 s | 3.5 s | 7.1 s |

**Cause.** Two steps go through all that is unsealed. Replay reads the whole log, and writes the spill again. And a peer listed
a spilled entry by reading its row, part and all, and hashing that part. The asker did the same with its own, once for each peer.

**Fix, for the hand-overs.** Each spilled entry also has an *outline*: a row of about 100 bytes, with all that a list goes by. The outlines lie
together, so a page of 8,192 is one short scan. Neither side reads a part unless the asker lacks it. Nothing on the wire has changed.

One shard of real processes held 24,000 unsealed documents of 10 KB, of which nearly half were spilled, with 1 GiB of memory for each replica.
All six shared four cores of a busy machine. The two builds took turns on the same folders, three times each:

| seconds until serving | before | after |
|---|---|---|
| all six are killed | 44.8; 38.2; 42.9 | 4.6; 5.3; 5.5 |
| one is killed | 9.7; 9.6; 8.5 | 3.1; 3.2; 3.2 |

Of those 3.2 s, replay takes 1.3, the hand-overs 0.3 where they took 6.7, and the fence 1.5.

**What is left.** Replay needs a spill that outlives the process, whose checksums are now only in memory. A list still takes a round trip for
each 8,192 entries, which the digests of each epoch that [were left out](../verdicts-starting.md) would save. Each is a new mechanism on the
path that keeps a restart safe. After half an hour at the peak, replay would still take minutes.

**Tests.** `a_restart_takes_no_longer_for_unsealed_data_that_the_replica_has` passes. `a_restart_does_not_write_the_spill_again` is expected to fail.
