# 20. A secondary FHIR Claim was paid in full by both plans

**How it showed.** The first plan paid $1,200 of $1,200. A Claim to the second contained that ClaimResponse, and was
paid another $1,200.

**Cause.** Only an 837 was searched for what other plans had paid.

**Fix.** Reading a Claim now works out what its earlier plans have left, from their ClaimResponses. One that is in the
Bundle is copied into the claim's document. A secondary Claim without them is rejected. The insurer reads the document
in the same way when it rules, so a hospital that skips the mapping gains nothing by it.

The replicas cannot enforce this, for X12 or FHIR. No member may see another's rulings, and nothing says that two claims
are for one service, so a hospital can always leave the first plan out. What it does say is signed and kept.

**Test.** `secondary.rs` in the billing tests: the case above, a Bundle with one of our own ClaimResponses, and
documents that were written past the mapping.

**Cost.** A secondary Claim that only refers to a ClaimResponse elsewhere is rejected.

**Found by an independent check.** A response that gave the patient's share as `memberliability`, or as a deductible and a
copay, was read as leaving all that was unpaid: $1,050 was paid for $200. And one Claim that could not be priced stopped its
whole file or batch. Such a Claim is now mapped, and is refused by itself.

A response that gave only its `benefit` and a `discount` had the discount paid. That is now taken off what it leaves.

**Found by a second check.** Where $200 was left, seven responses had $0, $1,100, $1,200 or $1,350 paid. If one item gave no share, as is usual for
an amount of 0, those of the others were dropped. `addItem` and the response's own `adjudication` were not read. A `discount` was paid if `eligible`
included it. And a `copay` beside a group `CO` counted for nothing. A write-off now caps what is left, as in an 837:
`a_write_off_is_not_paid_wherever_in_its_response_the_first_plan_puts_the_amounts`. A response with items that the Claim lacks had their shares
paid on other lines, and is now refused.

**Found by a third check.** Where $200 was left, five responses had $250 to $1,100 paid. A `discount` inside one item's `eligible` was taken off the whole,
and so made room for what another item had written off or left. A `payment` that was less an adjustment counted as all that was paid, if one item gave no
`benefit`. And `eligible` less `benefit` in the `total` outranked a share that the response stated. Each item now has its own cap, and what is stated comes
first. That also pays a deductible for a whole stay, which was lost if the items left nothing:
`an_items_write_off_or_payment_is_not_paid_because_of_what_another_item_says`.

In both formats, what was left of a line that the insurer denied could be paid on another line's write-off: $350 for $200. It took a line's `AMT*EAF` with the
write-off still in it, or a middle plan that left every line whole or said nothing of lines. A line's share is now the least that any plan gives:
`what_is_left_of_a_denied_line_is_not_paid_on_another_lines_write_off`.

**Found by a fourth check.** What that cut off a line's share was still in the total, and so was paid as the share of no line: $150 for $100. And a
plan that had paid a line in full gave no share of it, so cut nothing: $130 for $0. The total is now cut too, and only a plan's share of the whole
claim can raise a line's: `what_a_later_plan_adds_to_a_lines_share_is_not_paid_as_the_share_of_no_line`.

That check also had the share of no line paid on a line's write-off, $350 for $200, where the first plan gave a total and no share of the line that
was then denied. Each line now has its room: `what_is_left_of_no_one_line_is_not_paid_on_a_lines_write_off`.

**Found by a fifth check.** A line had a limit only if it showed a write-off in the group `CO`, or any in FHIR. So $350 was paid for $200, even beyond the
line's charge, and what a middle plan had paid on a line without giving its share was paid again: $200 for $50. Too little was paid for a line that another was
bundled into, $50 for $200, and nothing of a deductible that had come off a FHIR `payment`. Each plan now gives, for each line, what it paid, what it left
unexplained and its share, and one function carries the line's limit from plan to plan, for both formats:
`a_line_is_paid_what_the_plans_have_left_of_it_whether_or_not_they_show_a_write_off`. Where no plan says which line an amount is of, it still goes to the first that has room.
