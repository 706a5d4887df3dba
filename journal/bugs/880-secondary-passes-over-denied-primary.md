# 880. A secondary passed over a denied primary, which was then corrected, and both paid in full

**How it showed.** An independent check of billing had a primary denied as `CO-16`, a secondary paid with `--after outside`,
and the primary corrected and paid: $2,400 for a charge of $1,850.

**Cause.** The look at later plans' claims ran only for the first version of an account's first claim.

**Fix.** With [one record](../one-record.md), every version is decided alike. One is in doubt if a later plan's live line
follows nothing in its place. That page has the costs.

**Test.** `a_primary_that_a_secondary_has_passed_over_is_held_in_every_version_and_claim`.
