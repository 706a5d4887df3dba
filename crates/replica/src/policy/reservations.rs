//! Keys that are kept for a write which an appeal has turned away.
//!
//! A write that waits keeps new readers out. One that meets an appealed reader may not wait, so readers
//! that appeal one after another could starve it. A reservation keeps its place until it tries again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use ledgerline_protocol::{Access, Key, Part, Timestamp};

#[derive(Default)]
pub(super) struct Reservations {
    until: BTreeMap<Key, Timestamp>,
    /// The same, in the order in which they end.
    ends: VecDeque<(Timestamp, Key)>,
}

fn with(part: &Part, access: Access) -> impl Iterator<Item = &Key> {
    part.items.iter().filter(move |item| item.access() == access).map(|item| &item.key)
}

impl Reservations {
    pub fn reserve(&mut self, part: &Part, until: Timestamp) {
        for key in with(part, Access::Write) {
            self.until.insert(key.clone(), until);
            self.ends.push_back((until, key.clone()));
        }
    }

    /// A write has got through.
    pub fn release(&mut self, part: &Part) {
        with(part, Access::Write).for_each(|key| _ = self.until.remove(key));
    }

    /// Whether a part only reads a key that is reserved. Writes are never kept out.
    pub fn bar(&mut self, part: &Part, now: Timestamp) -> bool {
        while let Some((end, key)) = self.ends.pop_front_if(|(end, _)| *end <= now) {
            if self.until.get(&key) == Some(&end) {
                self.until.remove(&key);
            }
        }
        let mut ranges = part.scans.iter().map(|scan| &scan.range);
        with(part, Access::Read).any(|key| self.until.contains_key(key))
            || ranges.any(|range| {
                let mut from = self.until.range::<str, _>((range.start(), Bound::Unbounded));
                from.next().is_some_and(|(key, _)| range.contains(key.as_str()))
            })
    }
}
