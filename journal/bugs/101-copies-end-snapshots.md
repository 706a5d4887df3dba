# 101. Two rolling restarts within a minute ended a snapshot early

**How it showed.** An independent check stopped each replica for a second, twice over, under a light load. A snapshot expired after
16 to 22 s of its minute. So did one after a rolling restart and a power cut. None was wrong.

**Cause.** The fix of [bug 67](67-old-addresses.md) kept the rows that an epoch replaces, but not those that a copy does. A replica
that has missed one write copies that epoch, so its next restart lost every earlier snapshot.

**Fix.** A copy keeps them too, unless it spans over a minute. The store notes which seals it passed over, and refuses only those.

**Test.** `a_snapshot_outlives_two_rolling_restarts_in_which_each_replica_misses_writes`. And
`whatever_befalls_a_replica_it_reads_each_snapshot_rightly_or_not_at_all` cuts a replica off, cuts its power between any two
writes and gives it old disks, and holds all its recent snapshots against a peer's. Both are in `recovery/snapshots.rs`.

**Cost.** A short copy reads each row that it writes, in the tick. The store's metadata has a list of up to 16 ranges more.
