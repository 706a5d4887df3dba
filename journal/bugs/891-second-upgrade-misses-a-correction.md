# 891. A second `claim upgrade` missed a primary that an older program had corrected

**How it showed.** An independent check of billing ran the step, corrected a linked primary with 0.3.0, and ran the step
again. It had no finding.

**Cause.** A run visited only the claims that had changed, and the secondary had not.

**Fix.** The last two passes visit every standing claim in every run. [The design's page](../one-record.md#what-it-costs)
has the costs.

**Test.** `each_run_links_a_secondary_by_its_account_or_lists_it_if_its_primary_has_gone`.
