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

**The aim of 500 ms under attack is missed.** The slowest write took 944 ms in the simulator. A staller that withholds its part cannot be aborted within its grace of
200 ms, and a write that is prepared where a reader needs a late vote costs another. We have no run on an idle machine since the change.

## Two keys of a million, Zipf 0.9

Here every key that is read is also written, so read locks play no part. The hottest key is in 6.6% of transactions, and 256 members race for it.

**The aim of twice 2,970 a second is missed.** At 38c41c9, 3 shards saved 99.7% of 3,000 a second, with a p99 of 1.5 s. After three lost races a client rests for
up to half a second, which we suspect of setting that p99. With rests that begin at 4 ms and only double, and commits in one round, 98.7% of 4,500 a second were saved. That does not
hold either, and on a busy machine the shorter rests did worse, so we left them as they were.

What we would try next is a queue at the replicas: a read that means to update gets the key's next turn, so that there is no race to lose.
