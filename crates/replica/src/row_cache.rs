//! The rows of the store's data that were last written or fetched.
//!
//! Most records are read soon after they are written, or all the time. A row from here costs no
//! search, no copy and no hashing. The oldest goes first however much it is used, because fetching a
//! popular row again every few seconds costs less than keeping count.

use std::collections::VecDeque;

use foldhash::HashMap;
use ledgerline_protocol::Key;

use crate::rows::Stored;

const CACHE_BYTES: usize = 32 << 20;

/// What a row takes in memory apart from the bytes of its key and its value.
const ROW_BYTES: usize = 320;

#[derive(Default)]
pub(crate) struct RowCache {
    /// `None` for a key that is known to be absent.
    rows: HashMap<Key, Option<Stored>>,
    oldest_first: VecDeque<Key>,
    bytes: usize,
}

fn weight(key: &Key, row: Option<&Stored>) -> usize {
    ROW_BYTES + key.as_str().len() + row.map_or(0, Stored::value_bytes)
}

impl RowCache {
    pub fn get(&self, key: &Key) -> Option<&Option<Stored>> {
        self.rows.get(key)
    }

    pub fn put(&mut self, key: &Key, row: Option<Stored>) {
        self.bytes += weight(key, row.as_ref());
        match self.rows.insert(key.clone(), row) {
            Some(replaced) => self.bytes -= weight(key, replaced.as_ref()),
            None => self.oldest_first.push_back(key.clone()),
        }
        while let Some(oldest) = self.oldest_first.pop_front_if(|_| self.bytes > CACHE_BYTES) {
            self.bytes -= weight(&oldest, self.rows.remove(&oldest).flatten().as_ref());
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Stamp, Timestamp};

    use super::*;

    #[test]
    fn the_oldest_rows_make_way_when_others_come_or_grow() {
        let stamp = Stamp { ts: Timestamp(1), id: Default::default() };
        let row = |bytes| Some(Stored::Record { stamp, value: vec![0; bytes].into() });
        let mut cache = RowCache::default();
        let mut check = |key: &str, row, expected: &str| {
            cache.put(&key.into(), row);
            let held = ["a", "b", "c", "d"].into_iter().filter(|it| cache.rows.contains_key(*it));
            assert_eq!(held.collect::<String>(), expected);
        };
        check("a", row(CACHE_BYTES / 3), "a");
        check("b", row(CACHE_BYTES / 3), "ab");
        check("c", row(1), "abc");
        check("c", row(CACHE_BYTES / 3), "bc");
        check("c", None, "bc");
        check("d", row(CACHE_BYTES / 2), "bcd");
        check("a", row(CACHE_BYTES), "");
    }
}
