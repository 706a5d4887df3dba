//! Every quorum size, derived from the number of faults that a shard tolerates.

/// Faulty replicas that one shard tolerates: *f*.
pub const FAULTS: usize = 1;

/// Replicas in a shard.
pub const REPLICAS: usize = 5 * FAULTS + 1;

/// Any this many replicas include an honest one: the least that anyone believes.
pub const VOUCH: usize = FAULTS + 1;

/// Any this many include an honest one whose store is sound. It takes them to vouch for sealed data that
/// nothing else will check.
pub const VOUCH_SEALED: usize = 2 * FAULTS + 1;

/// The size of a [`Quorum`](crate::Quorum). Two sets of this size share an honest replica.
pub const OVERLAP: usize = 3 * FAULTS + 1;

/// The replicas that answer while only the liar is silent. It is worth a short wait for this many.
pub const RESPONSIVE: usize = REPLICAS - FAULTS;

/// Peers that a replica must have heard lately, to have its lease. With itself they are a quorum.
pub const LEASE_PEERS: usize = OVERLAP - 1;

/// Replicas whose lack of a yes vote leaves too few for a quorum.
pub const BLOCKING: usize = REPLICAS - OVERLAP + 1;

/// Peers that a starting replica must hear from: all that it may wait for.
pub const CONSULTED: usize = REPLICAS - 1 - FAULTS;

/// Peers that must turn a retired replica away before it stops. Beside two lost disks, one of them still
/// has a seal of the time after it.
pub const RELEASING: usize = 2 * FAULTS + 1;

const _: () = {
    assert!(2 * OVERLAP - REPLICAS > FAULTS, "two quorums share an honest replica");
    assert!(OVERLAP + 2 * FAULTS <= REPLICAS, "a liar and an outage leave a quorum");
    assert!(VOUCH_SEALED + 3 * FAULTS <= REPLICAS, "four that work can do without one");
    assert!(CONSULTED == OVERLAP, "a start's hand-overs are a quorum");
    assert!(
        (OVERLAP - 1) + CONSULTED - (REPLICAS - 1) > FAULTS,
        "of any quorum with an earlier start, an honest replica gives a hand-over"
    );
};
