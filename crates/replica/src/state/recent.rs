//! What the sealed history wrote lately, to hold the store's rows against. `safety/watermark.rs` says what for.

use std::collections::BTreeMap;
use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Digest, Epoch, Header, Key, KeyRange, Stamp, Watermark, Write};

use super::ledger::{KEY_WORK_BYTES, Ledger};
use super::ranges::{CutShort, Found, Reach};
use super::schema::{self, History, Stored, Written};
use crate::io::Store;

/// Of the counters that stay in memory for longer. A member can add to any number while seals are held up.
const OLD_COUNTERS: usize = 1 << 18;

/// How far back the store's rows are in doubt. It is stored, and a restart reads the history from there.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Watermarks {
    /// The watermark of the oldest transaction that could still be voted on.
    pub oldest: Watermark,
    /// Memory has the records that were written after this one. While held-up seals resume, it is far ahead.
    pub in_memory: Watermark,
    /// The one after that. Without it, a shard that restarts every few seconds would never move either.
    pub next: Watermark,
}

impl Watermarks {
    pub fn both(self) -> [Watermark; 2] {
        [self.oldest, self.in_memory]
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Put,
    Deleted,
    Added,
}

/// The last thing that the history did to a key.
#[derive(Clone, Copy)]
pub(crate) struct LastWrite {
    epoch: Epoch,
    /// The history does not say who deleted a key, so for that it is the last in its slice.
    stamp: Stamp,
    effect: Effect,
}

impl LastWrite {
    pub fn new(epoch: Epoch, stamps: &[Stamp], written: &Written) -> LastWrite {
        let (by, effect) = match written {
            Written::Put { by, .. } => (Some(by), Effect::Put),
            Written::Deleted => (None, Effect::Deleted),
            Written::Added(adds) => (adds.last().map(|(by, _)| by), Effect::Added),
        };
        LastWrite { epoch, stamp: stamps[by.map_or(stamps.len() - 1, |by| (*by).into())], effect }
    }

    fn is_shown_by(&self, row: Option<Stamp>) -> bool {
        match self.effect {
            Effect::Deleted => row.is_none_or(|row| row > self.stamp),
            Effect::Put | Effect::Added => row >= Some(self.stamp),
        }
    }

    /// A counter stays for longer. Once another add was made to its old row, no history would show the loss.
    fn is_in_memory(&self, watermarks: Watermarks, has_room: impl FnOnce() -> bool) -> bool {
        self.epoch > watermarks.in_memory.epoch
            || (self.effect == Effect::Added && self.epoch > watermarks.oldest.epoch && has_room())
    }
}

type Writes = BTreeMap<Key, LastWrite>;

/// A range can hold any number of deleted keys, so those are kept apart, where no scan has to pass them.
#[derive(Default)]
pub(super) struct Recent {
    present: Writes,
    deleted: Writes,
}

impl Recent {
    fn get(&self, key: &Key) -> Option<&LastWrite> {
        self.present.get(key).or_else(|| self.deleted.get(key))
    }

    /// The records that were put in a range, and not deleted since.
    fn records_in(&self, range: &KeyRange) -> impl Iterator<Item = (&Key, &LastWrite)> {
        let from = self.present.range::<str, _>((range.start(), Bound::Unbounded));
        let within = from.take_while(|(key, _)| range.contains(key.as_str()));
        within.filter(|(_, last)| last.effect == Effect::Put)
    }

    fn note(&mut self, key: &Key, write: LastWrite, watermarks: Watermarks) {
        let has_room = || self.present.len() < OLD_COUNTERS || self.present.contains_key(key);
        if write.is_in_memory(watermarks, has_room) {
            self.insert(key, write);
        }
    }

    fn forget_old(&mut self, watermarks: Watermarks) {
        let mut room = 0..OLD_COUNTERS;
        for writes in [&mut self.present, &mut self.deleted] {
            writes.retain(|_, write| write.is_in_memory(watermarks, || room.next().is_some()));
        }
    }

    fn insert(&mut self, key: &Key, write: LastWrite) {
        let (these, others) = match write.effect {
            Effect::Deleted => (&mut self.deleted, &mut self.present),
            Effect::Put | Effect::Added => (&mut self.present, &mut self.deleted),
        };
        // A copy that begins again repeats earlier writes.
        if others.get(key).is_none_or(|other| other.stamp < write.stamp) {
            others.remove(key);
            let last = these.entry(key.clone()).or_insert(write);
            if last.stamp < write.stamp {
                *last = write;
            }
        }
    }
}

fn writes_in(epoch: Epoch, slice: History) -> Vec<(Key, LastWrite)> {
    let History::Slice { keys, headers, written, .. } = slice else { return Vec::new() };
    let stamps = Vec::from_iter(headers.iter().map(Header::stamp));
    keys.into_iter().zip(written.iter().map(|it| LastWrite::new(epoch, &stamps, it))).collect()
}

impl<S: Store + ?Sized> Ledger<S> {
    /// Notes a write that is going into the history.
    pub fn note_written(&mut self, key: &Key, write: LastWrite) {
        self.recent.note(key, write, self.metadata().watermarks);
    }

    /// The same for all that a row of an epoch's history wrote.
    pub fn note_history(&mut self, epoch: Epoch, row: &[u8]) {
        if epoch > self.metadata().watermarks.oldest.epoch {
            let writes = self.parse(row).map(|slice| writes_in(epoch, slice)).unwrap_or_default();
            writes.iter().for_each(|(key, write)| self.note_written(key, *write));
        }
    }

    /// Rebuilds what an earlier process had in memory.
    pub(super) fn recall_recent(&mut self) {
        for epoch in self.epochs_kept(self.metadata().watermarks.oldest.epoch, self.applied()) {
            self.slices_of(epoch).iter().for_each(|row| self.note_history(epoch, row));
        }
    }

    pub fn advance_watermarks(&mut self, watermarks: Watermarks) {
        let before = std::mem::replace(self.watermarks_mut(), watermarks);
        if before.both().map(|it| it.epoch) != watermarks.both().map(|it| it.epoch) {
            self.recent.forget_old(watermarks);
        }
    }

    fn epochs_kept(&self, after: Epoch, through: Epoch) -> impl Iterator<Item = Epoch> + use<S> {
        ((after + 1).max(self.metadata().oldest).0..=through.min(self.applied()).0).map(Epoch)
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

    /// What a sealed add is to be made to.
    pub fn counter_to_add_to(&self, key: &Key) -> Option<Stored> {
        let (stored, last) = (self.stored(key), self.recent.get(key));
        let last = last.filter(|last| last.effect == Effect::Added);
        if last.is_some_and(|last| !last.is_shown_by(stored.as_ref().map(Stored::stamp))) {
            self.condemn("a counter has lost an add");
        }
        stored
    }

    /// Whether some keys and ranges show all that the history wrote to them after the `watermark`.
    pub fn shows_writes_after<'a>(
        &self,
        watermark: Epoch,
        keys: impl Iterator<Item = &'a Key> + Clone,
        ranges: &[Found],
        reach: Reach,
    ) -> Result<bool, CutShort> {
        let older = self.writes_out_of_memory(watermark, keys.clone(), ranges, reach)?;
        Ok([&self.recent, &older].into_iter().all(|writes| {
            let mut written = keys.clone().filter_map(|key| Some((key, writes.get(key)?)));
            written.all(|(key, last)| self.shows(key, self.stored_stamp(key), last))
                && ranges.iter().all(|found| self.shows_range(found, writes))
        }))
    }

    /// Whether a key's `row` has its `last` sealed write, or has been replaced since.
    fn shows(&self, key: &Key, row: Option<Stamp>, last: &LastWrite) -> bool {
        let replaces = |(stamp, write): &(Stamp, Write)| {
            *stamp >= last.stamp && !matches!(write, Write::Add(_))
        };
        last.is_shown_by(row) || self.unsealed_writes(key).iter().any(replaces)
    }

    /// It passes no more keys than the scan itself did.
    fn shows_range(&self, Found { range, records }: &Found, writes: &Recent) -> bool {
        let row = |key: &Key| {
            let place = records.binary_search_by(|(found, _)| found.cmp(key));
            place.ok().map(|place| records[place].1)
        };
        let deleted = records.iter().filter_map(|(key, _)| writes.deleted.get_key_value(key));
        writes.records_in(range).chain(deleted).all(|(key, last)| self.shows(key, row(key), last))
    }

    /// Only a transaction that has long been undecided has a watermark from before what is in memory.
    fn writes_out_of_memory<'a>(
        &self,
        watermark: Epoch,
        keys: impl Iterator<Item = &'a Key>,
        ranges: &[Found],
        reach: Reach,
    ) -> Result<Recent, CutShort> {
        let (mut older, in_memory) =
            (Recent::default(), self.metadata().watermarks.in_memory.epoch);
        if watermark >= in_memory {
            return Ok(older);
        }
        let (keys, mut bytes_left) = (foldhash::HashSet::from_iter(keys), reach.loaded_bytes);
        let is_wanted = |(key, _): &(Key, LastWrite)| {
            (keys.contains(key) || ranges.iter().any(|found| found.range.contains(key.as_str())))
                && self.recent.get(key).is_none()
        };
        for epoch in self.epochs_kept(watermark, in_memory) {
            let rows = self.slices_of(epoch);
            let bytes = KEY_WORK_BYTES + rows.iter().map(Vec::len).sum::<usize>();
            self.note_work(bytes);
            bytes_left = bytes_left.checked_sub(bytes).ok_or(CutShort)?;
            let slices = rows.iter().filter_map(|row| self.parse(row));
            let writes = slices.flat_map(|slice| writes_in(epoch, slice)).filter(is_wanted);
            writes.for_each(|(key, write)| older.insert(&key, write));
        }
        Ok(older)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDS_IN_AN_EPOCH: u64 = 20_000;
    const EPOCHS: u64 = 30;

    fn counter(number: u64) -> Key {
        format!("acct/m6/{number:07}").into()
    }

    /// Every add is to a new counter. The older watermark stays where the hold-up began.
    fn after_a_hold_up(is_restart: bool) -> Recent {
        let (mut recent, mut watermarks) = (Recent::default(), Watermarks::default());
        for epoch in (1..=EPOCHS).map(Epoch) {
            watermarks.in_memory.epoch = if is_restart { Epoch(EPOCHS) } else { epoch } - 1;
            let add = LastWrite { epoch, stamp: Stamp::default(), effect: Effect::Added };
            for number in (epoch.0 - 1) * ADDS_IN_AN_EPOCH..epoch.0 * ADDS_IN_AN_EPOCH {
                recent.note(&counter(number), add, watermarks);
            }
            if !is_restart {
                recent.forget_old(watermarks);
            }
        }
        recent
    }

    #[test]
    fn the_counters_of_a_long_hold_up_do_not_fill_the_memory() {
        for is_restart in [false, true] {
            let recent = after_a_hold_up(is_restart);
            assert_eq!(recent.present.len(), OLD_COUNTERS + ADDS_IN_AN_EPOCH as usize);
            assert!(recent.get(&counter(EPOCHS * ADDS_IN_AN_EPOCH - 1)).is_some());
        }
    }

    #[test]
    #[should_panic(expected = "bug 98:")]
    fn yet_each_can_be_held_against_its_last_add() {
        let recent = after_a_hold_up(false);
        let is_known = |number| recent.get(&counter(number)).is_some();
        assert!((0..EPOCHS * ADDS_IN_AN_EPOCH).all(is_known), "bug 98: an add could hide a loss");
    }
}
