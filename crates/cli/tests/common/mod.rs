//! What the tests on real processes share.

#![allow(dead_code, reason = "each test binary uses only some of this")]

pub mod callers;
pub mod calls;
pub mod cents;
pub mod changes;
pub mod databases;
pub mod direct;
pub mod examples;
pub mod feeds;
pub mod gateway;
pub mod guide;
pub mod hostile;
pub mod issuer;
pub mod links;
pub mod load;
pub mod lying;
pub mod older_charter;
pub mod schemas;
pub mod shell;
pub mod splits;
pub mod tampering;
pub mod tools;
pub mod unchecked;
pub mod watched;
pub mod wire;

use std::ffi::OsStr;
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant, SystemTime};

use ledgerline_client::{Client, Error};
use ledgerline_cluster::{Cluster, Plan};
use ledgerline_protocol::{
    Charter, Key, Level, Levels, MemberId, Phase, ReplicaId, Seat, ShardId, TableTerms, Terms,
};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");

/// Long enough for a small, busy machine. Nothing that works waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A cluster in a temporary folder. If the test fails, the end of each replica's log is printed.
pub struct TestCluster {
    cluster: Cluster,
    /// What its new clients speak.
    pub client_levels: Levels,
    /// Last, so that it is removed after the replicas have stopped.
    _dir: TempDir,
}

impl TestCluster {
    /// With nothing running yet.
    pub fn create(plan: &Plan) -> TestCluster {
        let dir = tempfile::tempdir().unwrap();
        TestCluster {
            cluster: Cluster::create(&dir, plan).unwrap(),
            client_levels: Levels::BUILT,
            _dir: dir,
        }
    }

    /// With every honest replica serving.
    pub fn start(plan: &Plan) -> TestCluster {
        TestCluster::create(plan).serving()
    }

    /// The same, founded at an earlier level than this build's newest. Its clients speak no later one if that is 1.
    pub fn at_level(plan: &Plan, level: Level) -> TestCluster {
        let mut cluster = TestCluster::create(plan);
        let charter = Charter::new(Terms { level, ..cluster.charter().terms().clone() }).unwrap();
        std::fs::write(cluster.charter_path(), charter.to_toml()).unwrap();
        cluster.follow(charter.into());
        if level.is_first() {
            cluster.client_levels = Levels::ONLY_FIRST;
        }
        cluster.serving()
    }

    /// What has a command speak the same levels as its clients.
    pub fn build_flag(&self) -> Option<&str> {
        (self.client_levels == Levels::ONLY_FIRST).then_some("--test-as-first-build")
    }

    /// Takes this build's clients, and raises the level to 2.
    pub async fn leave_first_level(&mut self) {
        self.client_levels = Levels::BUILT;
        changes::amend(self, |terms| terms.level = Level::SECOND).await;
    }

    /// Another consortium, of the same members with the same keys and keyrings.
    pub fn founded_again(&self, plan: &Plan) -> TestCluster {
        let keys = (0..plan.members).map(|member| self.member_key(MemberId(member)).clone());
        let new = TestCluster::founded_by(keys.collect(), plan);
        new.take_keyrings_of(self);
        new
    }

    pub fn take_keyrings_of(&self, old: &Cluster) {
        for member in (0..self.charter().terms().members.len() as u16).map(MemberId) {
            let (from, to) = (old.keyring_path(member), self.keyring_path(member));
            std::fs::remove_file(&to).unwrap();
            if from.exists() {
                std::fs::copy(from, to).unwrap();
            }
        }
    }

    pub fn founded_by(keys: Vec<ledgerline_protocol::SecretKey>, plan: &Plan) -> TestCluster {
        let dir = tempfile::tempdir().unwrap();
        TestCluster {
            cluster: Cluster::create_for(&dir, plan, keys).unwrap(),
            client_levels: Levels::BUILT,
            _dir: dir,
        }
        .serving()
    }

    pub fn serving(mut self) -> TestCluster {
        self.cluster.start(BINARY).unwrap();
        self.wait_ready().unwrap();
        self
    }

    /// A new client for the member with this number.
    pub async fn client(&self, member: u16) -> Client {
        let (charter, key) = (self.charter().clone(), self.member_key(MemberId(member)));
        let client = Client::connect_speaking(self.client_levels, charter, key).await.unwrap();
        client.vault().use_keyring(self.keyring_path(MemberId(member))).unwrap();
        client
    }

    /// Takes out of the charter's file whatever commands have added to it.
    pub fn set_charter_file_back(&self) {
        std::fs::write(self.charter_path(), self.charter().to_toml()).unwrap();
    }

    /// Waits until every running replica serves, with all that has been sent so far in its store.
    pub fn wait_until_sealed(&self) {
        let mut running = self.replicas();
        running.retain(|replica| self.pid(*replica).is_some());
        self.wait_until_sealed_by(&running);
    }

    pub fn wait_until_sealed_by(&self, replicas: &[ReplicaId]) {
        let latest = SystemTime::now() + self.charter().timing().horizon();
        let epoch = self.charter().epoch_of(latest.into());
        self.wait_for(replicas, |health| health.phase == Phase::Serving && health.applied >= epoch)
            .unwrap();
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

const ACCOUNTS: &str = r#"
[[tables]]
pattern = "account/{member}"
kind = "zero-sum"
group = ["member"]
read = ["{member}"]
write = ["{member}"]
rules = { "only members have accounts" = "{member} is member" }
credit = { insurer = 100_000_000_000, hospital = 0 }
"#;

/// Gives each member an account that only it may read. Members of the first role have credit.
pub fn with_accounts(plan: Plan) -> Plan {
    plan.with_application(TableTerms::from_toml(ACCOUNTS).unwrap())
}

pub fn account_of(member: &str) -> Key {
    format!("account/{member}").into()
}

pub fn replica(shard: u16, seat: u64) -> ReplicaId {
    ShardId(shard).replica(Seat::wrapping(seat))
}

/// Runs `ledgerline` to its end.
pub fn ledgerline(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
    Command::new(BINARY).args(arguments).output().unwrap()
}

/// Asserts that a command succeeded, and returns what it printed.
#[track_caller]
pub fn printed_by(output: &Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout.clone()).unwrap()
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

/// Repeats a call that had no effect because it ran out of time, as it can on a busy machine.
pub async fn patiently<T, Call>(mut call: impl FnMut() -> Call) -> Result<T, Error>
where
    Call: Future<Output = Result<T, Error>>,
{
    let deadline = Instant::now() + PATIENCE;
    loop {
        match call().await {
            Err(Error::Unavailable(_) | Error::Conflict) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            result => return result,
        }
    }
}

/// Every file under `folder`, with what it holds.
pub fn contents_of(folder: &Path) -> std::collections::BTreeMap<PathBuf, Vec<u8>> {
    files_in(folder).into_iter().map(|file| (file.clone(), std::fs::read(file).unwrap())).collect()
}

/// Every file under `dir`, however deep.
pub fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}
