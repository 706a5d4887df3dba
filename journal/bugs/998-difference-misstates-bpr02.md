# 998. The 835 after a reload said that a partly refunded payment was $0

**How it showed.** An independent check of the operator's tools paid $1,200, refunded $20, reloaded and ran `x12 remit
--posted`.

**Cause.** The payment cancelled against its refund's reversal, though neither had been posted. Likewise a lost refund
counted its claim's payment a second time.

**Fix.** A payment or denial that no posted 835 has is always advised. A claim whose refund was lost is advised again as
a correction, which `PLB` offsets.

**Cost.** A claim whose void was lost still counts in `BPR02` again. The posted files do not tell it from a lost payment
that has been made anew.

**Test.** `a_difference_counts_a_payment_as_paid_only_if_no_posted_835_has` and
`a_lost_payment_that_is_made_again_is_remitted_once`.
