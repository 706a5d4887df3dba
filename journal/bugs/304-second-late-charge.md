# 304. An account's second late charge for one day was rejected, and so were its physicians' bills

**Found by** an independent check of billing.

**How it showed.** Of two late charges with one `CLM01` and one day, the second was rejected. So was an 837P from the
hospital's physicians, under their own NPI and the stay's `CLM01`.

**Cause.** Both had one name, so the second looked like a changed copy of the first.

**Fix.** A late charge, or another sender's claim, that is evidently no copy of the claim with its name takes the next
name in a chain. So it is compared with each before it. A copy shares a procedure or a charge, or has the same place in
the same set. The other kind of 837's is not shared if just one has the modifier 26.

**Cost.** A late charge that is sent again in a new file, with every code and every charge changed, is paid again. Two
real late charges for one procedure and day still need a replacement that has both.

**What was tried.** Naming it by its own procedures gave a copy with a line left out a third name, and a scan of $1,200
was paid twice. An independent check broke the next attempt twice: a chain for each sender let a copy with a mended NPI
pass, and any other modifier passed for a physician's part.

**Test.** `a_days_second_late_charge_is_paid_and_only_once` and
`physicians_bill_and_correct_their_own_claim_under_the_account_of_a_stay`.
