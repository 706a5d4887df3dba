//! Errors of the operating system, which strace injects into the real file code.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use ledgerline_cluster::Plan;
use ledgerline_protocol::{MemberId, Phase, ReplicaId};
use ledgerline_storage::DataFolder;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::unchecked::write;
use crate::common::{
    BINARY, TestCluster, assert_fails_with, eventually, files_in, patiently, printed_by, replica,
};

const KEY: &str = "rec/r0/g/saved";

/// A shard whose replicas can be started through other programs. Only its stores have the record at `KEY`.
struct Shard(TestCluster);

impl Shard {
    async fn start() -> Shard {
        let mut cluster = TestCluster::create(&Plan::default());
        for it in cluster.replicas() {
            cluster.set_subcommand(it, vec![BINARY.into(), "replica".into()]);
        }
        cluster.start("env").unwrap();
        cluster.wait_ready().unwrap();
        write(&cluster.client(6).await, |it| it.put(KEY, "value")).await.unwrap();
        cluster.wait_until_sealed();
        let starts = || {
            let start_of = |it| fs::read(cluster.data_dir(it).join("log/first")).ok();
            Vec::from_iter(cluster.replicas().into_iter().map(start_of))
        };
        let before = starts();
        eventually("all have pruned their logs", || {
            starts().iter().zip(&before).all(|(a, b)| a != b)
        });
        Shard(cluster)
    }

    /// The files in its data folder whose paths have this `part`.
    fn files(&self, replica: ReplicaId, part: &str) -> Vec<PathBuf> {
        let mut files = files_in(&self.0.data_dir(replica));
        files.retain(|it| it.to_string_lossy().contains(part));
        assert!(!files.is_empty(), "{part}");
        files
    }

    fn restart_through(&mut self, replica: ReplicaId, mut words: Vec<String>) {
        words.extend([BINARY.into(), "replica".into()]);
        self.0.set_subcommand(replica, words);
        self.0.restart(replica).unwrap();
    }

    /// Returns the trace of its calls on those `files`, once one of them has met the `fault`.
    fn restart_with(&mut self, replica: ReplicaId, fault: &str, files: &[PathBuf]) -> PathBuf {
        let trace = self.0.dir().join(format!("trace-{}", rand::random::<u64>()));
        self.restart_through(replica, strace(fault, files, &trace));
        eventually(fault, || fs::read_to_string(&trace).is_ok_and(|it| it.contains("INJECTED")));
        trace
    }

    /// Its tracer has ended already if the replica has.
    fn end_fault(&self, replica: ReplicaId) {
        let tracer = || {
            let status =
                fs::read_to_string(format!("/proc/{}/status", self.0.pid(replica)?)).ok()?;
            let tracer = status.lines().find_map(|it| it.strip_prefix("TracerPid:"))?;
            Pid::from_raw(tracer.trim().parse().ok()?)
        };
        tracer().into_iter().for_each(|it| _ = kill_process(it, Signal::KILL));
    }

    fn serves(&self, replica: ReplicaId) -> bool {
        let served = self.0.wait_for(&[replica], |it| it.phase == Phase::Serving);
        assert!(served.is_ok() || self.0.dead() == [replica], "{served:?}");
        served.is_ok()
    }

    fn has_set_aside(&self, replica: ReplicaId) -> bool {
        self.0.log(replica).contains("is damaged")
    }
}

/// With `-D` the traced program keeps the process that was started.
fn strace(fault: &str, files: &[PathBuf], trace: &Path) -> Vec<String> {
    let words =
        ["strace", "-D", "-f", "-qq", "-o", trace.to_str().unwrap(), "-e"].map(String::from);
    let paths = files.iter().map(|it| format!("-P{}", it.display()));
    words.into_iter().chain([format!("inject={fault}")]).chain(paths).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_error_during_a_start_costs_neither_the_log_nor_the_store() {
    let (mut shard, victim) = (Shard::start().await, replica(0, 0));
    for (fault, part) in [
        ("fdatasync:error=EIO", ".segment"),
        ("read:error=EIO", ".segment"),
        ("read:error=EIO", "/log/first"),
        ("read:error=EIO", "/log/synced"),
        ("read:error=EIO", "/MANIFEST-"),
        ("pread64:error=EIO", ".sst"),
        ("pread64:error=ENOMEM", ".sst"),
        ("openat:error=EMFILE", ".sst"),
        ("/access:error=EACCES", "/CURRENT"),
        ("pwrite64:error=EDQUOT", ".segment"),
    ] {
        shard.0.kill(victim).unwrap();
        shard.restart_with(victim, &format!("{fault}:when=1"), &shard.files(victim, part));
        // Each new thread would meet it again, and a start makes new ones. The log's chores can do without room.
        let is_quota = fault.contains("EDQUOT");
        if !is_quota {
            shard.end_fault(victim);
        }
        if !shard.serves(victim) {
            assert!(!is_quota, "a quota is a full disk, which it waits out");
            shard.restart_through(victim, Vec::new());
            assert!(shard.serves(victim), "{fault} {part}");
        }
        assert!(!shard.has_set_aside(victim), "{fault} {part}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_whose_stores_could_all_not_be_read_for_long_takes_them_back() {
    let mut shard = Shard::start().await;
    let all = shard.0.replicas();
    shard.0.kill_all().unwrap();
    for victim in all.clone() {
        shard.restart_with(victim, "pread64:error=EIO", &shard.files(victim, ".sst"));
    }
    let mut struck = all.clone();
    eventually("each has set its store aside", || {
        struck.extract_if(.., |it| shard.has_set_aside(*it)).for_each(|it| shard.end_fault(it));
        struck.is_empty()
    });
    shard.0.wait_ready().unwrap();
    let client = shard.0.client(6).await;
    assert_eq!(patiently(|| client.get(KEY)).await.unwrap(), Some("value".into()));
    for folder in all.iter().map(|it| DataFolder::open(&shard.0.data_dir(*it)).unwrap()) {
        eventually("nothing is left aside", || folder.remains().is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_can_read_no_file_of_its_log_or_store_stops_and_gives_up_nothing() {
    let (mut shard, victim) = (Shard::start().await, replica(0, 0));
    for part in ["/log/", "/store/"] {
        shard.0.kill(victim).unwrap();
        shard.restart_with(victim, "read,pread64:error=EIO", &shard.files(victim, part));
        eventually("it has stopped", || shard.0.dead() == [victim]);
    }
    shard.restart_through(victim, Vec::new());
    assert!(shard.serves(victim) && !shard.has_set_aside(victim));
}

/// Linux reports a failed write-back only once, and goes on serving the file from memory.
#[tokio::test(flavor = "multi_thread")]
async fn a_start_syncs_a_moved_file_and_after_a_failure_writes_it_again_however_many_starts_later()
{
    let (mut shard, victim) = (Shard::start().await, replica(0, 0));
    let is_written_again = |trace| {
        let calls = fs::read_to_string(trace).unwrap();
        calls.split_once("pwrite64(").is_some_and(|(_, later)| later.contains("fsync("))
    };
    shard.0.kill(victim).unwrap();
    let largest =
        shard.files(victim, ".sst").into_iter().max_by_key(|it| it.metadata().unwrap().len());
    let (table, moved) = ([largest.unwrap()], shard.0.dir().join("moved"));
    fs::copy(&table[0], &moved).and_then(|_| fs::rename(&moved, &table[0])).unwrap();
    // If the log is on a volume of its own, one of its files may have the table's inode number.
    fs::hard_link(&table[0], shard.0.data_dir(victim).join("log/twin")).unwrap();

    let trace = shard.restart_with(victim, "fsync:error=EIO", &table);
    assert!(!shard.serves(victim) && is_written_again(trace));
    assert!(shard.0.last_words(victim).contains(table[0].to_str().unwrap()));

    // This fault only delays a call.
    let trace = shard.0.dir().join("next");
    shard.restart_through(victim, strace("fsync:delay_enter=1", &table, &trace));
    assert!(shard.serves(victim) && is_written_again(trace) && !shard.has_set_aside(victim));
}

#[tokio::test(flavor = "multi_thread")]
async fn callers_cannot_take_the_descriptors_that_the_store_needs() {
    let (mut shard, victim) = (Shard::start().await, replica(0, 0));
    shard.restart_through(victim, vec!["prlimit".into(), "--nofile=256".into()]);
    assert!(shard.serves(victim));
    let address = &shard.0.charter().terms().shards[0].replicas[0].address;
    let idle = Vec::from_iter((0..400).map(|_| TcpStream::connect(address).unwrap()));
    shard.0.wait_until_sealed();
    assert!(!shard.0.log(victim).contains("Too many open files"));
    drop(idle);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_whose_sync_has_failed_leaves_nothing_to_resume() {
    let cluster = TestCluster::start(&Plan::default());
    write(&cluster.client(6).await, |it| it.put(KEY, "value")).await.unwrap();
    let folder = cluster.dir().join("exports");
    fs::create_dir(&folder).unwrap();
    let export = |words: Vec<String>, prefix| {
        let mut command = Command::new("env");
        command.args(words).args([BINARY, "export", prefix, "--timeout=2m", "--out"]);
        command.arg(folder.join("out")).arg("--charter").arg(cluster.charter_path());
        command.arg("--key").arg(cluster.member_key_path(MemberId(6))).output().unwrap()
    };
    for prefix in ["rec/r0/g", "rec"] {
        let fault = strace("fdatasync:error=EIO", &[], &cluster.dir().join("trace"));
        assert_fails_with(&export(fault, prefix), "Input/output error");
        assert!(files_in(&folder).is_empty(), "{prefix}");
    }
    printed_by(&export(Vec::new(), "rec"));
}
