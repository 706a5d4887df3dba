//! The vote log's records under disk format 6. **This module is frozen.**
//!
//! Each type stops at the last field that an upgrade needs, and the rest of its record goes unread.

use std::sync::Arc;

use borsh::BorshDeserialize;
use ledgerline_protocol::{Decision, Epoch, Header, Part, Seal, Stamp, Timestamp};

#[derive(BorshDeserialize)]
pub(super) enum Record {
    Transaction { name: Name, part: Option<Arc<Part>>, fact: Fact },
    Sealed(Seal),
    HardState(HardState),
}

#[derive(BorshDeserialize)]
pub(super) enum Name {
    Header(Header),
    /// An earlier record has the header, unless both could have been pruned.
    Stamp(Stamp),
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) enum Fact {
    Voted(Vote),
    HandedOver,
    ChangedView,
    Outcome(Decision),
    VotedLate,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) enum Vote {
    Commit,
    Abort,
}

#[derive(Clone, Copy, Default, BorshDeserialize)]
pub(super) struct HardState {
    _position: (Timestamp, u64),
    pub closed: Epoch,
    _reported: Epoch,
    pub sealed: Epoch,
    pub fence: Timestamp,
    pub marked_through: Timestamp,
    pub stale: bool,
    pub seats_from: Timestamp,
}

impl Record {
    pub fn decode(mut bytes: &[u8]) -> Option<Record> {
        Record::deserialize(&mut bytes).ok()
    }
}

impl Fact {
    /// Whether the replica locked the part, and so may be one of its 4 voters.
    pub fn prepares(self) -> bool {
        matches!(self, Fact::Voted(Vote::Commit) | Fact::HandedOver | Fact::VotedLate)
    }
}
