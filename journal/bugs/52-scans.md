# 52. A member could stop a shard with scans

**How it showed.** In three ways, with 1,500 small requests or ten checks a second. In front of large records nothing was saved for over 30 s, over 100,000 deleted
rows for 17 s, and over the member's own locks for 22 s. An honest listing of a busy queue would in time have met the second.

**Cause.** The limits on a page bounded what a scan returned, and nothing bounded what it passed. It loaded 128 documents ahead and was charged for none. RocksDB
skipped deleted rows unseen. And every key that was merely read was passed, in each of a request's 16 scans.

**Fix.** A scan has a reach of 24 MiB, against which the store counts documents and deleted rows too, and the ranges of one request may hold 32,768 locks. One that is cut short
returns an error, from which no page and no commit vote can be made. A late vote tries again with twice the reach. Only keys that are written are kept in order, and
over 131,072 keys they always are, since sorting a million at once would itself make a tick long.

A vote or a check on 1,000 records of 1 MiB was a twin of this, and is cut short at 128 MiB in the same way. A check could also name one busy counter
1,000 times, and may no longer name any key twice.

Refusing would have ended honest listings for good, so the store surveys in the background a range in which a scan has met many deleted rows, and remembers the gaps.
Writes split them. Later scans jump them, in the newest state and in every later snapshot.

**Test.** Six in `voting_attacks::work`, among them `a_scan_that_is_cut_short_is_refused_and_does_not_pass_for_one_that_found_nothing`;
`a_late_vote_is_not_given_up_because_its_scans_were_cut_short`; `deleted_rows_cut_a_scan_short_only_until_the_store_has_found_a_way_past_them` and
`scans_that_jump_deleted_rows_miss_nothing_in_any_state` in `storage::store`; and five on real replicas, in `hostile_work`.

**Cost.** A range in which tens of thousands of keys, or 24 MiB of records, have just been deleted cannot be scanned until they are sealed, except at a snapshot. Gaps are kept in
memory, at most 16,384 of them, so after a restart the first listing of a long queue waits for its survey.

**What failed.** RocksDB's iterator does not say how far it had got when it gives up, so a scan cannot leave its progress to the next. To compact such ranges would rewrite the oldest run.

**Found by an independent check.** Four ways past the reach, all in `recovery::dear_reads`:

- An appeal had its late vote tried again each time it was shown, by anyone, and at the author's cost: 4,752 MiB of reading in 300 ms.
  An attempt now waits until the last has been made up for.
- Late votes were outside the quota for dear jobs. They now have one of their own, and wait for it.
- Documents that were spilled did not count as loaded, so one vote could read 1,000 MiB of them. And a liar's `WantWriters` had them
  all loaded for nothing, where the part itself names their writers.
- While the seals were catching up, each read of a busy key passed all its spilled writes that had since been sealed and deleted,
  at no charge. It now begins after the last seal.

The cost is that a part which reads over 128 MiB of spilled records is refused until the seals resume.
