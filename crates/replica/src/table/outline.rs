//! What a hand-over's list goes by. It has a small row of its own in the spill, so a list reads no part or proof.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Decision, Round, Stamp};

use super::Entry;

/// How far an entry has come.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Outline {
    pub stamp: Stamp,
    pub has_part: bool,
    pub is_held: bool,
    /// The round of its newest certificate.
    pub certified: Option<Round>,
    pub verdict: Option<Decision>,
    pub outcome: Option<Decision>,
}

impl Outline {
    pub fn of(entry: &Entry) -> Outline {
        Outline {
            stamp: entry.stamp,
            has_part: entry.part.is_some(),
            is_held: entry.is_held(),
            certified: entry.rounds().cert(),
            verdict: entry.verdict_says(),
            outcome: entry.outcome(),
        }
    }

    pub fn has_committed_part(self) -> bool {
        self.has_part && self.outcome == Some(Decision::Commit)
    }
}
