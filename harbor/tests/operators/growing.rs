//! Adding shards under load, beside liars, for clients and replicas that have only the founding charter.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledgerline_client::{
    Client, Error, Feed, Listing, Options, Outcome, Start, Transaction, Verdict,
};
use ledgerline_cluster::LiarSeat;
use ledgerline_protocol::{Key, ShardId, ShardTerms, TableTerms, Verifier};
use tokio::task::JoinHandle;

use crate::common::changes::{commit, until_in_force};
use crate::common::load::{Failure, Load};
use crate::common::{PATIENCE, TestCluster, ledgerline, patiently, printed_by, replica};
use crate::exchange::{Exchange, harbor_plan, save, submit};

const STAYS: &str = r#"
[[tables]]
pattern = "stay/{region}/{ward}/{patient}"
kind = "record"
region = "region"
group = ["patient"]
read = ["anyone"]
write = ["anyone"]
indexes = { by_ward = "{ward}" }
"#;

fn start() -> TestCluster {
    let mut plan = harbor_plan(1, 8).with_liars(|_| "restless".into());
    plan.tables.extend(TableTerms::from_toml(STAYS).unwrap());
    TestCluster::start(&plan)
}

fn ward() -> Listing {
    Listing::new("stay.by_ward", ["a"])
}

/// Two members each list the ward, and admit a patient to the newest region, under the next number. A listing that
/// missed or repeated a row would give a number out twice, or skip one.
struct Admissions {
    stop: Arc<AtomicBool>,
    members: Vec<JoinHandle<Vec<(usize, Key)>>>,
}

impl Admissions {
    async fn start(cluster: &TestCluster) -> Admissions {
        let (stop, mut members) = (Arc::<AtomicBool>::default(), Vec::new());
        for member in [6, 7] {
            let (client, stop) = (cluster.client(member).await, stop.clone());
            members.push(tokio::spawn(async move {
                let mut admitted = Vec::new();
                while !stop.load(Ordering::Relaxed) {
                    let options = Options { timeout: PATIENCE, ..Options::default() };
                    admitted.push(client.transact_with(options, admit).await.unwrap().value);
                    tokio::time::sleep(client.charter().timing().grace()).await;
                }
                admitted
            }));
        }
        Admissions { stop, members }
    }

    async fn end(self) -> BTreeSet<Key> {
        self.stop.store(true, Ordering::Relaxed);
        let mut admitted = futures::future::try_join_all(self.members).await.unwrap().concat();
        admitted.sort();
        assert!(admitted.iter().map(|it| it.0).eq(0..admitted.len()), "{admitted:?}");
        admitted.into_iter().map(|(_, key)| key).collect()
    }
}

/// Writers of one key each, so that a split leaves some of them alone.
struct Bystanders {
    stop: Arc<AtomicBool>,
    writers: Vec<JoinHandle<Vec<Failure>>>,
}

impl Bystanders {
    fn keys() -> impl Iterator<Item = Key> {
        (0..8).map(|group| format!("rec/r0/bystander{group}/k").into())
    }

    fn start(client: Client) -> Bystanders {
        let stop = Arc::<AtomicBool>::default();
        let writers =
            Self::keys().map(|key| tokio::spawn(Self::write(client.clone(), key, stop.clone())));
        Bystanders { writers: writers.collect(), stop }
    }

    async fn write(client: Client, key: Key, stop: Arc<AtomicBool>) -> Vec<Failure> {
        let (key, mut failures) = (&key, Vec::new());
        let update = |it: Transaction| async move { it.get(key).await.map(|_| it.put(key, "")) };
        while !stop.load(Ordering::Relaxed) {
            let called_at = client.now();
            if let Err(error) = client.transact(update).await {
                failures.push(Failure { keys: vec![key.clone()], called_at, error });
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        failures
    }

    async fn end(self) -> Vec<Failure> {
        self.stop.store(true, Ordering::Relaxed);
        futures::future::try_join_all(self.writers).await.unwrap().concat()
    }
}

async fn admit(transaction: Transaction) -> Result<(usize, Key), Error> {
    let (client, number) =
        (transaction.client(), transaction.list(&ward(), usize::MAX).await?.len());
    let settled = client.now() - client.charter().timing().horizon();
    let region = client.charter().at(settled).regions().last().unwrap();
    let key = Key::from(format!("stay/{region}/a/{}-{number}", client.name()));
    transaction.create(key.clone(), "");
    Ok((number, key))
}

async fn rest_of(feed: &mut Feed, client: &Client) -> Vec<Key> {
    feed.reach(patiently(|| client.snapshot()).await.unwrap().epoch());
    let mut keys = Vec::new();
    while let Some(change) = feed.try_next().await.unwrap() {
        keys.push(change.key);
    }
    keys
}

/// How many claims a run of the hospital's mirror wrote.
fn mirrored(cluster: &TestCluster) -> u64 {
    let [database, charter] =
        [cluster.dir().join("m2.db"), cluster.charter_path()].map(|it| it.display().to_string());
    let line =
        ["mirror", &database, "--charter", &charter, "--as=m2", "--once", "--json", "--timeout=2m"];
    let told: serde_json::Value = serde_json::from_str(&printed_by(&ledgerline(line))).unwrap();
    told["records"].as_u64().unwrap()
}

async fn bill(exchange: &Exchange, region: &str, numbers: std::ops::Range<u64>) {
    for number in numbers {
        let claim = exchange.claim(region, &format!("p{number}"), number);
        exchange.cover(&claim.coverage(), true, 0).await;
        save(&exchange.hospital, submit(&claim)).await.unwrap();
    }
}

/// Adds shard 1, in this `region`. In the founding one it is a child.
async fn grow_under_load(region: &str) {
    let mut cluster = start();
    let (exchange, client, idle) =
        (Exchange::open(&cluster).await, cluster.client(5).await, cluster.client(5).await);
    let (load, admissions) = (Load::start(&cluster, 200).await, Admissions::start(&cluster).await);
    let bystanders = Bystanders::start(cluster.client(4).await);
    let mut feed = client.feed("stay", Start::Oldest).await.unwrap();
    let put = |it: Transaction| {
        it.put("rec/r0/g/k", "old");
        std::future::ready(Ok::<_, Error>(()))
    };
    let old = patiently(|| client.transact(put)).await.unwrap().commit.unwrap();
    bill(&exchange, "r0", 0..8).await;
    assert_eq!(mirrored(&cluster), 8);
    let (early, cursor) = (rest_of(&mut feed, &client).await, feed.cursor());

    let shard = ShardTerms { region: region.into(), ..cluster.next_shard(ShardId(0)).unwrap() };
    let chain = commit(&cluster, |terms| match region {
        "r0" => terms.add_child(ShardId(0), shard.clone()),
        _ => terms.add_shard(shard.clone()),
    })
    .await;
    cluster
        .grow(chain.clone(), Some(LiarSeat { replica: replica(1, 0), kind: "restless".into() }))
        .unwrap();
    patiently(|| client.snapshot()).await.unwrap();
    until_in_force(&chain).await;
    bill(&exchange, region, 8..20).await;
    assert_eq!(mirrored(&cluster), 12);
    cluster.restart(replica(1, 3)).unwrap();
    cluster.wait_ready().unwrap();
    load.wait_for_more(50);
    let moves = |key: &Key| chain.locate(key).unwrap().shard != ShardId(0);
    assert!(!Bystanders::keys().all(|key| moves(&key)));
    let is_in_force = |time| chain.at(time).version() == chain.version();
    for failure in [load.failures(), bystanders.end().await].concat() {
        let (called_at, timeout) = (failure.called_at, Options::default().timeout);
        let is_in_pause =
            is_in_force(called_at + timeout) && !is_in_force(called_at - Duration::from_secs(10));
        assert!(
            failure.keys.iter().any(moves) && is_in_pause,
            "only keys that move may pause: {failure:?}"
        );
        assert!(!matches!(failure.error, Error::Unknown { .. }), "{failure:?}");
    }

    let admitted = Vec::from_iter(admissions.end().await);
    load.audit(&cluster).await.assert_held_by(&cluster, replica(1, 3));
    assert!(admitted.iter().any(|key| chain.locate(key).unwrap().shard == ShardId(1)));
    let mut resumed = idle.feed("stay", Start::After(cursor)).await.unwrap();
    for feed in [&mut feed, &mut resumed] {
        let mut fed = [early.clone(), rest_of(feed, &client).await].concat();
        fed.sort();
        assert_eq!(fed, admitted);
    }
    let snapshot = patiently(|| client.snapshot()).await.unwrap();
    let listed = snapshot.list(&ward(), usize::MAX).await.unwrap();
    assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.key)), admitted);

    let receipt = client.receipt(&old.submission.header).await;
    assert!(matches!(receipt, Ok(Outcome::Committed(_))), "{receipt:?}");
    old.proof.into_inner().verify(&mut Verifier::new(chain.clone(), [0; 32])).unwrap();
    for shard in chain.shards() {
        let audit = patiently(|| client.audit(shard)).await.unwrap();
        assert!(audit.replicas[1..].iter().all(|(_, it)| *it == Verdict::Sound), "{audit:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_region_opens_under_load_and_listings_feeds_and_mirrors_follow() {
    grow_under_load("r1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_splits_under_load_and_listings_feeds_and_mirrors_follow() {
    grow_under_load("r0").await;
}
