//! Metrics, probes and logs tell an operator what is going on, and only the read log names patients.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use ledgerline_cluster::Plan;
use ledgerline_protocol::{Epoch, FeedQuery, KeyRange, Place, ReplicaId, ShardId, Target};
use ledgerline_storage::DataFolder;
use serde_json::{Value, json};

use crate::common::changes::{amend, commit_ahead};
use crate::common::direct::Direct;
use crate::common::{TestCluster, eventually, replica};
use crate::exchange::{Exchange, save, submit};

const PATIENT: &str = "zebulon-marker";

/// Starts the replica with all that it offers to operators, and returns its monitor's address.
fn start_watched(cluster: &mut TestCluster, watched: ReplicaId) -> String {
    let read_log = cluster.dir().join("reads").display().to_string();
    let words =
        ["replica", "--monitor", "127.0.0.1:0", "--log-format", "json", "--read-log", &read_log];
    cluster.set_subcommand(watched, words.map(String::from).into());
    cluster.restart(watched).unwrap();
    let address = || {
        let lines = json_lines(&cluster.log(watched));
        let line = lines.into_iter().find(|line| line["message"] == "serving metrics")?;
        line["address"].as_str().map(String::from)
    };
    eventually("the monitor is listening", || address().is_some());
    address().unwrap()
}

fn create() -> TestCluster {
    let mut cluster = TestCluster::create(&Plan::default());
    let opened = ledgerline_cluster::Cluster::open(cluster.dir()).unwrap();
    *cluster = opened.with_binary(crate::common::BINARY);
    cluster
}

fn start_peers(cluster: &mut TestCluster, watched: ReplicaId) {
    watched.peers().for_each(|peer| cluster.restart(peer).unwrap());
    cluster.wait_ready().unwrap();
}

/// Every whole line must be JSON.
fn json_lines(text: &str) -> Vec<Value> {
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).expect(line)).collect()
}

/// The status and the body.
fn get(address: &str, path: &str) -> (u16, String) {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
}

fn metric(address: &str, name: &str) -> Option<f64> {
    let (_, text) = get(address, "/metrics");
    text.lines()
        .find_map(|line| line.strip_prefix("ledgerline_")?.strip_prefix(name)?.trim().parse().ok())
}

/// A pipe that no one writes to stands for files that take long to read.
#[test]
fn a_replica_answers_probes_while_it_checks_a_restored_store() {
    let (mut cluster, watched) = (create(), replica(0, 0));
    let folder = DataFolder::open(&cluster.data_dir(watched)).unwrap();
    folder.keep_backup_key(&cluster.replica_key(watched).backup_key()).unwrap();
    std::fs::create_dir_all(folder.store()).unwrap();
    folder.take_inventory(&folder, &folder.store(), None).unwrap();
    let mut mkfifo = std::process::Command::new("mkfifo");
    assert!(mkfifo.arg(folder.store().join("999999.blob")).status().unwrap().success());

    let address = start_watched(&mut cluster, watched);
    assert_eq!((get(&address, "/healthz").0, get(&address, "/readyz").0), (200, 503));
    assert!(folder.inventory().exists(), "the check is over");
}

#[tokio::test]
async fn a_replica_that_restarts_before_its_new_address_is_due_listens_at_the_old_one() {
    let (mut cluster, moving) = (TestCluster::start(&Plan::new(1, 8)), replica(0, 0));
    let new = cluster.next_shard(moving.shard).unwrap().replicas[0].address.clone();
    commit_ahead(&cluster, 3_600, |terms| terms.shards[0].replicas[0].address = new.clone()).await;
    cluster.wait_for(&[moving], |health| health.charter == 2).unwrap();
    cluster.kill(moving).unwrap();
    let earlier = cluster.log(moving).len();
    cluster.restart(moving).unwrap();
    let log = || cluster.log(moving).split_off(earlier);
    eventually("it listens", || log().contains("listening"));
    assert!(log().contains(&cluster.charter().replica(moving).address), "{}", log());
    cluster.wait_for(&[moving], |health| health.ready).unwrap();
}

#[tokio::test]
async fn a_replica_moves_when_its_new_address_is_due_and_is_not_ready_until_it_can() {
    let (mut cluster, moving) = (TestCluster::start(&Plan::new(1, 8)), replica(0, 0));
    cluster.kill(moving).unwrap();
    std::fs::remove_file(cluster.log_path(moving)).unwrap();
    let monitor = start_watched(&mut cluster, moving);
    eventually("it is ready", || get(&monitor, "/readyz").0 == 200);
    let old = cluster.charter().replica(moving).address.clone();
    let new = cluster.next_shard(moving.shard).unwrap().replicas[0].address.clone();
    let squatter = std::net::TcpListener::bind(&new).unwrap();
    let chain = amend(&cluster, |terms| terms.shards[0].replicas[0].address = new.clone()).await;
    eventually("it says why", || cluster.log(moving).contains("no member can reach it"));
    eventually("it is not ready", || get(&monitor, "/readyz").0 == 503);

    drop(squatter);
    eventually("it is ready again", || get(&monitor, "/readyz").0 == 200);
    cluster.follow(chain);
    cluster.wait_for(&[moving], |health| health.ready).unwrap();
    assert!(TcpStream::connect(old).is_err());
}

#[test]
fn a_replica_is_ready_only_while_it_serves_and_junk_does_not_stop_its_monitor() {
    let (mut cluster, watched) = (create(), replica(0, 0));
    let address = start_watched(&mut cluster, watched);
    assert_eq!((get(&address, "/healthz").0, get(&address, "/readyz").0), (200, 503));
    assert_eq!(metric(&address, "phase{phase=\"starting\"}"), Some(1.0));

    start_peers(&mut cluster, watched);
    eventually("it is ready", || get(&address, "/readyz").0 == 200);
    let _silent = TcpStream::connect(&address).unwrap();
    for junk in [vec![0xff; 100], [&b"GET /"[..], &[b'a'; 20_000]].concat()] {
        drop(TcpStream::connect(&address).unwrap().write_all(&junk));
    }
    assert_eq!(get(&address, "/other").0, 404);

    cluster.kill_together(&watched.peers().collect::<Vec<_>>()).unwrap();
    eventually("it is isolated", || metric(&address, "phase{phase=\"isolated\"}") == Some(1.0));
    assert_eq!((get(&address, "/healthz").0, get(&address, "/readyz").0), (200, 503));
}

#[tokio::test]
async fn only_the_read_log_names_a_patient_and_it_says_who_read_what() {
    let (mut cluster, watched) = (create(), replica(0, 0));
    let address = start_watched(&mut cluster, watched);
    start_peers(&mut cluster, watched);
    let exchange = Exchange::open(&cluster).await;
    let claim = exchange.stored_claim("r0", PATIENT, 1);
    exchange.cover(&claim.coverage(), true, 0).await;
    save(&exchange.hospital, submit(&claim)).await.unwrap();
    cluster.wait_until_sealed();

    let (key, scanned) = (claim.claim_key(), format!("claim/r0/{}/m2/m0/", claim.patient));
    Direct::connect(&cluster, 1).read(watched, Target::Key(key.clone())).unwrap_err();
    let through = cluster.health(watched).unwrap().applied;
    let from = Place::start_of(Epoch(1));
    let feed = FeedQuery { shard: ShardId(0), prefix: "claim".into(), from, through };
    let mut insurer = Direct::connect(&cluster, 0);
    let range = Target::Range { range: KeyRange::prefix(scanned.as_str()).into(), limit: 9 };
    for target in [Target::Key(key.clone()), range, Target::Changes(Box::new(feed))] {
        insurer.read(watched, target).unwrap();
    }

    let path = cluster.dir().join("reads");
    let reads = || json_lines(&std::fs::read_to_string(&path).unwrap());
    eventually("the feed is logged", || reads().iter().any(|line| line["feed"] == "claim"));
    let mut reads = reads();
    reads.retain(|line| line.to_string().contains(key.as_str()));
    for line in &mut reads {
        let time = line.as_object_mut().unwrap().remove("time").unwrap();
        humantime::parse_rfc3339(time.as_str().unwrap()).unwrap();
    }
    let expected = [
        json!({ "member": "m0", "sent": "answer", "key": key.as_str() }),
        json!({ "member": "m0", "sent": "answer", "scan": scanned, "keys": [key.as_str()] }),
        json!({ "member": "m0", "sent": "answer", "feed": "claim", "keys": [key.as_str()] }),
    ];
    assert_eq!(reads, expected);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let moving = [
        "events_total{event=\"voted_commit\"}",
        "events_total{event=\"feed_page\"}",
        "verifications_total",
        "seal_lag_seconds",
        "tick_seconds_count",
        "sync_seconds_count",
    ];
    moving.iter().for_each(|name| eventually(name, || metric(&address, name) > Some(0.0)));
    for said in [get(&address, "/metrics").1, cluster.log(watched)] {
        let secrets = [PATIENT, &claim.patient, "procedures=", "the bill"];
        assert!(!secrets.iter().any(|secret| said.contains(secret)), "{said}");
    }
}
