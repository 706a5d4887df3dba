//! What a shard held before it was split, and what becomes of the halves afterwards.

use std::fs;

use ledgerline_client::{Client, Listing, Transaction, Verdict};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Health, Key, SecretKey};
use ledgerline_storage::DataFolder;

use crate::common::changes::{amend, commit, commit_ahead};
use crate::common::load::Load;
use crate::common::splits::{CHILD, PARENT, fill, split, start};
use crate::common::{assert_fails_with, ledgerline, patiently, printed_by, replica};

async fn assert_sound(client: &Client) {
    for shard in [PARENT, CHILD] {
        let audit = patiently(|| client.audit(shard)).await.unwrap();
        assert!(audit.replicas.iter().all(|(_, it)| *it == Verdict::Sound), "{audit:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_of_several_pages_in_each_half_is_whole_before_the_sweep_and_after() {
    let mut cluster = start(Plan::new(1, 8));
    let client = cluster.client(7).await;
    let (stays, ward) =
        (fill(&client, "stay/a/p", 2_400).await, Listing::new("stay.by_ward", ["a"]));
    let assert_whole = async || {
        let list = async |it: Transaction| it.list(&ward, usize::MAX).await;
        let present = patiently(|| client.transact(list)).await.unwrap().value;
        let snapshot = patiently(|| client.snapshot()).await.unwrap();
        for listed in [present, patiently(|| snapshot.list(&ward, usize::MAX)).await.unwrap()] {
            assert!(listed.iter().map(|it| &it.key).eq(&stays));
        }
        let values = patiently(|| snapshot.get_many(&stays[..100])).await.unwrap();
        assert_eq!(values, vec![Some("old".into()); 100]);
    };
    split(&mut cluster).await;
    assert_whole().await;

    amend(&cluster, |terms| terms.timing.retention_epochs = 8).await;
    let has_swept =
        |it: &Health| it.events.iter().any(|(name, count)| name == "swept" && *count > 0);
    cluster.wait_for(&cluster.replicas(), has_swept).unwrap();
    cluster.replicas().into_iter().for_each(|it| cluster.restart(it).unwrap());
    cluster.wait_until_sealed();
    assert_whole().await;
    assert_sound(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn either_half_can_be_exported_from_a_backup_that_is_older_than_the_split() {
    let mut cluster = start(Plan::new(1, 8));
    let stays = fill(&cluster.client(7).await, "stay/a/p", 40).await;
    cluster.wait_until_sealed();
    let paths =
        [cluster.data_dir(replica(0, 0)), cluster.dir().join("b"), cluster.dir().join("v2")];
    let [data, backups, charter] = paths.map(|it| it.display().to_string());
    let export = |flags: &[&str]| ledgerline([&["backup", "export", &backups], flags].concat());
    let exported = |flags: &[&str]| {
        let key = |line: &str| Key::from(line.split('"').nth(3).unwrap());
        Vec::from_iter(printed_by(&export(flags)).lines().map(key))
    };
    crate::common::eventually("a backup has every stay", || {
        ledgerline(["backup", "take", "--data", &data, "--to", &backups]).status.success()
            && exported(&[]) == stays
    });

    let chain = split(&mut cluster).await;
    fs::write(&charter, chain.to_toml()).unwrap();
    for (half, number) in [(PARENT, "0"), (CHILD, "1")] {
        let own = stays.iter().filter(|it| chain.locate(it).unwrap().shard == half);
        assert!(own.eq(&exported(&["--half", number, "--charter", &charter])));
    }
    let founding = cluster.charter_path().display().to_string();
    for (number, charter) in [("0", &founding), ("2", &charter)] {
        assert_fails_with(&export(&["--half", number, "--charter", charter]), "is no half of");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes six changes to the charter, one after another"]
async fn a_child_moves_to_other_operators_and_empty_disks_under_load() {
    let mut cluster = start(Plan::new(1, 12));
    let load = Load::start(&cluster, 200).await;
    let stays = fill(&cluster.client(7).await, "stay/a/p", 400).await;
    split(&mut cluster).await;
    load.wait_for_more(50);
    let failed_in_the_split = load.failed();
    for seat in CHILD.replicas() {
        let key = SecretKey::generate(rand::fill);
        let chain = amend(&cluster, |terms| {
            let successor = &mut terms.shards[1].replicas[seat.seat.index()];
            successor.operator = format!("m{}", 6 + seat.seat.index());
            successor.rekey(&key);
        })
        .await;
        cluster.follow(chain.clone());
        cluster.wait_until_sealed_by(&Vec::from_iter(seat.peers()));
        cluster.kill(seat).unwrap();
        let folder = cluster.data_dir(seat);
        fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
        fs::write(folder.join("charter.toml"), chain.to_toml()).unwrap();
        cluster.reseat(seat, &key).unwrap();
        cluster.wait_ready().unwrap();
        cluster.wait_until_sealed();
    }
    assert_eq!(load.failed(), failed_in_the_split);
    load.audit(&cluster).await.assert_held_by(&cluster, replica(1, 5));
    let client = cluster.client(7).await;
    let snapshot = patiently(|| client.snapshot()).await.unwrap();
    let values = patiently(|| snapshot.get_many(&stays)).await.unwrap();
    assert_eq!(values, vec![Some("old".into()); stays.len()]);
    assert_sound(&client).await;
}

/// Each seat that cannot is one fewer of the three sources that the rest of the child needs.
#[tokio::test(flavor = "multi_thread")]
async fn a_childs_replica_that_loses_its_disk_during_the_notice_can_still_take_its_seed() {
    let (mut cluster, victim) = (start(Plan::new(1, 8)), replica(1, 0));
    let child = cluster.next_shard(PARENT).unwrap();
    let chain = commit_ahead(&cluster, 3_600, |it| it.add_child(PARENT, child.clone())).await;
    cluster.grow(chain.clone(), None).unwrap();
    cluster.kill(victim).unwrap();
    fs::remove_dir_all(cluster.data_dir(victim)).unwrap();
    fs::create_dir(cluster.data_dir(victim)).unwrap();
    fs::write(DataFolder::charter_in(&cluster.data_dir(victim)), chain.to_toml()).unwrap();
    cluster.restart(victim).unwrap();
    cluster.wait_for(&[victim], |_| true).unwrap();
    let parent = cluster.data_dir(replica(0, 0));
    assert_eq!(DataFolder::open(&cluster.data_dir(victim)).unwrap().parent().unwrap(), parent);

    // With no parent beside it, it has to be told.
    let apart = cluster.data_dir(victim).with_file_name("apart").join("child");
    fs::create_dir_all(&apart).unwrap();
    fs::write(DataFolder::charter_in(&apart), chain.to_toml()).unwrap();
    let run = |flags: &[&str]| {
        let mut command = std::process::Command::new(crate::common::BINARY);
        command.arg("replica").args(flags).arg("--charter").arg(cluster.charter_path());
        command.arg("--key").arg(cluster.replica_key_path(victim));
        command.arg("--data").arg(&apart).output().unwrap()
    };
    assert_fails_with(&run(&["--listen", "127.0.0.1:0"]), "--parent is for the child of a split");
    assert_fails_with(&run(&["--parent", parent.to_str().unwrap()]), "already in use");
    let wrong = cluster.data_dir(replica(0, 1));
    assert_fails_with(&run(&["--parent", wrong.to_str().unwrap()]), "belongs to replica s0-1");
    assert_eq!(DataFolder::open(&apart).unwrap().parent().unwrap(), parent);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seed_can_be_taken_again_until_every_seat_of_the_child_has_the_data() {
    let (mut cluster, victim, absent) = (start(Plan::new(1, 8)), replica(1, 0), replica(1, 5));
    let child = cluster.next_shard(PARENT).unwrap();
    let chain = commit(&cluster, |terms| terms.add_child(PARENT, child.clone())).await;
    // That seat leaves no seed, so its heir can have the data only from peers that have started.
    cluster.kill(PARENT.replica(absent.seat)).unwrap();
    cluster.grow(chain.clone(), None).unwrap();
    cluster.kill(absent).unwrap();
    let has_sealed = |health: &Health| health.applied > chain.first_epoch(CHILD);
    cluster.wait_for(&[victim], has_sealed).unwrap();

    cluster.kill(victim).unwrap();
    for part in ["log", "store"] {
        fs::remove_dir_all(cluster.data_dir(victim).join(part)).unwrap();
    }
    cluster.restart(victim).unwrap();
    cluster.wait_for(&[victim], has_sealed).unwrap();
    assert_eq!(cluster.log(victim).matches("on its parent's seed").count(), 2);

    cluster.restart(absent).unwrap();
    let folder = DataFolder::open(&cluster.data_dir(victim)).unwrap();
    crate::common::eventually("the seed is deleted", || folder.seeds(CHILD).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seat_of_a_child_that_has_run_cannot_be_founded_again() {
    let (mut cluster, seat) = (start(Plan::new(1, 8)), replica(1, 0));
    let chain = split(&mut cluster).await;
    cluster.kill(seat).unwrap();
    fs::remove_dir_all(cluster.data_dir(seat)).unwrap();
    let paths = [
        cluster.dir().join("v2"),
        cluster.replica_key_path(seat),
        cluster.data_dir(seat),
        cluster.data_dir(replica(0, 0)),
    ];
    let [charter, key, data, parent] = paths.map(|it| it.display().to_string());
    fs::write(&charter, chain.to_toml()).unwrap();
    let flags = ["--charter", &charter, "--key", &key, "--data", &data, "--parent", &parent];
    assert_fails_with(
        &ledgerline(["replica", "--found"].iter().chain(&flags)),
        "founded only once",
    );
    assert!(!cluster.data_dir(seat).exists());
}
