# 616. A mirror took its user's table for one that had been dropped

**How it showed.** An independent check dropped a mirrored table, and created one of its own under that name. The next
`mirror --once` said "complete, with 0 records written", though none of the ledger's records were there. A change of
grants would have had it delete the user's rows.

**Cause.** The mirror asked only whether anything had the name that it had stored.

**Fix.** It asks whether that table has the column `_key`. If not, the name counts as taken, and the records are loaded
under another. [Bug 721](721-extract-passes-for-the-mirror.md) made that stricter.

**Test.** `a_table_that_takes_the_name_of_a_dropped_one_is_left_alone`.
