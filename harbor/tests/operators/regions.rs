//! No key or value of a regional table reaches a replica of another region.
//!
//! The replicas run in this process, each with a tap behind its TLS that searches every message.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::{fs, panic};

use ledgerline_client::{Client, Error, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_harbor::{Coordinate, CoverageId, Submit};
use ledgerline_protocol::{
    Address, Decision, Key, KeyRange, Message, ReplicaId, ShardId, Submission, Timestamp, encode,
};
use ledgerline_server::{Config, Intercept};
use ledgerline_storage::VoteLog;

use crate::common::direct::Direct;
use crate::common::{TestCluster, eventually, files_in, patiently};
use crate::exchange::{Exchange, adjudicate, harbor_plan, pay, save, submit, write};

/// Shard `n` is alone in region `n`. All of its keys hold the first marker, its values the second.
const MARKERS: [[&str; 2]; 2] = [
    ["patient-of-the-north", "diagnosis-in-the-north"],
    ["patient-of-the-south", "diagnosis-in-the-south"],
];

type Markers = BTreeSet<&'static str>;

fn markers_in(bytes: &[u8]) -> Markers {
    // Markers are ASCII, which a lossy conversion leaves alone.
    let text = String::from_utf8_lossy(bytes);
    MARKERS.into_iter().flatten().filter(|marker| text.contains(marker)).collect()
}

fn markers_on_disk(cluster: &TestCluster, replica: ReplicaId, folder: &str) -> Markers {
    let files = files_in(&cluster.data_dir(replica).join(folder));
    // A running replica may have removed a file since it was listed.
    files.iter().flat_map(|file| markers_in(&fs::read(file).unwrap_or_default())).collect()
}

/// What each replica's log has held. A log's files are used again within seconds, so it has to be
/// searched as the test goes along.
#[derive(Default)]
struct Logged(BTreeMap<ReplicaId, Markers>);

impl Logged {
    /// The records are compressed, so a copy of each log is replayed too.
    fn search(&mut self, cluster: &TestCluster) {
        for replica in cluster.replicas() {
            let found = self.0.entry(replica).or_default();
            found.extend(markers_on_disk(cluster, replica, "log"));
            let copy = tempfile::tempdir().unwrap();
            for file in files_in(&cluster.data_dir(replica).join("log")) {
                let _may_be_gone = fs::copy(&file, copy.path().join(file.file_name().unwrap()));
            }
            let _may_be_torn = VoteLog::open(copy.path(), |it| found.extend(markers_in(it)));
        }
    }
}

fn own_markers(replica: ReplicaId) -> Markers {
    MARKERS[usize::from(replica.shard.0)].into()
}

#[derive(Default)]
struct Findings {
    markers: Mutex<Markers>,
    heard_from_other_region: AtomicBool,
    stop: AtomicBool,
}

struct Tap {
    me: ReplicaId,
    findings: Arc<Findings>,
}

impl Intercept for Tap {
    fn inbound(&mut self, _now: Timestamp, from: Address, message: Message) -> Option<Message> {
        self.findings.markers.lock().unwrap().extend(markers_in(&encode(&message)));
        if matches!(from, Address::Replica(replica) if replica.shard != self.me.shard) {
            self.findings.heard_from_other_region.store(true, Ordering::Relaxed);
        }
        Some(message)
    }

    fn outbound(
        &mut self,
        _now: Timestamp,
        messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        if self.findings.stop.load(Ordering::Relaxed) {
            // A replica has no way to stop but to crash. This one prints nothing.
            panic::resume_unwind(Box::new(Stopped));
        }
        messages
    }

    fn next_wake(&self) -> Timestamp {
        Timestamp::NEVER
    }
}

struct Stopped;

struct Tapped {
    replica: ReplicaId,
    findings: Arc<Findings>,
    thread: JoinHandle<()>,
}

impl Tapped {
    fn start(cluster: &TestCluster, replica: ReplicaId) -> Tapped {
        let config = Config {
            levels: ledgerline_protocol::Levels::BUILT,
            charter: cluster.charter().clone(),
            key: cluster.replica_key(replica).clone(),
            data_dir: cluster.data_dir(replica),
            listen: None,
            monitor: None,
            read_log: None,
            cache_bytes: ledgerline_storage::DEFAULT_CACHE_BYTES,
            memory_bytes: None,
        };
        let findings = Arc::<Findings>::default();
        let tap = Tap { me: replica, findings: findings.clone() };
        let thread = thread::spawn(|| ledgerline_server::run(config, tap).unwrap());
        Tapped { replica, findings, thread }
    }

    fn stop(self) -> (ReplicaId, Arc<Findings>) {
        self.findings.stop.store(true, Ordering::Relaxed);
        assert!(self.thread.join().unwrap_err().is::<Stopped>(), "{} crashed", self.replica);
        (self.replica, self.findings)
    }
}

/// Settles a claim in each region, and passes it on to the other.
async fn settle_claims(exchange: &Exchange) {
    for (here, there) in [(0, 1), (1, 0)] {
        let [patient, diagnosis] = MARKERS[here];
        let claim = exchange.claim(&format!("r{here}"), patient, 1);
        let (region, payer) = (format!("r{there}"), exchange.other_insurer.name().into());
        let secondary = CoverageId { region, patient: MARKERS[there][0].into(), payer };
        exchange.cover(&claim.coverage(), true, 0).await;
        exchange.cover(&secondary, true, 0).await;
        let bill = Submit { document: diagnosis.into(), ..submit(&claim) };
        save(&exchange.hospital, bill).await.unwrap();
        save(&exchange.insurer, adjudicate(&claim)).await.unwrap();
        save(&exchange.insurer, pay(&claim)).await.unwrap();
        let coordinate = Coordinate { claim, secondary, note: diagnosis.into() };
        save(&exchange.insurer, coordinate).await.unwrap();
    }
}

fn record(region: usize) -> Key {
    format!("rec/r{region}/{}/chart", MARKERS[region][0]).into()
}

/// Scans, reads and rewrites a marked record in each region.
async fn update_both(transaction: Transaction, label: &str) -> Result<(), Error> {
    for (region, [patient, diagnosis]) in MARKERS.into_iter().enumerate() {
        transaction.scan(KeyRange::prefix(format!("rec/r{region}/{patient}/")), 10).await?;
        transaction.get(record(region)).await?;
        transaction.put(record(region), format!("{diagnosis} {label}"));
    }
    Ok(())
}

async fn draft(client: &Client, label: &str) -> Submission {
    patiently(|| client.draft(|transaction| update_both(transaction, label))).await.unwrap().1
}

async fn assert_both_say(client: &Client, label: &str) {
    for region in 0..2 {
        let value = patiently(|| client.get(record(region))).await.unwrap().unwrap();
        assert!(value.ends_with(label.as_bytes()), "region {region} does not say {label}");
    }
}

async fn conflict_and_be_denied(client: &Client) {
    let loser = draft(client, "loser").await;
    patiently(|| client.transact(|transaction| update_both(transaction, "winner"))).await.unwrap();
    assert_eq!(client.submit(loser).await.unwrap_err(), Error::Conflict);

    let forbidden = |transaction: &Transaction| {
        transaction.put(record(0), MARKERS[0][1]);
        transaction.put(format!("once/r1/{}/chart", MARKERS[1][0]), MARKERS[1][1]);
    };
    assert!(matches!(write(client, forbidden).await, Err(Error::Denied(_))));
    assert_both_say(client, "winner").await;
}

/// The replicas finish these across regions: two that must abort, and then one that must commit.
async fn stall(cluster: &TestCluster, client: &Client, logged: &mut Logged) {
    let mut direct = Direct::connect_to(cluster, client.member().0, |_| true);
    let (north, south) = (ShardId(0), ShardId(1));
    for (shards, label, outcome) in [
        (&[north][..], "half", "winner"),
        (&[south], "half", "winner"),
        (&[north, south], "whole", "whole"),
    ] {
        let votes = direct.prepare(&draft(client, label).await, shards);
        assert!(votes.iter().all(|vote| *vote == Decision::Commit), "{votes:?}");
        logged.search(cluster);
        cluster.wait_until_sealed_by(&cluster.replicas());
        assert_both_say(client, outcome).await;
    }
}

#[tokio::test]
async fn a_regions_keys_and_values_are_in_its_own_traffic_and_disks_and_no_others() {
    // Without encryption or pseudonyms, which would hide a marker that had left its region.
    let tables = [crate::exchange::fewest_tables(), ledgerline_cluster::trace_tables()].concat();
    let cluster = TestCluster::create(&Plan { tables, ..harbor_plan(2, 8) });
    let replicas = cluster.replicas();
    let tapped: Vec<_> = replicas.iter().map(|replica| Tapped::start(&cluster, *replica)).collect();
    cluster.wait_until_sealed_by(&replicas);

    let exchange = Exchange::open(&cluster).await;
    let mut logged = Logged::default();
    settle_claims(&exchange).await;
    logged.search(&cluster);
    conflict_and_be_denied(&exchange.hospital).await;
    stall(&cluster, &exchange.hospital, &mut logged).await;
    for replica in replicas {
        eventually("the store is flushed", || {
            markers_on_disk(&cluster, replica, "store").is_superset(&own_markers(replica))
        });
    }

    let findings: Vec<_> = tapped.into_iter().map(Tapped::stop).collect();
    logged.search(&cluster);
    for (replica, findings) in findings {
        let own = own_markers(replica);
        assert!(findings.heard_from_other_region.load(Ordering::Relaxed), "{replica}");
        assert_eq!(*findings.markers.lock().unwrap(), own, "in the traffic of {replica}");
        assert_eq!(logged.0[&replica], own, "in the log of {replica}");
        assert_eq!(markers_on_disk(&cluster, replica, "."), own, "on the disk of {replica}");
    }
}
