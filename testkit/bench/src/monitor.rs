//! Watching the replicas from outside: what they use, what they count, and how far they have got.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use ledgerline_adversary::open_key;
use ledgerline_client::{Client, Error, Transaction};
use ledgerline_cluster::Usage;
use ledgerline_protocol::{Epoch, Health, MemberId, Phase, ReplicaId, ShardId, TransactionId};
use tokio::time::{sleep, timeout};

use crate::clock::wall_clock;
use crate::rig::Rig;
use crate::slice::Slice;

/// How long a replica may take to start, to recover from a fault, or to seal.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);

/// The name of the thread on which a generator's hostile clients run.
pub(crate) const HOSTILE_THREAD: &str = "hostile";

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(100);
const SAMPLE_EVERY: Duration = Duration::from_millis(250);
pub(crate) const SURVEY_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Count {
    ReplicaCpuUs,
    GeneratorCpuUs,
    WrittenBytes,
    Verifications,
    /// Transactions that an honest replica named as waiting for a verdict. It names only a few at a time.
    Stranded,
    Event(String),
    /// The rest are of honest replicas alone. Unlike events, they stop counting when the load ends.
    VoterCpuUs,
    HonestCpuUs,
    Parts,
    Reads,
    Scans,
    /// What the hostile clients' threads took of the generators' time.
    HostileCpuUs,
    /// The liars' answers about their health, and those of them that said they were serving.
    LiarAnswers,
    LiarServing,
}

/// What was used and counted since the last [`Monitor::take`].
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Totals {
    pub counts: BTreeMap<Count, u64>,
    /// Like the replicas' CPU and writes, it is known only of those on this machine.
    pub replica_rss_bytes: Option<u64>,
    /// The highest readings of each second.
    pub gauges: Vec<Gauges>,
}

/// What must not grow under a steady load, each at the honest replica or shard where it is largest.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gauges {
    pub rss_bytes: u64,
    pub transactions: u64,
    pub newest_seal_age_ms: u64,
}

impl Gauges {
    fn raise_to(&mut self, other: Gauges) {
        self.rss_bytes = self.rss_bytes.max(other.rss_bytes);
        self.transactions = self.transactions.max(other.transactions);
        self.newest_seal_age_ms = self.newest_seal_age_ms.max(other.newest_seal_age_ms);
    }
}

impl Totals {
    pub fn of(&self, count: &Count) -> Option<f64> {
        self.counts.get(count).map(|total| *total as f64)
    }

    /// Takes in another host's. Each has generators of its own, but all watch the same replicas.
    pub fn absorb(&mut self, other: Totals) {
        for (count, theirs) in other.counts {
            let is_own = matches!(count, Count::GeneratorCpuUs | Count::HostileCpuUs);
            let ours = self.counts.entry(count).or_default();
            *ours = if is_own { ours.saturating_add(theirs) } else { theirs.max(*ours) };
        }
        self.replica_rss_bytes = self.replica_rss_bytes.max(other.replica_rss_bytes);
        other.gauges.into_iter().enumerate().for_each(|(second, it)| self.gauge(second, it));
    }

    pub fn add_events(&mut self, later: Totals) {
        for (count, more) in later.counts {
            if matches!(count, Count::Event(_)) {
                *self.counts.entry(count).or_default() += more;
            }
        }
    }

    fn gauge(&mut self, second: usize, reading: Gauges) {
        self.gauges.resize(self.gauges.len().max(second + 1), Gauges::default());
        self.gauges[second].raise_to(reading);
    }
}

/// Adds up counters that each process starts from 0, across kills and restarts.
#[derive(Default)]
struct Meter {
    last: BTreeMap<(u32, Count), u64>,
    totals: Totals,
    /// The newest that any honest replica of each shard has shown. A shard too busy to answer ages.
    sealed: BTreeMap<ShardId, Epoch>,
    /// As each honest replica last said.
    transactions: BTreeMap<ReplicaId, u64>,
    stranded: BTreeSet<TransactionId>,
}

impl Meter {
    fn observe(&mut self, process: u32, count: Count, value: u64) {
        let last = self.last.insert((process, count.clone()), value).unwrap_or(0);
        self.add(count, value.checked_sub(last).unwrap_or(value));
    }

    fn add(&mut self, count: Count, more: u64) {
        let total = self.totals.counts.entry(count).or_default();
        *total = total.saturating_add(more);
    }
}

pub(crate) struct Monitor<'a> {
    rig: &'a Rig,
    client: Client,
    meter: RefCell<Meter>,
    /// The replicas that an honest one has caught signing two contradictory statements.
    accused: RefCell<BTreeSet<ReplicaId>>,
}

impl<'a> Monitor<'a> {
    /// Each slice asks as another member, since replicas bound any one member's connections.
    pub async fn new(rig: &'a Rig, slice: Slice) -> Result<Monitor<'a>> {
        let member = usize::from(slice.number - 1) % rig.charter.terms().members.len();
        let key = rig.cluster.borrow().member_key(MemberId(member as u16)).clone();
        let client = Client::connect(rig.charter.clone(), &key).await?;
        Ok(Monitor { rig, client, meter: RefCell::default(), accused: RefCell::default() })
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Keeps the totals up to date, so that little is lost with a replica that is killed.
    pub async fn watch(&self, generators: &[u32]) {
        let began = Instant::now();
        let sampling = async {
            loop {
                sleep(SAMPLE_EVERY).await;
                let rss_bytes = self.sample(generators);
                let mut meter = self.meter.borrow_mut();
                let oldest = meter.sealed.values().min().copied().unwrap_or_default();
                let age = wall_clock().since(self.rig.charter.end_of(oldest));
                let transactions = meter.transactions.values().max().copied().unwrap_or(0);
                let newest_seal_age_ms = age.as_millis() as u64;
                let reading = Gauges { rss_bytes, transactions, newest_seal_age_ms };
                meter.totals.gauge(began.elapsed().as_secs() as usize, reading);
            }
        };
        let surveying = self.rig.charter.replicas().zip(0..).map(async |(replica, place)| {
            loop {
                tokio::join!(sleep(SAMPLE_EVERY), self.ask(replica, place));
            }
        });
        tokio::select! { () = sampling => {}, _ = join_all(surveying) => {} }
    }

    pub fn take(&self) -> Totals {
        std::mem::take(&mut self.meter.borrow_mut().totals)
    }

    /// Asks the operating system about every process, and returns the size of the largest replica.
    pub fn sample(&self, generators: &[u32]) -> u64 {
        let (cluster, mut meter) = (self.rig.cluster.borrow(), self.meter.borrow_mut());
        let usage = |process| Some((process, Usage::of(process)?));
        let local = |it| Some((it, usage(cluster.pid(it).filter(|_| !self.rig.remote)?)?));
        let mut largest = None;
        for (replica, (process, usage)) in self.rig.charter.replicas().filter_map(local) {
            if !self.rig.is_liar(replica) {
                meter.observe(process, Count::VoterCpuUs, usage.main_thread_cpu.as_micros() as u64);
                meter.observe(process, Count::HonestCpuUs, usage.cpu.as_micros() as u64);
            }
            meter.observe(process, Count::ReplicaCpuUs, usage.cpu.as_micros() as u64);
            meter.observe(process, Count::WrittenBytes, usage.written_bytes);
            largest = largest.max(Some(usage.rss_bytes));
        }
        meter.totals.replica_rss_bytes = meter.totals.replica_rss_bytes.max(largest);
        for (process, usage) in generators.iter().copied().filter_map(usage) {
            meter.observe(process, Count::GeneratorCpuUs, usage.cpu.as_micros() as u64);
            if let Some(cpu) = Usage::of_thread(process, HOSTILE_THREAD) {
                meter.observe(process, Count::HostileCpuUs, cpu.as_micros() as u64);
            }
        }
        largest.unwrap_or(0)
    }

    /// Asks every replica about itself, and returns how far behind the slowest honest one's seals are.
    pub async fn survey(&self) -> Duration {
        let replicas = self.rig.charter.replicas().zip(0..);
        let lags = join_all(replicas.map(|(replica, place)| self.ask(replica, place)));
        lags.await.into_iter().flatten().max().unwrap_or_default()
    }

    /// Notes one replica's word on itself, and if it is honest and serving, returns its seals' age.
    async fn ask(&self, replica: ReplicaId, place: u32) -> Option<Duration> {
        // Of a process on another host, a restart shows only as counts that have fallen.
        let pid = self.rig.cluster.borrow().pid(replica);
        let process = if self.rig.remote { place } else { pid? };
        let health = self.health(replica).await?;
        let mut meter = self.meter.borrow_mut();
        meter.observe(process, Count::Verifications, health.verifications);
        if self.rig.is_liar(replica) {
            meter.add(Count::LiarAnswers, 1);
            meter.add(Count::LiarServing, (health.phase == Phase::Serving).into());
            return None;
        }
        for (name, count) in health.events {
            match name.as_str() {
                "part_arrived" => meter.observe(process, Count::Parts, count),
                "read_asked" => meter.observe(process, Count::Reads, count),
                "scan_asked" => meter.observe(process, Count::Scans, count),
                name if ledgerline_protocol::Load::NAMES.contains(&name) => {}
                _ => meter.observe(process, Count::Event(name), count),
            }
        }
        let stranded = health.stranded.iter().filter(|it| !it.awaited.is_empty());
        meter.stranded.extend(stranded.map(|it| it.header.id()));
        let stranded = meter.stranded.len() as u64;
        meter.observe(0, Count::Stranded, stranded);
        meter.transactions.insert(replica, health.transactions);
        let sealed = meter.sealed.entry(replica.shard).or_default();
        *sealed = health.applied.max(*sealed);
        self.accused.borrow_mut().extend(health.contradictions.iter().map(|one| one.accused()));
        let lag = wall_clock().since(self.rig.charter.end_of(health.applied));
        (health.phase == Phase::Serving).then_some(lag)
    }

    pub fn accused(&self) -> BTreeSet<ReplicaId> {
        self.accused.borrow().clone()
    }

    async fn health(&self, replica: ReplicaId) -> Option<Health> {
        timeout(ANSWER_WITHIN, self.client.health(replica)).await.ok()?.ok()
    }

    /// Waits until each of `replicas` is serving, and has the seal of `epoch` in its store.
    pub async fn wait_for(
        &self,
        replicas: impl IntoIterator<Item = ReplicaId>,
        epoch: Epoch,
    ) -> Result<()> {
        let is_there = |health: &Health| health.phase == Phase::Serving && health.applied >= epoch;
        self.wait_until(replicas, &format!("service, and for seal {epoch}"), is_there).await
    }

    /// Waits until each of `replicas` counts again, so that the next fault is its shard's only one.
    pub async fn wait_until_ready(&self, replicas: &[ReplicaId]) -> Result<()> {
        self.wait_until(replicas.iter().copied(), "readiness", |health| health.ready).await
    }

    /// A replica cannot know that its store is damaged until it reads the damage, if it ever does.
    pub async fn wait_for_refill(&self, replica: ReplicaId) {
        let has_begun = |health: &Health| {
            health.events.iter().any(|(name, count)| name == "full_copy" && *count > 0)
        };
        _ = timeout(PATIENCE / 3, self.wait_until([replica], "a refill", has_begun)).await;
    }

    async fn wait_until(
        &self,
        replicas: impl IntoIterator<Item = ReplicaId>,
        what: &str,
        is_there: impl Fn(&Health) -> bool,
    ) -> Result<()> {
        let (start, mut awaited) = (Instant::now(), Vec::from_iter(replicas));
        loop {
            let healths = join_all(awaited.iter().map(|replica| self.health(*replica))).await;
            let mut behind: Vec<_> = awaited.into_iter().zip(healths).collect();
            behind.retain(|(_, health)| !health.as_ref().is_some_and(&is_there));
            awaited = behind.iter().map(|(replica, _)| *replica).collect();
            if awaited.is_empty() {
                return Ok(());
            }
            if let Some(death) = self.rig.deaths().pop() {
                bail!(death);
            }
            if start.elapsed() > PATIENCE {
                let behind: Vec<String> = behind.iter().map(describe).collect();
                bail!("gave up waiting for {what}: {}", behind.join(", "));
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// Runs a transaction that needs `shard`'s votes and no other's, and that writes nothing.
    pub async fn probe(&self, shard: ShardId) -> Result<(), Error> {
        let key = &open_key(self.client.charter(), shard, "probe");
        let read = |transaction: Transaction| async move { transaction.get(key).await };
        self.client.transact(read).await.map(drop)
    }
}

fn describe((replica, health): &(ReplicaId, Option<Health>)) -> String {
    match health {
        Some(Health { phase, applied, undecided, .. }) => {
            format!("{replica} ({phase:?}, at seal {applied}, {undecided} undecided)")
        }
        None => format!("{replica} (no answer)"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_add_up_across_restarts() {
        let mut meter = Meter::default();
        meter.observe(1, Count::Verifications, 1_000);
        meter.totals = Totals::default();
        for (process, value) in [(1, 1_010), (1, 1_030), (2, 5), (2, 7), (2, 3)] {
            meter.observe(process, Count::Verifications, value);
        }
        assert_eq!(meter.totals.of(&Count::Verifications), Some(30.0 + 7.0 + 3.0));
    }
}
