# 302. A mirror silently lacks the receipts of earlier refunds that an older client made

**Open.** It is what is left of [bug 261](261-unlisted-receipts.md).

**How it showed.** In an independent check of that fix, a hospital on 445b97c2 made three refunds. Both parties' new
mirrors were complete, and listed one.

**Cause.** No rule requires a refund's row in `refunded`, and the mirror cannot tell that one is missing. Such a rule
would need an amendment, and would shut out older clients. It would also close [bug 292](292-refund-without-history.md).

**Test.** `refunds_that_leave_no_trace_have_receipts_or_are_listed_as_missed` is expected to fail.
