//! What a replica needs of its disk in order to be refilled by its peers.

use std::fs;
use std::path::Path;

use ledgerline_protocol::{ConsortiumId, Epoch, SecretKey, ShardId};
use ledgerline_replica::{Change, Flaw, Store, StoreError};
use ledgerline_storage::{DataFolder, Owner, RocksStore, Seed};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::common::{Image, eventually};
use crate::model::row_key;
use crate::volume;

/// Writes so many megabytes of documents, and flushes them.
fn fill(store: &mut RocksStore, mib: u64) -> Result<(), StoreError> {
    let mut random = StdRng::seed_from_u64(0);
    let document = |row| {
        let mut value = vec![0; 64 << 10];
        random.fill(&mut value[..]);
        Change::Put { key: format!("d{row:05}").into(), value }
    };
    store.write((0..16 * mib).map(document).collect());
    flush(store)
}

fn flush(store: &mut RocksStore) -> Result<(), StoreError> {
    let epoch = store.durable().unwrap_or(Epoch(0)) + 1;
    store.pin(epoch);
    store.unpin(epoch);
    store.flush();
    eventually(|| store.durable() == Some(epoch) || store.check().is_err());
    store.check()
}

fn filled(directory: &Path, mib: u64) -> RocksStore {
    let mut store = RocksStore::open(directory, row_key()).unwrap();
    fill(&mut store, mib).unwrap();
    store
}

#[test]
fn a_store_that_takes_over_half_of_its_disk_can_be_emptied_and_copied_again() {
    if !volume::has_own_mounts() {
        return;
    }
    let directory = TempDir::new().unwrap();
    volume::mount(directory.path(), 64);
    let mut store = filled(directory.path(), 40);
    store.write(vec![Change::DeleteRange { from: b"d".into(), before: b"e".into() }]);
    store.reclaim();
    eventually(|| !store.is_behind());
    let copied = flush(&mut store).and_then(|()| fill(&mut store, 40));
    assert!(copied.is_ok(), "{copied:?}");
}

/// A folder in its place makes every read of it fail, as a bad sector would.
#[test]
fn a_file_that_cannot_be_read_is_damage() {
    let directory = TempDir::new().unwrap();
    drop(filled(directory.path(), 4));
    let blobs = directory.path().join(&Image::take(directory.path()).names(".blob")[0]);
    fs::remove_file(&blobs).and_then(|()| fs::create_dir(&blobs)).unwrap();
    let read = RocksStore::open(&directory, row_key()).and_then(|store| {
        store.get(None, b"d00000");
        store.check()
    });
    assert!(matches!(read, Err(StoreError::Damaged(_))), "{read:?}");
}

#[test]
fn a_store_on_a_volume_of_its_own_can_be_destroyed() {
    if !volume::has_own_mounts() {
        return;
    }
    let directory = TempDir::new().unwrap();
    let store = directory.path().join("store");
    volume::mount(&store, 64);
    drop(filled(&store, 4));
    let destroyed = RocksStore::destroy(&store);
    assert!(destroyed.is_ok(), "{destroyed:?}");
    assert_eq!(RocksStore::open(&store, row_key()).unwrap().get(None, b"d00000"), None);
}

#[test]
fn a_folder_that_has_lost_its_owners_file_is_still_its_owners() {
    let directory = TempDir::new().unwrap();
    let owner = Owner { consortium: ConsortiumId([1; 16]), replica: "s0-0".parse().unwrap() };
    DataFolder::found(directory.path(), owner, &SecretKey::from_seed([1; 32])).unwrap();
    let name = format!("owner-s0-0-of-{}", "01".repeat(16));
    fs::remove_file(directory.path().join(name)).unwrap();
    let refusal = DataFolder::lock(directory.path(), owner).err();
    assert!(refusal.is_none(), "{refusal:?}");
}

#[test]
fn a_store_behind_a_link_is_set_aside_where_it_is_even_across_a_crash() {
    let (data, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let folder = DataFolder::open(data.path()).unwrap();
    std::os::unix::fs::symlink(&elsewhere, folder.store()).unwrap();
    drop(filled(&folder.store(), 4));
    let begun = folder.store().join("being-set-aside");
    fs::create_dir(&begun).unwrap();
    fs::rename(folder.store().join("CURRENT"), begun.join("CURRENT")).unwrap();

    folder.finish_setting_aside().unwrap();
    let has_row =
        |it: &Path| RocksStore::open(it, row_key()).unwrap().get(None, b"d00000").is_some();
    let [remains] = &folder.remains()[..] else { panic!("{:?}", folder.remains()) };
    assert!(folder.store().is_symlink() && !has_row(elsewhere.path()) && has_row(remains));
    DataFolder::delete_remains(remains).unwrap();
    assert!(folder.remains().is_empty());
}

#[test]
fn a_seed_is_taken_into_a_store_that_is_a_link_to_another_mount() {
    if !volume::has_own_mounts() {
        return;
    }
    let (data, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    volume::mount(data.path(), 64);
    let [path, store] = ["seed", "store"].map(|name| elsewhere.path().join(name));
    drop(filled(&path, 1));
    let folder = DataFolder::open(data.path()).unwrap();
    fs::create_dir(&store).unwrap();
    std::os::unix::fs::symlink(store, folder.store()).unwrap();
    folder.take_seed(&Seed { applied: Epoch(1), path }).unwrap();
    assert!(RocksStore::open(folder.store(), row_key()).unwrap().get(None, b"d00000").is_some());
}

#[test]
fn a_seed_that_must_be_copied_from_another_mount_is_checked_and_waits_for_room() {
    if !volume::has_own_mounts() {
        return;
    }
    let data = TempDir::new().unwrap();
    volume::mount(data.path(), 130);
    let mut store = filled(&data.path().join("store"), 1);
    fs::remove_file(data.path().join("store/ballast")).unwrap();
    assert!(DataFolder::check_room_to_split(data.path()).is_ok(), "links take no room");
    drop(store);

    volume::mount(&data.path().join("store"), 200);
    store = filled(&data.path().join("store"), 40);
    assert!(DataFolder::check_room_to_split(data.path()).is_err());
    volume::resize(data.path(), 30);
    assert!(!store.leave_seed(ShardId(1), Epoch(1), false));
    assert_eq!(flush(&mut store), Ok(()));
    assert!(!data.path().join("seeds").exists(), "it has begun a copy that cannot fit");

    volume::resize(data.path(), 300);
    eventually(|| store.leave_seed(ShardId(1), Epoch(1), false));
    let seed = RocksStore::open(data.path().join("seeds/1-1"), row_key()).unwrap();
    assert!(seed.get(None, b"d00000").is_some());

    // It starts again from before the split, and has no room for a second copy.
    drop((seed, store));
    volume::resize(data.path(), 100);
    let leave = |epoch| {
        let mut store = RocksStore::open(data.path().join("store"), row_key()).unwrap();
        store.leave_seed(ShardId(1), Epoch(epoch), false)
    };
    assert!(!leave(2), "the child has yet to take its data");
    fs::rename(data.path().join("seeds/1-1"), data.path().join("child")).unwrap();
    assert!(leave(1) && leave(0), "it waits for room for a seed that no one needs");
}

/// As after the runbook's restore, which begins with an empty folder.
#[test]
fn a_parent_that_has_lost_its_folder_needs_no_room_for_a_second_seed() {
    if !volume::has_own_mounts() {
        return;
    }
    let data = TempDir::new().unwrap();
    let [store, seeds] = ["store", "seeds"].map(|name| data.path().join(name));
    volume::mount(data.path(), 300);
    volume::mount(&store, 200);
    let mut parent = filled(&store, 40);
    eventually(|| parent.leave_seed(ShardId(1), Epoch(1), false));
    drop(parent);
    fs::rename(seeds.join("1-1"), data.path().join("child")).unwrap();
    fs::remove_dir_all(seeds).unwrap();
    volume::resize(data.path(), 100);

    let mut restored = RocksStore::open(store, row_key()).unwrap();
    assert!(restored.leave_seed(ShardId(1), Epoch(1), true), "it waits for room");
    assert!(!restored.leave_seed(ShardId(1), Epoch(1), false), "the split may need this seed");
}

#[test]
fn remains_that_cannot_be_listed_are_kept_as_long_as_a_logs() {
    let data = TempDir::new().unwrap();
    assert!(!DataFolder::may_have_votes(data.path()));
    let unlistable = data.path().join("damaged-1");
    fs::write(&unlistable, "").unwrap();
    assert!(DataFolder::may_have_votes(&unlistable));
}

#[test]
fn a_store_with_a_wrong_byte_or_another_key_does_not_verify() {
    let directory = TempDir::new().unwrap();
    drop(filled(directory.path(), 1));
    let verify = |key| RocksStore::verify_whole(directory.path(), &key, || true);
    let is_damaged = |key| matches!(verify(key), Err(Flaw::Store(StoreError::Damaged(_))));
    assert_eq!(verify(row_key()), Ok(None));
    assert!(is_damaged(SecretKey::from_seed([99; 32]).row_key()));
    let blobs = directory.path().join(&Image::take(directory.path()).names(".blob")[0]);
    let mut bytes = fs::read(&blobs).unwrap();
    bytes[500_000] ^= 1;
    fs::write(blobs, bytes).unwrap();
    assert!(is_damaged(row_key()));
}

#[test]
fn a_store_behind_a_link_is_taken_back_and_the_one_in_its_place_is_kept_aside() {
    let (data, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let folder = DataFolder::open(data.path()).unwrap();
    std::os::unix::fs::symlink(&elsewhere, folder.store()).unwrap();
    let has_row =
        || RocksStore::open(folder.store(), row_key()).unwrap().get(None, b"d00000").is_some();
    drop(filled(&folder.store(), 1));
    let unread = folder.set_unread_store_aside().unwrap();
    assert!(DataFolder::were_only_unread(&unread) && !has_row());

    folder.take_store_back(&unread).unwrap();
    let [other] = &folder.remains()[..] else { panic!("{:?}", folder.remains()) };
    assert!(has_row() && folder.store().is_symlink() && !DataFolder::were_only_unread(other));
}
