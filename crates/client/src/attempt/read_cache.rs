//! The read cache: records that this client has lately read or saved, to spare it reading them again.
//!
//! They were all committed, which is all that a read promises: the vote checks that each is still
//! the newest. One that is not costs a whole attempt, so a table's records are used only while
//! they have seldom turned out stale.

use std::collections::HashMap;
use std::sync::Arc;

use foldhash::fast::RandomState;
use ledgerline_protocol::{Entry, Key, Stamp, Value};
use parking_lot::Mutex;

/// The size of each of two generations. The older is dropped when the younger is full.
const GENERATION_BYTES: usize = 16 << 20;
const LARGEST_VALUE_BYTES: usize = 64 << 10;
const OVERHEAD_BYTES: usize = 256;

/// A table earns 1 for each cached record that proves current, and pays this for a stale one.
/// It is trusted while it is not in debt, so at most about one use in this many costs an attempt.
const STALE_COST: i32 = 400;
const CREDIT_LIMIT: i32 = 2 * STALE_COST;

struct Cached {
    stamp: Stamp,
    value: Value,
    /// Someone else has been seen to change it, so it is never trusted.
    is_shared: bool,
}

type Generation = HashMap<Key, Cached, RandomState>;

#[derive(Default)]
struct Records {
    young: Generation,
    old: Generation,
    young_bytes: usize,
    credit: HashMap<String, i32, RandomState>,
}

#[derive(Default)]
pub(crate) struct ReadCache(Mutex<Records>);

pub(crate) fn table_of(key: &Key) -> &str {
    key.as_str().split('/').next().unwrap_or_default()
}

impl Records {
    fn get(&self, key: &Key) -> Option<&Cached> {
        self.young.get(key).or_else(|| self.old.get(key))
    }

    fn insert(&mut self, key: &Key, stamp: Stamp, value: &Value, is_shared: bool) {
        if value.len() > LARGEST_VALUE_BYTES {
            return self.remove(key);
        }
        if self.young_bytes > GENERATION_BYTES {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
            self.young_bytes = 0;
        }
        let cached = Cached { stamp, value: value.clone(), is_shared };
        self.young_bytes += value.len() + OVERHEAD_BYTES;
        if let Some(replaced) = self.young.insert(key.clone(), cached) {
            self.young_bytes -= replaced.value.len() + OVERHEAD_BYTES;
        }
    }

    fn remove(&mut self, key: &Key) {
        self.young.remove(key);
        self.old.remove(key);
    }

    fn earn(&mut self, key: &Key, amount: i32) {
        match self.credit.get_mut(table_of(key)) {
            Some(credit) => *credit = (*credit + amount).clamp(-CREDIT_LIMIT, CREDIT_LIMIT),
            None => drop(self.credit.insert(table_of(key).to_owned(), amount)),
        }
    }
}

impl ReadCache {
    /// What `key` held when it was last seen, if it most likely still does.
    pub fn recall(&self, key: &Key) -> Option<Entry> {
        let records = self.0.lock();
        let Cached { stamp, value, is_shared } = records.get(key)?;
        let is_trusted = !is_shared && records.credit.get(table_of(key)).is_none_or(|it| *it >= 0);
        is_trusted.then(|| Entry::Record { stamp: *stamp, value: value.clone() })
    }

    /// What `key` held when it was last seen, trusted or not.
    pub fn last_seen(&self, key: &Key) -> Option<Entry> {
        let records = self.0.lock();
        let Cached { stamp, value, .. } = records.get(key)?;
        Some(Entry::Record { stamp: *stamp, value: value.clone() })
    }

    /// The version of `key` that is cached, trusted or not.
    pub fn stamp(&self, key: &Key) -> Option<Stamp> {
        self.0.lock().get(key).map(|cached| cached.stamp)
    }

    /// Whether someone else has been seen to change `key`.
    pub fn is_shared(&self, key: &Key) -> bool {
        self.0.lock().get(key).is_some_and(|cached| cached.is_shared)
    }

    /// Whether a newer version of `key` is known than the one in `entry`.
    pub fn outdates(&self, key: &Key, entry: &Entry) -> bool {
        let Entry::Record { stamp, .. } = entry else { return false };
        self.stamp(key).is_some_and(|cached| cached > *stamp)
    }

    /// Takes in what replicas have just vouched for, or a vote has just confirmed.
    pub fn confirm(&self, key: &Key, entry: &Entry) {
        let mut records = self.0.lock();
        let known = records.get(key).map(|known| (known.stamp, known.is_shared));
        let is_stale = match (known, entry) {
            (Some((known, _)), Entry::Record { stamp, .. }) if known > *stamp => return,
            (Some((known, _)), Entry::Record { stamp, .. }) => known < *stamp,
            (known, _) => known.is_some(),
        };
        if let Some((_, false)) = known {
            records.earn(key, if is_stale { -STALE_COST } else { 1 });
        }
        match entry {
            Entry::Record { stamp, value } => {
                let was_shared = known.is_some_and(|(_, is_shared)| is_shared);
                records.insert(key, *stamp, value, is_stale || was_shared);
            }
            Entry::Absent | Entry::Counter { .. } => records.remove(key),
        }
    }

    pub fn forget(&self, keys: &[Key]) {
        let mut records = self.0.lock();
        keys.iter().for_each(|key| records.remove(key));
    }

    /// Takes in a put, or with no value a delete, that this client has saved.
    pub fn wrote(&self, key: &Key, stamp: Stamp, value: Option<&Value>) {
        let mut records = self.0.lock();
        let known = records.get(key).map(|known| (known.stamp, known.is_shared));
        match (value, known.unwrap_or_default()) {
            (_, (known, _)) if known > stamp => {}
            (Some(value), (_, is_shared)) => records.insert(key, stamp, value, is_shared),
            (None, _) => records.remove(key),
        }
    }
}

/// The keys that one call's attempts have taken from the cache.
pub(crate) type Recalled = Arc<Mutex<Vec<Key>>>;

/// Has the cache forget what a call has recalled, unless the replicas confirm the call's reads. Only they would show a
/// record to be stale, so one that makes its call run out of time would do the same to every later call.
pub(super) struct Unconfirmed<'a> {
    pub cache: &'a ReadCache,
    pub keys: Recalled,
}

impl Unconfirmed<'_> {
    pub fn confirm(self) {
        self.keys.lock().clear();
    }
}

impl Drop for Unconfirmed<'_> {
    fn drop(&mut self) {
        let keys = std::mem::take(&mut *self.keys.lock());
        if !keys.is_empty() {
            self.cache.forget(&keys);
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Timestamp;

    use super::*;

    fn stamp(ts: u64) -> Stamp {
        Stamp { ts: Timestamp(ts), ..Stamp::default() }
    }

    fn record(ts: u64) -> Entry {
        Entry::Record { stamp: stamp(ts), value: "value".into() }
    }

    #[test]
    fn a_stale_record_costs_its_table_the_trust_until_it_is_earned_back() {
        let (cache, [a, b, other]) = (ReadCache::default(), ["t/a", "t/b", "u/a"].map(Key::from));
        [&a, &b, &other].into_iter().for_each(|key| cache.confirm(key, &record(1)));
        assert_eq!(cache.recall(&a), Some(record(1)));

        cache.confirm(&a, &record(2));
        assert_eq!([&a, &b, &other].map(|key| cache.recall(key)), [None, None, Some(record(1))]);
        (0..STALE_COST).for_each(|_| cache.confirm(&b, &record(1)));
        assert_eq!([&a, &b].map(|key| cache.recall(key)), [None, Some(record(1))]);
        assert!(cache.is_shared(&a) && !cache.is_shared(&b));
    }

    #[test]
    fn our_own_writes_are_trusted_and_never_give_way_to_older_news() {
        let (cache, key) = (ReadCache::default(), Key::from("t/a"));
        cache.wrote(&key, stamp(5), Some(&"value".into()));
        cache.confirm(&key, &record(3));
        cache.wrote(&key, stamp(4), None);
        assert_eq!(cache.recall(&key), Some(record(5)));
        assert!(cache.outdates(&key, &record(3)) && !cache.outdates(&key, &record(5)));
        cache.wrote(&key, stamp(6), None);
        assert_eq!(cache.recall(&key), None);
    }

    #[test]
    fn it_holds_two_generations_at_most() {
        let (cache, value) = (ReadCache::default(), Value::from(vec![0; LARGEST_VALUE_BYTES]));
        let key = |number: usize| Key::from(format!("t/{number}"));
        let last = 3 * GENERATION_BYTES / LARGEST_VALUE_BYTES;
        (0..=last).for_each(|number| cache.wrote(&key(number), stamp(1), Some(&value)));
        assert!(cache.recall(&key(0)).is_none() && cache.recall(&key(last)).is_some());
    }
}
