//! The faults, one at a time, each with the outage that it may fairly cause.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::future::join_all;
use ledgerline_client::{Client, Epoch, ReplicaId, ShardId};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::disk;
use crate::fleet::{Fleet, Replica};
use crate::network::Site;
use crate::record::{Outage, Recovery, Span, Stop, now};

#[rustfmt::skip]
pub const LIES: [&str; 11] = [
    "silent", "slow", "abort", "equivocate", "stale", "forge", "bad-signatures", "root-per-vote", "restless",
    "bad-macs", "out-of-step",
];

/// Longer than a call may take, so that a cluster that merely waits a fault out is caught.
const LONG: Duration = Duration::from_secs(6);
/// Long enough for a disk that is put back to lack whole epochs.
const SHORT: Duration = Duration::from_secs(2);
/// Between two faults, so that clients have dialled again whoever came back from the first.
pub const CALM: Duration = Duration::from_secs(1);
const RECOVERY_LIMIT: Duration = Duration::from_secs(30);
/// The rank of the replica in each shard that lies for a whole run, if any does.
const LIAR_RANK: usize = 5;
const SEATS: usize = 6;

/// Those up to `Corrupt` strike the victim of every shard at once.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, clap::ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
    Cut,
    Lie,
    Wipe,
    RollBack,
    Corrupt,
    /// Two replicas of one shard are killed.
    LoseTwo,
    /// All but one replica of one shard are killed. If the shard has a liar, that is the one.
    LoseFive,
    /// Every shard is cut into halves, with clients on both sides.
    Split,
    KillAll,
    /// Every shard gets a silent liar, and then its victim is killed.
    SilentAndKill,
    /// The same, but the victim is paused.
    SilentAndPause,
    /// The same, but the victim is sent SIGTERM, and the shards must seal without it.
    SilentAndStop,
    /// The victims are sent SIGTERM, as in a rolling restart.
    Stop,
    /// One shard is killed, and five of its replicas run for a while before their volumes are mounted.
    Unmounted,
    /// Two replicas of one shard lose their disks, and all six are killed while they rejoin.
    WipeTwo,
}

pub struct Saboteur {
    pub fleet: Fleet,
    pub outages: Vec<Outage>,
    pub with_four: Vec<Span>,
    pub recoveries: Vec<Recovery>,
    pub stops: Vec<Stop>,
    pub monitor: Client,
    random: StdRng,
    /// Whether every shard has a liar throughout, so that the victim is its second fault.
    has_liars: bool,
}

fn victim(replica: &Replica) -> bool {
    replica.rank == 0
}

pub fn liar(replica: &Replica) -> bool {
    replica.rank == LIAR_RANK
}

impl Saboteur {
    /// Starts the fleet, and waits until it serves.
    pub async fn start(mut fleet: Fleet, lie: Option<String>, random: StdRng) -> Result<Saboteur> {
        for replica in fleet.replicas.iter_mut().filter(|replica| liar(replica)) {
            replica.lie = lie.clone();
        }
        let monitor = fleet.home.client(0, Site::Major).await?;
        let (outages, recoveries, has_liars) = (Vec::new(), Vec::new(), lie.is_some());
        let mut saboteur = Saboteur {
            fleet,
            outages,
            with_four: Vec::new(),
            recoveries,
            stops: Vec::new(),
            monitor,
            random,
            has_liars,
        };
        saboteur.recover("the first start").await?;
        Ok(saboteur)
    }

    /// Goes through all of `faults` in a random order, and again until `duration` is up.
    /// Those from `SilentAndKill` on come last, and once.
    pub async fn run(&mut self, mut faults: Vec<Fault>, duration: Duration) -> Result<()> {
        let end = now() + duration;
        // A second liar in one shard, or two lost disks beside one, is beyond every promise.
        faults.retain(|fault| !(self.has_liars && matches!(fault, Fault::Lie | Fault::WipeTwo)));
        let is_last = |it: &mut Fault| *it >= Fault::SilentAndKill;
        let last: Vec<Fault> = faults.extract_if(.., is_last).collect();
        for round in 0.. {
            faults.shuffle(&mut self.random);
            sleep(CALM).await;
            for &fault in &faults {
                if round == 0 || now() < end {
                    self.inflict(fault).await?;
                    sleep(CALM).await;
                }
            }
            if now() >= end {
                break;
            }
        }
        for fault in last {
            self.inflict(fault).await?;
            sleep(CALM).await;
        }
        Ok(())
    }

    /// Causes the fault, undoes it, and waits until every honest replica serves again.
    pub async fn inflict(&mut self, fault: Fault) -> Result<()> {
        let start = now();
        println!("{start:>7.1?}  {fault:?}");
        match fault {
            Fault::SilentAndStop => return self.leave_four(Signal::TERM).await,
            Fault::Stop => return self.restart_victims().await,
            _ => {}
        }
        let all: BTreeSet<u16> = self.monitor.charter().shards().map(|shard| shard.0).collect();
        let one = self.random.random_range(0..all.len() as u16);
        let lose =
            |count| move |replica: &Replica| replica.id.shard.0 == one && replica.rank < count;
        // Each way gives the shards with fewer than 4 replicas, unless all keep 5.
        let (shards, dark) = match fault {
            Fault::LoseTwo => {
                self.fleet.kill(lose(2))?;
                sleep(LONG).await;
                (Some(self.has_liars.then_some(one).into_iter().collect()), None)
            }
            Fault::LoseFive => {
                self.fleet.kill(lose(LIAR_RANK))?;
                (Some([one].into()), Some(hold(SHORT).await))
            }
            Fault::Split => {
                self.fleet.network.cut_after(Site::Minor);
                (Some(all), Some(hold(SHORT).await))
            }
            Fault::KillAll => {
                self.fleet.kill(|_| true)?;
                (Some(all), None)
            }
            Fault::Unmounted => {
                self.fleet.kill(lose(SEATS))?;
                (Some([one].into()), Some(self.run_unmounted(lose(LIAR_RANK)).await?))
            }
            Fault::WipeTwo => {
                self.fleet.kill(lose(2))?;
                self.folders(lose(2)).iter().try_for_each(fs::remove_dir_all)?;
                self.fleet.start()?;
                sleep(CALM).await;
                self.fleet.kill(lose(SEATS))?;
                self.recover("a restart beside two lost disks").await?;
                self.await_seals("a restart beside two lost disks").await;
                (Some([one].into()), None)
            }
            Fault::SilentAndKill => return self.leave_four(Signal::KILL).await,
            Fault::SilentAndPause => return self.leave_four(Signal::STOP).await,
            _ => {
                self.strike_victims(fault).await?;
                (self.has_liars.then(BTreeSet::new), None)
            }
        };
        self.recover(&format!("{fault:?}")).await?;
        if let Some(shards) = shards {
            self.outages.push(Outage { shards, span: Span::since(start), dark });
        }
        let stale = matches!(fault, Fault::Wipe | Fault::RollBack | Fault::Corrupt);
        if stale && self.has_liars {
            self.await_seals("a stale disk beside a liar").await;
        }
        Ok(())
    }

    /// Every shard must seal up to the present while its victim is away and its liar silent, and again
    /// once the victim is back.
    async fn leave_four(&mut self, signal: Signal) -> Result<()> {
        let lie = self.fleet.replicas.iter().find_map(|replica| replica.lie.clone());
        self.stop_to_be(liar, |_| Some("silent".into()))?;
        self.fleet.start()?;
        sleep(CALM).await;
        let start = now();
        if signal == Signal::KILL {
            self.fleet.kill(victim)?;
        } else if signal == Signal::TERM {
            self.stops.extend(self.fleet.stop(victim, RECOVERY_LIMIT).await?);
        }
        self.fleet.signal(victim, signal)?;
        self.with_four.push(hold(LONG).await);
        self.await_seals("the loss of a replica beside a silent liar").await;
        self.fleet.signal(victim, Signal::CONT)?;
        self.recover("an outage beside a silent liar").await?;
        self.await_seals("an outage beside a silent liar").await;
        self.outages.push(Outage { shards: BTreeSet::new(), span: Span::since(start), dark: None });
        self.stop_to_be(liar, |_| lie.clone())?;
        self.recover("a silence").await
    }

    /// Runs stopped replicas on empty folders, and then gives them back their own.
    async fn run_unmounted(&mut self, chosen: impl Fn(&Replica) -> bool) -> Result<Span> {
        let folders = self.folders(&chosen);
        for folder in &folders {
            fs::rename(folder, folder.with_extension("unmounted"))?;
            fs::create_dir(folder)?;
        }
        self.fleet.start_only(&chosen)?;
        let span = hold(LONG).await;
        self.fleet.kill(chosen)?;
        for folder in &folders {
            fs::remove_dir_all(folder)?;
            fs::rename(folder.with_extension("unmounted"), folder)?;
        }
        Ok(span)
    }

    fn folders(&self, chosen: impl Fn(&Replica) -> bool) -> Vec<PathBuf> {
        let replicas = self.fleet.replicas.iter().filter(|replica| chosen(replica));
        replicas.map(|replica| self.fleet.home.data(replica)).collect()
    }

    async fn restart_victims(&mut self) -> Result<()> {
        let start = now();
        self.stops.extend(self.fleet.stop(victim, RECOVERY_LIMIT).await?);
        sleep(SHORT).await;
        self.recover("a stop").await?;
        if self.has_liars {
            let span = Span::since(start);
            self.outages.push(Outage { shards: BTreeSet::new(), span, dark: None });
        }
        Ok(())
    }

    pub async fn await_seals(&mut self, after: &str) {
        let (start, charter) = (now(), self.monitor.charter());
        let present = charter.epoch_of(SystemTime::now().into());
        let monitor = &self.monitor;
        let waits = charter.shards().map(|shard| async move {
            let sealed = timeout(RECOVERY_LIMIT, sealed(monitor, shard, present)).await;
            sealed.is_err().then(|| format!("the seals of shard {}", shard.0))
        });
        let missing = join_all(waits).await.into_iter().flatten().collect();
        self.recoveries.push(Recovery { after: after.into(), span: Span::since(start), missing });
    }

    /// Takes the victims away until the next recovery, unless they would be a second fault.
    pub fn kill_victims(&mut self) -> Result<()> {
        if self.has_liars { Ok(()) } else { self.fleet.kill(victim) }
    }

    /// Gives every shard a liar, of another kind in each, unless it has one.
    pub async fn plant_liars(&mut self) -> Result<()> {
        if !self.has_liars {
            let first = self.random.random_range(0..LIES.len());
            self.stop_to_be(liar, |shard| Some(LIES[(first + shard) % LIES.len()].into()))?;
            self.has_liars = true;
        }
        self.recover("the planting of liars").await
    }

    /// Starts the liars' successors, for a change that has committed. No one stops the liars.
    pub fn replace_liars(&mut self) -> Result<()> {
        self.fleet.replace(liar);
        self.has_liars = false;
        self.fleet.start()
    }

    async fn strike_victims(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::Pause => {
                self.fleet.signal(victim, Signal::STOP)?;
                sleep(LONG).await;
                self.fleet.signal(victim, Signal::CONT)
            }
            Fault::Cut => {
                self.fleet.network.cut_after(Site::Victim);
                sleep(LONG).await;
                Ok(())
            }
            Fault::Lie => {
                let first = self.random.random_range(0..LIES.len());
                self.stop_to_be(victim, |shard| Some(LIES[(first + shard) % LIES.len()].into()))?;
                self.fleet.start()?;
                sleep(LONG).await;
                self.stop_to_be(victim, |_| None)
            }
            Fault::Wipe => self.tamper(|data, _| Ok(fs::remove_dir_all(data)?)),
            Fault::RollBack => {
                self.tamper(|data, _| disk::copy(data, &data.with_extension("old")))?;
                self.recover("a backup").await?;
                sleep(SHORT).await;
                self.tamper(|data, _| {
                    fs::remove_dir_all(data)?;
                    Ok(fs::rename(data.with_extension("old"), data)?)
                })
            }
            Fault::Corrupt => self.tamper(disk::corrupt),
            _ => {
                self.fleet.kill(victim)?;
                sleep(LONG).await;
                Ok(())
            }
        }
    }

    fn stop_to_be(
        &mut self,
        chosen: fn(&Replica) -> bool,
        lie: impl Fn(usize) -> Option<String>,
    ) -> Result<()> {
        self.fleet.kill(chosen)?;
        for replica in self.fleet.replicas.iter_mut().filter(|replica| chosen(replica)) {
            replica.lie = lie(replica.id.shard.0.into());
        }
        Ok(())
    }

    fn tamper(&mut self, change: impl Fn(&Path, &mut StdRng) -> Result<()>) -> Result<()> {
        self.fleet.kill(victim)?;
        let mut victims = self.fleet.replicas.iter().filter(|replica| victim(replica));
        victims.try_for_each(|replica| change(&self.fleet.home.data(replica), &mut self.random))
    }

    pub async fn recover(&mut self, after: &str) -> Result<()> {
        let start = now();
        self.fleet.network.heal();
        self.fleet.start()?;
        let honest = self.fleet.replicas.iter().filter(|replica| replica.lie.is_none());
        let waits = honest.map(|replica| async {
            let served = timeout(RECOVERY_LIMIT, serving(&self.monitor, replica.id)).await;
            served.is_err().then(|| replica.id.to_string())
        });
        let missing = join_all(waits).await.into_iter().flatten().collect();
        self.recoveries.push(Recovery { after: after.into(), span: Span::since(start), missing });
        Ok(())
    }
}

async fn hold(duration: Duration) -> Span {
    let start = now();
    sleep(duration).await;
    Span::since(start)
}

async fn sealed(monitor: &Client, shard: ShardId, epoch: Epoch) {
    while !monitor.newest_epoch(shard).await.is_ok_and(|newest| newest >= epoch) {
        sleep(Duration::from_millis(50)).await;
    }
}

async fn serving(monitor: &Client, replica: ReplicaId) {
    loop {
        let health = timeout(Duration::from_secs(1), monitor.health(replica)).await;
        // The client library shows the phase, but does not export its type.
        if matches!(health, Ok(Ok(health)) if format!("{:?}", health.phase) == "Serving") {
            return;
        }
        sleep(Duration::from_millis(50)).await;
    }
}
