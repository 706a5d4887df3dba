//! The store: its map, its snapshots, and what it makes of crashes and rot.

use std::fs;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use ledgerline_protocol::Epoch;
use ledgerline_replica::{Change, Snapshot, Store, StoreError};
use ledgerline_storage::RocksStore;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::common::{Image, eventually};
use crate::model::{Model, key, row_key, write};

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

fn put(key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) -> Change {
    Change::Put { key: key.into(), value: value.into() }
}

fn scan(store: &RocksStore, at: Option<Epoch>, from: &[u8], before: &[u8], limit: usize) -> Rows {
    let mut rows = Vec::new();
    store.scan(at, from, before, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    rows
}

fn everything(store: &RocksStore) -> Rows {
    scan(store, None, b"", b"\xff", usize::MAX)
}

fn make_durable(store: &mut RocksStore, epoch: u64) {
    store.pin(Epoch(epoch));
    store.flush();
    eventually(|| store.durable() == Some(Epoch(epoch)) || store.check().is_err());
}

/// A closed store with 500 values of this size.
fn sample(value_bytes: usize) -> Image {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    store.write((0..500).map(|row| put(format!("d{row:03}"), vec![7; value_bytes])).collect());
    make_durable(&mut store, 1);
    drop(store);
    Image::take(directory.path())
}

fn rotten(value_bytes: usize, suffix: &str) -> TempDir {
    let mut image = sample(value_bytes);
    let file = image.file(&image.names(suffix)[0]);
    let middle = file.len() / 2;
    file[middle] ^= 1;
    image.restore()
}

#[track_caller]
fn assert_damaged(result: Result<(), StoreError>) {
    assert!(matches!(result, Err(StoreError::Damaged(_))), "{result:?}");
}

#[test]
fn history_is_compressed_only_from_level_3_and_reads_the_same() {
    const ROW_BYTES: usize = 100_000;
    let data = TempDir::new().unwrap();
    let directory = data.path().join("store");
    let blob_bytes = || {
        let image = Image::take(&directory);
        image.names(".blob").iter().map(|name| image.0[name].len()).sum::<usize>()
    };
    let rows = [b"h1", b"h2"].map(|key| (key.to_vec(), vec![key[1]; ROW_BYTES]));
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    for (level, (key, value)) in (2..).zip(rows.clone()) {
        fs::write(data.path().join(format!("level-{level}")), "").unwrap();
        store.write(vec![put(key, value)]);
        make_durable(&mut store, level);
        assert_eq!(blob_bytes() / ROW_BYTES, 1, "the first row is whole, and the second is not");
    }
    drop(store);

    let store = RocksStore::open(&directory, row_key()).unwrap();
    assert!(everything(&store) == rows);
    assert!(rows.iter().all(|(key, value)| store.get(None, key).as_ref() == Some(value)));
}

#[test]
fn what_is_durable_survives_a_crash_and_later_batches_go_whole() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    store.write(vec![put("a", "1"), put("z", "1")]);
    assert_eq!(store.durable(), None);
    make_durable(&mut store, 1);
    store.write(vec![put("a", "2"), put("z", "2")]);

    let crashed = Image::take(directory.path()).restore();
    let reopened = RocksStore::open(&crashed, row_key()).unwrap();
    assert_eq!(everything(&reopened), [("a".into(), "1".into()), ("z".into(), "1".into())]);
    assert_eq!(reopened.durable(), None);
}

#[test]
fn a_crash_after_memory_overflowed_leaves_a_prefix_of_the_batches() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    for batch in 1..=80u8 {
        store.write(vec![
            put("a", [batch]),
            put([b'd', batch], vec![0; 1 << 20]),
            put("z", [batch]),
        ]);
    }
    eventually(|| {
        // Only an image that held still while it was taken is one that a crash could leave.
        let image = Image::take(directory.path());
        if image != Image::take(directory.path()) {
            return false;
        }
        let crashed = image.restore();
        let rows = everything(&RocksStore::open(&crashed, row_key()).unwrap());
        let [(_, first), large @ .., (_, last)] = &rows[..] else { return false };
        assert_eq!((first, usize::from(first[0])), (last, large.len()));
        true
    });
}

/// Rewrites the first and last keys, so that every compaction takes in all the tables.
fn churn(store: &mut RocksStore, epoch: &mut u64) {
    *epoch += 1;
    store.write(vec![put("a", "1"), put(format!("e{epoch}"), vec![1; 1_000]), put("z", "1")]);
    make_durable(store, *epoch);
}

#[test]
fn compaction_leaves_documents_where_they_are() {
    let directory = TempDir::new().unwrap();
    let (mut store, mut epoch) = (RocksStore::open(&directory, row_key()).unwrap(), 0);
    let names = |suffix| Image::take(directory.path()).names(suffix);
    (0..40).for_each(|_| churn(&mut store, &mut epoch));
    let (blobs, tables) = (names(".blob"), names(".sst"));
    assert_eq!(blobs.len(), 40);
    eventually(|| {
        churn(&mut store, &mut epoch);
        epoch > 80 && names(".sst").iter().all(|table| !tables.contains(table))
    });
    assert!(names(".blob").starts_with(&blobs));
}

/// Only the idle store's metadata is written meanwhile, which overlaps none of the documents.
#[test]
fn what_was_deleted_or_replaced_leaves_the_disk_and_its_neighbours_stay() {
    let directory = TempDir::new().unwrap();
    let mut store =
        RocksStore::open_with_removal(&directory, row_key(), Duration::from_secs(4)).unwrap();
    let secrets = [("d1", b"diagnosis".repeat(500)), ("d3", b"prognosis".into())];
    store.write(secrets.iter().map(|(key, value)| put(*key, value.clone())).collect());
    store.write(vec![put("d0", vec![0; 5_000]), put("d2", vec![2; 5_000])]);
    make_durable(&mut store, 1);
    let is_on_disk = || {
        let Image(files) = Image::take(directory.path());
        files.values().any(|bytes| memchr::memmem::find(bytes, b"gnosis").is_some())
    };
    assert!(is_on_disk());
    store.write(vec![put("d1", "erased"), Change::Delete { key: "d3".into() }]);
    let mut epoch = 1;
    eventually(|| {
        store.unpin(Epoch(epoch));
        epoch += 1;
        store.write(vec![put("m", "1")]);
        make_durable(&mut store, epoch);
        std::thread::sleep(Duration::from_millis(100));
        !is_on_disk()
    });
    let lengths = everything(&store).into_iter().map(|(_, value)| value.len());
    assert_eq!(Vec::from_iter(lengths), [5_000, 6, 5_000, 1]);
}

/// The documents are all of one age, as after a rebuild, and fill two thirds of the disk.
#[test]
fn a_store_whose_disk_is_filled_is_still_read_and_resumes_once_there_is_room() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let directory = TempDir::new().unwrap();
    crate::volume::mount(directory.path(), 120);
    let (path, filler) = (directory.path().join("store"), directory.path().join("filler"));
    let mut store = RocksStore::open(&path, row_key()).unwrap();
    for round in 1..=2 {
        let [before, during] = ["before", "during"].map(|it| format!("{it} {round}"));
        store.write(vec![put(&*before, vec![1; 1 << 20])]);
        make_durable(&mut store, 2 * round - 1);
        let mut file = fs::File::create(&filler).unwrap();
        let mut fill = || std::io::copy(&mut std::io::repeat(1), &mut file).unwrap_err();
        // It also takes the ballast that the store gives up.
        eventually(|| {
            fill();
            store.space().free_bytes == 0
        });
        fill();
        store.write(vec![put(&*during, vec![2; 1 << 20])]);
        store.pin(Epoch(2 * round));
        store.flush();
        // Time for the flush to fail. If it is too little, the test only proves less.
        std::thread::sleep(Duration::from_secs(2));
        store.write(vec![put("last", &*during)]);
        assert_eq!((store.check(), store.space().left_bytes), (Ok(()), 0));
        assert_eq!(store.durable(), Some(Epoch(2 * round - 1)));
        assert!([before, during].iter().all(|key| store.get(None, key.as_bytes()).is_some()));

        drop(file);
        fs::remove_file(&filler).unwrap();
        eventually(|| {
            store.check().is_err()
                || store.space().free_bytes > 0 && store.durable() == Some(Epoch(2 * round))
        });
        assert_eq!(store.check(), Ok(()));
    }
    make_durable(&mut store, 5);
    let (rows, crashed) = (everything(&store), Image::take(&path).restore());
    assert_eq!(store.check(), Ok(()));
    assert!(rows.len() == 5 && everything(&RocksStore::open(&crashed, row_key()).unwrap()) == rows);
}

#[test]
fn old_documents_are_rewritten_only_as_fast_as_there_is_room() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let directory = TempDir::new().unwrap();
    crate::volume::mount(directory.path(), 60);
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    for epoch in 1..=20 {
        store.write((0..200).map(|row| put(format!("d{row}/{epoch}"), vec![1; 10_000])).collect());
        make_durable(&mut store, epoch);
    }
    drop(store);
    let blobs = || {
        let files = fs::read_dir(&directory).unwrap().map(|file| file.unwrap().path());
        Vec::from_iter(files.filter(|file| file.extension().is_some_and(|it| it == "blob")))
    };
    let (old, removal, mut epoch) = (blobs(), Duration::from_secs(8), 20);
    std::thread::sleep(removal / 2);
    let mut store = RocksStore::open_with_removal(&directory, row_key(), removal).unwrap();
    eventually(|| {
        store.unpin(Epoch(epoch));
        epoch += 1;
        store.write(vec![put("m", "1")]);
        make_durable(&mut store, epoch);
        assert_eq!(store.check(), Ok(()));
        std::thread::sleep(Duration::from_millis(100));
        blobs().iter().all(|blob| !old.contains(blob))
    });
    assert_eq!(everything(&store).len(), 4_001);
}

#[test]
fn a_quiet_store_does_not_gain_a_file_with_each_flush() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    for epoch in 1..=500 {
        store.write(vec![put(format!("d{}", epoch * 7 % 500), vec![7; 1_000])]);
        make_durable(&mut store, epoch);
    }
    assert_eq!(everything(&store).len(), 500);
    drop(store);
    assert!((1..150).contains(&Image::take(directory.path()).names(".blob").len()));
}

#[test]
fn a_pin_becomes_durable_unasked() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    store.write(vec![put("a", "1")]);
    store.pin(Epoch(4));
    store.unpin(Epoch(4));
    eventually(|| store.durable() == Some(Epoch(4)));
    store.pin(Epoch(2));
    assert_eq!(store.durable(), None);
}

#[test]
fn rot_in_a_table_or_a_blob_is_damage_and_the_store_stays_failed() {
    for (value_bytes, suffix) in [(100, ".sst"), (10_000, ".blob")] {
        let directory = rotten(value_bytes, suffix);
        let mut store = RocksStore::open(&directory, row_key()).unwrap();
        assert!(everything(&store).len() < 500);
        assert_damaged(store.check());
        store.write(vec![put("a", "1")]);
        assert_eq!((store.get(None, b"a"), store.get(None, b"d000")), (None, None));
        drop(store);

        let store = RocksStore::open(&directory, row_key()).unwrap();
        for value in (0..500).filter_map(|row| store.get(None, format!("d{row:03}").as_bytes())) {
            assert_eq!(value, vec![7; value_bytes]);
        }
        assert_damaged(store.check());
    }
}

#[test]
fn rot_that_only_compaction_reads_is_damage_too() {
    let directory = rotten(100, ".sst");
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    let mut epoch = 0;
    eventually(|| {
        epoch += 1;
        store.write(vec![put("a", "1"), put("z", "1")]);
        make_durable(&mut store, epoch);
        store.check().is_err()
    });
    assert_damaged(store.check());
}

/// RocksDB computes its checksums afresh over whatever it is given.
#[test]
fn a_row_that_was_altered_or_moved_or_added_under_sound_checksums_is_damage() {
    type Alter = fn(Vec<u8>, Vec<u8>) -> Vec<u8>;
    type Read = fn(&RocksStore) -> usize;
    let alterations: [Alter; 3] = [
        |row, _| [&[8], &row[1..]].concat(),
        |_, of_another_key| of_another_key,
        |_, _| Vec::new(),
    ];
    let reads: [Read; 4] = [
        |store| store.get(None, b"d250").iter().count(),
        |store| {
            store
                .snapshot(None)
                .fetch(vec![b"d250".into()], 1)
                .iter()
                .flat_map(|(_, row)| row)
                .count()
        },
        |store| scan(store, Some(Epoch(1)), b"d250", b"e", 1).len(),
        |store| {
            let mut rows = 0;
            let mut count = |_: &[u8], _: &[u8]| {
                rows += 1;
                ControlFlow::Continue(())
            };
            let _ = store.scan_within(None, &b"d250"[..]..b"d251", 1 << 20, &mut count);
            rows
        },
    ];
    for sample in [sample(100), sample(1_000)] {
        for (alter, read) in alterations.into_iter().flat_map(|it| reads.map(|read| (it, read))) {
            let directory = sample.restore();
            let rocks = rocksdb::DB::open_default(&directory).unwrap();
            let [row, other] = ["d250", "d251"].map(|key| rocks.get(key).unwrap().unwrap());
            rocks.put("d250", alter(row, other)).and_then(|()| rocks.flush()).unwrap();
            drop(rocks);

            let mut store = RocksStore::open(&directory, row_key()).unwrap();
            store.pin(Epoch(1));
            assert!(store.get(None, b"d249").is_some());
            assert_eq!(read(&store), 0);
            assert_damaged(store.check());
        }
    }
}

#[test]
fn lost_or_garbled_files_are_damage_and_destroying_cures_it() {
    let sample = sample(10_000);
    let manifest = sample.0.keys().find(|name| name.starts_with("MANIFEST")).unwrap();
    for name in [&sample.names(".sst")[0], &sample.names(".blob")[0], manifest, "CURRENT"] {
        let (mut lost, mut garbled) = (sample.clone(), sample.clone());
        lost.0.remove(name);
        garbled.file(name).iter_mut().for_each(|byte| *byte ^= 0x55);
        for directory in [lost.restore(), garbled.restore()] {
            assert_damaged(RocksStore::open(&directory, row_key()).and_then(|store| {
                everything(&store);
                store.check()
            }));
            RocksStore::destroy(&directory).unwrap();
            RocksStore::destroy(&directory).unwrap();
            assert_eq!(everything(&RocksStore::open(&directory, row_key()).unwrap()), []);
        }
    }
}

#[test]
fn a_disk_that_refuses_is_a_failure_and_not_damage() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("store");
    let mut store = RocksStore::open(&path, row_key()).unwrap();
    assert!(
        matches!(RocksStore::open(&path, row_key()), Err(StoreError::Failed(_))),
        "it is locked"
    );

    fs::rename(&path, directory.path().join("elsewhere")).unwrap();
    fs::write(&path, "not a directory").unwrap();
    store.write(vec![put("a", "1")]);
    make_durable(&mut store, 1);
    assert!(matches!(store.check(), Err(StoreError::Failed(_))));
    assert_eq!(store.durable(), None);
}

#[test]
fn rows_that_are_fetched_together_all_come_back_unless_they_outgrow_their_room() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    store.write((0..=255).step_by(2).map(|row| put([row], vec![row; 1_000])).collect());
    make_durable(&mut store, 1);
    for count in [0, 1, 7, 255] {
        let expected = (0..count).rev().map(|row| (row % 2 == 0).then(|| vec![row; 1_000]));
        let keys = (0..count).rev().map(|row| vec![row]).collect();
        let mut rows = store.snapshot(None).fetch(keys, usize::MAX);
        rows.sort();
        assert_eq!(rows, Vec::from_iter(expected.enumerate()));
    }
    assert!((10..30).contains(&store.snapshot(None).fetch(vec![vec![0]; 255], 10_000).len()));
}

#[test]
fn a_snapshot_outlasts_its_pin_and_later_writes() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    store.write(vec![put("a", "then")]);
    store.pin(Epoch(1));
    store.write(vec![put("a", "later")]);
    let snapshots = [Some(Epoch(1)), None].map(|at| store.snapshot(at));

    store.unpin(Epoch(1));
    store.write(vec![put("a", "now")]);
    make_durable(&mut store, 2);
    let found = std::thread::spawn(|| snapshots.map(|it| it.get(b"a"))).join().unwrap();
    assert_eq!(found, [Some("then".into()), Some("later".into())]);
    drop(store);
    RocksStore::open(&directory, row_key()).expect("the snapshots have let go of it");
}

fn change() -> impl Strategy<Value = Change> {
    let value = (any::<u8>(), prop::sample::select(vec![0, 10, 5_000]));
    prop_oneof![
        4 => (key(), value).prop_map(|(key, (byte, length))| put(key, vec![byte; length])),
        1 => key().prop_map(|key| Change::Delete { key }),
        1 => (key(), key()).prop_map(|(from, before)| Change::DeleteRange { from, before }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn every_snapshot_is_the_ordered_map_that_it_was(
        batches in prop::collection::vec((prop::collection::vec(change(), 0..6), 0..4), 1..10),
        questions in prop::collection::vec((key(), key(), 1..9usize), 8),
    ) {
        let directory = TempDir::new().unwrap();
        let mut store = RocksStore::open(&directory, row_key()).unwrap();
        let (mut model, mut snapshots) = (Model::new(), Vec::new());
        for (epoch, (batch, draw)) in (1..).zip(batches) {
            write(&mut store, &mut model, batch);
            if draw == 0 { make_durable(&mut store, epoch) } else { store.pin(Epoch(epoch)) }
            snapshots.push((Some(Epoch(epoch)), model.clone()));
        }
        snapshots.push((None, model));
        for (at, model) in snapshots {
            for (from, before, limit) in &questions {
                prop_assert_eq!(store.get(at, from), model.get(from).cloned());
                let rows = model.clone().into_iter().filter(|(key, _)| from <= key && key < before);
                let rows: Rows = rows.take(*limit).collect();
                prop_assert_eq!(scan(&store, at, from, before, *limit), rows);
            }
        }
        prop_assert_eq!(store.check(), Ok(()));
    }
}

/// The keys in a range, unless finding them costs over `most_bytes`.
fn scan_within(
    store: &RocksStore,
    at: Option<Epoch>,
    range: Range<&[u8]>,
    most_bytes: usize,
) -> Option<Vec<Vec<u8>>> {
    let mut keys = Vec::new();
    let scanned = store.scan_within(at, range, most_bytes, &mut |key, _| {
        keys.push(key.to_vec());
        ControlFlow::Continue(())
    });
    (!scanned.is_cut_short).then_some(keys)
}

fn numbered(number: u32) -> Vec<u8> {
    [&b"q"[..], &number.to_be_bytes()].concat()
}

fn put_and_delete(store: &mut RocksStore, numbers: impl Iterator<Item = u32> + Clone, epoch: u64) {
    store.write(numbers.clone().map(|number| put(numbered(number), "")).collect());
    make_durable(store, epoch);
    store.write(numbers.map(|number| Change::Delete { key: numbered(number) }).collect());
    make_durable(store, epoch + 1);
}

#[test]
fn deleted_rows_cut_a_scan_short_only_until_the_store_has_found_a_way_past_them() {
    const MOST_BYTES: usize = 256 << 10;
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    let left = [0, 30_000, 70_000, 100_000].map(numbered);
    store.write(left.iter().map(|key| put(key.clone(), "")).collect());
    put_and_delete(&mut store, (0..100_000).filter(|it| !left.contains(&numbered(*it))), 1);
    let all = || &b"q"[..]..&b"r"[..];
    assert_eq!(scan_within(&store, Some(Epoch(2)), all(), MOST_BYTES), None);
    for at in [Some(Epoch(2)), None] {
        eventually(|| scan_within(&store, at, all(), MOST_BYTES).is_some());
        assert_eq!(scan_within(&store, at, all(), MOST_BYTES).unwrap(), left);
    }

    // A later snapshot needs no survey of its own, and an earlier one has what was deleted since.
    store.write(vec![put(numbered(50_000), "")]);
    make_durable(&mut store, 3);
    assert_eq!(scan_within(&store, Some(Epoch(3)), all(), MOST_BYTES).unwrap().len(), 5);
    assert_eq!(scan_within(&store, Some(Epoch(2)), all(), MOST_BYTES).unwrap(), left);
    assert_eq!(scan_within(&store, Some(Epoch(1)), all(), usize::MAX).unwrap().len(), 100_001);
}

#[test]
fn a_snapshot_that_is_no_longer_pinned_counts_the_deleted_and_newer_rows_that_it_passes() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    store.write(vec![put(numbered(100_000), "")]);
    put_and_delete(&mut store, 0..50_000, 1);
    let (before, after) = (store.snapshot(Some(Epoch(1))), store.snapshot(Some(Epoch(2))));
    [1, 2].into_iter().for_each(|epoch| store.unpin(Epoch(epoch)));
    store.write((50_000..80_000).map(|number| put(numbered(number), "")).collect());
    make_durable(&mut store, 3);
    let count = |snapshot: &dyn Snapshot, from: u32, before: u32| {
        let mut visited = 0;
        let passed = snapshot.scan_counting(&numbered(from), &numbered(before), &mut |_, _| {
            visited += 1;
            ControlFlow::Continue(())
        });
        (visited, passed)
    };
    assert!(matches!(count(&*after, 0, 50_000), (0, 50_000..=100_001)));
    assert!(matches!(count(&*after, 50_000, 100_001), (1, 30_000..=30_001)));
    assert_eq!(count(&*before, 0, 50_000).0, 50_000);
}

/// The keys in a range of a job's snapshot, unless it is cut short.
fn scan_lent(
    snapshot: &dyn Snapshot,
    range: Range<&[u8]>,
    most_bytes: usize,
) -> Option<Vec<Vec<u8>>> {
    let mut keys = Vec::new();
    let scanned = snapshot.scan_within(range, most_bytes, &mut |key, _| {
        keys.push(key.to_vec());
        ControlFlow::Continue(())
    });
    (!scanned.is_cut_short).then_some(keys)
}

#[test]
fn so_it_is_for_a_jobs_snapshots_and_an_earlier_one_jumps_nothing_that_it_has() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    store.write((0..100_000).map(|number| put(numbered(number), "")).collect());
    make_durable(&mut store, 1);
    store.unpin(Epoch(1));
    let earlier = store.snapshot(None);
    store.write((1..100_000).map(|number| Change::Delete { key: numbered(number) }).collect());
    make_durable(&mut store, 2);
    let scan_now = || scan_lent(&*store.snapshot(None), b"q"..b"r", 256 << 10);
    assert_eq!(scan_now(), None);
    eventually(|| scan_now().is_some());
    assert_eq!(scan_now().unwrap(), [numbered(0)]);
    assert_eq!(scan_lent(&*earlier, b"q"..b"r", usize::MAX).unwrap().len(), 100_000);
}

/// The next may come at once, and be capped for what the first has cost.
#[test]
fn deleted_rows_that_one_scan_has_passed_cost_the_next_nothing() {
    let directory = TempDir::new().unwrap();
    let mut store = RocksStore::open(&directory, row_key()).unwrap();
    put_and_delete(&mut store, 0..100_000, 1);
    let mut left = Vec::new();
    for (number, most_bytes) in [(30_000, usize::MAX), (70_000, 256 << 10)] {
        store.write(vec![put(numbered(number), "")]);
        left.push(numbered(number));
        assert_eq!(scan_within(&store, None, b"q"..b"r", most_bytes).unwrap(), left);
    }
}

/// Surveys run while it goes on, so a run may differ from the last. No answer may.
#[test]
fn scans_that_jump_deleted_rows_miss_nothing_in_any_state() {
    let (directory, mut dice) = (TempDir::new().unwrap(), StdRng::seed_from_u64(52));
    let (mut store, mut model) = (RocksStore::open(&directory, row_key()).unwrap(), Model::new());
    let mut states = Vec::new();
    for epoch in 1..=150 {
        let from = dice.random_range(0..3_000);
        let stretch = (from..from + dice.random_range(0..600)).map(numbered);
        let mut batch = match epoch % 3 {
            0 => Vec::from_iter(stretch.map(|key| put(key, ""))),
            _ => Vec::from_iter(stretch.map(|key| Change::Delete { key })),
        };
        batch.extend((0..3).map(|_| put(numbered(dice.random_range(0..3_600)), "")));
        write(&mut store, &mut model, batch);
        if epoch % 5 == 0 {
            make_durable(&mut store, epoch)
        } else {
            store.pin(Epoch(epoch))
        }
        states.push((Some(Epoch(epoch)), model.clone()));
        if states.len() > 8 {
            store.unpin(states.remove(0).0.unwrap());
        }
        for (at, model) in states.iter().map(|(at, model)| (*at, model)).chain([(None, &model)]) {
            let [from, before] = [0..3_000, 3_000..4_000].map(|it| numbered(dice.random_range(it)));
            let expected =
                Vec::from_iter(model.range(from.clone()..before.clone()).map(|it| it.0.clone()));
            let cut = scan_within(&store, at, &from..&before, dice.random_range(0..100_000));
            assert!(cut.is_none_or(|keys| keys == expected), "at {at:?} after {epoch}");
            let keys = scan_within(&store, at, &from..&before, usize::MAX).unwrap();
            assert!(keys == expected, "at {at:?} after {epoch}");
        }
    }
}
