# 2. Five empty folders founded a shard afresh

**How it showed.** After a power cut five replicas started on empty folders. A saved record read as absent, and its
transaction as aborted. The sixth came back with its disk, took its store for damaged, and emptied it.

**Cause.** An empty log meant "has never signed", so empty replicas cleared each other. Nothing checked that a seal was
chained to the one before it in the store.

**Fix.** An empty log is a lost one. `--found` writes a founder's first record and exits, so it cannot stay in a service's
command line. A replica that meets a seal which follows its own and is not chained to it stops, and keeps its store. It
scrubs only at epochs that it has reached since it started, which shows that its peers have the same history.

**Test.** `a_shard_of_empty_folders_does_not_deny_what_it_has_saved` and
`the_last_replica_of_a_shard_that_is_founded_again_stops_and_keeps_its_data`, in `crates/cli/tests/backup/restoring.rs`, and
`testkit/sim/tests/recovery/starting.rs`.

**Cost.** One more step at the founding. If four operators do found their replicas twice, and the last true copy returns only
after they have pruned the epoch that follows its own, there is no seal left to compare, and it copies theirs.
