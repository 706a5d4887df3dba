# 98. A liar beside one altered disk could mislead a client

**How it showed.** One honest replica's row was altered under sound checksums, and a liar served the same. A plain `get` returned
the altered value to 8 clients of 60. So it did if an operator had copied the liar's store by hand, around its own mark. With a
row that was old or missing, snapshots and feeds were wrong too. The threat model allows both faults at once.

**Cause.** A replica served whatever RocksDB gave it, and a client believed any two. RocksDB's checksums stop rot. They pass what
went wrong before they were computed, as in a merge on bad memory, and whatever is written through RocksDB itself. A liar need not
guess at the alteration, since it can ask for the page. And RocksDB takes zeros in its manifest for padding: a stretch of them
that began and ended between two records made it open a store without the rows of those flushes.

**Fix.** In three parts.

- Each row is stored with a MAC under a key that comes from the replica's own. One that fails is damage, and the store is refilled.
  So without that key a row can only be old or missing, and a store needs its mark no longer.
- Zeros inside a manifest are damage.
- A client believes a snapshot, or a page of a feed, on 3 matching replies. Any other read is followed by a vote or a check, which
  an old row fails at every sound replica that has the newer write.

**Test.** `a_client_believes_no_value_that_the_liar_shares_with_one_altered_disk` and the next, on real processes, in
`crates/cli/tests/backup/restoring.rs`. `a_row_that_was_altered_or_moved_or_added_under_sound_checksums_is_damage` and
`zeros_in_place_of_a_flush_do_not_pass_for_a_store_without_its_rows`, in `crates/storage`. `testkit/sim/tests/recovery/old_rows.rs`.

**Found by an independent check.** A power cut can leave one sector of the manifest's last record unwritten. If that was the first, the new
rule called the store damaged, and if the second, RocksDB always had. So a sound store was emptied, and one cut could do that to several. Such a
record is now dropped when a replica opens its store (`a_power_cut_that_tears_the_last_record_costs_only_that_flush`). A second check
found that this seldom helped where the first sector was lost: a flush writes two records under one sync, and the second was sound. So one sound
record may now follow the gap, as may the rest of a record that crosses a block (`whichever_sector_of_the_last_flush_is_lost`). If a flush and a merge
share a sync, a tear in the first of their records still counts as damage. And as each rotation
now empties a store, `no_other_key_is_rotated_until_the_successor_has_copied_the_data` holds the rule that keeps six from losing it all.

**Tried by a third check.** Zeros that reach the last record look like a tear even if they cover flushes that were synced, so those are dropped too. That
leaves an older store, and never one with a hole: `whichever_sectors_are_zeros_the_store_is_damaged_or_is_as_it_was_after_some_flush`. Three replicas that were
set back so by about 30 epochs, beyond what their logs had kept, copied those before they served, and then gave the same answers as the rest.

**Cost.** 8 bytes a row, and SipHash over each row that is written to RocksDB or read from it. A read of 100 bytes took 5.1
µs against 4.9, and one of 10 KB 12.8 µs against 8.0. A successor that starts on its old key's folder now copies all data
again. `backup check` has no key, and checks no MAC. Snapshots and feeds ask three replicas, where they asked two, and a
snapshot that only two working replicas still have is refused.

## What is open

An honest replica R loses a sealed write W, row by row and not with the rest of its disk. The liar follows suit, two sound replicas
have heard neither of W nor of its seal, and the other two are silent. Then those four vote for a transaction that has not seen W,
or confirm a read that lacks it. `and_although_two_have`, in `old_rows.rs`, is expected to fail. We know of no failure of a disk
that still does this to R: it takes bad memory, a bug in RocksDB, or someone who edits its files.

*Why no rule of voting mends it.* Say that W was never made, that one of the silent two is the liar and the other is down. The four
hold and say exactly the same, and promise 4 obliges them to commit. So only R can tell the two apart, by finding that its own row
is not the newest.

*What that would take.* An old row has a true MAC, and a missing one has none, so R must hold each row that it reads against a
digest of the whole store: a Merkle tree over 375 million keys, with a path read for each key that is voted on and rewritten for
each write. That is another storage engine, and was not built. Two cheaper ways fall short. A sum over all rows' MACs shows the loss
only after reading the whole store, which is what the scrub does. And R cannot keep in memory what was written since five replicas
last said that they had caught up: beside a liar and an outage that has no end, and a restart forgets it.
