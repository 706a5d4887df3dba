//! The change feed, on real replicas of which one in each shard lies.

use std::collections::BTreeSet;

use ledgerline_client::{Error, Start, Timestamp};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{Timing, limits};

use crate::common::feeds::{drain, resume, try_next, wait_until_sealed};
use crate::common::unchecked::write;
use crate::common::{TestCluster, replica};

fn plan_with_liars() -> Plan {
    let kinds = ["forge", "stale"];
    Plan::new(2, 8).with_liars(|shard| kinds[usize::from(shard.0)].into())
}

#[tokio::test]
async fn a_cursor_resumes_within_a_page_after_every_replica_has_restarted() {
    let mut cluster = TestCluster::start(&plan_with_liars());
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
    let mut feed = client.feed("rec", Start::Since(Timestamp(0))).await.unwrap();
    assert_eq!(try_next(&mut feed).await, Err(Error::CursorExpired));
}
