# 162. One unreadable file makes a replica exit at every start

**How it showed.** An independent check of the core damaged one blob file's extent. The replica exited within 4 s of
each of 8 starts. With the same file reading as zeros, it refilled its store.

**Cause.** The store's `classify` takes only a failed checksum or a missing file for damage.

**Fix.** A read that fails because of its file is damage: in the store, the log, the kept charter and a restored backup.
A failed write still stops the replica, as does a want of memory, descriptors or permission.

One fault may strike all six, so a damaged log or store is no longer deleted at once. It goes to a folder `damaged-*`,
until the replica is ready again, or until its disk has no room and [peers have given every page](345-deleted-on-claims.md).

**Cost.** The disk holds both copies during a repair, as far as it can. A passing error in a read costs a whole copy.

**Not chosen.** To delete as soon as three peers claim the data is simpler. But a peer finds its own damage only when it
is asked for that page, so three of six could each have trusted the others.

**Tests.** `a_file_that_cannot_be_read_is_damage`, `a_replica_rejoins_whichever_of_its_files_are_lost_or_unreadable` and
`a_fault_that_strikes_all_six_deletes_nothing`.
