//! The two kinds of proof, and how many replicas' keys it takes to forge each.
//!
//! While a transaction is decided, no more than *f* keys of a shard may be in the wrong hands. But a
//! proof is kept for years, and the keys of its time may leak at any later date.

use crate::quorum::{OVERLAP, VOUCH};
use crate::{Proof, ShardProof, Verified};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofKind {
    /// It rests on what replicas said before the seal, in at least one shard.
    Votes,
    /// It is made of every touched shard's seal.
    Receipt,
}

impl ProofKind {
    /// The fewest keys of one shard with which an author can make such a proof of its own aborted
    /// transaction, after the event.
    ///
    /// Two honest replicas may ack a round that their shard then gives up, so a forger has acks to
    /// build on, and lacks only *f* + 1 more. No honest replica ever seals an aborted transaction, so a
    /// forger must sign all of a seal.
    pub fn keys_to_forge(self) -> usize {
        match self {
            ProofKind::Votes => VOUCH,
            ProofKind::Receipt => OVERLAP,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            ProofKind::Votes => "votes",
            ProofKind::Receipt => "receipt",
        }
    }
}

impl Verified<Proof> {
    pub fn kind(&self) -> ProofKind {
        let is_sealed = |share| matches!(share, &ShardProof::Receipt(_));
        if self.shards.iter().all(is_sealed) { ProofKind::Receipt } else { ProofKind::Votes }
    }
}
