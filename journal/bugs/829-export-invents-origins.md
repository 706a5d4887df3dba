# 829. An export invented Harbor's origins for another table called `claim`

**How it showed.** An independent check of rights had such a table, and no Harbor. Its export had a row of `origin` that
no one had written, and could not be imported.

**Cause.** Harbor was asked about every row of every consortium, and went by the shape of its key.

**Fix.** An application is asked only if the charter has its tables.

**Cost.** An export [needs a charter](../charters-in-backups.md).

**Test.** `the_age_of_a_charter_file_changes_nothing_that_is_written`, in
`crates/cli/tests/operators/backup/charters.rs`.
