//! The tick loop, and what it does when it cannot go on.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_protocol::{Charter, Health, MacKeys, Phase, Signer, Timestamp, Verifier};
use ledgerline_replica::{Effects, Recovery, Replica, StoreError};
use ledgerline_storage::{DataFolder, Owner, RocksStore};
use ledgerline_transport::Cadence;
use prometheus_client::metrics::counter::Counter;

use crate::clock::Clock;
use crate::disk::{Disk, longest_chain};
use crate::memory::warm_heap_aside;
use crate::metrics::Metrics;
use crate::network::Network;
use crate::pipeline::Pipeline;
use crate::read_log::ReadLog;
use crate::stop::StopSignal;
use crate::{Config, Intercept, ServerError};

/// Timeouts run on the monotonic clock, so this is also how soon a step of the wall clock shows.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// How far apart ticks get when the machine is short of processors.
const LONGEST_TICK: Duration = Duration::from_millis(20);

/// A shorter one would cost a wake-up, and gather nothing.
const NEGLIGIBLE_REST: Duration = Duration::from_micros(500);

/// From this many messages in a tick, running the stages side by side saves more than it costs.
const BUSY_FROM: usize = 64;

/// Keeps a disk that damages whatever is written to it from causing a busy loop.
const LEAST_TIME_BETWEEN_STARTS: Duration = Duration::from_secs(1);

/// Runs a replica on this thread. It returns after a planned stop, or with the reason that it had to stop.
pub fn run(mut config: Config, intercept: impl Intercept) -> Result<(), ServerError> {
    let consortium = config.charter.consortium();
    if let Some(replica) = config.replica() {
        // Or the complaint would be about the charter in the folder, or about a port.
        DataFolder::check(&config.data_dir, Owner { consortium, replica })?;
    }
    config.charter = longest_chain(&config.data_dir, config.charter)?;
    let me = config.replica().ok_or(ServerError::NotAReplica)?;
    if config.own_terms(me).exchange_key != config.key.exchange_key() {
        return Err(ServerError::OtherExchangeKey(me));
    }
    // The port comes first, so that a clash is reported now and not after a long replay.
    let mut network = Network::listen(&config, me, intercept)?;
    let disk = Disk::lock(&config.data_dir, Owner { consortium, replica: me })?;
    disk.keep_charter(&config.charter)?;
    warm_heap_aside(&config.charter, disk.has_log());
    let lost_reads = Counter::default();
    let read_log = config.read_log.as_ref().map(|path| {
        ReadLog::start(path, config.charter.clone(), lost_reads.clone())
            .map_err(|error| ServerError::ReadLog(path.clone(), error))
    });
    let (read_log, metrics) = (read_log.transpose()?, Metrics::serve(&config, lost_reads)?);
    let mac_keys = Arc::new(MacKeys::new(config.charter.clone(), me, &config.key));
    let mut server = Server {
        config,
        mac_keys,
        disk,
        metrics,
        read_log,
        stop: StopSignal::listen().map_err(ServerError::Signal)?,
        cadence: Cadence::new(LONGEST_TICK),
        step_takes: Duration::ZERO,
    };
    loop {
        let began = Instant::now();
        match server.serve(&mut network)? {
            Ending::Stopped => return Ok(()),
            Ending::ClockSteppedBack(by) => {
                tracing::warn!(?by, "the clock has stepped back; restarting from the disk");
            }
            Ending::StoreDamaged(damage) => server.disk.discard_store(&damage)?,
        }
        std::thread::sleep(LEAST_TIME_BETWEEN_STARTS.saturating_sub(began.elapsed()));
    }
}

/// What lasts as long as the process.
struct Server {
    config: Config,
    mac_keys: Arc<MacKeys>,
    disk: Disk,
    metrics: Option<Metrics>,
    read_log: Option<ReadLog>,
    stop: StopSignal,
    cadence: Cadence,
    /// How long steps have lately taken.
    step_takes: Duration,
}

/// What lasts from one start of the replica to the next.
struct Life {
    replica: Replica<RocksStore>,
    pipeline: Pipeline,
    clock: Clock,
}

/// Why a life has ended. Unless it was stopped, the replica is started again from its disk.
enum Ending {
    Stopped,
    ClockSteppedBack(Duration),
    StoreDamaged(String),
}

impl Server {
    fn serve(&mut self, network: &mut Network<impl Intercept>) -> Result<Ending, ServerError> {
        let mut life = self.recover()?;
        self.log_reads(life.clock.now(), &mut life.replica);
        let mut logged: Option<Phase> = None;
        loop {
            if let Some(ending) = self.round(network, &mut life)? {
                return Ok(ending);
            }
            if logged != Some(life.replica.phase()) {
                let Health { phase, closed, applied, .. } = life.replica.health();
                tracing::info!(?phase, %closed, %applied, "entered a new phase");
                logged = Some(phase);
                if phase == Phase::Serving {
                    self.stop.arm();
                }
            }
            if self.stop.has_come() {
                life.replica.announce_stop();
            }
            if life.replica.may_stop() {
                tracing::info!("stopping, as it was told to");
                return Ok(Ending::Stopped);
            }
        }
    }

    fn recover(&self) -> Result<Life, ServerError> {
        let verifier = Verifier::new(self.config.charter.clone(), rand::random());
        let mut recovery =
            Recovery::new(self.mac_keys.clone(), verifier, self.disk.open_store()?, rand::random());
        if let Some(time) = self.config.waive_fence_before {
            tracing::warn!("its fence is waived: take the flag away once the seals have resumed");
            recovery.waive_fence_before(time);
        }
        let log = self.disk.replay_log(&mut recovery)?;
        let signer =
            Signer::new(self.config.charter.consortium(), self.mac_keys.owner(), &self.config.key);
        let (pipeline, mut clock) = (Pipeline::new(log, signer)?, Clock::default());
        Ok(Life { replica: recovery.start(clock.now()), pipeline, clock })
    }

    /// One tick for all that has arrived. Then it rests, if the cadence lets messages gather.
    fn round(
        &mut self,
        network: &mut Network<impl Intercept>,
        Life { replica, pipeline, clock }: &mut Life,
    ) -> Result<Option<Ending>, ServerError> {
        if !pipeline.is_running() || network.arrived() < BUSY_FROM {
            pipeline.drain(network, clock.now())?;
            let before = clock.now();
            network.wait(before, replica.next_wake().min(before + LONGEST_WAIT))?;
        }
        let (began, now, arrived) = (Instant::now(), clock.now(), network.arrived());
        if let Some(by) = clock.stepped_back() {
            return Ok(Some(Ending::ClockSteppedBack(by)));
        }
        // Having the last seal is not enough: a liar may have completed it for us alone.
        if replica.is_retired() && network.is_turned_away() {
            return Err(ServerError::Retired(replica.charter().at(now).version()));
        }
        network.govern(replica.charter(), now, replica.seats())?;
        network.deliver(now, |from, message| replica.receive(from, message));

        let next_round = self.cadence.next_round(began, arrived);
        // Side by side, a batch takes three beats. That pays only if one thread cannot keep up,
        // and the step is about half of its work.
        let is_behind = arrived >= BUSY_FROM && 2 * self.step_takes > next_round - began;
        let side_by_side = is_behind && self.cadence.has_processors();
        let screen = replica.screen();
        let step = || self.step(replica, now);
        let ticked = match side_by_side {
            true => {
                pipeline.beat(network, screen, now, step).map(|it| replica.receive_screened(it))
            }
            false => pipeline.in_turn(network, now, step),
        };
        if let Err(ServerError::Store(StoreError::Damaged(damage))) = ticked {
            return Ok(Some(Ending::StoreDamaged(damage)));
        }
        ticked?;
        if let Some(metrics) = &mut self.metrics {
            metrics.tick_ended(began, pipeline.take_sync_time(), || replica.health());
        }
        let rest = next_round.saturating_duration_since(Instant::now());
        if rest > NEGLIGIBLE_REST && !pipeline.is_running() {
            std::thread::sleep(rest);
        }
        Ok(None)
    }

    fn step(
        &mut self,
        replica: &mut Replica<RocksStore>,
        now: Timestamp,
    ) -> Result<Effects, ServerError> {
        let began = Instant::now();
        let effects = replica.step(now).map_err(ServerError::Store)?;
        self.step_takes = (7 * self.step_takes + began.elapsed()) / 8;
        self.keep_charter(replica.charter())?;
        self.log_reads(now, replica);
        Ok(effects)
    }

    fn keep_charter(&mut self, charter: &Arc<Charter>) -> Result<(), ServerError> {
        if charter.version() > self.config.charter.version() {
            self.disk.keep_charter(charter)?;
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
