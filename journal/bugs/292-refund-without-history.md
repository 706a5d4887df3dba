# 292. A second refund by other software reports the first again

**Open,** in part. Found by us, as a cost of the fix of [bug 189](189-refund-in-no-835.md).

**How it shows.** A claim is paid $1,000, and an 835 reports a refund of $400. The hospital's own software, which writes
the record itself, refunds $100 more. The next 835 takes off $500. The ledger, and one 835 for both periods, are right.

**Cause.** No rule makes a refund keep the history in its body. That is also gone if the last refund had a note, which
has been erased.

**Fix.** An 835 also reads the records that refunds leave in `refunded`. So it is right unless the earlier refund left
none either.

**What is left** cannot be known from the ledger: one bare refund of $500 leaves the same records as two. Only a rule that
demands the trace would help, and that would deny every refund by a program that follows the manual of 445b97c2. The 835
that is wrong is that of the hospital whose software wrote the refunds.

**Test.** `a_second_refund_that_keeps_no_history_does_not_report_the_first_again`, and
`nor_does_it_if_the_first_has_left_no_trace`, which is expected to fail.
