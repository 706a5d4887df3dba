# Pricing by the day of service

**The problem.** Plans and fees went by the day of submission. A bill for December that came after a January renewal took the new
deductible ($1,000 where the patient owed nothing), was refused if the plan had ended, and had January's fees. No plan could state its days.

## Offers

Replicas must check that a claim's offer was accepted and is in force on its days, with no read that the benchmark does not already make.

| option | why not |
|---|---|
| A record for each accepted offer, with its days | It shows that an offer had a day, and not that no later one has taken it |
| An offer runs until the next one starts | An offer for last year, made today, would end this year's |
| The contract lists its offers, and a rule checks that each acceptance only appends | Rules cannot compare lists of different lengths |
| **The offer carries the whole calendar, and the contract copies it** | Chosen |

Only the latest offer can be accepted, so the calendar that it was made from still stands then. Both parties have signed for every span, and the rule is
one comparison. The hospital's client refuses any calendar but the one that follows from the offer's own days.

A claim states only its first day and its last. A day for each line would take 4,050 of the 16,384 bytes that a line of fields may have. It states them only if its
contract has a calendar or its coverage a place, so the benchmark's claims gain only `place=1`. Rules have no clock: the insurer checks that the lines have those
days, and allows ten minutes around midnight for a line that has none.

**Corrections.** Keeping the claim's offer misprices a correction of the date. Always taking the calendar's misprices two others: a stored claim, whose contract has
forgotten its history, and a claim from the morning of the day on which fees were cut. Both have an offer that states no start. So that kind of offer does not reach back, and any other does.

An independent check broke the first form of that three ways. The insurer trusted a kept offer although the corrected claim had never been sound. The rule on cut
fees compared with the offer that was last accepted, which may be for 2019. And a correction that stated no days could move a line past a cut. Now a correction that keeps
its offer names the one `in_force`, replicas check that this one has its last day and states no start, and the fees are compared with that one's.
That still let a late bill for 2020 be corrected to today at the fees of 2020. So a correction that keeps an offer may state no later day than its claim did.

## Plans

The periods in the insurer's record gained days, after the bytes that they had. The last period that has a day counts. On a day of change, the time of submission
decides, as it did before, so that what was billed in the morning keeps its terms.

**Which deductible a reversal restores.** To look the day up again is wrong twice: an enrolment may since have been given for that day, and a stored ruling went by its
day of submission. So the record notes what a ruling took, wherever that is not what the first release would assume. Stored rulings have no note, and need none.

**An open end.** If the latest that has a day simply wins, an enrolment "until December" over one with no end covers 2031 again, by the earlier one. So a new one
that has yet to end also ends those that had no end. One that lies wholly in the past does not, or mending last year would end the plan today. Offers follow the same rule.
To shorten the earlier one was wrong, since that uncovered whatever it had replaced. It keeps its days, and only covers them no more.

**A stay across the end.** By its first day alone, days after the end are paid. It is denied as `CO-239`, which asks for separate bills.

## What is not done

An offer that was accepted before the amendment has no days, and the ledger does not know when it was accepted. It has every day until another takes some.

A charge that an 837 marks as not covered (`SV207`) comes off the charge, and not off the units. If it stands for whole days, those belong on a line of their own.
