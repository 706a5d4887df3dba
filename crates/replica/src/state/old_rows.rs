//! Reading the rows that are about to be written over, on any thread.

use std::borrow::Borrow;
use std::sync::Arc;

use ledgerline_protocol::Key;

use super::ledger::Ledger;
use super::schema::{self, Need};
use super::sealed_rows::SealedRows;
use crate::io::{Snapshot, Store};

/// It is true of the keys that have not been written since it was made.
pub(crate) struct OldRows {
    pub cache: Arc<SealedRows>,
    store: Arc<dyn Snapshot>,
}

impl<S: Store + ?Sized> Ledger<S> {
    pub fn old_rows(&self) -> OldRows {
        OldRows { cache: self.sealed_rows().clone(), store: self.store().snapshot(None) }
    }
}

impl OldRows {
    /// Has a `look` at each key's row, in any order. Says how many bytes those took, unless they overflow the room.
    pub fn look_at<K: Borrow<Key>>(
        &self,
        keys: impl Iterator<Item = K>,
        room_bytes: usize,
        mut look: impl FnMut(&K, Option<&[u8]>),
    ) -> Option<usize> {
        let mut look = |key: &K, row: Option<&[u8]>| {
            look(key, row);
            row.map_or(0, <[u8]>::len)
        };
        let (mut missing, mut bytes) = (Vec::new(), 0);
        // The vote on a write has usually read its row.
        for key in keys {
            match self.cache.peek(key.borrow(), Need::Whole, |row| look(&key, row)) {
                Some(row_bytes) => bytes += row_bytes,
                None => missing.push(key),
            }
            if bytes >= room_bytes {
                return None;
            }
        }
        let names = missing.iter().map(|key| schema::keyed(schema::DATA, key.borrow().as_str()));
        let fetched = self.store.fetch(names.collect(), room_bytes - bytes);
        bytes += fetched.iter().map(|(at, row)| look(&missing[*at], row.as_deref())).sum::<usize>();
        (room_bytes > 0 && fetched.len() == missing.len()).then_some(bytes)
    }
}
