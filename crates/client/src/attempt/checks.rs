//! What a transaction that writes nothing carries from one check to the next.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::{Entry, Key, Timestamp};

use super::read_write_set::ReadWriteSet;

/// What a transaction's checks have shown so far.
#[derive(Default)]
pub(super) struct Checks {
    pub stale: u32,
    /// It is after every write to the keys last checked that was saved before that check.
    pub not_before: Timestamp,
    /// What the next attempt is to take in place of reads.
    pub known: BTreeMap<Key, Entry>,
    /// Reads that held together at a time, and the attempt that is run on them.
    pub confirmed: Option<(u32, Timestamp, ReadWriteSet)>,
    /// The latest attempt went to the vote, which needs the newest version of a counter.
    pub has_voted: bool,
    /// The latest attempt, or the next, is timed for a pause or a slot, or follows one.
    pub is_timed: bool,
    /// How long the last check that waited for no pause took, and the last attempt before its check.
    pub round_trip: Duration,
    pub ran_for: Duration,
}

impl Checks {
    /// Whether the next attempt is to begin at once, since it is timed for a pause or follows one.
    pub fn is_in_step(&self) -> bool {
        !self.known.is_empty()
    }

    /// Whether this `attempt` runs on reads that are confirmed, and so may have nothing to send.
    pub fn is_confirmed(&self, attempt: u32) -> bool {
        self.confirmed.as_ref().is_some_and(|(number, ..)| *number == attempt)
    }

    pub fn note_vote(&mut self) {
        (self.has_voted, self.is_timed, self.confirmed) = (true, false, None);
    }

    pub fn take_known(&mut self) -> BTreeMap<Key, Entry> {
        std::mem::take(&mut self.known)
    }
}
