# 896. A file's new Claims were saved before its own earlier cancellations

**How it showed.** An independent check of billing cancelled 60 Claims and billed another insurer in one file. 37 were left
in doubt.

**Cause.** A file was ordered by member id, while its Claims were compared by `patient`.

**Fix.** It is ordered by the names of [one record](../one-record.md), and by the claims that each bill follows. That page
has the costs.

**Test.** `a_files_claim_waits_for_its_earlier_cancellation_under_another_member_id`.
