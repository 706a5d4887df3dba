# 820. An old charter file, or none, changed what `backup export` and `check` wrote

**How it showed.** Independent checks of files and of the operator's tools gave `backup export` the file that a replica
ran with, or none. After the reload a payment was saved twice, an erasure destroyed a held claim, and old text passed
for a field. These are bugs 212, 359 and 312 by another way. `backup check` called a sound backup altered, and by
reading, `--reconcile` named no author who had joined later.

**Cause.** Former keys, roles and fields came only from the given file. The backup's own record of changes was read for
its splits alone.

**Fix.** All three commands go by [one chain](../charters-in-backups.md): the longest of the given one, the one that the
backup now holds, and the changes that its data records. A charter that only `LEDGERLINE_CHARTER` names must now be
readable too.

**Cost.** A backup has a copy of the chain. One from an earlier release needs `--charter`, of any age.

**Test.** `the_age_of_a_charter_file_changes_nothing_that_is_written`, in
`crates/cli/tests/operators/backup/charters.rs`.
