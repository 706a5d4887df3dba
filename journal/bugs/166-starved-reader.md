# 166. A few honest writers make a record unreadable

**Open below level 3,** where no call has priority.

**How it showed.** An independent check of a record of clients' calls had four members put one record in a loop, 230
times a second in all. All 23 reads of it ended as conflicts, as did 12 of 15 scans of a group that was written so, and
3 of 3 updates.

**Cause.** After stale checks a reader asks for a vote, but on versions that it read with no lock. Only writes keep a
place, and a put that has read nothing takes no turn.

**Fix.** From level 3, such a call gets [priority](../priority.md). [Precedence](../precedence.md) had made the test pass
before, but let any hostile reader delay every write. A consortium that stays at level 2 keeps the bug.

**Test.** `four_members_that_keep_putting_a_record_starve_no_one_who_reads_it`, now at level 3, and on real processes
`members_that_keep_putting_records_starve_no_read_scan_or_update`. `nor_do_they_at_level_2` is expected to fail.
