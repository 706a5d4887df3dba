//! Injecting faults under load, one at a time in each shard.

mod amending;
mod disk;
mod noise;
mod plan;
mod severable;
mod splitting;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use ledgerline_protocol::{Epoch, ReplicaId, Seat, ShardId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use tokio::sync::{Mutex, RwLock};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::clock::{Clock, wall_clock};
use crate::monitor::{Monitor, PATIENCE};
use crate::rig::{self, Rig};
use plan::Fault;
pub use plan::FaultKind;
pub(crate) use plan::{REGION_LOST_AFTER, plan};
use severable::Cut;
pub use severable::Severable;

/// A fault that was injected, and how the cluster took it.
#[derive(Clone, Debug, Serialize)]
pub struct Injected {
    pub kind: FaultKind,
    pub what: String,
    pub at_s: f64,
    pub ended_s: f64,
    /// From its end until each replica that it struck was serving again.
    pub serving_after_ms: Option<f64>,
    /// Where it cost a quorum: from its end until a transaction was saved on each shard it struck.
    pub service_back_after_ms: Option<f64>,
    /// Where it cost a quorum: from its end until each replica that it struck had the seal of that time.
    pub sealing_after_ms: Option<f64>,
    /// Where it cost one shard its quorum: whether each of the others saved a transaction meanwhile,
    /// unless it was in an outage of its own.
    pub other_shards_went_on: Option<bool>,
    /// For a pause: whether the first replica that it struck gave no answer to a question meanwhile.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub was_silent: Option<bool>,
    /// For a split: from its first epoch until the child confirmed a read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moved_keys_paused_ms: Option<f64>,
    /// For a split: the parts a second that the parent and the child then voted for, as shares of the parent's before.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shares_of_parts: Option<[f64; 2]>,
    /// Why it could not be injected, or was not recovered from.
    pub trouble: Option<String>,
}

impl Injected {
    /// The time, in seconds of the run, in which some shard may not have had a quorum. A liar and one fault leave it one.
    pub(crate) fn without_quorum(&self) -> Option<Range<f64>> {
        let serving_at_s = self.ended_s + self.serving_after_ms.unwrap_or(f64::INFINITY) / 1e3;
        self.kind.costs_a_quorum().then_some(self.at_s..serving_at_s)
    }
}

pub(crate) struct Injector<'a> {
    rig: &'a Rig,
    monitor: &'a Monitor<'a>,
    generators: &'a [u32],
    clock: Clock,
    /// A fault on every shard takes this alone, and any other shares it.
    everything: RwLock<()>,
    shards: BTreeMap<ShardId, Mutex<()>>,
    /// When each shard that has lost its quorum was saving again, or `u64::MAX` until it is.
    back_at_us: RefCell<BTreeMap<ShardId, u64>>,
}

impl<'a> Injector<'a> {
    pub fn new(
        rig: &'a Rig,
        monitor: &'a Monitor<'a>,
        generators: &'a [u32],
        clock: Clock,
    ) -> Injector<'a> {
        let shards = rig.charter.shards().map(|shard| (shard, Mutex::default())).collect();
        let (everything, back_at_us) = Default::default();
        Injector { rig, monitor, generators, clock, everything, shards, back_at_us }
    }

    /// Returns once all are over and recovered from. A fault waits for the one before it in its
    /// shard, and is left out if the load has ended by then.
    pub async fn inject(&self, faults: &[Fault], duration_us: u64) -> Vec<Injected> {
        let in_turn = async |fault: &Fault| {
            self.clock.sleep_until(fault.due_us).await;
            let (_alone, _shared, _shard);
            if fault.kind.strikes_every_shard() {
                _alone = self.everything.write().await;
            } else {
                _shard = self.shards[&fault.victims[0].shard].lock().await;
                _shared = self.everything.read().await;
            }
            if self.clock.now_us() < duration_us { Some(self.run(fault).await) } else { None }
        };
        join_all(faults.iter().map(in_turn)).await.into_iter().flatten().collect()
    }

    async fn run(&self, fault: &Fault) -> Injected {
        let seconds = || self.clock.now_us() as f64 / 1e6;
        let mut injected = Injected {
            kind: fault.kind,
            what: fault.victims[0].to_string(),
            at_s: seconds(),
            ended_s: 0.0,
            serving_after_ms: None,
            service_back_after_ms: None,
            sealing_after_ms: None,
            other_shards_went_on: None,
            was_silent: None,
            moved_keys_paused_ms: None,
            shares_of_parts: None,
            trouble: None,
        };
        let mut result = self.strike(fault, &mut injected).await;
        injected.ended_s = seconds();
        if result.is_ok() {
            result = self.await_recovery(fault, &mut injected).await;
        }
        injected.trouble = result.err().map(|error| format!("{error:#}"));
        injected
    }

    fn struck(&self, fault: &Fault) -> Vec<ReplicaId> {
        match fault.kind {
            FaultKind::RestartAll | FaultKind::Noise => self.rig.charter.replicas().collect(),
            FaultKind::QuorumLoss => fault.victims.into(),
            FaultKind::LoseRegion => {
                let (charter, last) = (&self.rig.charter, self.rig.charter.regions().last());
                charter
                    .replicas()
                    .filter(|it| Some(&*charter.shard(it.shard).region) == last)
                    .collect()
            }
            kind if kind.strikes_one_of_each_shard() => {
                let honest_in = |shard: ShardId| {
                    let mut candidates = fault.victims.iter().map(|it| shard.replica(it.seat));
                    candidates.find(|replica| !self.rig.is_liar(*replica))
                };
                self.rig.charter.shards().filter_map(honest_in).collect()
            }
            _ => vec![fault.victims[0]],
        }
    }

    async fn strike(&self, fault: &Fault, injected: &mut Injected) -> Result<()> {
        let (cluster, [victim, second, third]) = (&self.rig.cluster, fault.victims);
        let folder = cluster.borrow().data_dir(victim);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(fault.seed);
        let kill = || cluster.borrow_mut().kill_together(&self.struck(fault));
        if fault.kind.strikes_one_of_each_shard() {
            injected.what = "a replica of every shard".into();
        }
        if fault.kind == FaultKind::LoseRegion {
            injected.what = "the last region".into();
        }
        match fault.kind {
            FaultKind::Pause | FaultKind::PauseEach | FaultKind::LoseRegion => {
                let struck = self.struck(fault);
                struck.iter().try_for_each(|replica| cluster.borrow().pause(*replica))?;
                let asked = timeout(fault.length, self.monitor.client().health(struck[0]));
                let (answer, ()) = tokio::join!(asked, sleep(fault.length));
                injected.was_silent = Some(!matches!(answer, Ok(Ok(_))));
                return Ok(struck.iter().try_for_each(|it| cluster.borrow().resume(*it))?);
            }
            FaultKind::Noise => {
                injected.what = "every process".into();
                let processes = [&self.rig.processes(), self.generators].concat();
                return noise::disturb(&processes, fault.length, fault.seed).await;
            }
            FaultKind::Partition => {
                let cut = Cut::ALL[random.random_range(0..Cut::ALL.len())];
                injected.what = format!("{victim} from {}", cut.name());
                return self.switch_for_a_while(fault, cut.name()).await;
            }
            FaultKind::SlowEach => return self.switch_for_a_while(fault, severable::SLOW).await,
            FaultKind::Kill | FaultKind::KillEach | FaultKind::LoseEach => {
                kill()?;
                sleep(fault.length).await;
            }
            FaultKind::RestartAll => {
                injected.what = "every replica".into();
                kill()?;
                sleep(fault.length).await;
            }
            FaultKind::QuorumLoss => {
                injected.what = format!("{victim}, {second} and {third}");
                self.back_at_us.borrow_mut().insert(victim.shard, u64::MAX);
                kill()?;
                let others = self.others_go_on(victim.shard, fault.length);
                injected.other_shards_went_on = Some(tokio::join!(others, sleep(fault.length)).0);
            }
            FaultKind::Wipe => {
                kill()?;
                fs::remove_dir_all(&folder)?;
            }
            FaultKind::Corrupt => {
                kill()?;
                injected.what = format!("{victim}'s {}", disk::corrupt(&folder, &mut random)?);
            }
            FaultKind::RollingRestart => {
                injected.what = "every replica".into();
                return self.restart_in_turn().await;
            }
            FaultKind::Amend => {
                injected.what = "the charter".into();
                return timeout(PATIENCE, self.amend()).await.context("it did not end")?;
            }
            FaultKind::Split => return self.split(victim, injected).await,
            FaultKind::Rollback => self.roll_back(victim, fault.length).await?,
        }
        let restart = |replica| cluster.borrow_mut().restart(replica);
        Ok(self.struck(fault).into_iter().try_for_each(restart)?)
    }

    async fn switch_for_a_while(&self, fault: &Fault, setting: &str) -> Result<()> {
        let set = |setting| {
            let switch = |replica| rig::switch(&self.rig.cluster.borrow(), replica);
            self.struck(fault).into_iter().try_for_each(|it| fs::write(switch(it), setting))
        };
        set(setting)?;
        sleep(fault.length).await;
        Ok(set("")?)
    }

    async fn restart_in_turn(&self) -> Result<()> {
        for seat in Seat::all() {
            let turn = Vec::from_iter(self.rig.honest().filter(|replica| replica.seat == seat));
            turn.iter().try_for_each(|replica| self.rig.cluster.borrow_mut().restart(*replica))?;
            self.monitor.wait_for(turn, Epoch(0)).await?;
        }
        Ok(())
    }

    /// Copies the folder while the replica is frozen, which gives what a crash would have left.
    async fn roll_back(&self, victim: ReplicaId, age: Duration) -> Result<()> {
        let cluster = &self.rig.cluster;
        let folder = cluster.borrow().data_dir(victim);
        let keep = tempfile::tempdir_in(cluster.borrow().dir())?;
        let old = keep.path().join("old");
        let (from, to) = (folder.clone(), old.clone());
        cluster.borrow().pause(victim)?;
        let copied = spawn_blocking(move || disk::copy(&from, &to)).await;
        cluster.borrow().resume(victim)?;
        copied?.context("cannot copy its folder")?;
        sleep(age).await;
        cluster.borrow_mut().kill(victim)?;
        fs::remove_dir_all(&folder)?;
        Ok(fs::rename(old, folder)?)
    }

    /// Looks in the second half of the outage, once what is stuck on the lost shard has piled up.
    async fn others_go_on(&self, lost: ShardId, length: Duration) -> bool {
        sleep(length / 2).await;
        let others = self.rig.charter.shards().filter(|shard| *shard != lost);
        let began_us = self.clock.now_us();
        let goes_on_or_was_struck_too = async |shard| {
            matches!(timeout(length / 2, self.monitor.probe(shard)).await, Ok(Ok(())))
                || self.back_at_us.borrow().get(&shard).is_some_and(|at_us| *at_us > began_us)
        };
        !join_all(others.map(goes_on_or_was_struck_too)).await.contains(&false)
    }

    async fn await_recovery(&self, fault: &Fault, injected: &mut Injected) -> Result<()> {
        let start = Instant::now();
        let elapsed_ms = || Some(start.elapsed().as_secs_f64() * 1e3);
        let mut struck = self.struck(fault);
        struck.retain(|replica| !self.rig.is_liar(*replica));
        let mut shards: Vec<ShardId> = struck.iter().map(|replica| replica.shard).collect();
        shards.dedup();
        let serving = async {
            self.monitor.wait_for(struck.iter().copied(), Epoch(0)).await?;
            injected.serving_after_ms = elapsed_ms();
            anyhow::Ok(())
        };
        let service = async {
            if fault.kind.costs_a_quorum() {
                try_join_all(shards.iter().map(|shard| self.await_service(*shard))).await?;
                injected.service_back_after_ms = elapsed_ms();
            }
            Ok(())
        };
        let sealing = async {
            if fault.kind.costs_a_quorum() {
                let epoch = self.rig.charter.epoch_of(wall_clock());
                self.monitor.wait_for(struck.iter().copied(), epoch).await?;
                injected.sealing_after_ms = elapsed_ms();
            }
            Ok(())
        };
        tokio::try_join!(serving, service, sealing)?;
        if fault.kind == FaultKind::Corrupt && injected.what.ends_with("store") {
            self.monitor.wait_for_refill(fault.victims[0]).await;
        }
        self.monitor.wait_until_ready(&struck).await
    }

    async fn await_service(&self, shard: ShardId) -> Result<()> {
        let start = Instant::now();
        while let Err(error) = self.monitor.probe(shard).await {
            ensure!(start.elapsed() < PATIENCE, "shard {} is still {error}", shard.0);
            sleep(Duration::from_millis(50)).await;
        }
        self.back_at_us.borrow_mut().insert(shard, self.clock.now_us());
        Ok(())
    }
}
