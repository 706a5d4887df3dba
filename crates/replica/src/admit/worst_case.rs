//! What the limits come to, at worst. The build fails if one outgrows the figures in `docs/internals/stalls.md`.

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};

use super::limits::{
    BACKLOG_BYTES, LEAST_SHARED_ROOM_BYTES, MOST_SHARED_ROOM_BYTES, OWN_ROOM_BYTES,
    SMALL_PART_BYTES,
};
use super::quota::Sizes;

/// The most parts that so many `members` can have undecided at one replica, with so many `commits` in its memory.
pub const fn most_undecided(members: usize, commits: usize) -> usize {
    most_in_pool(Sizes::HOME, members, commits)
}

const fn most_in_pool(
    Sizes { own, earned, shared }: Sizes,
    members: usize,
    commits: usize,
) -> usize {
    let earned =
        if commits < earned / SMALL_PART_BYTES { commits } else { earned / SMALL_PART_BYTES };
    (shared + members * own) / SMALL_PART_BYTES + earned + members
}

/// The most memory that so many members' transactions can take at a replica, with those in their backlogs.
pub(crate) const fn whole_room_bytes(members: usize) -> usize {
    MOST_SHARED_ROOM_BYTES + members * OWN_ROOM_BYTES
}

/// What a part takes a live replica's voting thread on average, under attack and past its limit.
const PART_US: usize = 31;

/// What a crowd of 102 can leave there, however much it has committed.
pub(crate) const UNDECIDED_AT_A_REPLICA: usize = {
    let (crowd, shards, commits) = (102, 16, usize::MAX);
    let at_a_replica = most_undecided(crowd, commits);
    // Each honest replica may be shown different parts. But another shard asks only about those that it has said yes
    // to, which three of its honest replicas have admitted.
    let honest = REPLICAS - 1;
    let in_another_shard =
        most_in_pool(Sizes::foreign(shards), crowd, commits) * honest / (OVERLAP - 1);
    let for_one_shard = honest * at_a_replica + (shards - 1) * in_another_shard;
    // A seal of 4.5 s, and a write within 2 s, both leave only 1.5 s for these. So at worst both are 0.5 s late.
    assert!(at_a_replica <= 7_622 && for_one_shard * PART_US <= 2_020_000);
    assert!(whole_room_bytes(crowd) <= 1_608 << 20);
    assert!(LEAST_SHARED_ROOM_BYTES + crowd * OWN_ROOM_BYTES <= 888 << 20);
    // A waiting part is not undecided, since no one has to vote on it. Junk that waits leaves the room to what commits.
    assert!(crowd * BACKLOG_BYTES <= LEAST_SHARED_ROOM_BYTES / 4);
    at_a_replica
};
