//! The first of two shards loses three disks under payments across both, and is revived from seats 0, 1 and 2.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};

use ledgerline_client::{Client, Error, Outcome, Start, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Header, Level, Phase, ReplicaId, ShardId};

use super::{restore, take, text};
use crate::common::feeds::{drain, resume, try_next};
use crate::common::load::Load;
use crate::common::{
    TestCluster, assert_fails_with, eventually, ledgerline, patiently, printed_by, replica,
};

fn seats() -> Vec<ReplicaId> {
    ShardId(0).replicas().collect()
}

fn mark(cluster: &TestCluster, replica: ReplicaId, flags: &[&str]) -> Output {
    let (charter, key) = (cluster.charter_path(), cluster.replica_key_path(replica));
    let data = cluster.data_dir(replica);
    let own = ["replica", "--charter", text(&charter), "--key", text(&key), "--data", text(&data)];
    ledgerline([&own, flags].concat())
}

fn mark_file(cluster: &TestCluster, replica: ReplicaId) -> PathBuf {
    cluster.data_dir(replica).join("revival")
}

fn lose(cluster: &mut TestCluster, lost: &[ReplicaId]) {
    cluster.kill_together(lost).unwrap();
    lost.iter().for_each(|it| fs::remove_dir_all(cluster.data_dir(*it)).unwrap());
}

fn revive(cluster: &mut TestCluster, flags: &[&str]) {
    cluster.kill_together(&seats()).unwrap();
    for replica in seats() {
        let said =
            printed_by(&mark(cluster, replica, &[&["--revive-from", "0,1,2"], flags].concat()));
        assert!(said.contains("can hide a commit that both others missed"), "{said}");
        cluster.restart(replica).unwrap();
    }
}

async fn put_in(client: &Client, keys: &[&str]) -> Header {
    let put = |transaction: Transaction| async move {
        keys.iter().for_each(|key| transaction.put(*key, "saved"));
        Ok::<_, Error>(())
    };
    patiently(|| client.transact(put)).await.unwrap().expect_commit().proof.header.clone()
}

#[track_caller]
fn await_words(cluster: &TestCluster, replica: ReplicaId, words: &str) {
    eventually(&format!("{replica} says \"{words}\""), || cluster.log(replica).contains(words));
}

/// At the level of the last release, since a shard that is down cannot raise it.
#[tokio::test(flavor = "multi_thread")]
async fn a_revival_under_load_keeps_every_saved_transaction_and_balance() {
    let mut cluster = TestCluster::at_level(&Plan::new(2, 8), Level::SECOND);
    let others = Vec::from_iter(ShardId(1).replicas());
    let pids = Vec::from_iter(others.iter().map(|it| cluster.pid(*it)));
    let load = Load::start(&cluster, 1_000).await;
    load.wait_for_more(200);
    let backup = take(&cluster, replica(0, 3)).path;
    let client = cluster.client(6).await;
    let mut feed = patiently(|| client.feed("once", Start::Oldest)).await.unwrap();
    let mut changes = Vec::new();
    while changes.len() < 100 {
        changes.extend(try_next(&mut feed).await.unwrap());
    }
    load.wait_for_more(200);
    let last = put_in(&client, &["rec/r0/last/1", "rec/r1/last/1"]).await;

    lose(&mut cluster, &seats()[3..]);
    printed_by(&restore(&backup, &cluster.data_dir(replica(0, 3))));
    seats()[3..].iter().for_each(|it| cluster.restart(*it).unwrap());
    cluster.wait_for(&seats()[3..], |health| health.phase == Phase::Rejoining).unwrap();
    put_in(&client, &["rec/r1/meanwhile/1"]).await;
    let (charter, key) = (cluster.charter_path(), cluster.member_key_path(client.member()));
    eventually("status names the runbook", || {
        let status = ledgerline(["status", "--charter", text(&charter), "--key", text(&key)]);
        String::from_utf8_lossy(&status.stderr).contains("reviving.md")
    });

    revive(&mut cluster, &[]);
    cluster.wait_ready().unwrap();
    load.wait_for_more(200);
    let audited = load.audit(&cluster).await;
    cluster.replicas().into_iter().for_each(|replica| audited.assert_held_by(&cluster, replica));
    let outcome = patiently(|| client.outcome(&last)).await;
    assert!(matches!(outcome, Ok(Outcome::Committed(_))), "{outcome:?}");
    // The old cursor goes on with just what it had yet to see.
    changes.extend(drain(&mut resume(&client, "once", &feed.cursor()).await.unwrap()).await);
    let all = drain(&mut client.feed("once", Start::Oldest).await.unwrap()).await;
    let [resumed, afresh] = [changes, all].map(|changes| {
        let mut keys = Vec::from_iter(changes.into_iter().map(|it| it.key));
        keys.sort();
        keys
    });
    assert!(resumed.len() >= 2 * 600 && resumed == afresh);
    assert!(others.iter().map(|it| cluster.pid(*it)).eq(pids));
    for replica in seats() {
        assert!(!mark_file(&cluster, replica).exists(), "{replica} has kept its mark");
        assert!(!cluster.log(replica).contains("revival is refused"), "{}", cluster.log(replica));
    }
    assert!(seats().iter().any(|it| cluster.log(*it).contains("found nothing missing")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_that_is_secretly_rolled_back_is_refused_and_force_lists_what_is_missing() {
    let mut cluster = TestCluster::start(&Plan::new(2, 8));
    let (first, third) = (replica(0, 0), replica(0, 2));
    let (data, copy) = (cluster.data_dir(third), cluster.dir().join("copy"));
    cluster.kill_together(&seats()[..2]).unwrap();
    cluster.pause(third).unwrap();
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    cluster.resume(third).unwrap();
    let client = cluster.client(6).await;
    let id = put_in(&client, &["rec/r0/hidden/1", "rec/r1/hidden/1"]).await.id().to_string();
    cluster.wait_until_sealed();
    lose(&mut cluster, &seats()[2..]);
    fs::rename(copy, data).unwrap();

    revive(&mut cluster, &[]);
    await_words(&cluster, first, "the revival is refused");
    await_words(&cluster, replica(0, 3), "waits for the witness s0-0");
    let findings = cluster.data_dir(first).join("revival-findings.txt");
    assert!(fs::read_to_string(&findings).unwrap().contains(&format!("Transaction {id}, by m6")));
    assert!(cluster.log(first).contains(&id));
    assert_eq!(cluster.health(first).unwrap().phase, Phase::Starting);

    fs::remove_file(&findings).unwrap();
    revive(&mut cluster, &["--force"]);
    cluster.wait_ready().unwrap();
    await_words(&cluster, first, "revived by force");
    assert!(fs::read_to_string(&findings).unwrap().contains(&id));
}

#[test]
fn a_mistaken_command_leaves_no_mark_and_a_mark_that_is_used_old_or_damaged_counts_for_nothing() {
    let mut cluster = TestCluster::start(&Plan::default());
    let (witness, lost) = (replica(0, 0), replica(0, 5));
    let named = ["--revive-from", "0,1,2"];
    assert_fails_with(&mark(&cluster, witness, &named), "Stop it, run this again");
    lose(&mut cluster, &[lost]);
    for (flags, words) in [
        (&["--revive-from", "0,1"][..], "three different seats"),
        (&["--revive-from", "0,1,1"], "three different seats"),
        (&["--revive-from", "1,2,6"], "three different seats"),
        (&["--revive-from", "0,1,2,3"], "three different seats"),
        (&["--revive-from", "3,4,5"], "s0-5 cannot be a witness"),
        (&["--revive-from", "0,1,2", "--found"], "cannot be used with"),
        (&["--force"], "--revive-from"),
    ] {
        let output = mark(&cluster, lost, flags);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(words), "{flags:?}: {said}");
        assert!(!cluster.data_dir(lost).exists(), "{flags:?}");
    }

    printed_by(&mark(&cluster, lost, &named));
    let path = mark_file(&cluster, lost);
    let made = fs::read_to_string(&path).unwrap();
    for (text, words) in [
        ("witnesses 0,1,2\nmade_at_us 1000\nforce false\n", "has expired"),
        (&made[1..], "is ignored"),
    ] {
        cluster.kill(lost).unwrap();
        fs::write(&path, text).unwrap();
        cluster.restart(lost).unwrap();
        await_words(&cluster, lost, words);
        cluster.wait_ready().unwrap();
    }
    cluster.kill(lost).unwrap();
    fs::write(&path, made).unwrap();
    cluster.restart(lost).unwrap();
    await_words(&cluster, lost, "has been used before");
    eventually("the mark is removed", || !path.exists());
}
