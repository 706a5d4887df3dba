//! Examining a store that is not open.

use std::path::Path;

use ledgerline_protocol::{Epoch, RowKey};
use ledgerline_replica::{Flaw, SealedCopy, StoreError};
use rocksdb::ReadOptions;

use super::errors::{classify, unread};
use super::{RocksStore, vouching};
use crate::{aside, damage};

impl RocksStore {
    /// The epoch of the last seal in the store, or `None` if it has none, or has yet to finish a copy.
    pub(crate) fn sealed_in(directory: &Path) -> Result<Option<Epoch>, Flaw> {
        match SealedCopy::open(RocksStore::open_read_only(directory)?) {
            Err(Flaw::BetweenSeals) => Ok(None),
            copy => Ok(Some(copy?.report().epoch)),
        }
    }

    /// The same, once every byte of its files has been read, and every row has passed its checksum and its MAC. It
    /// changes nothing, and gives up as soon as that is no longer wanted.
    pub fn verify_whole(
        directory: &Path,
        row_key: &RowKey,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Epoch>, Flaw> {
        let names = aside::contents(directory).map_err(|it| unread(directory, it))?;
        for path in names.iter().map(|it| directory.join(it)).take_while(|_| is_wanted()) {
            damage::read_through(&path).map_err(|it| unread(&path, it))?;
        }
        let (store, mut options) = (RocksStore::open_read_only(directory)?, ReadOptions::default());
        options.fill_cache(false);
        let mut rows = store.database.rocks.raw_iterator_opt(options);
        rows.seek_to_first();
        while let Some((key, stored)) = rows.item().filter(|_| is_wanted()) {
            vouching::value_in(row_key, key, stored)
                .ok_or_else(|| StoreError::Damaged("a row has been altered".into()))?;
            rows.next();
        }
        rows.status().map_err(classify)?;
        if is_wanted() { RocksStore::sealed_in(directory) } else { Ok(None) }
    }
}
