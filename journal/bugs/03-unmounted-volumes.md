# 3. Three replicas that started before their volumes were mounted killed the shard

**How it showed.** They ran for 5 s on empty folders, and were started again on their own. All three disks then counted as
stale, and a hand-over takes four peers.

**Cause.** A replica that was rejoining published positions, and its peers witnessed them. They were newer than the real disks.

**Fix.** Until it has rejoined, a replica publishes no position. Nor is it a witness, since its real disk would not know what it
had witnessed. The exception is the few seconds in which a key retires, when the shard may have no other third witness.

**Test.** `a_shard_survives_three_replicas_being_started_before_their_volumes_are_mounted`, in
`crates/cli/tests/backup/restoring.rs`, and `a_start_on_empty_disks_founds_nothing_and_does_not_make_the_real_ones_stale`.

**Cost.** A replica that has rejoined gets its lease one round trip later.
