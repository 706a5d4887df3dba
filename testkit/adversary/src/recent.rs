//! An attacker's bounded memory.

use std::collections::{BTreeMap, VecDeque};

/// A map that forgets its oldest key when it is full.
pub struct Recent<K, V> {
    capacity: usize,
    values: BTreeMap<K, V>,
    arrivals: VecDeque<K>,
}

impl<K: Ord + Copy, V> Recent<K, V> {
    pub fn new(capacity: usize) -> Self {
        Recent { capacity, values: BTreeMap::new(), arrivals: VecDeque::new() }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key)
    }

    /// The value under `key`, which is `first()` if there was none.
    pub fn entry(&mut self, key: K, first: impl FnOnce() -> V) -> &mut V {
        if !self.values.contains_key(&key) {
            if self.arrivals.len() == self.capacity
                && let Some(oldest) = self.arrivals.pop_front()
            {
                self.values.remove(&oldest);
            }
            self.arrivals.push_back(key);
        }
        self.values.entry(key).or_insert_with(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_first_values_and_forgets_the_oldest_key() {
        let mut recent = Recent::new(2);
        for (key, value) in [(1, 'a'), (2, 'b'), (2, 'c'), (3, 'd')] {
            recent.entry(key, || value);
        }
        assert_eq!([1, 2, 3].map(|key| recent.get(&key).copied()), [None, Some('b'), Some('d')]);
    }
}
