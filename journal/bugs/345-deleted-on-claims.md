# 345. A repair that needed the room deleted damaged files on its peers' word

**How it showed.** An independent check of [the fix of bug 162](162-unreadable-file.md) changed one byte on each of six
disks: in `CURRENT` on three, and in one document on the others. The first three began to copy, ran short of room, and
deleted their old files. Only then did the others read that document. In one run of three, no sound copy of it was left.

**Cause.** `Replica::can_be_refilled` went by three peers' beacons, and a peer finds its damage only when it reads it.

**Fix.** A copy that runs out of room beside damaged files pauses for a *rehearsal*. That fetches every page of data and
history, from the usual number of sources, and stores none. Only then is the damaged store deleted. Of all the replicas
that do so, one is the last to fetch a given page, and its sources still have that page. A damaged log now stays until
the start has had its hand-overs, since no page has what is unsealed.

| option | why not |
|---|---|
| Never delete before the replica is ready | One damaged file would keep out, for good, a replica whose disk is over half full |
| Ask only for digests | Only a page says where the next begins, and a digest does not cover a document's bytes |
| Rehearse only what is left to copy | What was copied may be from an older snapshot than the damaged store had reached |
| Pause only once the disk is exhausted | The copy would first use up the room for merging tables |

**A wrong guess.** At first the store, too, waited for the hand-overs. The simulator's scripts passed, and a real replica
never rejoined: one that has lost its log takes the data before it asks for any.

**Cost.** Such a repair fetches everything twice. If the rehearsal outlasts the retention period, the copy begins again.
A disk that holds both copies pays nothing.

**Tests.** `damaged_files.rs` in the simulator, whose random runs now rehearse every copy that runs out of room, and
`a_damaged_store_is_refilled_on_a_volume_that_cannot_hold_it_twice`.
