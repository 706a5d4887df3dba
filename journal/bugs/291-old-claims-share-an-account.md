# 291. A claim of an earlier release can share its `CLP01` with another

**Open.** Found by us, as what is left of [bug 188](188-wrong-account-in-835.md).

**How it shows.** Two claims have one identifier under different systems, and are paid in different periods. If an
earlier release saved the first, or it was typed, both have that `CLP01`. Their `CLP07`s differ.

**Cause.** Only a file's claim notes whose its number is, and only since that fix.

**What to try.** Have the hospital note its stored claims' numbers once, oldest first. Two that are both stored cannot
be marked, since claims never change.

**Test.** `a_claim_with_no_note_does_not_share_its_account_number_in_another_835`, which is expected to fail.
