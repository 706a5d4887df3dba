# 982. In SQLite, a mirror's times compared wrongly with a year

**Found by** an independent check of the connectors.

**How it showed.** `_written_at < '2028'` was false for a record of 2027.

**Cause.** The column was declared `TIMESTAMPTZ`, which gives it numeric affinity, so the bound became a number.

**Fix.** Times are declared `TEXT` in both mirrors. A stored mirror's declarations are changed in place when it is
opened, which SQLite allows because no cell changes.

**Test.** `times_in_sqlite_are_text_even_in_a_mirror_that_an_earlier_release_made`.
