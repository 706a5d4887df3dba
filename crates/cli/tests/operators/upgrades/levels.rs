//! Upgrading in turn and raising the level, with this build playing the next one too.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Output};

use ledgerline_client::{Error, Expiry, Outage, Outcome, Start, Transaction, Verdict};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Header, Level, Levels, MemberId, Proposal, ReplicaId, Terms, Timing};

use crate::common::changes::{amend, now};
use crate::common::examples::{check_text, read_document};
use crate::common::load::Load;
use crate::common::{
    BINARY, PATIENCE, TestCluster, assert_fails_with, contents_of, eventually, patiently,
    printed_by, replica,
};

const AS_NEXT: &str = "--test-as-next-build";
const UPGRADE: &str = "so upgrade it to one that speaks level 9999";

fn switch(cluster: &mut TestCluster, replica: ReplicaId, levels: Levels) {
    let mut words = cluster.subcommand(replica);
    words.retain(|word| word != AS_NEXT);
    words.extend((levels == Levels::WITH_TRIAL).then(|| AS_NEXT.into()));
    cluster.set_subcommand(replica, words);
    cluster.restart(replica).unwrap();
}

fn count(cluster: &TestCluster, replica: ReplicaId, event: &str) -> u64 {
    let events = cluster.health(replica).unwrap().events;
    events.iter().find(|(name, _)| name == event).unwrap().1
}

/// In the cluster's folder.
fn run(cluster: &TestCluster, line: &str) -> Output {
    let mut words = line.split_whitespace();
    let program = Path::new(BINARY).with_file_name(words.next().unwrap());
    Command::new(program).args(words).current_dir(cluster.dir()).output().unwrap()
}

async fn put(transaction: Transaction) -> Result<(), Error> {
    transaction.put("rec/r0/level/x", "value");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_upgrade_in_turn_and_the_level_rises_with_no_failed_call() {
    let (old, new) = (Levels::BUILT, Levels::WITH_TRIAL);
    let plan = Plan::new(2, 8).with_liars(|it| ["forge", "equivocate"][usize::from(it.0)].into());
    let mut cluster = TestCluster::start(&Plan { level: Some(Level::SECOND), ..plan });
    let old_client = cluster.client(6).await;
    cluster.client_levels = new;
    let load = Load::start(&cluster, 200).await;
    let laggard = replica(0, 5);

    for (seat, levels) in
        [(0, new), (1, new), (2, new), (3, new), (2, old), (2, new), (4, new), (5, new)]
    {
        for replica in [replica(0, seat), replica(1, seat)] {
            switch(&mut cluster, replica, levels);
        }
        cluster.wait_ready().unwrap();
        load.wait_for_more(50);
    }
    // One operator goes back, and is then too late.
    switch(&mut cluster, laggard, old);
    cluster.wait_ready().unwrap();
    let spoken = [laggard, replica(0, 2)].map(|it| cluster.health(it).unwrap().levels);
    assert_eq!(spoken, [old, new]);
    let before = old_client.transact(put).await.unwrap();
    let mut old_feed = old_client.feed("rec/r0/quiet", Start::Now).await.unwrap();
    assert_eq!(count(&cluster, replica(0, 4), "further_slice"), 0);

    amend(&cluster, |terms| terms.level = Level::THIRD).await;
    load.wait_for_more(50);
    amend(&cluster, |terms| terms.level = Level::TRIAL).await;
    eventually("the old build has stopped", || cluster.dead() == [laggard]);
    assert!(cluster.last_words(laggard).contains(UPGRADE), "{}", cluster.log(laggard));
    let too_old = Some(Outage::TooOld(old.require(Level::TRIAL).unwrap_err()).into());
    assert_eq!(old_client.transact(put).await.err(), too_old);
    assert_eq!(old_client.get("rec/r0/level/x").await.err(), too_old);
    assert_eq!(old_feed.next().await.err(), too_old);

    switch(&mut cluster, laggard, new);
    cluster.wait_ready().unwrap();
    eventually("it stores the new level's rows", || count(&cluster, laggard, "further_slice") > 0);
    load.wait_for_more(50);
    assert_eq!(load.failed(), 0);
    load.audit(&cluster).await.assert_held_by(&cluster, laggard);
    let client = cluster.client(6).await;
    let receipt = client.receipt(&before.expect_commit().submission.header).await;
    assert!(matches!(receipt, Ok(Outcome::Committed(_))), "{receipt:?}");
    let audit = patiently(|| client.audit(laggard.shard)).await.unwrap();
    assert!(audit.replicas[1..].iter().all(|(_, it)| *it == Verdict::Sound), "{audit:?}");

    the_old_build_touches_nothing(&mut cluster, laggard);
}

fn the_old_build_touches_nothing(cluster: &mut TestCluster, replica: ReplicaId) {
    for command in
        ["get rec/r0/level/x", "put rec/r0/level/x y", "status", "charter fetch", "watch rec"]
    {
        let output =
            run(cluster, &format!("ledgerline {command} --charter charter.toml --key keys/m6.key"));
        let said = String::from_utf8_lossy(&output.stderr);
        let error = said.lines().find(|line| line.starts_with("error:"));
        assert!(error.is_some_and(|it| it.contains(UPGRADE)), "{command}: {said}");
    }
    let data = cluster.data_dir(replica);
    let take = format!("ledgerline backup take --data {} --to backups", data.display());
    assert_fails_with(&run(cluster, &take), UPGRADE);
    printed_by(&run(cluster, &format!("{take} {AS_NEXT}")));
    let restore = "ledgerline backup restore backups --data restored";
    assert_fails_with(&run(cluster, restore), UPGRADE);
    printed_by(&run(cluster, &format!("{restore} {AS_NEXT}")));

    cluster.kill(replica).unwrap();
    fs::write(data.join("charter.toml"), "a clause of the next level").unwrap();
    for folder in [data, cluster.dir().join("restored")] {
        let before = contents_of(&folder);
        let flags =
            format!("--charter charter.toml --key keys/{replica}.key --data {}", folder.display());
        let output = run(cluster, &format!("ledgerline-replica {flags}"));
        assert!(String::from_utf8_lossy(&output.stderr).contains(UPGRADE));
        assert_eq!(output.status.code(), Some(78), "its service is not to restart it");
        assert!(contents_of(&folder) == before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn data_at_level_1_is_read_exported_and_restored_and_its_level_can_be_raised() {
    let mut cluster = TestCluster::at_level(&Plan::default(), Level::FIRST);
    let first_build = cluster.client(6).await;
    patiently(|| first_build.transact(put)).await.unwrap();
    cluster.wait_until_sealed();
    cluster.client_levels = Levels::BUILT;
    let client = cluster.client(6).await;
    assert_eq!(client.transact(put).await.err(), Some(Outage::FirstLevel.into()));

    let said =
        |cluster: &TestCluster, words| printed_by(&run(cluster, &format!("ledgerline {words}")));
    // A backup has what the store has flushed, which follows the seal.
    eventually("a backup has the record", || {
        said(&cluster, "backup take --data data/s0-0 --to backups");
        said(&cluster, "backup export backups --charter charter.toml").contains("rec/r0/level/x")
    });
    cluster.kill(replica(0, 0)).unwrap();
    fs::remove_dir_all(cluster.data_dir(replica(0, 0))).unwrap();
    said(&cluster, "backup restore backups --data data/s0-0");
    cluster.restart(replica(0, 0)).unwrap();
    cluster.wait_ready().unwrap();
    assert_eq!(patiently(|| client.get("rec/r0/level/x")).await.unwrap(), Some("value".into()));

    let founding = Proposal::new(cluster.charter().terms().clone());
    fs::write(cluster.dir().join("v1.toml"), founding.to_toml()).unwrap();
    assert_fails_with(&run(&cluster, "ledgerline charter diff v1.toml"), "too old to found");

    cluster.leave_first_level().await;
    let client = cluster.client(6).await;
    patiently(|| client.transact(put)).await.unwrap();
}

#[tokio::test]
async fn no_command_raises_released_replicas_to_the_level_of_the_tests() {
    let cluster = TestCluster::start(&Plan::default());
    let (charter, member) = (cluster.charter(), "--charter charter.toml --key keys/m0.key --force");
    let terms =
        Terms { level: Level::TRIAL, ..charter.successor(charter.epoch_of(now() + 5 * PATIENCE)) };
    let mut proposal = Proposal::new(terms);
    (0..8).for_each(|it| proposal.sign(cluster.member_key(MemberId(it))));
    fs::write(cluster.dir().join("v2.toml"), proposal.to_toml()).unwrap();
    for command in [
        "raise 9999 --charter charter.toml --in 1h --out never",
        &format!("sign v2.toml {member} --fingerprint {}", proposal.terms.digest()),
        &format!("submit v2.toml {member}"),
    ] {
        assert_fails_with(&run(&cluster, &format!("ledgerline charter {command}")), UPGRADE);
    }
    assert_eq!(
        run(&cluster, &format!("ledgerline-replica {AS_NEXT} --version")).status.code(),
        Some(2)
    );
    let forced = run(&cluster, &format!("ledgerline charter submit v2.toml {member} {AS_NEXT}"));
    let said = String::from_utf8_lossy(&forced.stderr);
    assert!(said.contains(&Outage::Level.to_string()), "{said}");
    let client = cluster.client(0).await;
    assert_eq!(patiently(|| client.newest_charter()).await.unwrap().version(), 1);
}

#[test]
fn the_runbook_works() {
    let (cluster, folder) = (TestCluster::create(&Plan::default()), tempfile::tempdir().unwrap());
    let place = |name| folder.path().join(name);
    symlink(cluster.dir(), place("cluster")).unwrap();
    symlink(Path::new(BINARY).parent().unwrap(), place("old")).unwrap();
    fs::create_dir(place("new")).unwrap();
    for (program, verb) in [("new/ledgerline", ""), ("new/ledgerline-replica", "replica")] {
        fs::write(place(program), format!("#!/bin/sh\nexec {BINARY} {AS_NEXT} {verb} \"$@\"\n"))
            .unwrap();
        fs::set_permissions(place(program), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let (page, trial) = ("docs/operate/rolling-upgrades.md", Level::TRIAL.0);
    let renumber =
        |text: String, words| text.replace(&format!("{words} 5"), &format!("{words} {trial}"));
    let text = ["level", "levels 1 to", "raise"].into_iter().fold(read_document(page), renumber);
    check_text(page, &text, folder.path(), &[]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_has_expired_is_called_so_while_the_retention_period_grows_and_shrinks() {
    let timing = Timing { epoch_ms: 250, retention_epochs: 16, ..Timing::default() };
    let cluster =
        TestCluster::start(&Plan { timing, ..Plan::default() }.with_liars(|_| "stale".into()));
    let (load, client) = (Load::start(&cluster, 200).await, cluster.client(6).await);
    let save = async || {
        let saved = patiently(|| client.transact(put)).await.unwrap();
        saved.expect_commit().submission.header.clone()
    };
    let expired = Err(Error::Expired(Expiry::Transaction));
    let until_expired = async |header: &Header| {
        let deadline = now() + PATIENCE;
        while client.receipt(header).await != expired {
            assert!(now() < deadline, "it is never pruned");
            tokio::time::sleep(timing.epoch()).await;
        }
    };
    let first = save().await;
    until_expired(&first).await;

    amend(&cluster, |terms| terms.timing.retention_epochs = 100_000).await;
    let second = save().await;
    let kept_through = cluster.charter().epoch_of(second.ts()) + 32;
    cluster.wait_for(&[replica(0, 1)], |health| health.applied > kept_through).unwrap();
    assert!(matches!(client.receipt(&second).await, Ok(Outcome::Committed(_))));
    assert_eq!(client.receipt(&first).await, expired);
    let mut feed = client.feed("rec", Start::Since(first.ts())).await.unwrap();
    assert_eq!(feed.next().await.err(), Some(Error::CursorExpired));
    let mut feed = client.feed("rec", Start::Kept).await.unwrap();
    assert_eq!(feed.next().await.unwrap().epoch, cluster.charter().epoch_of(second.ts()));
    let audit = patiently(|| client.audit(replica(0, 0).shard)).await.unwrap();
    assert!(audit.replicas[1..].iter().all(|(_, it)| *it == Verdict::Sound), "{audit:?}");

    amend(&cluster, |terms| terms.timing.retention_epochs = 16).await;
    until_expired(&second).await;
    assert_eq!(load.failed(), 0);
    load.audit(&cluster).await;
}
