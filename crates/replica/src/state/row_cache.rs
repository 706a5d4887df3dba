//! The rows of the store's data that were last written or fetched.
//!
//! Most records are read soon after they are written, or all the time. Rows are copied end to end
//! into a ring, over the oldest, so nothing is allocated, freed or evicted. The index has a cache
//! line for each bucket, and forgets the oldest of a bucket that is full.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

/// The ring is allocated an arc at a time, so that it can use what the heap has free.
const ARC_BYTES: usize = 4 << 20;
const ARCS: usize = 8;
const RING_BYTES: usize = ARCS * ARC_BYTES;

/// Room for as many rows as the ring holds if they take 128 bytes each.
const BUCKETS: usize = 1 << 15;
const WAYS: usize = 8;

/// A row in the ring is two lengths, its key and its value. This length marks a key that is absent.
const LENGTH_BYTES: usize = size_of::<u32>();
const ABSENT: u32 = u32::MAX;

/// Where a row begins, counted over all turns of the ring, and below that some bits of its key's
/// hash. A bucket has at most one with the same bits, so a key's newest row hides its others.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Pointer(u64);

impl Pointer {
    fn new(position: usize, tag: u8) -> Pointer {
        Pointer((position as u64) << u8::BITS | u64::from(tag))
    }

    fn position(self) -> usize {
        (self.0 >> u8::BITS) as usize
    }

    fn tag(self) -> u8 {
        self.0 as u8
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([Pointer; WAYS]);

/// The arc that a position is in, and where in it.
fn place(position: usize) -> (usize, usize) {
    (position / ARC_BYTES % ARCS, position % ARC_BYTES)
}

pub(crate) struct RowCache {
    /// They grow during the first turn.
    arcs: [Vec<u8>; ARCS],
    /// The positions of the rows that count, unless the ring has come round to them again.
    first: usize,
    next: usize,
    /// Empty until the first row.
    index: Vec<Bucket>,
    hasher: FixedState,
}

impl RowCache {
    /// The `seed` says which keys share a bucket, so that a simulated run can be repeated.
    pub fn new(seed: u64) -> RowCache {
        // A pointer that was never set is to position 0.
        let (first, next) = (RING_BYTES, RING_BYTES);
        let hasher = FixedState::with_seed(seed);
        RowCache { arcs: Default::default(), first, next, index: Vec::new(), hasher }
    }

    pub fn clear(&mut self) {
        self.first = self.next;
    }

    fn bucket_and_tag(&self, key: &[u8]) -> (usize, u8) {
        let hash = self.hasher.hash_one(key);
        ((hash >> u8::BITS) as usize % BUCKETS, hash as u8)
    }

    fn holds(&self, pointer: Pointer) -> bool {
        pointer.position() >= self.first.max(self.next - RING_BYTES)
    }

    /// `Some(None)` for a key that is known to be absent.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let (bucket, tag) = self.bucket_and_tag(key);
        let mut pointers = self.index.get(bucket)?.0.into_iter();
        let pointer = pointers.find(|it| it.tag() == tag && self.holds(*it))?;
        let (arc, offset) = place(pointer.position());
        let (key_bytes, rest) = self.arcs[arc][offset..].split_first_chunk()?;
        let (value_bytes, rest) = rest.split_first_chunk()?;
        let (theirs, rest) = rest.split_at(u32::from_le_bytes(*key_bytes) as usize);
        let value_bytes = Some(u32::from_le_bytes(*value_bytes)).filter(|it| *it != ABSENT);
        (theirs == key).then(|| value_bytes.map(|bytes| &rest[..bytes as usize]))
    }

    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
        let bytes = 2 * LENGTH_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        if bytes > ARC_BYTES {
            return self.clear();
        }
        let position = self.take_room(bytes);
        let lengths = [key.len() as u32, value.map_or(ABSENT, |value| value.len() as u32)];
        let lengths = lengths.map(u32::to_le_bytes);
        let (arc, offset) = place(position);
        let mut room = &mut self.arcs[arc][offset..];
        for piece in [lengths.as_flattened(), key, value.unwrap_or_default()] {
            room.split_off_mut(..piece.len()).expect("room was taken").copy_from_slice(piece);
        }

        self.index.resize(BUCKETS, Bucket::default());
        let (bucket, tag) = self.bucket_and_tag(key);
        let pointers = self.index[bucket].0.iter_mut();
        let way = pointers.min_by_key(|it| (it.position() == 0 || it.tag() != tag, **it));
        *way.expect("a bucket has ways") = Pointer::new(position, tag);
    }

    /// Costs no room, unlike putting that the key is absent.
    pub fn forget(&mut self, key: &[u8]) {
        let (bucket, tag) = self.bucket_and_tag(key);
        let pointers = self.index.get_mut(bucket).into_iter().flat_map(|bucket| &mut bucket.0);
        pointers.filter(|it| it.tag() == tag).for_each(|it| *it = Pointer::default());
    }

    /// No row goes past the end of an arc.
    fn take_room(&mut self, bytes: usize) -> usize {
        let fits = self.next % ARC_BYTES + bytes <= ARC_BYTES;
        let position = if fits { self.next } else { self.next.next_multiple_of(ARC_BYTES) };
        self.next = position + bytes;
        let (arc, offset) = place(position);
        let arc = &mut self.arcs[arc];
        arc.reserve_exact(ARC_BYTES - arc.len());
        arc.resize(arc.len().max(offset + bytes), 0);
        position
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn the_oldest_rows_make_way_when_others_come_or_grow() {
        let mut cache = RowCache::new(1);
        let mut check = |key: &str, sizes: &[Option<usize>], expected: &str| {
            for bytes in sizes {
                cache.put(key.as_bytes(), bytes.map(|bytes| vec![1; bytes]).as_deref());
            }
            let is_held = |key: &&str| cache.get(key.as_bytes()).is_some();
            assert_eq!(
                String::from_iter(["a", "b", "c", "d"].into_iter().filter(is_held)),
                expected
            );
        };
        let most_of_an_arc = Some(ARC_BYTES * 2 / 3);
        check("a", &[most_of_an_arc], "a");
        check("b", &[most_of_an_arc], "ab");
        check("c", &[Some(1)], "abc");
        check("c", &[most_of_an_arc; ARCS - 2], "abc");
        check("c", &[most_of_an_arc], "bc");
        check("c", &[None], "bc");
        check("d", &[most_of_an_arc], "cd");
        // A row is held when the ring has come round to its very first byte, and no longer.
        let rest_of_the_arc = ARC_BYTES - ARC_BYTES * 2 / 3 - 2 * (2 * LENGTH_BYTES + 1);
        check("a", &[most_of_an_arc; ARCS - 2], "acd");
        check("b", &[most_of_an_arc, Some(rest_of_the_arc)], "abd");
        check("b", &[None], "ab");
        check("d", &[Some(ARC_BYTES)], "");
    }

    /// There are more keys than pointers, so buckets overflow and tags clash, over several turns.
    #[test]
    fn it_answers_with_the_last_row_that_was_put_or_not_at_all() {
        const KEYS: u64 = 400_000;
        let (mut cache, mut model, mut hits) = (RowCache::new(1), HashMap::new(), 0);
        let draw = |step: u64, what: u8| FixedState::default().hash_one((step, what));
        for step in 0..2_000_000 {
            let key = (draw(step, 0) % KEYS).to_le_bytes();
            let value = Some(step.to_le_bytes().repeat((draw(step, 1) % 16) as usize));
            let value = value.filter(|_| draw(step, 2) % 8 > 0);
            cache.put(&key, value.as_deref());
            assert_eq!(cache.get(&key), Some(value.as_deref()));
            model.insert(key, value);

            let other = (draw(step, 3) % KEYS).to_le_bytes();
            if let Some(found) = cache.get(&other) {
                assert_eq!(Some(found), model.get(&other).map(Option::as_deref));
                hits += 1;
            }
            if step % 16 == 0 {
                cache.forget(&other);
                model.remove(&other);
            }
            if step == 800_000 {
                cache.clear();
                model.clear();
            }
        }
        assert!(hits > 800_000, "{hits}");
    }
}
