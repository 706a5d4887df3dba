# 494. Until a hospital ran the upgrade step, its stored typed claims and Claims had no protection

**How it showed.** An independent check upgraded a real consortium from release a272ed92, and left out the hospital's
`claim upgrade`. The void of a typed primary left its secondary paid. A second insurer paid a stored Claim, and a stored
typed claim, as the primary. Nothing was refused, so nothing would ever have led the hospital to the step.

**Cause.** Both refusals were narrowed to what stored 837s could show. Nothing leads from any other stored claim to its
secondary or its rival.

**Fix.** A hospital of an earlier release can file or withdraw no claim until it has run the step. That deleted the
narrowing. The mark is read once in a process, beside a claim's other reads, and never in a new consortium.

**Test.** `the_upgrade_links_stored_secondary_claims_and_lists_those_that_are_outdated`.
