//! **Invariant: the store gives back only rows that its replica has written, under the same keys.**
//!
//! RocksDB's checksums pass whatever went wrong before they were computed, in a merge for one, and whatever
//! was written through RocksDB by someone else. A liar can see such a row in a page, and give clients the
//! same. So each value is followed by a MAC of the row. That cannot show a row that is old or missing.

use std::borrow::Cow;

use ledgerline_protocol::RowKey;
use ledgerline_replica::StoreError;

use super::Database;
use super::packing::unpack;

pub const MAC_BYTES: usize = 8;

/// Puts in `stored` what RocksDB is to hold for a row.
pub fn vouch(row_key: &RowKey, key: &[u8], value: &[u8], stored: &mut Vec<u8>) {
    stored.clear();
    stored.extend_from_slice(value);
    stored.extend(row_key.mac(key, value));
}

/// The value in what RocksDB holds for a row, if it was written under this key.
pub fn value_in<'a>(row_key: &RowKey, key: &[u8], stored: &'a [u8]) -> Option<&'a [u8]> {
    let (value, mac) = stored.split_last_chunk::<MAC_BYTES>()?;
    (row_key.mac(key, value) == *mac).then_some(value)
}

impl Database {
    /// The value in what RocksDB holds for a row. If it is not ours, the store has failed.
    pub(super) fn vouched<'a>(&self, key: &[u8], stored: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let found = match &self.row_key {
            Some(row_key) => value_in(row_key, key, stored),
            None => stored.split_last_chunk::<MAC_BYTES>().map(|(value, _)| value),
        };
        let found = found.and_then(|value| unpack(key, value));
        if found.is_none() {
            let damage = "a row has been altered, or was written under another key";
            self.failure.get_or_init(|| StoreError::Damaged(damage.into()));
        }
        found
    }

    /// Whether a look-up would find a key that a scan has. The scrub only scans, and would not see that row lost.
    pub(super) fn is_counted(&self, key: &[u8]) -> bool {
        let is_lost = self.lacks(key);
        if is_lost {
            self.failure.get_or_init(|| StoreError::Damaged("its list of keys lacks one".into()));
        }
        !is_lost
    }
}
