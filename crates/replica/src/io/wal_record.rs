//! What goes into the vote log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Epoch, Header, Part, Seal, Stamp, encode};

use crate::safety::sign_gate::HardState;
use crate::safety::txn_state::Fact;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum WalRecord {
    /// The part rides with the first fact that needs it.
    Transaction {
        name: Name,
        part: Option<Arc<Part>>,
        fact: Fact,
    },
    Sealed(Seal),
    HardState(Box<HardState>),
}

/// What a founder's log begins with, and the epoch through which that is needed. It says that the
/// replica has never signed anything. An empty log says no such thing, and counts as a lost one.
pub fn founding_record() -> (Epoch, Vec<u8>) {
    (Epoch(1), encode(&WalRecord::HardState(Box::default())))
}

/// Which transaction a record is about.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Name {
    Header(Header),
    /// An earlier record has the header. If that one has been pruned, this one could have been too,
    /// because both are of the same epoch.
    Stamp(Stamp),
}
