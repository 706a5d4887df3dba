# 293. Claims that an earlier release stored lack the notes of three checks

**Open.** **Found by.** The work on those checks.

**How it shows.** Such a claim is voided and billed anew before its reversal, and [escapes the
deductible](207-void-keeps-deductible.md). It can also be paid again if it [loses its first
identifier](197-lost-identifier.md), or is billed to [a second plan as primary](198-two-primaries.md).

**Cause.** Each check finds the earlier claim by a note that only this release writes.

**What was considered.** Scanning the patient's claims for every bill and ruling would find most. But a transaction has
at most 16 scans, so larger Bundles and transactions that work today would fail. Next to try: have a run release what
the claims in its index of voids hold, and have a hospital write the missing notes in one pass over its claims.

**Test.** `a_stored_claim_that_is_voided_and_billed_anew_meets_the_deductible`, which is expected to fail.
