# 149. A call that runs out of time could name the wrong cause

The call has had no effect either way, and both errors say that it is safe to try again.

**How it showed.** In [a check of the promises](../promise-runs.md#the-failure), a lone read ended as a conflict after 4
s in which every replica had restarted. In another, a contended debit ended as timed out, which failed the check.

**Cause.** `Retry::after` blamed the latest setback that said anything, however little of the time that took. So one
lost race after a long outage made a conflict.

**Fix.** A call adds up the time for which it has had no quorum, and blames that if it is over three quarters of the
whole. With a half, a call that has lost races for a full second after an outage of two would not be a conflict.

**The debit** is no wrong answer: the client said all that it could know. Its slowness belongs to
[bug 171](171-delay-taken-for-a-queue.md).

We met the debit again in one of three runs that shared four cores, in which replicas waited for a core 11 times as long
as they ran. Two of 2,901 debits beside a quorum timed out, both while only four replicas worked, after one and two
attempts. There a single no vote aborts a part, and a client believes no reason that only one replica gives. So a true
race can leave no evidence, and if the machine is too slow for more attempts, the call has timed out for all that the
client can know. We infer this from the record of calls, which has no votes. Another guess, which we have not ruled out,
is that `begin_round` waited out its deadline for a snapshot that too few replicas held.

**Test.** `one_that_has_spent_most_of_its_time_in_an_outage_blames_that`.
