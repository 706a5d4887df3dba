//! What a member is told when its rights change, or its cache or its charter is out of date.

use std::collections::BTreeMap;

use ledgerline_client::{Start, Violation};
use ledgerline_protocol::{MemberId, Terms, limits};

use super::*;
use crate::common::changes::{amend, commit_ahead};
use crate::common::patiently;

const MEMOS: &str = r#"
[[tables]]
pattern = "memo/{member}/{id}"
kind = "record"
group = ["member"]
read = ["insurer {member}"]
write = ["insurer"]
look_up = ["insurer"]
indexes = { by_time = "{member}/{time}" }
"#;

/// No tool accepts this now, but a charter that is in force may have it.
pub const BLIND_PURSES: &str = r#"
[[tables]]
pattern = "purse/{member}"
kind = "zero-sum"
group = ["member"]
read = ["{member}"]
write = ["{member}", "insurer"]
credit = { m1 = 1000000 }
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_is_suspended_has_its_repeats_known_and_misses_no_change() {
    let cluster = TestCluster::start(&with_tables(1, MEMOS));
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    let keyed = |key| Options { timeout: PATIENCE, ..Options::idempotent(key) };
    let note = async |key| write(&client, keyed(key), |it| it.put("memo/m0/1", "x")).await;
    let role = |role: &'static str| move |terms: &mut Terms| terms.members[0].role = role.into();
    note("first").await.unwrap();
    let mut feed = client.feed("memo/m0/2", Start::Oldest).await.unwrap();
    let mut next = async || {
        let lasting = |it: &Result<_, _>| !matches!(it, Ok(None) | Err(Error::Unavailable(_)));
        until("the feed answers", async || Some(feed.try_next().await).filter(lasting)).await
    };

    amend(&cluster, role("suspended")).await;
    assert!(matches!(note("first").await, Err(Error::AlreadySaved { .. })));
    assert!(matches!(note("second").await, Err(Error::Denied(_))));
    put(&other, "memo/m0/2", "meanwhile").await;
    cluster.wait_until_sealed();
    assert_eq!(next().await, Err(Violation::MayNotRead.into()));

    amend(&cluster, role("insurer")).await;
    assert_eq!(next().await.unwrap().unwrap().key.as_str(), "memo/m0/2");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_denial_rests_on_a_cached_record_that_has_been_replaced() {
    let cluster = start(1);
    let (worker, other) = (cluster.client(0).await, cluster.client(0).await);
    let work = |transaction: Transaction| async move {
        for group in 0..number(&transaction, "rec/r0/g/groups").await? {
            transaction
                .scan(ledgerline_client::KeyRange::prefix(format!("rec/r0/{group}/")), 1)
                .await?;
        }
        transaction.put("rec/r0/g/done", "yes");
        Ok(())
    };
    put(&worker, "rec/r0/g/groups", &(limits::PART_SCANS + 1).to_string()).await;
    put(&other, "rec/r0/g/groups", "3").await;
    run(&worker, work).await.unwrap();
    put(&worker, "rec/r0/g/groups", &(limits::PART_SCANS + 1).to_string()).await;
    assert_eq!(run(&worker, work).await.unwrap_err(), Violation::TooLarge.into());
}

#[tokio::test(flavor = "multi_thread")]
async fn one_who_may_debit_and_not_read_can_debit_and_is_not_shown_the_balance() {
    let cluster = start(1);
    amend(&cluster, |it| it.tables.extend(TableTerms::from_toml(BLIND_PURSES).unwrap())).await;
    let (bank, rich, owner) =
        (cluster.client(0).await, cluster.client(1).await, cluster.client(2).await);
    let take = async |by: &Client, amount: i64, from: &str, to: &str| {
        let transfer = |it: &Transaction| {
            it.add(format!("purse/{from}"), -amount);
            it.add(format!("purse/{to}"), amount);
        };
        write(by, patient(), transfer).await.unwrap();
    };
    take(&rich, 77_777, "m1", "m2").await;
    take(&owner, 3_000, "m2", "m1").await;
    let round = patiently(|| bank.get("purse.round/m2")).await.unwrap();
    assert_eq!(text(round).unwrap(), "debited=3000 headroom=10000 limit=0");
    for _ in 0..3 {
        take(&bank, 20_000, "m2", "m0").await;
    }
    assert_eq!(patiently(|| owner.counter("purse/m2")).await, Ok(14_777));
    let overdraft = |it: &Transaction| {
        it.add("purse/m2", -20_000);
        it.add("purse/m0", 20_000);
    };
    assert!(matches!(write(&bank, patient(), overdraft).await, Err(Error::Denied(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_has_not_begun_has_lost_no_quorum() {
    let mut cluster = start(1);
    let parent = ledgerline_client::ShardId(0);
    let child = cluster.next_shard(parent).unwrap();
    let chain = commit_ahead(&cluster, 10_000, |it| it.add_child(parent, child.clone())).await;
    let client = Client::connect(chain, cluster.member_key(MemberId(0))).await.unwrap();
    let shards = client.status(Duration::from_secs(1)).await.shards;
    assert!(shards[0].has_begun && !shards[1].has_begun && shards[1].has_quorum());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_waits_for_a_table_that_comes_with_a_region() {
    let mut cluster = start(1);
    let mut shard = cluster.next_shard(ledgerline_client::ShardId(0)).unwrap();
    shard.region = "r9".into();
    let chain = commit_ahead(&cluster, 10_000, |terms| {
        terms.add_shard(shard.clone());
        crate::common::changes::add_findings(terms);
    });
    let client = Client::connect(chain.await, cluster.member_key(MemberId(0))).await.unwrap();
    cluster.wait_until_sealed();
    let mut feed = client.feed("finding", Start::Oldest).await.unwrap();
    let lasting = |it: &Result<_, _>| !matches!(it, Err(Error::Unavailable(_)));
    assert_eq!(
        until("it answers", async || Some(feed.try_next().await).filter(lasting)).await,
        Ok(None)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_says_so_if_it_has_passed_changes_that_its_member_may_read_again() {
    resume_after_a_suspension(with_shared_memos(None)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_of_level_1() {
    resume_after_a_suspension(with_shared_memos(Some(ledgerline_protocol::Level::FIRST))).await;
}

fn with_shared_memos(level: Option<ledgerline_protocol::Level>) -> TestCluster {
    let tables = MEMOS
        .replace(r#"["insurer {member}"]"#, r#"["{member}", "insurer"]"#)
        .replace("look_up", "# ");
    let newest = ledgerline_protocol::Levels::BUILT.newest;
    TestCluster::at_level(&with_tables(1, &tables), level.unwrap_or(newest))
}

async fn next_key(feed: &mut ledgerline_client::Feed) -> Result<String, Error> {
    let lasting = |it: &Result<_, _>| !matches!(it, Err(Error::Unavailable(_)));
    Ok(until("it answers", async || feed.try_next().await.transpose().filter(lasting))
        .await?
        .key
        .to_string())
}

async fn resume_after_a_suspension(cluster: TestCluster) {
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    let resume = async |prefix, start: &mut Start, written: ledgerline_client::Timestamp| {
        let (mut feed, mut told) = (client.feed(prefix, start.clone()).await?, Vec::new());
        feed.stop_after(cluster.charter().epoch_of(written));
        let lasting = |it: &Result<_, _>| !matches!(it, Err(Error::Unavailable(_)));
        while let Some(change) =
            until("it answers", async || Some(feed.try_next().await).filter(lasting)).await?
        {
            told.push(change.key.to_string());
        }
        *start = Start::After(feed.cursor().to_string().parse()?);
        Ok::<_, Error>(told)
    };
    let [mut whole, mut own, mut idle] = [(); 3].map(|()| Start::Oldest);

    amend(&cluster, |terms| terms.members[0].role = "suspended".into()).await;
    put(&other, "memo/m0/1", "x").await;
    let written = put(&other, "memo/m1/1", "x").await.at;
    assert_eq!(resume("memo", &mut whole, written).await.unwrap(), ["memo/m0/1"]);
    assert_eq!(resume("memo/m0", &mut own, written).await.unwrap(), ["memo/m0/1"]);

    amend(&cluster, |terms| terms.members[0].role = "insurer".into()).await;
    let written = put(&other, "memo/m0/2", "x").await.at;
    let missed = Error::Expired(ledgerline_client::Expiry::Rights);
    assert_eq!(resume("memo", &mut whole, written).await, Err(missed));
    assert_eq!(resume("memo/m0", &mut own, written).await.unwrap(), ["memo/m0/2"]);
    let all = resume("memo", &mut idle, written).await.unwrap();
    assert_eq!(all, ["memo/m0/1", "memo/m1/1", "memo/m0/2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_of_level_1_that_keeps_running() {
    let cluster = with_shared_memos(Some(ledgerline_protocol::Level::FIRST));
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    let mut feed = client.feed("memo", Start::Oldest).await.unwrap();
    amend(&cluster, |terms| terms.members[0].role = "suspended".into()).await;
    put(&other, "memo/m1/1", "x").await;
    put(&other, "memo/m0/1", "x").await;
    assert_eq!(next_key(&mut feed).await.unwrap(), "memo/m0/1");
    amend(&cluster, |terms| terms.members[0].role = "insurer".into()).await;
    put(&other, "memo/m1/2", "x").await;
    assert_eq!(next_key(&mut feed).await, Err(Error::Expired(ledgerline_client::Expiry::Rights)));
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_cursor_of_level_1_that_was_kept_while_it_was_catching_up() {
    let cluster = with_shared_memos(Some(ledgerline_protocol::Level::FIRST));
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    for key in ["memo/m1/1", "memo/m0/1", "memo/m0/2"] {
        put(&other, key, "x").await;
        cluster.wait_until_sealed();
    }
    amend(&cluster, |terms| terms.members[0].role = "suspended".into()).await;
    let mut feed = client.feed("memo", Start::Oldest).await.unwrap();
    assert_eq!(next_key(&mut feed).await.unwrap(), "memo/m0/1");
    amend(&cluster, |terms| terms.members[0].role = "insurer".into()).await;
    let kept = Start::After(feed.cursor().to_string().parse().unwrap());
    let next = next_key(&mut client.feed("memo", kept).await.unwrap()).await;
    assert_ne!(next.as_deref(), Ok("memo/m0/2"), "bug 296: it has passed memo/m1/1 in silence");
    assert_eq!(next, Err(Error::Expired(ledgerline_client::Expiry::Rights)));
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_in_the_form_that_level_1_had() {
    let cluster = with_shared_memos(Some(ledgerline_protocol::Level::FIRST));
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    amend(&cluster, |terms| terms.members[0].role = "suspended".into()).await;
    cluster.wait_until_sealed();
    put(&other, "memo/m1/1", "x").await;
    put(&other, "memo/m0/1", "x").await;
    let mut feed = client.feed("memo", Start::Oldest).await.unwrap();
    assert_eq!(next_key(&mut feed).await.unwrap(), "memo/m0/1");

    type Body = ([u8; 8], BTreeMap<ledgerline_client::ShardId, ledgerline_protocol::Place>);
    let bytes = hex::decode(feed.cursor().to_string()).unwrap();
    let body: Body = borsh::BorshDeserialize::deserialize(&mut &bytes[8..]).unwrap();
    let body = ledgerline_protocol::encode(&body);
    let check = ledgerline_protocol::Hasher::new("cursor").with(&body[..]).finish();
    let kept = Start::After(hex::encode([&check.0[..8], &body].concat()).parse().unwrap());

    amend(&cluster, |terms| terms.members[0].role = "insurer".into()).await;
    put(&other, "memo/m1/2", "x").await;
    let next = next_key(&mut client.feed("memo", kept).await.unwrap()).await;
    assert_eq!(next, Err(Error::Expired(ledgerline_client::Expiry::Rights)));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_did_not_move_meanwhile_can_be_kept_anywhere_within_a_past_suspension() {
    let cluster = with_shared_memos(Some(ledgerline_protocol::Level::FIRST));
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    let keys = ["memo/m1/1", "memo/m1/2", "memo/m1/3"];
    amend(&cluster, |terms| terms.members[0].role = "suspended".into()).await;
    for key in keys {
        cluster.wait_until_sealed();
        put(&other, key, "x").await;
    }
    amend(&cluster, |terms| terms.members[0].role = "insurer".into()).await;
    let mut start = Start::Oldest;
    for key in keys {
        let mut feed = client.feed("memo", start).await.unwrap();
        assert_eq!(next_key(&mut feed).await.as_deref(), Ok(key));
        start = Start::After(feed.cursor().to_string().parse().unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_changes_after_a_snapshot_are_refused_if_some_of_what_it_showed_is_now_hidden() {
    let cluster = with_shared_memos(None);
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    let first = patiently(|| client.snapshot_of_all()).await.unwrap().epoch();
    put(&other, "memo/m0/1", "x").await;
    put(&other, "memo/m1/1", "x").await;
    amend(&cluster, |terms| terms.members[0].role = "suspended".into()).await;
    let last = patiently(|| client.snapshot_of_all()).await.unwrap();
    let count = async |prefix, epoch| {
        patiently(|| last.changes_after(prefix, epoch, 9)).await.map(|it| it.unwrap().len())
    };
    assert_eq!(count("memo", first).await, Err(Error::Expired(ledgerline_client::Expiry::Grants)));
    assert_eq!(count("memo/m0", first).await, Ok(1));
    assert_eq!(count("memo", last.epoch()).await, Ok(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_is_cut_off_denies_only_what_no_amendment_could_allow() {
    let mut cluster = TestCluster::start(&with_tables(1, MEMOS));
    let client = &cluster.client(7).await;
    let forbidden = |it: &Transaction| it.put("memo/m7/1", "");
    assert_eq!(
        write(client, patient(), forbidden).await.err(),
        Some(Violation::MayNotWrite.into())
    );
    let snapshot = patiently(|| client.snapshot()).await.unwrap();
    cluster.kill_all().unwrap();

    let listing = &ledgerline_client::Listing::new("memo.new", ["m7"]);
    let list = |it: Transaction| async move { it.list(listing, 1).await };
    let errors = tokio::join!(
        async { write(client, Options::default(), forbidden).await.err() },
        async { write(client, Options::default(), |it| it.put("new/1", "")).await.err() },
        async { client.get("new/1").await.err() },
        async { client.transact(list).await.err() },
        async { client.feed("new", Start::Oldest).await.err() },
        async { client.table("new").await.err() },
        async { snapshot.get("new/1").await.err() },
        async { snapshot.table("new").await.err() },
        async { snapshot.changes_after("new", snapshot.epoch(), 1).await.err() },
    );
    for (call, error) in <[_; 9]>::from(errors).into_iter().enumerate() {
        assert!(matches!(error, Some(Error::Unavailable(_))), "call {call}: {error:?}");
    }
    assert_eq!(client.counter("memo/m7/1").await, Err(Violation::WrongKind.into()));
}
