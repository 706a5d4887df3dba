//! Where the entries lie, and how a stamp finds one.
//!
//! ```text
//!   stamp.ts --> span of 65 ms --> its small hash table --> place --> | entry | entry | entry | ...
//! ```
//!
//! Nearly all messages are about the last two or three spans, so those tables stay in the processor's cache however many
//! transactions wait for their seals. A span is put in serial order only if someone pages through it.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::{Bound, Index, IndexMut, RangeBounds};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use ledgerline_protocol::Stamp;

use super::Entry;

const SPAN_US: u64 = 1 << 16;

/// Entries are allocated so many at a time, and never move. A place is used again, but not given back.
const CHUNK: usize = 64;

/// The serial number of no entry.
pub(super) const VACANT: u32 = 0;

/// Names an entry until that is applied or spilled, which no lookup brings about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Handle {
    place: u32,
    /// Tells the entries that have had one place apart.
    serial: u32,
}

#[derive(Default)]
struct Span {
    /// Each with its stamp's [`ShortHash`].
    places: HashTable<(ShortHash, u32)>,
    /// Once made, it is kept up. So no one can have a span sorted twice.
    order: OnceCell<BTreeMap<Stamp, u32>>,
}

/// Kept so that a table can grow, and be searched, without a look at its entries.
#[derive(Clone, Copy, PartialEq)]
struct ShortHash(u32);

impl ShortHash {
    /// A hash table goes by the lowest bits, and by the highest.
    fn wide(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

type Bounds = (Bound<Stamp>, Bound<Stamp>);

fn bounds_of(stamps: &impl RangeBounds<Stamp>) -> Bounds {
    (stamps.start_bound().cloned(), stamps.end_bound().cloned())
}

fn span_of(stamp: &Stamp) -> u64 {
    stamp.ts.0 / SPAN_US
}

#[derive(Default)]
pub(super) struct Entries {
    chunks: Vec<Box<[Entry; CHUNK]>>,
    /// The last was in use most lately.
    vacant: Vec<u32>,
    serial: u32,
    /// None is empty.
    spans: HashMap<u64, Span>,
    numbers: BTreeSet<u64>,
    hasher: RandomState,
}

impl Index<Handle> for Entries {
    type Output = Entry;

    fn index(&self, handle: Handle) -> &Entry {
        self.live(handle).expect("a handle does not outlast its entry")
    }
}

impl IndexMut<Handle> for Entries {
    fn index_mut(&mut self, handle: Handle) -> &mut Entry {
        let entry = self.at_mut(handle.place);
        assert!(entry.serial == handle.serial, "a handle does not outlast its entry");
        entry
    }
}

impl Entries {
    pub fn len(&self) -> usize {
        self.chunks.len() * CHUNK - self.vacant.len()
    }

    fn at(&self, place: u32) -> &Entry {
        &self.chunks[place as usize / CHUNK][place as usize % CHUNK]
    }

    fn at_mut(&mut self, place: u32) -> &mut Entry {
        &mut self.chunks[place as usize / CHUNK][place as usize % CHUNK]
    }

    fn handle(&self, place: u32) -> Handle {
        Handle { place, serial: self.at(place).serial }
    }

    fn hash(&self, stamp: &Stamp) -> ShortHash {
        ShortHash(self.hasher.hash_one(stamp) as u32)
    }

    pub fn live(&self, handle: Handle) -> Option<&Entry> {
        Some(self.at(handle.place)).filter(|entry| entry.serial == handle.serial)
    }

    pub fn find(&self, stamp: &Stamp) -> Option<Handle> {
        self.find_in(self.spans.get(&span_of(stamp))?, stamp)
    }

    fn find_in(&self, span: &Span, stamp: &Stamp) -> Option<Handle> {
        let hash = self.hash(stamp);
        let found =
            span.places.find(hash.wide(), |it| it.0 == hash && self.at(it.1).stamp == *stamp);
        found.map(|it| self.handle(it.1))
    }

    /// The same, for many stamps that mostly lie in the span of the one before.
    pub fn finder(&self) -> impl FnMut(&Stamp) -> Option<Handle> {
        let mut last = (u64::MAX, None);
        move |stamp| {
            if last.0 != span_of(stamp) {
                last = (span_of(stamp), self.spans.get(&span_of(stamp)));
            }
            self.find_in(last.1?, stamp)
        }
    }

    /// Nearly always the entry of this stamp, which it does not read.
    pub fn guess(&self, stamp: &Stamp) -> Option<&Entry> {
        let (span, hash) = (self.spans.get(&span_of(stamp))?, self.hash(stamp));
        span.places.find(hash.wide(), |it| it.0 == hash).map(|it| self.at(it.1))
    }

    pub fn insert(&mut self, entry: Entry) -> Handle {
        assert!(self.find(&entry.stamp).is_none(), "a stamp has one entry");
        let place = self.vacant.pop().unwrap_or_else(|| self.grow());
        let (stamp, hash) = (entry.stamp, self.hash(&entry.stamp));
        let span = self.spans.entry(span_of(&stamp)).or_default();
        if span.places.is_empty() {
            self.numbers.insert(span_of(&stamp));
        }
        span.places.insert_unique(hash.wide(), (hash, place), |it| it.0.wide());
        span.order.get_mut().map(|order| order.insert(stamp, place));
        self.serial = self.serial.checked_add(1).unwrap_or(VACANT + 1);
        let (serial, room) = (self.serial, self.at_mut(place));
        *room = entry;
        room.serial = serial;
        Handle { place, serial }
    }

    /// Returns the first of the new places.
    fn grow(&mut self) -> u32 {
        let first = u32::try_from(self.chunks.len() * CHUNK).expect("no machine holds so many");
        self.chunks.push(Box::new(std::array::from_fn(|_| Entry::vacant())));
        self.vacant.extend((first + 1..first + CHUNK as u32).rev());
        first
    }

    /// Its place is left as it is until the next entry comes, so the caller should take whatever is large.
    pub fn remove(&mut self, handle: Handle) -> &mut Entry {
        let stamp = self[handle].stamp;
        let (number, hash) = (span_of(&stamp), self.hash(&stamp));
        let span = self.spans.get_mut(&number).expect("every entry has its span");
        let found = span.places.find_entry(hash.wide(), |it| it.1 == handle.place);
        found.ok().expect("every entry can be found").remove();
        span.order.get_mut().map(|order| order.remove(&stamp));
        if span.places.is_empty() {
            self.spans.remove(&number);
            self.numbers.remove(&number);
        } else if span.places.len() < span.places.capacity() / 16 {
            span.places.shrink_to_fit(|it| it.0.wide());
        }
        self.vacant.push(handle.place);
        let entry = self.at_mut(handle.place);
        entry.serial = VACANT;
        entry
    }

    fn spans(&self, (start, end): Bounds) -> impl DoubleEndedIterator<Item = &Span> {
        let widen = |bound| match bound {
            Bound::Included(stamp) | Bound::Excluded(stamp) => Bound::Included(span_of(&stamp)),
            Bound::Unbounded => Bound::Unbounded,
        };
        self.numbers.range((widen(start), widen(end))).map(|number| &self.spans[number])
    }

    fn stamps_in(&self, span: &Span) -> impl Iterator<Item = (Stamp, u32)> {
        span.places.iter().map(|&(_, place)| (self.at(place).stamp, place))
    }

    /// In serial order, for a caller that may stop early and come back.
    pub fn range(
        &self,
        stamps: impl RangeBounds<Stamp>,
    ) -> impl DoubleEndedIterator<Item = &Entry> {
        let bounds = bounds_of(&stamps);
        let orders =
            self.spans(bounds).map(|it| it.order.get_or_init(|| self.stamps_in(it).collect()));
        orders.flat_map(move |order| order.range(bounds)).map(|(_, place)| self.at(*place))
    }

    /// In serial order, for a caller that wants them all at once.
    pub fn list(&self, stamps: impl RangeBounds<Stamp>) -> Vec<Handle> {
        let (mut handles, mut found) = (Vec::new(), Vec::new());
        for span in self.spans(bounds_of(&stamps)) {
            // Apart, since a loop that only reads has many misses under way at once.
            found.extend(span.places.iter().map(|&(_, place)| (self.at(place).stamp.ts, place)));
            found.retain(|it| stamps.contains(&self.at(it.1).stamp));
            let id = |place| self.at(place).stamp.id;
            found.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| id(a.1).cmp(&id(b.1))));
            handles.extend(found.drain(..).map(|(_, place)| self.handle(place)));
        }
        handles
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Digest, Timestamp, TransactionId};

    use super::*;

    /// Of a few hundred stamps, over several spans, many of which share their time.
    fn stamp(draw: u64) -> Stamp {
        let id = TransactionId(Digest([(draw % 7) as u8; 32]));
        Stamp { ts: Timestamp(draw / 7 % 40 * SPAN_US / 8), id }
    }

    #[test]
    fn it_agrees_with_one_ordered_map() {
        let (mut entries, mut model, mut gone) = (Entries::default(), BTreeMap::new(), Vec::new());
        let mut draws =
            (1..).map(|it: u64| it.wrapping_mul(it).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 33);
        let mut draw = || stamp(draws.next().unwrap());
        for step in 0..20_000 {
            let stamp = draw();
            assert_eq!(entries.find(&stamp), model.get(&stamp).copied());
            if let Some(handle) = model.remove(&stamp) {
                assert_eq!(entries.remove(handle).stamp, stamp);
                gone.push(handle);
            } else if step % 4_000 < 2_500 {
                model.insert(stamp, entries.insert(Entry::new(stamp, 0)));
            }
            let (first, second) = (draw(), draw());
            let stamps = first.min(second)..first.max(second);
            assert!(
                [first, second].map(|it| model.get(&it).copied())
                    == [&first, &second].map(entries.finder())
            );
            let wanted = model.range(stamps.clone());
            assert!(entries.list(stamps.clone()).iter().eq(wanted.clone().map(|it| it.1)));
            if step % 50 == 0 {
                assert!(entries.range(stamps).map(|it| &it.stamp).eq(wanted.map(|it| it.0)));
            }
            assert_eq!(entries.len(), model.len());
        }
        assert!(gone.iter().all(|handle| entries.live(*handle).is_none()));
        model.into_values().for_each(|handle| _ = entries.remove(handle));
        assert!(entries.spans.is_empty() && entries.numbers.is_empty());
    }
}
