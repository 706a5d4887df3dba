//! What sealing gives a client: snapshots, receipts, and outcomes that outlive the votes.

use ledgerline_client::{Entry, Expiry, KeyRange, Outcome, Snapshot, Timestamp};
use ledgerline_protocol::{ShardProof, Timing};

use super::*;
use crate::common::patiently;

async fn snapshot_after(client: &Client, ts: Timestamp) -> Snapshot {
    let covers = |snapshot: &Snapshot| snapshot.as_of() > ts;
    until("it is sealed", async || client.snapshot().await.ok().filter(covers)).await
}

#[tokio::test]
async fn a_snapshot_holds_whole_transactions_and_does_not_change() {
    let cluster = start(2);
    let client = cluster.client(0).await;
    let advance = async |round: i64| {
        let writes = |transaction: &Transaction| {
            transaction.put("rec/r0/g/round", round.to_string());
            transaction.put(format!("rec/r1/rounds/{round}"), "done");
            transaction.add("acct/m0/main", -1);
            transaction.add("acct/m1/main", 1);
        };
        write(&client, patient(), writes).await.unwrap().expect_commit().proof.header.ts()
    };
    let rounds_in = async |snapshot: &Snapshot| {
        let round = text(snapshot.get("rec/r0/g/round").await.unwrap()).unwrap();
        let listed = snapshot.scan(KeyRange::prefix("rec/r1/rounds/"), usize::MAX).await.unwrap();
        assert_eq!(round, listed.len().to_string());
        assert_eq!(round, snapshot.counter("acct/m1/main").await.unwrap().to_string());
        listed.len()
    };

    // Writing goes on while the first snapshot is sealed, so that it cuts through the rounds.
    let mut stamps = vec![advance(1).await];
    let early = until("the first is sealed", async || {
        stamps.push(advance(stamps.len() as i64 + 1).await);
        client.snapshot().await.ok().filter(|snapshot| snapshot.as_of() > stamps[0])
    })
    .await;
    let expected = stamps.iter().filter(|ts| **ts < early.as_of()).count();
    assert_eq!(rounds_in(&early).await, expected);

    let late = snapshot_after(&client, stamps[stamps.len() - 1]).await;
    assert_eq!(rounds_in(&late).await, stamps.len());
    assert_eq!(rounds_in(&early).await, expected);
}

#[tokio::test]
async fn a_snapshot_outlives_the_processes_that_took_it() {
    let mut cluster = start(1);
    let client = cluster.client(0).await;
    put(&client, "rec/r0/g/x", "old").await.expect_commit();
    let ts = put(&client, "rec/r0/g/y", "old").await.expect_commit().proof.header.ts();
    let snapshot = snapshot_after(&client, ts).await;
    let writes = |transaction: &Transaction| {
        transaction.delete("rec/r0/g/x");
        transaction.put("rec/r0/g/y", "new");
        transaction.put("rec/r0/g/z", "new");
    };
    write(&client, patient(), writes).await.unwrap().expect_commit();
    cluster.wait_until_sealed();
    // Until the stores have been flushed, replaying the log would make the snapshot again.
    tokio::time::sleep(Duration::from_secs(15)).await;
    cluster.kill_all().unwrap();
    cluster.replicas().into_iter().for_each(|replica| cluster.restart(replica).unwrap());
    cluster.wait_until_sealed();

    let rows = patiently(|| snapshot.scan(KeyRange::prefix("rec/r0/g/"), 10)).await.unwrap();
    let rows = Vec::from_iter(rows.iter().map(|(key, value)| (key.as_str(), &value[..])));
    assert_eq!(rows, [("rec/r0/g/x", &b"old"[..]), ("rec/r0/g/y", b"old")]);
}

#[tokio::test]
async fn what_a_snapshot_showed_is_not_remembered_as_the_present() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let ts = put(&client, "rec/r0/g/x", "old").await.expect_commit().proof.header.ts();
    let snapshot = snapshot_after(&client, ts).await;
    write(&client, patient(), |transaction| transaction.delete("rec/r0/g/x")).await.unwrap();
    cluster.wait_until_sealed();
    assert_eq!(text(snapshot.get("rec/r0/g/x").await.unwrap()).as_deref(), Some("old"));

    let look = |transaction: Transaction| async move {
        assert_eq!(transaction.get("rec/r0/g/x").await?, None);
        Ok(())
    };
    run(&client, look).await.unwrap();
}

#[tokio::test]
async fn anyone_can_learn_an_outcome_before_the_seal_and_after_it() {
    let cluster = start(2);
    let (author, other) = (cluster.client(0).await, cluster.client(1).await);
    let both = |transaction: &Transaction| {
        transaction.put("rec/r0/g/x", "both");
        transaction.put("rec/r1/g/y", "both");
    };
    let saved = write(&author, patient(), both).await.unwrap().expect_commit().submission.clone();
    let draft = |transaction: Transaction| async move {
        transaction.put("rec/r1/g/y", "never sent");
        Ok::<_, Error>(())
    };
    let ((), unsent) = author.draft(draft).await.unwrap();

    for is_sealed in [false, true] {
        if is_sealed {
            snapshot_after(&other, unsent.header.ts()).await;
        }
        let outcome = until("it is known", async || other.outcome(&saved.header).await.ok()).await;
        assert!(matches!(outcome, Outcome::Committed(proof) if proof.header == saved.header));
        let outcome = until("it is known", async || other.outcome(&unsent.header).await.ok()).await;
        assert_eq!(outcome, Outcome::Aborted);
    }

    let Ok(Outcome::Committed(proof)) = other.receipt(&saved.header).await else { panic!() };
    assert!(matches!(proof.shards[..], [ShardProof::Receipt(_), ShardProof::Receipt(_)]));
    assert!(author.submit(unsent).await.is_err());

    let key = "rec/r1/g/y".into();
    let Ok(Entry::Record { stamp, .. }) = other.entry(&key).await else { panic!() };
    assert_eq!(other.provenance(&key, stamp).await.unwrap().header, saved.header);
}

#[tokio::test]
#[ignore = "it times a call"]
async fn an_outcome_that_has_expired_is_called_so_within_the_timeout() {
    let timing = Timing { epoch_ms: 100, retention_epochs: 16, ..Timing::default() };
    let cluster = TestCluster::start(&Plan { timing, ..Plan::default() });
    let client = cluster.client(0).await;
    let header = put(&client, "rec/r0/g/x", "").await.expect_commit().proof.header.clone();
    let epoch = cluster.charter().epoch_of(header.ts());
    cluster.wait_for(&cluster.replicas(), |it| it.applied > epoch + 60).unwrap();
    let began = Instant::now();
    assert_eq!(client.outcome(&header).await, Err(Error::Expired(Expiry::Transaction)));
    assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_scan_of_a_snapshot_may_take_longer_than_any_one_of_its_pages_may() {
    let cluster = start(1);
    let (client, rows) = (cluster.client(0).await, ledgerline_client::limits::SCAN_ROWS + 500);
    for first in (0..rows).step_by(500) {
        let puts = |it: &Transaction| {
            (first..first + 500).for_each(|n| it.put(format!("rec/r0/g/{n}"), ""))
        };
        write(&client, patient(), puts).await.unwrap();
    }
    let snapshot = snapshot_after(&client, put(&client, "rec/r0/last/x", "").await.at).await;
    let mut scan = std::pin::pin!(snapshot.scan(KeyRange::prefix("rec/r0/g/"), usize::MAX));
    assert!(futures::poll!(&mut scan).is_pending());
    tokio::time::sleep(Options::default().timeout).await;
    assert_eq!(scan.await.map(|found| found.len()), Ok(rows));
}

/// A shard that returns seals all that it has missed at once, and prunes it only later.
#[tokio::test]
async fn an_outcome_is_not_called_expired_while_its_shards_keep_it() {
    let timing = Timing { epoch_ms: 250, retention_epochs: 60, ..Timing::default() };
    let mut cluster = TestCluster::start(&Plan { timing, ..Plan::new(2, 8) });
    let client = cluster.client(0).await;
    let both =
        |it: &Transaction| ["rec/r0/g/x", "rec/r1/g/x"].into_iter().for_each(|key| it.put(key, ""));
    let header =
        write(&client, patient(), both).await.unwrap().expect_commit().proof.header.clone();
    cluster.wait_until_sealed();
    cluster.kill_all().unwrap();
    tokio::time::sleep(timing.epoch() * timing.retention_epochs).await;
    // Without the other shard there is no proof, so the call has to say why.
    let returned = Vec::from_iter(ledgerline_client::ShardId(0).replicas());
    returned.iter().for_each(|replica| cluster.restart(*replica).unwrap());
    let epoch = cluster.charter().epoch_of(header.ts());
    cluster.wait_for(&returned, |it| it.applied > epoch + timing.retention_epochs.into()).unwrap();

    let outcome = client.outcome(&header).await;
    if !matches!(outcome, Err(Error::Unknown { .. })) {
        assert_eq!(outcome, Err(Error::Expired(Expiry::Transaction)));
        let snapshot = client.snapshot_at(epoch);
        let changes = crate::common::patiently(|| snapshot.changes_after("rec/r0", epoch - 1, 9));
        assert!(changes.await.is_err(), "its epoch is still kept");
    }
}
