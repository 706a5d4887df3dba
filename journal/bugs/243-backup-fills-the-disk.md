# 243. A backup that met a full disk left it full

**How it showed.** An independent check of the operator's tools took backups onto three replicas' own disks, which had
too little room. All three replicas exited, and once restarted the shard refused writes.

**Cause.** `take` did not look for room, and left its unfinished copy until the next one.

**Fix.** It refuses a copy that would leave the replica less than it needs to take new data. `take` and `restore` remove
a copy that has failed.

**Test.** `a_backup_leaves_its_replica_the_room_that_it_needs`, in `crates/cli/tests/operators/full_disk.rs`.
