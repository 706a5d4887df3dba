//! The large parts that are undecided.
//!
//! A window counts parts, but the largest take a hundred times as long to finish as a usual one. Once a
//! part has its votes none of that work can be refused, so it is bounded on arrival, by weight.

use ledgerline_protocol::MemberId;

use super::limits::{LARGE_PART_BYTES, OWN_LARGE_BYTES, SHARED_LARGE_BYTES};
use super::room::Room;

/// What one part counts for. Nothing, unless it is large.
#[derive(Default)]
pub(super) struct Load(usize);

/// All of them count against what is shared, so a crowd that has one each leaves itself little more.
#[derive(Default)]
pub(super) struct LargeParts(Room<SHARED_LARGE_BYTES, 0>);

impl LargeParts {
    pub fn admit(&self, author: MemberId, weight: usize) -> bool {
        weight <= LARGE_PART_BYTES
            || self.0.held_by(author) < OWN_LARGE_BYTES
            || self.0.fits(author, weight)
    }

    pub fn enter(&mut self, author: MemberId, weight: usize) -> Load {
        if weight <= LARGE_PART_BYTES {
            return Load(0);
        }
        self.0.reweigh(author, 0, weight);
        Load(weight)
    }

    pub fn leave(&mut self, author: MemberId, load: &mut Load) {
        if load.0 > 0 {
            self.0.reweigh(author, std::mem::take(&mut load.0), 0);
        }
    }
}
