//! Token buckets for the work that a party can ask for, apart from voting.

use std::time::Duration;

use foldhash::HashMap;
use ledgerline_protocol::{Party, Peer, Timestamp};

use super::limits::{
    BATCHED, BURST_IN_LONG_TICK, FORGERIES, FREE_CHECKING_BYTES, LONG_TICK_BYTES, MEMBER_UNKNOWNS,
    PARKING, PEER_SIGNATURES, READING, REPLICA_UNKNOWNS, Rate,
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
    /// Headers that we have never seen, and which we are to answer for or learn the abort of.
    Unknown,
    /// Reads that wait for a write, when the room that all share is full.
    Parking,
    /// A peer's signatures, by what they are about, so that one that is busy with transactions is
    /// still heard on what keeps the seals going.
    StartSignature,
    SealSignature,
    TransactionSignature,
}

impl Work {
    /// `None` for a message that holds no signature, or that is ignored unless we asked for it.
    pub fn of_verifying(message: &Peer) -> Option<Work> {
        match message {
            Peer::Hello(_) | Peer::Welcome(_) | Peer::WantHandOver { .. } | Peer::HandOver(_) => {
                Some(Work::StartSignature)
            }
            Peer::Report(_) | Peer::Seal(_) => Some(Work::SealSignature),
            Peer::Outcome { .. } | Peer::Show { .. } => Some(Work::TransactionSignature),
            _ => None,
        }
    }

    /// Members are many, so their quotas add up to far more than a tick can do.
    pub(super) fn is_of_the_crowd(self, party: Party) -> bool {
        matches!((self, party), (Work::Reading | Work::Checking, Party::Member(_)))
    }

    fn rate(self, party: Party) -> Rate {
        match (self, party) {
            (Work::Reading | Work::Checking, _) => READING,
            (Work::Forgery, _) => FORGERIES,
            (Work::Batching, _) => BATCHED,
            (Work::Parking, _) => PARKING,
            (Work::Unknown, Party::Member(_)) => MEMBER_UNKNOWNS,
            (Work::Unknown, Party::Replica(_)) => REPLICA_UNKNOWNS,
            (Work::StartSignature | Work::SealSignature | Work::TransactionSignature, _) => {
                PEER_SIGNATURES
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Buckets {
    /// Each is kept as the time by which all that was spent will have been earned.
    earned_by: HashMap<(Party, Work), Timestamp>,
    /// The latest tick, and the bytes that it has read for all members together.
    tick: (Timestamp, u64),
}

impl Buckets {
    pub fn is_open(&self, party: Party, work: Work, now: Timestamp) -> bool {
        let is_short = work.is_of_the_crowd(party) && self.is_tick_long(now);
        let burst = if is_short { BURST_IN_LONG_TICK } else { work.rate(party).burst };
        !self.owes(party, work, now + burst)
    }

    pub fn is_tick_long(&self, now: Timestamp) -> bool {
        self.tick.0 == now && self.tick.1 > LONG_TICK_BYTES
    }

    pub fn owes(&self, party: Party, work: Work, now: Timestamp) -> bool {
        self.earned_by.get(&(party, work)).is_some_and(|earned_by| *earned_by > now)
    }

    pub fn spend(&mut self, party: Party, work: Work, amount: u64, now: Timestamp) {
        if amount > if work == Work::Checking { FREE_CHECKING_BYTES } else { 0 } {
            let earned_by = self.earned_by.entry((party, work)).or_default();
            let takes = Duration::from_micros(amount * 1_000_000 / work.rate(party).per_s);
            *earned_by = now.max(*earned_by) + takes;
            if work.is_of_the_crowd(party) {
                self.tick = (now, amount + if self.tick.0 == now { self.tick.1 } else { 0 });
            }
        }
    }
}
