//! The two kinds of damage to its manifest that RocksDB does not report.
//!
//! Its reader loops for ever on a record whose type is one of those for recycled logs, which a manifest
//! never has. One flipped bit makes such a type. And it takes zeros for padding, and goes on with the next
//! block, so the store would lack the rows of the flushes in between.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use ledgerline_replica::StoreError;

/// No record crosses the end of a block.
const BLOCK_BYTES: usize = 32 << 10;

/// A whole record, and the first, a middle and the last piece of one.
const TYPES: RangeInclusive<u8> = 1..=4;

/// What cannot be read here is left for RocksDB to complain of.
pub fn check(store: &Path) -> Result<(), StoreError> {
    let name = fs::read_to_string(store.join("CURRENT")).unwrap_or_default();
    let manifest = fs::read(store.join(name.trim_end())).unwrap_or_default();
    // A power cut can leave zeros at the end.
    let written = manifest.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
    let mut kinds = manifest[..written].chunks(BLOCK_BYTES).flat_map(types);
    match kinds.find(|kind| !TYPES.contains(kind)) {
        Some(kind) => Err(StoreError::Damaged(format!("its manifest has a record of type {kind}"))),
        None => Ok(()),
    }
}

/// A record begins with a checksum of 4 bytes, a length of 2, and its type.
fn types(mut block: &[u8]) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let ([_, _, _, _, low, high, kind], rest) = block.split_first_chunk()?;
        block = rest.get(u16::from_le_bytes([*low, *high]).into()..).unwrap_or_default();
        Some(*kind)
    })
}
