# 347. Without the table `filed`, two plans with two ids for a patient could both pay as primary

**Found by** an independent check of billing, as the cost of the fix of [bug 337](337-claims-key-left-its-region.md).
445b97c2 pays both too.

**Cause.** A claim's key may be noted only in its region, and an older charter has no table for that. Nor was it noted
in a consortium without pseudonyms. A listed claim whose key was not known passed for no claim.

**Fix.** `filed` is used without pseudonyms too. If a key has not been noted, the hospital looks for the claim in its own
index, among those that have changed since that one was stored. The account's list now has that time, and the place.

**Cost.** Until the amendment, an entry whose account has a claim to another plan in the same place, under another id,
waits for a seal and reads one page for each 1,000 claims since. That counts against the call's timeout.

**Wrong at first.** We searched for secondary claims too. An independent check then had a file of 3,000 ordinary
corrections save none, where it had taken 10 s, and one of 300 save 134. So that was taken out. A file of hundreds of
second primaries would still be as slow, until the amendment.

**What else was considered.** Noting the key in a table with no region is bug 337. Refusing beside any listed primary
would stop the bill that follows a denial, and a doubt would not stop the payment.

**Test.** `a_second_primary_is_rejected_under_a_charter_with_no_table_for_keys` and
`a_second_primary_is_rejected_in_a_consortium_without_pseudonyms`.

**Since then.** Such a claim is [held](../duplicates.md#two-insurers), and the tests' names say so.
