//! A set of keys in a fixed amount of memory, which may say that it holds one that it does not.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use ledgerline_protocol::Key;

/// It is wrong about one key in a hundred when it holds a million, and one in two at ten million.
const BITS: usize = 1 << 24;

#[derive(Default)]
pub(crate) struct Bloom {
    /// Empty until the first key.
    words: Vec<u64>,
    hasher: RandomState,
}

impl Bloom {
    /// Each place is a word and a bit of it.
    fn places(&self, key: &Key) -> [(usize, u64); 2] {
        let hash = self.hasher.hash_one(key);
        [hash, hash >> 32].map(|half| half as usize % BITS).map(|bit| (bit / 64, 1 << (bit % 64)))
    }

    pub fn insert(&mut self, key: &Key) {
        self.words.resize(BITS / 64, 0);
        for (word, bit) in self.places(key) {
            self.words[word] |= bit;
        }
    }

    pub fn may_hold(&self, key: &Key) -> bool {
        !self.words.is_empty()
            && self.places(key).iter().all(|(word, bit)| self.words[*word] & bit != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_all_that_it_was_given_and_little_else() {
        let keys = |table| (0..100_000).map(move |number| Key::from(format!("{table}/{number}")));
        let mut filter = Bloom::default();
        keys("given").for_each(|key| filter.insert(&key));
        assert!(keys("given").all(|key| filter.may_hold(&key)));
        assert!(keys("other").filter(|key| filter.may_hold(key)).count() < 1_000);
    }
}
