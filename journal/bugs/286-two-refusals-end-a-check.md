# 286. Two replicas that were not ready could keep a busy balance from being read

**How it showed.** An independent check of the core cut two replicas off from their peers, but not from members. At a
round trip of 30 ms, 20 of 90 reads of a busy balance failed. With the two dead, none did.

**Cause.** `Share::conclude` gives a check up at two refusals, although four replicas can still clear it. The vote that
follows passes a busy counter only by luck.

**Fix.** It takes three refusals, which leave no quorum. Beside two refusals and a dead replica, a check now waits for
its usual patience before the vote.

**Test.** `two_replicas_that_are_not_ready_do_not_end_a_check_that_four_can_clear`.
