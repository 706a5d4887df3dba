//! The keys that transactions in memory are using, and where to find each.
//!
//! It holds no key itself, since the part that uses it does. No scan conflicts with a read, so only the
//! keys that are written are kept in order. Even that is done only while someone is scanning, since a
//! tree costs a dozen reads of memory that has left the cache.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Bound;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use ledgerline_protocol::{Key, KeyRange};

/// Over so many keys are always kept in order. To sort them all at once would make a tick long.
const SORTED_AT_ONCE: usize = 1 << 17;

/// Whatever holds the keys.
pub(super) trait Keys {
    type Place: Copy + Eq;

    fn key_at(&self, place: Self::Place) -> &Key;

    fn is_written(&self, place: Self::Place) -> bool;
}

pub(super) struct KeyMap<K: Keys> {
    /// Each key's hash, and its place.
    index: HashTable<(u32, K::Place)>,
    hasher: RandomState,
    /// The keys that are or were written, from the first scan until a [`rest`](Self::rest) finds it unused.
    order: OnceCell<BTreeSet<Key>>,
    scanned: Cell<bool>,
}

impl<K: Keys> Default for KeyMap<K> {
    fn default() -> Self {
        let (index, hasher, order, scanned) = Default::default();
        KeyMap { index, hasher, order, scanned }
    }
}

/// The table draws on both ends of a hash.
pub(super) fn widened(hash: u32) -> u64 {
    u64::from(hash) << u32::BITS | u64::from(hash)
}

impl<K: Keys> KeyMap<K> {
    fn hash(&self, key: &Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    pub fn get(&self, keys: &K, key: &Key) -> Option<K::Place> {
        let hash = self.hash(key);
        let found = self.index.find(widened(hash), |it| it.0 == hash && keys.key_at(it.1) == key);
        found.map(|(_, place)| *place)
    }

    /// Gives a new key its `place`. Of one that is already here, returns the place that it has.
    pub fn insert(&mut self, keys: &K, key: &Key, place: K::Place) -> Option<&mut K::Place> {
        if self.index.len() >= SORTED_AT_ONCE {
            self.order(keys);
        }
        if let Some(order) = self.order.get_mut().filter(|_| keys.is_written(place)) {
            order.insert(key.clone());
        }
        let hash = self.hash(key);
        let is_it = |it: &(u32, K::Place)| it.0 == hash && keys.key_at(it.1) == key;
        match self.index.entry(widened(hash), is_it, |it| widened(it.0)) {
            Entry::Occupied(entry) => Some(&mut entry.into_mut().1),
            Entry::Vacant(entry) => {
                entry.insert((hash, place));
                None
            }
        }
    }

    /// Removes a key if it is at `place`.
    pub fn remove(&mut self, key: &Key, place: K::Place) {
        if let Ok(entry) = self.index.find_entry(widened(self.hash(key)), |it| it.1 == place) {
            entry.remove();
            self.order.get_mut().map(|order| order.remove(key));
        }
    }

    fn order(&self, keys: &K) -> &BTreeSet<Key> {
        self.scanned.set(true);
        self.order.get_or_init(|| {
            let written = self.index.iter().filter(|(_, place)| keys.is_written(*place));
            written.map(|(_, place)| keys.key_at(*place).clone()).collect()
        })
    }

    /// The keys in a range that are written, in order. One that was may stay while others read it.
    pub fn written_in<'a>(
        &'a self,
        keys: &K,
        range: &'a KeyRange,
    ) -> impl Iterator<Item = &'a Key> {
        let from = self.order(keys).range::<str, _>((range.start(), Bound::Unbounded));
        from.take_while(|key| range.contains(key.as_str()))
    }

    /// Stops keeping order unless there was a scan since the last call. Call it once an epoch: then
    /// no pattern of scans costs much more than keeping order all the time would.
    pub fn rest(&mut self) {
        if !self.scanned.take() && self.index.len() < SORTED_AT_ONCE {
            self.order.take();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Keys for Vec<Key> {
        type Place = usize;

        fn key_at(&self, place: usize) -> &Key {
            &self[place]
        }

        fn is_written(&self, _: usize) -> bool {
            true
        }
    }

    /// Among so many, about ten pairs have the same 32 bits.
    #[test]
    fn keys_with_one_hash_are_kept_apart() {
        let keys = Vec::from_iter((0..300_000).map(|number| Key::from(format!("a/{number}"))));
        let mut map = KeyMap::default();
        for (place, key) in keys.iter().enumerate() {
            assert_eq!(map.insert(&keys, key, place), None);
        }
        for (place, key) in keys.iter().enumerate() {
            assert_eq!(map.get(&keys, key), Some(place));
            map.remove(key, place);
            assert_eq!(map.get(&keys, key), None);
        }
    }

    #[test]
    fn a_scan_sees_every_change_whether_or_not_order_was_being_kept() {
        let keys = Vec::from(["c/1", "b/3", "a/1", "b/1", "b/2"].map(Key::from));
        let range = KeyRange::prefix("b/");
        let scan =
            |map: &KeyMap<_>| Vec::from_iter(map.written_in(&keys, &range).map(Key::to_string));
        for rests in 0..3 {
            let mut map = KeyMap::default();
            (0..4).for_each(|place| _ = map.insert(&keys, &keys[place], place));
            assert_eq!(scan(&map), ["b/1", "b/3"]);
            (0..rests).for_each(|_| map.rest());
            assert_eq!(map.order.get().is_some(), rests < 2);
            map.insert(&keys, &keys[4], 4);
            map.remove(&keys[1], 1);
            assert_eq!(scan(&map), ["b/1", "b/2"]);
        }
    }
}
