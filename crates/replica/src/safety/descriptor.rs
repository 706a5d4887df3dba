//! What the voting thread needs of a part, in a few cache lines. Any thread can work that out.
//!
//! **Invariant: keys whose digests differ are different keys, and nothing more is concluded from a digest.** Whoever
//! finds two equal compares the keys, or takes the cautious side. So a collision costs time, and never a vote.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::fast::RandomState;
use ledgerline_protocol::{Access, Key, Part};
use smallvec::SmallVec;

/// A hash of a key, under a secret of this process's. It is neither stored nor sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct KeyDigest(u64);

impl KeyDigest {
    pub fn of(key: &Key) -> KeyDigest {
        KeyDigest::of_text(key.as_str())
    }

    pub fn of_text(key: &str) -> KeyDigest {
        static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        KeyDigest(SECRET.hash_one(key.as_bytes()))
    }

    pub fn bits(self) -> u64 {
        self.0
    }
}

/// What a part does with one key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Use {
    pub key: KeyDigest,
    pub access: Access,
}

#[derive(Debug)]
pub(crate) struct Descriptor {
    /// One for each item, in their order.
    uses: SmallVec<[Use; 12]>,
}

impl Descriptor {
    pub fn of(part: &Part) -> Descriptor {
        let uses =
            part.items.iter().map(|it| Use { key: KeyDigest::of(&it.key), access: it.access() });
        Descriptor { uses: uses.collect() }
    }

    pub fn uses(&self) -> &[Use] {
        &self.uses
    }

    pub fn keys(&self) -> impl Iterator<Item = KeyDigest> {
        self.uses.iter().map(|it| it.key)
    }
}
