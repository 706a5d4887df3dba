# 179. A secondary plan's payment stands after the primary claim is corrected

**Open.** **Found by.** An earlier check, and shown again by an independent check of billing.

**How it showed.** The primary denies a scan and the secondary pays $1,200. The primary claim is corrected and paid, and
the hospital holds $2,400.

**Cause.** What is left is the hospital's word when it bills. No insurer can see another's rulings.

**Fix.** In part. An 837 or a Claim that corrects or voids the primary, through the shell, now names the later claims
with its `CLM01` as a doubt. Nothing makes the hospital act, and other interfaces do not tell it.

**What else was considered.** None of these was built. Voiding the secondary at once would make its own replacement
fail, since a void is final. Correcting it at once to leave nothing would take a right payment back whenever the new
ruling is the same, or the secondary was corrected first. Refusing the correction would stop ordinary billing. The right
amount is known only at the new ruling, whose insurer can neither see the secondary nor debit the hospital. Next to try:
have the hospital's software correct the secondary then.

**Test.** `two_plans_pay_no_more_than_is_allowed_after_the_primary_claim_is_corrected`, which is expected to fail, and
`a_hospital_that_corrects_a_primary_claim_is_told_of_the_secondary`.
