# 995. An 835 took its refunds' times from the hospital

**How it showed.** An independent check of the clients had a refund reported twice by a false time in the record's
history, and by a late row in `refunded`. Of two honest refunds in one slow transaction, the first was in no 835. A
made-up history of 400 entries gave a file of 15 MB.

**Cause.** The history in the record's body, which no rule checks, outranked the ledger's stamps. Refunds were ordered
by total, so a late row moved those above it.

**Fix.** An 835 no longer reads that history. What had been refunded at a moment is the greatest total that the ledger
had stamped by then, on a trace or on the record, and no later write can change that. A claim has at most 16 refunds in
one 835, the last of which includes the rest. The history is still written, for 0.4.0, and now leaves open the time of a
refund that is not saved yet.

**Cost.** Under a charter with no `refunded` table, a claim's refunds between two 835s are reported as one, as [other
software's](292-refund-without-history.md) were. So are those from level 1. Such a period of 0.4.0's has fewer advices
when written again. If 0.4.0 reported a refund by its history alone, in a period that ended between two refunds of one
claim which were both saved before that run read them, the next 835 repeats it.

**Test.** `an_835_dates_refunds_by_the_ledgers_stamps_and_is_short_whatever_the_hospital_writes` and
`two_refunds_in_one_transaction_have_its_time`.
