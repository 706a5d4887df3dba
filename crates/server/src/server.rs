//! The tick loop, and what it does when it cannot go on.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_protocol::{Charter, Health, MacKeys, Phase, Signer, Timestamp, Verifier};
use ledgerline_replica::{Recovery, Replica, StoreError};
use ledgerline_storage::{DataFolder, Owner, RocksStore, VoteLog};
use ledgerline_transport::Cadence;
use prometheus_client::metrics::counter::Counter;

use crate::clock::Clock;
use crate::disk::{Disk, longest_chain};
use crate::memory::warm_heap_aside;
use crate::metrics::Metrics;
use crate::network::{Messages, Network};
use crate::read_log::ReadLog;
use crate::{Config, Intercept, ServerError};

/// Timeouts run on the monotonic clock, so this is also how soon a step of the wall clock shows.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// How far apart ticks get when the machine is short of processors.
const LONGEST_TICK: Duration = Duration::from_millis(20);

/// Rounds that are further apart than this show that the machine is short of processors.
const SHORTEST_REST: Duration = Duration::from_millis(2);

/// A shorter one would cost a wake-up, and gather nothing.
const NEGLIGIBLE_REST: Duration = Duration::from_micros(500);

/// From this many messages in a tick, a second thread for the network saves more than it costs.
const OVERLAP_FROM: usize = 64;

/// Keeps a disk that damages whatever is written to it from causing a busy loop.
const LEAST_TIME_BETWEEN_STARTS: Duration = Duration::from_secs(1);

/// Runs a replica on this thread. It returns only with the reason that the replica had to stop.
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
    let signer = Signer::new(consortium, me, &config.key);
    let mac_keys = Arc::new(MacKeys::new(config.charter.clone(), me, &config.key));
    let mut server = Server {
        config,
        mac_keys,
        disk,
        signer,
        metrics,
        read_log,
        cadence: Cadence::new(LONGEST_TICK),
    };
    loop {
        let began = Instant::now();
        match server.serve(&mut network)? {
            Restart::ClockSteppedBack(by) => {
                tracing::warn!(?by, "the clock has stepped back; restarting from the disk");
            }
            Restart::StoreDamaged(damage) => server.disk.discard_store(&damage)?,
        }
        std::thread::sleep(LEAST_TIME_BETWEEN_STARTS.saturating_sub(began.elapsed()));
    }
}

/// What lasts as long as the process.
struct Server {
    config: Config,
    mac_keys: Arc<MacKeys>,
    disk: Disk,
    signer: Signer,
    metrics: Option<Metrics>,
    read_log: Option<ReadLog>,
    cadence: Cadence,
}

/// What lasts from one start of the replica to the next.
struct Life {
    replica: Replica<RocksStore>,
    log: VoteLog,
    clock: Clock,
    /// That of the last round.
    writing: Writing,
}

/// When a tick writes to the network.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Writing {
    /// Before the sync and after it, so that reads do not wait for the disk.
    Twice,
    /// After the sync, for a machine that is short of processors.
    Once,
    /// During the next tick, for a replica that is busy on a machine that is not.
    Overlapped,
}

/// Why the replica must be started again from its disk.
enum Restart {
    ClockSteppedBack(Duration),
    StoreDamaged(String),
}

impl Server {
    fn serve(&mut self, network: &mut Network<impl Intercept>) -> Result<Restart, ServerError> {
        let mut life = self.recover()?;
        self.log_reads(life.clock.now(), &mut life.replica);
        let mut logged: Option<Phase> = None;
        loop {
            if let Some(restart) = self.round(network, &mut life)? {
                return Ok(restart);
            }
            if logged != Some(life.replica.phase()) {
                let Health { phase, closed, applied, .. } = life.replica.health();
                tracing::info!(?phase, %closed, %applied, "entered a new phase");
                logged = Some(phase);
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
        let mut clock = Clock::default();
        Ok(Life { replica: recovery.start(clock.now()), log, clock, writing: Writing::Twice })
    }

    /// One tick for all that has arrived. Then it rests, if the cadence lets messages gather.
    fn round(
        &mut self,
        network: &mut Network<impl Intercept>,
        life: &mut Life,
    ) -> Result<Option<Restart>, ServerError> {
        if life.writing != Writing::Overlapped || network.arrived() < OVERLAP_FROM {
            network.flush();
            let before = life.clock.now();
            network.wait(before, life.replica.next_wake().min(before + LONGEST_WAIT))?;
        }
        let (began, arrived) = (Instant::now(), network.arrived());
        let next_round = self.cadence.next_round(began, arrived);
        life.writing = match arrived {
            _ if next_round > began + SHORTEST_REST => Writing::Once,
            _ if arrived >= OVERLAP_FROM => Writing::Overlapped,
            _ => Writing::Twice,
        };
        let restart = self.tick(network, life, life.writing)?;
        if life.writing != Writing::Overlapped && restart.is_none() {
            let rest = next_round.saturating_duration_since(Instant::now());
            if rest > NEGLIGIBLE_REST {
                std::thread::sleep(rest);
            }
        }
        Ok(restart)
    }

    fn tick(
        &mut self,
        network: &mut Network<impl Intercept>,
        life: &mut Life,
        writing: Writing,
    ) -> Result<Option<Restart>, ServerError> {
        let (began, now) = (Instant::now(), life.clock.now());
        if let Some(by) = life.clock.stepped_back() {
            return Ok(Some(Restart::ClockSteppedBack(by)));
        }
        // Having the last seal is not enough: a liar may have completed it for us alone.
        if life.replica.is_retired() && network.is_turned_away() {
            return Err(ServerError::Retired(life.replica.charter().at(now).version()));
        }
        network.govern(life.replica.charter(), now, life.replica.seats())?;
        network.deliver(now, |from, message| life.replica.receive(from, message));

        let mut held = Vec::new();
        let worked = match writing {
            Writing::Twice => self.work(life, now, |early| {
                network.send(now, early);
                network.flush();
            }),
            Writing::Once => self.work(life, now, |early| held = early),
            Writing::Overlapped => {
                network.exchange_during(|| self.work(life, now, |early| held = early))?
            }
        };
        let (late, sync) = match worked {
            Err(ServerError::Store(StoreError::Damaged(damage))) => {
                return Ok(Some(Restart::StoreDamaged(damage)));
            }
            worked => worked?,
        };
        network.send(now, held);
        network.send(now, late);
        if writing != Writing::Overlapped {
            network.flush();
        }
        if let Some(metrics) = &mut self.metrics {
            metrics.tick_ended(began, sync, || life.replica.health());
        }
        Ok(None)
    }

    /// Steps, syncs and signs, once each. What need not wait for the disk goes to `early`. Returns
    /// the other messages, and how long the sync took if anyone is watching.
    fn work(
        &mut self,
        life: &mut Life,
        now: Timestamp,
        early: impl FnOnce(Messages),
    ) -> Result<(Messages, Option<Duration>), ServerError> {
        let mut effects = life.replica.step(now).map_err(ServerError::Store)?;
        self.keep_charter(life.replica.charter())?;
        self.log_reads(now, &mut life.replica);
        early(effects.take_immediate());
        let syncing = (self.metrics.is_some() && effects.will_sync()).then(Instant::now);
        let durable = effects.persist(&mut life.log).map_err(ServerError::Log)?;
        let sync = syncing.map(|began| began.elapsed());
        Ok((durable.sign(&self.signer), sync))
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
