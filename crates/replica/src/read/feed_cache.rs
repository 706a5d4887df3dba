//! The slices of history that feeds have lately read, decoded once for all of them.
//!
//! Sealed history never changes, so nothing here is ever out of date. Any thread may use it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use ledgerline_protocol::{Epoch, Level, Op};
use parking_lot::RwLock;

use crate::state::schema;

/// The newest epochs have a room of their own, so that feeds which are behind take nothing from those that are not.
const NEWEST_EPOCHS: u64 = 8;
const ROOM_BYTES: usize = 64 << 20;

/// What a slice takes there beside its keys.
const SLICE_BYTES: usize = 256;

/// The keys that a slice wrote, in order, and from level 3 what it did to each.
pub(super) struct DecodedSlice {
    keys: String,
    /// Each with where its key is.
    writes: Vec<(Range<u32>, Option<Op>)>,
}

impl DecodedSlice {
    /// It fails if the row is damaged.
    pub fn of(row: &[u8], level: Level) -> Option<DecodedSlice> {
        let mut ops = match level >= Level::THIRD {
            true => schema::ops_of_slice(row)?.into_iter(),
            false => Default::default(),
        };
        let (mut keys, mut writes) = (String::new(), Vec::new());
        schema::visit_keys_of_slice(row, |key| {
            writes.push((keys.len() as u32..(keys.len() + key.len()) as u32, ops.next()));
            keys.push_str(key);
        })?;
        keys.shrink_to_fit();
        writes.shrink_to_fit();
        Some(DecodedSlice { keys, writes })
    }

    /// Each may take only a few bytes of the row.
    pub fn key_bytes(&self) -> usize {
        self.keys.len()
    }

    fn bytes(&self) -> usize {
        SLICE_BYTES + self.keys.len() + size_of_val(&self.writes[..])
    }

    fn key(&self, place: &Range<u32>) -> &str {
        &self.keys[place.start as usize..place.end as usize]
    }

    pub fn within(&self, range: &Range<String>) -> impl Iterator<Item = (&str, Option<Op>)> {
        let [start, end] = [&range.start, &range.end].map(|bound| {
            self.writes.partition_point(|(place, _)| self.key(place) < bound.as_str())
        });
        self.writes[start..end].iter().map(|(place, op)| (self.key(place), *op))
    }
}

/// A slice's epoch, and its row there.
type Name = (Epoch, u32);

#[derive(Default)]
struct Room {
    slices: HashMap<Name, Arc<DecodedSlice>>,
    /// As they came, which is how they go.
    names: VecDeque<Name>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct FeedCache(RwLock<[Room; 2]>);

impl FeedCache {
    pub fn get(&self, name: Name) -> Option<Arc<DecodedSlice>> {
        self.0.read().iter().find_map(|room| room.slices.get(&name).cloned())
    }

    pub fn keep(&self, name @ (epoch, _): Name, slice: Arc<DecodedSlice>, applied: Epoch) {
        let room = &mut self.0.write()[usize::from(epoch + NEWEST_EPOCHS > applied)];
        let bytes = slice.bytes();
        if room.slices.insert(name, slice).is_none() {
            room.names.push_back(name);
            room.bytes += bytes;
        }
        while let Some(oldest) = room.names.pop_front_if(|_| room.bytes > ROOM_BYTES) {
            room.bytes -= room.slices.remove(&oldest).map_or(0, |it| it.bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_to_its_room_and_old_epochs_displace_none_of_the_newest() {
        let (cache, applied) = (FeedCache::default(), Epoch(1_000));
        let slice = Arc::new(DecodedSlice { keys: "k".repeat(1 << 20), writes: Vec::new() });
        for epoch in [applied].into_iter().chain((1..200).map(Epoch)) {
            (0..2).for_each(|_| cache.keep((epoch, 1), slice.clone(), applied));
        }
        assert_eq!(Arc::strong_count(&slice), 2 + ROOM_BYTES / slice.bytes());
        let has = |epoch| cache.get((Epoch(epoch), 1)).is_some();
        assert_eq!([1, 199, 1_000].map(has), [false, true, true]);
    }
}
