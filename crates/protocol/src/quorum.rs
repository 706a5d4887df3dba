//! Every quorum size, derived from the number of faults that a shard tolerates.

use crate::Decision;

/// Faulty replicas that one shard tolerates: *f*.
pub const FAULTS: usize = 1;

/// Replicas in a shard.
pub const REPLICAS: usize = 5 * FAULTS + 1;

/// Any this many replicas include an honest one: the least that anyone believes.
pub const VOUCH: usize = FAULTS + 1;

/// Two sets of this size share an honest replica. It is the size of a shard's quorum in a proof,
/// and of a seal.
pub const OVERLAP: usize = 3 * FAULTS + 1;

/// The most replicas that anyone may wait for. This many matching acks decide.
pub const RESPONSIVE: usize = REPLICAS - FAULTS;

/// Replicas that must clear a reader that takes no lock. The others, with the liars among these,
/// are then too few to appeal for a write that it missed.
pub const CLEARANCES: usize = REPLICAS - FAULTS;

/// Peers that must have witnessed a replica's recent position before it signs.
pub const WITNESSES: usize = 2 * FAULTS + 1;

/// Peers that a starting replica must hear from: all that it may wait for.
pub const CONSULTED: usize = REPLICAS - 1 - FAULTS;

/// The votes that it takes for a decision.
#[derive(Clone, Copy)]
pub struct VoteQuorum {
    /// From every shard.
    pub commits: usize,
    /// From any one shard.
    pub aborts: usize,
}

/// Enough for the log shard to ack the decision. The opposite one may have as many.
pub const JUSTIFYING: VoteQuorum = VoteQuorum { commits: OVERLAP, aborts: VOUCH };

/// So many that the opposite decision can never be justified.
pub const FAST: VoteQuorum = VoteQuorum { commits: REPLICAS, aborts: OVERLAP };

impl VoteQuorum {
    pub fn of(self, decision: Decision) -> usize {
        match decision {
            Decision::Commit => self.commits,
            Decision::Abort => self.aborts,
        }
    }
}

const _: () = {
    assert!(2 * OVERLAP - REPLICAS > FAULTS, "two quorums share an honest replica");
    assert!(RESPONSIVE > (OVERLAP - 1) + (VOUCH - 1), "enough votes always justify something");
    assert!(2 * (RESPONSIVE - 2 * FAULTS) > RESPONSIVE, "a decision is every later majority");
    assert!(WITNESSES + CONSULTED - (REPLICAS - 1) > FAULTS, "an honest witness is consulted");
};
