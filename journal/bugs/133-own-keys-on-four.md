# 133. Four slow replicas refuse calls on a member's own keys

**Fixed** by [one large quota](../one-quota.md). Nothing is lost or wrong: the call fails with no effect. But D2 promises that it is saved.

**How it showed.** An independent check ran 8 clusters on 32 cores. Among 270,741 calls, 26 on keys of their own failed
beside a quorum, most of them while only four replicas worked: one lied, and one was out or rejoining. Fifteen were told
that the member had "used up its budget", and most of the rest that more was being asked than can be served. None of them
was stored, and each ended within 3.2 s. When each cluster had 8 cores, none failed; with other seeds, one of 275,049 did.
With 7 cores each, 14 of 295,299 were told the same. Eight of those were in a run with no fault and no liar, whose replicas waited for a core 3.2 times as long as they ran.

**Cause.** The member's [window](../../docs/internals/stalls.md#the-quota) for the *other* shard is full. All 15 named two
shards. Replicas that logged each throttled vote showed the same for every one: 1,189 in the simulator, and 2,829 of the
busiest member's on real processes, where the check's run was repeated on 3 cores. No other budget cast one.

There are two parts to it.

- **The budget is small where decisions are slow.** A transaction on *k* shards holds its slots for some time *H*, and
  earns 1/*k* of a slot for a second. So once *H* is over 1/*k* s, a window carries at most 4 / (*H* − 1/*k*) a second,
  however idle the shards are. In the test *H* is 0.7 s, and the window carries 15 of the 25 calls a second. On real
  processes *H* was 0.2 to 0.6 s, but the member's other calls were contended: over half of its attempts aborted, and a
  quarter of its commits were first heard of from a replica. Neither earns anything. To refuse the excess is what a window is for.
- **Past the budget, far more than the excess is refused.** That is a defect. The line grows until its head is about to
  give up. Each replica ends that wait by its own round trip, so a part gets its slots at some and an abort vote at others.
  It aborts, and earns nothing. The window falls to its floor, and stays there for as long as the load lasts.

| calls a second, for 40 s | saved by five replicas | by four |
|---|---|---|
| 15 | | all |
| 17 | | 34% |
| 20 | all | 25% |
| 25 | 32% | 20% |
| 25, on one shard | | all |

So four replicas only lower the threshold. The test's five are past it too, and get through because its load ends after 10 s.
Its member tries again at once and never sends less. A real client does send less, but on the real processes the window
stayed at its floor too, with about 60 parts in line.

The refusals for overload are the client's own: the call stood in line for [its concurrency
limit](../../docs/internals/overload.md#reports-and-windows) until it was shed, or had too little time left. A throttled attempt lowers that limit in
every shard that it names, so calls on one shard suffer too. But those cores were also truly overloaded, and the two were not told apart.

**Failed attempts.** The figures are calls saved of the test's 250, where the code saves 143.

| attempt | saved | why it was not kept |
|---|---|---|
| Credit lasts 16 round trips, if that is over a second | 250 | It gives a crowd as much. One that deserts its windows over links of 100 to 220 ms kept the newest seal 11.2 s old, against [7.4 s](138-seals-over-slow-links.md). And it changes nothing below 62 ms, where much of the real trouble was |
| A floor of 8 for other shards | 250 | It only moves the threshold: at 50 a second, 43% are saved. [The sum](../../docs/internals/stalls.md#the-sum) becomes 98,136, and a seal's age 5.5 s |
| Any commit earns credit, whoever announces it | 193 | It fails still, and stallers earn by what finishers commit for them |
| All waits that began in one second end together, so that replicas give up the same parts | 182 | It fails still, and lengthens waits that the bound on a key rests on |
| The last two together | | Over 40 s they save 79% in place of 20%, at both of those prices |
| The newest part in line goes first | 18 | Replicas then seat different parts from the start |

The first three were also run once each on real processes. Calls failed in all of them, on a machine whose load varied too
much to compare the counts. What a member may have under way is what a hostile one may desert, so the budget cannot grow
unless clearing gets faster.

**Test.** `calls_on_a_members_own_keys_are_saved_by_four_slow_replicas_as_by_five` was expected to fail. No test shows the
refusals for overload.

**Under shard verdicts.** A commit takes three hops, so on the test's links *H* is under 1/*k*, and the window grows with the load. The test
passes. Over 40 s, five replicas and four saved 100% (to the nearest percent) at each of 15, 17, 20, 25, 30, 35, 50 and 100 calls a second. The windows are unchanged, so
where a commit on *k* shards takes over 1/*k* s, the budget and the cliff past it are still there. Of 250 calls, with four replicas working in one shard:

| shards | round trip | calls a second | not saved | all are saved at |
|---|---|---|---|---|
| 2 | 360 ms | 25 | 0 | |
| 2 | 460 ms | 25 | 96 | 6 a second |
| 3 | 360 ms | 25 | 89 | 6 |
| 4 | 260 ms | 25 | 21 | 10 |
| 4 | 180 ms | 100 | 29 | 50 |

Their last attempts were told that their epoch had closed, or no reason, and none that it was throttled. `so_are_calls_on_four_shards_at_a_round_trip_of_260_ms` was expected to fail.

**Fix.** Windows, and the wait for a slot, are gone. That test passes, and so does `one_member_can_send_2000_a_second_to_four_replicas_at_a_round_trip_of_70_ms`.
