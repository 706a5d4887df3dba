//! Where a feed begins, and what it says while it waits.

use futures::FutureExt;
use ledgerline_client::{Entry, KeyRange, Start, Write};
use ledgerline_protocol::Draft;

use super::*;
use crate::common::changes::now;

#[tokio::test]
async fn a_feed_from_now_yields_what_is_saved_after_it_was_opened() {
    let cluster = TestCluster::start(&Plan::default());
    let (reader, writer) = (cluster.client(0).await, cluster.client(1).await);
    writer.warm_up().await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    let mut feed = reader.feed("once/r0/g", Start::Now).await.unwrap();

    // A hostile member picks its timestamp, and so does one whose clock is behind.
    let mut draft = Draft::default();
    draft.read("once/r0/g/backdated".into(), &Entry::Absent);
    draft.writes.insert("once/r0/g/backdated".into(), Write::Put("".into()));
    let ts = now() - Duration::from_millis(1_400);
    let submission = draft.build(cluster.charter(), writer.member(), ts, [7; 32]).unwrap();
    writer.submit(submission).await.unwrap();
    write(&writer, patient(), |it| it.create("once/r0/g/last", "")).await.unwrap();

    let first = feed.next().await.unwrap();
    assert_eq!(first.key.as_str(), "once/r0/g/backdated");
}

#[tokio::test]
async fn a_feed_from_now_begins_with_the_oldest_epoch_that_slow_links_can_hold_open() {
    let cluster = start(1);
    let (client, timing) = (cluster.client(0).await, cluster.charter().timing());
    let cursor = async |start: Start| {
        crate::common::patiently(|| client.feed("rec", start.clone())).await.unwrap().cursor()
    };
    // Nothing is before the first epoch.
    tokio::time::sleep(timing.open_at_most()).await;
    let found = cursor(Start::Now).await;
    let mut oldest_open = now() - timing.open_at_most();
    while cursor(Start::Since(oldest_open)).await != found {
        assert!(cluster.charter().epoch_of(oldest_open).0 > 1, "it begins later");
        oldest_open = oldest_open - timing.epoch();
    }
}

#[tokio::test]
async fn a_new_feed_and_then_a_snapshot_miss_nothing_between_them() {
    let cluster = TestCluster::start(&Plan::default());
    let client = cluster.client(0).await;
    cluster.wait_until_sealed();
    write(&client, patient(), |it| it.create("once/r0/g/before", "")).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1_300)).await;

    let mut feed = client.feed("once/r0/g", Start::Now).await.unwrap();
    let snapshot = client.snapshot().await.unwrap();
    let there = snapshot.scan(KeyRange::prefix("once/r0/g/"), 10).await.unwrap();
    let mut known = Vec::from_iter(there.into_iter().map(|(key, _)| key.to_string()));
    write(&client, patient(), |it| it.create("once/r0/g/last", "")).await.unwrap();
    while known.last().is_none_or(|key| key != "once/r0/g/last") {
        known.push(feed.next().await.unwrap().key.to_string());
    }
    assert!(known.contains(&"once/r0/g/before".to_owned()), "{known:?}");
}

#[tokio::test]
async fn a_feed_since_a_snapshot_takes_up_exactly_where_that_ends() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let saved = put(&client, "rec/r0/g/1", "").await;
    let covers_it = async || client.snapshot().await.ok().filter(|it| it.as_of() > saved.at);
    let snapshot = until("it is sealed", covers_it).await;
    put(&client, "rec/r0/g/2", "").await;
    let mut feed = client.feed("rec/r0/g", Start::Since(snapshot.as_of())).await.unwrap();
    assert_eq!(feed.next().await.unwrap().key.as_str(), "rec/r0/g/2");
}

/// The replicas have yet to seal it, as those that answer a second search for a seal may have.
#[tokio::test]
async fn a_feed_does_not_call_itself_caught_up_before_an_epoch_that_it_is_to_reach() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let mut feed = client.feed("rec/r0/g", Start::Oldest).await.unwrap();
    feed.reach(cluster.charter().epoch_of(put(&client, "rec/r0/g/1", "").await.at));
    let change = until("it is answered", async || feed.try_next().await.ok()).await;
    assert_eq!(change.unwrap().key.as_str(), "rec/r0/g/1");
}

#[tokio::test]
async fn a_feed_whose_caller_was_busy_does_not_say_that_seals_have_stopped() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let mut feeds = Vec::new();
    // One of them may find a new seal.
    for _ in 0..2 {
        let mut feed = client.feed("rec/r0/g", Start::Oldest).await.unwrap();
        until("it has caught up", async || feed.try_next().await.ok()).await;
        assert_eq!(feed.try_next().now_or_never(), None, "it has asked for the newest seal");
        feeds.push(feed);
    }
    tokio::time::sleep(Duration::from_secs(9)).await;
    put(&client, "rec/r0/g/1", "").await;
    for mut feed in feeds {
        assert_eq!(feed.next().await.map(|change| change.key), Ok("rec/r0/g/1".into()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_with_an_end_reaches_it_although_there_is_always_more() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let last = cluster.charter().epoch_of(put(&client, "rec/r0/g/0", "x").await.at);
    let mut feed = client.feed("rec", ledgerline_client::Start::Oldest).await.unwrap();
    feed.stop_after(last);
    for expected in [Some("rec/r0/g/0"), None] {
        cluster.wait_until_sealed();
        let next = until("the feed answers", async || feed.try_next().await.ok()).await;
        assert_eq!(next.as_ref().map(|change| change.key.as_str()), expected);
        put(&client, "rec/r0/g/later", "x").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_with_an_end_waits_for_a_child_that_has_part_of_its_history() {
    let (mut cluster, parent) = (start(1), ledgerline_client::ShardId(0));
    let client = cluster.client(0).await;
    let each = |it: &Transaction| (0..20).for_each(|group| it.put(format!("rec/r0/{group}/x"), ""));
    let last = cluster.charter().epoch_of(write(&client, patient(), each).await.unwrap().at);
    let mut feed = client.feed("rec", ledgerline_client::Start::Oldest).await.unwrap();
    feed.stop_after(last);
    let child = cluster.next_shard(parent).unwrap();
    let chain =
        crate::common::changes::commit(&cluster, |it| it.add_child(parent, child.clone())).await;
    let born = chain.first_epoch(ledgerline_client::ShardId(1));
    until("the parent has split", async || client.expect_sealed(parent, born).await.ok()).await;
    feed.reach(born);

    let mut told = 0;
    while let Ok(change) = feed.try_next().await {
        assert!(change.is_some(), "it ended after {told} changes");
        told += 1;
    }
    cluster.grow(chain, None).unwrap();
    while until("the feed answers", async || feed.try_next().await.ok()).await.is_some() {
        told += 1;
    }
    assert_eq!(told, 20);
}
