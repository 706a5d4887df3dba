# 137. An overload leaves a few outcomes unknown

**Open in part.** Three causes are fixed. Nothing is lost or wrong, and the outcome can be asked for later. But D18 promises that overload leaves none unknown.

**How it showed.** On 32 idle cores, `ledgerline bench --rate 10000 --seconds 15 --liars mixed --hostile-percent 6` saves about 70%. In 4 of 8 runs it left 1 to 3 of
150,000 outcomes unknown, at b432ee3 and at 0299517 alike. We had authors print when each vote came, in smaller runs on a busy machine. Those showed two causes.

**The first cause.** A replica that holds a part back for a full window says nothing, and under load it may do so for seconds. The author ends that wait with a `Withdraw` when half of its time has gone.
But since [bug 95](95-overload-that-feeds-itself.md), a second of silence also makes the shard *behind*, and nothing is asked again of a replica until it has answered a probe. The withdrawal was
dropped as such a repeat, and the next try came a second later. An attempt that is sent at the last moment of an overload has 2.5 s. So it withdrew at 1.25 s, just as the probe was under way, and then at 2.25 s, too late for an abort.

**Fix.** An author's first withdrawal is always sent. Later ones are repeats, as before. It is still due when half of the time has gone.

**Test.** `a_part_that_is_held_back_in_silence_is_withdrawn_in_time_for_an_outcome`, in `commit/tests/session/sounding.rs`. Bug 95's test that a shard which is behind is sent nothing again
now expects exactly one withdrawal at each replica, at that time, and still nothing else. An independent check added `a_withdrawal_is_repeated_once_the_shard_has_caught_up`,
and ran bug 95's slow test once with the fix and once without. Both passed.

**Cost.** One more small message for each attempt, at a replica that is behind. And a part that is still waiting there at half time is now aborted, as it is in any other shard.
It used to wait on for a second or more, and might have committed. We have not measured how many did.

**What is left.** The time that is [kept for an outcome](../unknown-outcomes.md) is a forecast, and is at most 2.5 s. Beside a liar nearly every commit takes a second round, and where each round takes over a second, that is too little.
`an_attempt_is_sent_only_with_as_much_time_as_the_last_one_needed` is expected to fail. It shows only that limit, and no unknown outcome, so making it pass would not close this bug.
We did not lift the limit: a longer reserve refuses calls that could be served after any slow commit, which
was [bug 66](66-shed-after-outage.md) and [bug 78](78-refused-after-a-stall.md). Nor would it help an attempt whose replicas slow down after it is sent.

These are nine alternating runs of `--shards 4 --members 85 --rate 2400 --seconds 20`, with the same liars and hostile members, on 8 cores of a machine with three to five times the work that it has cores for.

| | runs with an unknown outcome | unknown, of about 432,000 |
|---|---|---|
| before | 5 | 405 |
| after | 2 | 4 |

**That is no measure of the fix.** The other work varied, so that a run saved from 12,000 calls to 37,000, and 388 of the 405 came in two runs in which it starved the replicas. The four that were left had been sent with 1.8 to 3 s, and were waiting for
their second round. The runs on an idle machine have not been repeated, so we do not know which cause they met.

An independent check ran `bench --shards 1 --rate 8000 --seconds 30 --liars mixed --faults corrupt` once at 6afe86e, with the fix, on 30 nearly idle cores. Of 239,823 calls, 21,571 ended as unavailable and 1 as unknown.
Without the damage all were saved. We take that for this bug, but have not traced it.

**With [a permit for each request](../permits-for-requests.md).** The reserve is gone, and with it the test that was expected to fail. Six overloads on 4 cores left no outcome unknown. The runs on 32 cores and with damaged disks have not been repeated.

**On separate machines** an overload left 390 of 720,000 unknown, and far more with a longer queue of commits. [Two shards](../two-shards.md#overload-a-failure-and-a-rebuild) has the runs.

**Traced, and still open.** Another run collapsed, and left 34,259 unknown. Parts that some replicas refuse for quota end only by timers, finishers pile up behind them, and the timers grow to 6 s.
[What feeds an overload](../feeding-an-overload.md) has the trace, five changes that did not cure it, and what to try next.

**Two more causes, fixed.** Each has a test in the simulator that fails without its fix.

- Among 340 members each has one call under way, so every replica seemed silent to it, and got each overdue part again. A part is now sent again only to a replica that lacks it.
  `three_times_the_rate_that_holds_leaves_nothing_unknown_among_340_members` was expected to fail, and passes.
- A part that was refused for quota ended only after a wait of the replicas. Its author now withdraws it as soon as the grace is over and the rest seem to be no quorum.
  The test is `parts_that_are_refused_for_quota_end_without_a_wait_of_the_replicas`. The cost is that such a part is aborted, where it might have been fetched and admitted later.

**What is still open.** We could not make real processes on one machine collapse, so neither fix is shown to cure that. Two of ten surges left 1 and 4 outcomes unknown, which we did not trace.
[What feeds an overload](../feeding-an-overload.md#on-cores-of-their-own) has the runs. No test shows what is left.

`nor_does_it_with_other_seeds` is expected to fail: some seeds of an uneven overload still leave an outcome unknown.

**The collapse is reproduced, and eased.** With a sixteenth of the earned and shared quota, real processes on one machine collapse in every run, and stay so after the surge.
A part that is over its quota now [waits in a backlog](../queueing.md), so that all replicas admit the same parts. In the simulator that ends the collapse: `calls/tight_quotas.rs` saves 301 calls a second
where it saved 66. **On real processes it does not.** They save 54 to 58% of the run's calls where they saved 41%, and are not back to normal 16 s after the surge. None of the twelve runs, before or after, left an outcome unknown.
No test shows the collapse that is left.

`nor_does_it_with_other_seeds` is still expected to fail. Its figures are the same with the backlog and without, so the quota is not its cause.

**With [reports and one window](../reports-and-one-window.md)** the collapse at a sixteenth of the quota is gone: the worst second of a surge saves 5,200 or more, where it saved 1,300.
**Unknown outcomes are not.** Three of nine surges of two shards at the whole quota left 1, 3 and 9 unknown, each of about 290,000 calls. We did not trace them.

**The simulator's unknowns, traced.** Of seeds 0 to 31 of the uneven overload, three leave one outcome unknown each. In all three, only four replicas work, the part is lost on its way to one of them,
and the other three vote at once. No one tells the fourth for 0.8 to 1 s, because the waits have stretched with the queues. It then fetches the part, but about as the others' patience ends.
The replicas go on to a later round only after another such wait, and the outcome comes 0.3 s after the call has ended. The call had been sent with 2.5 to 3 s left. This is not fixed.
What to try is to offer the part after an unstretched grace where exactly one more vote would make a quorum, and to check that against [late messages](../late-messages.md).

Thirty seeds were too few to be sure of showing this: after one shift of the simulator's dice, none did. So the expected failure is now `nor_does_one_whose_replicas_slow_down_tenfold`, in which a part takes
40 ms in the slow seconds, and not 10. Three of its first four seeds fail, with 1, 2 and 5 unknown. At 20 ms none of four did, nor of eight in which the fourth replica loses a quarter of the parts or more.
`an_overload_that_stretches_the_replicas_waits_leaves_nothing_unknown` is unchanged. Its two seeds pass, but the bug can strike them too.

**On [96 machines](../ninety-six-machines.md#the-last-fleet)** an overload left 472 of 7.2 million unknown, and 19,157 when each shard also lost a replica.
