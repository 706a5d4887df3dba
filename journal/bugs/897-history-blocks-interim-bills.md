# 897. No interim bill could be saved once a patient's claims had passed 32 MiB

**How it showed.** An independent check of large jobs stored 70 claims with documents of 550 KB. A new account's first
interim bill was too large.

**Cause.** It scanned all the patient's claims in its transaction.

**Fix.** It reads the account's entries in [one record](../one-record.md), and then only the claims that are near its days.
That page has the costs.

**Test.** `an_interim_bill_reads_only_its_accounts_bills_that_are_near_its_days`.
