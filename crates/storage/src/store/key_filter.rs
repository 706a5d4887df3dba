//! Which keys the batches in the backlog may have, so that most reads need search none of them.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;

/// With a full run of batches, it is wrong about one key in a few hundred.
const WORDS: usize = 1 << 14;

/// A key's hash, which picks a word and three bits of it.
#[derive(Clone, Copy)]
pub struct Fingerprint(u32);

impl Fingerprint {
    pub fn of(key: &[u8]) -> Fingerprint {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        Fingerprint(HASHER.hash_one(key) as u32)
    }

    fn place(self) -> (usize, u64) {
        let bit = |from: u32| 1 << ((self.0 >> from) % u64::BITS);
        (self.0 as usize % WORDS, bit(14) | bit(20) | bit(26))
    }
}

pub struct KeyFilter(Box<[u64]>);

impl Default for KeyFilter {
    fn default() -> KeyFilter {
        KeyFilter(vec![0; WORDS].into())
    }
}

impl KeyFilter {
    pub fn add(&mut self, keys: &[Fingerprint]) {
        keys.iter().map(|key| key.place()).for_each(|(word, bits)| self.0[word] |= bits);
    }

    pub fn clear(&mut self) {
        self.0.fill(0);
    }

    pub fn may_hold(&self, key: &[u8]) -> bool {
        let (word, bits) = Fingerprint::of(key).place();
        self.0[word] & bits == bits
    }
}
