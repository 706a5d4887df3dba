# 887. A denied service that a secondary had paid was paid again, as a Claim or with a modifier in lower case

**How it showed.** An independent check of billing billed it to a third insurer in FHIR, and to the first one as `73721:lt`.

**Cause.** The lists of Claims had a check of their own, which left denials out. One of the two comparisons of modifiers
heeded their case.

**Fix.** There is [one record](../one-record.md) and one decision for all forms, and one function spells a service. That
page has the costs.

**Test.** `a_denial_that_is_passed_on_holds_in_any_case_of_a_modifier_and_among_claims`.
