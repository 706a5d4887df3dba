# 78. The check of the promises failed beside other work

**How it showed.** On a busy machine, which stalled for 4.7 s in all, `ledgerline-promises` broke its two promises on time,
37 and 12 times. The calls that it printed were all refused while one replica of each shard was paused.

**Cause.** The check was right, and is unchanged. That run's record was not kept, but two ways were found to make it fail so.

1. Where replicas waited for a core 9 times as long as they ran, 40 calls were refused, most as overloaded, while other
   members saved on the same shards. That is [bug 66](66-shed-after-outage.md).
2. The other five replicas were stopped twice for 0.9 s during the pause, as a slow disk would stop them. That is too short
   for the check to excuse. They lose their leases, and answer "not ready" for a moment. A read asks again only when its timer
   runs out, which by then takes up to a second, and after one slow commit a call of 3 s stops trying at 1.2 s. So 12 calls
   were refused before the fix of bug 66, and 21 after it, some when the shard had been saving again for over half a second.

**Fix.** A read that two replicas call "not ready" is asked again within 100 ms, which left 6 refused. A call waits for such
a shard as for one with no quorum, and the slow commits of the outage do not cut that wait short. Two runs then had 3 refused
and none. Those three were contended calls that met the second stop, and had used the 1.8 s in which a call of 3 s may be
sent. So stops of nearly a second can still fail the check.

**Found by an independent check.** On two busy cores the same stops had 22 calls refused, most of them in line for a slot. With the
limits mended, as bug 66 tells, and with commits asking again as soon as reads do, 6 were.

**Those six** had met the second stop. A call of 3 s stopped trying at 1.2 s after one slow commit, on a forecast that the next would be slow
too. The system was wrong: the shard had its quorum and was quick again, and most of the call's time was left.

**The last fix.** The forecast no longer ends a call's first 2 s, or 60% if that is less. A call that is ready later than the forecast allows asks
its shards, and is sent once they answer within 200 ms. So in a real overload it is still refused. Nothing changes for calls of 5 s.

With one replica paused and six stops of 0.9 s, 128 of 3,300 calls that work for 350 ms were refused before, and none after. The check of the
promises, with two such stops in each pause, kept both promises on time in two runs. It also did so in one run before this change.

**What failed.** At first contended calls got the same time. Five of them were sent late, waited for their keys, met the next stop, and
ended as unknown. So a call that has met a conflict, or waited for a key, gets none of it, and ends as a conflict as before.

**Found by a second check.** The question waited for a fifth answer until that was overdue, which after a stall is longer than 200 ms. So with two
replicas paused, 70 of the 3,300 calls were still refused. Four answers now do when its time runs out:
`four_answers_do_if_the_time_runs_out_before_a_fifth_is_overdue`.

**What is left.** A call that a stall has made late, and that is sent just as the next begins, ends as unknown where it was refused.

**Test.** `a_call_of_three_seconds_outlasts_a_stall_that_follows_another` and the two that follow it, the slow
`calls_of_three_seconds_outlast_stalls_that_follow_each_other`, `a_read_that_met_a_stalled_shard_is_asked_again_soon_after_the_shard_is_back`, and
`slow_attempts_do_not_cut_short_the_wait_for_a_shard_that_is_not_ready`.

**Cost.** While replicas are not ready, each waiting read or commit asks them ten times a second. A call that has waited for them may
be sent later, and so more easily end as unknown.
