//! One member fills its shard's volumes, beside others' load.

use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, io};

use ledgerline_client::{Client, Error, Outage, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{MemberId, Proposal, ReplicaId, ShardId};
use ledgerline_storage::{DataFolder, Owner};

use crate::common::changes::now;
use crate::common::load::Load;
use crate::common::{
    BINARY, PATIENCE, TestCluster, assert_fails_with, eventually, files_in, patiently, printed_by,
    replica,
};

const VOLUME_MIB: u64 = 160;
const DOCUMENT_BYTES: usize = 500_000;

fn start_on_volumes(is_small: impl Fn(&ReplicaId) -> bool) -> TestCluster {
    let mut cluster = TestCluster::create(&Plan::new(1, 8));
    for replica in cluster.replicas().into_iter().filter(is_small) {
        let (folder, consortium) = (cluster.data_dir(replica), cluster.charter().consortium());
        crate::volume::mount(&folder, VOLUME_MIB);
        DataFolder::found(&folder, Owner { consortium, replica }, cluster.replica_key(replica))
            .unwrap();
    }
    cluster.start(BINARY).unwrap();
    cluster.wait_ready().unwrap();
    cluster
}

fn key(number: usize) -> String {
    format!("rec/r0/flood/{number}")
}

async fn save(client: &Client, write: impl Fn(&Transaction)) -> Result<(), Error> {
    let write = |transaction: Transaction| {
        write(&transaction);
        std::future::ready(Ok(()))
    };
    client.transact(write).await.map(drop)
}

async fn put(client: &Client, number: usize) -> Result<(), Error> {
    save(client, |it| it.put(key(number), vec![number as u8; DOCUMENT_BYTES])).await
}

/// Saves documents until so many in a row have been refused, and says how many it saved.
async fn flood(client: &Client, refusals: usize) -> usize {
    let (mut saved, mut refused, began) = (0, 0, Instant::now());
    while refused < refusals {
        assert!(began.elapsed() < 3 * PATIENCE, "{saved} were saved, and the disks are not full");
        match put(client, saved).await {
            Ok(()) => (saved, refused) = (saved + 1, 0),
            Err(Error::Unavailable(Outage::NoRoom)) => refused += 1,
            Err(other) => eprintln!("document {saved}: {other}"),
        }
    }
    saved
}

#[tokio::test(flavor = "multi_thread")]
async fn full_volumes_refuse_new_data_and_go_on_with_all_else_until_they_are_enlarged() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let mut cluster = start_on_volumes(|_| true);
    let (load, hospital) = (Load::start(&cluster, 1_000).await, cluster.client(7).await);
    let saved = flood(&hospital, 8).await;
    assert!(saved * DOCUMENT_BYTES > 30 << 20, "only {saved} were saved");
    assert_eq!(cluster.dead(), []);
    let has_warned = |it: &&ReplicaId| {
        let log = cluster.log(**it);
        log.lines().any(|line| line.contains("the disk is full") && line.contains("writers=\"m7 "))
    };
    assert!(cluster.replicas().iter().filter(has_warned).count() >= 3);
    let other = cluster.client(5).await;
    patiently(|| save(&other, |it| it.put("rec/r0/other/1", vec![5; DOCUMENT_BYTES])))
        .await
        .unwrap();
    eventually("the shell says why it cannot save", || {
        let mut shell = Command::new(BINARY);
        shell.env("LEDGERLINE_CHARTER", cluster.charter_path());
        shell.env("LEDGERLINE_KEY", cluster.member_key_path(MemberId(7)));
        let output = shell.args(["put", "rec/r0/shell/1", &"x".repeat(100_000)]).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("disks are full")
    });

    cluster.kill_all().unwrap();
    cluster.start(BINARY).unwrap();
    cluster.wait_until_sealed_by(&cluster.replicas());
    for number in 0..saved {
        let found = patiently(|| hospital.get(key(number))).await.unwrap();
        assert!(found == Some(vec![number as u8; DOCUMENT_BYTES].into()), "document {number}");
    }
    patiently(|| save(&hospital, |it| it.delete(key(0)))).await.unwrap();

    cluster.replicas().into_iter().for_each(|it| crate::volume::resize(&cluster.data_dir(it), 400));
    patiently(|| put(&hospital, saved)).await.unwrap();
    load.wait_for_more(100);
    let audited = load.audit(&cluster).await;
    cluster.replicas().into_iter().for_each(|replica| audited.assert_held_by(&cluster, replica));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_outvoted_until_its_volume_is_spent_waits_and_later_catches_up() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let small = replica(0, 0);
    let cluster = start_on_volumes(|replica| *replica == small);
    crate::volume::resize(&cluster.data_dir(small), 50);
    let (load, hospital) = (Load::start(&cluster, 1_000).await, cluster.client(7).await);
    for number in 0..120 {
        patiently(|| put(&hospital, number)).await.unwrap();
    }
    eventually("it has stopped storing", || {
        cluster.log(small).contains("the disk is full; refusing new data, and seals too")
    });

    crate::volume::resize(&cluster.data_dir(small), 400);
    load.wait_for_more(100);
    assert_eq!(cluster.dead(), []);
    load.audit(&cluster).await.assert_held_by(&cluster, small);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_starts_and_reads_on_volumes_without_a_free_byte_and_writes_once_there_is_room() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let mut cluster = start_on_volumes(|_| true);
    let hospital = cluster.client(7).await;
    patiently(|| put(&hospital, 0)).await.unwrap();
    let fillers = cluster.replicas().into_iter().map(|it| cluster.data_dir(it).join("filler"));
    let fillers = Vec::from_iter(fillers);
    // The filler also takes whatever a running replica gives up.
    cluster.replicas().into_iter().for_each(|it| {
        let folder = cluster.data_dir(it);
        let _may_not_fit =
            fs::write(folder.join("filler"), vec![1; (VOLUME_MIB as usize - 46) << 20]);
        let ballast = || fs::metadata(folder.join("store/ballast")).map_or(0, |it| it.len());
        eventually("it gives up ballast", || ballast() < 32 << 20 || cluster.dead().contains(&it));
    });
    cluster.kill_all().unwrap();
    for filler in &fillers {
        let mut filler = fs::File::options().append(true).open(filler).unwrap();
        let filled = io::copy(&mut io::repeat(1), &mut filler);
        assert_eq!(filled.unwrap_err().kind(), io::ErrorKind::StorageFull);
    }

    cluster.start(BINARY).unwrap();
    let found = patiently(|| hospital.get(key(0))).await.unwrap();
    assert!(found == Some(vec![0; DOCUMENT_BYTES].into()));
    assert!(put(&hospital, 1).await.is_err());

    fillers.iter().for_each(|filler| fs::remove_file(filler).unwrap());
    patiently(|| put(&hospital, 1)).await.unwrap();
    assert_eq!(cluster.dead(), []);
}

/// Another program, which takes every free byte of the replicas' volumes for as long as `during` runs.
async fn while_filled(cluster: &TestCluster, during: impl Future<Output = ()>) {
    let files = cluster.replicas().into_iter().map(|it| cluster.data_dir(it).join("filler"));
    let files = Vec::from_iter(files);
    let fill = || {
        for file in &files {
            let mut file = fs::File::options().create(true).append(true).open(file).unwrap();
            let filled = io::copy(&mut io::repeat(1), &mut file);
            assert_eq!(filled.unwrap_err().kind(), io::ErrorKind::StorageFull);
        }
    };
    let filling = async {
        loop {
            fill();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! { biased; () = filling => {}, () = during => {} }
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn running_replicas_go_on_reading_while_another_program_fills_their_volumes() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let mut cluster = start_on_volumes(|_| true);
    let (load, hospital) = (Load::start(&cluster, 1_000).await, cluster.client(7).await);
    load.wait_for_more(100);
    patiently(|| put(&hospital, 0)).await.unwrap();
    while_filled(&cluster, async {
        // Longer than it takes every replica to try a flush.
        let until = Instant::now() + Duration::from_secs(20);
        while Instant::now() < until {
            let found = patiently(|| hospital.get(key(0))).await.unwrap();
            assert!(found == Some(vec![0; DOCUMENT_BYTES].into()));
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        assert!(put(&hospital, 1).await.is_err());
        assert_eq!(cluster.dead(), []);
    })
    .await;

    patiently(|| put(&hospital, 1)).await.unwrap();
    load.wait_for_more(100);
    assert_eq!(cluster.dead(), []);
    cluster.kill_all().unwrap();
    cluster.start(BINARY).unwrap();
    let audited = load.audit(&cluster).await;
    cluster.replicas().into_iter().for_each(|replica| audited.assert_held_by(&cluster, replica));
}

/// Only the last assertion shows the bug. The replicas must not exit, and must resume.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it waits for idle logs to use up their segments"]
#[should_panic(expected = "bug 439:")]
async fn replicas_whose_logs_run_out_of_room_wait_for_it() {
    assert!(
        crate::volume::has_own_mounts(),
        "bug 439: it has failed as expected in its own namespaces"
    );
    let cluster = start_on_volumes(|_| true);
    let hospital = cluster.client(7).await;
    patiently(|| save(&hospital, |it| it.put(key(0), "x"))).await.unwrap();
    // A segment with so much in it is kept, and so the log has to go on in its last file.
    for _ in 0..10 {
        patiently(|| put(&hospital, 2)).await.unwrap();
    }
    let logged =
        |words| cluster.replicas().iter().filter(|it| cluster.log(**it).contains(words)).count();
    let mut read = Ok(None);
    while_filled(&cluster, async {
        let began = Instant::now();
        // A log that has a file to spare rewrites itself for ever, but three replicas are too few for a lease.
        while logged("as soon as there is room") < 3 {
            assert!(began.elapsed() < 3 * PATIENCE, "their logs never ran out");
            // As if the other program had been quicker than each start that frees it.
            for folder in cluster.replicas().into_iter().map(|it| cluster.data_dir(it)) {
                let _ = fs::rename(folder.join("store/ballast"), folder.join("taken"));
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        read = hospital.get(key(0)).await;
    })
    .await;
    for replica in cluster.replicas() {
        let _ = fs::remove_file(cluster.data_dir(replica).join("taken"));
    }

    assert_eq!(cluster.dead(), []);
    patiently(|| put(&hospital, 1)).await.unwrap();
    assert_eq!(patiently(|| hospital.get(key(0))).await, Ok(Some("x".into())));
    assert!(read.is_ok(), "bug 439: {read:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_store_is_refilled_on_a_volume_that_cannot_hold_it_twice() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let small = replica(0, 0);
    let mut cluster = start_on_volumes(|replica| *replica == small);
    let (folder, hospital) = (cluster.data_dir(small), cluster.client(7).await);
    crate::volume::resize(&folder, 600);
    for number in 0..320 {
        patiently(|| put(&hospital, number)).await.unwrap();
    }
    eventually("it has flushed them", || {
        let files = files_in(&folder.join("store")).into_iter();
        let blobs = files.filter(|it| it.extension() == Some("blob".as_ref()));
        blobs.flat_map(fs::metadata).map(|it| it.len()).sum::<u64>() > 150 << 20
    });
    cluster.kill(small).unwrap();
    fs::write(folder.join("store/CURRENT"), "rot").unwrap();
    fs::remove_dir_all(folder.join("log")).unwrap();
    crate::volume::resize(&folder, 290);

    cluster.restart(small).unwrap();
    cluster.wait_ready().unwrap();
    assert!(cluster.log(small).contains("deleted the damaged files"));
    assert_eq!(cluster.dead(), []);
}

#[test]
fn founding_and_making_a_key_can_be_run_again_after_a_full_disk() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let (cluster, replica) = (TestCluster::create(&Plan::new(1, 8)), replica(0, 0));
    let (folder, consortium) = (cluster.data_dir(replica), cluster.charter().consortium());
    crate::volume::mount(&folder, 1);
    fs::write(folder.join("filler"), vec![1; 1 << 20]).unwrap();
    let key = cluster.replica_key(replica);
    let attempt = || {
        let founded = DataFolder::found(&folder, Owner { consortium, replica }, key);
        [founded.is_ok(), ledgerline_transport::write_key(folder.join("key"), key).is_ok()]
    };
    assert_eq!(attempt(), [false; 2]);
    fs::remove_file(folder.join("filler")).unwrap();
    assert_eq!(attempt(), [true; 2]);
    assert_eq!(attempt(), [false; 2], "neither replaces what is whole");
}

#[test]
fn a_backup_leaves_its_replica_the_room_that_it_needs() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let cluster = start_on_volumes(|it| *it == replica(0, 0));
    cluster.wait_until_sealed();
    let data = cluster.data_dir(replica(0, 0));
    let take = || {
        Command::new(BINARY)
            .args(["backup", "take", "--data=.", "--to=b"])
            .current_dir(&data)
            .output()
    };
    crate::volume::resize(&data, 64);
    assert_fails_with(&take().unwrap(), "beside what any replica on it needs");
    assert_eq!(data.join("b").read_dir().unwrap().count(), 0);
    crate::volume::resize(&data, VOLUME_MIB);
    printed_by(&take().unwrap());
}

/// Runs seat 0 of a child of shard 0 as its operator would before anyone signs, and says why it has refused to wait.
fn refusal_to_split(cluster: &mut TestCluster) -> Option<String> {
    let (child, charter) = (cluster.next_shard(ShardId(0)).unwrap(), cluster.charter().clone());
    let mut terms = charter.successor(charter.epoch_of(now() + 10 * PATIENCE));
    terms.add_child(ShardId(0), child);
    let (proposal, said) = (cluster.dir().join("split.toml"), cluster.dir().join("child.log"));
    fs::write(&proposal, Proposal::new(terms).to_toml()).unwrap();
    let parent = cluster.data_dir(replica(0, 0));
    let mut command = Command::new(BINARY);
    command.args(["replica", "--found", "--proposal"]).arg(proposal);
    command.arg("--charter").arg(cluster.charter_path());
    command.arg("--key").arg(cluster.replica_key_path(replica(1, 0)));
    command.arg("--data").arg(parent.join("child")).arg("--parent").arg(parent);
    let mut child = command.stderr(fs::File::create(&said).unwrap()).spawn().unwrap();
    let waits = || fs::read_to_string(&said).unwrap().contains("waiting for the proposal");
    eventually("it waits or exits", || waits() || child.try_wait().unwrap().is_some());
    child.kill().and_then(|()| child.wait()).unwrap();
    (!waits()).then(|| fs::read_to_string(&said).unwrap())
}

/// A file passes for the tables of a store of small records, which takes under half of its disk.
#[test]
fn a_child_is_not_founded_on_a_disk_that_cannot_hold_both_halves() {
    if !crate::volume::has_own_mounts() {
        return;
    }
    let mut cluster = start_on_volumes(|it| *it == replica(0, 0));
    cluster.kill_all().unwrap();
    let data = cluster.data_dir(replica(0, 0));
    crate::volume::resize(&data, 300);
    assert_eq!(refusal_to_split(&mut cluster), None);
    fs::write(data.join("store/999999.sst"), vec![1; 80 << 20]).unwrap();
    let refusal = refusal_to_split(&mut cluster).expect("nothing checks the room");
    assert!(refusal.contains("MiB to hold both halves"), "{refusal}");
    crate::volume::resize(&data, 450);
    assert_eq!(refusal_to_split(&mut cluster), None);
}
