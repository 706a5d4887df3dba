//! What the disk has room for, beside all that is on its way there.
//!
//! | as the disk fills, it is | and the replica |
//! |---|---|
//! | low | counts what each member takes |
//! | rationed | lets none take more than it leaves |
//! | full | votes for no new data |
//! | spent | votes for nothing, but still decides and seals |
//! | brimming | takes in no new transaction while its seals are held up |
//! | exhausted | only answers reads |

use std::collections::BTreeMap;

use ledgerline_protocol::{Epoch, MemberId, Part, Write};

use super::page_format::PAGE_BYTES;
use crate::io::Space;
use crate::safety::seal_rules::RUN_EPOCHS;

/// The disk keeps room for what is unsealed this many times over. It becomes rows and history, and tables
/// are merged. A spill is written again when the seals resume, and by each restart before then.
const UNSEALED_TIMES: u64 = 4;

/// About what an item gains on its way into a row.
const ROW_BYTES: usize = 64;

/// More than a seal takes in the store, with the longest paths that a run gives it.
const SEAL_BYTES: u64 = 3 << 10;

/// A young shard's history grows even if nothing commits, so new data leaves room for the seals of its first
/// retention period, or of this many epochs. They stay for up to a third longer than the period.
const YOUNG_EPOCHS: u64 = 6 * 3_600;
const LINGERING_SEAL_BYTES: u64 = SEAL_BYTES * 4 / 3;

/// So much of a store leaves no room for seals, or a disk that is smaller than those would take no data at all.
const TRIAL_BYTES: u64 = 64 << 20;

/// Each step of pruning forgives this share of what was taken only for history.
const FORGIVEN_ONE_IN: u64 = 8;

const RESUMING_SEALS: u64 = 2_048;

/// The disk is rationed once the room for data is less than this share of the store, and the size of the reserve.
/// It is low from twice that.
const RATIONED_ONE_IN: u64 = 8;

#[derive(Clone, Debug)]
pub struct DiskUse {
    pub store_bytes: u64,
    /// What is left for new data. With none, the replica votes for no transaction that adds any.
    pub room_bytes: u64,
    /// Whether what is left is only for the members that have taken less.
    pub is_rationed: bool,
    /// Whether the replica has stopped storing anything.
    pub is_exhausted: bool,
    /// The bytes of each member's parts that have committed since the start, most first. Copied epochs are left out.
    pub committed: Vec<(MemberId, u64)>,
}

pub(crate) struct Room {
    /// As the tick began.
    pub(super) space: Space,
    /// What new data leaves for the seals that the history has yet to gain.
    coming_seal_bytes: u64,
    /// The epoch that was applied when the disk became exhausted, while it is.
    exhausted_at: Option<Epoch>,
    /// All that has been written to the spill since it was last empty.
    pub(super) spilled_bytes: u64,
    /// The parts in the log, by their unapplied epochs, and in all. Those that abort never reach the spill.
    logged: BTreeMap<Epoch, u64>,
    logged_bytes: u64,
    /// By member.
    committed_bytes: Vec<u64>,
    /// What each member has had logged since the disk became low.
    taken: BTreeMap<(MemberId, Purpose), Taken>,
}

#[derive(Clone, Copy, Default)]
struct Taken {
    bytes: u64,
    /// The most room for data that there has been since it began to take any.
    most_room_bytes: u64,
}

/// Each is rationed apart, so a member that can add no more can still delete, and then still propose a change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Data,
    ReadsAndDeletes,
    Charter,
}

fn weight(part: &Part) -> u64 {
    (part.bytes() + part.items.len() * ROW_BYTES) as u64
}

fn purpose(part: &Part) -> Purpose {
    match part.charter_record() {
        Some(_) => Purpose::Charter,
        None if part.writes().any(|(_, write)| *write != Write::Delete) => Purpose::Data,
        None => Purpose::ReadsAndDeletes,
    }
}

impl Room {
    pub(super) fn new(space: Space) -> Room {
        let (exhausted_at, spilled_bytes, logged, logged_bytes, committed_bytes, taken) =
            Default::default();
        Room {
            space,
            coming_seal_bytes: 0,
            exhausted_at,
            spilled_bytes,
            logged,
            logged_bytes,
            committed_bytes,
            taken,
        }
    }

    /// The history is `short_by` so many epochs of the retention period.
    pub(super) fn measure(&mut self, space: Space, applied: Epoch, short_by: u64) {
        self.space = space;
        let coming_bytes = short_by.min(YOUNG_EPOCHS) * LINGERING_SEAL_BYTES;
        self.coming_seal_bytes = coming_bytes.min(space.used_bytes.saturating_sub(TRIAL_BYTES));
        let is_exhausted = space.left_bytes <= self.logged_bytes;
        self.exhausted_at = is_exhausted.then(|| self.exhausted_at.unwrap_or(applied));
        if !self.is_low() {
            self.taken.clear();
        }
        let room_bytes = self.bytes_for_data();
        for taken in self.taken.values_mut() {
            taken.most_room_bytes = taken.most_room_bytes.max(room_bytes);
        }
    }

    pub fn note_logged(&mut self, epoch: Epoch, author: MemberId, part: &Part) {
        let room_bytes = self.bytes_for_data();
        *self.logged.entry(epoch).or_default() += weight(part);
        self.logged_bytes += weight(part);
        if self.is_low() {
            let first = Taken { bytes: 0, most_room_bytes: room_bytes };
            self.taken.entry((author, purpose(part))).or_insert(first).bytes += weight(part);
        }
    }

    pub(super) fn note_applied(&mut self, epoch: Epoch) {
        while let Some(first) = self.logged.first_entry().filter(|first| *first.key() <= epoch) {
            self.logged_bytes -= first.remove();
        }
    }

    pub(super) fn note_pruned(&mut self) {
        let for_history = self.taken.iter_mut().filter(|((_, it), _)| *it != Purpose::Data);
        for_history.for_each(|(_, taken)| taken.bytes -= taken.bytes / FORGIVEN_ONE_IN);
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

    pub fn bytes_for_data(&self) -> u64 {
        self.spare_bytes().saturating_sub(self.space.reserve_bytes + self.coming_seal_bytes)
    }

    pub fn is_full(&self) -> bool {
        self.bytes_for_data() == 0
    }

    /// Every part takes some room, even one that only reads.
    pub fn is_spent(&self) -> bool {
        self.spare_bytes() == 0
    }

    fn rationed_bytes(&self) -> u64 {
        self.space.used_bytes / RATIONED_ONE_IN + self.space.reserve_bytes
    }

    fn is_low(&self) -> bool {
        self.bytes_for_data() <= 2 * self.rationed_bytes()
    }

    pub fn is_rationed(&self) -> bool {
        self.bytes_for_data() <= self.rationed_bytes()
    }

    /// Even an abort is logged. While seals are held up, aborts must leave the room to seal again: for the rows and
    /// the history of what is logged, and for seals until the log is pruned.
    pub fn is_brimming(&self) -> bool {
        self.space.left_bytes <= 2 * self.logged_bytes + RESUMING_SEALS * SEAL_BYTES
    }

    pub fn is_exhausted(&self) -> bool {
        self.exhausted_at.is_some()
    }

    pub fn takes(&self, author: MemberId, part: &Part) -> bool {
        if !self.is_rationed() {
            return true;
        }
        let purpose = purpose(part);
        let taken = self.taken.get(&(author, purpose)).copied().unwrap_or_default();
        // Data that has replaced other data gives its room back.
        let gone_bytes = taken.most_room_bytes.saturating_sub(self.bytes_for_data());
        let most_bytes = if purpose == Purpose::Data { gone_bytes } else { u64::MAX };
        let taken_bytes = taken.bytes.min(most_bytes) + weight(part);
        match purpose {
            Purpose::Data => taken_bytes <= self.bytes_for_data(),
            _ => UNSEALED_TIMES * taken_bytes <= self.spare_bytes(),
        }
    }

    /// Whether we could store a part that we do not vote for, if our peers do. It needs room in the log and in the
    /// store, as do all that are on their way there: those that are logged, or the `held_bytes` in memory.
    pub fn could_store(&self, part: &Part, held_bytes: u64) -> bool {
        2 * (self.logged_bytes.max(held_bytes) + weight(part)) <= self.space.left_bytes
    }

    /// Whether we and so many `children` that begin on our files could all take new data.
    pub fn takes_children(&self, children: u64) -> bool {
        let Space { free_bytes, reserve_bytes, split_bytes, .. } = self.space;
        children == 0 || children * split_bytes + reserve_bytes <= free_bytes
    }

    /// How many pages of a copy may be on their way. A page may be twice its limit, and as many may have come since
    /// the disk was measured.
    pub fn pages(&self) -> usize {
        let left_bytes = self.space.left_bytes.saturating_sub(self.logged_bytes);
        usize::try_from(left_bytes / (4 * PAGE_BYTES as u64)).unwrap_or(usize::MAX).max(1)
    }

    /// An exhausted disk still takes all that we may have reported on. So a shard's last seal is applied by the
    /// four that signed it, and they can answer reads.
    pub fn takes_epoch(&self, epoch: Epoch) -> bool {
        self.exhausted_at.is_none_or(|applied| epoch <= applied + RUN_EPOCHS)
    }

    /// Whether the seals of so many `missed` epochs may be made at full speed, beside those that are `kept`.
    /// Like a member, they take no more room than they leave.
    pub fn takes_seals(&self, kept: u64, missed: u64) -> bool {
        let room_bytes = self.spare_bytes().saturating_sub(self.space.reserve_bytes);
        missed <= RUN_EPOCHS || kept.min(2 * missed) * SEAL_BYTES < room_bytes
    }

    pub fn disk_use(&self) -> DiskUse {
        let members = (0..=u16::MAX).map(MemberId).zip(self.committed_bytes.iter().copied());
        let mut committed = Vec::from_iter(members.filter(|(_, bytes)| *bytes > 0));
        committed.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
        DiskUse {
            store_bytes: self.space.used_bytes,
            room_bytes: self.bytes_for_data(),
            is_rationed: self.is_rationed(),
            is_exhausted: self.is_exhausted(),
            committed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills a new shard's disk, lets it idle for a period in which its seals take as much as they were measured to,
    /// and says how much it had stored and whether it still takes deletes.
    fn idle_when_full(disk_mib: u64) -> (u64, bool) {
        const SEALS_MIB: u64 = 82;
        let room = |used_mib: u64, short_by| {
            let (used_bytes, free_bytes) =
                (used_mib << 20, disk_mib.saturating_sub(used_mib) << 20);
            let space = Space { used_bytes, free_bytes, reserve_bytes: 16 << 20, ..Space::ENDLESS };
            let mut room = Room::new(space);
            room.measure(space, Epoch(0), short_by);
            room
        };
        let stored_mib = (0..).find(|it| room(*it, YOUNG_EPOCHS).is_full()).unwrap();
        (stored_mib, !room(stored_mib + SEALS_MIB, 0).is_spent())
    }

    #[test]
    fn missed_time_is_sealed_in_the_room_that_is_kept_for_seals() {
        let (used_bytes, free_bytes, reserve_bytes) = (200 << 20, 80 << 20, 16 << 20);
        let space = Space { used_bytes, free_bytes, reserve_bytes, ..Space::ENDLESS };
        let mut room = Room::new(space);
        room.measure(space, Epoch(0), YOUNG_EPOCHS);
        assert!(room.is_full() && room.takes_seals(600, 600));
    }

    #[test]
    fn new_data_leaves_room_for_the_seals_of_the_first_retention_period() {
        assert_eq!([250, 1_000].map(idle_when_full), [(150, true), (900, true)]);
        assert_eq!(idle_when_full(60).0, 44, "a disk too small for them takes as much as it can");
    }
}
