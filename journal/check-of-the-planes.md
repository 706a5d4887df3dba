# An independent check of the replica's threads

The checker wrote none of [intake](intake.md), [the sealer](sealer.md), [the readers](readers.md), [families](families.md)
or Harbor's two guessed reads. It found no wrong vote, answer or seal, and no leak. It found two ways to refuse service.

| bug | what it was |
|---|---|
| [510](bugs/510-crowd-holds-the-readers.md) | A crowd could keep the readers from other members for good |
| [511](bugs/511-refused-after-a-partition.md) | For a second after a partition, calls with a short timeout were refused as overloaded |

## What was read, and why it holds

| suspicion | why not |
|---|---|
| A load fills in an old row after a write | A load signs in under its piece's lock, and only while the cache is not ahead of the store. A write or a clearing strikes it out |
| A word is used after the store has moved | It has the store's progress from before its first read. Copies void it, and memory has every later write or says that it has forgotten |
| The sealer reads rows that something else is writing | A stride begins once the store has the last. Applying cancels a catch-up, and a sweep deletes only the other half's keys |
| A reader jumps a gap that its snapshot lacks | A gap holds only from the number of its survey on, and joining two only raises that |
| A root or a batch was verified under an older charter | Roots are cached by when their key was seated, and batches by the chain's version. A change of version also ends the threads, and drops what they screened |
| A retired or frozen key is heard on another lane | Every lane is governed before the next step. A read or a check that has waited has its right checked again |
| Mail leaves before its sync | Only a `Durable` gives signed mail, and the log's thread posts it |
| A store error on another thread passes for an absent row | The failure is set before the read returns, and every tick ends by asking for it |
| A job's panic, or a thread that ends | The panic is raised on the voter. Any lane's end closes all trays. A start waits for the last one's jobs |
| A wrong guess of Harbor's decides an error | A failed attempt confirms its guesses with its reads, and only a first attempt guesses |

## From outside

A replica takes its threads only when it is busy, so a throwaway build forced the races. It had its threads on for 3.7 s of
every 4, and a cache of about 100 KB. One in four of the readers' loads slept for 3 ms between the store and the cache, and one
in 256 for 150 ms. All runs were on 4 cores of an overloaded machine, once each, so their times mean little.

| benchmark | faults | saved | violations |
|---|---|---|---|
| Harbor, 1 shard, a mixed liar, 6% hostile | 19: kill, wipe, rollback, corrupt, restart-all | 26,170 of 26,914 | 0 |
| Harbor, 2 shards, stale liars | A split, and three amendments | 11,944 of 12,046 | 0 |
| `warm-stalls`, a liar that equivocates | 12: kill, pause, partition, wipe, rollback | 23,922 of 23,922 | 0 |
| `read-mostly`, 2 shards, forgers | 9: a split, wipe, restart-all | 9,097 of 9,144 | 0 |

[The check of the promises](../testkit/promises/README.md) made 29,303 calls on that build, with scans, feeds and every fault. It
found every promise kept but the two of bug 511.

**The upgrade.** a272ed92 founded two shards, and loaded them with Harbor while both releases' shells wrote. Every seat was
moved to this release, two of them after `kill -9`, and one went back and forth. Then came the amendment, more of the old
Harbor, `claim upgrade`, `keys rotate`, and level 3 under this release's Harbor. All three audits were clean, the replicas
agreed on every seal, and each of the shells' 461 saved writes was there. The old shell worked until level 3, and then said why
it could not. The old Harbor had 5 of 1,755 calls end as unavailable in the run with the amendment, which shared its cores with
another cluster. That was not traced. A run on the throwaway build, without the amendment, saved every call.

**Not checked:** a store larger than memory, spills on real processes, more than two lanes for members, and old clients on the
rows that the new Harbor writes.
