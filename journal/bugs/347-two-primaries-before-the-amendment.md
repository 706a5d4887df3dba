# 347. Until the charter has the table `filed`, two plans with two ids for a patient can both pay as primary

**Open.** Found by an independent check of billing, as the cost of the fix of [bug
337](337-claims-key-left-its-region.md). 445b97c2 pays both too.

**Cause.** A claim's key may be noted only in its region, and an older charter has no table for that. Nor is it noted in
a consortium without pseudonyms.

**What was tried.** Noting it, encrypted, in a table with no region, which is bug 337. Next to try: use `filed` without
pseudonyms too, and report a doubt where a listed claim cannot be found.

**Test.** `a_second_primary_is_rejected_under_a_charter_with_no_table_for_keys` is expected to fail.

For the same reason, voiding the primary claim then gives no warning of the secondary one.
