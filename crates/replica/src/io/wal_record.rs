//! What goes into the vote log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Header, Part, Seal, Stamp, encode};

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

/// A log that holds only this record is stale whatever its peers say, and vouches for none of them.
pub fn stale_record() -> Vec<u8> {
    encode(&WalRecord::HardState(Box::new(HardState { stale: true, ..HardState::default() })))
}

/// Which transaction a record is about.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Name {
    Header(Header),
    /// An earlier record has the header. If that one has been pruned, this one could have been too,
    /// because both are of the same epoch.
    Stamp(Stamp),
}
