//! `ledgerline audit`, on a shard that is under load.

use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ledgerline_cluster::Plan;
use ledgerline_protocol::{
    Address, AuditAnswer, Epoch, MemberId, Message, Peer, ReplicaId, Reply, Selection, Timestamp,
};
use ledgerline_replica::Change;
use ledgerline_server::{Config, Intercept, ServerError};
use ledgerline_storage::Backup;

use crate::common::load::Load;
use crate::common::tampering::{HISTORY, find_value, flipped, tamper};
use crate::common::{TestCluster, assert_fails_with, eventually, ledgerline, printed_by, replica};

/// A cheat would turn off the scrub, which otherwise undoes its work.
struct NoScrub {
    is_stopped: Arc<AtomicBool>,
}

/// A replica in this process. Left running, it would make its folder anew once that was removed.
struct Cheat {
    is_stopped: Arc<AtomicBool>,
    thread: Option<JoinHandle<Result<(), ServerError>>>,
}

impl Drop for Cheat {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        drop(self.thread.take().map(JoinHandle::join));
    }
}

impl Intercept for NoScrub {
    fn inbound(&mut self, _: Timestamp, _: Address, message: Message) -> Option<Message> {
        Some(message)
    }

    /// Catching up asks for no page of data, unless the store is empty, and for none of old history.
    fn outbound(
        &mut self,
        _: Timestamp,
        mut all: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        // A server has no orderly shutdown.
        if self.is_stopped.load(Ordering::Relaxed) {
            std::panic::resume_unwind(Box::new(()));
        }
        all.retain(|(_, message)| match message {
            Message::Peer(peer) => match &**peer {
                Peer::WantPage { query, .. } => match query.selection {
                    Selection::Data { .. } => false,
                    Selection::History { epoch, .. } => epoch.0 > 1,
                    Selection::Keys(_) => true,
                },
                _ => true,
            },
            _ => true,
        });
        all
    }

    fn next_wake(&self) -> Timestamp {
        Timestamp::NEVER
    }
}

/// It gives an auditor one seal at a time, each just within the 5 s that a question has.
struct Dawdler {
    cheat: NoScrub,
    held: Vec<(Timestamp, (Address, Message))>,
}

impl Intercept for Dawdler {
    fn inbound(&mut self, _: Timestamp, _: Address, message: Message) -> Option<Message> {
        Some(message)
    }

    fn outbound(
        &mut self,
        now: Timestamp,
        all: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        for (to, mut message) in self.cheat.outbound(now, all) {
            let mut due = now;
            if let Message::Reply(Reply::Audit { answer, .. }) = &mut message
                && let AuditAnswer::Reports(reports) = &mut **answer
            {
                reports.truncate(1);
                due = now + Duration::from_secs(4);
            }
            self.held.push((due, (to, message)));
        }
        self.held.extract_if(.., |(due, _)| *due <= now).map(|(_, it)| it).collect()
    }

    fn next_wake(&self) -> Timestamp {
        self.held.iter().map(|(due, _)| *due).min().unwrap_or(Timestamp::NEVER)
    }
}

fn audit(cluster: &TestCluster) -> Output {
    let (charter, key) = (cluster.charter_path(), cluster.member_key_path(MemberId(7)));
    ledgerline(["audit", "--charter", charter.to_str().unwrap(), "--key", key.to_str().unwrap()])
}

/// With several pages of data.
async fn start() -> (TestCluster, Load) {
    let cluster = TestCluster::start(&Plan::default());
    let load = Load::start(&cluster, 10_000).await;
    load.wait_for_more(300);
    cluster.wait_until_sealed();
    (cluster, load)
}

/// Runs the replica again, in this process, on a store that has been altered.
fn cheat(
    cluster: &mut TestCluster,
    cheat: ReplicaId,
    alter: impl FnMut(&[u8], &[u8]) -> Option<Change>,
) -> Cheat {
    let (data_dir, applied) = (cluster.data_dir(cheat), cluster.health(cheat).unwrap().applied);
    eventually("its store is on disk", || {
        let (backup, _) = Backup::take(&data_dir, &cluster.dir().join("backups")).unwrap();
        backup.contents().unwrap().report().epoch >= applied
    });
    cluster.kill(cheat).unwrap();
    tamper(&data_dir.join("store"), cluster.replica_key(cheat), alter);
    run_here(cluster, cheat, |no_scrub| no_scrub)
}

fn run_here<I: Intercept + Send + 'static>(
    cluster: &TestCluster,
    cheat: ReplicaId,
    intercept: impl FnOnce(NoScrub) -> I,
) -> Cheat {
    let data_dir = cluster.data_dir(cheat);
    let (charter, key) = (cluster.charter().clone(), cluster.replica_key(cheat).clone());
    let config = Config {
        levels: ledgerline_protocol::Levels::BUILT,
        charter,
        key,
        data_dir,
        listen: None,
        monitor: None,
        read_log: None,
        cache_bytes: ledgerline_storage::DEFAULT_CACHE_BYTES,
        memory_bytes: None,
    };
    let is_stopped = Arc::<AtomicBool>::default();
    let intercept = intercept(NoScrub { is_stopped: is_stopped.clone() });
    let thread = Some(std::thread::spawn(|| ledgerline_server::run(config, intercept)));
    let running = Cheat { is_stopped, thread };
    cluster.wait_until_sealed_by(&cluster.replicas());
    running
}

async fn assert_named(alter: impl FnMut(&[u8], &[u8]) -> Option<Change>, finding: &str) {
    assert_named_in(start().await, alter, finding).await;
}

async fn assert_named_in(
    (mut cluster, load): (TestCluster, Load),
    alter: impl FnMut(&[u8], &[u8]) -> Option<Change>,
    finding: &str,
) {
    let _cheat = cheat(&mut cluster, replica(0, 2), alter);
    // The five others are enough to convict, and so are four.
    for dead in [None, Some(replica(0, 4))] {
        dead.into_iter().for_each(|dead| cluster.kill(dead).unwrap());
        let output = audit(&cluster);
        assert_fails_with(&output, "altered, or lying: s0-2 (run by m2)\n");
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(said.contains(&format!("s0-2 (run by m2): {finding}")), "{said}");
    }
    load.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn honest_replicas_pass_and_a_dead_one_is_not_accused() {
    let (mut cluster, load) = start().await;
    let said = printed_by(&audit(&cluster));
    assert!(said.starts_with("shard 0: 6 of 6 replicas agree on seals 1 to"), "{said}");
    assert!(!said.contains("and 1 of data"), "{said}");
    cluster.kill(replica(0, 4)).unwrap();
    assert_fails_with(&audit(&cluster), "error: the audit could not check s0-4 (run by m4)\n");
    load.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_with_one_altered_value_is_named() {
    assert_named(|key, row| Some(flipped(key, row, find_value(row)?)), "its data differs").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_dropped_a_record_from_a_later_page_is_named() {
    let drop = |key: &[u8], _: &[u8]| {
        key.ends_with(b"once/r0/load-m3/00000001").then(|| Change::Delete { key: key.to_vec() })
    };
    assert_named(drop, "its data differs").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_with_an_altered_header_is_named() {
    let mut slices = 0;
    let alter_the_first = |key: &[u8], row: &[u8]| {
        let is_slice = key[0] == HISTORY && !key.ends_with(&[0; 4]);
        slices += usize::from(is_slice);
        (is_slice && slices == 1).then(|| flipped(key, row, row.len() - 1))
    };
    // A replica that starts checks the history after its watermark, and the cheat's code is honest in that.
    let (cluster, load) = start().await;
    cluster.wait_until_sealed();
    tokio::time::sleep(Duration::from_secs(6)).await;
    (0..2).for_each(|_| cluster.wait_until_sealed());
    assert_named_in((cluster, load), alter_the_first, "its history differs").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_with_an_altered_seal_is_named() {
    const IN_THE_ROOT: usize = 50;
    let second_seal = [&[HISTORY][..], &2_u64.to_be_bytes(), &[0; 4]].concat();
    let alter =
        |key: &[u8], row: &[u8]| (key == second_seal).then(|| flipped(key, row, IN_THE_ROOT));
    assert_named(alter, "its seal of epoch 2 is not the chain's").await;
}

#[test]
fn an_audit_gives_up_on_a_liar_that_dawdles() {
    audit_beside_a_dawdler();
}

#[test]
#[ignore = "it is timed"]
fn one_liar_cannot_draw_out_an_audit() {
    let took = audit_beside_a_dawdler();
    assert!(took < Duration::from_secs(24), "it took {took:?}");
}

/// The liar's answers are all true, so an audit that waited for them would find it sound. Returns how long it took.
fn audit_beside_a_dawdler() -> Duration {
    let (mut cluster, liar) = (TestCluster::start(&Plan::default()), replica(0, 5));
    cluster.wait_until_sealed();
    cluster.kill(liar).unwrap();
    let _liar = run_here(&cluster, liar, |cheat| Dawdler { cheat, held: Vec::new() });
    cluster.wait_for(&[replica(0, 0)], |health| health.applied >= Epoch(15)).unwrap();
    let (began, output) = (Instant::now(), audit(&cluster));
    let took = began.elapsed();
    assert_fails_with(&output, "error: the audit could not check s0-5 (run by m5)\n");
    took
}
