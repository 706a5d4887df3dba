//! What goes into the vote log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{
    Decision, Epoch, Header, Part, Position, Seal, Signed, Stamp, Timestamp, encode,
};

use crate::peers::BySeat;
use crate::transaction::{Stance, Vote};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// The part rides with the first fact that needs it.
    Transaction {
        name: Name,
        part: Option<Arc<Part>>,
        fact: Fact,
    },
    Sealed(Seal),
    Standing(Box<Standing>),
}

/// A log that holds only this record is stale whatever its peers say, and vouches for none of them.
pub fn stale_record() -> Vec<u8> {
    encode(&Record::Standing(Box::new(Standing { stale: true, ..Standing::default() })))
}

/// Which transaction a record is about.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Name {
    Header(Header),
    /// An earlier record has the header. If that one has been pruned, this one could have been too,
    /// because both are of the same epoch.
    Stamp(Stamp),
}

/// One step in a transaction's life at this replica.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Fact {
    Voted(Vote),
    HandedOver,
    Stance(Stance),
    Outcome(Decision),
}

/// All that a replica must remember apart from transactions. It is logged whole whenever any of it
/// changes, so that pruning can drop every earlier copy.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Standing {
    pub position: Position,
    /// It will never again vote commit in this epoch, or before.
    pub closed: Epoch,
    /// It has seen this epoch's seal, and so may have pruned its votes up to here.
    pub sealed: Epoch,
    /// It signs nothing about this time, or before.
    pub fence: Timestamp,
    /// It has found its disk stale, and has not rejoined yet.
    pub stale: bool,
    /// Each peer's newest position.
    pub witnessed: BySeat<Option<Signed>>,
}
