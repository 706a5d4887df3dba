# 355. After a lost keyring, an erasure destroyed a link that was on hold

An independent check of the operator's tools found it, in a consortium without pseudonyms.

**Cause.** There a link has only a digest of the second plan, which [the fix of bug 325](325-hold-missed-a-link.md) matched against the
holds' names. The ledger remembers a lost keyring's holds only by another digest.

**Fix.** While any hold is nameless, a period's erasure keeps every such link, and a patient's erasure that meets one is
refused. Placing the hold again gives it its name.

**Cost.** `keys release --unnamed` cannot see that a hold covers only such a link, so its help says to place that one
again first.

**Test.** `without_pseudonyms_a_hold_that_has_lost_its_name_still_keeps_a_link`.
