# 393. An erasure did not ask about an application's table that has one of Harbor's new names

**Found by.** An independent check of the operator's tools, before any release had it.

**How it showed.** A consortium of 445b97c2 had its own table `filed`, which the upgrade kept. `keys forget` then destroyed
the keys of that table's records without `--including`.

**Cause.** The guard knew Harbor's tables by name, and Harbor has since gained `filed`, `linked` and `refunded`.

**Fix.** It goes by their patterns, as the rest of Harbor does.

**Test.** `nor_does_its_table_pass_for_a_later_one_of_harbors_by_its_name`.
