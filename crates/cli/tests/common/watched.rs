//! A replica with its monitor, its JSON log and its read log.

use std::io::{Read, Write};
use std::net::TcpStream;

use ledgerline_cluster::Plan;
use ledgerline_protocol::ReplicaId;
use serde_json::Value;

use super::{TestCluster, eventually};

/// Starts the replica with all that it offers to operators, and returns its monitor's address.
pub fn start_watched(cluster: &mut TestCluster, watched: ReplicaId) -> String {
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

pub fn create(plan: &Plan) -> TestCluster {
    let mut cluster = TestCluster::create(plan);
    let opened = ledgerline_cluster::Cluster::open(cluster.dir()).unwrap();
    *cluster = opened.with_binary(crate::common::BINARY);
    cluster
}

pub fn start_peers(cluster: &mut TestCluster, watched: ReplicaId) {
    watched.peers().for_each(|peer| cluster.restart(peer).unwrap());
    cluster.wait_ready().unwrap();
}

/// Every whole line must be JSON.
pub fn json_lines(text: &str) -> Vec<Value> {
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).expect(line)).collect()
}

/// The status and the body.
pub fn get(address: &str, path: &str) -> (u16, String) {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
}

pub fn metric(address: &str, name: &str) -> Option<f64> {
    let (_, text) = get(address, "/metrics");
    text.lines()
        .find_map(|line| line.strip_prefix("ledgerline_")?.strip_prefix(name)?.trim().parse().ok())
}
