# 297. The checks of an account refused ordinary bills

**Found by.** An independent check of the fixes of billing. Those fixes had caused all but the last two.

| how it showed | cause | now |
|---|---|---|
| A higher charge, or an undated correction, passed for a restated late charge | Cents counted on any line, and an undated line met every day | Cents count only for a bare revenue code, and undated lines are held against all days |
| A file could not move a night between two bills | The first replacement overlapped the second bill | See [bug 305](305-night-moved-in-one-file.md) |
| A second Claim for an equal test was refused | A visit's number and equal lines made one claim | Two `id`s make two |
| A Claim could not be cancelled or edited after a correction by hand | That counted as a newer Claim, and a kept `created` as the edit's time | Neither does |
| A relative's claim to another insurer was a second primary | Only the `CLM01` was compared | The letters of the patient's name are too |
| A second late charge of one day was refused | Both had one name | See [bug 304](304-second-late-charge.md) |
| Two plans paid as primary across a month's end | A claim was listed under its first month | Every version is, under each |

**Cost.** Two plans can still both pay as primary if the patient's name has other letters in each claim. A later check
showed that with only an apostrophe, which no longer counts.

**Test.** `late_charges_and_corrections_that_add_nothing_go_through`,
`a_claim_that_was_corrected_by_hand_can_still_be_edited_and_cancelled`,
`a_place_is_taken_in_each_month_of_a_claim_and_for_its_own_patient` and
`a_claim_that_loses_or_changes_its_first_identifier_is_not_billed_again`.

**Since then.** Names are no longer compared. A claim under another member id is [held](../duplicates.md#two-insurers), however
its name is spelt, and so is a sibling's.
