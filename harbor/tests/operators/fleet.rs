//! A cluster across hosts, from public commands alone. Here every host is this one.

use std::fs;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use ledgerline_cluster::Cluster;
use serde_json::Value;
use tempfile::tempdir;

use crate::common::{BINARY, TestCluster, assert_fails_with};
use crate::exchange::harbor_plan;

/// It has no raids, whose number of transactions depends on how they are answered.
const WORKLOAD: &str = "--rate 40 --seconds 3 --hostile-percent 10 --patients 1000 --backlog 200 \
    --misbehave stall-early,stall-late,partial,equivocate,inside-grace";

fn command(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(words.split(' ')).current_dir(dir).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn run(dir: &Path, words: &str) -> Output {
    command(dir, words).output().unwrap()
}

#[track_caller]
fn last_line(output: Output) -> String {
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{said}{}", String::from_utf8_lossy(&output.stderr));
    said.lines().last().unwrap_or_default().into()
}

fn report(dir: &Path, words: &str) -> Value {
    serde_json::from_str(&last_line(run(dir, &format!("{words} --json")))).unwrap()
}

fn write_topology(dir: &Path, addresses: &[String]) {
    let text = format!("members = 12\n[[shards]]\nregion = 'north'\nreplicas = {addresses:?}\n");
    fs::write(dir.join("topology.toml"), text).unwrap();
}

/// Runs a slice for each of `flags`, all at once. How long they take to be ready depends on the
/// machine, so the start is put off for as long as they say that it was too soon.
fn run_slices(dir: &Path, flags: &[&str]) {
    for lead_s in [10, 40, 160] {
        let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + lead_s;
        let shared =
            format!("bench --cluster fleet --generators 2 --start-at {start} --lying s0-5");
        let start = |flags| command(dir, &format!("{shared} {WORKLOAD} {flags}")).spawn().unwrap();
        let slices: Vec<_> = flags.iter().map(start).collect();
        let ended: Vec<_> = slices.into_iter().map(|one| one.wait_with_output().unwrap()).collect();
        if !ended.iter().any(|one| String::from_utf8_lossy(&one.stderr).contains("too late")) {
            return ended.into_iter().for_each(|output| drop(last_line(output)));
        }
    }
    panic!("the slices were never ready in time");
}

#[test]
fn slices_that_never_talk_add_up_to_one_audited_run() {
    let dir = tempdir().unwrap();
    let dir = dir.path();
    // It is never started, and only keeps some ports free.
    let ports = TestCluster::create(&harbor_plan(1, 8));
    let address = |replica| ports.charter().replica(replica).address.clone();
    write_topology(dir, &ports.replicas().into_iter().map(address).collect::<Vec<_>>());
    last_line(run(dir, "dev --topology topology.toml --dir fleet"));
    let mut fleet = Cluster::open(dir.join("fleet")).unwrap();
    assert!(!fleet.is_running());
    fleet.set_subcommand(
        crate::common::replica(0, 5),
        ["liar", "--kind", "silent"].map(String::from).into(),
    );
    fleet.start(BINARY).unwrap();

    run_slices(dir, &["--slice 1/2 --results one", "--slice 2/2 --results two"]);
    let merge = "bench-merge --charter fleet/charter.toml";
    let merged = report(dir, &format!("{merge} two one"));
    assert!(merged["violations"] == 0 && merged["saved"].as_u64() > Some(0), "{merged}");
    assert!(merged["audited_keys"].as_u64() > Some(400), "{merged}");
    assert!(merged["generators"] == 4 && merged["liars"] == 1, "{merged}");
    assert_eq!(merged["p99_ms_each_second"].as_array().unwrap().len(), 3);
    for unknown in ["cpu_us_per_tx", "replica_rss_mb_max", "disk_written_mb"] {
        assert!(merged.get(unknown).is_none(), "{merged}");
    }

    let local = report(dir, &format!("bench --shards 1 --members 12 {WORKLOAD}"));
    for key in ["offered", "hostile_transactions"] {
        assert_eq!(merged[key], local[key], "{key}");
    }

    run_slices(
        dir,
        &["--slice 1/2 --results spare --seed 2", "--slice 2/2 --results other --seed 2"],
    );
    fs::write(dir.join("cut"), &fs::read(dir.join("two")).unwrap()[..1_000]).unwrap();
    for (results, complaint) in [
        ("one", "each slice is needed once"),
        ("one one", "each slice is needed once"),
        ("one other", "other flags"),
        ("one cut", "cannot read the results"),
    ] {
        assert_fails_with(&run(dir, &format!("{merge} {results}")), complaint);
    }
    let late = format!("bench --cluster fleet {WORKLOAD} --lying s0-5 --slice 1/2 --results late");
    assert_fails_with(&run(dir, &format!("{late} --start-at 1")), "too late");
}

#[test]
fn a_shard_of_the_wrong_size_is_refused() {
    for seats in [5, 7] {
        let dir = tempdir().unwrap();
        let addresses: Vec<_> = (0..seats).map(|seat| format!("host{seat}:7000")).collect();
        write_topology(dir.path(), &addresses);
        let output = run(dir.path(), "dev --topology topology.toml");
        assert_fails_with(&output, "a shard has 6 replicas");
    }
}
