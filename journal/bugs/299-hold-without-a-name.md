# 299. A hold whose name was unknown could not be released

The fix of [bug 219](219-recovery-undid-an-erasure.md) caused it, and an independent check found it. The ledger has only
a hold's digest, so one that a thief had placed stayed in force, and `forget --including coverage` was refused for good.

**Fix.** `keys release --unnamed` tries each such digest on the members and on the patients of the member's claims. One
that fits has its name again, and stays. The rest end, so no claim loses a hold that way.

To drop them all unasked was tried first, and destroyed a member's own held claims.

**Test.** `a_thiefs_hold_stops_no_erasure_of_enrolments`, and a step of `keyrings::drawn`.
