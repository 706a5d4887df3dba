//! Keys that are kept for a write which readers have turned away.
//!
//! A write that waits keeps new readers out. But it may wait only so long, and one that arrives after
//! a later reader cannot wait at all. A reservation keeps its place until it tries again, or readers
//! could starve it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use ledgerline_protocol::{Access, Key, KeyRange, MemberId, Part, Timestamp};

use super::limits::RESERVED_KEYS;

#[derive(Default)]
pub(crate) struct Reservations {
    /// For whom, and since when.
    kept: BTreeMap<Key, (MemberId, Timestamp)>,
    /// The same, oldest first.
    made: VecDeque<(Timestamp, MemberId, Key)>,
    /// How many of those are each member's. A part that is turned away takes no slot and no room.
    counts: BTreeMap<MemberId, usize>,
}

fn with(part: &Part, access: Access) -> impl Iterator<Item = &Key> {
    part.items.iter().filter(move |item| item.access() == access).map(|item| &item.key)
}

impl Reservations {
    pub fn reserve(&mut self, author: MemberId, part: &Part, now: Timestamp) {
        let count = self.counts.entry(author).or_default();
        for key in with(part, Access::Write).take(RESERVED_KEYS - *count) {
            self.kept.insert(key.clone(), (author, now));
            self.made.push_back((now, author, key.clone()));
            *count += 1;
        }
    }

    /// A write has let go of its keys and not committed. If they were kept for it, they still are: one
    /// that needs many shards would otherwise lose its place in some while it won it in others.
    pub fn renew(&mut self, author: MemberId, part: &Part, now: Timestamp) {
        let is_its_own = |key| self.kept.get(key).is_some_and(|(owner, _)| *owner == author);
        if with(part, Access::Write).any(is_its_own) {
            self.reserve(author, part, now);
        }
    }

    /// A write has got through.
    pub fn release(&mut self, part: &Part) {
        with(part, Access::Write).for_each(|key| _ = self.kept.remove(key));
    }

    /// Ends those that were made at this time or before.
    pub(super) fn end_through(&mut self, time: Timestamp) {
        while let Some((made_at, owner, key)) = self.made.pop_front_if(|it| it.0 <= time) {
            *self.counts.entry(owner).or_default() -= 1;
            if self.kept.get(&key).is_some_and(|(_, since)| *since == made_at) {
                self.kept.remove(&key);
            }
        }
    }

    pub fn owner(&self, key: &Key) -> Option<MemberId> {
        self.kept.get(key).map(|(owner, _)| *owner)
    }

    /// That of the first key in `range` that is reserved.
    pub fn owner_in(&self, range: &KeyRange) -> Option<MemberId> {
        let first = self.kept.range::<str, _>((range.start(), Bound::Unbounded)).next();
        first.filter(|(key, _)| range.contains(key.as_str())).map(|(_, (owner, _))| *owner)
    }

    /// Whether a part only reads a key that is reserved. Writes are never kept out.
    pub fn bar(&self, part: &Part) -> bool {
        with(part, Access::Read).any(|key| self.kept.contains_key(key))
            || part.scans.iter().any(|scan| self.owner_in(&scan.range).is_some())
    }
}
