//! What every handler is handed: who we are, the clocks, the outbox, and the state that all share.

mod background;
mod dealing;
mod format;
mod freezes;
mod guards;
mod inbox;
mod pulse;
mod readers;
mod screen;
mod signatures;
mod splitting;
mod watermark;

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Address, Charter, Contradiction, Digest, Epoch, Hasher, Levels, MacKeys, Party, PublicKey,
    Refusal, ReplicaId, Stamp, Tag, Timestamp, Verifier, Viewpoint,
};

use crate::admit::{Meter, Policy, Scheduler, Work};
use crate::io::{Contention, Effects, Event, Events, Jobs, Peers, Store, Timers};
use crate::safety::read_rules::Marks;
use crate::safety::sign_gate::Gate;
use crate::safety::watermark::{Standing, Timeline};
use crate::state::{Ledger, Reach, Watermarks};
pub(crate) use background::{Finding, PAGES_AT_ONCE, Strays};
pub use format::{DISK_FORMAT, PREVIOUS_DISK_FORMAT};
pub(crate) use guards::EPOCHS_IN_MEMORY;
pub use inbox::Inbox;
pub(crate) use inbox::{Arrival, ArrivedRead, Content, RelayedDecide};
pub use readers::Spare;
pub(crate) use readers::{Asker, Built, Errand, FoundRow, Length, MOST_ERRANDS, Report, Words};
pub use screen::Screen;
use signatures::SignatureChecks;
pub(crate) use signatures::{batch_bytes, bytes_of};

/// How often to ask the store whether a copy has become durable, or whether it has caught up.
const STORE_POLL: Duration = Duration::from_millis(20);

/// Only the node knows which store it has. To a handler it is a plain `&mut Context`.
pub(crate) struct Context<S: ?Sized = dyn Store> {
    pub me: ReplicaId,
    pub charter: Arc<Charter>,
    /// Those that this build speaks.
    pub levels: Levels,
    pub verifier: Verifier,
    pub signature_checks: SignatureChecks,
    /// The signatures that screens have verified for us.
    pub screened_verifications: u64,
    /// What they have been told: whether members' requests are being refused.
    is_turning_away: Arc<AtomicBool>,
    pub mac_keys: Arc<MacKeys>,
    /// Our own clock, for timers.
    pub now: Timestamp,
    /// The shard's clock, for judging timestamps.
    pub clock: Timestamp,
    pub meter: Meter,
    pub peers: Peers,
    pub effects: Effects,
    pub jobs: Jobs,
    pub readers: dealing::Readers,
    pub events: Events,
    /// Only if its operator is looking.
    pub contention: Option<Contention>,
    pub timers: Timers,
    /// When some background task next wants a tick. Each sets it anew in every tick.
    wake: Timestamp,
    background: background::Background,
    pulse: pulse::Pulse,
    /// The seed of this start, and how many nonces have been drawn from it.
    nonces: (u64, u64),
    pub gate: Gate,
    pub marks: Marks,
    /// Those in the store, each with the key that it was verified under.
    pub contradictions: OnceCell<Vec<(Contradiction, Option<PublicKey>)>>,
    pub revocations: freezes::Revocations,
    pub standing: Standing,
    /// Whether its shard is new, and a listing that leaves it out might still pass. See `epoch/elders.rs`.
    pub awaits_elders: bool,
    timeline: Timeline,
    pub policy: Policy,
    pub ledger: Ledger<S>,
}

impl<S: Store> Context<S> {
    pub fn new(mac_keys: Arc<MacKeys>, mut verifier: Verifier, store: S, seed: u64) -> Context<S> {
        verifier.refuse_longer_chains();
        let charter = verifier.charter().clone();
        let mac_keys = match charter.earlier() {
            Some(_) => Arc::new(mac_keys.following(charter.clone())),
            None => mac_keys,
        };
        let mut ledger = Ledger::open(store, seed);
        let shard = mac_keys.owner().shard;
        let origin = charter.first_epoch(charter.ancestor_of(shard)) - 1;
        ledger.begin_after(origin);
        ledger.resume();
        let mut gate = Gate::new(&charter, mac_keys.owner().seat, &mac_keys.public());
        gate.begin_after(origin, charter.first_epoch(shard) - 1);
        let Watermarks { oldest, in_memory, next } = ledger.metadata().watermarks;
        Context {
            me: mac_keys.owner(),
            peers: Peers::new(mac_keys.owner().seat, origin + 1),
            gate,
            policy: Policy::new(mac_keys.owner().shard, &charter),
            revocations: freezes::Revocations::load(&ledger, &charter),
            charter,
            levels: Levels::BUILT,
            verifier,
            signature_checks: SignatureChecks::default(),
            screened_verifications: 0,
            is_turning_away: Arc::default(),
            mac_keys,
            now: Timestamp::default(),
            clock: Timestamp::default(),
            meter: Meter::default(),
            effects: Effects::default(),
            jobs: Jobs::default(),
            readers: dealing::Readers::default(),
            events: Events::default(),
            contention: None,
            timers: Timers::default(),
            wake: Timestamp::default(),
            background: background::Background::default(),
            pulse: pulse::Pulse::default(),
            nonces: (seed, 0),
            marks: Marks::new(seed),
            contradictions: OnceCell::new(),
            standing: Standing::default(),
            awaits_elders: origin > Epoch(0),
            timeline: Timeline::new(oldest, &[in_memory, next]),
            ledger,
        }
    }
}

impl<S: Store + ?Sized> Context<S> {
    pub fn begin_tick(&mut self, now: Timestamp) {
        self.note_stall(now);
        (self.now, self.wake) = (self.now.max(now), Timestamp::NEVER);
        self.signature_checks.begin_tick(self.now);
        self.read_clock();
    }

    /// What we know of every seat's starts, and of the charter.
    pub fn viewpoint(&self) -> Viewpoint {
        self.gate.viewpoint(&self.charter)
    }

    /// A number that no peer can foresee.
    pub fn fresh_nonce(&mut self) -> Tag {
        self.nonces.1 += 1;
        let Digest(bytes) = Hasher::new("nonce").with(&self.nonces).finish();
        Tag::from_le_bytes(*bytes.first_chunk().expect("a digest is longer"))
    }

    /// Notes a peer's reading of its clock.
    pub fn hear_clock(&mut self, peer: ReplicaId, reading: Timestamp) {
        self.peers.hear_clock(peer.seat, reading, self.now);
        self.read_clock();
    }

    fn read_clock(&mut self) {
        self.clock = self.peers.shard_clock(self.now, self.charter.timing().skew());
    }

    pub fn wake_by(&mut self, time: Timestamp) {
        self.wake = self.wake.min(time);
    }

    /// Ends the job in hand, and begins the next. Call it until there is none. If that leaves work for the next
    /// tick, it comes at once.
    pub fn next_job<T>(
        &mut self,
        scheduler: &mut Scheduler<T>,
        arrived: impl Iterator<Item = (Party, T)>,
    ) -> Option<T> {
        let time = self.meter.end_job(!scheduler.is_in_order(), self.now);
        if let Some((party, job)) = scheduler.next(time, arrived) {
            self.meter.begin_job(party, self.now);
            return Some(job);
        }
        if !scheduler.is_empty() {
            self.events.note(Event::PutOff);
            self.policy.delays.note_put_off(scheduler.waits(time));
            self.wake_by(self.now);
        }
        None
    }

    /// How much a member's request with so many `ranges` may pass at this moment.
    pub fn reach(&self, ranges: usize) -> Reach {
        Reach::under(self.meter.cap_bytes(), ranges)
    }

    pub fn wake(&self) -> Timestamp {
        self.wake
    }

    pub fn closed(&self) -> Epoch {
        self.gate.hard_state().closed
    }

    /// The end of the last epoch that we have closed. A new shard has closed none, whenever it is to be born.
    pub fn open_from(&self) -> Timestamp {
        let closed =
            Some(self.closed()).filter(|it| *it >= self.charter.first_epoch(self.me.shard));
        self.charter.end_of(closed.unwrap_or_default())
    }

    pub fn sealed(&self) -> Epoch {
        self.gate.hard_state().sealed
    }

    pub fn epoch_of(&self, stamp: Stamp) -> Epoch {
        self.charter.epoch_of(stamp.ts)
    }

    /// The stamps of the epochs from `first` through `last`.
    pub fn stamps(&self, first: Epoch, last: Epoch) -> Range<Stamp> {
        let after = |epoch| Stamp { ts: self.charter.end_of(epoch), id: Default::default() };
        after(first - 1)..after(last.max(first - 1))
    }

    /// Our place in the order in which this shard's replicas set about a job for one transaction.
    pub fn turn(&self, stamp: Stamp) -> u32 {
        ((self.me.seat.index() + REPLICAS - stamp.id.leader(0).index()) % REPLICAS) as u32
    }

    /// Whether we could rebuild all that we have applied from our own disk. If not, we look again soon.
    pub fn poll_durable(&mut self) -> bool {
        let is_durable = self.ledger.is_durable();
        if !is_durable {
            self.wake_by(self.now + STORE_POLL);
        }
        is_durable
    }

    /// Whether writes to the store should be put off. If so, we look again soon.
    pub fn poll_store_is_behind(&mut self) -> bool {
        let is_behind = self.ledger.store().is_behind();
        if is_behind {
            self.wake_by(self.now + STORE_POLL);
        }
        is_behind
    }

    pub fn may_ask_for_work(&self, party: Party) -> bool {
        self.policy.may(party, Work::Reading, self.now)
    }

    /// Refuses a party that has asked for too much reading lately.
    pub fn require_work_budget(&self, from: Address) -> Result<(), Refusal> {
        self.may_ask_for_work(from.party()).then_some(()).ok_or(Refusal::Throttled)
    }

    /// Charges the job in hand for all that the ledger has read since the last charge.
    pub fn charge_for_checking(&mut self) {
        self.meter.note_read(self.ledger.locks().take_work_bytes() + self.ledger.take_work_bytes());
    }

    pub fn spend_work(&mut self, party: Party, bytes: usize) {
        self.meter.note_read(bytes);
        self.policy.spend(party, Work::Reading, bytes, self.now);
    }
}
