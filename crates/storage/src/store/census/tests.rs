use std::path::Path;
use std::time::Duration;

use ledgerline_protocol::{Epoch, SecretKey};
use ledgerline_replica::{Change, Store, StoreError};
use rocksdb::DB;
use tempfile::TempDir;

use super::*;
use crate::{DEFAULT_CACHE_BYTES, RocksStore};

const KEYS: u32 = 20_000;

fn key(number: u32) -> Vec<u8> {
    format!("dclaim/{number}").into_bytes()
}

fn open_within(folder: &Path, cache_bytes: usize) -> RocksStore {
    RocksStore::open_with_cache(folder, SecretKey::from_seed([0; 32]).row_key(), cache_bytes)
        .unwrap()
}

fn open(folder: &Path) -> RocksStore {
    open_within(folder, DEFAULT_CACHE_BYTES)
}

fn loaded(store: RocksStore) -> RocksStore {
    while store.is_counting() {
        thread::sleep(Duration::from_millis(1));
    }
    store.database.backlog.wait();
    store
}

fn fill(store: &mut RocksStore, numbers: Range<u32>) {
    store.write(numbers.map(|it| Change::Put { key: key(it), value: vec![1; 60] }).collect());
}

fn filled() -> TempDir {
    let folder = TempDir::new().unwrap();
    fill(&mut loaded(open(folder.path())), 0..KEYS);
    folder
}

fn assert_holds(store: &RocksStore, numbers: impl Iterator<Item = u32> + Clone) {
    assert!(numbers.clone().all(|number| store.get(None, &key(number)).is_some()));
    assert!(!numbers.into_iter().any(|number| store.newest().lacks(&key(number))));
}

fn answers_from_memory(store: &RocksStore) -> bool {
    (0..1_000).filter(|number| store.database.is_new(&key(u32::MAX - number))).count() > 900
}

fn behind_its_back(folder: &Path, change: impl FnOnce(&DB) -> Result<(), rocksdb::Error>) {
    let rocks = DB::open_default(folder).unwrap();
    change(&rocks).and_then(|()| rocks.flush()).unwrap();
}

#[test]
fn no_key_is_missed_while_it_is_written_or_while_the_list_is_read() {
    let folder = filled();
    for end in (2..8).map(|round| round * KEYS) {
        let mut store = open(folder.path());
        for from in (end - KEYS..end).step_by(100) {
            fill(&mut store, from..from + 100);
            assert_holds(&store, (from - 5_000..from + 100).step_by(97));
        }
        let store = loaded(store);
        assert_holds(&store, 0..end);
        assert!(answers_from_memory(&store));
    }
}

#[test]
fn the_list_grows_with_the_keys_and_not_with_the_writes() {
    let folder = filled();
    let mut store = loaded(open(folder.path()));
    fill(&mut store, 0..KEYS);
    store.database.backlog.wait();
    let rows = store.database.census.as_ref().unwrap().list().rows;
    assert_eq!(rows, u64::from(KEYS).div_ceil(HASHES_IN_A_ROW as u64));
}

/// As one of the last release has.
#[test]
fn a_store_with_no_list_is_counted_though_that_is_interrupted() {
    let folder = filled();
    behind_its_back(folder.path(), |rocks| {
        let mut batch = WriteBatch::default();
        batch.delete_range(HEAD, END);
        rocks.write(batch)
    });
    fill(&mut open(folder.path()), KEYS..KEYS + 10);
    for _ in 0..2 {
        let store = loaded(open(folder.path()));
        assert_holds(&store, 0..KEYS + 10);
        assert!(answers_from_memory(&store));
    }
}

#[test]
fn a_list_that_has_lost_a_row_or_had_one_altered_hides_no_key_and_is_made_again() {
    let last = u64::from(KEYS) / HASHES_IN_A_ROW as u64;
    for name in [HEAD.to_vec(), row_name(0), row_name(7), row_name(last)] {
        for is_lost in [true, false] {
            let folder = filled();
            behind_its_back(folder.path(), |rocks| match is_lost {
                true => rocks.delete(&name),
                false => rocks.put(&name, [0; 17]),
            });
            assert_holds(&loaded(open(folder.path())), 0..KEYS);
            let store = loaded(open(folder.path()));
            assert_holds(&store, 0..KEYS);
            assert!(answers_from_memory(&store));
        }
    }
}

#[test]
fn a_list_that_has_gone_back_is_damage_to_a_scan() {
    let (folder, mut head) = (filled(), None);
    behind_its_back(folder.path(), |rocks| rocks.get(HEAD).map(|found| head = found));
    fill(&mut loaded(open(folder.path())), KEYS..2 * KEYS);
    behind_its_back(folder.path(), |rocks| rocks.put(HEAD, head.unwrap()));
    let mut store = loaded(open(folder.path()));
    store.pin(Epoch(1));
    store.scan(Some(Epoch(1)), b"d", b"e", &mut |_, _| ControlFlow::Continue(()));
    assert!(matches!(store.check(), Err(StoreError::Damaged(_))));
}

#[test]
fn keys_that_outgrow_its_memory_are_found_and_counted_once_there_is_more() {
    let (folder, keys) = (TempDir::new().unwrap(), 1_100_000);
    let mut store = loaded(open_within(folder.path(), 4 << 20));
    assert!(answers_from_memory(&store));
    (0..keys).step_by(10_000).for_each(|from| fill(&mut store, from..from + 10_000));
    store.database.backlog.wait();
    assert!(!answers_from_memory(&store));
    assert_holds(&store, (0..keys).step_by(1_009));
    drop(store);
    let store = loaded(open(folder.path()));
    assert_holds(&store, (0..keys).step_by(101));
    assert!(answers_from_memory(&store));
}
