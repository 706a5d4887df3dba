//! The tick loop, and what it does when it cannot go on.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_protocol::{Health, MacKeys, Phase, Signer, Verifier};
use ledgerline_replica::{Recovery, Replica, StoreError};
use ledgerline_storage::{RocksStore, VoteLog};
use ledgerline_transport::Cadence;

use crate::clock::Clock;
use crate::disk::Disk;
use crate::network::Network;
use crate::{Config, Intercept, ServerError};

/// Timeouts run on the monotonic clock, so this is also how soon a step of the wall clock shows.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// How far apart ticks get when the machine is short of processors.
const LONGEST_TICK: Duration = Duration::from_millis(20);

/// Keeps a disk that damages whatever is written to it from causing a busy loop.
const LEAST_TIME_BETWEEN_STARTS: Duration = Duration::from_secs(1);

/// Runs a replica on this thread. It returns only with the reason that the replica had to stop.
pub fn run(config: Config, intercept: impl Intercept) -> Result<(), ServerError> {
    let me = config.replica().ok_or(ServerError::NotAReplica)?;
    // The port comes first, so that a clash is reported now and not after a long replay.
    let network = Network::listen(&config, me, intercept)?;
    let disk = Disk::lock(&config.data_dir)?;
    let signer = Signer::new(config.charter.consortium(), me, &config.key);
    let mac_keys = Arc::new(MacKeys::new(config.charter.clone(), me, &config.key));
    let mut server =
        Server { config, mac_keys, network, disk, signer, cadence: Cadence::new(LONGEST_TICK) };
    loop {
        let began = Instant::now();
        match server.serve()? {
            Restart::ClockSteppedBack(by) => {
                tracing::warn!(?by, "the clock has stepped back; restarting from the disk");
            }
            Restart::StoreDamaged(damage) => server.disk.discard_store(&damage)?,
        }
        std::thread::sleep(LEAST_TIME_BETWEEN_STARTS.saturating_sub(began.elapsed()));
    }
}

/// What lasts as long as the process.
struct Server<I> {
    config: Config,
    mac_keys: Arc<MacKeys>,
    network: Network<I>,
    disk: Disk,
    signer: Signer,
    cadence: Cadence,
}

/// What lasts from one start of the replica to the next.
struct Life {
    replica: Replica<RocksStore>,
    log: VoteLog,
    clock: Clock,
}

/// Why the replica must be started again from its disk.
enum Restart {
    ClockSteppedBack(Duration),
    StoreDamaged(String),
}

impl<I: Intercept> Server<I> {
    fn serve(&mut self) -> Result<Restart, ServerError> {
        let mut life = self.recover()?;
        let mut logged: Option<Phase> = None;
        loop {
            if let Some(restart) = self.tick(&mut life)? {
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
        let log = self.disk.replay_log(&mut recovery)?;
        let mut clock = Clock::default();
        Ok(Life { replica: recovery.start(clock.now()), log, clock })
    }

    /// Takes all that has arrived, syncs once and signs once. The busier the replica, the more
    /// arrives during a tick, so batches grow with the load and there is nothing to tune.
    fn tick(&mut self, life: &mut Life) -> Result<Option<Restart>, ServerError> {
        let Life { replica, log, clock } = life;
        let before = clock.now();
        self.network.wait(before, replica.next_wake().min(before + LONGEST_WAIT))?;
        let (began, now) = (Instant::now(), clock.now());
        if let Some(by) = clock.stepped_back() {
            return Ok(Some(Restart::ClockSteppedBack(by)));
        }

        let messages = self.network.deliver(now, |from, message| replica.receive(from, message));
        let mut effects = match replica.step(now) {
            Ok(effects) => effects,
            Err(StoreError::Damaged(damage)) => return Ok(Some(Restart::StoreDamaged(damage))),
            Err(failure) => return Err(ServerError::Store(failure)),
        };
        self.network.send(now, effects.take_immediate());
        let durable = effects.persist(log).map_err(ServerError::Log)?;
        self.network.send(now, durable.sign(&self.signer));
        let next_round = self.cadence.next_round(began, messages);
        std::thread::sleep(next_round.saturating_duration_since(Instant::now()));
        Ok(None)
    }
}
