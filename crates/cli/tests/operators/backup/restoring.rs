//! The runbooks that restore a backup, and starts on folders that are empty by mistake.

use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use ledgerline_client::{Error, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{
    Address, Message, Peer, Phase, ReplicaId, SecretKey, Selection, Timestamp, Value, limits,
};
use ledgerline_replica::Change;
use ledgerline_server::{Config, Intercept};
use ledgerline_storage::{Backup, DataFolder, RocksStore};
use ledgerline_transport::read_key;

use super::{check, list_again, lose_and_restore, restore, take, text};
use crate::common::tampering::tamper_as;
use crate::common::tools::succeed;
use crate::common::{
    TestCluster, assert_fails_with, eventually, files_in, ledgerline, patiently, printed_by,
    replica,
};

const KEY: &str = "rec/r0/z/owed";

async fn put(cluster: &TestCluster, key: &str, value: Value) {
    let client = cluster.client(0).await;
    let write = |transaction: Transaction| {
        transaction.put(key, value.clone());
        std::future::ready(Ok::<_, Error>(()))
    };
    patiently(|| client.transact(write)).await.unwrap();
}

/// "A shard without its quorum": three are away. One has its own disk, and two disks are dead.
#[tokio::test(flavor = "multi_thread")]
async fn a_shard_comes_back_when_two_disks_are_restored_and_a_third_replica_restarts() {
    let mut cluster = TestCluster::start(&Plan::default());
    put(&cluster, KEY, "100".into()).await;
    cluster.wait_until_sealed();
    let away = [replica(0, 0), replica(0, 1), replica(0, 2)];
    let backups = [away[0], away[1]].map(|victim| (victim, take(&cluster, victim).path));

    cluster.kill_together(&away).unwrap();
    backups.iter().for_each(|(victim, backup)| lose_and_restore(&mut cluster, *victim, backup));
    away.iter().for_each(|replica| cluster.restart(*replica).unwrap());
    cluster.wait_ready().unwrap();
}

/// The file stands for the output of a flush or a merge, which the manifest does not name yet.
#[test]
fn a_backup_can_be_restored_although_a_file_was_growing_while_it_was_taken() {
    let (mut cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    let mut output = fs::File::create(cluster.data_dir(owner).join("store/999999.sst")).unwrap();
    let (_goes_on, ended) = mpsc::channel::<()>();
    thread::spawn(move || {
        while ended.recv_timeout(Duration::from_micros(50)) == Err(RecvTimeoutError::Timeout) {
            output.write_all(b"row").unwrap();
        }
    });
    let backup = take(&cluster, owner).path;
    assert!(!backup.join("store/999999.sst").exists(), "no manifest names it");
    printed_by(&check(&cluster, &backup, &[]));
    lose_and_restore(&mut cluster, owner, &backup);
    cluster.restart(owner).unwrap();
    cluster.wait_ready().unwrap();
    assert!(!cluster.log(owner).contains("emptying it"));
}

#[test]
fn a_backup_that_was_killed_does_not_spoil_a_restored_store() {
    let (cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    let (data, key) = (cluster.dir().join("restored"), cluster.replica_key(owner).backup_key());
    printed_by(&restore(&take(&cluster, owner).path, &data));
    fs::create_dir_all(data.join("store/frozen-for-backup/store")).unwrap();
    assert!(!DataFolder::open(&data).unwrap().holds_foreign_backup(&key).unwrap());
}

#[test]
fn a_store_on_a_volume_of_its_own_is_backed_up() {
    let (mut cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    cluster.kill_together(&[owner]).unwrap();
    let (store, device) =
        (cluster.data_dir(owner).join("store"), |it: &Path| it.metadata().unwrap().dev());
    let places = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(Path::new);
    let volume =
        tempfile::tempdir_in(places.iter().find(|it| device(it) != device(&store)).unwrap())
            .unwrap();
    succeed(Command::new("mv").args([&store, volume.path()]));
    std::os::unix::fs::symlink(volume.path().join("store"), &store).unwrap();
    cluster.restart(owner).unwrap();
    cluster.wait_ready().unwrap();
    printed_by(&check(&cluster, &take(&cluster, owner).path, &[]));
}

#[test]
fn a_new_volume_in_the_stores_place_takes_a_backup_or_a_copy_from_peers() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let mut cluster = TestCluster::start(&Plan::default());
    cluster.wait_until_sealed();
    for (seat, has_log, is_restored) in [(0, true, true), (1, false, true), (2, false, false)] {
        let (victim, data) = (replica(0, seat), cluster.data_dir(replica(0, seat)));
        let backup = is_restored.then(|| take(&cluster, victim).path);
        cluster.kill(victim).unwrap();
        fs::remove_dir_all(if has_log { data.join("store") } else { data.clone() }).unwrap();
        crate::volume::mount(&data.join("store"), 200);
        fs::create_dir(data.join("store/lost+found")).unwrap();
        fs::set_permissions(data.join("store"), fs::Permissions::from_mode(0o755)).unwrap();
        if let Some(backup) = backup {
            printed_by(&restore(&backup, &data));
            assert_eq!(data.join("store").metadata().unwrap().mode() & 0o777, 0o700);
        }
        cluster.restart(victim).unwrap();
        cluster.wait_ready().unwrap();
        assert!(!cluster.log(victim).contains("is damaged"), "{}", cluster.log(victim));
    }
}

#[test]
fn a_replica_deletes_what_an_interrupted_restore_has_left() {
    let (mut cluster, victim) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    let (backup, data) = (take(&cluster, victim).path, cluster.data_dir(victim));
    cluster.kill(victim).unwrap();
    fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data)).unwrap();
    // This stops it once it has copied every file.
    std::os::unix::fs::symlink("nowhere", data.join("store")).unwrap();
    assert_fails_with(&restore(&backup, &data), "Not a directory");
    fs::remove_file(data.join("store")).unwrap();
    let entries = fs::read_dir(&data).unwrap().map(|it| it.unwrap().path());
    let [draft] = &Vec::from_iter(entries.filter(|it| it.is_dir()))[..] else { panic!() };

    cluster.restart(victim).unwrap();
    eventually("the draft is deleted", || !draft.exists());
}

/// As a split's child does with its seed.
#[test]
fn a_backup_that_waits_for_a_seal_goes_on_when_the_store_is_replaced() {
    let (mut cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    cluster.kill(owner).unwrap();
    let (data, series) = (cluster.data_dir(owner), cluster.dir().join("series"));
    let [store, own, other] = ["store", "own", "other"].map(|it| data.join(it));
    fs::rename(&store, &own).unwrap();
    drop(RocksStore::open(&store, cluster.replica_key(owner).row_key()).unwrap());
    let taking = thread::spawn(move || Backup::take(&data, &series).map(drop));
    eventually("it waits", || store.join("frozen-for-backup/store/CURRENT").exists());
    fs::rename(&store, other).unwrap();
    fs::rename(own, &store).unwrap();
    cluster.restart(owner).unwrap();
    taking.join().unwrap().unwrap();
}

/// As when the newest backup has a file that cannot be read, and its operator turns to another.
#[test]
fn a_restore_that_has_failed_does_not_spoil_the_next() {
    let (cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    let older = take(&cluster, owner).path;
    cluster.wait_until_sealed();
    let (newer, data) = (take(&cluster, owner).path, cluster.dir().join("restored"));
    // The files are copied in no set order, so it fails at its last step.
    fs::create_dir(&data).unwrap();
    std::os::unix::fs::symlink("nowhere", data.join("store")).unwrap();
    assert_fails_with(&restore(&newer, &data), "Not a directory");
    fs::remove_file(data.join("store")).unwrap();
    let earlier_draft = data.join("unfinished");
    fs::create_dir_all(&earlier_draft).unwrap();
    printed_by(&restore(&older, &data));
    assert!(!earlier_draft.exists());
    let key = cluster.replica_key(owner).backup_key();
    let is_foreign = DataFolder::open(&data).unwrap().holds_foreign_backup(&key).unwrap();
    assert!(!is_foreign, "its replica would empty it");
}

/// Root restores it on a new machine. systemd then gives the service's user the data folder, and none above.
#[test]
fn a_restore_does_not_lock_others_out_of_the_folders_above_its_own() {
    let cluster = TestCluster::start(&Plan::default());
    cluster.wait_until_sealed();
    let (backup, usual) = (take(&cluster, replica(0, 0)).path, cluster.dir().join("usual"));
    let (above, data) = (cluster.dir().join("lib"), cluster.dir().join("lib/s0"));
    printed_by(&ledgerline(["backup", "restore", text(&backup), "--data", text(&data)]));
    fs::create_dir(&usual).unwrap();
    let mode = |folder| fs::metadata(folder).unwrap().permissions().mode() & 0o777;
    assert_eq!([mode(&above), mode(&data)], [mode(&usual), 0o700]);
}

/// The liar's whole misbehaviour on the network: it does not scrub its own store.
struct NoScrub;

impl Intercept for NoScrub {
    fn inbound(&mut self, _: Timestamp, _: Address, message: Message) -> Option<Message> {
        Some(message)
    }

    fn outbound(
        &mut self,
        _: Timestamp,
        mut all: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        let scrubs = |peer: &Peer| {
            matches!(peer, Peer::WantPage { query, .. }
            if matches!(query.selection, Selection::Data { .. }))
        };
        all.retain(|(_, message)| !matches!(message, Message::Peer(peer) if scrubs(peer)));
        all
    }

    fn next_wake(&self) -> Timestamp {
        Timestamp::NEVER
    }
}

fn forge(writer: &SecretKey, store: &Path, owner: &SecretKey) {
    tamper_as(writer, store, owner, |key, row| {
        let forged = || [&row[..row.len() - 3], b"999"].concat();
        (key[1..] == *KEY.as_bytes()).then(|| Change::Put { key: key.to_vec(), value: forged() })
    });
}

async fn with_100_owed() -> TestCluster {
    let cluster = TestCluster::start(&Plan::default());
    // The scrub takes two minutes to get through these, as it takes weeks through a real store.
    for number in 0..60 {
        put(&cluster, &format!("rec/r0/a/{number}"), vec![7; limits::VALUE_BYTES].into()).await;
    }
    put(&cluster, KEY, "100".into()).await;
    cluster.wait_until_sealed();
    cluster
}

/// Runs a stopped replica again, in this process, on a store that it has forged.
fn lie(cluster: &mut TestCluster, liar: ReplicaId) {
    forge(
        cluster.replica_key(liar),
        &cluster.data_dir(liar).join("store"),
        cluster.replica_key(liar),
    );
    let config = Config {
        levels: ledgerline_protocol::Levels::BUILT,
        charter: cluster.charter().clone(),
        key: read_key(cluster.replica_key_path(liar)).unwrap(),
        data_dir: cluster.data_dir(liar),
        listen: None,
        monitor: None,
        read_log: None,
        cache_bytes: ledgerline_storage::DEFAULT_CACHE_BYTES,
        memory_bytes: None,
    };
    std::thread::spawn(|| ledgerline_server::run(config, NoScrub));
    cluster.wait_for(&[liar], |health| health.phase == Phase::Serving).unwrap();
}

async fn assert_clients_read_100(cluster: &TestCluster) {
    // Each new client picks two replicas to read from, and commits a copy of what it has read.
    let (deadline, mut clients) = (Instant::now() + Duration::from_secs(30), 0);
    while Instant::now() < deadline {
        let client = cluster.client(1 + clients % 7).await;
        let copy = |transaction: Transaction| async move {
            let owed = transaction.get(KEY).await?.unwrap();
            transaction.put("rec/r0/z/paid", owed.clone());
            Ok::<_, Error>(owed)
        };
        let paid = patiently(|| client.transact(copy)).await.unwrap().value;
        clients += 1;
        assert_eq!(String::from_utf8_lossy(&paid), "100", "was read and saved by client {clients}");
    }
}

/// The lender is the shard's one faulty member, and passes its backup off as the borrower's own.
#[tokio::test(flavor = "multi_thread")]
async fn a_client_believes_no_value_that_one_member_forged_in_the_backup_that_it_lent() {
    let (mut cluster, liar, victim) = (with_100_owed().await, replica(0, 0), replica(0, 1));

    let lent = take(&cluster, liar).path;
    cluster.kill(liar).unwrap();
    let copy = cluster.dir().join("lent");
    printed_by(&ledgerline(["backup", "restore", text(&lent), "--data", text(&copy)]));
    forge(cluster.replica_key(liar), &copy.join("store"), cluster.replica_key(liar));
    lie(&mut cluster, liar);

    list_again(&cluster, liar, &copy);
    let charter = cluster.charter_path();
    printed_by(&ledgerline(["backup", "check", text(&copy), "--charter", text(&charter)]));
    let consortium = hex::encode(cluster.charter().consortium().0);
    let mark = |owner: ReplicaId| copy.join(format!("owner-{owner}-of-{consortium}"));
    fs::rename(mark(liar), mark(victim)).unwrap();
    // It has even been shown one of the borrower's, to check its own against.
    let shown = take(&cluster, victim).path;
    lose_and_restore(&mut cluster, victim, &copy);
    // `restore` would refuse that inventory, so it is put in place afterwards.
    fs::copy(shown.join("inventory"), cluster.data_dir(victim).join("inventory")).unwrap();
    cluster.restart(victim).unwrap();
    cluster.wait_for(&[victim], |health| health.phase == Phase::Serving).unwrap();
    let log = fs::read_to_string(cluster.log_path(victim)).unwrap();
    assert!(log.contains("a backup that is not this key's"), "{log}");
    assert_clients_read_100(&cluster).await;
}

/// Both have stopped, with the value flushed.
async fn with_a_liar_and_a_victim() -> (TestCluster, ReplicaId, ReplicaId) {
    let (mut cluster, liar, victim) = (with_100_owed().await, replica(0, 0), replica(0, 1));
    [liar, victim].into_iter().for_each(|replica| _ = take(&cluster, replica));
    cluster.kill_together(&[liar, victim]).unwrap();
    (cluster, liar, victim)
}

/// Each plain `get` is by a new client, which picks its own replicas.
async fn assert_does_not_second_the_liar(mut cluster: TestCluster, victim: ReplicaId) {
    cluster.restart(victim).unwrap();
    cluster.wait_for(&[victim], |health| health.phase == Phase::Serving).unwrap();
    for number in 0..120 {
        let client = cluster.client(1 + number % 7).await;
        assert_eq!(patiently(|| client.get(KEY)).await.unwrap(), Some("100".into()));
    }
    assert!(cluster.log(victim).contains("a row has been altered"), "{}", cluster.log(victim));
    cluster.wait_for(&[victim], |health| health.phase == Phase::Serving).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_believes_no_value_that_the_liar_shares_with_one_altered_disk() {
    let (mut cluster, liar, victim) = with_a_liar_and_a_victim().await;
    let store = cluster.data_dir(victim).join("store");
    forge(cluster.replica_key(liar), &store, cluster.replica_key(victim));
    lie(&mut cluster, liar);
    assert_does_not_second_the_liar(cluster, victim).await;
}

/// Its operator copies the liar's files by hand, and keeps its own mark.
#[tokio::test(flavor = "multi_thread")]
async fn nor_one_that_came_with_the_files_of_the_liars_store() {
    let (mut cluster, liar, victim) = with_a_liar_and_a_victim().await;
    let [theirs, ours] = [liar, victim].map(|it| cluster.data_dir(it).join("store"));
    forge(cluster.replica_key(liar), &theirs, cluster.replica_key(liar));
    let unmarked = |store| files_in(store).into_iter().filter(|it| !text(it).contains("/mark-"));
    unmarked(&ours).for_each(|file| fs::remove_file(file).unwrap());
    for file in unmarked(&theirs) {
        fs::copy(&file, ours.join(file.file_name().unwrap())).unwrap();
    }
    lie(&mut cluster, liar);
    assert_does_not_second_the_liar(cluster, victim).await;
}

/// Starts replicas as they would if their volumes were not mounted, and says where their folders went.
fn start_on_empty_folders(cluster: &mut TestCluster, replicas: &[ReplicaId]) -> Vec<PathBuf> {
    cluster.kill_together(replicas).unwrap();
    let start = |replica: &ReplicaId| {
        let aside = cluster.dir().join(format!("unmounted-{replica}"));
        fs::rename(cluster.data_dir(*replica), &aside).unwrap();
        cluster.restart(*replica).unwrap();
        aside
    };
    let aside = replicas.iter().map(start).collect();
    std::thread::sleep(Duration::from_secs(5));
    aside
}

/// No disk is lost, and the three sign nothing but positions while they are without theirs.
#[tokio::test(flavor = "multi_thread")]
async fn a_shard_survives_three_replicas_being_started_before_their_volumes_are_mounted() {
    let mut cluster = TestCluster::start(&Plan::default());
    put(&cluster, KEY, "100".into()).await;
    cluster.wait_until_sealed();
    let hasty = [replica(0, 0), replica(0, 1), replica(0, 2)];
    let volumes = start_on_empty_folders(&mut cluster, &hasty);

    cluster.kill_together(&hasty).unwrap();
    for (replica, volume) in hasty.into_iter().zip(volumes) {
        let _ = fs::remove_dir_all(cluster.data_dir(replica));
        fs::rename(volume, cluster.data_dir(replica)).unwrap();
        cluster.restart(replica).unwrap();
    }
    cluster.wait_ready().unwrap();
}

/// With too many disks gone a shard stops, and requests "are never answered inconsistently".
#[tokio::test(flavor = "multi_thread")]
async fn a_shard_of_empty_folders_does_not_deny_what_it_has_saved() {
    let mut cluster = TestCluster::start(&Plan::default());
    put(&cluster, KEY, "100".into()).await;
    cluster.wait_until_sealed();
    let all = cluster.replicas();
    start_on_empty_folders(&mut cluster, &all);
    if let Ok(answer) = cluster.client(1).await.get(KEY).await {
        assert_eq!(answer, Some("100".into()));
    }
}

fn found(cluster: &TestCluster, replica: ReplicaId) -> std::process::Output {
    let (charter, key) = (cluster.charter_path(), cluster.replica_key_path(replica));
    let data = cluster.data_dir(replica);
    let flags = ["--charter", text(&charter), "--key", text(&key), "--data", text(&data)];
    ledgerline([&["replica", "--found"][..], &flags].concat())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_replica_of_a_shard_that_is_founded_again_stops_and_keeps_its_data() {
    let mut cluster = TestCluster::start(&Plan::default());
    put(&cluster, KEY, "100".into()).await;
    cluster.wait_until_sealed();
    cluster.kill_all().unwrap();
    let last = replica(0, 5);
    assert_fails_with(&found(&cluster, last), "founded only once");
    for other in last.peers() {
        fs::remove_dir_all(cluster.data_dir(other)).unwrap();
        printed_by(&found(&cluster, other));
        cluster.restart(other).unwrap();
    }
    cluster.wait_ready().unwrap();

    cluster.restart(last).unwrap();
    eventually("it has stopped", || cluster.dead() == [last]);
    assert!(cluster.last_words(last).contains("founded twice"), "{}", cluster.last_words(last));
    assert!(!fs::read_to_string(cluster.log_path(last)).unwrap().contains("emptying"));
}
