# 332. An account's paid nights were not seen, and were paid again

**Found by** independent checks of billing and of keyrings. Each case paid $19,500 for a stay of $12,000.

| the first bill | cause | now |
|---|---|---|
| Was corrected by hand, with no dates | A room's range was not kept, and an undated room had no night | Rooms that still fill their range keep its first night. The checks give any other undated line the days of the version before |
| Was typed | Only 837s had an account | A typed stay with dates has that of its reference, and shares no night with it |
| Had been erased | It had no reference, and passed for absent | A bill of that account and month is refused if they share a procedure, or both have rooms |
| Went to another insurer, and began in the month before | It was listed by the first day of each line | It is listed by all of them |

**Cost.** A typed stay with a reference needs the shards of its notes. After an erasure, the next interim bill of that
month needs another `CLM01`.

**Test.** `a_stay_that_is_billed_or_corrected_by_hand_keeps_its_nights`,
`the_nights_of_an_erased_bill_are_not_paid_again` and
`a_place_is_taken_in_each_month_of_a_claim_and_for_its_own_patient`.
