# 890. A secondary could name another patient's primary, and outlive its own

**How it showed.** An independent check of billing gave the wrong key to `--after`. The void of the right primary then
reopened nothing.

**Cause.** The account's own claims were looked at only in places after the named one.

**Fix.** The decision of [one record](../one-record.md) compares the named claim with the account's own in that place. It
refuses under one member id, and is in doubt otherwise. That page has the costs.

**Test.** `a_secondary_does_not_follow_another_patients_claim_in_place_of_its_own`.
