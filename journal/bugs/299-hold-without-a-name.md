# 299. A hold whose name is unknown cannot be released

**Open.** The fix of [bug 219](219-recovery-undid-an-erasure.md) caused it, and an independent check found it. The
ledger has only a hold's digest, so one that a thief has placed stays in force. `forget --including coverage` is then
refused, since it cannot find that enrolment to keep.

To drop such holds was tried first, and destroyed a member's own held claims, which is worse. The cure is a way to
release a hold by its digest.

**Test,** expected to fail: `a_thiefs_hold_stops_no_erasure_of_enrolments`.
