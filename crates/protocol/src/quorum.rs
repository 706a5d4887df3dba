//! Every quorum size, derived from the number of faults that a shard tolerates.

/// Faulty replicas that one shard tolerates: *f*.
pub const FAULTS: usize = 1;

/// Replicas in a shard. This many commit votes from every shard commit on the fast path.
pub const REPLICAS: usize = 5 * FAULTS + 1;

/// Any this many replicas include an honest one: the least that anyone believes. This many abort
/// votes justify abort.
pub const VOUCH: usize = FAULTS + 1;

/// Two sets of this size share an honest replica. It is the size of a shard's quorum in a proof,
/// of a fast abort, and of a seal.
pub const OVERLAP: usize = 3 * FAULTS + 1;

/// The most replicas that anyone may wait for. This many matching acks decide.
pub const RESPONSIVE: usize = REPLICAS - FAULTS;

/// Peers that must have witnessed a replica's recent position before it signs.
pub const WITNESSES: usize = 2 * FAULTS + 1;

/// Peers that a starting replica must hear from: all that it may wait for.
pub const CONSULTED: usize = REPLICAS - 1 - FAULTS;

const _: () = {
    assert!(2 * OVERLAP - REPLICAS > FAULTS, "two quorums share an honest replica");
    assert!(RESPONSIVE > (OVERLAP - 1) + (VOUCH - 1), "enough votes always justify something");
    assert!(2 * (RESPONSIVE - 2 * FAULTS) > RESPONSIVE, "a decision is every later majority");
    assert!(WITNESSES + CONSULTED - (REPLICAS - 1) > FAULTS, "an honest witness is consulted");
};
