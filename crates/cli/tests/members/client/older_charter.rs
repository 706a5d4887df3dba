//! A client that starts from a charter file which a later change has left behind.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use ledgerline_client::{Listing, Outage, Start};
use ledgerline_protocol::{
    Answer, Charter, Entry, Finding, Health, MemberId, Message, Reply, Request, SecretKey, ShardId,
    ShardTerms, Stamp, Timestamp,
};
use ledgerline_transport::{Endpoint, Event};

use super::*;
use crate::common::changes::{add_findings, amend, commit, until_in_force};
use crate::common::{eventually, ledgerline, patiently, replica};

/// Whoever holds a replica's key and its address, and says what it likes to clients.
pub struct Impostor(Arc<AtomicBool>, Option<JoinHandle<()>>);

impl Impostor {
    pub fn start(
        charter: &Arc<Charter>,
        key: &SecretKey,
        address: &str,
        reply: impl Fn(Request) -> Option<Reply> + Send + 'static,
    ) -> Impostor {
        let mut endpoint = Endpoint::new(charter.clone(), key).unwrap();
        endpoint.listen(address).unwrap();
        let is_over = Arc::new(AtomicBool::new(false));
        let stop = is_over.clone();
        let serve = move || {
            let mut events = Vec::new();
            while !stop.load(Ordering::Relaxed) {
                endpoint.poll(Some(Duration::from_millis(10)), &mut events).unwrap();
                for event in events.drain(..) {
                    if let Event::Message(from, Message::Request(request)) = event
                        && let Some(reply) = reply(request)
                    {
                        endpoint.send(from, &Message::Reply(reply));
                    }
                }
                endpoint.flush();
            }
        };
        Impostor(is_over, Some(std::thread::spawn(serve)))
    }
}

impl Drop for Impostor {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
        let _ = self.1.take().map(JoinHandle::join);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_with_the_founding_charter_is_not_denied_what_a_later_one_allows() {
    let cluster = TestCluster::start(&Plan::default());
    let chain = amend(&cluster, add_findings).await;
    let informed = Client::connect(chain, cluster.member_key(MemberId(1))).await.unwrap();
    write(&informed, patient(), |it| it.put("finding/1", "value")).await.unwrap();

    // As after a restart of an application, or at each command of the shell.
    let restarted = cluster.client(0).await;
    let mut answers = Vec::new();
    for _ in 0..3 {
        answers.push(patiently(|| restarted.get("finding/1")).await);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let charter = cluster.charter_path().display().to_string();
    let shell = ledgerline(["get", "finding/1", "--charter", &charter]);
    let shell =
        (shell.status.code(), String::from_utf8_lossy(&shell.stderr).lines().take(1).collect());
    assert_eq!((answers, shell), (vec![Ok(Some("value".into())); 3], (Some(0), String::new())));
}

const KEY: &str = "rec/r0/g/amount";

/// Gives a seat of shard 0 a new key, at a new address.
async fn replace(cluster: &mut TestCluster, seat: u64) {
    let (replaced, new_key) = (replica(0, seat), SecretKey::from_seed([seat as u8 + 1; 32]));
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let chain = amend(cluster, |terms| {
        let seat = &mut terms.shards[0].replicas[seat as usize];
        seat.rekey(&new_key);
        seat.address = address.clone();
    })
    .await;
    eventually("the retired replica stops", || cluster.pid(replaced).is_none());
    cluster.reseat(replaced, &new_key).unwrap();
    cluster.follow(chain);
    cluster.wait_until_sealed();
}

/// Forges the value that has this `stamp`, and answers a question about health with any that it is given.
fn forger(stamp: Stamp, health: Option<Health>) -> impl Fn(Request) -> Option<Reply> + Clone {
    move |request| match request {
        Request::Read { tag, .. } => {
            let answer = Answer::Entry(Entry::Record { stamp, value: "forged".into() });
            Some(Reply::Answer { tag, digest: answer.digest(), answer: Some(answer), quiet: None })
        }
        Request::Check { tag, round, .. } => {
            let (finding, newest) = (Finding::Clear, Timestamp::default());
            Some(Reply::Checked {
                tag,
                round,
                finding,
                newest,
                counters: Vec::new(),
                viewpoint: Default::default(),
            })
        }
        Request::Health { tag } => Some(Reply::Health { tag, health: health.clone()?.into() }),
        _ => None,
    }
}

/// At no time has the shard more than one faulty replica.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_replaced_cannot_help_a_later_liar_to_forge_a_value() {
    let mut cluster = TestCluster::start(&Plan::default());
    let founding = cluster.charter().clone();
    let saved = write(&cluster.client(0).await, patient(), |it| it.put(KEY, "true")).await.unwrap();
    let forge = forger(saved.expect_commit().proof.header.stamp(), None);
    let (replaced, liar) = (replica(0, 0), replica(0, 1));
    replace(&mut cluster, 0).await;

    // Later on another one goes bad, and the old operator starts its machine again.
    cluster.kill(liar).unwrap();
    let _impostors = [replaced, liar].map(|it| {
        let (key, address) = (cluster.replica_key(it), &founding.replica(it).address);
        Impostor::start(&founding, key, address, forge.clone())
    });

    // Each time, the member's file is the founding charter.
    let charter = cluster.charter_path().display().to_string();
    let mut printed = BTreeMap::<String, usize>::new();
    for _ in 0..150 {
        std::fs::write(&charter, founding.to_toml()).unwrap();
        let output = ledgerline(["get", KEY, "--charter", &charter]);
        *printed.entry(String::from_utf8(output.stdout).unwrap().trim().into()).or_default() += 1;
    }
    assert!(!printed.contains_key("forged") && printed.contains_key("true"), "{printed:?}");
}

/// So many seats of shard 0 have been replaced, and the next has gone bad. They all tell of the charter, and of
/// the time, as those were before. Returns the values that new clients then read, whose file may have been
/// in use meanwhile.
async fn read_beside_retired_keys(shards: u16, retired: u64, is_in_use: bool) -> BTreeSet<String> {
    let mut cluster = start(shards);
    let founding = cluster.charter().clone();
    let stamp =
        put(&cluster.client(0).await, KEY, "true").await.expect_commit().proof.header.stamp();
    cluster.wait_until_sealed();
    let forge = forger(stamp, cluster.health(replica(0, 0)).ok());
    let (file, key) = (cluster.dir().join("mine.toml"), cluster.member_key_path(MemberId(0)));
    std::fs::write(&file, founding.to_toml()).unwrap();
    for seat in 0..retired {
        replace(&mut cluster, seat).await;
        if is_in_use {
            let client = Client::open(&file, &key).await.unwrap();
            patiently(|| client.get(KEY)).await.unwrap();
        }
    }
    cluster.kill(replica(0, retired)).unwrap();
    let _impostors = Vec::from_iter((0..=retired).map(|seat| replica(0, seat)).map(|it| {
        let (key, address) = (cluster.replica_key(it), &founding.replica(it).address);
        Impostor::start(&founding, key, address, forge.clone())
    }));

    let mut values = BTreeSet::new();
    for _ in 0..20 {
        let client = Client::connect(
            ledgerline_client::read_charter(&file).unwrap().into(),
            cluster.member_key(MemberId(0)),
        )
        .await;
        let read = |transaction: Transaction| async move { transaction.get(KEY).await };
        // A draft is not checked, so it shows whom the client believes.
        values.extend(client.unwrap().draft(read).await.ok().and_then(|(value, _)| text(value)));
    }
    values
}

#[tokio::test(flavor = "multi_thread")]
async fn retired_keys_cannot_put_a_clients_clock_back_to_when_they_counted() {
    assert_eq!(read_beside_retired_keys(1, 2, false).await, ["true".into()].into());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "the other shard has to answer within 250 ms"]
async fn a_quorum_of_retired_keys_does_not_win_by_answering_before_another_shard() {
    assert_eq!(read_beside_retired_keys(2, 4, false).await, ["true".into()].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_was_in_use_names_no_retired_keys_to_deceive_the_next_client() {
    let values = read_beside_retired_keys(1, 5, true).await;
    assert_eq!(values, ["true".into()].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn whatever_a_client_does_first_it_does_by_the_newest_charter() {
    let cluster = start(1);
    amend(&cluster, add_findings).await;
    put(&cluster.client(0).await, "finding/1", "value").await;
    cluster.wait_until_sealed();
    let epoch = cluster.health(replica(0, 0)).unwrap().applied;

    let (cluster, value) = (&cluster, Ok(Some("value".into())));
    let snapshot = async || cluster.client(0).await.snapshot_at(epoch);
    assert_eq!(patiently(|| async { snapshot().await.get("finding/1").await }).await, value);
    let changes = || async { snapshot().await.changes_after("finding", epoch - 10, 9).await };
    assert_eq!(patiently(changes).await.unwrap().unwrap().len(), 1);
    let feed = || async { cluster.client(0).await.feed("finding", Start::Oldest).await };
    assert_eq!(patiently(feed).await.unwrap().next().await.unwrap().key.as_str(), "finding/1");
    let read = |transaction: Transaction| async move { transaction.get("finding/1").await };
    let drafted = patiently(|| async { cluster.client(0).await.draft(read).await }).await;
    assert_eq!(drafted.map(|(value, _)| value), value);
}

#[tokio::test]
async fn without_any_quorum_a_client_does_not_fall_back_on_its_file() {
    let mut cluster = start(1);
    cluster.kill_together(&[0, 1, 2].map(|seat| replica(0, seat))).unwrap();
    let (client, listing) = (cluster.client(0).await, Listing::new("finding.by_id", ["1"]));
    let snapshot = client.snapshot_at(ledgerline_client::Epoch(1));
    let errors = tokio::join!(
        async { client.get("rec/r0/g/x").await.err() },
        async { client.get("finding/1").await.err() },
        async { client.feed("finding", Start::Now).await.err() },
        async { snapshot.list(&listing, 1).await.err() },
    );
    assert_eq!(<[_; 4]>::from(errors), [(); 4].map(|()| Some(Outage::TimedOut.into())));
    let status = client.status(Duration::from_secs(5)).await;
    assert_eq!(status.replicas().filter(|it| it.health.is_some()).count(), 3);
}

#[tokio::test]
async fn a_feed_that_is_resumed_in_an_outage_waits_for_the_charter_and_loses_nothing() {
    let mut cluster = start(1);
    put(&cluster.client(0).await, "rec/r0/g/x", "").await;
    cluster.kill_all().unwrap();
    let mut feed = cluster.client(0).await.feed("rec", Start::Oldest).await.unwrap();
    assert_eq!(feed.next().await, Err(Outage::TimedOut.into()));
    cluster.replicas().into_iter().for_each(|replica| cluster.restart(replica).unwrap());
    let change = until("it is back", async || feed.next().await.ok()).await;
    assert_eq!(change.key.as_str(), "rec/r0/g/x");
}

#[tokio::test]
async fn so_does_a_feed_whose_cursor_names_a_shard_that_the_file_lacks() {
    let mut cluster = start(1);
    let file = cluster.charter().clone();
    let shard = ShardTerms { region: "r1".into(), ..cluster.next_shard(ShardId(0)).unwrap() };
    let chain = commit(&cluster, |terms| terms.add_shard(shard.clone())).await;
    cluster.grow(chain.clone(), None).unwrap();
    until_in_force(&chain).await;
    let (client, mut cursors) = (cluster.client(0).await, Vec::new());
    put(&client, "rec/r1/g/seen", "").await;
    // The file lacks the second one's region too.
    for prefix in ["rec", "rec/r1/"] {
        let mut feed = client.feed(prefix, Start::Oldest).await.unwrap();
        let change = until("it is sealed", async || feed.next().await.ok()).await;
        assert_eq!(change.key.as_str(), "rec/r1/g/seen");
        cursors.push((prefix, feed.cursor()));
    }
    put(&client, "rec/r1/g/unseen", "").await;
    cluster.kill_all().unwrap();

    let resume = async |(prefix, cursor): (&str, ledgerline_client::Cursor)| {
        let restarted = Client::connect(file.clone(), cluster.member_key(MemberId(0))).await;
        let (restarted, start) = (restarted.unwrap(), Start::After(cursor.clone()));
        let mut feed = restarted.feed(prefix, start.clone()).await.unwrap();
        assert_eq!(restarted.feed("once", start).await.err(), Some(Error::BadCursor));
        assert_eq!(feed.try_next().await, Err(Outage::TimedOut.into()));
        assert_eq!(feed.cursor(), cursor);
        feed
    };
    let feeds = futures::future::join_all(cursors.into_iter().map(resume)).await;
    cluster.replicas().into_iter().for_each(|replica| cluster.restart(replica).unwrap());
    for mut feed in feeds {
        let change = until("it is back", async || feed.next().await.ok()).await;
        assert_eq!(change.key.as_str(), "rec/r1/g/unseen");
        assert_eq!(until("it has caught up", async || feed.try_next().await.ok()).await, None);
    }
}

#[tokio::test]
async fn two_replicas_that_do_not_know_a_member_are_not_blamed_for_an_outage() {
    let (mut cluster, laggards) = (start(2), [0, 1].map(|seat| replica(1, seat)));
    cluster.kill_together(&Vec::from_iter(ShardId(0).replicas().chain(laggards))).unwrap();
    let mut terms = cluster.charter().terms().clone();
    terms.members[7].key = SecretKey::from_seed([7; 32]).public();
    let theirs = Arc::new(Charter::new(terms).unwrap());
    let _laggards = laggards.map(|it| {
        Impostor::start(&theirs, cluster.replica_key(it), &theirs.replica(it).address, |_| None)
    });
    let client = cluster.client(7).await;
    put(&client, "rec/r1/g/x", "saved").await;
    let error = client.get("rec/r0/g/x").await.unwrap_err();
    assert!(!matches!(error, Error::Unavailable(Outage::Rejected(_))), "{error}");
    cluster.kill_together(&[2, 3, 4, 5].map(|seat| replica(1, seat))).unwrap();
    let error = client.get("rec/r1/g/x").await.unwrap_err();
    assert!(!matches!(error, Error::Unavailable(Outage::Rejected(_))), "{error}");
}
