# 825. An export left out every table with a dot in its name

**How it showed.** An independent check of rights had a table `hr.people`. `backup export` exited with 0 and had none of
its records, and `ledgerline export` refused it for a false reason.

**Cause.** A dot was taken for the sign of an index or of a credit limit's books.

**Fix.** `export`, `salvage`, `--reconcile` and `ledgerline export` ask the charter. A row of a table that it lacks
stops an export. Two other guesses by the dot remain, in the store's filter and in the client's batches. They cost only
speed.

**Cost.** An export [needs a charter](../charters-in-backups.md).

**Test.** `the_age_of_a_charter_file_changes_nothing_that_is_written`, in
`crates/cli/tests/operators/backup/charters.rs`.
