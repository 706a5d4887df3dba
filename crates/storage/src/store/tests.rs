//! The store while RocksDB takes no writes at all.

use std::panic::AssertUnwindSafe;

use ledgerline_replica::Rows;
use proptest::prelude::*;

use super::*;

#[path = "../../tests/storage/model.rs"]
mod model;

use model::{Model, key, row_key, write};

fn stalled(directory: &Path) -> RocksStore {
    let (options, cache) = options::options(REMOVAL);
    let rocks = DB::open(&options, directory).unwrap();
    RocksStore::without_writer(
        rocks,
        Some(row_key()),
        Upkeep::new(cache, DEFAULT_CACHE_BYTES, REMOVAL),
    )
    .unwrap()
}

fn batches() -> impl Strategy<Value = Vec<Vec<Change>>> {
    let change = prop_oneof![
        4 => (key(), any::<u8>()).prop_map(|(key, byte)| Change::Put { key, value: vec![byte] }),
        1 => key().prop_map(|key| Change::Delete { key }),
        2 => prop::collection::vec((key(), prop::option::of(key())), 0..5).prop_map(|each| {
            let mut rows = Rows::default();
            each.iter().for_each(|(key, value)| rows.push((key, value.as_deref())));
            Change::Rows(rows)
        }),
        1 => (key(), key()).prop_map(|(from, before)| Change::DeleteRange { from, before }),
    ];
    prop::collection::vec(prop::collection::vec(change, 0..8), 1..6)
}

fn check(store: &RocksStore, at: Option<Epoch>, model: &Model, range: &Range<Vec<u8>>) {
    assert_eq!(store.get(at, &range.start).as_ref(), model.get(&range.start));
    for limit in [1, 3, usize::MAX] {
        let mut rows = Vec::new();
        store.scan(at, &range.start, &range.end, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        let expected = model.clone().into_iter().filter(|(key, _)| range.contains(key));
        assert_eq!(rows, Vec::from_iter(expected.take(limit)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn writes_are_seen_at_once_and_snapshots_hold_while_and_after_it_stalls(
        earlier in batches(),
        later in batches(),
        ranges in prop::collection::vec((key(), key()).prop_map(|(from, before)| from..before), 16),
    ) {
        let (directory, mut model) = (tempfile::tempdir().unwrap(), Model::new());
        let mut store = RocksStore::open(&directory, row_key()).unwrap();
        earlier.into_iter().for_each(|batch| write(&mut store, &mut model, batch));
        drop(store);

        let (mut store, mut states) = (stalled(directory.path()), Vec::new());
        for (epoch, batch) in (1..).map(Epoch).zip(later) {
            write(&mut store, &mut model, batch);
            store.pin(epoch);
            states.push((Some(epoch), model.clone()));
        }
        states.push((None, model));
        let check_all = |store: &RocksStore| {
            for (at, model) in &states {
                ranges.iter().for_each(|range| check(store, *at, model, range));
            }
        };
        let checked = std::panic::catch_unwind(AssertUnwindSafe(|| check_all(&store)));
        store.start_writer().unwrap();
        prop_assert!(checked.is_ok());
        check_all(&store);
        store.write(Vec::new());
        store.database.backlog.wait();
        check_all(&store);
        prop_assert!(store.pins.keys().all(|epoch| store.pinned(*epoch).waiting.is_empty()));
    }
}

#[test]
fn a_stalled_store_says_that_it_is_behind_and_claims_nothing_durable() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = stalled(directory.path());
    while !store.is_behind() {
        store.write(vec![Change::Put { key: vec![1], value: vec![2] }]);
    }
    store.pin(Epoch(1));
    store.flush();
    thread::sleep(Duration::from_millis(200));
    let claimed = store.durable();
    store.start_writer().unwrap();
    assert_eq!(claimed, None);
    store.database.backlog.wait();
    assert!(!store.is_behind());
}

#[test]
fn the_cache_grows_with_the_keys_only_as_far_as_its_bound() {
    let most = upkeep::LEAST_CACHE_BYTES + 1_000;
    let capacity_with = |keys: u32| {
        let folder = tempfile::tempdir().unwrap();
        let mut store = RocksStore::open_with_cache(&folder, row_key(), most).unwrap();
        let put = |key: u32| Change::Put { key: key.to_be_bytes().into(), value: Vec::new() };
        store.write((0..keys).map(put).collect());
        store.pin(Epoch(1));
        store.flush();
        while store.durable().is_none() {
            thread::sleep(Duration::from_millis(5));
        }
        let capacity = store.database.rocks.property_int_value("rocksdb.block-cache-capacity");
        capacity.unwrap().unwrap() as usize
    };
    assert_eq!(capacity_with(100), upkeep::LEAST_CACHE_BYTES + 200);
    assert_eq!(capacity_with(10_000), most);
}

/// The store is in the midst of an epoch at every moment but that of a pin.
#[test]
fn a_regular_flush_holds_nothing_of_the_epoch_after_its_seal() {
    let (folder, mut epoch) = (tempfile::tempdir().unwrap(), Epoch(0));
    let mut store = RocksStore::open(&folder, row_key()).unwrap();
    let put = |key: &[u8]| vec![Change::Put { key: key.into(), value: Vec::new() }];
    while store.durable().is_none() {
        store.write(vec![Change::Delete { key: b"unsealed".into() }]);
        store.write(put(b"sealed"));
        epoch = epoch + 1;
        store.pin(epoch);
        store.write(put(b"unsealed"));
        thread::sleep(Duration::from_millis(50));
    }
    let flushed = RocksStore::open_read_only(folder.path()).unwrap();
    let has = |key: &[u8]| Store::get(&flushed, None, key).is_some();
    assert!(has(b"sealed") && !has(b"unsealed"));
}

#[test]
fn a_pinned_snapshot_that_a_job_holds_keeps_no_batch_that_has_been_written() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = stalled(directory.path());
    store.write(vec![Change::Put { key: vec![1], value: vec![2] }]);
    store.pin(Epoch(1));
    let batch = Arc::downgrade(&store.database.backlog.batches()[0]);
    let snapshot = store.snapshot(Some(Epoch(1)));
    store.unpin(Epoch(1));
    store.start_writer().unwrap();
    drop(store);
    assert!(batch.upgrade().is_none());
    assert_eq!(snapshot.get(&[1]), Some(vec![2]));
}

#[test]
fn a_jobs_scan_jumps_the_deleted_rows_that_an_earlier_one_has_passed() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    let name = |number: u32| [&[1][..], &number.to_be_bytes()].concat();
    store.write((0..20_000).map(|it| Change::Put { key: name(it), value: vec![] }).collect());
    store.write((5_000..19_999).map(|it| Change::Delete { key: name(it) }).collect());
    store.database.backlog.wait();
    let passed = |store: &RocksStore| {
        let (mut deleted, mut rows) = (scanning::tally([scanning::DELETED_ROWS]), 0);
        store.snapshot(None).scan(&[1], &[2], &mut |_, _| {
            rows += 1;
            ControlFlow::Continue(())
        });
        assert_eq!(rows, 5_001);
        deleted()
    };
    assert!(passed(&store) >= 14_999);
    store.begin_surveys();
    while !store.database.gaps().is_idle() {
        thread::yield_now();
    }
    assert_eq!(passed(&store), 0);
}
