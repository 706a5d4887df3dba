//! The locks on keys and their recent writes, under one hash table.
//!
//! ```text
//!   key --> slot -+--> holders       who has a lock on it, and its committed writes that are not sealed
//!                 +--> last_writes   the last thing that the sealed history did to it
//! ```
//!
//! `conflicts` has the questions that are asked of the locks.

use std::cell::Cell;
use std::ops::RangeBounds;
use std::sync::Arc;

use foldhash::HashMap;
use ledgerline_protocol::{Epoch, Item, Key, KeyRange, Part, Stamp, Write};

use super::holders::{Handle, Holders, OnKey};
use super::last_writes::LastWrites;
use super::recent::LastWrite;
use super::release::{Release, Use};
use super::slots::{Digested, Position, Slot, Slots, Targets};
use super::warm::{Warming, warm};
use crate::safety::descriptor::{Descriptor, KeyDigest};
use crate::safety::vote_rules::Lock;

/// What it costs to ask one more run of locked keys, in bytes of reading.
const RUN_WORK_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct KeyTable {
    slots: Slots,
    holders: Holders,
    last_writes: LastWrites,
    /// The locks on ranges, by their prefix.
    pub(super) ranges: HashMap<Key, Vec<(KeyRange, Stamp, Lock)>>,
    pub(super) work_bytes: Cell<usize>,
}

/// All that memory has about one key.
#[derive(Clone, Copy)]
pub(super) struct Known<'a> {
    pub on: Option<OnKey<'a>>,
    /// Its last sealed write.
    pub last: Option<&'a LastWrite>,
}

impl<'a> Known<'a> {
    /// Of those that have committed, and are not sealed.
    pub fn newest_write(self) -> Option<(Stamp, &'a Write)> {
        self.on?.writes().next()
    }
}

impl KeyTable {
    /// Has it go by only 8 bits of each digest from now on, so that a test meets collisions.
    pub(super) fn narrow(&mut self) {
        self.slots.narrow(Targets(&self.holders, &self.last_writes));
    }

    fn slot(&self, key: &str) -> Slot {
        self.slots.get(Digested::of(key), Targets(&self.holders, &self.last_writes))
    }

    /// See [`warm`].
    pub fn warm<'a>(&self, keys: impl IntoIterator<Item = &'a Key>) {
        self.warm_digests(&Warming::from_iter(keys.into_iter().map(KeyDigest::of)));
    }

    /// The slots, what they point to, and the keys that a lookup compares.
    pub fn warm_digests(&self, digests: &[KeyDigest]) {
        warm(digests.iter().map(|digest| self.slots.touch(*digest)));
        let found = Warming::from_iter(digests.iter().filter_map(|it| self.slots.guess(*it)));
        warm(found.iter().map(|slot| {
            let last_write = self.last_writes.write_at(slot.last_write).map_or(0, LastWrite::touch);
            last_write ^ slot.locks.map_or(0, |it| self.holders.touch(it))
        }));
        let keys =
            found.iter().filter_map(|it| Targets(&self.holders, &self.last_writes).key_of(it));
        warm(keys.map(|key| {
            key.bytes().next().into_iter().chain(key.bytes().last()).map(usize::from).sum()
        }));
    }

    /// The same, for a [release](Self::release).
    pub fn warm_uses(&self, uses: &[Use]) {
        warm(uses.iter().map(|it| self.slots.touch(it.key)));
    }

    /// The same, for a change to the locks of some parts.
    pub fn warm_locks<'a>(&self, handles: impl Iterator<Item = &'a Handle> + Clone) {
        self.holders.warm(handles);
    }

    pub(super) fn on(&self, key: &Key) -> Option<OnKey<'_>> {
        self.slot(key.as_str()).locks.map(|place| self.holders.at(place))
    }

    /// Changes a part's lock to a different one. It comes with its descriptor, if that is at hand.
    pub fn change(
        &mut self,
        stamp: Stamp,
        (part, descriptor): (&Arc<Part>, Option<&Descriptor>),
        handle: &mut Handle,
        before: Lock,
        after: Lock,
    ) {
        let digest = |item: usize| {
            descriptor
                .map_or_else(|| KeyDigest::of(&part.items[item].key), |it| it.uses()[item].key)
        };
        match before {
            Lock::None => *handle = self.enter((stamp, part), after, digest),
            _ => self.holders.change(handle, after),
        }
        if after == Lock::None {
            self.leave(handle, |item| (digest(item), None));
        }
        self.change_ranges(stamp, part, after);
    }

    /// Takes in a slice's writes, and says where they begin. No key has one until its writer is [released](Self::release).
    pub(super) fn add_writes(&mut self, release: &Release) -> Position {
        self.last_writes.append(&release.writes)
    }

    /// Takes away the lock of a commit that has these `uses`, and leaves its keys the `writes` that those name.
    pub fn release(
        &mut self,
        (stamp, part, handle): (Stamp, &Part, &Handle),
        uses: &[Use],
        writes: Option<Position>,
    ) {
        self.holders.change(handle, Lock::None);
        self.leave(handle, |item| {
            let at = |(first, write): (Position, u16)| Position {
                offset: first.offset + u32::from(write),
                ..first
            };
            (uses[item].key, writes.zip(uses[item].write).map(at))
        });
        self.change_ranges(stamp, part, Lock::None);
    }

    fn change_ranges(&mut self, stamp: Stamp, part: &Part, after: Lock) {
        for scan in &part.scans {
            let locks = self.ranges.entry(scan.range.prefix.clone()).or_default();
            locks.retain(|(range, other, _)| (range, *other) != (&scan.range, stamp));
            if after != Lock::None {
                locks.push((scan.range.clone(), stamp, after));
            } else if locks.is_empty() {
                self.ranges.remove(&scan.range.prefix);
            }
        }
    }

    fn enter(
        &mut self,
        (stamp, part): (Stamp, &Arc<Part>),
        lock: Lock,
        digest: impl Fn(usize) -> KeyDigest,
    ) -> Handle {
        let KeyTable { slots, holders, last_writes, .. } = self;
        let handle = holders.add(stamp, part, lock);
        for (Item { key, .. }, item) in part.items.iter().zip(0..) {
            let slot = slots.entry(
                Digested(key.as_str(), digest(usize::from(item))),
                Targets(holders, last_writes),
            );
            slot.locks = Some(holders.lock(&handle, item, slot.locks));
        }
        handle
    }

    /// It is told `about` each item: its key's digest, and any sealed write that it leaves there.
    fn leave(&mut self, handle: &Handle, about: impl Fn(usize) -> (KeyDigest, Option<Position>)) {
        let KeyTable { slots, holders, last_writes, .. } = self;
        holders.remove(handle, |item, place, is_void| {
            let (digest, write) = about(item.into());
            if (is_void || write.is_some())
                && let Some(slot) = slots.with_locks_at(digest, place)
            {
                slot.locks.take_if(|_| is_void);
                write.into_iter().for_each(|write| slot.follow(write, last_writes));
            }
        });
    }

    /// The keys in a range that anyone has locked for a write, in order.
    pub fn written_in<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Key> {
        let (keys, runs) = self.holders.written_in(range);
        self.work_bytes.update(|work| work + runs.saturating_sub(1) * RUN_WORK_BYTES);
        keys
    }

    pub(super) fn known(&self, key: Digested) -> Known<'_> {
        let slot = self.slots.get(key, Targets(&self.holders, &self.last_writes));
        let on = slot.locks.map(|place| self.holders.at(place));
        Known { on, last: self.last_writes.write_at(slot.last_write) }
    }

    pub(super) fn last_write(&self, key: &Key) -> Option<&LastWrite> {
        self.last_writes.write_at(self.slot(key.as_str()).last_write)
    }

    /// Keeps a sealed write unless the key has a later one. A copy that begins again repeats earlier writes.
    pub(super) fn note_write(&mut self, key: &Key, write: LastWrite) {
        let targets = Targets(&self.holders, &self.last_writes);
        let slot = self.slots.entry(Digested::of(key.as_str()), targets);
        if self.last_writes.write_at(slot.last_write).is_none_or(|kept| kept.is_before(&write)) {
            slot.last_write = self.last_writes.push(key.as_str(), write);
        }
    }

    fn is_last_write(&self, key: &str, position: Position) -> bool {
        self.slot(key).last_write == position
    }

    /// Whether something `holds` of each record that sealed writes have put in a range, and not deleted since.
    pub(super) fn all_records_in(
        &self,
        range: &KeyRange,
        mut holds: impl FnMut(&Key, &LastWrite) -> bool,
    ) -> bool {
        let is_last = |key: &str, position| self.is_last_write(key, position);
        self.last_writes.puts_in(range, is_last).all(|(key, write)| holds(&key.into(), write))
    }

    /// The keys that were last written in some epochs.
    pub(super) fn last_writes_of(&self, epochs: impl RangeBounds<Epoch>) -> Vec<(Key, LastWrite)> {
        let lasts =
            self.last_writes.of(epochs).filter(|((key, _), at)| self.is_last_write(key, *at));
        lasts.map(|((key, write), _)| (key.into(), *write)).collect()
    }

    /// See [`LastWrites::excess`].
    pub(super) fn excess_writes(&self, most_bytes: usize) -> Option<Epoch> {
        self.last_writes.excess(most_bytes)
    }

    pub(super) fn forget_writes_of(&mut self, epochs: impl RangeBounds<Epoch>) {
        self.last_writes.forget(epochs);
    }
}

#[cfg(test)]
mod tests;
