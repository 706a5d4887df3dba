# A permit for each request, and one record for each replica

## The problem

[The concurrency limit](concurrency-limit.md) had grown to 906 lines. An *attempt* held slots from its first read to its outcome, and so through its own closure. That called for
slots that lapse, which let work into a shard that answered none of it, which called for [soundings](bugs/95-overload-that-feeds-itself.md). A forecast of the time to keep for an outcome
refused calls after every stall, which called for a probe to overrule it. All of it read the real clock, so the simulator ran none of it.

## The design

A permit is now for one *request*, and the driver holds it. [The rules](../docs/internals/overload.md#reports-and-windows) are in the manual.

| was | is | what judged it |
|---|---|---|
| a limit for each shard, one for all, and one for bulk in each shard | one for each shard, weighted by bytes | the bulk load beside a crowd, below. Bug 104's starved attempt now has its turn |
| slots lapse after 1 s | gone: a closure holds nothing | `transactions_that_are_slow_in_their_closures_do_not_shut_each_other_out` |
| new calls are owed a turn every 100 ms | gone | `retries_that_keep_coming_do_not_keep_a_new_call_in_line` |
| a reserve of up to 2.5 s that fades, and a probe for calm | a commit needs as long as its shard's latest answer took, if that was in the last second | `calls_of_three_seconds_outlast_stalls_that_follow_each_other`, and the overloads below |
| soundings, and no repeats while behind | a shard that answers nothing for 1 s has a limit of 2 | `a_shard_recovers_by_itself_once_its_replicas_are_no_longer_starved` |
| a score of lapses, with one ack owed at a time | silent, if it says nothing between two commits | `a_replica_whose_acks_stay_away_is_still_sent_its_parts_but_is_not_asked_to_read` |
| the error is that of the last attempt | it is whatever took most of the call's time | `a_call_blames_what_took_most_of_its_time_and_not_what_came_last` |

The slow tests that are named here passed in one run each, on 4 cores. The client's mechanisms went in one rewrite, and the last two in a second, so none was judged alone.

**Kept without trying to do without:** begun calls first, callers' turns, the back-off, strikes, probes, hedging, and the suspicion of bad MACs and signatures. Each has a test of its attack.

## Overload

On 4 cores of a busy machine, with `--liars mixed --hostile-percent 6`. No run left an outcome unknown. The last column is what the same set-up saved in full, with a p99 of 250 to 450 ms.

| | offered | saved a second | in full |
|---|---|---|---|
| before, 2 shards and 48 members, 12 s | 7,000 | 2,808 | |
| the new limit, beside the same replicas but for faster verification | 7,000 | 2,666 | |
| at 4b9363ea, 20 s | 7,500 | 3,458 | 2,500 |
| 4 shards and 340 members, 12 s, a target of 150 ms | 3,600 | 1,775 and 1,317 | 1,200 |
| the same, 300 ms | 3,600 | 1,041 and 1,469 | 1,200 |

**The target is not settled.** At 1,200 a second the median was 142 and 105 ms with 150, and 88 and 87 with 300, by turns. One more run with 150, which also counted messages, shed 1.2%.
So where every core is full, the limit may hold back the large members too soon. But with 300 the simulated overload of 60 members is not over within 5 s, so 150 stays.

In the simulator, replicas serve 250 parts a second, and 600 are offered for 20 s. About 260 a second are saved, counting those that end later, and none is unknown.

**Our wrong guess** was that a shard's distance could drift up at 5 ms a second as before. Over 20 s the queue then became distance: the median grew from 470 to 900 ms, and 5 s after the
end a call still took 313 ms. Drifting only at a limit of 1 gave 68 ms, but by reasoning would leave a limit near 1 for good after a route had grown longer. Dividing the drift by the limit gave 173 ms,
and then 314 beside later replicas, which failed the test. Dividing by its square, at 5.7 ms a second, gave 98 to 312 ms over nine seeds. So the drift was not the main cause: the lines held 2 s of
calls when the overload ended, and those took all the spare capacity. A new call now waits half as long while its shard is shedding, which gives 47 to 98 ms over 13 seeds. The runs on real processes
above were made before that.

**The bulk load** of 100 calls of 500 KB beside a flood now goes one at a time, each in 1.3 to 2.4 s. On 4 cores its test fails before it counts them, since another member pauses for 1.1 to 1.5 s.
With that assertion taken out for the occasion, one run of seven left one outcome unknown. Its cause was not seen.

## Tests

| | |
|---|---|
| died with the mechanism | 11 of the 13 in `sounding.rs`. In the client: those of lapses, the floor of 8, the reserve, the calm probe, standing in line again, and small attempts passing bulky ones |
| restaged | The rest of those, in `lagging.rs`, `control/limit/tests.rs`, `gate.rs` and `retry.rs`. `a_call_with_less_time_than_commits_have_lately_taken_is_not_sent` now pauses the replicas, where it used to poll late |
| expected to fail, and now pass in a new form | bug 104's attempt in two busy shards, and bug 137's time for an outcome |

`nor_do_they_keep_it_out_for_longer_at_a_round_trip_of_150_ms` failed once without soundings, and passed again after an unrelated change. It rests on its seed: the write took over 2 s in 5 of 128 seeds
with soundings and in 5 of 64 without, with a median of 1.69 s and a worst of 2.7 s in both. In 64 of those runs an idle shard was taken to be behind 3,330 times.

## What is left

- A shard whose round trip suddenly grows by over 150 ms is taken to be overloaded, for tens of seconds. It was so before, from 100 ms.
- A small request now waits behind its own client's large ones.
- An author does not withdraw at once when it is throttled. The abort comes with the end of the grace.

## Blaming the longest loss went too far

One run of `ledgerline-promises`, with other work on the machine, refused 1 of 13,416 contended calls as timed out, though its shard had four replicas. It was a debit that raced five others for one credit line, and it ended
exactly at its deadline for sending, after more than one attempt. By our reading, its last attempt waited behind those rivals, and all that time was counted as an outage. The code before had called this a conflict.
**It was [mended later](needless-refusals.md).** 0f2fce99 counted neither the deadline nor an unexplained abort against the replicas, once a call had lost a race. That broke a test of batches, so it was reverted.
