//! Token buckets for the work that a party can ask for, apart from voting.

use std::time::Duration;

use foldhash::HashMap;
use ledgerline_protocol::{Party, Peer, Timestamp};

use super::limits::{
    BATCHED, FORGERIES, FREE_CHECKING_BYTES, MEMBER_UNKNOWNS, PEER_SIGNATURES, READING,
    REPLICA_UNKNOWNS, Rate,
};

/// Each party has a bucket for each of these.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Work {
    /// Bytes read in order to answer.
    Reading,
    /// Bytes read in order to vote. It is apart, so that a member which has read all that it may can
    /// still commit.
    Checking,
    /// Bad signatures, and evidence that proves nothing.
    Forgery,
    /// Signatures added to a batch before anyone knows whether they are needed.
    Batching,
    /// Headers that we have never seen, and whose abort we are to vote, ack or learn.
    Unknown,
    /// A peer's signatures, by what they are about, so that one that is busy with transactions is
    /// still heard on what keeps its lease and the seals going.
    PositionSignature,
    SealSignature,
    TransactionSignature,
}

impl Work {
    /// `None` for a message that holds no signature, or that is ignored unless we asked for it.
    pub fn of_verifying(message: &Peer) -> Option<Work> {
        match message {
            Peer::Position(_) => Some(Work::PositionSignature),
            Peer::Report(_) | Peer::Seal(_) => Some(Work::SealSignature),
            Peer::Outcome { .. } | Peer::Fallback { .. } | Peer::Propose { .. } => {
                Some(Work::TransactionSignature)
            }
            _ => None,
        }
    }

    fn rate(self, party: Party) -> Rate {
        match (self, party) {
            (Work::Reading | Work::Checking, _) => READING,
            (Work::Forgery, _) => FORGERIES,
            (Work::Batching, _) => BATCHED,
            (Work::Unknown, Party::Member(_)) => MEMBER_UNKNOWNS,
            (Work::Unknown, Party::Replica(_)) => REPLICA_UNKNOWNS,
            (Work::PositionSignature | Work::SealSignature | Work::TransactionSignature, _) => {
                PEER_SIGNATURES
            }
        }
    }
}

/// Each bucket is kept as the time by which all that was spent will have been earned.
#[derive(Default)]
pub(super) struct Buckets(HashMap<(Party, Work), Timestamp>);

impl Buckets {
    pub fn is_open(&self, party: Party, work: Work, now: Timestamp) -> bool {
        !self.owes(party, work, now + work.rate(party).burst)
    }

    pub fn owes(&self, party: Party, work: Work, now: Timestamp) -> bool {
        self.0.get(&(party, work)).is_some_and(|earned_by| *earned_by > now)
    }

    pub fn spend(&mut self, party: Party, work: Work, amount: u64, now: Timestamp) {
        if amount > if work == Work::Checking { FREE_CHECKING_BYTES } else { 0 } {
            let earned_by = self.0.entry((party, work)).or_default();
            let takes = Duration::from_micros(amount * 1_000_000 / work.rate(party).per_s);
            *earned_by = now.max(*earned_by) + takes;
        }
    }
}
