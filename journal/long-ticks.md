# Quotas that add up

**The problem.** Each member may read 160 MiB a second, and 32 MiB at once. An independent check asked what 102 of them can do together, and
timed single ticks of one replica in the simulator, on a busy machine. A lease lasts for a second, so all but the last of these stop a shard.

| what 102 members send, all within their limits | before | after |
|---|---|---|
| 408 parts that write 1,000 keys, behind 408 that read them | 17.8 s | 0.14 s |
| 816 checks, each of 16 scans over 20,000 locked keys | 17.8 s | 0.31 s |
| the same as parts | 9.5 s | 0.19 s |
| 102 parts that write 1,000 keys, under 6,528 locks on ranges | 12.3 s | 0.05 s |
| 816 checks of 1,000 counters, each with 816 undecided adds | 7.4 s | 0.35 s |
| 816 reads of the range with 20,000 locked keys | 0.78 s | 0.10 s |

**The first row was not metered at all.** Locks on keys were thought to be few, since the windows bound the parts. But readers and writers cost their
product, times the keys. To charge the writer for each lock would let readers, who pay nothing, have an honest writer throttled. So a part that would meet too many
is turned away after counting them, which takes one look at each key, and a reservation gets an honest write in once the readers have been finished.

**For the others, these were thought through and not built:**

- *A price that rises as the crowd spends.* Part of what a member is charged is in others' hands, such as the scans that cover its write. At a hundred times the price,
  that would shut it out.
- *One bucket for all members.* It caps honest traffic too, and a crowd keeps it empty.

**Chosen: a limit for each tick,** as the transport has. Past 64 MiB, a member may only be 2 ms in debt, so one that asks for little is still served. Ranges are refused
outright, since one can cost a whole burst and that shows only afterwards. Nothing carries over to the next tick, and a tick that reads less is not affected.

**The first cure missed two rows,** the ranges and the counters, whose "before" is with it in place. Each member still gets one request in a long tick, so any
request that can cost a tenth of a second must be cheapened or refused. A write now passes each lock on a range once, and not once for each key. A check of many keys
counts as a scan.

**Decoding added up too.** A list of 262,000 empty keys is 1 MB on the wire, 25 MB in memory and 22 ms of work, and is charged only afterwards. Equal shares
bring a crowd's frames to an end together. Past 64 MiB of charges, a poll now leaves large frames for the next.

**What is left.** Under such an attack an honest scan competes with the crowd's, and usually loses. One scan has no bound but the keys that are locked in its range.

**Two smaller holes** showed on the way. What it cost to queue a part was left on the meter, for whoever was judged next to pay. And a liar could have a waiting part
judged again in every tick, by asking for its vote.
