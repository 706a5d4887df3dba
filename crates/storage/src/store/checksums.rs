//! Holding one file of a store against the checksums that RocksDB has put in it, in the file's own order.
//!
//! Iterating over the rows would show the same, but RocksDB fetches each document with a read of its own.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use crc::{CRC_32_ISCSI, Crc, Table};
use ledgerline_replica::StoreError;
use rocksdb::DB;

use super::{REMOVAL, classify, failed, options, unless_absent};
use crate::is_damage;

static CRC32C: Crc<u32, Table<16>> = Crc::<u32, Table<16>>::new(&CRC_32_ISCSI);

const CHUNK_BYTES: usize = 1 << 20;

/// A blob file begins with a magic number and its version. The rest says that it is of the first column family, and
/// that nothing in it is compressed or expires.
const BLOB_HEADER: [u8; 30] = {
    let mut header = [0; 30];
    (header[0], header[1], header[2], header[4]) = (0x37, 0x8f, 0x24, 1);
    header
};

/// The size of a blob file's footer, and of the head of each of its records.
const FRAME_BYTES: usize = 32;

/// RocksDB's checksum, which is a masked CRC-32C.
pub fn checksum(bytes: &[u8]) -> [u8; 4] {
    CRC32C.checksum(bytes).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes()
}

/// Whether a table or a blob file is as RocksDB wrote it. Opening the store checks its other files.
/// `scratch` is a folder for this to make and remove.
pub(crate) fn is_sound(file: &Path, scratch: &Path) -> Result<bool, StoreError> {
    match file.extension().and_then(|it| it.to_str()) {
        Some("sst") => {
            let is_sound = is_sound_table(file, scratch);
            unless_absent(fs::remove_dir_all(scratch)).and(is_sound)
        }
        Some("blob") => match File::open(file).and_then(is_sound_blob_file) {
            Err(error) if is_damage(&error) => Ok(false),
            is_sound => is_sound.map_err(failed),
        },
        _ => Ok(true),
    }
}

/// RocksDB reads a table without its documents only in a repair, which leaves out any table that it cannot read
/// through. So it is given a store with nothing but a link to this one.
fn is_sound_table(table: &Path, scratch: &Path) -> Result<bool, StoreError> {
    let link = scratch.join(table.file_name().unwrap_or_default());
    fs::create_dir(scratch)
        .and_then(|()| std::os::unix::fs::symlink(std::path::absolute(table)?, link))
        .map_err(failed)?;
    let (options, _) = options::options(REMOVAL);
    let kept = DB::repair(&options, scratch)
        .and_then(|()| DB::open_for_read_only(&options, scratch, false)?.live_files());
    match kept.map_err(classify) {
        Err(StoreError::Damaged(_) | StoreError::Unreadable(_)) => Ok(false),
        kept => Ok(!kept?.is_empty()),
    }
}

/// ```text
/// record: | key's length | value's length | expiry | their checksum | the next two's | key | value |
/// footer: | magic number | number of records | two expiries | their checksum |
/// ```
fn is_sound_blob_file(file: File) -> io::Result<bool> {
    let ends_bytes = (BLOB_HEADER.len() + FRAME_BYTES) as u64;
    let Some(mut left_bytes) = file.metadata()?.len().checked_sub(ends_bytes) else {
        return Ok(false);
    };
    let mut file = BufReader::with_capacity(CHUNK_BYTES, file);
    let (mut header, mut frame, mut row) = ([0; BLOB_HEADER.len()], [0; FRAME_BYTES], Vec::new());
    let number = |bytes: &[u8]| bytes.first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
    file.read_exact(&mut header)?;
    let mut records = 0;
    while left_bytes > 0 {
        file.read_exact(&mut frame)?;
        let row_bytes = number(&frame).saturating_add(number(&frame[8..]));
        let record_bytes = row_bytes.saturating_add(FRAME_BYTES as u64);
        if checksum(&frame[..24]) != frame[24..28] || record_bytes > left_bytes {
            return Ok(false);
        }
        row.resize(row_bytes as usize, 0);
        file.read_exact(&mut row)?;
        if checksum(&row) != frame[28..] {
            return Ok(false);
        }
        (left_bytes, records) = (left_bytes - record_bytes, records + 1);
    }
    file.read_exact(&mut frame)?;
    Ok(header == BLOB_HEADER
        && checksum(&frame[..28]) == frame[28..]
        && number(&frame[4..]) == records)
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use rocksdb::IteratorMode;

    use super::*;

    /// Makes a store of one table and one blob file, and returns the one of this `kind`.
    fn file_of_a_store(store: &Path, rows: u32, kind: &str) -> PathBuf {
        let rocks = DB::open(&options::options(REMOVAL).0, store).unwrap();
        for number in 0..rows {
            let bytes = if number % 2 == 0 { 100 } else { 600 };
            rocks.put(number.to_be_bytes(), vec![number as u8; bytes]).unwrap();
        }
        rocks.flush().unwrap();
        let mut files = fs::read_dir(store).unwrap().map(|it| it.unwrap().path());
        files.find(|it| it.extension() == Some(kind.as_ref())).unwrap()
    }

    #[test]
    fn any_flipped_bit_and_any_other_length_of_a_blob_file_is_found() {
        let store = tempfile::tempdir().unwrap();
        let file = file_of_a_store(store.path(), 4, "blob");
        let sound = fs::read(&file).unwrap();
        let passes = |bytes: &[u8]| {
            fs::write(&file, bytes).unwrap();
            is_sound(&file, &store.path().join("scratch")).unwrap()
        };
        assert!(passes(&sound));
        assert!(!passes(&[&sound[..], &[0]].concat()));
        for place in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[place] ^= 1 << (place % 8);
            assert!(!passes(&damaged) && !passes(&sound[..place]), "at byte {place}");
        }
    }

    #[test]
    fn any_damage_to_a_table_that_would_fail_a_read_is_found() {
        let store = tempfile::tempdir().unwrap();
        let file = file_of_a_store(store.path(), 200, "sst");
        let (sound, scratch) = (fs::read(&file).unwrap(), store.path().join("scratch"));
        let is_readable = || {
            let rocks = DB::open_for_read_only(&options::options(REMOVAL).0, &store, false);
            rocks.is_ok_and(|rocks| {
                rocks.iterator(IteratorMode::Start).map_while(Result::ok).count() == 200
                    && (0..200_u32).all(|key| matches!(rocks.get(key.to_be_bytes()), Ok(Some(_))))
            })
        };
        assert!(is_sound(&file, &scratch).unwrap() && is_readable());
        // The filter, the indexes and the footer are small, and come last.
        let tail = sound.len() - 2_000;
        for place in (0..tail).step_by(1_000).chain((tail..sound.len()).step_by(29)) {
            let mut damaged = sound.clone();
            damaged[place] ^= 1;
            fs::write(&file, &damaged).unwrap();
            let passes = is_sound(&file, &scratch).unwrap();
            assert!(!passes || (place >= tail && is_readable()), "at byte {place}");
            assert_eq!(fs::read(&file).unwrap(), damaged, "it is only read");
        }
    }
}
