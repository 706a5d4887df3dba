# 321. Between a lost keyring and its recovery, claims were billed twice, and a correction lost its dates

An independent check of keyrings found three forms. One claim was billed to two plans as primary. A FHIR Claim was
billed again under another identifier. A typed correction lost its dates.

**Cause.** Filing read a claim whose key was lost as one with no document.

**Fix.** Whatever is decided by an earlier claim's document is refused until `recover` or `give-up`. New accounts, and
voids by a claim's key, go on.

**Test.** `nothing_is_filed_against_a_claim_whose_key_is_lost`.
