//! Metrics, probes and logs tell an operator what is going on.

use std::io::Write;
use std::net::TcpStream;

use ledgerline_cluster::Plan;
use ledgerline_storage::DataFolder;

use crate::common::changes::{amend, commit_ahead};
use crate::common::watched::{create, get, metric, start_peers, start_watched};
use crate::common::{TestCluster, eventually, replica};

/// A pipe that no one writes to stands for files that take long to read.
#[test]
fn a_replica_answers_probes_while_it_checks_a_restored_store() {
    let (mut cluster, watched) = (create(&Plan::default()), replica(0, 0));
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
    let (mut cluster, watched) = (create(&Plan::default()), replica(0, 0));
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
