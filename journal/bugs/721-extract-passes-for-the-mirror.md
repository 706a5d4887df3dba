# 721. A user's extract of a mirrored table passed for the mirror's own

**Found by** [an independent check](../checking-0.4.0.md) of the mend of [bug 616](616-name-of-a-dropped-table.md). It was never in a release.

**How it showed.** The user made a table from a query of a mirrored one, dropped that, and gave the extract its name. The next `mirror --once`
said "complete, with 0 records written", although the table had only the rows that the query had kept.

**Cause.** Any table with a column `_key` counted as the mirror's, and an extract usually has one.

**Fix.** It must have all of the mirror's columns, and `_key` in its primary key. Neither database gives a primary key to a table that is
made from a query. An exact copy of the definition still passes, as it must for a database that has been dumped and restored.

**Test.** `so_is_one_that_was_made_from_the_dropped_one_or_has_only_its_key`.
