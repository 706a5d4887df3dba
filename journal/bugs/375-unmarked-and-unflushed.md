# 375. A replica that has lost its marks exits at every start, if its store has no row to show

**How it showed.** `a_replica_rejoins_whichever_of_its_files_are_lost_or_unreadable` failed once in CI: seat 2 exited with
"was not made by this replica". The test kills a replica once it sees a table, and this one's first had only just appeared.

**Cause.** [The fix of 164](164-lost-marker.md) took a log and a store without marks only if the store's first row was under
the replica's key. A table that is not yet in the manifest has no rows, so the replica refused its own folder. So did a
store that could not be opened, or whose first row was altered. The lack of a sign was taken for a sign of another owner.

**Fix.** They are refused only on such a sign: rows of which none of the first eight is ours, or, if no row can be read, a
spare mark that is not. The folder must still name us, or have our backup key. Safety never rested on this refusal: a log
without our mark is set aside unread, and each row has a MAC. It only keeps a peer's files from being taken for damaged.

**Cost.** A peer's log and store that were moved into our folder, with no mark and no row left, are now set aside, and
deleted once the replica is ready.

**Tests.** `a_folder_that_has_lost_every_mark_is_taken_whatever_is_left_of_its_store` fails every time without the fix.
`anothers_rows_or_spare_mark_are_enough_to_refuse_its_files` holds the other side. The test that found it is unchanged.
