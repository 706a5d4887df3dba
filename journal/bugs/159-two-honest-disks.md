# 159. A key replacement or a split can leave the data on two disks, from which no one may copy

**Open.** It is left only where a replacement is forced beside a replica that is already behind all kept history.

**How it showed.** It is what was left of [bug 135](135-one-copy-after-an-old-key.md), and an independent check showed
it on real processes: one replica is behind all kept history, a key is replaced, and two disks are lost. Seed
3500006009292 did the same to a split's child, with a liar, a long absence and one lost disk in each half. Commit
cc4126a5 then stopped the simulator from drawing that.

**Cause.** A full copy takes three sources, since two honest ones look just like a liar and a stale one. The old key
leaves before its successor has the data, and a child's seat has no source but its parent's disk.

**Fixed.** Both changes keep what used to be thrown away, and neither changes a message or a vote.

- A child links its seed's files, and leaves the seed with the parent until every peer has the data, or its history is
  pruned. So a child's seat that loses its folder takes the seed again. The simulator draws those faults again.
- `sign` and `submit` refuse a replacement unless the other five serve. From the commit until the successor has the
  data, replicas now prune nothing that one of those lacks. So it catches up from two sources, and is then the third.

**Cost.** An absent or lying replica makes history grow for the length of a notice, until the room left is an eighth of
the store. A seed keeps its files for up to the retention period.

**What is left.** With `--force`, a laggard, a successor and two lost disks still leave two copies. These were worked
through, and not built:

| way | why not |
|---|---|
| The old key serves pages until its successor has the data | Three sources must cut one snapshot, and its last is soon older than any that peers keep. To keep up it would have to read the new time's data, though it may be retired for having leaked. It also needs a seventh connection, and its address may be its successor's |
| Peers keep the old key seated, or vote no, while another is far behind | That goes by one peer's word, so a liar could keep a leaked key in its seat |
| Two sources will do, if two other replicas say that their disks are stale | It is safe within the faults allowed, and is the one to try next. But it gives up three sources just when a shard has shown that it has more faults than that |

**Tests.** `and_it_outlives_one_of_each`, `a_seed_can_be_taken_again_until_every_seat_of_the_child_has_the_data` and
`it_survives_two_if_that_replica_went_away_after_the_change_was_made` pass. `and_it_survives_two` is expected to fail.
