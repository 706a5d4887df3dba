# 417. Care in 2072 was paid, and a line with no day was priced by the day of billing

**How it showed.** An independent check mistyped a year, and the insurer's runs paid $1,200 with no doubt.

**Cause.** Nothing compared a line's day with the present. A line with no day was taken to be of the claim's first
submission, and a growing set of guesses looked for signs that it was not: the file's date, `created`, another plan's
ruling, and any date in any resource that a Claim refers to.

**Fix.** `dating.rs` has the rules, which every form passes when a claim is filed.

- A line whose last day has not begun is refused. The insurer denies one as `CO-110`, by the time at which that version
  was saved, so waiting does not make it payable.
- A claim names no time zone, and the insurer cannot see the hospital's directory. So a day has begun once it has at
  UTC+14. UTC itself would refuse a morning's care in Guam. The cost is that tomorrow passes from 10:00 UTC on.
- An 837 or a Claim that gives a line no day is refused. A typed line is given today's date in its record.
- A typed correction keeps the one day that its claim had for the line, and is refused if there is none.

The guesses are deleted. A stored line with no day is still of its first submission. One rule replaces them for it: if
the plan or the contract differs by day, its ruling is in doubt, unless every version was typed with no day.

**What else was considered.** Leaving a typed line undated, to mean the day of submission, would have changed fewer
tests. But no interface would show the day, and new claims would keep needing the code for stored ones. Making every
stored undated document a doubt was simpler, but would hold claims whose day cannot change their price.

**What follows from it.** A plan that is ended today covers today, so a typed claim with no day is now paid until
midnight, as one with today's date always was. A ruling that an earlier release made on future care stands, but [is not
paid](496-stored-approval-of-future-care.md).

**Tests.** In `billing/days.rs`: `care_in_the_future_is_refused_in_every_form_and_denied_if_it_is_written_anyway`,
`a_typed_line_with_no_day_is_dated_today_and_any_other_is_refused` and
`a_stored_line_with_no_day_is_of_its_submission_and_is_held_only_if_its_day_matters`.
