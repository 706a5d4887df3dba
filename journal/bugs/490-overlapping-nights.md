# 490. Nights were paid twice if the second stay began on another day

**How it showed.** An independent check billed the nights of 1 to 5 January, and those of 2 to 5 January under another
account number. Both were paid, with no doubt.

**Cause.** The check for duplicates compared a line by its first day, which had been stated as a limit. The hospital's
check for overlaps sees only one account.

**Fix.** A room's key goes by its month, and its nights are compared. A key for each night would have grown with the stay.
So a stay has one key for each of its months, and a patient's second stay in a month costs one more attempt. Other lines
of several days have [a key for each day](497-a-line-of-several-days.md).

The hospital's refusal of a room beside an erased stay of its account had been deleted too, in favour of the insurer's
check, which sees only equal codes. It is back.

**Tests.** `a_night_is_paid_once_under_whichever_accounts_its_stays_come` and
`the_nights_of_an_erased_bill_are_not_paid_again`.
