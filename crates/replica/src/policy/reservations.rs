//! Keys that are kept for a write which could not wait for them.
//!
//! A write that waits keeps new readers out. But it may wait only so long, and not at all for a reader
//! that has appealed. A reservation keeps its place until it tries again, or readers could starve it.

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
