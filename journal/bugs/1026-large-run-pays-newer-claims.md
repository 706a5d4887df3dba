# 1026. A large run at the credit limit paid newer claims before the oldest

**How it showed.** An independent check of a large insurer's work approved an old claim after 100,000 newer ones. The
run skipped it.

**Cause.** Claims are listed by approval, and each sweep, or each HTTP request, sorted only its own by submission.

**Fix.** A sweep adds up what the rest of the listing owes. If not all fits, it reads the times of those claims, and
leaves room for the older ones. To sort all claims in memory was rejected, since an HTTP request must take only its own,
and keeps no state.

**Cost.** A run of several sweeps reads each later ruling once more. At the limit each sweep that can pay reads ahead
again, and holds 32 bytes for each older claim. If a claim for which room was left then fails to be paid, a newer one of
its own sweep may get that room.

**Test.** `a_run_leaves_room_for_older_claims_that_it_has_not_reached`.
