# 21. A secondary 837 was paid what the hospital had written off

**How it showed.** Of $1,850 the first plan allowed $1,000 and paid $800. The second paid $1,050, where $200 was owed.

**Cause.** Only `AMT*D` was taken off the bill. And a document that could not be read counted as one that no other plan
had paid.

**Fix.** The cap is what the last earlier plan has left to the patient: `AMT*EAF`, or else `CAS*PR`, with its signs.
What is left of a line goes to that line. A claim that does not say what an earlier plan paid, or whose adjustments come
to more than its bill, is rejected, and is not priced if it reaches the ledger by another way.

**Test.** `secondary.rs` in the billing tests, and `what_other_plans_have_left_is_what_the_last_leaves_to_the_patient`
in the tests of `x12`.

**Found by an independent check.** `claim correct` of a secondary claim has no 837, and was paid $1,200 for $200. It is
now not priced. And a second plan that denied a claim to the patient brought the first one's write-off back for the third,
in both formats. A plan that has paid or left anything now caps all that follow.

An `AMT*EAF` that was simply all that was unpaid outranked the `CAS*CO` beside it, so $620 was paid for $200. It is now held to what the
write-off leaves, unless the adjustments come to more than the bill and so cannot be believed.

**Found by a second model,** which [bug 20](20-secondary-fhir-claim.md) describes. A claim that was bundled or split just as the implementation guide says was paid
$50 for $200, or nothing, since its negative `OA-94` did not count against its write-offs. An `AMT*EAF` had a `PI` or an `OA` paid, and any write-off if the adjustments
came to more than the bill. A `CAS` outside its loop, or with a reason and no amount, was passed over, so its write-off was paid. An `AMT` that came twice was added up. And
a plan that had only a later place, or an `AMT*A8` for part of the bill, stood for a first plan that had paid nothing. In both formats, a later plan that
had only turned the claim away, as for `CO-22`, left nothing for the plan before it to pay. And a write-off that was cut off one line's share was paid on
another line, if the plan had not ruled on that.

Every amount is now read once, into one set of figures for each line or bundle, and those are checked against each other before anything is made of them. The cost is
the rejections that [the guide](../../harbor/docs/x12.md#secondary-claims) lists. The cases are the last five tests of `x12`, and
`a_bundle_is_paid_what_is_left_of_it_and_one_in_doubt_stops_no_other`.

**Found by working claims out by hand,** about 50 of them, from bundling, splitting, Medicare's adjustments and third plans to the largest amounts. Those modelled on the
implementation guide's examples were right. But a write-off was still told from a refusal by whether the hospital had been paid. So an `AMT*EAF` had a `PI-45` paid if all
the rest had gone to the deductible, $150 for $110, and had what the plan had paid to the patient paid again, $100 for $20. And an `OA-109` beside a payment was taken for a
write-off, $20 for $70. The reason now decides that, for a claim as for a line, and the exception for a claim on which nothing was paid is gone. An `OA-23` that only repeated the
payment also lifted the cap, $50 for $20. The tests are `a_write_off_is_not_paid_because_the_plan_has_paid_the_hospital_nothing` and the two after it.

The cost is that nothing is paid of a claim that the first plan has denied as `CO` for another reason, such as lateness, whatever its `AMT*EAF`.

**Found by a check of what is paid by default.** An `AMT*EAF` was believed beside an impossible write-off ($59), over a smaller `CAS*PR` ($60 for $20), and beside a reason
that no rule knew, such as a duplicate's `OA-18` ($150). A `PR-100` was paid again, $100 for $20, and a bundle without `SVD06` got $50 for $70. Adjustments now go by one
table, and the rest is rejected, as are figures that contradict each other. That is the cost, with nothing paid of a claim that is denied as `PI`. One older case, a write-off
given twice, expected $20 and now expects a rejection. The tests are `a_bundle_without_svd06_is_paid_in_full_or_is_rejected` and the two after it.

**Found by a check of ordinary claims.** That fix rejected any line with reason 97 beside a negative adjustment of another size, as Medicare gives for an outpatient rate or
an incentive. Such lines now stand alone if each share fits its charge: `a_packaged_line_needs_no_svd06_if_every_share_fits_its_own_line`. And a plan that turned the whole
claim away as not its own, with no `AMT*EAF`, left $0 for $150, or for the $20 that an earlier plan had left. It now counts for nothing, as the test after that one shows.

A check of that found a real bundle without `SVD06` taken for a packaged line if it also had an incentive, so that a line for $50 was left $70. It is rejected again:
`a_bundle_without_svd06_does_not_pass_for_a_packaged_line`. A plan that turned away only one line left $15, where $65 may be owed. Such a claim is now rejected until an
`AMT*EAF` says which, and that is the cost. What an `AMT*EAF` left of a line that was turned away in part was lost, $15 for $35. The test after that one has both.

**Found by a third model,** which [bug 20](20-secondary-fhir-claim.md) describes. It had 274 of 10,000 claims wrong, though each balanced to the cent. With cases by hand, it showed:

- What a plan had turned away for the whole claim, after ruling on its lines, was lost: $0 for $4.
- What a second plan had taken off its lines' payments as `OA-23` still counted as paid: $0 for $10.
- What a second plan had turned away of one line was paid on another, which it had put down to the first. That now goes to its own line.
- A plan with adjustments and no `AMT*D` was passed over unless it came earlier, and so was a stray `CAS` on a claim with no other plan.
- An `AMT*EAF` had an `OA-23` paid, though no earlier plan was shown: $150, after someone had paid $90.
- A replacement that reported the insurer's own payment as another plan's was left $20 of $150.

All but the third are now rejected, which is the cost. The tests are `no_figure_of_another_plan_is_passed_over`, the two after it, and
`what_a_later_plan_has_turned_away_is_not_paid_on_a_line_that_was_settled`.

**Found by a check of that fix.** In both formats, a secondary claim whose document failed the checks, and that was then corrected by hand, was priced as a primary one.
It is now not priced if that document shows any other plan. The cost is that this also holds for a primary claim whose faulty document lists a later plan:
`a_correction_by_hand_is_priced_after_a_faulty_document_only_if_that_showed_no_other_plan`.
