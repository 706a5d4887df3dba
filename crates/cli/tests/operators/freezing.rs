//! Freezing a stolen key, with the commands. The simulator tests each rule, and the runbook the usual way.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};
use std::time::SystemTime;

use ledgerline_client::{
    Error, FreezeOptions, Revocation, SecretKey, Start, Verdict, Violation, freeze,
};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Level, MemberId, Proposal, ShardId};

use crate::common::changes::{amend, commit_ahead};
use crate::common::*;

const FROZEN: &str = "key is frozen";

fn run(folder: &Path, words: &str) -> Output {
    let mut command = Command::new(BINARY);
    command.args(words.split(' ')).env("LEDGERLINE_CHARTER", "charter.toml").current_dir(folder);
    command.output().unwrap()
}

#[track_caller]
fn assert_ends(output: Output, code: i32, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(code) && said.contains(words), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_reaches_a_shard_that_was_down_and_outlasts_restarts_a_lost_disk_and_a_restore() {
    let mut cluster = TestCluster::start(&Plan::new(2, 8).with_liars(|_| "stale".into()));
    let folder = cluster.dir().to_owned();
    let run = |words: &str| run(&folder, words);
    printed_by(&run("keygen --revocation-of keys/m7.key safe"));
    printed_by(&run("put rec/r0/g/before stands --as m7"));
    commit_ahead(&cluster, 3_600, |terms| terms.timing.retention_epochs += 1).await;
    let (thief, charter) = (cluster.client(7).await, cluster.charter().clone());
    let snapshot = patiently(|| thief.snapshot()).await.unwrap();
    let mut feed = patiently(|| thief.feed("rec/r0", Start::Now)).await.unwrap();

    let second = Vec::from_iter(ShardId(1).replicas());
    cluster.kill_together(&second).unwrap();
    let partly = run("freeze --revocation safe");
    let printed = String::from_utf8_lossy(&partly.stdout).into_owned();
    assert!(
        printed.starts_with("shard 0: frozen")
            && printed.contains("shard 1: not confirmed, 0 of 6"),
        "{printed}"
    );
    assert!(printed.contains("The charter has reached version 2"), "{printed}");
    assert_ends(partly, 6, "the freeze is not confirmed in shard 1");
    let denied = Some(Error::Denied(Violation::Frozen));
    assert_eq!(snapshot.get("rec/r0/g/before").await.err(), denied);
    let status = String::from_utf8_lossy(&run("status").stdout).into_owned();
    assert!(status.contains("is frozen, but that is not confirmed in shard 1."), "{status}");

    second.iter().for_each(|it| cluster.restart(*it).unwrap());
    cluster.wait_ready().unwrap();
    assert_ends(run("put rec/r1/g/after stolen --as m7"), 5, FROZEN);
    printed_by(&run("put rec/r0/g/news unseen --as m1"));
    assert_eq!(feed.next().await.err(), denied);

    cluster.wait_until_sealed();
    printed_by(&run("backup take --data data/s1-3 --to backups"));
    cluster.kill_all().unwrap();
    for lost in [replica(0, 3), replica(1, 3)] {
        fs::remove_dir_all(cluster.data_dir(lost)).unwrap();
    }
    printed_by(&run("backup restore backups --data data/s1-3"));
    cluster.replicas().into_iter().for_each(|it| cluster.restart(it).unwrap());
    cluster.wait_ready().unwrap();
    for words in [
        "put rec/r0/g/after stolen",
        "get rec/r0/g/before",
        "scan rec/r1/g/",
        "watch rec --once --from kept",
    ] {
        assert_ends(run(&format!("{words} --as m7")), 5, FROZEN);
    }
    assert_ends(run("audit --as m7"), 1, FROZEN);
    assert_eq!(printed_by(&run("get rec/r0/g/before --as m1")).trim(), "stands");
    assert!(!cluster.log(replica(1, 3)).contains("discard"), "{}", cluster.log(replica(1, 3)));
    let auditor = cluster.client(1).await;
    let audit = patiently(|| auditor.audit(ShardId(1))).await.unwrap();
    assert!(audit.replicas[1..].iter().all(|(_, it)| *it == Verdict::Sound), "{audit:?}");
    let status: serde_json::Value =
        serde_json::from_str(&printed_by(&run("status --json --as m7"))).unwrap();
    assert_eq!(status["frozen"], serde_json::json!([{ "member": "m7", "shards": [0, 1] }]));
    let revocation = Revocation::of(cluster.member_key(MemberId(7)));
    assert_eq!(
        freeze(&charter, revocation, FreezeOptions { timeout: PATIENCE })
            .unwrap()
            .lacking()
            .count(),
        0
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_members_key_in_force_is_frozen_and_only_from_level_3() {
    let cluster = TestCluster::at_level(&Plan::default(), Level::SECOND);
    let run = |words: &str| run(cluster.dir(), &format!("{words} --timeout 2m"));
    assert_ends(run("freeze --key keys/m7.key"), 5, "only from level 3");
    amend(&cluster, |terms| terms.level = Level::THIRD).await;
    assert!(printed_by(&run("freeze --key keys/m7.key")).contains("m7's key is frozen for good"));

    let next = SecretKey::from_seed([7; 32]);
    ledgerline_transport::write_key(cluster.dir().join("next.key"), &next).unwrap();
    assert_ends(run("freeze --key next.key"), 5, "not the key of any member");
    assert_ends(run("freeze --key keys/s0-0.key"), 5, "a replica's key");
    let chain = amend(&cluster, |terms| terms.members[7].key = next.public()).await;
    fs::write(cluster.charter_path(), chain.to_toml()).unwrap();
    assert_ends(run("freeze --key keys/m7.key"), 5, "an amendment has replaced it");
    printed_by(&run("put rec/r0/g/1 mine --key next.key"));
    assert!(!printed_by(&run("status")).contains("frozen"));
}

#[test]
fn a_change_that_needs_a_frozen_signature_is_denied_with_advice() {
    let cluster = TestCluster::start(&Plan::default());
    let run = |words: &str| run(cluster.dir(), &format!("{words} --timeout 2m"));
    printed_by(&run("freeze --key keys/m1.key"));
    let charter = cluster.charter();
    let mut proposal =
        Proposal::new(charter.successor(charter.epoch_of(SystemTime::now().into()) + 3_600));
    (0..charter.terms().threshold).for_each(|it| proposal.sign(cluster.member_key(MemberId(it))));
    fs::write(cluster.dir().join("change"), proposal.to_toml()).unwrap();
    assert_ends(
        run("charter submit change --charter charter.toml --key keys/m0.key"),
        5,
        "Have other members sign it too",
    );
}

#[test]
fn a_wrong_file_freezes_nothing() {
    let cluster = TestCluster::create(&Plan::default());
    let (run, file) = (|words: &str| run(cluster.dir(), words), |name| cluster.dir().join(name));
    printed_by(&run("keygen new.key"));
    printed_by(&run("keygen again --revocation-of new.key"));
    let text = fs::read_to_string(file("new.revocation")).unwrap();
    assert_eq!(fs::read_to_string(file("again")).unwrap(), text);
    assert_eq!(fs::metadata(file("new.revocation")).unwrap().permissions().mode() & 0o777, 0o600);
    assert_fails_with(&run("keygen new.key --revocation-of new.key"), "cannot make new.key");
    let from_windows = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert!(Revocation::from_text(&from_windows).is_some());

    let (start, last) = text.trim().split_at(text.trim().len() - 1);
    fs::write(file("mistyped"), format!("{start}{}", if last == "0" { 1 } else { 0 })).unwrap();
    for name in ["mistyped", "new.key", "new.pub"] {
        assert_ends(run(&format!("freeze --revocation {name}")), 1, "is not a revocation file");
    }
    assert_ends(run("freeze --key new.revocation"), 1, "is not a key file");
    assert_eq!(run("freeze").status.code(), Some(2));
    assert_ends(run("freeze --key keys/m1.key --timeout 100ms"), 6, "The key may still work");
}

/// To a machine whose clock is slow, a shard that is down looks just like this one.
#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_does_not_take_its_clocks_word_that_a_shard_has_yet_to_begin() {
    let mut cluster = TestCluster::start(&Plan::default());
    let shard = ledgerline_protocol::ShardTerms {
        region: "r1".into(),
        ..cluster.next_shard(ShardId(0)).unwrap()
    };
    let chain = commit_ahead(&cluster, 3_600, |terms| terms.add_shard(shard.clone())).await;
    let revocation = Revocation::of(cluster.member_key(MemberId(7)));
    let lacking = |timeout| {
        Vec::from_iter(freeze(&chain, revocation, FreezeOptions { timeout }).unwrap().lacking())
    };
    assert!(lacking(std::time::Duration::from_secs(2)).contains(&ShardId(1)));
    cluster.grow(chain.clone(), None).unwrap();
    assert_eq!(lacking(PATIENCE), []);
}
