//! The results, as JSON for tools and as a summary for people. `testkit/bench/README.md` defines each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ledgerline_protocol::Charter;
use serde::Serialize;

use crate::audit::audit;
use crate::backlog::Backlog;
use crate::facts::{Ending, Facts, Outcome};
use crate::faults::Injected;
use crate::findings::Findings;
use crate::job::Apart;
use crate::latency::{Service, ratio};
use crate::monitor::Count;
use crate::phases::{Group, OldReads, Phase, by_shard, old_reads, phases};

const P99_LIMIT_MS: f64 = 250.0;
const DISTANT_P99_LIMIT_MS: f64 = 500.0;
const LEAST_SAVED_SHARE: f64 = 0.999;

/// Seals that are later than this, beyond the charter's own delays, are a queue that is growing.
const SEAL_SLACK: Duration = Duration::from_secs(3);

const VIOLATIONS_LISTED: usize = 20;

const MEGABYTE: f64 = 1e6;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub shards: usize,
    pub members: usize,
    pub generators: usize,
    pub seed: u64,
    pub seconds: f64,
    pub liars: usize,
    pub liars_caught: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub liars_serving_share: Option<f64>,
    pub hostile_members: usize,
    pub hostile_transactions: u64,
    pub hostile_held_share: f64,
    #[serde(flatten)]
    pub service: Service,
    /// What `service` leaves out.
    #[serde(flatten)]
    pub apart: BTreeMap<Apart, Service>,
    /// After a split: all honest transactions again, as `keys_moved` and `keys_unmoved`.
    #[serde(flatten)]
    pub halves: BTreeMap<&'static str, Service>,
    pub phases: Vec<Phase>,
    /// By its size, the calls that read an old document. `service` counts them too.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub old_reads: BTreeMap<u32, OldReads>,
    pub by_shard: BTreeMap<u16, Group>,
    /// In the order of the slices, and of each one's generators.
    pub by_generator: Vec<Group>,
    /// Honest transactions that ended as unknown, though every shard had four working replicas.
    pub unknown_with_quorum: usize,
    /// Whether this rate meets the benchmark's conditions.
    pub holds: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_us_per_tx: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replica_cpu_us_per_tx: Option<f64>,
    pub client_cpu_us_per_tx: f64,
    /// The attackers' own part of that.
    pub hostile_cpu_us_per_tx: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub voter_us_per_part: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replica_us_per_part: Option<f64>,
    pub reads_per_tx: f64,
    pub scans_per_tx: f64,
    pub verifications_per_tx: f64,
    pub client_verifications_per_tx: f64,
    pub reference_verify_us: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replica_rss_mb_max: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_written_mb: Option<f64>,
    pub seal_lag_s: f64,
    #[serde(flatten)]
    pub backlog: Backlog,
    /// Transactions that were seen to wait for the verdict of a shard without its quorum.
    pub stranded_transactions: u64,
    pub events: BTreeMap<String, u64>,
    pub faults_injected: usize,
    pub faults: Vec<Injected>,
    pub audited_commits: usize,
    pub audited_keys: usize,
    pub violations: usize,
    pub first_violations: Vec<String>,
    pub setup_s: f64,
    pub audit_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub found_rate: Option<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tried: Vec<Tried>,
}

/// One step of a search.
#[derive(Clone, Debug, Serialize)]
pub struct Tried {
    pub rate: f64,
    pub held: bool,
    pub saved_share: f64,
    pub p99_ms: f64,
    pub seal_lag_s: f64,
    pub cpu_us_per_tx: f64,
}

fn violations(charter: &Charter, findings: &Findings) -> Vec<String> {
    let breaches = findings.read_back.map(|_| audit(charter, &findings.facts)).unwrap_or_default();
    let honest = findings.caught.difference(&findings.setting.liars);
    let accused = honest.map(|one| format!("honest {one} contradicted itself"));
    breaches
        .iter()
        .map(ToString::to_string)
        .chain(findings.troubles.clone())
        .chain(accused)
        .collect()
}

fn unknown_with_quorum<'a>(
    endings: impl Iterator<Item = &'a Ending>,
    faults: &[Injected],
) -> usize {
    let outages = Vec::from_iter(faults.iter().filter_map(Injected::without_quorum));
    let met_outage = |ending: &Ending| {
        let [start_s, end_s] = [ending.start_us, ending.end_us].map(|us| us as f64 / 1e6);
        outages.iter().any(|outage| outage.start <= end_s && start_s <= outage.end)
    };
    endings.filter(|ending| ending.outcome == Outcome::Unknown && !met_outage(ending)).count()
}

fn halves<'a>(
    endings: impl Iterator<Item = &'a Ending>,
    duration_us: u64,
) -> BTreeMap<&'static str, Service> {
    let (moved, unmoved): (Vec<_>, _) = endings.partition(|ending| ending.is_moved);
    if moved.is_empty() {
        return BTreeMap::new();
    }
    let halves = [("keys_moved", moved), ("keys_unmoved", unmoved)];
    halves.map(|(name, endings)| (name, Service::new(endings, duration_us))).into()
}

impl Report {
    /// Audits the findings, and works out the figures.
    pub(crate) fn new(charter: &Charter, findings: Findings) -> Report {
        let auditing = Instant::now();
        let mut violations = violations(charter, &findings);
        let audit_s = findings.audit_s + auditing.elapsed().as_secs_f64();
        let Findings { setting, facts, totals, seal_lag_s, faults, .. } = findings;
        let hostile = &setting.hostile;
        let endings = facts.iter().flat_map(|facts| &facts.endings);
        let honest = endings.filter(|ending| !hostile.contains(&ending.member));
        let unknown_with_quorum = unknown_with_quorum(honest.clone(), &faults);
        let service_of = |apart: Option<&Apart>| {
            let endings = honest.clone().filter(|ending| setting.apart.get(&ending.id) == apart);
            Service::new(endings.collect(), setting.duration_us)
        };
        let service = service_of(None);
        let is_main =
            |it: &&Ending| !hostile.contains(&it.member) && !setting.apart.contains_key(&it.id);
        let of_generator =
            |facts: &Facts| Group::new(&Vec::from_iter(facts.endings.iter().filter(is_main)));
        let apart = BTreeSet::from_iter(setting.apart.values());
        let apart = apart.into_iter().map(|apart| (*apart, service_of(Some(apart)))).collect();
        let attacks = facts.iter().map(|facts| facts.attacks);
        let (sent, held) = attacks.fold((0, 0), |all, it| (all.0 + it.sent, all.1 + it.held));
        let backlog = Backlog::new(&totals.gauges, setting.duration_us);
        let per_tx = |total: f64| ratio(total, service.saved as f64);
        let timed = |count| totals.of(&count).unwrap_or(0.0);
        let per_part = |total: f64| ratio(total, timed(Count::Parts));
        let replica_cpu_us = totals.of(&Count::ReplicaCpuUs);
        let client_cpu_us = totals.of(&Count::GeneratorCpuUs).unwrap_or(0.0);
        let by_replicas = totals.of(&Count::Verifications).unwrap_or(0.0);
        let by_clients = facts.iter().map(|facts| facts.verifications).sum::<u64>() as f64;
        let events = totals.counts.iter().filter_map(|(count, total)| match count {
            Count::Event(name) if *total > 0 => Some((name.clone(), *total)),
            _ => None,
        });
        let oldest_seal = charter.timing().epoch() + charter.timing().close_after() + SEAL_SLACK;
        let p99_limit_ms = if setting.is_distant { DISTANT_P99_LIMIT_MS } else { P99_LIMIT_MS };
        Report {
            shards: charter.shards().len(),
            members: charter.terms().members.len(),
            generators: facts.len(),
            seed: setting.seed,
            seconds: setting.duration_us as f64 / 1e6,
            liars: setting.liars.len(),
            liars_caught: findings.caught.intersection(&setting.liars).count(),
            liars_serving_share: totals
                .of(&Count::LiarAnswers)
                .map(|answers| ratio(timed(Count::LiarServing), answers)),
            hostile_members: hostile.len(),
            hostile_transactions: sent,
            hostile_held_share: ratio(held as f64, sent as f64),
            holds: service.p99_ms < p99_limit_ms
                && service.saved_share >= LEAST_SAVED_SHARE
                && !service.outcomes.contains_key(Outcome::Unknown.name())
                && !service.latency_growing
                && !backlog.memory_growing
                && seal_lag_s.max(backlog.seal_age_max_s) <= oldest_seal.as_secs_f64()
                && violations.is_empty(),
            cpu_us_per_tx: replica_cpu_us.map(|replicas| per_tx(replicas + client_cpu_us)),
            replica_cpu_us_per_tx: replica_cpu_us.map(per_tx),
            client_cpu_us_per_tx: per_tx(client_cpu_us),
            hostile_cpu_us_per_tx: per_tx(timed(Count::HostileCpuUs)),
            voter_us_per_part: totals.of(&Count::VoterCpuUs).map(per_part),
            replica_us_per_part: totals.of(&Count::HonestCpuUs).map(per_part),
            reads_per_tx: per_tx(timed(Count::Reads)),
            scans_per_tx: per_tx(timed(Count::Scans)),
            verifications_per_tx: per_tx(by_replicas + by_clients),
            client_verifications_per_tx: per_tx(by_clients),
            reference_verify_us: findings.reference_verify_us,
            replica_rss_mb_max: totals.replica_rss_bytes.map(|bytes| bytes as f64 / MEGABYTE),
            disk_written_mb: totals.of(&Count::WrittenBytes).map(|bytes| bytes / MEGABYTE),
            seal_lag_s,
            stranded_transactions: totals.counts.get(&Count::Stranded).copied().unwrap_or(0),
            events: events.collect(),
            faults_injected: faults.len(),
            faults,
            audited_commits: facts.iter().map(|facts| facts.commits.len()).sum(),
            audited_keys: facts.iter().map(|facts| facts.finals.len()).sum(),
            violations: violations.len(),
            first_violations: violations.drain(..).take(VIOLATIONS_LISTED).collect(),
            setup_s: findings.setup_s,
            audit_s,
            found_rate: None,
            tried: Vec::new(),
            service,
            apart,
            phases: phases(honest.clone().filter(is_main)),
            old_reads: old_reads(honest.clone()),
            by_shard: by_shard(honest.clone().filter(is_main)),
            by_generator: facts.iter().map(of_generator).collect(),
            halves: halves(honest, setting.duration_us),
            unknown_with_quorum,
            backlog,
        }
    }

    pub(crate) fn as_tried(&self, rate: f64) -> Tried {
        let Report { holds: held, seal_lag_s, cpu_us_per_tx, .. } = *self;
        let Service { saved_share, p99_ms, .. } = self.service;
        Tried {
            rate,
            held,
            saved_share,
            p99_ms,
            seal_lag_s,
            cpu_us_per_tx: cpu_us_per_tx.unwrap_or(0.0),
        }
    }

    /// One line.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a report is plain data")
    }
}
