# Why a writer's reads still take locks

**The problem.** A transaction that reads one record and writes others locks what it read until it is decided. So a much-read record is hard to
update, and a staller holds every key that it read.

## Basil's read timestamps

There a read leaves only its timestamp. A later write need not wait for it, and an earlier one is refused. [The model](model.md) has this as
`voted_reads_only_mark`, and finds a run of eight steps:

1. T reads x, and is on its way to write y in another shard.
2. W overwrites x without waiting for T, and is saved.
3. Only then U begins, on a slow clock. It is stamped before T, writes y, and is saved.
4. T commits. It comes after U and before W, though W had ended before U began.

If clocks agree the run is impossible, and the model holds. But this would make the strictness of every transaction rest on every member's clock, so we did not
build it. A late vote would also have to check T's read against old versions, which replicas do not keep.

## Improving the locks instead

With `--rate 10000 --traffic hot-read-stalls --liars mixed` on 16 shards, only 5 or 6 of 13 updates of the record were saved at all. The write itself splits the
votes of the readers that arrive with it. They appeal, and an appeal turned away every waiting rival, so the write lost its place again and again.

We compared remedies in the simulator, with a reader every 2 ms, 20 ms of jitter, a silent liar, and 36 writes for each cell. A cell has the
write's attempts, its median time in ms, and one replica's abort votes.

| | no stallers | one reader in 16 stalls |
|---|---|---|
| before | 5.3, 286, 3,325 | 6.7, 524, 7,804 |
| a write may wait one grace for an appealed reader | 2.2, 334, 2,506 | 2.9, 516, 6,081 |
| a retry is stamped ahead by half of what votes take | 4.5, 282, 3,547 | 5.9, 542, 8,214 |
| **both** | 2.1, 280, 2,277 | 2.3, 490, 5,659 |
| both, and earlier readers may pass the write for 50 ms | 2.1, 226, 1,203 | 2.7, 524, 5,470 |

We kept the first two. They more than halve the attempts, after each of which a real client backs off for longer. The last gains little beside stallers, and
gives up the rule that nothing passes a waiting write.

That was not enough. The slowest write took 944 ms in the simulator, and on an idle machine the run above saved 58.6% of
its calls and 4 of 19 updates.

## What a trace of real processes showed

We logged every step of every part that touched the record, at every replica. Nearly every attempt at the write was turned away
within a tick of its arrival, by an appeal.

- **The grace was counted from the oldest appeal.** With hundreds of stalls a second there is always one older than that, since no one
  finishes a stalled reader for 500 ms unless it is in someone's way.
- **A write that was turned away hastened only one of them.** By its next attempt another had come of age.
- **Its reservation made readers abort, and not wait.** They read the record, were refused, and tried again: 26,933 aborts for 4,703
  saved, in a run that collapsed.

So a part that has to wait, or is turned away, now has everything before it finished once that is 100 ms old. Reads of a reserved key are
parked, and stay parked for as long as the write may wait. An update that is next [in line](turns.md) goes before the parked readers, finds
the key clear, and took 11 ms in one trace.

When should the write give way to an appeal? It has to only if it is prepared where that reader needs a late vote. We tried these in
the simulator, with one reader in 16 stalling and 40 writes each:

| the write gives way | attempts | median, slowest in ms |
|---|---|---|
| once it is 100 ms old | 125 | 414, 658 |
| once it is 200 ms old | 94 | 446, 806 |
| once it is 300 ms old | 91 | 434, 842 |
| only at the end of its wait, 400 ms | 103 | 410, 954 |
| **once it is 100 ms old, and 2 finishers ask for its vote** | 91 | 434, 818 |

**A wrong guess** was that this choice would matter. We took the last, which gives way only on a sign of the deadlock. (With no stallers, the finishers' word alone took 35
attempts for 12 writes, against 18 before: a write is often prepared at two replicas just before the rest.) What mattered was the first attempt, which a
later reader overtook, and which left no reservation. With one, the 12 writes of the test took 208 to 454 ms, where they had taken 246 to 1,012.

On a busy machine, `--rate 3000 --shards 2 --traffic hot-read-stalls --liars mixed` then saved every call and all 12 updates, the slowest in 387 ms. Side by side
on a starved one, the old code saved 59% and 5 of 17 updates, and the new 85% and 6.

**The aim is still missed at full size.** Three runs of `--rate 10000` on 16 shards, on an idle machine at d02808e, saved 62.8, 96.3 and 59.8% of their calls, and 6, 17
and 2 of 19 updates. The last had a busy host, on which `--rate 7000` then did no better and left 812 calls unknown. We have no trace of these. The suspect is
[the herd](early-timestamps.md#why-a-much-read-record-collapsed): a wait of 200 ms parks a thousand readers, whose release slows the shard and lengthens the next wait. In a small run that was short of
processors, stalled readers took 300 to 1,100 ms to finish, and writes ran out of their 400 ms.

**What is left.** A write still waits about one grace, for readers whose parts were withheld, and honest readers wait with it. So their p99 cannot be under 250 ms while
that goes on. Lock time would end it only once every staller is overdrawn at every replica.

## A large write among polling readers

Loading [failed on the fleet](fleet.md#a-machine-for-each-replica), where hospitals polled for the offers that insurers were writing 250 at a time.
A reader that is cleared or prepared at a later time turns a write away, and the only remedy was for the next attempt to aim further ahead. That
lead stops at 125 ms. So a write that takes longer than that to arrive is refused by every reader in between, each time.

The simulator shows it with parts that take 300 ms, for checks and for voted readers alike. We could not make local processes do it, even with
both rounds of loading at once on two cores: loopback is too quick. So that this was the fleet's cause is still an inference.

| option | verdict |
|---|---|
| A longer lead | Any lead has a write that is too slow for it, and a part may be only 500 ms ahead. |
| **Reserve its keys, against checks too** | Chosen. It is the limit that we had, and the second attempt gets in however late it is. |

A write of many shards wins its reservations a few at a time, so an attempt that is prepared and then aborts renews them. Without that, 2 of 7 such writes
of 12 or 16 shards were still out after 12 attempts, and with it none took over 6. The price is that a write
which is never tried again keeps other members from reading its keys for a second. Whoever may write a key could do that already.

## Two keys of a million, Zipf 0.9

Here every key that is read is also written, so read locks play no part. The hottest key is in 6.6% of transactions, and 256 members race for it.

**The aim of twice 2,970 a second is missed.** At 38c41c9, 3 shards saved 99.7% of 3,000 a second, with a p99 of 1.5 s. After three lost races a client rests for
up to half a second, which we suspect of setting that p99. With rests that begin at 4 ms and only double, and commits in one round, 98.7% of 4,500 a second were saved. That does not
hold either, and on a busy machine the shorter rests did worse, so we left them as they were.

The rests have since given way to [turns at the replicas](turns.md).
