# 388. One account was paid once as an 837 and once as a FHIR Claim

**Found by** an independent check of billing. 445b97c2 pays both too.

**How it showed.** An 837 and a Claim whose identifier has its `CLM01` as its value bill one scan. Both were paid, by one
insurer, or by two as the primary.

**Cause.** Each form had names of its own.

**Fix.** The note that settles a `CLP01` already tells that another reference has a claim's number. The patient's claims to
that plan are then searched for a standing service with the same code, days and charge. For another insurer in the same
place, a dated Claim joins the list that an 837 with its number would.

**Cost.** A dated Claim reads one more note, and writes two.

**In a large Bundle.** A `transaction` of over 50 Claims had its lists [written ahead](367-fewer-claims-in-a-transaction.md),
so two of its own Claims were not compared, here or for [bug 390](390-fhir-account-one-hop-deep.md). Such a Bundle is now refused
when it is mapped, and the writing ahead is gone. We first let the ledger refuse it as too large, which takes all that does fit. But
with 250 Claims the gateway ran out of time before it got that far, and said `unavailable`.

**What cannot be known.** Under two numbers, or with another charge, they are two services. So they are at two insurers with
two ids for the patient: we first ignored that, and an independent check had a sibling's claim refused. A Claim that an earlier release
stored is on no list, so only its own insurer's claims are compared with it.

**Test.** `an_accounts_care_is_not_billed_once_in_each_form`.
`a_large_transaction_does_not_bill_two_insurers_in_one_place` and `a_transaction_that_does_not_fit_is_refused_whole`.

**Since then.** The search for a namesake's care is gone, since the insurer holds [any duplicate](../duplicates.md). The test is now
`an_accounts_care_is_not_paid_once_in_each_form`.
