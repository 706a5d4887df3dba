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

/// Two sets of this size share an honest replica. It is the quorum of the commit votes that justify
/// a commit, of acks, confirmations and view changes, and of a seal.
pub const OVERLAP: usize = 3 * FAULTS + 1;

/// The replicas that answer while only the liar is silent. It is worth a short wait for this many.
pub const RESPONSIVE: usize = REPLICAS - FAULTS;

/// Replicas that must clear a reader that takes no lock. The others, with the liars among these,
/// are then too few to appeal for a write that it missed.
pub const CLEARANCES: usize = REPLICAS - FAULTS;

/// First votes to commit, from every shard, that make a commit final. With any fewer, four replicas
/// that stand two against two could not tell whether the other two had made it so.
pub const FAST_COMMIT: usize = REPLICAS;

/// Commit votes in an appeal.
pub const APPEAL: usize = 2 * FAULTS + 1;

/// Abort votes, from one shard, that make an abort final.
pub const FAST_ABORT: usize = REPLICAS - FAULTS;

/// Peers that must have witnessed a replica's recent position before it signs.
pub const WITNESSES: usize = 2 * FAULTS + 1;

/// Peers that a starting replica must hear from: all that it may wait for.
pub const CONSULTED: usize = REPLICAS - 1 - FAULTS;

/// Of those, the ones that must remember what they witnessed. They include a witness, and the liar
/// cannot both be that one and pose as the one that has forgotten.
pub const REMEMBERING: usize = REPLICAS - WITNESSES;

/// Peers that must turn a retired replica away before it stops. Beside two lost disks, one of them still
/// has the seal of its time.
pub const RELEASING: usize = 2 * FAULTS + 1;

const _: () = {
    assert!(2 * OVERLAP - REPLICAS > FAULTS, "two quorums share an honest replica");
    assert!(OVERLAP + 2 * FAULTS <= REPLICAS, "a liar and an outage leave a quorum");
    assert!(VOUCH_SEALED + 3 * FAULTS <= REPLICAS, "four that work can do without one");
    assert!(FAST_COMMIT + VOUCH - REPLICAS > FAULTS, "a fast commit leaves no abort justified");
    assert!(FAST_ABORT + APPEAL - REPLICAS > FAULTS, "a fast abort leaves no appeal");
    assert!(OVERLAP >= APPEAL + VOUCH - 1, "four votes justify an abort or make an appeal");
    assert!(APPEAL + CONSULTED - (REPLICAS - 1) > FAULTS, "a hand-over lists what is appealed");
    assert!(WITNESSES + CONSULTED - (REPLICAS - 1) > FAULTS, "an honest witness is consulted");
    assert!(WITNESSES + REMEMBERING > REPLICAS - 1, "a witness is among those that remember");
    assert!(REMEMBERING + 2 * FAULTS < REPLICAS, "two lost disks leave enough that remember");
};
