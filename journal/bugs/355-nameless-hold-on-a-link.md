# 355. After a lost keyring, an erasure destroyed a link that was on hold

An independent check of the operator's tools found it, in a consortium without pseudonyms.

**Cause.** There a link has only a digest of the second plan, which [the fix of bug 325](325-hold-missed-a-link.md) matched against the
holds' names. The ledger remembers a lost keyring's holds only by another digest.

**Fix.** While any hold is nameless, a period's erasure keeps every such link, and a patient's erasure that meets one is
refused. Placing the hold again gives it its name.

`keys release --unnamed` cannot see that a hold covers only such a link, and at first ended it. It now changes nothing while
there is such a link, until the member has placed again the holds that are to stay and adds `--and-links`. Noting the
digests of the patient's plans with each hold would spare that question, but would miss a region that opens later.

**Test.** `without_pseudonyms_a_hold_that_has_lost_its_name_still_keeps_a_link`.
