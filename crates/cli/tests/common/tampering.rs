//! Changing a store through the store itself, as bad memory or a cheat would: every checksum and MAC holds.

use std::ops::ControlFlow;
use std::path::Path;

use ledgerline_protocol::{Epoch, SecretKey};
use ledgerline_replica::{Change, Store};
use ledgerline_storage::RocksStore;

use super::eventually;

/// The first byte of the rows of history. Row 0 of an epoch is its seal.
pub const HISTORY: u8 = b'h';

/// Where one of the load's first values begins. They repeat their keys.
pub fn find_value(bytes: &[u8]) -> Option<usize> {
    const VALUE: &[u8] = b"once/r0/load-m0/00000001once/r0/";
    bytes.windows(VALUE.len()).position(|window| window == VALUE)
}

pub fn change_the_value(dir: &Path, owner: &SecretKey) {
    tamper(dir, owner, |key, row| Some(flipped(key, row, find_value(row)?)));
}

pub fn flipped(key: &[u8], row: &[u8], place: usize) -> Change {
    let (key, mut value) = (key.to_vec(), row.to_vec());
    value[place] ^= 1;
    Change::Put { key, value }
}

/// Shows `change` every row of a store that is not open, and makes the changes that it returns.
pub fn tamper(dir: &Path, owner: &SecretKey, change: impl FnMut(&[u8], &[u8]) -> Option<Change>) {
    tamper_as(owner, dir, owner, change);
}

/// The same, by one that may not have the owner's key. Then only the checksums hold.
pub fn tamper_as(
    writer: &SecretKey,
    dir: &Path,
    owner: &SecretKey,
    mut change: impl FnMut(&[u8], &[u8]) -> Option<Change>,
) {
    let store = RocksStore::open(dir, owner.row_key()).unwrap();
    let mut changes = Vec::new();
    store.scan(None, &[], &[u8::MAX], &mut |key, row| {
        changes.extend(change(key, row));
        ControlFlow::Continue(())
    });
    assert!(!changes.is_empty());
    drop(store);
    let mut store = RocksStore::open(dir, writer.row_key()).unwrap();
    store.write(changes);
    store.pin(Epoch(1));
    store.flush();
    eventually("the change is on disk", || store.durable().is_some());
}
