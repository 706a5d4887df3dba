//! What the tests on real processes share.

#![allow(dead_code, reason = "each test file is its own crate, and uses only some of this")]

use std::ffi::OsStr;
use std::ops::{Deref, DerefMut};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use ledgerline_cluster::{Cluster, Plan};
use ledgerline_protocol::{ReplicaId, Seat, ShardId};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");

/// Long enough for a small, busy machine. Nothing that works waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A cluster in a temporary folder. If the test fails, the end of each replica's log is printed.
pub struct TestCluster {
    cluster: Cluster,
    /// Last, so that it is removed after the replicas have stopped.
    _dir: TempDir,
}

impl TestCluster {
    /// With nothing running yet.
    pub fn create(plan: &Plan) -> TestCluster {
        let dir = tempfile::tempdir().unwrap();
        TestCluster { cluster: Cluster::create(&dir, plan).unwrap(), _dir: dir }
    }

    /// With every honest replica serving.
    pub fn start(plan: &Plan) -> TestCluster {
        let mut cluster = TestCluster::create(plan);
        cluster.cluster.start(BINARY).unwrap();
        cluster.wait_ready().unwrap();
        cluster
    }

    pub fn log(&self, replica: ReplicaId) -> String {
        std::fs::read_to_string(self.log_path(replica)).unwrap_or_default()
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for replica in self.replicas() {
            let log = self.log(replica);
            for line in log.lines().skip(log.lines().count().saturating_sub(8)) {
                eprintln!("{replica}: {line}");
            }
        }
    }
}

pub fn replica(shard: u16, seat: u64) -> ReplicaId {
    ShardId(shard).replica(Seat::wrapping(seat))
}

/// Runs `ledgerline` to its end.
pub fn ledgerline(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
    Command::new(BINARY).args(arguments).output().unwrap()
}

/// Asserts that a command ended with an error, not a crash, and that the error says `words`.
#[track_caller]
pub fn assert_fails_with(output: &Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert!(said.contains(words), "expected \"{words}\" in: {said}");
}

#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
