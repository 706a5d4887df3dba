//! Changing the build: restarting replicas in turn, and meeting a disk or a peer of another format.

mod levels;

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use ledgerline_cluster::Plan;
use ledgerline_protocol::{Levels, MemberId, Phase, WIRE_VERSION};
use ledgerline_replica::DISK_FORMAT;
use ledgerline_transport::Credentials;

use crate::common::load::Load;
use crate::common::{
    TestCluster, assert_fails_with, contents_of, eventually, ledgerline, printed_by, replica,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_under_load_fails_no_transaction() {
    let mut cluster = TestCluster::start(&Plan::new(2, 8));
    let load = Load::start(&cluster, 200).await;
    for seat in 0..6 {
        load.wait_for_more(30);
        let replicas = [replica(0, seat), replica(1, seat)];
        replicas.iter().for_each(|replica| cluster.kill(*replica).unwrap());
        load.wait_for_more(30);
        replicas.iter().for_each(|replica| cluster.restart(*replica).unwrap());
        cluster.wait_for(&replicas, |health| health.phase == Phase::Serving).unwrap();
    }
    load.wait_for_more(30);
    assert_eq!(load.stop().await, 0);
}

#[test]
fn a_disk_of_another_format_is_refused_and_left_as_it_is() {
    let (mut cluster, victim) = (TestCluster::start(&Plan::default()), replica(0, 0));
    cluster.wait_until_sealed();
    cluster.kill(victim).unwrap();
    let data = cluster.data_dir(victim);
    let [ours, newer] = [DISK_FORMAT, DISK_FORMAT + 1].map(|it| data.join(format!("format-{it}")));
    fs::rename(ours, newer).unwrap();
    // This build would take that for damage, and empty the store.
    fs::write(data.join("store/CURRENT"), "of a later RocksDB").unwrap();
    let before = contents_of(&data);

    let complaint = format!("has disk format {}, and this build reads only", DISK_FORMAT + 1);
    cluster.restart(victim).unwrap();
    eventually("it has stopped", || cluster.dead() == [victim]);
    assert!(cluster.last_words(victim).contains(&complaint), "{}", cluster.log(victim));
    let (folder, other) = (data.to_str().unwrap(), cluster.dir().join("other"));
    let other = other.to_str().unwrap();
    assert_fails_with(&ledgerline(["backup", "take", "--data", folder, "--to", other]), &complaint);
    assert_fails_with(&ledgerline(["backup", "restore", folder, "--data", other]), &complaint);
    assert!(contents_of(&data) == before);
}

#[test]
fn a_peer_of_another_wire_version_is_turned_away_with_the_reason() {
    let (cluster, target) = (TestCluster::start(&Plan::default()), replica(0, 0));
    let credentials = Credentials::new(cluster.charter().clone(), cluster.member_key(MemberId(0)));
    let mut hello = Vec::new();
    credentials.unwrap().dial(target).unwrap().write_tls(&mut hello).unwrap();
    let ours = format!("ledgerline/{WIRE_VERSION}/");
    let place = hello.windows(ours.len()).position(|window| window == ours.as_bytes()).unwrap();
    hello[place + ours.len() - 2] ^= 1;

    let mut socket = TcpStream::connect(&cluster.charter().replica(target).address).unwrap();
    socket.write_all(&hello).unwrap();
    let reason = format!("does not speak wire version {WIRE_VERSION}");
    eventually("it has said why", || cluster.log(target).contains(&reason));
}

#[test]
fn a_build_says_which_formats_it_has() {
    let formats =
        format!("(wire version {WIRE_VERSION}, disk format {DISK_FORMAT}, {})", Levels::BUILT);
    assert!(printed_by(&ledgerline(["--version"])).contains(&formats));
}
