//! What the disk has room for, beside all that is on its way there.

use std::collections::BTreeMap;

use ledgerline_protocol::{Epoch, MemberId, Part, Write};

use crate::io::Space;

/// The disk keeps room for what is unsealed this many times over. It becomes rows and history, and tables
/// are merged. A spill is written again when the seals resume, and by each restart before then.
const UNSEALED_TIMES: u64 = 4;

/// About what an item gains on its way into a row.
const ROW_BYTES: usize = 64;

#[derive(Clone, Debug)]
pub struct DiskUse {
    pub store_bytes: u64,
    /// What is left for new data. With none, the replica votes for no transaction that adds any.
    pub room_bytes: u64,
    /// The bytes of each member's parts that have committed since the start, most first. Copied epochs are left out.
    pub committed: Vec<(MemberId, u64)>,
}

pub(crate) struct Room {
    /// As the tick began.
    pub(super) space: Space,
    /// All that has been written to the spill since it was last empty.
    pub(super) spilled_bytes: u64,
    /// The parts in the log, by their unapplied epochs, and in all. Those that abort never reach the spill.
    logged: BTreeMap<Epoch, u64>,
    logged_bytes: u64,
    /// By member.
    committed_bytes: Vec<u64>,
}

fn weight(part: &Part) -> u64 {
    (part.bytes() + part.items.len() * ROW_BYTES) as u64
}

/// A change to the charter does not count, since it may be the way out.
fn adds_data(part: &Part) -> bool {
    part.writes().any(|(_, write)| *write != Write::Delete) && part.charter_record().is_none()
}

impl Room {
    pub(super) fn new(space: Space) -> Room {
        let (spilled_bytes, logged, logged_bytes, committed_bytes) = Default::default();
        Room { space, spilled_bytes, logged, logged_bytes, committed_bytes }
    }

    pub fn note_logged(&mut self, epoch: Epoch, part: &Part) {
        *self.logged.entry(epoch).or_default() += weight(part);
        self.logged_bytes += weight(part);
    }

    pub(super) fn note_applied(&mut self, epoch: Epoch) {
        while let Some(first) = self.logged.first_entry().filter(|first| *first.key() <= epoch) {
            self.logged_bytes -= first.remove();
        }
    }

    pub fn note_commit(&mut self, author: MemberId, part: &Part) {
        let author = usize::from(author.0);
        self.committed_bytes.resize(self.committed_bytes.len().max(author + 1), 0);
        self.committed_bytes[author] += weight(part);
    }

    fn spare_bytes(&self) -> u64 {
        let unsealed_bytes = self.spilled_bytes.max(self.logged_bytes);
        self.space.free_bytes.saturating_sub(UNSEALED_TIMES * unsealed_bytes)
    }

    fn bytes_for_data(&self) -> u64 {
        self.spare_bytes().saturating_sub(self.space.reserve_bytes)
    }

    /// Every part takes some room, even one that only reads.
    pub fn is_spent(&self) -> bool {
        self.spare_bytes() == 0
    }

    pub fn takes(&self, part: &Part) -> bool {
        self.bytes_for_data() > 0 || !(self.is_spent() || adds_data(part))
    }

    pub fn disk_use(&self) -> DiskUse {
        let members = (0..=u16::MAX).map(MemberId).zip(self.committed_bytes.iter().copied());
        let mut committed = Vec::from_iter(members.filter(|(_, bytes)| *bytes > 0));
        committed.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
        DiskUse { store_bytes: self.space.used_bytes, room_bytes: self.bytes_for_data(), committed }
    }
}
