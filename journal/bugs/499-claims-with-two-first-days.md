# 499. Two insurers both pay as the primary for Claims that begin on different days (open)

**How it showed.** An independent check sent one insurer a Claim for a visit and a scan on the next day, and another
insurer a Claim for the scan alone. Both paid for the scan.

**Cause.** A Claim needs another identifier for each insurer, so only its `patient` and its first day link it.

**Why it is open.** A list for each of a Claim's days would add keys and shards to ordinary Claims. The mend is to
require an account number in a Claim, which would refuse every Claim that is written today.

**Expected failure.** `they_are_linked_even_if_one_also_has_an_earlier_day`.
