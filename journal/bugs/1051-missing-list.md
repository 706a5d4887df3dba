# 1051. A missing record's list defeated `otherwise`

**How it showed.** An independent check of rights and rules wrote `each(units >= (old.units otherwise 0))`. No record could ever be
created, although the manual says that `otherwise` covers a missing record.

**Cause.** The required list of a missing record had no places, so the whole `sum` or `each` was unknown.
[That was kept](../optional-fields.md) because no level could then carry the change.

**Fix.** From level 4 it is unknown in every place, as an optional list is. If all the lists are missing, the result is known only if
it does not depend on their length: a truth, or a sum of 0. So `sum(old.units otherwise 0)` works too.

**Cost.** Level 3 keeps the old verdicts. A stored rule that relied on them allows more at level 4, and the changelog says so. One of
Harbor's does: a denial accounts for all its lines even with no claim. But it must come with a status, which begins only with a claim.

**Test.** `from_level_4_a_missing_records_list_is_unknown_in_every_place`.
