//! Which keys the batches in the backlog may have, so that most reads need search none of them.

use ledgerline_replica::SortedRows;

/// With a full run of batches, it is wrong about one key in a few hundred.
const WORDS: usize = 1 << 14;

/// A key's hash picks a word and three bits of it.
fn place(hash: u32) -> (usize, u64) {
    let bit = |from: u32| 1 << ((hash >> from) % u64::BITS);
    (hash as usize % WORDS, bit(14) | bit(20) | bit(26))
}

pub struct KeyFilter(Box<[u64]>);

impl Default for KeyFilter {
    fn default() -> KeyFilter {
        KeyFilter(vec![0; WORDS].into())
    }
}

impl KeyFilter {
    pub fn add(&mut self, hashes: &[u32]) {
        hashes.iter().copied().map(place).for_each(|(word, bits)| self.0[word] |= bits);
    }

    pub fn clear(&mut self) {
        self.0.fill(0);
    }

    pub fn may_hold(&self, key: &[u8]) -> bool {
        let (word, bits) = place(SortedRows::hash_of(key));
        self.0[word] & bits == bits
    }
}
