//! What goes into the vote log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Batch, Epoch, Header, MemberId, Part, Revocation, Seal, Seat, Signature, Stamp, encode,
};

use crate::safety::sign_gate::HardState;
use crate::safety::txn_state::Fact;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum WalRecord {
    /// The part rides with the first fact that needs it.
    Transaction {
        name: Name,
        part: Option<Arc<Part>>,
        fact: Fact,
        /// The signatures of the certificate or the verdict that it brings.
        cited: Option<Cited>,
    },
    Sealed(Seal),
    HardState(Box<HardState>),
    /// A batch of one seat's votes and acks, which later records cite by its number.
    Batch {
        number: u64,
        seat: Seat,
        batch: Arc<Batch>,
    },
    /// From level 3.
    Frozen(MemberId, Revocation),
}

pub(crate) type Cited = [Citation; OVERLAP];

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Citation {
    InBatch { number: u64, place: u32 },
    Alone(Box<Signature>),
}

/// What a founder's log begins with, and the epoch through which that is needed. It says that the
/// replica has never signed anything. An empty log says no such thing, and counts as a lost one.
pub fn founding_record() -> (Epoch, Vec<u8>) {
    (Epoch(1), encode(&WalRecord::HardState(Box::new(HardState::founded()))))
}

/// Whether an encoded record is a hard state. One makes another needless, if it follows that at once.
pub fn is_hard_state(record: &[u8]) -> bool {
    const VARIANT: u8 = 2;
    record.first() == Some(&VARIANT)
}

/// Which transaction a record is about.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Name {
    Header(Header),
    /// The header is not known yet, or an earlier record has it. If that one has been pruned, this one
    /// could have been too, because both are of the same epoch.
    Stamp(Stamp),
}

impl Name {
    pub fn stamp(&self) -> Stamp {
        match self {
            Name::Header(header) => header.stamp(),
            Name::Stamp(stamp) => *stamp,
        }
    }
}
