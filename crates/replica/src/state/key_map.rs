//! The keys that transactions in memory are using.
//!
//! Finding a key costs several reads of memory that has left the cache, each waiting for the last.
//! So a transaction finds its keys once, and from then on goes straight to their [`Handle`]s. And the
//! keys are kept in order only while someone is scanning, since a tree costs a dozen such reads.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Bound;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use ledgerline_protocol::{Key, KeyRange};
use slab::Slab;

/// One user's hold on a key's value, from [`KeyMap::enter`] until [`KeyMap::leave`].
pub(crate) struct Handle(u32);

struct Slot<V> {
    key: Key,
    users: u32,
    hash: u32,
    value: V,
}

#[derive(Default)]
pub(crate) struct KeyMap<V> {
    slots: Slab<Slot<V>>,
    /// Each key's hash, and the number of its slot.
    index: HashTable<(u32, u32)>,
    hasher: RandomState,
    /// The keys, from the first scan until a [`rest`](Self::rest) finds it unused.
    order: OnceCell<BTreeSet<Key>>,
    scanned: Cell<bool>,
}

/// The table draws on both ends of a hash.
fn widened(hash: u32) -> u64 {
    u64::from(hash) << u32::BITS | u64::from(hash)
}

impl<V: Default> KeyMap<V> {
    fn hash(&self, key: &Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    fn find(&self, key: &Key, hash: u32) -> Option<u32> {
        let is_it =
            |entry: &(u32, u32)| entry.0 == hash && self.slots[entry.1 as usize].key == *key;
        self.index.find(widened(hash), is_it).map(|(_, number)| *number)
    }

    pub fn get(&self, key: &Key) -> Option<&V> {
        self.find(key, self.hash(key)).map(|number| &self.slots[number as usize].value)
    }

    /// Begins to use a key. Its first user finds the default value.
    pub fn enter(&mut self, key: &Key) -> Handle {
        let hash = self.hash(key);
        let number = self.find(key, hash).unwrap_or_else(|| {
            let slot = Slot { key: key.clone(), users: 0, hash, value: V::default() };
            let number = u32::try_from(self.slots.insert(slot)).expect("quotas bound the keys");
            self.index.insert_unique(widened(hash), (hash, number), |(hash, _)| widened(*hash));
            self.order.get_mut().map(|order| order.insert(key.clone()));
            number
        });
        self.slots[number as usize].users += 1;
        Handle(number)
    }

    pub fn at(&mut self, handle: &Handle) -> &mut V {
        &mut self.slots[handle.0 as usize].value
    }

    /// A key and its value go with their last user.
    pub fn leave(&mut self, Handle(number): Handle) {
        let users = &mut self.slots[number as usize].users;
        *users -= 1;
        if *users == 0 {
            let Slot { key, hash, .. } = self.slots.remove(number as usize);
            let entry = self.index.find_entry(widened(hash), |entry| entry.1 == number);
            entry.expect("every slot is in the index").remove();
            self.order.get_mut().map(|order| order.remove(&key));
        }
    }

    /// The keys in a range, in order.
    pub fn keys_in(&self, range: &KeyRange) -> impl Iterator<Item = &Key> {
        self.scanned.set(true);
        let keys = || self.slots.iter().map(|(_, slot)| slot.key.clone()).collect();
        let from = self.order.get_or_init(keys).range::<str, _>((range.start(), Bound::Unbounded));
        from.take_while(|key| range.contains(key.as_str()))
    }

    /// Stops keeping order unless there was a scan since the last call. Call it once an epoch: then
    /// no pattern of scans costs much more than keeping order all the time would.
    pub fn rest(&mut self) {
        if !self.scanned.take() {
            self.order.take();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scan(map: &KeyMap<()>) -> Vec<String> {
        let range = KeyRange::prefix("b/");
        map.keys_in(&range).map(|key| key.as_str().to_owned()).collect()
    }

    #[test]
    fn a_value_is_shared_by_its_users_and_goes_with_the_last() {
        let (mut map, key) = (KeyMap::<u8>::default(), Key::from("a/1"));
        let (first, second) = (map.enter(&key), map.enter(&key));
        *map.at(&first) = 7;
        map.leave(first);
        assert_eq!((*map.at(&second), map.get(&key)), (7, Some(&7)));
        map.leave(second);
        let other = map.enter(&"a/2".into());
        assert_eq!((*map.at(&other), map.get(&key)), (0, None));
    }

    /// Among so many, about ten pairs have the same 32 bits.
    #[test]
    fn keys_with_one_hash_are_kept_apart() {
        let mut map = KeyMap::<u32>::default();
        let key = |number| Key::from(format!("a/{number}"));
        let handles = Vec::from_iter((0..300_000).map(|number| (number, map.enter(&key(number)))));
        handles.iter().for_each(|(number, handle)| *map.at(handle) = *number);
        for (number, handle) in handles {
            assert_eq!(map.get(&key(number)), Some(&number));
            map.leave(handle);
            assert_eq!(map.get(&key(number)), None);
        }
    }

    #[test]
    fn a_scan_sees_every_change_whether_or_not_order_was_being_kept() {
        for rests in 0..3 {
            let mut map = KeyMap::default();
            let [_, b3, ..] = ["c/1", "b/3", "a/1", "b/1"].map(|key| map.enter(&key.into()));
            assert_eq!(scan(&map), ["b/1", "b/3"]);
            (0..rests).for_each(|_| map.rest());
            assert_eq!(map.order.get().is_some(), rests < 2);
            map.enter(&"b/2".into());
            map.leave(b3);
            assert_eq!(scan(&map), ["b/1", "b/2"]);
        }
    }
}
