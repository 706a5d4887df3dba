//! The tick loop, and what it does when it cannot go on.

use std::mem;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use ledgerline_protocol::{
    Charter, FolderMark, Health, MacKeys, Phase, Signer, Timestamp, Verifier,
};
use ledgerline_replica::{Effects, Recovery, Replica, Spare, StoreError};
use ledgerline_storage::{DataFolder, Owner, RocksStore, Seed};
use ledgerline_transport::Cadence;
use prometheus_client::metrics::counter::Counter;

use crate::clock::Clock;
use crate::disk::{Disk, links_of, longest_chain, unless_unwritable};
use crate::disk_watch::DiskWatch;
use crate::intake::Batch;
use crate::load::Load;
use crate::memory::{self, warm_heap_aside};
use crate::metrics::Metrics;
use crate::network::Network;
use crate::pipeline::{LogStage, Stages, side_by_side};
use crate::planes::Planes;
use crate::read_log::ReadLog;
use crate::remains::Remains;
use crate::reviving::Reviving;
use crate::seeding::SeedWatch;
use crate::stop::StopSignal;
use crate::timetable::Collection;
use crate::wire::Sockets;
use crate::{Config, Intercept, Pace, ServerError, Tick, Wire};

/// Timeouts run on the monotonic clock, so this is also how soon a step of the wall clock shows.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// How far apart ticks get when the machine is short of processors. journal/the-wires-account.md compares others.
const LONGEST_TICK: Duration = Duration::from_millis(28);

/// With fewer processors than stages, a replica keeps to one thread.
const PROCESSORS_FOR_THREADS: usize = 3;

/// So many lanes read members' messages faster than the voter can act on them.
const MOST_LANES: usize = 4;

/// While the stages run side by side, ticks are this far apart at so many messages a second, and closer
/// in proportion at fewer. Each costs a sync, a signature, and a packet for each client that it answers.
const LONGEST_BEAT: Duration = Duration::from_millis(8);
const LONGEST_BEAT_FROM: f64 = 12_000.0;

/// Keeps a disk that damages whatever is written to it from causing a busy loop.
const LEAST_TIME_BETWEEN_STARTS: Duration = Duration::from_secs(1);

/// Starts that end sooner than this for want of room are only reported once.
const SAID_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// Runs a replica on this thread. It returns when it has been told to stop, or with the reason that it had to stop.
pub fn run(config: Config, intercept: impl Intercept) -> Result<(), ServerError> {
    run_with(config, intercept, Box::new(()), None)
}

/// The same for a measurement, at its `pace`, and on its `wire` if it has one in place of sockets.
pub fn run_with(
    mut config: Config,
    intercept: impl Intercept,
    pace: Box<dyn Pace>,
    wire: Option<Box<dyn Wire>>,
) -> Result<(), ServerError> {
    let consortium = config.charter.consortium();
    if let Some(replica) = config.replica() {
        // Or the complaint would be about the charter in the folder, or about a port.
        DataFolder::check(&config.data_dir, Owner { consortium, replica })?;
    }
    // Before the chain is read, of which a later level's links would pass for damage.
    config.levels.require(DataFolder::level_in(&config.data_dir)?).map_err(ServerError::Level)?;
    let kept_links;
    (config.charter, kept_links) = longest_chain(&config.data_dir, config.charter)?;
    config.levels.require(config.charter.level()).map_err(ServerError::Level)?;
    let me = config.replica().ok_or(ServerError::NotAReplica)?;
    if config.own_terms(me).exchange_key != config.key.exchange_key() {
        return Err(ServerError::OtherExchangeKey(me));
    }
    let processors = pace.processors(std::thread::available_parallelism().map_or(1, usize::from));
    let may_part = processors >= PROCESSORS_FOR_THREADS;
    let lanes = if may_part { MOST_LANES.min(processors / 2) } else { 0 };
    // The port comes first, so that a clash is reported now and not after a long replay.
    let wires = match wire {
        Some(wire) => vec![wire],
        None => Sockets::listen(&config, me)?.divide(lanes)?,
    };
    let mut network = Network::new(me, wires, intercept);
    let owner = Owner { consortium, replica: me };
    let (mut disk, mark) = (Disk::lock(&config.data_dir, owner)?, owner.mark(&config.key));
    disk.claim(&config, owner)?;
    disk.keep_charter(&config.charter, kept_links)?;
    if !disk.has_log() {
        tracing::warn!(
            "it has no vote log, and will rejoin as after a loss. A founder needs --found"
        );
    }
    warm_heap_aside(&config.charter, disk.has_store());
    let lost_reads = Counter::default();
    let read_log = config.read_log.as_ref().map(|path| {
        ReadLog::start(path, config.charter.clone(), lost_reads.clone())
            .map_err(|error| ServerError::ReadLog(path.clone(), error))
    });
    let (read_log, _writer) = read_log.transpose()?.unzip();
    let metrics = Metrics::serve(&config, lost_reads)?;
    // After the monitor has started, since this may read a terabyte.
    disk.vet_restored(&config.key)?;
    unless_unwritable(disk.folder().keep_row_check(&config.key.row_key()))?;
    let seed_watch = SeedWatch::new(disk.folder(), &config, me)?;
    let mac_keys = Arc::new(MacKeys::new(config.charter.clone(), me, &config.key));
    let (stop, cadence) =
        (StopSignal::listen().map_err(ServerError::Signal)?, Cadence::new(LONGEST_TICK));
    let (load, clock) = (may_part.then(Load::new), Clock::default());
    let mut server = Server {
        config,
        mac_keys,
        disk,
        seed_watch,
        mark,
        metrics,
        read_log,
        stop,
        pace,
        cadence,
        load,
        clock,
    };
    let mut was_full = false;
    loop {
        let began = Instant::now();
        match server.live(&mut network) {
            Ok(ControlFlow::Break(())) => return Ok(()),
            Ok(ControlFlow::Continue(least)) => {
                was_full = false;
                std::thread::sleep(least.saturating_sub(began.elapsed()));
            }
            // Nothing that rests on the failed write has been sent, so this is as safe as a crash. Each start frees the
            // ballast, and the first to have room goes on.
            Err(error) if error.is_for_want_of_room() => {
                if !mem::replace(&mut was_full, true) || began.elapsed() > SAID_AGAIN_AFTER {
                    tracing::error!(%error, "restarting from the disk, as soon as there is room");
                }
                if server.stop.has_come() {
                    return Ok(());
                }
                std::thread::sleep(LEAST_TIME_BETWEEN_STARTS.saturating_sub(began.elapsed()));
            }
            Err(error) => return Err(error),
        }
    }
}

/// What lasts as long as the process.
struct Server {
    config: Config,
    mac_keys: Arc<MacKeys>,
    disk: Disk,
    seed_watch: Option<SeedWatch>,
    mark: FolderMark,
    metrics: Option<Metrics>,
    read_log: Option<ReadLog>,
    stop: StopSignal,
    pace: Box<dyn Pace>,
    cadence: Cadence,
    /// `None` if it keeps to one thread.
    load: Option<Load>,
    /// As the last life left it.
    clock: Clock,
}

/// What lasts from one start of the replica to the next.
struct Life {
    replica: Replica<RocksStore>,
    planes: Planes,
    clock: Clock,
    /// The phase that was last reported.
    phase: Option<Phase>,
    disk_watch: DiskWatch,
    remains: Remains,
    /// The next tick's messages.
    batch: Batch,
    reviving: Reviving,
}

impl Life {
    /// The versions of the charter that connections go by: for members, for replicas, and the newest.
    fn versions(&self, now: Timestamp) -> [u32; 3] {
        let chain = self.replica.charter();
        [chain.at(now).version(), self.replica.seats().version(), chain.version()]
    }
}

/// Why a life has ended. Unless it was stopped, the replica is started again from its disk.
enum Ending {
    Stopped,
    ClockSteppedBack(Duration),
    ScratchLost,
    Seeded(Seed),
    StoreDamaged(String),
    StoreUnreadable(String),
    StoreIsBack(PathBuf),
}

impl Server {
    /// Runs one life, and readies the disk for the next. Says how long after this one's start that may begin.
    fn live(
        &mut self,
        network: &mut Network<impl Intercept>,
    ) -> Result<ControlFlow<(), Duration>, ServerError> {
        match self.serve(network)? {
            Ending::Stopped => return Ok(ControlFlow::Break(())),
            Ending::ClockSteppedBack(by) => {
                tracing::warn!(?by, "the clock has stepped back; restarting from the disk");
            }
            Ending::ScratchLost => {
                tracing::error!("the store has lost rows of the spill; restarting from the disk");
            }
            Ending::Seeded(seed) => {
                self.disk.take_seed(&seed)?;
                return Ok(ControlFlow::Continue(Duration::ZERO));
            }
            Ending::StoreDamaged(damage) => self.disk.discard_store(&damage)?,
            Ending::StoreUnreadable(complaint) => {
                self.disk.discard_store_if_unreadable(&complaint)?
            }
            Ending::StoreIsBack(remains) => {
                tracing::warn!(
                    ?remains,
                    "the store that could not be read is whole; starting again on it"
                );
                self.disk.folder().take_store_back(&remains)?;
            }
        }
        Ok(ControlFlow::Continue(LEAST_TIME_BETWEEN_STARTS))
    }

    fn serve(&mut self, network: &mut Network<impl Intercept>) -> Result<Ending, ServerError> {
        let (mut life, mut log) = self.recover(network.waker())?;
        self.log_reads(life.clock.now(), &mut life.replica);
        // So that its operator hears of a mistake before the split.
        self.seed_watch
            .iter()
            .for_each(|it| _ = it.can_take(self.disk.folder(), life.replica.applied()));
        let ending = loop {
            match self.round(network, &mut log, &mut life) {
                Ok(None) => {}
                Ok(Some(ending)) => break Ok(ending),
                Err(ServerError::Store(StoreError::Damaged(damage))) => {
                    break Ok(Ending::StoreDamaged(damage));
                }
                Err(ServerError::Store(StoreError::Unreadable(complaint))) => {
                    break Ok(Ending::StoreUnreadable(complaint));
                }
                Err(ServerError::Store(StoreError::LostScratch)) => break Ok(Ending::ScratchLost),
                Err(ServerError::Store(fork @ StoreError::Forked(_))) => {
                    return Err(ServerError::Forked(fork));
                }
                Err(ServerError::Store(StoreError::Level(unknown))) => {
                    self.keep_charter(life.replica.charter())?;
                    return Err(ServerError::Level(unknown));
                }
                Err(error) => break Err(error),
            }
        };
        self.clock = life.clock;
        ending
    }

    fn recover(&mut self, waker: Waker) -> Result<(Life, LogStage), ServerError> {
        let verifier = Verifier::new(self.config.charter.clone(), rand::random());
        let store = self.disk.open_store(&self.config, self.mark)?;
        let mut recovery = Recovery::new(self.mac_keys.clone(), verifier, store, self.pace.seed());
        recovery.speak(self.config.levels);
        recovery.size_for(self.config.memory_bytes.unwrap_or_else(memory::machine_bytes));
        let started = Instant::now();
        recovery.time_with(Box::new(move || started.elapsed()));
        let log = self.disk.replay_log(&mut recovery, self.mark)?;
        let remains = Remains::of(self.disk.folder(), self.config.key.row_key(), &mut recovery)?;
        let reviving = Reviving::of(self.disk.folder(), self.mac_keys.owner(), &mut recovery);
        let signer =
            Signer::new(self.config.charter.consortium(), self.mac_keys.owner(), &self.config.key);
        let (syncs, mut clock) =
            (self.metrics.as_ref().map(|it| it.syncs.clone()), self.clock.restarted());
        let life = Life {
            replica: self.pace.start(recovery, clock.now()),
            planes: Planes::new(waker),
            clock,
            phase: None,
            disk_watch: DiskWatch::new(Instant::now()),
            remains,
            batch: Batch::default(),
            reviving,
        };
        Ok((life, LogStage { log, signer, syncs, latency: Duration::ZERO }))
    }

    /// One tick for all that has arrived, and a rest if the cadence lets messages gather. Or, if the
    /// replica is busy, all the ticks until that changes.
    fn round(
        &mut self,
        network: &mut Network<impl Intercept>,
        log: &mut LogStage,
        life: &mut Life,
    ) -> Result<Option<Ending>, ServerError> {
        let Life { replica, clock, .. } = life;
        let before = clock.now();
        network.wait(before, replica.next_wake().min(before + LONGEST_WAIT))?;
        let (began, now) = (Instant::now(), self.pace.time(clock.now()));
        if let Some(by) = clock.stepped_back() {
            return Ok(Some(Ending::ClockSteppedBack(by)));
        }
        let watch = self.seed_watch.as_mut();
        if let Some(seed) = watch.and_then(|it| it.look(self.disk.folder(), replica)) {
            return Ok(Some(Ending::Seeded(seed)));
        }
        if let Some(remains) = life.remains.better_than(replica.applied()) {
            return Ok(Some(Ending::StoreIsBack(remains)));
        }
        // Having the last seal is not enough: a liar may have completed it for us alone.
        if replica.is_retired() && network.is_turned_away() {
            return Err(ServerError::Retired(replica.charter().at(now).version()));
        }
        network.govern(replica.charter(), now, replica.seats())?;
        self.metrics.iter_mut().for_each(|it| it.is_reachable = network.is_reachable());
        let governed = life.versions(now);
        network.deliver(now, &mut life.batch.messages);
        let next_round = self.cadence.next_round(began, life.batch.messages.len());
        let has_processors = self.pace.wants_threads(self.load.is_some());
        life.replica.spare(if has_processors { Spare::ForLongReads } else { Spare::Nothing });
        network.send(now, log.commit(self.step(life, now)?)?);
        self.tick_ended(began, life);

        if self.is_stopping() {
            tracing::info!("stopping, as it was told to");
            return Ok(Some(Ending::Stopped));
        }
        let awaits_seed = self.seed_watch.iter().any(|it| it.is_waiting(life.replica.applied()));
        let is_ordinary = !life.replica.is_retired() && !awaits_seed && network.is_reachable();
        if self.wants_threads(began) && is_ordinary {
            let screens = network.lanes.iter().map(|_| life.replica.screen()).collect();
            side_by_side(network, log, screens, |it| self.vote(it, life, governed))?;
            network.put_back(mem::take(&mut life.batch).messages.to_messages());
        } else {
            life.batch.idle = log.latency + self.rest_until(next_round, false);
        }
        Ok(None)
    }

    /// Ticks while other threads do the rest. It leaves to [`Self::round`] whatever is out of the
    /// ordinary, such as a change from the versions of the charter that are `governed` by, and with
    /// it the batch that it has not acted on.
    fn vote(
        &mut self,
        stages: Stages,
        life: &mut Life,
        governed: [u32; 3],
    ) -> Result<(), ServerError> {
        let mut next_tick = Instant::now();
        life.replica.spare(Spare::ForAllReads);
        loop {
            let rested = self.rest_until(next_tick, true);
            let fullness = (self.cadence.messages_per_s() / LONGEST_BEAT_FROM).min(1.0);
            let beat = self.pace.beat(LONGEST_BEAT.mul_f64(fullness));
            next_tick = Instant::now() + beat;
            // Before the clock is read, so that no message is judged by a time before it came.
            stages.collect(&mut life.batch, Collection { at: next_tick, beat });
            life.batch.idle += rested;
            let (began, now) = (Instant::now(), self.pace.time(life.clock.now()));
            if !self.wants_threads(began)
                || self.is_stopping()
                || life.clock.stepped_back().is_some()
                || life.versions(now) != governed
            {
                return Ok(());
            }
            self.cadence.next_round(began, life.batch.messages.len());
            if !stages.commit(self.step(life, now)?) {
                return Ok(());
            }
            self.tick_ended(began, life);
        }
    }

    /// Says how long that took.
    fn rest_until(&mut self, then: Instant, has_threads: bool) -> Duration {
        let began = Instant::now();
        self.pace.rest_until(then, has_threads);
        began.elapsed()
    }

    fn wants_threads(&mut self, now: Instant) -> bool {
        let messages_per_s = self.cadence.messages_per_s();
        let advice = self.load.as_mut().is_some_and(|load| load.is_busy(now, messages_per_s));
        self.pace.wants_threads(advice)
    }

    fn is_stopping(&self) -> bool {
        self.stop.has_come() || self.pace.is_over()
    }

    fn step(&mut self, life: &mut Life, now: Timestamp) -> Result<Effects, ServerError> {
        let Batch { messages, delay, idle } = &mut life.batch;
        life.replica.note_driver_times(mem::take(delay), mem::take(idle));
        self.pace.tick_began(Tick { now, messages }, &life.replica);
        life.replica.receive_all(messages);
        if self.pace.awaits_jobs() {
            life.planes.wait();
        }
        life.planes.deliver(|done| life.replica.receive_done(done));
        let effects = life.replica.step(now).map_err(ServerError::Store)?;
        life.planes.start(life.replica.take_jobs());
        life.clock.weigh_leap(life.replica.peers_time(), life.replica.closed_until());
        self.keep_charter(life.replica.charter())?;
        self.log_reads(now, &mut life.replica);
        life.remains.look(&life.replica)?;
        life.reviving.look(self.disk.folder(), &life.replica)?;
        Ok(effects)
    }

    fn tick_ended(&mut self, began: Instant, life: &mut Life) {
        let Life { replica, phase, disk_watch, .. } = life;
        disk_watch.look(began, replica.charter(), || replica.disk_use());
        if let Some(metrics) = &mut self.metrics {
            metrics.tick_ended(began, replica);
        }
        if phase.replace(replica.phase()) != Some(replica.phase()) {
            let Health { phase, closed, applied, .. } = replica.health();
            tracing::info!(?phase, %closed, %applied, "entered a new phase");
            if phase == Phase::Serving {
                self.stop.arm();
            }
        }
    }

    fn keep_charter(&mut self, charter: &Arc<Charter>) -> Result<(), ServerError> {
        if charter.version() > self.config.charter.version() {
            self.disk.keep_charter(charter, links_of(&self.config.charter))?;
            self.config.charter = charter.clone();
            self.read_log.iter().for_each(|read_log| read_log.follow(charter));
            let (version, from) = (charter.version(), charter.epoch_of(charter.begins()));
            tracing::info!(version, %from, "adopted a new charter");
        }
        Ok(())
    }

    fn log_reads(&self, now: Timestamp, replica: &mut Replica<RocksStore>) {
        if let Some(read_log) = &self.read_log {
            read_log.note(now, replica.take_disclosures());
        }
    }
}
