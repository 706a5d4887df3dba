//! `ledgerline replica`, given a bad configuration or a bad disk.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output};

use ledgerline_cluster::Plan;
use ledgerline_protocol::{Epoch, MemberId, Phase};

use crate::common::load::Load;
use crate::common::{BINARY, TestCluster, assert_fails_with, contents_of, eventually, replica};

/// Runs replica s0-0 to its end, through `launcher`, which gets its flags as arguments.
fn run_with(mut launcher: Command, cluster: &TestCluster) -> Output {
    launcher.arg("--charter").arg(cluster.charter_path());
    launcher.arg("--key").arg(cluster.replica_key_path(replica(0, 0)));
    launcher.arg("--data").arg(cluster.data_dir(replica(0, 0))).output().unwrap()
}

fn run(cluster: &TestCluster, flags: &[&str]) -> Output {
    let mut command = Command::new(BINARY);
    command.arg("replica").args(flags);
    run_with(command, cluster)
}

#[test]
fn a_broken_charter_is_named_and_explained() {
    let cluster = TestCluster::create(&Plan::default());
    fs::remove_dir_all(cluster.data_dir(replica(0, 0))).unwrap();
    let (path, text) = (cluster.charter_path(), cluster.charter().to_toml());
    let cases = [
        (text[..text.len() - 20].to_owned(), "charter.toml: the charter is not well-formed"),
        (text.replace("grace_ms", "grace"), "unknown field `grace`"),
        (text.replace("operator = \"m1\"", "operator = \"m0\""), "m0 has two seats in shard 0"),
    ];
    for (broken, complaint) in cases {
        fs::write(&path, broken).unwrap();
        assert_fails_with(&run(&cluster, &[]), complaint);
    }
    fs::remove_file(&path).unwrap();
    assert_fails_with(&run(&cluster, &[]), &format!("cannot read {}", path.display()));
    assert!(!cluster.data_dir(replica(0, 0)).exists());
}

#[test]
fn only_a_replicas_key_starts_a_replica() {
    let cluster = TestCluster::create(&Plan::default());
    let members_key = fs::read_to_string(cluster.member_key_path(MemberId(0))).unwrap();
    let own_key = fs::read_to_string(cluster.replica_key_path(replica(0, 0))).unwrap();
    let cases = [
        (own_key[..64].to_owned() + &"5a".repeat(32), "gives s0-0 another exchange key"),
        ("5a".repeat(64), "not that of any replica"),
        (members_key, "not that of any replica"),
        ("5a".repeat(32), "s0-0.key is not a key file"),
    ];
    for (key, complaint) in cases {
        fs::write(cluster.replica_key_path(replica(0, 0)), key).unwrap();
        assert_fails_with(&run(&cluster, &[]), complaint);
    }
}

#[test]
fn a_port_in_use_is_named() {
    let cluster = TestCluster::create(&Plan::default());
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = squatter.local_addr().unwrap().to_string();
    let complaint = format!("cannot listen on {address}: the port is already in use");
    assert_fails_with(&run(&cluster, &["--listen", &address]), &complaint);
}

#[test]
fn a_second_process_cannot_use_a_running_replicas_folder() {
    let cluster = TestCluster::start(&Plan::default());
    let second = run(&cluster, &["--listen", "127.0.0.1:0"]);
    assert_fails_with(&second, "another replica is already running");
    cluster.wait_ready().unwrap();
}

#[test]
fn another_replicas_folder_is_refused_and_left_as_it_is() {
    let [mut ours, mut theirs] = [2, 1].map(|shards| TestCluster::start(&Plan::new(shards, 8)));
    ours.wait_until_sealed();
    [&mut ours, &mut theirs].into_iter().for_each(|cluster| cluster.kill_all().unwrap());
    let (me, mine) = (replica(0, 0), ours.data_dir(replica(0, 0)));
    fs::remove_dir_all(&mine).unwrap();
    let unnamed = ours.data_dir(replica(0, 2));
    let is_name = |file: &std::path::PathBuf| file.to_string_lossy().contains("/owner-");
    contents_of(&unnamed).into_keys().filter(is_name).for_each(|it| fs::remove_file(it).unwrap());

    for (folder, complaint) in [
        (ours.data_dir(replica(1, 1)), "belongs to replica s1-1, not to s0-0"),
        (ours.data_dir(replica(0, 1)), "belongs to replica s0-1, not to s0-0"),
        (theirs.data_dir(me), "belongs to replica s0-0 of another consortium"),
        (unnamed, "does not say whose it is"),
    ] {
        fs::rename(folder, &mine).unwrap();
        let before = contents_of(&mine);
        ours.restart(me).unwrap();
        eventually("it has stopped", || ours.dead().contains(&me));
        assert_fails_with(&run(&ours, &[]), complaint);
        assert!(contents_of(&mine) == before, "{complaint}");
        fs::remove_dir_all(&mine).unwrap();
    }
}

#[test]
fn a_peers_log_or_store_is_refused_under_any_name() {
    let mut cluster = TestCluster::start(&Plan::default());
    cluster.wait_until_sealed();
    cluster.kill_all().unwrap();
    let (me, mine) = (replica(0, 0), cluster.data_dir(replica(0, 0)));
    let exchange = |theirs: &Path, name: &str| {
        let places = [mine.join(name), theirs.join(name), theirs.join("aside")];
        for (from, to) in [(0, 2), (1, 0), (2, 1)] {
            fs::rename(&places[from], &places[to]).unwrap();
        }
    };
    let is_mark = |file: &std::path::PathBuf| file.to_string_lossy().contains("/mark-");
    for (seat, names, loses_marks) in [
        (1, &["log", "store"][..], false),
        (2, &["log"], false),
        (3, &["store"], false),
        (4, &["log", "store"], true),
    ] {
        let theirs = cluster.data_dir(replica(0, seat));
        for mark in contents_of(&theirs).into_keys().filter(|it| loses_marks && is_mark(it)) {
            fs::remove_file(mark).unwrap();
        }
        names.iter().for_each(|name| exchange(&theirs, name));
        let before = contents_of(&mine);
        cluster.restart(me).unwrap();
        eventually("it has stopped", || cluster.dead().contains(&me));
        assert_fails_with(&run(&cluster, &[]), "was not made by this replica");
        assert!(contents_of(&mine) == before, "{names:?}");
        names.iter().for_each(|name| exchange(&theirs, name));
    }
}

#[test]
fn a_store_that_has_lost_its_mark_serves_as_it_is() {
    let (mut cluster, victim) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    cluster.kill(victim).unwrap();
    let files = contents_of(&cluster.data_dir(victim).join("store")).into_keys();
    let mut marks = files.filter(|file| file.to_string_lossy().contains("/mark-"));
    fs::remove_file(marks.next().unwrap()).unwrap();

    cluster.restart(victim).unwrap();
    cluster.wait_ready().unwrap();
    assert!(!cluster.log(victim).contains("the store is damaged"));
}

fn remains_in(folder: &Path) -> Vec<std::path::PathBuf> {
    ledgerline_storage::DataFolder::open(folder).unwrap().remains()
}

/// A folder in a file's place makes every read of it fail, as a bad sector would.
#[test]
fn a_replica_rejoins_whichever_of_its_files_are_lost_or_unreadable() {
    let mut cluster = TestCluster::start(&Plan::default());
    cluster.wait_until_sealed();
    for (seat, names, is_unreadable) in [
        (0, &["/owner-"][..], false),
        (1, &["/log/mark-", "/spare-mark"], false),
        (2, &["/owner-", "/mark-", "/spare-mark", "/format-"], false),
        (3, &[".segment"], true),
        (4, &[".sst"], true),
        (5, &["/MANIFEST-"], true),
    ] {
        let (victim, folder) = (replica(0, seat), cluster.data_dir(replica(0, seat)));
        eventually("it has flushed its store", || has_tables(&folder.join("store")));
        cluster.kill(victim).unwrap();
        let mut files = Vec::from_iter(contents_of(&folder).into_keys());
        files.retain(|file| names.iter().any(|name| file.to_string_lossy().contains(name)));
        assert!(files.len() >= names.len());
        for file in files {
            fs::remove_file(&file).unwrap();
            if is_unreadable {
                fs::create_dir(file).unwrap();
            }
        }
        cluster.restart(victim).unwrap();
        cluster.wait_ready().unwrap();
        eventually("the damaged files are deleted", || remains_in(&folder).is_empty());
    }
}

fn has_tables(store: &Path) -> bool {
    let mut files = fs::read_dir(store).unwrap().flatten();
    files.any(|file| file.path().extension().is_some_and(|it| it == "sst"))
}

/// Zeros at the end of its manifest pass for a tear, so the store is silently an earlier one.
#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_has_lost_flushes_which_the_log_has_pruned_is_brought_up_from_peers() {
    let (mut cluster, victim) = (TestCluster::start(&Plan::default()), replica(0, 0));
    let [store, log] = ["store", "log"].map(|it| cluster.data_dir(victim).join(it));
    let await_pruning = || {
        let first = || fs::read(log.join("first")).ok();
        let before = first();
        eventually("it has pruned its log", || first() != before);
    };
    await_pruning();
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim_end());
    let early = fs::read(&manifest).unwrap().len();
    let load = Load::start(&cluster, 200).await;
    // The log is pruned after a flush, and the first of these may follow the early one.
    (0..2).for_each(|_| await_pruning());
    cluster.kill(victim).unwrap();
    let mut bytes = fs::read(&manifest).unwrap();
    assert!(bytes.len() > early);
    bytes[early..].fill(0);
    fs::write(manifest, bytes).unwrap();

    cluster.restart(victim).unwrap();
    cluster.wait_ready().unwrap();
    load.audit(&cluster).await.assert_held_by(&cluster, victim);
    assert!(!cluster.log(victim).contains("is damaged"));
}

#[test]
fn a_shard_outlives_the_loss_of_every_empty_file_of_all_six() {
    let mut cluster = TestCluster::start(&Plan::default());
    cluster.wait_until_sealed();
    cluster.kill_all().unwrap();
    for victim in cluster.replicas() {
        let files = contents_of(&cluster.data_dir(victim)).into_keys();
        let empty = files.filter(|file| fs::metadata(file).unwrap().len() == 0);
        empty.for_each(|file| fs::remove_file(file).unwrap());
        cluster.restart(victim).unwrap();
    }
    cluster.wait_ready().unwrap();
}

#[test]
fn a_fault_that_strikes_all_six_deletes_nothing() {
    let mut cluster = TestCluster::start(&Plan::default());
    let all = Vec::from_iter((0..6).map(|seat| replica(0, seat)));
    let folders = Vec::from_iter(all.iter().map(|it| cluster.data_dir(*it)));
    eventually("all have flushed", || folders.iter().all(|it| has_tables(&it.join("store"))));
    cluster.kill_all().unwrap();
    for (victim, folder) in all.iter().zip(&folders) {
        fs::write(folder.join("store/CURRENT"), "rot").unwrap();
        fs::write(folder.join("log/first"), "rot").unwrap();
        cluster.restart(*victim).unwrap();
    }
    cluster.wait_for(&all, |health| health.phase == Phase::Rejoining).unwrap();
    for remains in folders.iter().map(|it| remains_in(it)) {
        assert!(remains.iter().any(|it| has_tables(it)));
        assert!(remains.iter().any(|it| it.join("first").exists()));
    }
}

#[test]
fn a_full_disk_stops_a_replica_cleanly_and_it_comes_back_once_there_is_room() {
    let mut cluster = TestCluster::start(&Plan::default());
    cluster.kill(replica(0, 0)).unwrap();
    // With a limit on file sizes and its signal ignored, writes fail as they do on a full disk.
    let mut shell = Command::new("sh");
    shell.args(["-c", "trap '' XFSZ; ulimit -f 1; exec \"$@\"", "sh", BINARY, "replica"]);
    assert_fails_with(&run_with(shell, &cluster), "the disk is full or failing");

    cluster.restart(replica(0, 0)).unwrap();
    cluster.wait_ready().unwrap();
}

#[test]
fn a_store_that_cannot_be_opened_is_emptied_and_refilled() {
    let mut cluster = TestCluster::start(&Plan::default());
    let victim = replica(0, 0);
    let sealed =
        cluster.wait_for(&[victim], |health| health.applied > Epoch(0)).unwrap()[0].applied;
    cluster.kill(victim).unwrap();
    fs::write(cluster.data_dir(victim).join("store/CURRENT"), "rot").unwrap();

    cluster.restart(victim).unwrap();
    cluster
        .wait_for(&[victim], |health| health.phase == Phase::Serving && health.applied > sealed)
        .unwrap();
    assert!(cluster.log(victim).contains("the store is damaged"));
}

#[test]
fn a_replica_leaves_no_memory_in_a_core() {
    let cluster = TestCluster::start(&Plan::default());
    let pid = cluster.pid(replica(0, 0)).unwrap();
    let filter = std::fs::read_to_string(format!("/proc/{pid}/coredump_filter")).unwrap();
    assert_eq!(filter, "00000000\n");
    let limits = std::fs::read_to_string(format!("/proc/{pid}/limits")).unwrap();
    let limit = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert!(limit.split_whitespace().take(2).all(|bytes| ["0", "1"].contains(&bytes)), "{limit}");
}
