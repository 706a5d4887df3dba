# 711. Without Harbor's tables, `mirror` did not say what was wrong

**How it showed.** On a cluster with tables of its own, `mirror` without `--table` made a database of claims, and then
failed on its first read of a table that the user had never named.

**Fix.** Every kind of contents now checks the charter before the database is opened, as `--table` did. Harbor's says
that there are no claims, and to name a table.

**Test.** `without_harbors_tables_a_mirror_asks_for_a_table_and_makes_no_database`.
