//! The newest rows of the store's data, through the [cache](RowCache), for any thread.

use std::sync::Arc;

use ledgerline_protocol::{Epoch, Key};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::row_cache::{RowCache, Staged};
use super::schema::{self, Need};
use crate::io::{Change, Newest, Rows};

/// How far the store had come when someone began to read it. A row may be newer than that, but not older.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AsOf {
    /// It had all of this epoch.
    pub(super) applied: Epoch,
    /// How often its data had been changed other than by applying an epoch.
    pub(super) copies: u64,
}

pub(crate) struct SealedRows {
    pub(super) cache: RowCache,
    store: Arc<dyn Newest>,
    as_of: Mutex<AsOf>,
}

/// What loading a row counts for at least, in a [glance](SealedRows::glance_at).
const LOAD_BYTES: usize = 2 << 10;

/// The name of a key's row.
fn name_of(key: &Key) -> SmallVec<[u8; 128]> {
    let mut name = SmallVec::from_slice(&[schema::DATA]);
    name.extend_from_slice(key.as_str().as_bytes());
    name
}

impl SealedRows {
    pub(super) fn new(store: Arc<dyn Newest>, seed: u64) -> SealedRows {
        SealedRows { cache: RowCache::new(seed), store, as_of: Mutex::default() }
    }

    pub(super) fn as_of(&self) -> AsOf {
        *self.as_of.lock()
    }

    pub fn size_for(&self, memory_bytes: usize) {
        self.cache.size_for(memory_bytes);
    }

    /// See [`warm`](super::warm).
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        self.cache.warm(keys.map(|key| key.as_str().as_bytes()));
    }

    /// Has the store `write` a batch, which brings it as far `as_of` says.
    pub(super) fn write(&self, batch: Vec<Change>, as_of: AsOf, write: impl FnOnce(Vec<Change>)) {
        self.cache.write_through(batch, write);
        *self.as_of.lock() = as_of;
    }

    /// Copies `rows` into the cache, where no one finds them until they are written.
    pub fn stage(&self, rows: &Rows) -> Staged {
        self.cache.stage(rows.iter())
    }

    /// Has a `look` at as much of a key's row as there is a `need` for, or at its absence, if that takes no disk.
    pub fn peek<T>(
        &self,
        key: &Key,
        need: Need,
        mut look: impl FnMut(Option<&[u8]>) -> T,
    ) -> Option<T> {
        let cached = self.cache.peek(key.as_str().as_bytes(), need, &mut look);
        cached.or_else(|| self.store.lacks(&name_of(key)).then(|| look(None)))
    }

    /// The same, or if it has lately taken none and there are bytes to `spare`, which it then uses up. That takes less
    /// than to send a reader.
    pub fn glance_at<T>(
        &self,
        key: &Key,
        need: Need,
        spare: &mut usize,
        mut look: impl FnMut(Option<&[u8]>) -> T,
    ) -> Option<T> {
        self.peek(key, need, &mut look).or_else(|| {
            let (seen, loaded) =
                (*spare > 0 && !self.store.is_cold()).then(|| self.load(key, need, look))?;
            *spare = spare.saturating_sub(loaded.max(LOAD_BYTES));
            Some(seen)
        })
    }

    /// The same for any row. It also says how many bytes the store had to load, if it was asked.
    pub fn with_row<T>(
        &self,
        key: &Key,
        need: Need,
        mut look: impl FnMut(Option<&[u8]>) -> T,
    ) -> (T, Option<usize>) {
        if let Some(seen) = self.peek(key, need, &mut look) {
            return (seen, None);
        }
        let (seen, loaded) = self.load(key, need, look);
        (seen, Some(loaded))
    }

    fn load<T>(&self, key: &Key, need: Need, look: impl FnOnce(Option<&[u8]>) -> T) -> (T, usize) {
        let name = name_of(key);
        // Over half of all rows are those of indexes, which are blank and nearly always scanned.
        let row = match schema::is_cached(&name) {
            true => self.cache.load(&name[1..], need, || self.store.get(&name)),
            false => self.store.get(&name),
        };
        (look(row.as_deref()), row.as_ref().map_or(0, Vec::len))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    /// Has no row, but must be asked for that. It turns cold after so many reads.
    struct Cooling(AtomicUsize);

    impl Newest for Cooling {
        fn get(&self, _: &[u8]) -> Option<Vec<u8>> {
            assert_ne!(self.0.fetch_sub(1, Relaxed), 0, "it has waited for the disk");
            None
        }

        fn lacks(&self, _: &[u8]) -> bool {
            false
        }

        fn is_cold(&self) -> bool {
            self.0.load(Relaxed) == 0
        }
    }

    /// Which of these keys it sees.
    fn glance(warm_reads: usize, mut spare: usize, keys: [&str; 4]) -> [bool; 4] {
        let rows = SealedRows::new(Arc::new(Cooling(warm_reads.into())), 1);
        keys.map(|key| rows.glance_at(&key.into(), Need::Outline, &mut spare, |_| ()).is_some())
    }

    #[test]
    fn a_glance_loads_rows_until_the_store_is_cold_or_the_budget_spent_and_then_has_the_cache() {
        let keys = ["t/a", "t/b", "t/c", "t/a"];
        assert_eq!(glance(9, usize::MAX, keys), [true; 4]);
        assert_eq!(glance(2, usize::MAX, keys), [true, true, false, true]);
        assert_eq!(glance(9, LOAD_BYTES, keys), [true, false, false, true]);
    }
}
