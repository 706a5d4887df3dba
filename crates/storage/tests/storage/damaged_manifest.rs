//! A store whose manifest is damaged in ways that RocksDB does not report, or is only torn.

use std::ops::Range;
use std::sync::mpsc::channel;
use std::time::Duration;
use std::{fs, thread};

use ledgerline_protocol::{Epoch, RowKey, SecretKey};
use ledgerline_replica::{Change, Store, StoreError};
use ledgerline_storage::RocksStore;

/// A record of the manifest begins with a checksum of 4 bytes, a length of 2, and its type.
const HEADER_BYTES: usize = 7;

const BLOCK_BYTES: usize = 32 << 10;
const SECTOR_BYTES: usize = 512;

fn row_key() -> RowKey {
    SecretKey::from_seed([0; 32]).row_key()
}

#[test]
fn a_flipped_bit_in_the_type_of_a_record_is_reported_as_damage() {
    let folder = tempfile::tempdir().unwrap();
    RocksStore::open(&folder, row_key()).unwrap().check().unwrap();
    let name = fs::read_to_string(folder.path().join("CURRENT")).unwrap();
    let manifest = folder.path().join(name.trim_end());
    let mut bytes = fs::read(&manifest).unwrap();
    let second = HEADER_BYTES + usize::from(u16::from_le_bytes([bytes[4], bytes[5]]));
    bytes[second + HEADER_BYTES - 1] ^= 4;
    fs::write(manifest, bytes).unwrap();

    let ((tell, told), path) = (channel(), folder.path().to_owned());
    thread::spawn(move || tell.send(RocksStore::open(path, row_key()).map(drop)));
    let opened = told.recv_timeout(Duration::from_secs(20)).expect("opening it never ends");
    assert!(matches!(opened, Err(StoreError::Damaged(_))), "{opened:?}");
}

fn flush_a_row(store: &mut RocksStore, epoch: u8) {
    flush_a_key(store, epoch, vec![epoch]);
}

fn flush_a_key(store: &mut RocksStore, epoch: u8, key: Vec<u8>) {
    store.write(vec![Change::Put { key, value: vec![epoch] }]);
    store.pin(Epoch(epoch.into()));
    store.flush();
    while store.durable() != Some(Epoch(epoch.into())) {
        store.check().unwrap();
        thread::sleep(Duration::from_millis(2));
    }
}

/// How many flushes a store has, each of one row. It must have every row of those, and no other.
fn flushes_in(store: &RocksStore) -> u8 {
    let rows = Vec::from_iter((1..=u8::MAX).filter_map(|key| store.get(None, &[key])));
    assert!(rows.iter().zip(1..).all(|(row, epoch)| *row == [epoch]), "a hole: {rows:?}");
    assert_eq!((store.durable(), store.check()), (None, Ok(())), "it claims an epoch");
    rows.len() as u8
}

/// The records of the second flush of so many were the last in their block, and now read as zeros.
fn flushes_left_of(flushes: u8) -> Result<u8, StoreError> {
    let folder = tempfile::tempdir().unwrap();
    let mut store = RocksStore::open(&folder, row_key()).unwrap();
    let name = fs::read_to_string(folder.path().join("CURRENT")).unwrap();
    let manifest = folder.path().join(name.trim_end());
    let sizes = Vec::from_iter((1..=flushes).map(|epoch| {
        flush_a_row(&mut store, epoch);
        fs::read(&manifest).unwrap().len()
    }));
    let (first, second) = (sizes[0], sizes[1]);
    drop(store);
    let bytes = fs::read(&manifest).unwrap();
    let zeros = vec![0; BLOCK_BYTES - first];
    fs::write(manifest, [&bytes[..first], &zeros, &bytes[second..]].concat()).unwrap();

    RocksStore::open(&folder, row_key()).map(|store| flushes_in(&store))
}

/// Of four, more follows than one sync can have written.
#[test]
fn zeros_in_place_of_a_flush_do_not_pass_for_a_store_without_its_rows() {
    let [of_three, of_four] = [3, 4].map(flushes_left_of);
    assert!(matches!(of_three, Ok(1) | Err(StoreError::Damaged(_))), "{of_three:?}");
    assert!(matches!(of_four, Err(StoreError::Damaged(_))), "{of_four:?}");
}

/// How many flushes a store loses, whose last but `later` ones has crossed a sector of the manifest. `harm` is
/// given the manifest, and that flush's bytes on either side.
fn flushes_lost(later: u8, harm: impl Fn(&mut [u8], [Range<usize>; 2])) -> Result<u8, StoreError> {
    let folder = tempfile::tempdir().unwrap();
    let mut store = RocksStore::open(&folder, row_key()).unwrap();
    let name = fs::read_to_string(folder.path().join("CURRENT")).unwrap();
    let manifest = folder.path().join(name.trim_end());
    // There are too few flushes for a merge.
    flush_a_row(&mut store, 1);
    let size = || fs::read(&manifest).unwrap().len();
    let crossing = (2..6).find_map(|epoch| {
        let start = size();
        flush_a_row(&mut store, epoch);
        let border = (start + 1).next_multiple_of(SECTOR_BYTES);
        (border < size()).then(|| (epoch, [start..border, border..size()]))
    });
    let (harmed, sides) = crossing.expect("four flushes fill a sector");
    (harmed + 1..=harmed + later).for_each(|epoch| flush_a_row(&mut store, epoch));
    drop(store);
    let mut bytes = fs::read(&manifest).unwrap();
    harm(&mut bytes, sides);
    fs::write(manifest, bytes).unwrap();
    RocksStore::open(&folder, row_key()).map(|store| harmed + later - flushes_in(&store))
}

#[test]
fn a_power_cut_that_tears_the_last_record_costs_only_that_flush() {
    for lost in 0..2 {
        let flushes = flushes_lost(0, |bytes, sides| bytes[sides[lost].clone()].fill(0));
        assert!(matches!(flushes, Ok(..=1)), "{lost}: {flushes:?}");
    }
}

/// A flush and two merges may share a sync, so three sound records may follow one that is torn.
#[test]
fn so_does_one_that_tears_the_first_record_of_several_jobs() {
    assert_eq!(flushes_lost(1, |bytes, [head, _]| bytes[head].fill(0)), Ok(2));
}

#[test]
fn neither_a_flipped_bit_nor_zeros_before_more_than_one_syncs_records_pass_for_that() {
    let flipped = flushes_lost(0, |bytes, [head, _]| bytes[head.start] ^= 1);
    let followed = flushes_lost(2, |bytes, [head, _]| bytes[head].fill(0));
    for row in [flipped, followed] {
        assert!(matches!(row, Err(StoreError::Damaged(_))), "{row:?}");
    }
}

/// A flush writes two records at once. The first has its key twice, which here moves the borders of
/// sectors through both, and at last has it cross into the next block.
#[test]
fn whichever_sector_of_the_last_flush_is_lost() {
    for key_bytes in (100..200).step_by(6).chain([BLOCK_BYTES / 2]) {
        let folder = tempfile::tempdir().unwrap();
        let mut store = RocksStore::open(&folder, row_key()).unwrap();
        let name = fs::read_to_string(folder.path().join("CURRENT")).unwrap();
        let read = || fs::read(folder.path().join(name.trim_end())).unwrap();
        flush_a_row(&mut store, 1);
        let start = read().len();
        flush_a_key(&mut store, 2, vec![2; key_bytes]);
        drop(store);
        for sector in start / SECTOR_BYTES..read().len().div_ceil(SECTOR_BYTES) {
            let (copy, mut torn) = (tempfile::tempdir().unwrap(), read());
            for file in fs::read_dir(&folder).unwrap().map(Result::unwrap) {
                fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
            }
            let end = torn.len().min((sector + 1) * SECTOR_BYTES);
            torn[start.max(sector * SECTOR_BYTES)..end].fill(0);
            fs::write(copy.path().join(name.trim_end()), torn).unwrap();
            let row = RocksStore::open(&copy, row_key()).map(|store| store.get(None, &[1]));
            assert!(matches!(row, Ok(Some(_))), "{key_bytes} bytes, sector {sector}: {row:?}");
        }
    }
}

/// Zeros near the end may pass for a tear although they cover flushes that were relied upon.
#[test]
fn whichever_sectors_are_zeros_the_store_is_damaged_or_is_as_it_was_after_some_flush() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = RocksStore::open(&folder, row_key()).unwrap();
    let keys = [1, 2, 3, 4, 5, 6].map(|epoch| vec![epoch; 150]);
    keys.iter().for_each(|key| flush_a_key(&mut store, key[0], key.clone()));
    drop(store);
    let name = fs::read_to_string(folder.path().join("CURRENT")).unwrap();
    let manifest = fs::read(folder.path().join(name.trim_end())).unwrap();
    let sectors = manifest.len().div_ceil(SECTOR_BYTES);
    for (first, last) in (0..sectors).flat_map(|first| (first..sectors).map(move |it| (first, it)))
    {
        let (copy, mut harmed) = (tempfile::tempdir().unwrap(), manifest.clone());
        for file in fs::read_dir(&folder).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }
        harmed[first * SECTOR_BYTES..manifest.len().min((last + 1) * SECTOR_BYTES)].fill(0);
        fs::write(copy.path().join(name.trim_end()), harmed).unwrap();
        let lacks = |store: RocksStore| keys.each_ref().map(|key| store.get(None, key).is_none());
        match RocksStore::open(&copy, row_key()).map(lacks) {
            Ok(lacks) => assert!(lacks.is_sorted(), "{first} to {last}: {lacks:?}"),
            Err(error) => assert!(matches!(error, StoreError::Damaged(_)), "{error:?}"),
        }
    }
}
