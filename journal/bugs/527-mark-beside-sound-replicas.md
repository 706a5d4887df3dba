# 527. A mark for a revival let one liar undo a saved transaction in a shard that had lost one disk

**How it showed.** An independent check marked one wiped replica, in a shard whose other five disks were sound. It named the liar and two replicas
that had missed the last commit. The two that had the commit were running, but their hand-overs took 3 s. The replica started without them, said that
nothing was missing, and four replicas sealed the epoch without the saved transaction.

**Cause.** A marked start waited only a second for a fourth hand-over, and a large one takes longer. It did so even if that peer had just said that its
log was sound. So an operator who took a dead disk for a lost shard gave up the ordinary promise, with no warning.

**Fix.** Unless it is forced, a marked start waits for the hand-over of every peer that is no witness and has said that its log is sound. A start first
hears from four peers, and one of those is no witness. So in a shard with one bad disk and one liar, a mark now changes nothing.

**The price.** A lost seat that lies can claim a sound log, and hand nothing over. The checks run first, and the log then says that they have found
nothing, and names that seat. Operators go on with `--force`. Waiting only for two such peers would spare them that, but fails if one of the two is down.

**Tests.** `a_mark_changes_nothing_in_a_shard_that_has_lost_only_one_disk`, and
`a_lost_seat_that_claims_a_sound_log_holds_up_a_revival_only_until_it_is_forced`.
