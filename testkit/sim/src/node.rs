//! One machine: a disk, a clock, and the replica process that runs on them while it is up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_adversary::Liar;
use ledgerline_protocol::{
    Address, Charter, Levels, MacKeys, Message, Party, Peer, ReplicaId, Signer, Timestamp, Verifier,
};
use ledgerline_replica::{
    Effects, Event, Inbox, Log, Recovery, Replica, Revival, RevivalMark, Screen, Spare, StoreError,
    founding_record,
};

use crate::auditor::Speaker;
use crate::dice::Dice;
use crate::disk::{MemoryLog, MemoryStore};
use crate::jobs::Planes;
use crate::setup::key_in;
use crate::{Hardware, ms};

/// What a paused process's sockets hold before they drop the rest.
const INBOX_MESSAGES: usize = 2_000;

/// A replica that asks this many times in a row to be woken at once, for nothing, is spinning.
const SPINNING_TICKS: u32 = 5_000;

/// So is one whose store fails this many times in a row, with no tick that works in between.
const SPINNING_FAILURES: u32 = 20;

/// The least that a tick takes. What arrives meanwhile is handled together in the next.
pub const TICK: Duration = Duration::from_micros(200);

/// So many of a peer's votes and acks take as long to hear as one job takes.
const SAID_PER_JOB: u32 = 16;

pub type Outgoing = Vec<(Address, Message)>;

/// The votes and acks in a message.
fn said_in(message: &Message) -> usize {
    let Message::Peer(peer) = message else { return 0 };
    if let Peer::Batch(batch) = &**peer { batch.said.len() } else { 0 }
}

/// A wall clock, by how far it is ahead of the true time.
#[derive(Clone, Copy, Default)]
pub struct Clock {
    pub offset_us: i64,
}

impl Clock {
    pub fn read(self, now: Timestamp) -> Timestamp {
        Timestamp(now.0.saturating_add_signed(self.offset_us))
    }

    /// The true time at which it will show `reading`.
    pub fn when(self, reading: Timestamp) -> Timestamp {
        if reading == Timestamp::NEVER {
            return reading;
        }
        Timestamp(reading.0.saturating_add_signed(-self.offset_us))
    }
}

pub struct Process {
    screen: Screen,
    pub replica: Replica<MemoryStore>,
    /// Tells it from every other process.
    pub seed: u64,
    pub paused: bool,
    /// The time that the replica was last told, which must not go back.
    pub told: Timestamp,
    inbox: Vec<(Address, Message)>,
    /// What has been [screened ahead](Hardware::screens_ahead), and waits for the next tick.
    screened: Inbox,
    /// Whose replicas its transport lets in. As in the server, that changes only between ticks.
    pub seats: Arc<Charter>,
    /// The tick that is waiting for its log to be synced.
    syncing: Option<Effects>,
    pub planes: Planes,
    idle_ticks: u32,
    /// How often its stopwatch has been read, which is once for each job and a few times for each tick.
    readings: Arc<AtomicU32>,
}

impl Process {
    fn has_messages(&self) -> bool {
        !(self.inbox.is_empty() && self.screened.is_empty())
    }
}

pub struct Node {
    pub id: ReplicaId,
    /// The chain of charters on its disk, and the one that it was installed with.
    pub charter: Arc<Charter>,
    pub installed: Arc<Charter>,
    /// Those of the build that its next start runs.
    pub levels: Levels,
    pub log: MemoryLog,
    pub store: MemoryStore,
    /// Changes whenever its log is lost, damaged or put back. It answers only for what it said under this number.
    pub disk: u64,
    /// Whether its log is known to be as it left it, so that nothing can show it to be stale.
    pub is_sound: bool,
    /// As in the server, it goes once the replica has no more use for it.
    pub revival_mark: Option<RevivalMark>,
    pub clock: Clock,
    pub process: Option<Process>,
    pub liar: Option<Liar>,
    /// Every sync takes some time, so that a script can act in the middle of one.
    pub syncs_slowly: bool,
    /// When it next has something to do, by the true time.
    pub wake: Timestamp,
    /// They outlive its processes, because each pair's key costs a scalar multiplication.
    pub mac_keys: Arc<MacKeys>,
    signer: Signer,
    job: Duration,
    has_collisions: bool,
    /// How many of its processes have failed since a tick last worked.
    failures: u32,
    /// The events of its earlier processes.
    past_events: BTreeMap<&'static str, u64>,
}

impl Node {
    pub fn new(id: ReplicaId, charter: &Arc<Charter>, hardware: &Hardware) -> Node {
        let key = key_in(charter, Party::Replica(id));
        Node {
            id,
            charter: charter.clone(),
            installed: charter.clone(),
            levels: Levels::BUILT,
            log: MemoryLog::new(hardware),
            store: MemoryStore::default(),
            disk: 0,
            is_sound: false,
            revival_mark: None,
            clock: Clock::default(),
            process: None,
            liar: None,
            syncs_slowly: false,
            wake: Timestamp::NEVER,
            signer: Signer::new(charter.consortium(), id, &key),
            mac_keys: Arc::new(MacKeys::new(charter.clone(), id, &key)),
            job: hardware.job * hardware.slowness[id.seat.index()],
            has_collisions: hardware.has_collisions,
            failures: 0,
            past_events: BTreeMap::new(),
        }
    }

    /// What its operator does once, before its first start.
    pub fn found(&mut self) {
        let (epoch, record) = founding_record();
        self.log.append(epoch, &record).and_then(|()| self.log.sync()).expect("the power is on");
        self.is_sound = true;
    }

    pub fn speaker(&self) -> Speaker {
        Speaker { replica: self.id, disk: self.disk }
    }

    /// Takes the key that the newest of the chain gives its seat. It must be down.
    pub fn rekey(&mut self, charter: &Arc<Charter>) {
        let key = key_in(charter, Party::Replica(self.id));
        (self.charter, self.installed, self.liar) = (charter.clone(), charter.clone(), None);
        self.signer = Signer::new(charter.consortium(), self.id, &key);
        self.mac_keys = Arc::new(MacKeys::new(charter.clone(), self.id, &key));
    }

    pub fn start(&mut self, now: Timestamp, verifier: Verifier, seed: u64) {
        assert!(self.process.is_none(), "{} is running already", self.id);
        let mut recovery = Recovery::new(self.mac_keys.clone(), verifier, self.store.clone(), seed);
        recovery.speak(self.levels);
        // Any copy that runs out of room is then rehearsed.
        recovery.keeps_damaged_files();
        // No simulation is large enough to spill for want of memory.
        recovery.spill_eagerly();
        recovery.cross_check_votes(self.has_collisions && seed.is_multiple_of(2));
        let readings = Arc::new(AtomicU32::new(0));
        let (job, counter) = (self.job, readings.clone());
        recovery.time_with(Box::new(move || job * counter.fetch_add(1, Relaxed)));
        self.log.readable().for_each(|record| recovery.replay(record));
        if self.log.is_damaged() {
            recovery.log_is_damaged();
        }
        self.revival_mark.into_iter().for_each(|mark| recovery.revive(mark));
        let told = self.clock.read(now);
        let (paused, inbox, screened, syncing, idle_ticks) = Default::default();
        let replica = recovery.start(told);
        let seats = replica.seats().clone();
        self.process = Some(Process {
            screen: replica.screen(),
            replica,
            seed,
            seats,
            paused,
            told,
            inbox,
            screened,
            syncing,
            planes: Planes::new(seed),
            idle_ticks,
            readings,
        });
        self.wake = now;
    }

    /// Cuts the power. `survivors` says how many of so many unsynced writes reached the disk.
    pub fn crash(&mut self, mut survivors: impl FnMut(u64) -> u64) {
        let Some(mut process) = self.process.take() else { return };
        for &event in Event::ALL {
            *self.past_events.entry(event.name()).or_default() +=
                process.replica.events().count(event);
        }
        if let Some(effects) = process.syncing {
            // A busy server steps the next batch during the sync, and that may reach the store.
            process.inbox.drain(..).for_each(|(from, it)| process.replica.receive(from, it));
            let _ = process.replica.step(process.told);
            self.log.doom();
            let _ = effects.persist(&mut self.log);
        }
        self.log.lose_power(survivors(self.log.unsynced() as u64) as usize);
        self.store.lose_power(survivors(self.store.unflushed()));
        self.wake = Timestamp::NEVER;
    }

    pub fn count(&self, event: Event) -> u64 {
        let present = self.process.as_ref().map(|process| process.replica.events().count(event));
        self.past_events.get(event.name()).unwrap_or(&0) + present.unwrap_or(0)
    }

    /// Adds to its counts those of a node that is down.
    pub fn count_events_of(&mut self, other: &Node) {
        for (name, count) in &other.past_events {
            *self.past_events.entry(name).or_default() += count;
        }
    }

    pub fn is_syncing(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.syncing.is_some())
    }

    /// Whether it is in a sync that has something to write.
    pub fn awaits_disk(&self) -> bool {
        let syncing = self.process.as_ref().and_then(|process| process.syncing.as_ref());
        syncing.is_some_and(Effects::will_sync)
    }

    pub fn deliver(&mut self, from: Address, message: Message, now: Timestamp) {
        let Some(process) = &mut self.process else { return };
        if process.inbox.len() < INBOX_MESSAGES {
            process.inbox.push((from, message));
        }
        if !process.paused && process.syncing.is_none() {
            self.wake = self.wake.min(now + TICK);
        }
    }

    /// The first half of a tick. Returns what may be sent before the log is synced.
    pub fn step(
        &mut self,
        now: Timestamp,
        hardware: &Hardware,
        dice: &mut Dice,
    ) -> Result<Outgoing, StoreError> {
        let process = self.process.as_mut().expect("only a running node wakes");
        process.told = process.told.max(self.clock.read(now));
        self.store.pass_time(now, hardware);
        process.idle_ticks = if process.has_messages() { 0 } else { process.idle_ticks + 1 };
        assert!(process.idle_ticks < SPINNING_TICKS, "{} is spinning", self.id);
        // As a server does or does not, by how busy it is.
        let spare = [Spare::ForAllReads, Spare::Nothing, Spare::ForAllReads, Spare::ForLongReads];
        process.replica.spare(hardware.spare.unwrap_or(spare[self.id.seat.index() % spare.len()]));
        let said: usize = process.inbox.iter().map(|(_, message)| said_in(message)).sum();
        let readings = process.readings.load(Relaxed);
        let mut inbox = Inbox::default();
        for (from, message) in process.inbox.drain(..) {
            let message = match &mut self.liar {
                Some(liar) => liar.inbound(process.told, from, message),
                None => Some(message),
            };
            message.into_iter().for_each(|message| inbox.push(from, message));
        }
        if self.id.seat.index().is_multiple_of(2) {
            process.screen.check(&mut inbox);
            // Only now, so that one batch is screened under a charter that the replica has left behind.
            if process.screen.charter().version() != process.replica.charter().version() {
                process.screen = process.replica.screen();
            }
            if hardware.screens_ahead {
                std::mem::swap(&mut inbox, &mut process.screened);
            }
        }
        process.replica.receive_all(&mut inbox);
        process.planes.take_due(now).for_each(|done| process.replica.receive_done(done));
        let mut effects = process.replica.step(process.told).inspect_err(|error| {
            self.failures += 1;
            assert!(self.failures < SPINNING_FAILURES, "{} fails at every start: {error}", self.id);
        })?;
        self.failures = 0;
        self.revival_mark.take_if(|_| process.replica.revival().is_some_and(Revival::is_over));
        if process.replica.charter().version() > self.charter.version() {
            self.charter = process.replica.charter().clone();
        }
        let (work, immediate) = if hardware.charges_for_work {
            let jobs = process.readings.load(Relaxed) - readings;
            (self.job * jobs + self.job * said as u32 / SAID_PER_JOB, Vec::new())
        } else {
            (Duration::ZERO, effects.take_immediate())
        };
        process.planes.start(process.replica.take_jobs(), now, hardware);
        process.syncing = Some(effects);
        let sync = if dice.chance(0.5) { dice.up_to(hardware.sync) } else { ms(0) };
        self.wake = now + work + if self.syncs_slowly { sync.max(TICK) } else { sync };
        Ok(immediate)
    }

    /// The second half of a tick. Returns what it signed, and what had to wait for the sync.
    pub fn finish_step(&mut self) -> Outgoing {
        let process = self.process.as_mut().expect("only a running node wakes");
        let durable = process.syncing.take().expect("a tick has begun").persist(&mut self.log);
        process.seats = process.replica.seats().clone();
        durable.expect("the power is on").sign(&self.signer)
    }

    /// Passes what the honest replica sends through the liar, if there is one.
    pub fn censor(&mut self, messages: Outgoing) -> Outgoing {
        match (&mut self.liar, &self.process) {
            (Some(liar), Some(process)) => liar.outbound(process.told, messages),
            _ => messages,
        }
    }

    pub fn set_alarm(&mut self, now: Timestamp) {
        let Some(process) = &mut self.process else { return };
        let lying = self.liar.as_ref().map_or(Timestamp::NEVER, Liar::next_wake);
        let wanted = process.replica.next_wake();
        if self.clock.when(wanted) > now {
            process.idle_ticks = 0;
        }
        self.wake = match (process.paused, !process.has_messages() && process.syncing.is_none()) {
            (true, _) => Timestamp::NEVER,
            (false, true) => {
                self.clock.when(wanted.min(lying)).min(process.planes.next_due()).max(now + TICK)
            }
            (false, false) => now + TICK,
        };
    }
}
