# Errors of the disk that pass

**The problem.** [Bug 162](bugs/162-unreadable-file.md) made a failed read count as damage, so that one bad sector would
not end a replica at every start. But `EIO` also comes from a link to the disk that is down for a moment, and that can
strike a whole shard. [851](bugs/851-passing-read-error.md) and [852](bugs/852-failed-sync-discards-log.md) followed.

**The rule.** Damage is wrong bytes, a missing file, or `EIO` on a read that persists after pauses while other files
beside it can be read. A full disk or quota is waited out. Anything else stops the replica and changes nothing.

| option for a failed read | why not, or why |
|---|---|
| Always stop | That is bug 162 again |
| Count two failures of the replica as damage | Two passing faults a month apart would count, and the second start may not read that sector at all |
| Read the file again after pauses (chosen) | It also tells a failed write from a failed read, with no need to know which call it was |
| Only that | Any pause is shorter than some outage of shared storage |
| Also take the store back once it verifies (chosen) | Then the length of the pause only decides how often a copy is begun in vain |

**A store that is taken back does not make its replica stale.** That was the first plan, as the cautious one. But the
fault that matters strikes all six, and six stale replicas stop a shard for good. Nor is it needed: the vote log was never
touched, and an older store beside a sound log is what a restore or a torn manifest leaves, which a start already brings
up from peers. It is taken back only if it has a later seal than the new store, and it is copied by links, so a crash
midway loses nothing.

**A vote log is never taken back,** since the replica may have spoken without it. The first form of this fix therefore
still lost every log to an outage of all reads for 16 s. So if no file in the folder can be read, the fault is the disk's,
and the replica stops. A fault that hides only the segments of four logs for over 8 s, just while they are replayed, still
stops the shard.

**Verifying reads each file, and then each row.** Rows alone would miss a bad sector in a table's filter, and the store
would be set aside and taken back for ever. The checksums of whole files would fail on the half-written output of a merge.

**A failed sync is mended in place.** A copy and a rename would need room, would part the file from its links in seeds and
backups, and on btrfs or XFS could share the very blocks that were never written. The note comes before the sync, because
a disk that fails the sync may refuse the note too. The log's own sync needs no note: replay drops the segment's pages, and
so reads what the disk has.
