# 895. A claim to a patient's new insurer started a search for each earlier claim, and failed

**How it showed.** An independent check of billing had four typed claims on an account. A fifth, under a new member id, ran
out of time in every call.

**Cause.** A typed claim's key was not noted, and was found by listing the hospital's claims after a new seal.

**Fix.** That search is gone. In [one record](../one-record.md), a claim is live unless its key has been noted, which a
denial or a void does. That page has the costs.

**Test.** `a_claim_to_a_new_insurer_reads_only_the_accounts_claims_that_it_collides_with`.
