# The hottest record is the fleet's ceiling

**How we knew.** Our first run of [16 shards across machines](earlier-fleets.md#sixteen-shards-on-24-vms) saved all but 0.2% of 20,000 a second, with half of the cores idle. At 14,000 it still
lost 0.104%, where 0.1% is allowed. Nothing was shed, and nothing ended as unknown: the losses were conflicts, and the payments that they orphaned. On one saturated machine the same begins at about 20,000.

**A wrong guess.** p50 was 70 ms at either rate, just as on a full machine, so we suspected that stolen time had set off [the cadence](cadence.md). It had not: replicas synced 230 to 1,330 times a second.
A bare datagram took 4 to 14 ms there and back at the median, and 11 to 27 at p90. A commit waits for the slowest of five, twice.

**The arithmetic.** Patients follow Zipf 0.7, which is what gives 1% of them 24% of the claims. So the first has 0.5%, and 0.175% of all transactions update that patient's deductible. We did not trace the losses to
that key, but it is the only explanation that we have, and it fits: at 45 ms for two round trips it serves 22 a second, and 14,000 a second bring it 25. As a control, 3 shards with round trips of 40 ms were offered
10,000 a second. With a million patients 620 ended as conflicts, in a run that also shed 2,836 during a slow spell. With twenty million, none did in five runs.

| a request and its synced answer | updates a second, on the slow path | the rate at which the first patient's queue grows for good |
|---|---|---|
| 22 ms, as on those VMs | 23 | 13,000 |
| 10 ms | 50 | 29,000 |
| 4.8 ms | 105 | 60,000 |

A rate can hold somewhat beyond that, since 0.1% may be lost. **This is a hole in the design**, or at least in its target: with round trips of 2 ms, a sync of 1 ms and one tick's wait, 60,000 a second has no margin.

**Options.** None was built then. The fourth [has been since](batches.md), for calls that ask for it.

| | why not |
|---|---|
| Read the prepared value, and send the next update early | The replicas would still hold it until the first is decided. Today it already arrives with that outcome. |
| Vote on it early too, on condition that the first commits | One round trip for each update, in place of two. But votes would no longer be final by themselves, which sealing, finishing and the hand-over all rest on. |
| Treat 5 commit votes as final for the next reader | They are not: the liar and the sixth replica can still justify an abort. |
| Merge a client's queue into one transaction | No ceiling at all. But a closure would read a value that is never stored, and its proof would show another's write. |
| Leave a deductible that is used up unwritten | It would end the problem for Harbor, and a real insurer should do it. The workload says that every adjudication updates it, so here it would be cheating. |
| Adjudicate one patient's waiting claims in one transaction | The same: right for an application, and not the benchmark's transaction. |
