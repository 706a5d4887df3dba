# Spilling each document once

**The problem.** While another shard is down, a replica cannot seal, and spills what commits. An independent check found that
each byte committed then took 3.7 on the disk and reserved 8.7 more, so that the recommended disk would last 40 minutes at the peak. The spill had each value
twice, in its transaction's row and under its key, and the disk keeps room for four times the spill.

## Which copy to drop

| option | against |
|---|---|
| Keep it in the transaction's row | A read of one document would load its whole part, of up to 8 MiB. A scan of a batch's 1,000 documents would load that 1,000 times |
| Keep it under its key | Bringing an epoch back would seek each document, on the thread that votes, just when there is a backlog |
| A row of its own, after the transaction's (chosen) | A read takes two seeks, and both are charged |

The first two were only argued. Values under 256 bytes are still spilled twice. Nothing lasting changes, since every start writes the spill anew.

The reserve's factor of four is unchanged. It is for the rows and their history, and for restarts, each of which writes the spill again. That now takes half as much.

## The result

Two shards, of which one was killed with a transaction stranded. The other's six replicas each had a volume of 3,500 MiB,
and took documents of 10 KB, one to a transaction, until they refused. One run each, side by side, with the figures of one replica.

| for each byte committed | before | after |
|---|---|---|
| used, while spilling | 3.0 | 2.3 |
| used and reserved, from when spilling began | 12.1 | 7.6 |
| the same, over the last 60 and 100 MB | 11.7 | 6.3 |
| the same, over the whole run | 9.7 | 7.1 |
| MB committed before writes were refused | 369 | 502 |

The store also keeps up to 512 MiB for what it has not flushed, which is a seventh of so small a volume. That had stopped growing
only in the last stretch, so the third row is the one for a real disk. It is a short stretch, and the log grows in steps. By arithmetic it is about 6.5.
Smaller records take more, since a transaction's own row and proofs weigh more beside them. We did not measure those.

With the volumes full, all six replicas were killed and restarted twice, and the dead shard then came back. They sealed everything within 20 s, and
no volume held more than 1,605 MB then. All 50,255 saved documents were read back.

**Those restarts took minutes,** with the old layout as with the new: 255 s for 369 MB before, and about 200 and 375 s for 502 MB after, on four cores that up to
twelve such replicas shared. A hand-over read every spilled document to list its stamp, and the asker read its own to compare, once for each peer.
Lists now go by small rows of their own: see [bug 329](bugs/329-slow-start-behind-held-up-seals.md).

## The alert

`LedgerlineDiskFilling` extrapolates from the last hour, which is about all that an outage leaves. `LedgerlineDiskFullSoon` goes by the last five
minutes, and says how many are left. It holds only while seals lag, since a large merge also takes room quickly, and gives it back.
