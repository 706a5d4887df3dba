//! Keys that are kept for a write which could not wait for them.
//!
//! A write that waits keeps new readers out. But it may wait only so long, and not at all for a reader
//! that has appealed. A reservation keeps its place until it tries again, or readers could starve it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use ledgerline_protocol::{Access, Key, Part, Timestamp};

#[derive(Default)]
pub(super) struct Reservations {
    since: BTreeMap<Key, Timestamp>,
    /// The same, oldest first.
    made: VecDeque<(Timestamp, Key)>,
}

fn with(part: &Part, access: Access) -> impl Iterator<Item = &Key> {
    part.items.iter().filter(move |item| item.access() == access).map(|item| &item.key)
}

impl Reservations {
    pub fn reserve(&mut self, part: &Part, now: Timestamp) {
        for key in with(part, Access::Write) {
            self.since.insert(key.clone(), now);
            self.made.push_back((now, key.clone()));
        }
    }

    /// A write has got through.
    pub fn release(&mut self, part: &Part) {
        with(part, Access::Write).for_each(|key| _ = self.since.remove(key));
    }

    /// Ends those that were made at this time or before.
    pub fn end_through(&mut self, time: Timestamp) {
        while let Some((made_at, key)) = self.made.pop_front_if(|(made_at, _)| *made_at <= time) {
            if self.since.get(&key) == Some(&made_at) {
                self.since.remove(&key);
            }
        }
    }

    /// Whether a part only reads a key that is reserved. Writes are never kept out.
    pub fn bar(&self, part: &Part) -> bool {
        let mut ranges = part.scans.iter().map(|scan| &scan.range);
        with(part, Access::Read).any(|key| self.since.contains_key(key))
            || ranges.any(|range| {
                let mut from = self.since.range::<str, _>((range.start(), Bound::Unbounded));
                from.next().is_some_and(|(key, _)| range.contains(key.as_str()))
            })
    }
}
