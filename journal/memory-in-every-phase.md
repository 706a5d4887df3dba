# Memory in every phase

**The problem.** Limits on memory were written for a replica that serves. Independent checks found that one which is starting, or whose reads wait, had none:
bugs [920](bugs/920-rejoin-keeps-all-history.md) to [927](bugs/927-debits-grow-in-a-hold-up.md). A start skipped whatever goes by the clock, since it cannot trust its own,
and both of the things that free memory go by the clock.

**The rule.** A start does the same upkeep as a running replica, by a time that others vouch for.

| upkeep | a running replica goes by | one that is starting goes by |
|---|---|---|
| moving the watermark | the shard's clock, and two peers' watermarks | two peers' watermarks |
| closing epochs, and so spilling | the shard's clock, under a lease | the latest transaction that had a quorum |

**Options that we did not take.** None of these was built, so they have no numbers.

| option | why not |
|---|---|
| Move the watermark by the starter's own clock | One that is behind would note a watermark too soon, and could then vouch for a lost row. One that is ahead could take a time that only the liar has named, for good |
| Spill epochs that are not closed | A spilled commit's reads hold no lock. The fence would cover that, but checks and hand-overs also assume that all that is spilled is closed |
| Slow the applying of epochs when recent writes fill their room | It bounds neither a copy nor the opening of a store, and a small replica would fall behind its peers |
| Count the other half's rows towards a page | Replicas sweep at their own pace, so they would cut pages differently |
| Derive old index rows as each epoch is applied | They would be over half of all that is kept, on the main job's path |
| Look only under a feed's prefix, whoever may read it | Its time and cost would show whether another member has written there |
| Decode whole epochs for feeds | An epoch has no bound that is small. A slice has, is in order already, and lets a capped page make progress |

**A wrong guess.** We first meant only to let errands expire by time. That bounds what their views hold by the rate of writing, which has no limit, so they expire by bytes written too.

**What is not done.** No test adds all the limits up against `--memory-mib`. With the least of each they come to more than the 1,804 MiB that the test of a hostile crowd measures, and that test fills only some of them.
