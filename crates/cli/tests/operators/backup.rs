//! `ledgerline backup`, of a replica that is running under load.

mod charters;
mod costs;
mod losing;
mod reloading;
mod restoring;
mod reviving;
mod strays;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Output;

use borsh::BorshDeserialize;
use ledgerline_cluster::Plan;
use ledgerline_protocol::{
    Epoch, Health, Phase, ReplicaId, Seal, SecretKey, Timing, decode, encode,
};
use ledgerline_replica::Change;
use ledgerline_storage::{Backup, DataFolder};

use crate::common::load::Load;
use crate::common::tampering::{HISTORY, change_the_value, find_value, flipped, tamper};
use crate::common::{
    TestCluster, assert_fails_with, contents_of, eventually, files_in, ledgerline, printed_by,
    replica,
};

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

fn series(cluster: &TestCluster, replica: ReplicaId) -> PathBuf {
    cluster.dir().join(format!("backups/{replica}"))
}

struct Taken {
    path: PathBuf,
    epoch: Epoch,
    said: String,
}

/// Takes backups until one has all that the replica had applied at the call.
fn take(cluster: &TestCluster, replica: ReplicaId) -> Taken {
    let (data, series) = (cluster.data_dir(replica), series(cluster, replica));
    let (applied, mut taken) = (cluster.health(replica).unwrap().applied, None);
    eventually("a backup is recent", || {
        let output = ledgerline(["backup", "take", "--data", text(&data), "--to", text(&series)]);
        let (said, backup) = (printed_by(&output), Backup::open(&series).unwrap());
        let epoch = backup.contents().unwrap().report().epoch;
        taken = Some(Taken { path: backup.path().to_owned(), epoch, said });
        epoch >= applied
    });
    taken.unwrap()
}

fn check(cluster: &TestCluster, backup: &Path, flags: &[&str]) -> Output {
    let charter = cluster.charter_path();
    ledgerline([&["backup", "check", text(backup), "--charter", text(&charter)], flags].concat())
}

fn restore(backup: &Path, data: &Path) -> Output {
    ledgerline(["backup", "restore", text(backup), "--data", text(data)])
}

/// A member that alters its own backup has the key with which to list it again.
fn list_again(cluster: &TestCluster, owner: ReplicaId, backup: &Path) {
    let [data, backup] = [&cluster.data_dir(owner), backup].map(|it| DataFolder::open(it).unwrap());
    backup.take_inventory(&data, &backup.store(), None).unwrap();
}

fn lose_and_restore(cluster: &mut TestCluster, victim: ReplicaId, backup: &Path) {
    cluster.kill(victim).unwrap();
    fs::remove_dir_all(cluster.data_dir(victim)).unwrap();
    printed_by(&restore(backup, &cluster.data_dir(victim)));
}

fn count(health: &Health, event: &str) -> u64 {
    health.events.iter().find(|(name, _)| name == event).unwrap().1
}

async fn start(plan: &Plan) -> (TestCluster, Load) {
    let cluster = TestCluster::start(plan);
    let load = Load::start(&cluster, 1_000).await;
    load.wait_for_more(100);
    cluster.wait_until_sealed();
    (cluster, load)
}

/// Returns how many times it copied all the data. With another replica dead, nothing commits
/// without its vote.
async fn assert_catches_up(mut cluster: TestCluster, load: Load, victim: ReplicaId) -> u64 {
    cluster.restart(victim).unwrap();
    cluster.wait_until_sealed();
    let health = cluster.health(victim).unwrap();
    assert_eq!(count(&health, "found_stale"), 1);
    cluster.kill(replica(0, 4)).unwrap();
    load.wait_for_more(100);
    load.audit(&cluster).await.assert_held_by(&cluster, victim);
    count(&health, "full_copy")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_backup_shares_files_with_the_first_and_a_replica_catches_up_from_it() {
    let ((mut cluster, load), victim) = (start(&Plan::default()).await, replica(0, 2));
    let first = take(&cluster, victim);
    load.wait_for_more(100);
    cluster.wait_until_sealed();
    let second = take(&cluster, victim);
    assert!(second.epoch > first.epoch && !second.said.contains("shared 0 "), "{}", second.said);
    let mode = fs::metadata(series(&cluster, victim)).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o700);

    fs::remove_dir_all(first.path).unwrap();
    printed_by(&check(&cluster, &second.path, &[]));
    assert_fails_with(&restore(&second.path, &cluster.data_dir(victim)), "already running");
    cluster.kill(victim).unwrap();
    assert_fails_with(&restore(&second.path, &cluster.data_dir(victim)), "is not empty");
    lose_and_restore(&mut cluster, victim, &second.path);
    assert_eq!(assert_catches_up(cluster, load, victim).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_catches_up_from_a_backup_that_is_older_than_all_history() {
    let timing = Timing { retention_epochs: 8, ..Timing::default() };
    let (mut cluster, load) = start(&Plan { timing, ..Plan::default() }).await;
    let (victim, backup) = (replica(0, 2), take(&cluster, replica(0, 2)));
    let pruned = |cluster: &TestCluster| {
        let pruned = |health: Health| count(&health, "history_pruned");
        victim.peers().map(|peer| pruned(cluster.health(peer).unwrap())).min().unwrap()
    };
    // Each pruning drops at least one epoch.
    eventually("its history is gone", || pruned(&cluster) > backup.epoch.0 + 1);
    printed_by(&check(
        &cluster,
        &take(&cluster, replica(0, 1)).path,
        &["--against", text(&backup.path)],
    ));
    lose_and_restore(&mut cluster, victim, &backup.path);
    assert!(assert_catches_up(cluster, load, victim).await > 0);
}

#[test]
fn a_backup_goes_only_where_its_owners_data_belongs() {
    let mut cluster = TestCluster::start(&Plan::new(2, 8));
    cluster.wait_until_sealed();
    let (owner, other) = (replica(1, 1), replica(0, 0));
    let (backup, data) = (take(&cluster, owner).path, cluster.data_dir(other));
    let series = series(&cluster, owner);
    let taken = ledgerline(["backup", "take", "--data", text(&data), "--to", text(&series)]);
    assert_fails_with(&taken, "belongs to replica s1-1, not to s0-0");

    cluster.kill(other).unwrap();
    let before = contents_of(&data);
    assert_fails_with(&restore(&backup, &data), "belongs to replica s0-0, not to s1-1");
    assert!(contents_of(&data) == before);

    fs::remove_dir_all(&data).unwrap();
    printed_by(&restore(&backup, &data));
    cluster.restart(other).unwrap();
    eventually("it has stopped", || cluster.dead() == [other]);
    assert!(cluster.last_words(other).contains("belongs to replica s1-1"));
}

#[test]
fn a_backup_is_private_although_the_folder_for_backups_was_there_before() {
    let (mut cluster, owner) = (TestCluster::create(&Plan::default()), replica(0, 0));
    let (series, data) = (series(&cluster, owner), cluster.data_dir(owner));
    for folder in [&series, &data] {
        fs::create_dir_all(folder).unwrap();
        fs::set_permissions(folder, fs::Permissions::from_mode(0o755)).unwrap();
    }
    cluster.start(crate::common::BINARY).unwrap();
    cluster.wait_until_sealed();
    for folder in [take(&cluster, owner).path, data.join("store"), data.join("log"), data] {
        let mode = fs::metadata(&folder).unwrap().permissions().mode() & 0o777;
        assert_eq!(mode, 0o700, "{folder:?}");
    }
}

#[test]
fn a_backup_of_a_store_that_has_stopped_moving_is_no_success() {
    let (mut cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    take(&cluster, owner);
    cluster.kill(owner).unwrap();
    let (data, series) = (cluster.data_dir(owner), series(&cluster, owner));
    let words = ["backup", "take", "--data", text(&data), "--to", text(&series)];
    // Even the newest seal is 2 s old.
    let taken = ledgerline(words.iter().chain(&["--max-age", "1s"]));
    assert_fails_with(&taken, "has nothing since");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_replicas_backup_is_exactly_the_state_at_its_seal() {
    let (cluster, load) = start(&Plan::default()).await;
    for replica in cluster.replicas() {
        let said = printed_by(&check(&cluster, &take(&cluster, replica).path, &[]));
        assert!(said.contains("and 0 since"), "{said}");
    }
    load.stop().await;
}

/// Every row of these is sound, yet their replica would refuse them, or empty its store.
#[test]
fn the_check_fails_a_backup_that_its_replica_would_not_start_from() {
    let (cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    let backup = take(&cluster, owner).path;
    let assert_fails = |why| assert_fails_with(&check(&cluster, &backup, &[]), why);
    let inventory = backup.join("inventory");
    let sound = fs::read(&inventory).unwrap();
    for place in (0..sound.len()).step_by(16) {
        let mut damaged = sound.clone();
        damaged[place] ^= 1;
        fs::write(&inventory, damaged).unwrap();
        assert_fails("its inventory is lost or damaged");
    }
    fs::remove_file(&inventory).unwrap();
    assert_fails("its inventory is lost or damaged");

    fs::write(&inventory, sound).unwrap();
    printed_by(&check(&cluster, &backup, &[]));
    let mut markers = fs::read_dir(&backup).unwrap().map(|it| it.unwrap().path());
    fs::remove_file(markers.find(|it| text(it).contains("/owner-")).unwrap()).unwrap();
    assert_fails("does not say whose it is");
    fs::write(backup.join("store/stray"), "").unwrap();
    assert_fails("its files are not those that were backed up");
}

#[test]
fn a_backup_with_any_file_damaged_is_neither_restored_nor_exported() {
    let (cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    let (backup, data) = (take(&cluster, owner).path, cluster.dir().join("restored"));
    let export = || ledgerline(["backup", "export", text(&backup)]);
    for file in files_in(&backup.join("store")) {
        let sound = fs::read(&file).unwrap();
        let Some((last, cut)) = sound.split_last() else { continue };
        for damaged in [Some([cut, &[!last]].concat()), Some(cut.to_vec()), None] {
            damaged.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
            assert_fails_with(&restore(&backup, &data), "its files are not those");
            assert_fails_with(&export(), "its files are not those");
            assert!(!data.exists());
        }
        fs::write(file, sound).unwrap();
    }
    printed_by(&restore(&backup, &data));
    let whole = printed_by(&export());

    // Nothing then shows whether the other files are whole.
    let inventory = backup.join("inventory");
    fs::write(&inventory, "").unwrap();
    assert_fails_with(&export(), "its inventory is lost or damaged");
    fs::remove_file(inventory).unwrap();
    assert_fails_with(&export(), "its inventory is lost or damaged");
    assert_eq!(printed_by(&ledgerline(["backup", "export", text(&backup), "--damaged"])), whole);
}

#[test]
fn the_newest_backup_is_told_by_its_seal_whatever_the_folders_are_called() {
    let (cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    let series = series(&cluster, owner);
    let [mut older, mut newer] = [(); 2].map(|()| {
        cluster.wait_until_sealed();
        take(&cluster, owner).path
    });
    let names = [&older, &newer].map(|it| it.file_name().unwrap().to_str().unwrap().to_owned());
    let rename = |path: &mut PathBuf, name: &str| {
        fs::rename(&path, series.join(name)).unwrap();
        *path = series.join(name);
    };
    fs::create_dir(series.join("2027")).unwrap();
    for name in ["kept", "7", &names[1]] {
        rename(&mut newer, name);
        for name in ["20270110", "202701101530", "2027-01-10", &names[0]] {
            rename(&mut older, name);
            assert_eq!(Backup::open(&series).unwrap().path(), newer);
        }
    }

    // One that has lost the end of its manifest shows an older seal, and must not be passed over for that.
    let mut files = files_in(&newer.join("store")).into_iter();
    let manifest = files.find(|it| text(it).contains("/MANIFEST-")).unwrap();
    let sound = fs::read(&manifest).unwrap();
    for length in (0..sound.len()).step_by(50) {
        fs::write(&manifest, &sound[..length]).unwrap();
        assert_eq!(Backup::open(&series).unwrap().path(), newer);
    }
}

/// Changes a byte of a store's oldest table.
fn rot(store: &Path) {
    let files = files_in(store).into_iter().filter(|it| it.extension() == Some("sst".as_ref()));
    rot_file(&files.min().unwrap());
}

/// Changes a byte of a file, and neither its length nor its time.
fn rot_file(path: &Path) {
    let (mut bytes, time) = (fs::read(path).unwrap(), fs::metadata(path).unwrap().modified());
    let place = if text(path).ends_with(".blob") { bytes.len() / 2 } else { 10 };
    bytes[place] ^= 1;
    fs::write(path, bytes).unwrap();
    fs::File::open(path).unwrap().set_modified(time.unwrap()).unwrap();
}

#[test]
fn a_backup_that_is_reported_as_taken_is_sound_whatever_has_rotted() {
    let (mut cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    rot(&take(&cluster, owner).path.join("store"));
    cluster.wait_until_sealed();
    printed_by(&check(&cluster, &take(&cluster, owner).path, &[]));

    // From now on, each backup has the same name.
    cluster.kill(owner).unwrap();
    let (data, series) = (cluster.data_dir(owner), series(&cluster, owner));
    let take_to =
        |to: &Path| ledgerline(["backup", "take", "--data", text(&data), "--to", text(to)]);
    printed_by(&take_to(&series));
    rot(&Backup::open(&series).unwrap().path().join("store"));
    printed_by(&take_to(&series));
    printed_by(&check(&cluster, &series, &[]));

    rot(&data.join("store"));
    assert_fails_with(&take_to(&cluster.dir().join("other")), "the store is damaged");
}

/// Makes a store look as it does just before its newest epoch is marked as applied.
fn leave_the_last_epoch_unfinished(store: &Path, owner: &SecretKey) {
    let mut seals = Vec::new();
    tamper(store, owner, |key, mut row| {
        if key[0] == HISTORY && key.ends_with(&[0; 4]) {
            seals.push(decode::<Seal>(&row[1..]).unwrap());
        }
        (key == b"m").then(|| {
            let (_, applied) = <(Option<Seal>, Epoch)>::deserialize(&mut row).unwrap();
            let earlier = (seals.iter().nth_back(1), applied - 1);
            Change::Put { key: key.to_vec(), value: [&encode(&earlier), row].concat() }
        })
    });
}

/// They would seal as empty the epochs after their backups, and so reverse saved transactions.
#[tokio::test(flavor = "multi_thread")]
async fn a_shard_of_restored_replicas_does_not_start_afresh() {
    let (mut cluster, load) = start(&Plan::default()).await;
    let replicas = cluster.replicas();
    let backups = Vec::from_iter(replicas.iter().map(|victim| take(&cluster, *victim)));
    load.stop().await;
    for (victim, backup) in replicas.iter().zip(&backups) {
        lose_and_restore(&mut cluster, *victim, &backup.path);
    }
    replicas.iter().for_each(|victim| cluster.restart(*victim).unwrap());
    let started = cluster.wait_for(&replicas, |health| health.phase != Phase::Starting).unwrap();
    let later = started[0].clock + 5 * cluster.charter().timing().epoch();
    let newest = backups.iter().map(|backup| backup.epoch).max().unwrap();
    let healths = cluster.wait_for(&replicas, |health| health.clock > later).unwrap();
    for (health, backup) in healths.iter().zip(&backups) {
        assert_eq!(health.phase, Phase::Rejoining);
        assert!((backup.epoch..=newest).contains(&health.applied));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_finds_what_seals_cover_and_a_second_members_backup_finds_the_rest() {
    const IN_THE_STAMP: usize = 20;
    let (cluster, load) = start(&Plan::default()).await;
    let (ours, theirs) = (take(&cluster, replica(0, 0)), take(&cluster, replica(0, 1)));
    load.stop().await;
    let against = ["--against", text(&theirs.path)];
    assert!(printed_by(&check(&cluster, &ours.path, &against)).contains("The two agree"));

    let copy = cluster.dir().join("copy");
    let altered = |alter: &dyn Fn(&Path, &SecretKey)| {
        let _ = fs::remove_dir_all(&copy);
        printed_by(&restore(&ours.path, &copy));
        alter(&copy.join("store"), cluster.replica_key(replica(0, 0)));
        list_again(&cluster, replica(0, 0), &copy);
        check(&cluster, &copy, &[])
    };
    let is_seal = |key: &[u8]| key[0] == HISTORY && key.ends_with(&[0; 4]);
    let is_slice = |key: &[u8]| key[0] == HISTORY && !is_seal(key);
    let delete = |key: &[u8]| Change::Delete { key: key.to_vec() };
    let copied =
        |key: &[u8], row: &[u8]| Change::Put { key: [key, b"x"].concat(), value: row.into() };
    type Alter<'a> = &'a dyn Fn(&[u8], &[u8]) -> Option<Change>;
    let cases: [(Alter, &str); 6] = [
        (&|key, row| is_seal(key).then(|| flipped(key, row, 50)), "not signed by a quorum"),
        (&|key, row| is_slice(key).then(|| flipped(key, row, row.len() - 1)), "the headers of"),
        (&|key, _| is_slice(key).then(|| delete(key)), "the headers of"),
        (&|key, row| find_value(row).map(|_| delete(key)), "is lost, older, or by no sealed"),
        (&|key, row| find_value(row).map(|_| flipped(key, row, IN_THE_STAMP)), "by no sealed"),
        (&|key, row| find_value(row).map(|_| copied(key, row)), "1 keys claim a writer"),
    ];
    for (alter, complaint) in cases {
        assert_fails_with(&altered(&|store, owner| tamper(store, owner, alter)), complaint);
    }
    let said = printed_by(&altered(&leave_the_last_epoch_unfinished));
    assert!(!said.contains("and 0 since"), "{said}");
    assert_fails_with(&ledgerline(["backup", "export", text(&copy)]), "part of the epoch after");
    printed_by(&check(&cluster, &copy, &against));
    // That is said only of two that agree.
    assert_fails_with(&check(&cluster, &copy, &["--against", text(&ours.path)]), "cannot vouch");

    let rot = |store: &Path, _: &SecretKey| {
        for file in files_in(store) {
            let mut bytes = fs::read(&file).unwrap();
            find_value(&bytes).into_iter().for_each(|place| bytes[place] ^= 1);
            fs::write(file, bytes).unwrap();
        }
    };
    assert_fails_with(&altered(&rot), "the store is damaged");

    assert!(printed_by(&altered(&change_the_value)).contains("Values were not checked"));
    assert_fails_with(&check(&cluster, &copy, &against), "disagree on 1 keys");
}
