//! **Invariant: the store gives back only rows that its replica has written, under the same keys.**
//!
//! RocksDB's checksums pass whatever went wrong before they were computed, in a merge for one, and whatever
//! was written through RocksDB by someone else. A liar can see such a row in a page, and give clients the
//! same. So each value is followed by a MAC of the row. That cannot show a row that is old or missing.

use ledgerline_protocol::RowKey;
use ledgerline_replica::StoreError;

use super::Database;

pub const MAC_BYTES: usize = 8;

/// Puts in `stored` what RocksDB is to hold for a row.
pub fn vouch(row_key: &RowKey, key: &[u8], value: &[u8], stored: &mut Vec<u8>) {
    stored.clear();
    stored.extend_from_slice(value);
    stored.extend(row_key.mac(key, value));
}

impl Database {
    /// The value in what RocksDB holds for a row. If it is not ours, the store has failed.
    pub(super) fn vouched<'a>(&self, key: &[u8], stored: &'a [u8]) -> Option<&'a [u8]> {
        let is_ours = |(value, mac): &(&[u8], &[u8; MAC_BYTES])| {
            self.row_key.as_ref().is_none_or(|row_key| row_key.mac(key, value) == **mac)
        };
        let found = stored.split_last_chunk().filter(is_ours);
        if found.is_none() {
            let damage = "a row has been altered, or was written under another key";
            self.failure.get_or_init(|| StoreError::Damaged(damage.into()));
        }
        found.map(|(value, _)| value)
    }
}
