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

**Found by a model.** After five checks had each found new amounts, a sixth wrote down what the documents promise (`crates/harbor/src/documents/pricing/drawn.rs`). It draws
a claim with up to three lines and three earlier plans, leaves figures out at random, and tries every history that has the rest. Whichever lines are denied, what is
paid must have been left in one of those histories, must be no less than one of them leaves, and must not take the plans together over the bill or over what any has left.
Of 10,000 claims in each format, about 5% were wrong:

- What a plan had paid on the lines that it did not show was paid again on them.
- A line that was adjusted in full as `OA` or `PI` was paid what was left of another.
- A deductible for the whole claim was paid on lines that it cannot have come off, and in FHIR was lost beside the items' own shares.
- A FHIR response with only some of the items had its total ignored.
- What a later plan had paid came off the total and off its line, but not off what an earlier plan had left of no one line.

What each plan leaves is now a budget, and every later payment comes out of every earlier budget (`crates/x12/src/remainder.rs`). That replaces the rules for merging
one plan's lines with the next. Two kinds of claim that do not say what was paid on each line are rejected, which is the cost: see
[the guide](../../harbor/docs/x12.md#secondary-claims). The test keeps 10,000 claims in each format, and 400,000 were run once.

The model has no `addItem`, no bundled line, no negative amount and no figures that contradict each other. Those have only the tests above. Where the figures fit several
histories, as when a plan gives only totals and a line is then denied, what is left still goes to the first line that can have it.

**Found by a second model.** A seventh check drew those too (`drawn/recoded.rs`): plans that bundle lines, split them and rule on them again, and give every figure,
so that what is left is known exactly. Over a third of 10,000 claims in each format were paid wrongly. It then spoils one figure, and the claim must be refused or
be paid no more. With cases by hand, it showed:

- An `addItem`'s share went to the first item, whichever it named, even one that was settled. One for a service that was not billed was paid too.
- A `payment` that was less a fee or an offset passed for a deductible that had come off the items, so their shares were paid twice: $40 for $20.
  A real one was lost if it was called `deductible`.
- A figure that was repeated, was only in a `detail`, was in an unknown category or another currency, or was for a larger bill, was added up or passed over.

Each check had added a rule for making an amount of whatever it was given. Now a response is first laid against the Claim's items, with those that are bundled as one,
and is checked. Figures may be missing, but if they conflict, or one that counts is not understood, the Claim is refused with that reason. The share of no one
item that an `addItem` had is gone. The cost is those refusals, which [the guide](../../harbor/docs/fhir.md#secondary-claims) lists. The cases are
`what_is_left_goes_to_the_items_that_a_response_says_it_is_of` and the three after it, in `crates/harbor/src/fhir/tests.rs`.

A wrong figure that conflicts with no other cannot be found, and too little may then be paid as well as too much. Where a bundle's lines are denied in part, its share
goes to the others.

**Found by working claims out by hand.** Of about 20 responses, among them HL7's example and some in CARIN's categories, none had more paid than the guide allows. But interest
in a `payment` came off the patient's share, $18 for $20: `interest_that_a_plan_has_added_to_its_payment_does_not_come_off_the_patients_share`.

**Found by a check of what is paid by default.** `eligible` less `benefit` outranked a `coinsurance`, $22 for $20. An unknown amount inside it was paid, and so were
`paidtopatient` and `priorpayerpaid`. What is left beyond the named shares must now agree with them, and rest only on listed categories, or the Claim is refused:
`a_share_is_inferred_only_from_amounts_that_are_understood_and_agree` and the test after it.

**Found by a comparison with X12.** A `CO` with a reason such as 22, by which a plan says that the amount is not its own to cover, was a write-off: $0 was paid for $150.
A response that says so of the whole Claim now counts for nothing. One that says so of a part is refused, which is the cost:
`what_a_response_says_is_not_its_plans_to_cover_is_not_written_off`.

**Found by a third model** (`drawn/balanced.rs`), whose plans use every kind of adjustment, of an item or of the whole Claim, and by a check of that last fix.

- A write-off of the whole Claim that had come off the items' benefits was counted twice, so 57 of 10,000 claims were wrong, such as $0 for $1. Only a share may now come off them.
- A response that turned the whole Claim away had $150 paid, whatever else it said: `priorpayerpaid`, a `discount`, or an item's write-off. So had one whose 22 was a code of the
  plan's own. It must now say nothing else.
- Such a reason on a `benefit` was passed over, and left $15 where $65 may be owed.
- A response under the focal plan was passed over, and so was a `modifierExtension` on one of its items.

All are now refused, which is the cost. The cases are `a_response_counts_for_nothing_only_if_it_says_nothing_but_that_the_claim_is_not_its_own` and the test after it.
All three models were run once on 300,000 claims in each format.

**Found by a check of that fix,** with 174 ordinary claims in both formats that were priced by hand. A write-off of the whole Claim, such as sequestration, still counted twice if
the `total` had the benefit as it was before: $28 for $30. The items' shares now count towards what a response accounts for, so that is refused. And the fix had refused such a
write-off, or an offset beside a total of write-offs, even where it could change nothing. Those are priced again if there is one earlier plan:
`the_items_shares_are_paid_beside_a_write_off_of_the_whole_claim_unless_that_would_cut_them`.

**Found by a check of that fix,** with 63,648 ways to put a ruling on two items. A deductible of the whole Claim that only the `total` gave, and that had come off the `payment`,
was taken for an offset and not paid: $24 for $34. The fix had let that in again beside a write-off, and without one it had never been refused. It now is. The cost is that
a real fee or offset beside such a `total` is refused too: `a_share_that_only_the_total_gives_is_not_taken_for_a_fee_or_an_offset`.
One that its own `adjudication` gave was paid as little if the items named no share and only the `total` said what was `eligible`. That is refused as well:
`a_deductible_of_the_whole_claim_does_not_hide_the_rest_of_what_is_eligible`.
