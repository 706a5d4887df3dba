# 286. Two replicas that are not ready can keep a busy balance from being read

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core cut two replicas off from their peers, but not from members. At a
round trip of 30 ms, 20 of 90 reads of a busy balance failed. With the two dead, none did.

**Cause.** `Share::conclude` gives a check up at two refusals, although four replicas can still clear it. The vote that
follows passes a busy counter only by luck.

**Test.** `two_replicas_that_are_not_ready_do_not_end_a_check_that_four_can_clear` is expected to fail.
