//! The two kinds of damage to its manifest that RocksDB does not report, and one that is none.
//!
//! Its reader loops for ever on a record whose type is one of those for recycled logs, which a manifest
//! never has. One flipped bit makes such a type. And it takes zeros for padding, and goes on with the next
//! block, so the store would lack the rows of the flushes in between.
//!
//! It also calls a last write corrupt that a power cut has left partly unwritten. Nothing has relied on
//! that write, and the same cut may have torn every replica's.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use ledgerline_replica::StoreError;

use super::checksums::checksum;
use super::errors::{failed, unread};
use super::options::BACKGROUND_JOBS;

/// No record crosses the end of a block.
const BLOCK_BYTES: usize = 32 << 10;

/// The least that a disk writes or leaves out.
const SECTOR_BYTES: usize = 512;

/// A record begins with a checksum of 4 bytes, a length of 2, and its type.
const HEADER_BYTES: usize = 7;

/// A whole record, and the first, a middle and the last piece of one.
const TYPES: RangeInclusive<u8> = 1..=4;
const BEGINNINGS: RangeInclusive<u8> = 1..=2;

/// A flush writes two records and a merge one. Jobs that end together share one sync, so any of their
/// records may be there without the first.
const RECORDS_OF_A_SYNC: usize = BACKGROUND_JOBS as usize + 1;

/// A manifest that is missing, or that `CURRENT` does not name, is left for RocksDB to complain of.
fn read(store: &Path) -> Result<(PathBuf, Vec<u8>), StoreError> {
    let read = |path: &Path| match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        read => read.map_err(|error| unread(path, error)),
    };
    let current = read(&store.join("CURRENT"))?;
    let name = str::from_utf8(&current).unwrap_or_default().trim_end();
    let is_named = name.strip_prefix("MANIFEST-").is_some_and(|it| it.parse::<u64>().is_ok());
    let path = store.join(name);
    let manifest = if is_named { read(&path)? } else { Vec::new() };
    Ok((path, manifest))
}

/// A power cut can leave zeros at the end.
fn written(manifest: &[u8]) -> usize {
    manifest.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)
}

/// Drops the last write, if a sector of it was never written. That leaves the store as it was a moment earlier.
pub fn drop_torn_end(store: &Path) -> Result<(), StoreError> {
    let (path, manifest) = read(store)?;
    let (end, written) = (sound(&manifest), written(&manifest));
    let (first, others) =
        manifest.split_at((end + 1).next_multiple_of(SECTOR_BYTES).min(manifest.len()));
    let mut sectors = [&first[end..]].into_iter().chain(others.chunks(SECTOR_BYTES));
    let begins_a_record = |start: &usize| {
        sound_record(&manifest[*start..]).is_some()
            && BEGINNINGS.contains(&manifest[start + HEADER_BYTES - 1])
    };
    let is_torn = end < manifest.len()
        && sectors.any(|sector| sector.iter().all(|byte| *byte == 0))
        && (end..written).filter(begins_a_record).nth(RECORDS_OF_A_SYNC - 1).is_none();
    let cut = || File::options().write(true).open(path)?.set_len(end as u64);
    if is_torn { cut().map_err(failed) } else { Ok(()) }
}

/// How many of its first bytes are sound records, or the ends of blocks that have no room for one.
fn sound(manifest: &[u8]) -> usize {
    let mut end = 0;
    while let Some(bytes) = sound_record(&manifest[end..]) {
        end += bytes;
        if end.next_multiple_of(BLOCK_BYTES) - end < HEADER_BYTES {
            end = end.next_multiple_of(BLOCK_BYTES).min(manifest.len());
        }
    }
    end
}

/// The size of the record that `bytes` begin with, if its checksum holds.
fn sound_record(bytes: &[u8]) -> Option<usize> {
    let [sum @ .., low, high, kind] = *bytes.first_chunk::<HEADER_BYTES>()?;
    let size = HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
    let covered = bytes.get(HEADER_BYTES - 1..size).filter(|_| TYPES.contains(&kind))?;
    (checksum(covered) == sum).then_some(size)
}

pub fn check(store: &Path) -> Result<(), StoreError> {
    let (_, manifest) = read(store)?;
    let mut kinds = manifest[..written(&manifest)].chunks(BLOCK_BYTES).flat_map(types);
    match kinds.find(|kind| !TYPES.contains(kind)) {
        Some(kind) => Err(StoreError::Damaged(format!("its manifest has a record of type {kind}"))),
        None => Ok(()),
    }
}

fn types(mut block: &[u8]) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let ([_, _, _, _, low, high, kind], rest) = block.split_first_chunk()?;
        block = rest.get(u16::from_le_bytes([*low, *high]).into()..).unwrap_or_default();
        Some(*kind)
    })
}
