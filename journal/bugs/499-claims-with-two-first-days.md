# 499. Two insurers both paid as the primary for Claims that began on different days

**How it showed.** An independent check sent one insurer a Claim for a visit and a scan on the next day, and another
insurer a Claim for the scan alone. Both paid for the scan.

**Cause.** A Claim needs another identifier for each insurer, so only its `patient` and its first day linked it.

**Fix.** A Claim is listed under its `patient` on each of its days, so a Claim of one day costs what it did. Claims that
begin on different days are rivals only if they have a code on the same day, so that an accident during a month of
therapy can go to another insurer with no hold. A full list may have left out the Claim that has the code, so any rival
on such a list counts.

Requiring an account number would have refused every Claim that is written today. Lists by the month would have made
each recurring visit read those before it.

**The bound.** A list takes up to five keys to read, and they may all be in one shard. So a Claim of more than 150 days is
refused. The upgrade lists a longer stored Claim on its first 151 days. A `transaction` Bundle holds fewer Claims
of many days: 49 of 20 days each used to fit in one shard, and now need a `batch`.

**Tests.** `they_are_linked_even_if_one_also_has_an_earlier_day`, and the two after it.
