# 292. A second refund by other software reported the first again

Found by us, as a cost of the fix of [bug
189](189-refund-in-no-835.md).

**How it showed.** A claim is paid $1,000, and an 835 reports a refund of $400. The hospital's own software, which writes
the record itself, refunds $100 more. The next 835 took off $500. The ledger, and one 835 for both periods, were right.

**Cause.** No rule makes a refund keep the history in its body, or leave a record in `refunded`. So one bare refund of
$500 leaves the same records as two.

**Fix.** An 835 reads the records in `refunded`. If it finds a refund that has left none, its writer notes that refund's
time and total in its own `request` table. A refund is forgotten only if none of that member's 835s has seen it, so they
add up.

**Wrong at first.** The note was in `filed`, to stay in the patient's region, so an older charter had none. But it names no
patient, and the shards of the two accounts, which are in no region, have seen both figures.

**Cost.** An 835 takes one small transaction for each refunded claim. If only one party wrote an 835 between two bare
refunds, their next ones differ, though each party's are right in sum.

**What else was considered.** A rule that demands the trace would deny every refund by a program that follows the manual
of 445b97c2. Letting the insurer write `refunded` would let it falsify the hospital's 835, or block a refund.

**Test.** `a_second_refund_that_keeps_no_history_does_not_report_the_first_again` and the two after it.
