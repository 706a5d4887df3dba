//! The cluster under test: made, started or merely found, with its liars in their seats.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_client::secrecy::{Names, Pseudonyms, Secret};
use ledgerline_client::{MemberId, hides_names};
use ledgerline_cluster::{Cluster, Plan};
use ledgerline_harbor::{INSURER, keep_contracts_everywhere};
use ledgerline_history::Trace;
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{Charter, ReplicaId, Seat, Timing};
use tempfile::TempDir;

use crate::Options;
use crate::faults::FaultKind;
use crate::options::Contracts;
use crate::slice::Slice;

pub(crate) const MEMBERS: u16 = 340;

pub(crate) struct Rig {
    /// Before the folder, so that the processes have gone by the time that it is removed.
    pub cluster: RefCell<Cluster>,
    pub charter: Arc<Charter>,
    pub binary: PathBuf,
    /// Whether it may hold data from before.
    pub reused: bool,
    /// Whether its replicas are started by hand, on any hosts, and known only by what they answer.
    pub remote: bool,
    /// Those that the benchmark seats, with the kind of each.
    pub liars: BTreeMap<ReplicaId, String>,
    /// Those that someone else does.
    lying: BTreeSet<ReplicaId>,
    _turn: File,
    _temporary: Option<TempDir>,
}

/// Another run would move money while this one reads the balances back, and so spoil its audit.
/// Every run has a first slice, so it is enough that no slice runs twice from one folder.
fn take_turn(dir: &Path, slice: Slice) -> Result<File> {
    let path = dir.join(format!("bench-{}.lock", slice.number));
    let file = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("another run is still using {}", dir.display()),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn plan(options: &Options, trace: Option<&Trace>) -> Result<Plan> {
    let Some(trace) = trace else {
        let mut plan = Plan::new(options.shards, options.members.unwrap_or(MEMBERS))
            .with_application(ledgerline_harbor::tables());
        if options.contracts == Contracts::Everywhere {
            keep_contracts_everywhere(&mut plan.tables);
        }
        if let Some(dollars) = options.credit_limit {
            let limits = plan.tables.iter_mut().filter_map(|table| table.credit.get_mut(INSURER));
            limits.for_each(|limit| *limit = 100 * u64::from(dollars));
        }
        return Ok(plan);
    };
    ensure!(trace.members <= u16::MAX.into(), "the trace has too many members");
    let members = options.members.unwrap_or((trace.members as u16).max(REPLICAS as u16));
    Ok(Plan {
        regions: trace.regions.clamp(1, options.shards.into()) as u16,
        ..Plan::new(options.shards, members).with_application(ledgerline_harbor::tables())
    })
}

fn stretched(mut plan: Plan, by: u32) -> Plan {
    let Timing { epoch_ms, close_after_ms, grace_ms, .. } = &mut plan.timing;
    [epoch_ms, close_after_ms, grace_ms].into_iter().for_each(|ms| *ms *= by);
    plan
}

impl Rig {
    /// Each member's key for pseudonyms, if the consortium has them.
    pub fn pseudonyms(&self) -> Vec<Pseudonyms> {
        let members =
            if hides_names(&self.charter) { self.charter.terms().members.len() } else { 0 };
        let cluster = self.cluster.borrow();
        let secret =
            |member| Secret::of_signing_seed(cluster.member_key(MemberId(member)).expose_seed());
        (0..members as u16).filter_map(|member| Names::of(&secret(member)).pseudonyms).collect()
    }

    /// Starts nothing yet.
    pub fn new(binary: &Path, options: &Options, trace: Option<&Trace>) -> Result<Rig> {
        let (dir, temporary) = match &options.cluster {
            Some(dir) => (dir.clone(), None),
            None => {
                let temporary = TempDir::with_prefix("ledgerline-bench-")?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        let is_reused = options.cluster.is_some() || options.find_rate;
        ensure!(
            !(is_reused && options.faults.contains(&FaultKind::Amend)),
            "--faults amend retires the cluster's keys, so not with --cluster or --find-rate"
        );
        if let Some(tape) = &options.tape {
            std::fs::create_dir(tape)
                .with_context(|| format!("cannot create {}", tape.display()))?;
        }
        let remote = options.slice.is_some();
        let reused = remote || Cluster::exists(&dir);
        let mut cluster = match reused {
            true => Cluster::open(dir)?,
            false => Cluster::create(dir, &stretched(plan(options, trace)?, options.stretch))?,
        };
        cluster.memory_mib = None;
        let _turn = take_turn(cluster.dir(), options.slice.unwrap_or(Slice::WHOLE))?;
        let charter = cluster.charter().clone();
        let mut liars = BTreeMap::new();
        for shard in charter.shards() {
            let present = shard.replicas().find_map(|one| Some((one, cluster.liar(one)?.into())));
            let seat = shard.replica(Seat::wrapping(shard.0.into()));
            let seat = present.as_ref().map_or(seat, |(replica, _)| *replica);
            liars.extend(options.liars.0.map(|kind| (seat, kind.to_string())).or(present));
        }
        let unchanged = liars.iter().all(|(replica, kind)| cluster.liar(*replica) == Some(kind));
        let unchanged = unchanged && options.faults.is_empty() && options.tape.is_none();
        ensure!(
            !cluster.is_running() || (unchanged && options.round_trips_ms() == [0; 2]),
            "--liars, --faults, --tape and --round-trip-ms restart replicas: stop the cluster, and \
             let the benchmark start it"
        );
        let named = |name: &String| {
            let replica = charter.replicas().find(|replica| replica.to_string() == *name);
            replica.with_context(|| format!("the charter has no replica {name}"))
        };
        let lying = options.lying.iter().map(named).collect::<Result<_>>()?;
        let (cluster, binary) = (cluster.into(), binary.to_owned());
        Ok(Rig {
            cluster,
            charter,
            binary,
            reused,
            remote,
            liars,
            lying,
            _turn,
            _temporary: temporary,
        })
    }

    /// Starts the cluster unless it is running.
    pub fn start(&self, options: &Options) -> Result<()> {
        if self.remote {
            return Ok(());
        }
        let mut cluster = self.cluster.borrow_mut();
        if cluster.is_running() {
            return Ok(());
        }
        for (replica, kind) in &self.liars {
            cluster.set_subcommand(*replica, ["liar", "--kind", kind].map(String::from).into());
        }
        let is_wrapped = options.faults.iter().any(|it| it.needs_a_switch())
            || options.tape.is_some()
            || options.round_trips_ms() != [0; 2];
        let stretch = format!("--stretch={}", options.stretch);
        for (place, replica) in self.honest().enumerate().filter(|_| is_wrapped) {
            let mut taping = Vec::new();
            if let Some(tape) = &options.tape {
                taping.extend([format!("--tape={}", tape.display()), stretch.clone()]);
                taping.extend((place == 0).then(|| "--recorded".into()));
            }
            let switch = switch(&cluster, replica);
            std::fs::write(&switch, "")?;
            let [within, between] = options.round_trips_ms();
            let within = format!("--round-trip-ms={within}");
            let between = format!("--region-round-trip-ms={between}");
            let words = ["bench-replica", "--switch", &switch.to_string_lossy(), &within, &between];
            cluster.set_subcommand(replica, [words.map(String::from).into(), taping].concat());
        }
        Ok(cluster.start(&self.binary)?)
    }

    pub fn is_liar(&self, replica: ReplicaId) -> bool {
        self.liars.contains_key(&replica) || self.lying.contains(&replica)
    }

    pub fn honest(&self) -> impl Iterator<Item = ReplicaId> {
        self.charter.replicas().filter(|replica| !self.is_liar(*replica))
    }

    /// Those of the replicas that are running.
    pub fn processes(&self) -> Vec<u32> {
        self.charter.replicas().filter_map(|replica| self.cluster.borrow().pid(replica)).collect()
    }

    /// The replicas that have ended of their own accord, with their last words. Retiring is no death.
    pub fn deaths(&self) -> Vec<String> {
        let cluster = self.cluster.borrow();
        let death = |replica| format!("replica {replica} died: {}", cluster.last_words(replica));
        let deaths = cluster.dead().into_iter().map(death);
        deaths.filter(|words| !words.contains("this key has been retired")).collect()
    }
}

/// The file that says what a replica is cut off from.
pub(crate) fn switch(cluster: &Cluster, replica: ReplicaId) -> PathBuf {
    cluster.dir().join(format!("run/{replica}.cut"))
}

/// It has no pseudonyms, so a test needs no member's key.
#[cfg(test)]
pub(crate) fn charter_of(shards: u16, members: u16) -> Arc<Charter> {
    let dir = tempfile::tempdir().unwrap();
    let tables = [ledgerline_harbor::claims_tables(false), ledgerline_cluster::trace_tables()];
    let plan = Plan { tables: tables.concat(), ..Plan::new(shards, members) };
    Cluster::create(&dir, &plan).unwrap().charter().clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slices_of_a_run_share_a_folder_but_two_runs_do_not() {
        let dir = tempfile::tempdir().unwrap();
        let take = |slice: &str| take_turn(dir.path(), slice.parse().unwrap());
        let _run = [take("1/2").unwrap(), take("2/2").unwrap()];
        assert!(take("1/1").unwrap_err().to_string().starts_with("another run"));
    }
}
