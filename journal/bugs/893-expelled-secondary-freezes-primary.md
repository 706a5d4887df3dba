# 893. Expelling a secondary insurer froze the claims to the primary

**How it showed.** An independent check of billing could neither correct nor void such a primary, nor void its secondary as
the error advised.

**Cause.** Every linked claim had to be reopened, and a frozen account takes no money back.

**Fix.** Reopening passes over that claim. Its lines stay live, so the corrected primary is in doubt. [The design's
page](../one-record.md#what-it-costs) has the costs.

**Test.** `an_expelled_insurers_claim_stays_live_and_freezes_no_other`.
