//! The read cache: records that this client has lately read or saved, to spare it reading them again.
//!
//! They were all committed, which is all that a read promises: the vote checks that each is still
//! the newest. One that is not costs a whole attempt, so a table's records are used only while
//! they have seldom turned out stale.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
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

/// The size of each of two generations of [`Records::filled`], which then take 18 MB.
const FILLED_KEYS: usize = 900_000;

struct Cached {
    stamp: Stamp,
    value: Value,
    /// Someone else has been seen to change it, so it is never trusted.
    is_shared: bool,
    /// A call that used it has failed, so it is not trusted until it has been read again.
    is_doubted: bool,
}

type Generation = HashMap<Key, Cached, RandomState>;

#[derive(Default)]
struct Records {
    young: Generation,
    old: Generation,
    young_bytes: usize,
    credit: HashMap<String, i32, RandomState>,
    /// Hashes of the keys that this client has written where it had expected none, the younger first. They outlast the
    /// records, since a wrong guess costs a vote.
    filled: [HashSet<u64, RandomState>; 2],
    hasher: RandomState,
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
        let cached = Cached { stamp, value: value.clone(), is_shared, is_doubted: false };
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
        let Cached { stamp, value, is_shared, is_doubted } = records.get(key)?;
        let is_trusted = !is_shared
            && !is_doubted
            && records.credit.get(table_of(key)).is_none_or(|it| *it >= 0);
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

    /// Whether there is cause to think that `key` holds a record.
    pub fn may_exist(&self, key: &Key) -> bool {
        let records = self.0.lock();
        let hash = records.hasher.hash_one(key);
        records.get(key).is_some() || records.filled.iter().any(|it| it.contains(&hash))
    }

    /// Takes in that this client has written a key where calls expect none.
    pub fn note_filled(&self, key: &Key) {
        let Records { filled, hasher, .. } = &mut *self.0.lock();
        if filled[0].len() >= FILLED_KEYS {
            filled.swap(0, 1);
            filled[0].clear();
        }
        filled[0].insert(hasher.hash_one(key));
    }

    /// Has these records last for another generation.
    pub fn keep(&self, keys: &[Key]) {
        let Records { young, old, young_bytes, .. } = &mut *self.0.lock();
        for key in keys {
            if !young.contains_key(key)
                && let Some(cached) = old.remove(key)
            {
                *young_bytes += cached.value.len() + OVERHEAD_BYTES;
                young.insert(key.clone(), cached);
            }
        }
    }

    /// Has the next call read these afresh. Those that are queued go on with them, or each would read in its turn, and
    /// so make those behind it fail too.
    fn doubt(&self, keys: &[Key]) {
        let Records { young, old, .. } = &mut *self.0.lock();
        for key in keys {
            if let Some(cached) = young.get_mut(key).or(old.get_mut(key)) {
                cached.is_doubted = true;
            }
        }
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

/// Has the cache doubt what a call has recalled, unless the replicas confirm the call's reads. Only they would show a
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
            self.cache.doubt(&keys);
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
    fn what_a_failed_call_recalled_is_read_again_by_the_next_but_not_by_those_in_a_queue() {
        let (cache, key) = (ReadCache::default(), Key::from("t/a"));
        cache.confirm(&key, &record(1));
        drop(Unconfirmed { cache: &cache, keys: Arc::new(vec![key.clone()].into()) });
        assert_eq!((cache.recall(&key), cache.last_seen(&key)), (None, Some(record(1))));
        cache.confirm(&key, &record(1));
        assert_eq!(cache.recall(&key), Some(record(1)));
    }

    #[test]
    fn a_record_that_is_kept_outlasts_its_generation_and_a_filled_key_its_record() {
        let (cache, value) = (ReadCache::default(), Value::from(vec![0; LARGEST_VALUE_BYTES]));
        let [kept, filled, other] = ["t/kept", "t/filled", "t/other"].map(Key::from);
        [&kept, &filled, &other].into_iter().for_each(|key| cache.confirm(key, &record(1)));
        cache.note_filled(&filled);
        for number in 0..3 * GENERATION_BYTES / LARGEST_VALUE_BYTES {
            cache.wrote(&format!("t/{number}").into(), stamp(1), Some(&value));
            cache.keep(std::slice::from_ref(&kept));
        }
        assert_eq!([&kept, &filled].map(|key| cache.recall(key)), [Some(record(1)), None]);
        assert!(cache.may_exist(&filled) && !cache.may_exist(&other));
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
