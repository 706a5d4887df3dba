//! The change feed, on real replicas of which one in each shard lies.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ledgerline_client::{
    Change, Client, Cursor, Error, Feed, Start, Timestamp, Transaction, Violation,
};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{Accept, Arrival, ClaimId, FeeSchedule, Inbox, Offer};
use ledgerline_protocol::{Timing, limits};

use crate::common::{PATIENCE, TestCluster, replica};
use crate::exchange::{Exchange, save, submit, write};

fn plan_with_liars() -> Plan {
    let kinds = ["forge", "stale"];
    Plan::new(2, 8).with_liars(|shard| kinds[usize::from(shard.0)].into())
}

fn start_with_liars() -> TestCluster {
    TestCluster::start(&plan_with_liars())
}

/// Waits out the outages that a busy machine causes.
async fn try_next(feed: &mut Feed) -> Result<Option<Change>, Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match feed.try_next().await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => {}
            result => return result,
        }
    }
}

async fn drain(feed: &mut Feed) -> Vec<Change> {
    let mut changes = Vec::new();
    while let Some(change) = try_next(feed).await.unwrap() {
        changes.push(change);
    }
    changes
}

/// Keeps giving up on the wait, which must lose nothing.
async fn arrival(inbox: &mut Inbox) -> Arrival {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match tokio::time::timeout(Duration::from_millis(1), inbox.next()).await {
            Ok(Ok(arrival)) => return arrival,
            other => assert!(Instant::now() < deadline, "no claim came: {other:?}"),
        }
    }
}

async fn resume(client: &Client, prefix: &str, cursor: &Cursor) -> Result<Feed, Error> {
    client.feed(prefix, Start::After(cursor.to_string().parse()?)).await
}

fn wait_until_sealed(cluster: &TestCluster) {
    let mut honest = cluster.replicas();
    honest.retain(|replica| cluster.liar(*replica).is_none() && cluster.pid(*replica).is_some());
    cluster.wait_until_sealed_by(&honest);
}

#[tokio::test]
async fn an_insurer_learns_of_each_of_its_claims_once_and_of_no_one_elses() {
    // Harbor's own rules let no malformed claim in, but a consortium may change them.
    let mut plan = plan_with_liars();
    let claims = plan.tables.iter_mut().find(|table| table.name() == "claim").unwrap();
    (claims.rules, claims.consults) = Default::default();
    let cluster = TestCluster::start(&plan);
    let exchange = Exchange::open(&cluster).await;
    let mut inbox = Inbox::open(&exchange.insurer, Start::Now).await.unwrap();
    let mut expected = Vec::new();
    for (id, region) in (0..6).zip(["r0", "r1"].repeat(3)) {
        let claim = exchange.claim(region, "ada", id);
        exchange.cover(&claim.coverage(), true, 0).await;
        let saved = save(&exchange.hospital, submit(&claim)).await.unwrap();
        expected.push((claim, saved.expect_commit().proof.header.stamp()));
    }
    let malformed = exchange.claim("r1", "bo", 6);
    let stored = exchange.stored_claim("r1", "bo", 6);
    let rivals = ClaimId { payer: exchange.other_insurer.name().into(), ..stored.clone() };
    let keys = [
        stored.claim_key(),
        rivals.claim_key(),
        format!("claim/r0/{}/m2/m0/07", stored.patient).into(),
    ];
    let (contract, schedule) = (rivals.contract(), FeeSchedule::default());
    save(
        &exchange.other_insurer,
        Offer { contract: contract.clone(), schedule, days: Default::default() },
    )
    .await
    .unwrap();
    save(&exchange.hospital, Accept { contract, offer: None }).await.unwrap();
    let file = |transaction: &Transaction| {
        for key in &keys {
            transaction
                .create(key, "procedures=? units=0 charges=1 offer=1 replaces=none revision=0");
            transaction.create(key.as_str().replacen("claim", "status", 1), "stage=submitted");
        }
    };
    write(&exchange.hospital, file).await.unwrap();

    let mut arrivals = Vec::new();
    for _ in 0..7 {
        arrivals.push(arrival(&mut inbox).await);
    }
    arrivals.sort_by_key(|arrival| arrival.id.id);
    let last = arrivals.pop().unwrap();
    assert_eq!((last.id, last.claim), (malformed, None));
    assert!(arrivals.iter().all(|it| it.claim.as_ref().unwrap().document == b"the bill"));
    assert_eq!(arrivals.into_iter().map(|it| (it.id, it.stamp)).collect::<Vec<_>>(), expected);

    wait_until_sealed(&cluster);
    let Exchange { insurer, other_insurer, other_hospital, .. } = &exchange;
    let rest = drain(&mut resume(insurer, "claim/", &inbox.cursor()).await.unwrap()).await;
    assert!(rest.iter().all(|change| change.key == keys[2]), "{rest:?}");
    for (client, expected) in [(other_insurer, vec![rivals.claim_key()]), (other_hospital, vec![])]
    {
        let seen = drain(&mut client.feed("claim", Start::Oldest).await.unwrap()).await;
        assert_eq!(seen.into_iter().map(|change| change.key).collect::<Vec<_>>(), expected);
    }
    for (client, prefix) in [(other_insurer, "claim"), (insurer, "status"), (insurer, "claim/r0")] {
        assert_eq!(resume(client, prefix, &inbox.cursor()).await.err(), Some(Error::BadCursor));
    }
    let unknown = insurer.feed("clam", Start::Now).await.err();
    assert_eq!(unknown, Some(Error::Denied(Violation::UnknownTable)));
}

#[tokio::test]
async fn a_cursor_resumes_within_a_page_after_every_replica_has_restarted() {
    let mut cluster = start_with_liars();
    let (hospital, mut expected) = (cluster.client(2).await, BTreeSet::new());
    for batch in 0..4 {
        let key = |id| format!("once/r{}/p{batch}/{id}", batch % 2);
        let keys: Vec<String> = (0..limits::SCAN_ROWS * 2 / 3).map(key).collect();
        write(&hospital, |it| keys.iter().for_each(|key| it.create(key.as_str(), key.as_str())))
            .await
            .unwrap();
        expected.extend(keys);
    }
    wait_until_sealed(&cluster);

    let mut feed = cluster.client(0).await.feed("once", Start::Oldest).await.unwrap();
    let mut seen = Vec::new();
    for count in [1, 700, 299, 1] {
        for _ in 0..count {
            seen.push(try_next(&mut feed).await.unwrap().unwrap());
        }
        feed = resume(&cluster.client(0).await, "once", &feed.cursor()).await.unwrap();
    }
    cluster.kill_all().unwrap();
    // One honest replica of each shard then goes down, and others must vouch in its place.
    let down = [replica(0, 3), replica(1, 3)];
    cluster.start(crate::common::BINARY).unwrap();
    wait_until_sealed(&cluster);
    cluster.kill_together(&down).unwrap();
    seen.extend(drain(&mut feed).await);

    assert!(seen.iter().all(|it| *it.record.as_ref().unwrap().1 == *it.key.as_str().as_bytes()));
    let mut keys: Vec<String> = seen.iter().map(|change| change.key.to_string()).collect();
    keys.sort();
    assert!(keys.iter().eq(&expected), "{} changes for {} keys", keys.len(), expected.len());
}

#[tokio::test]
async fn a_cursor_from_before_the_retention_period_is_told_so() {
    let timing = Timing { epoch_ms: 100, retention_epochs: 16, ..Timing::default() };
    let plan = Plan { timing, ..Plan::default() }.with_liars(|_| "stale".into());
    let cluster = TestCluster::start(&plan);
    let honest: Vec<_> = replica(0, 0).peers().collect();
    let pruned = |(name, count): &(String, u64)| name == "history_pruned" && *count > 0;
    cluster.wait_for(&honest, |health| health.events.iter().any(pruned)).unwrap();

    let client = cluster.client(0).await;
    let mut feed = client.feed("claim", Start::Since(Timestamp(0))).await.unwrap();
    assert_eq!(try_next(&mut feed).await, Err(Error::CursorExpired));
}
