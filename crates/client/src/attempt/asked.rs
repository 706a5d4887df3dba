//! Counting the keys that an attempt asks for, so that one with too many is denied before it has spent its time on them.

use std::collections::{BTreeMap, HashSet};

use foldhash::fast::RandomState;
use ledgerline_protocol::{Charter, Key, ShardId, Violation, limits};

/// What a shard takes of one transaction, with its idempotency key.
const MOST_KEYS: usize = limits::PART_KEYS + 1;

#[derive(Clone, Default)]
pub(crate) struct Asked {
    keys: HashSet<Key, RandomState>,
    /// Empty until there are too many keys for one shard.
    by_shard: BTreeMap<ShardId, usize>,
}

impl Asked {
    /// Fails once any shard would deny the transaction for its number of keys.
    pub fn admit(&mut self, key: &Key, charter: &Charter) -> Result<(), Violation> {
        let Asked { keys, by_shard } = self;
        let count = |key: &Key| {
            if let Some(place) = charter.locate(key).ok().filter(|it| !it.is_derived()) {
                *by_shard.entry(place.shard).or_default() += 1;
            }
        };
        if keys.insert(key.clone()) && keys.len() > MOST_KEYS {
            match keys.len() - MOST_KEYS {
                1 => keys.iter().for_each(count),
                _ => [key].into_iter().for_each(count),
            }
        }
        by_shard.values().all(|keys| *keys <= MOST_KEYS).then_some(()).ok_or(Violation::TooLarge)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::charter;

    use super::*;

    #[test]
    fn each_shard_has_its_own_limit_and_a_key_counts_once() {
        let mut asked = Asked::default();
        let mut admit =
            |region, id| asked.admit(&format!("note/r{region}/m0/{id}").into(), charter());
        for region in [0, 1, 0] {
            assert_eq!((0..MOST_KEYS).try_for_each(|id| admit(region, id)), Ok(()));
        }
        assert_eq!(admit(1, MOST_KEYS), Err(Violation::TooLarge));
    }
}
