# 179. A secondary plan's payment stood after the primary claim was corrected

**Open,** in part. **Found by** an earlier check, and shown again by an independent check of billing.

**How it showed.** The primary denies a scan and the secondary pays $1,200. The primary claim is corrected and paid, and
the hospital holds $2,400.

**Cause.** What is left is the hospital's word when it bills. No insurer can see another's rulings.

**Fix.** The right amount is known only at the new ruling, whose insurer can neither see the secondary nor debit the
hospital. So it is treated as unknown. The correction or void, from any interface, *reopens* the secondary claim in the
same transaction: the payment goes back, and a copy takes its place, whose ruling is in doubt. The hospital's next
replacement or void acts on that copy, even by the old number. This happens only if the earlier plan is now billed for
a service of the secondary that it had denied or not seen, or for less of one than it had allowed.

**Cost.** If the new ruling is the same, the hospital must replace the secondary, or its insurer accept the doubt. The
hospital's account must cover both returns. A reopened claim has nothing to refund, and uses one of its 20 corrections.
A void now reads its claim and its account's lists. Over HTTP and in Python, only the claim's history tells of it.

**What is left.** The payment still stands in these cases, so the hospital must correct the secondary itself:

| case | why |
|---|---|
| The correction bills the same, and the first plan now pays more | Reopening at every correction would take a right payment back for a mended diagnosis |
| Either claim is a FHIR Claim or was typed, or their `CLM01`s differ | Nothing links them |
| The void is made without the keyring, or the secondary cannot be corrected | Neither may stop the first claim |
| The secondary arrives after the primary's correction, or a denied service is billed again as a late charge or to another primary | Only a correction or a void reopens, and only what is there by then. Not yet tried |
| An earlier release stored the secondary, and no file has been sent since | Only a file starts [the pass that lists it](293-older-claims-have-no-notes.md) |
| The plans' ids for the patient differ, and the charter has no table `filed` | [A search](347-two-primaries-before-the-amendment.md) for each correction was too slow |
| The second insurer runs 445b97c2 | It pays the copy without a doubt |

**Wrong at first.** An independent check found two regressions. A replacement with unchanged figures passed for a repeat,
and left the copy held. And the void of a late charge reopened the main bill's secondary, since the account's other
bills were not counted.

**What else was considered.** Voiding the secondary would make its replacement fail, since a void is final. Refunding
it would miss one that is not yet paid, and leave nothing open to show what is owed. Refusing the correction would stop
ordinary billing. Correcting the secondary after the new ruling needs a hospital's process that watches for rulings,
and an 837 that the hospital never wrote.

**Test.** `two_plans_pay_no_more_than_is_allowed_after_the_primary_claim_is_corrected` and the two that begin
`a_secondary_claim_`. `nor_do_two_plans_pay_more_if_the_first_has_changed_its_terms` is expected to fail.
