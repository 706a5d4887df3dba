//! A map by key that pays for order only while someone is scanning.
//!
//! Finding a key in a tree compares it with a dozen others, each in a cache line of its own.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::ops::Bound;

use foldhash::HashMap;
use ledgerline_protocol::{Key, KeyRange};

#[derive(Default)]
pub(crate) struct KeyMap<V> {
    values: HashMap<Key, V>,
    /// The keys of `values`, from the first scan until a [`rest`](Self::rest) finds it unused.
    order: OnceCell<BTreeSet<Key>>,
    scanned: Cell<bool>,
}

impl<V: Default> KeyMap<V> {
    pub fn get(&self, key: &Key) -> Option<&V> {
        self.values.get(key)
    }

    /// Changes a key's value, which starts as the default. `change` says whether to keep it.
    pub fn update(&mut self, key: &Key, change: impl FnOnce(&mut V) -> bool) {
        // Unlike `entry`, this leaves alone the key's count of references, which is seldom in the cache.
        if let Some(value) = self.values.get_mut(key) {
            if !change(value) {
                self.values.remove(key);
                self.order.get_mut().map(|order| order.remove(key));
            }
            return;
        }
        let mut value = V::default();
        if change(&mut value) {
            self.values.insert(key.clone(), value);
            self.order.get_mut().map(|order| order.insert(key.clone()));
        }
    }

    /// The keys in a range, in order.
    pub fn keys_in(&self, range: &KeyRange) -> impl Iterator<Item = &Key> {
        self.scanned.set(true);
        let order = self.order.get_or_init(|| self.values.keys().cloned().collect());
        let from = order.range::<str, _>((range.start(), Bound::Unbounded));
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

    fn set(map: &mut KeyMap<()>, key: &str, present: bool) {
        map.update(&key.into(), |()| present);
    }

    fn scan(map: &KeyMap<()>) -> Vec<String> {
        let range = KeyRange::prefix("b/");
        map.keys_in(&range).map(|key| key.as_str().to_owned()).collect()
    }

    #[test]
    fn a_scan_sees_every_change_whether_or_not_order_was_being_kept() {
        for rests in 0..3 {
            let mut map = KeyMap::default();
            ["c/1", "b/3", "a/1", "b/1"].into_iter().for_each(|key| set(&mut map, key, true));
            assert_eq!(scan(&map), ["b/1", "b/3"]);
            (0..rests).for_each(|_| map.rest());
            assert_eq!(map.order.get().is_some(), rests < 2);
            set(&mut map, "b/2", true);
            set(&mut map, "b/3", false);
            set(&mut map, "b/4", false);
            assert_eq!(scan(&map), ["b/1", "b/2"]);
        }
    }
}
