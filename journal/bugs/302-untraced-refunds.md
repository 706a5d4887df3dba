# 302. A mirror silently lacked the receipts of earlier refunds that an older client made

**Open,** and no fix is possible: the mirror now says so, but cannot get them. It is what is left of [bug
261](261-unlisted-receipts.md).

**How it showed.** In an independent check of that fix, a hospital on 445b97c2 made three refunds. Both parties' new
mirrors were complete, and listed one.

**Cause.** No rule requires a refund's row in `refunded`.

**Fix.** If a claim has a refund with no such row, `ledgerline receipts` has one more line for it, which says `unknown`.

**Why no more is possible.** A receipt is asked for by its transaction's stamp. A record keeps only its last writer's,
and so does a slice of history. A feed gives none for a record that can change, and names it once in each epoch. So three
bare refunds of a cent in one epoch leave just what one of three cents does, and no one can even count them.

**What else was considered.** A rule that requires the row would deny every refund by a program that follows the manual
of 445b97c2. A row in `missed_receipts` would raise an alarm for each single refund by such a program, whose receipt is kept.

**Test.** `it_says_that_refunds_which_leave_no_trace_are_unknown`.
`refunds_that_leave_no_trace_have_receipts_or_are_listed_as_missed` is expected to fail.
