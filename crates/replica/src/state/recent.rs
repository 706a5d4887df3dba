//! What the sealed history wrote lately, to hold the store's rows against. `safety/watermark.rs` says what for.
//!
//! Memory has the last few seconds of it. While held-up seals resume, an add is held against all that was written since
//! the hold-up began, so what is older goes to scratch rows. So does whatever would take more than its share of memory.

use std::borrow::Borrow;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Digest, Epoch, Header, Key, Stamp, Watermark, Write, encode};

use super::ledger::{KEY_WORK_BYTES, Ledger, SEEK_WORK_BYTES};
use super::older_adds::OlderAdds;
use super::ranges::{CutShort, Found, Reach};
use super::release::Release;
use super::schema::{self, History, Stored, Written};
use super::scratch::ScratchRows;
use super::slots::Position;
use crate::io::Store;

/// Memory has them up to this share of the machine's, or up to the least if that is more.
const MEMORY_ONE_IN: usize = 8;
const LEAST_BYTES: usize = 384 << 20;

/// What memory has no room for.
pub(super) struct Overflow {
    most_bytes: usize,
    /// The writes through this epoch are in scratch rows, if the watermark has not passed them.
    through: Epoch,
}

impl Default for Overflow {
    fn default() -> Overflow {
        Overflow { most_bytes: LEAST_BYTES, through: Epoch(0) }
    }
}

/// How far back the store's rows are in doubt. It is stored, and a restart reads the history from there.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Watermarks {
    /// The watermark of the oldest transaction that could still be voted on.
    pub oldest: Watermark,
    /// Memory has the keys that were written after this one. While held-up seals resume, it is far ahead.
    pub in_memory: Watermark,
    /// The one after that. Without it, a shard that restarts every few seconds would never move either.
    pub next: Watermark,
}

impl Watermarks {
    pub fn both(self) -> [Watermark; 2] {
        [self.oldest, self.in_memory]
    }

    /// Memory keeps no write of this epoch, or of an earlier one.
    fn last(self) -> Epoch {
        self.oldest.epoch.max(self.in_memory.epoch)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Effect {
    Put,
    Deleted,
    Added,
}

/// The last thing that the history did to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastWrite {
    epoch: Epoch,
    /// Before level 3 the history does not say who deleted a key, so for that it is the last in its slice.
    stamp: Stamp,
    effect: Effect,
}

impl LastWrite {
    pub fn new(epoch: Epoch, stamps: &[Stamp], written: &Written) -> LastWrite {
        let (by, effect) = match written {
            Written::Put { by, .. } => (Some(by), Effect::Put),
            Written::Deleted | Written::DeletedBy(_) => (None, Effect::Deleted),
            Written::Added(adds) => (adds.last().map(|(by, _)| by), Effect::Added),
        };
        LastWrite { epoch, stamp: stamps[by.map_or(stamps.len() - 1, |by| (*by).into())], effect }
    }

    /// The same, from a slice's last `write` to the key.
    pub fn of(epoch: Epoch, stamps: &[Stamp], by: usize, write: &Write) -> LastWrite {
        let (by, effect) = match write {
            Write::Put(_) => (by, Effect::Put),
            Write::Delete => (stamps.len() - 1, Effect::Deleted),
            Write::Add(_) => (by, Effect::Added),
        };
        LastWrite { epoch, stamp: stamps[by], effect }
    }

    pub(super) fn touch(&self) -> usize {
        self.stamp.ts.0 as usize ^ self.effect as usize
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(super) fn is_put(&self) -> bool {
        self.effect == Effect::Put
    }

    pub(super) fn is_before(&self, other: &LastWrite) -> bool {
        self.stamp < other.stamp
    }

    /// Becomes the `other`, if that is later.
    pub(super) fn follow(&mut self, other: LastWrite) {
        if self.is_before(&other) {
            *self = other;
        }
    }

    /// Whether a `write` that has committed at `stamp` leaves nothing of it.
    pub(super) fn is_replaced_by(&self, stamp: Stamp, write: &Write) -> bool {
        self.effect != Effect::Added && stamp >= self.stamp && !matches!(write, Write::Add(_))
    }

    pub(super) fn is_shown_by(&self, row: Option<Stamp>) -> bool {
        match self.effect {
            Effect::Deleted => row.is_none_or(|row| row > self.stamp),
            Effect::Put | Effect::Added => row >= Some(self.stamp),
        }
    }
}

fn writes_in(epoch: Epoch, slice: History) -> Vec<(Key, LastWrite)> {
    let History::Slice { keys, headers, written, .. } = slice else { return Vec::new() };
    let stamps = Vec::from_iter(headers.iter().map(Header::stamp));
    keys.into_iter().zip(written.iter().map(|it| LastWrite::new(epoch, &stamps, it))).collect()
}

impl<S: Store + ?Sized> Ledger<S> {
    /// Sizes the room for recent writes, and the cache of rows, by the machine's memory.
    pub fn size_for(&mut self, memory_bytes: usize) {
        self.overflow.most_bytes = LEAST_BYTES.max(memory_bytes / MEMORY_ONE_IN);
        self.sealed_rows().size_for(memory_bytes);
    }

    /// Memory has the writes after this epoch.
    pub(super) fn in_memory_after(&self) -> Epoch {
        self.metadata().watermarks.in_memory.epoch.max(self.overflow.through)
    }

    /// Moves the oldest epochs' writes out of memory, if the rest would not fit otherwise.
    fn make_room(&mut self) {
        if let Some(epoch) = self.keys.excess_writes(self.overflow.most_bytes) {
            self.overflow.through = self.overflow.through.max(epoch);
            self.move_out_of_memory();
        }
    }

    /// Moves what memory is no longer to have to scratch rows, unless the watermark has passed it.
    fn move_out_of_memory(&mut self) {
        let (oldest, through) = (self.metadata().watermarks.oldest.epoch, self.in_memory_after());
        self.forgotten_through = self.forgotten_through.max(through);
        let leaving = self.keys.last_writes_of(oldest + 1..=through);
        self.keys.forget_writes_of(..=through);
        self.note_written(leaving);
    }

    /// Notes writes that are going into the history.
    pub fn note_written(
        &mut self,
        writes: impl IntoIterator<Item = (impl Borrow<Key>, LastWrite)>,
    ) {
        self.make_room();
        let (oldest, in_memory) = (self.metadata().watermarks.oldest, self.in_memory_after());
        let (mut rows, mut adds) = (ScratchRows::new(), Vec::new());
        for (key, write) in writes.into_iter().filter(|(_, write)| write.epoch > oldest.epoch) {
            let key: &Key = key.borrow();
            if write.epoch > in_memory {
                self.keys.note_write(key, write);
            } else if write.effect == Effect::Added {
                adds.push((key.clone(), write));
            } else {
                let name = schema::stamped(schema::OLDER_WRITES, key.as_str(), write.stamp);
                self.moved_writes += 1;
                rows.insert([name, encode(&self.moved_writes)].concat(), encode(&write));
            }
        }
        if !rows.is_empty() {
            self.put_scratch(&rows);
        }
        if !adds.is_empty() {
            self.put_older_adds(adds);
        }
    }

    /// The same for a slice that is being applied. If memory is to keep its writes, it says where they begin, and each
    /// key gets its own as its writer is released.
    pub fn note_release(&mut self, release: &Release) -> Option<Position> {
        let epoch = release.epoch()?;
        self.make_room();
        if epoch > self.metadata().watermarks.oldest.epoch.max(self.in_memory_after()) {
            return Some(self.keys.add_writes(release));
        }
        let writes = release.writes.offsets().map(|offset| release.writes.at(offset));
        self.note_written(writes.map(|(key, write)| (Key::from(key), *write)));
        None
    }

    /// The same for all that a row of an epoch's history wrote.
    pub fn note_history(&mut self, epoch: Epoch, row: &[u8]) {
        if epoch > self.metadata().watermarks.oldest.epoch {
            let writes = self.parse(row).map(|slice| writes_in(epoch, slice));
            self.note_written(writes.unwrap_or_default());
        }
    }

    pub(super) fn forget_recent(&mut self) {
        self.keys.forget_writes_of(..);
        self.overflow.through = Epoch(0);
        self.forget_older();
    }

    fn forget_older(&mut self) {
        self.older_adds = OlderAdds::default();
        self.clear_scratch(&[schema::OLDER_WRITES, schema::OLDER_ADDS]);
    }

    /// Rebuilds what an earlier process knew.
    pub(super) fn recall_recent(&mut self) {
        self.forget_recent();
        self.forgotten_through = self.metadata().watermarks.last();
        let first = (self.metadata().watermarks.oldest.epoch + 1).max(self.metadata().oldest);
        for epoch in (first.0..=self.applied().0).map(Epoch) {
            self.slices_of(epoch).iter().for_each(|row| self.note_history(epoch, row));
        }
    }

    pub fn advance_watermarks(&mut self, watermarks: Watermarks) {
        let before = std::mem::replace(self.watermarks_mut(), watermarks);
        let [oldest, in_memory] = watermarks.both().map(|it| it.epoch);
        self.forgotten_through = before.last().max(watermarks.last()).max(self.forgotten_through);
        let has_older = self.scratch.has(schema::OLDER_WRITES) || !self.older_adds.is_empty();
        if has_older && oldest >= self.in_memory_after() {
            self.forget_older();
        }
        if in_memory > before.in_memory.epoch {
            self.move_out_of_memory();
        }
    }

    /// Unlike a row of data, one of these cannot be lost unseen: its seal leads to it.
    fn slices_of(&self, epoch: Epoch) -> Vec<Vec<u8>> {
        let (mut rows, mut next) = (Vec::new(), self.seal_of(epoch).map(|it| it.report.history));
        while let Some(digest) = next.filter(|it| *it != Digest::default()) {
            let row = self.store().get(None, &schema::history(epoch, rows.len() as u32 + 1));
            next = row.as_ref().and_then(|row| schema::follow_slice(row, digest));
            rows.extend(next.and(row));
        }
        if next.is_none() {
            self.condemn("an epoch's history is not as it was sealed");
        }
        rows
    }

    fn last_add(&self, key: &Key) -> Option<LastWrite> {
        let last = self.keys.last_write(key).copied().or_else(|| self.older_add(key));
        last.filter(|last| last.effect == Effect::Added)
    }

    /// What a sealed add is to be made to.
    pub fn counter_to_add_to(&self, key: &Key) -> Option<Stored> {
        let stored = self.stored(key);
        self.check_counter(key, stored.as_ref().map(Stored::stamp));
        stored
    }

    /// Before a sealed add is made to a `row` with this last add. Afterwards nothing would show that it was an old one.
    pub fn check_counter(&self, key: &Key, row: Option<Stamp>) {
        if self.last_add(key).is_some_and(|last| !last.is_shown_by(row)) {
            self.condemn("a counter has lost an add");
        }
    }

    /// A `watermark` is from before what is in memory if its transaction has long been undecided, or memory is short.
    pub fn has_writes_after(&self, watermark: Epoch) -> bool {
        watermark >= self.in_memory_after()
    }

    /// Whether some keys and ranges show all that the history wrote to them after the `watermark`.
    pub fn shows_writes_after<'a>(
        &self,
        watermark: Epoch,
        keys: impl Iterator<Item = &'a Key> + Clone,
        ranges: &[Found],
        reach: Reach,
    ) -> Result<bool, CutShort> {
        let mut written = keys.clone().filter_map(|key| Some((key, self.keys.last_write(key)?)));
        let is_shown = |(key, last): (_, &LastWrite)| {
            self.is_replaced(key, last) || last.is_shown_by(self.stored_stamp(key))
        };
        Ok(written.all(is_shown)
            && ranges.iter().all(|found| self.shows_range(found))
            && (self.has_writes_after(watermark)
                || self.shows_older_writes(watermark, keys, ranges, reach)?))
    }

    /// Whether a key's `row` has its `last` sealed write, or has been replaced since.
    fn shows(&self, key: &Key, row: Option<Stamp>, last: &LastWrite) -> bool {
        last.is_shown_by(row) || self.is_replaced(key, last)
    }

    fn is_replaced(&self, key: &Key, last: &LastWrite) -> bool {
        let replaces = |(stamp, write): &(Stamp, Write)| last.is_replaced_by(*stamp, write);
        // All of a counter's writes are adds, and they may be thousands.
        last.effect != Effect::Added && self.unsealed_writes(key).iter().any(replaces)
    }

    /// It passes no more keys than the scan itself did.
    fn shows_range(&self, found: &Found) -> bool {
        let shows =
            |key: &Key, last: &LastWrite| self.shows(key, found.listed.writer_of(key), last);
        let shows =
            |key: &Key, last: &LastWrite| shows(key, last) || !found.owned.has(key.as_str());
        self.keys.all_records_in(found.range, shows)
            && found
                .listed
                .records
                .iter()
                .all(|(key, _)| self.keys.last_write(key).is_none_or(|it| shows(key, it)))
    }

    fn shows_older_writes<'a>(
        &self,
        watermark: Epoch,
        keys: impl Iterator<Item = &'a Key>,
        ranges: &[Found],
        reach: Reach,
    ) -> Result<bool, CutShort> {
        let (walk, mut shows_all) = (self.walk(None, reach), true);
        let last_of = |key: &Key| {
            let rows = schema::all_stamped(schema::OLDER_WRITES, key.as_str());
            let (last, work_bytes) = self.first_scratch::<LastWrite>(&rows);
            self.note_work(KEY_WORK_BYTES + work_bytes);
            walk.bytes_left().map(|_| last)
        };
        let is_last =
            |key: &Key, it: &LastWrite| it.epoch > watermark && self.keys.last_write(key).is_none();
        for key in keys {
            self.note_work(SEEK_WORK_BYTES);
            let last = last_of(key)?.or_else(|| self.older_add(key)).filter(|it| is_last(key, it));
            shows_all &= last.is_none_or(|it| self.shows(key, self.stored_stamp(key), &it));
        }
        for found in ranges {
            for met in walk.keys(found.range, schema::OLDER_WRITES) {
                let key = met?.key;
                let last =
                    last_of(&key)?.filter(|it| is_last(&key, it) && found.owned.has(key.as_str()));
                shows_all &=
                    last.is_none_or(|it| self.shows(&key, found.listed.writer_of(&key), &it));
            }
        }
        Ok(shows_all)
    }
}

#[cfg(test)]
mod tests;
