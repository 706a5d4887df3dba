//! The replica's state, and its tick.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_protocol::{
    Address, Charter, Epoch, Health, MacKeys, Message, Peer, Phase, ReplicaId, Reply, Stamp,
    Timestamp, Verifier,
};

use crate::alarms::{Alarm, Alarms};
use crate::amending::Amending;
use crate::applying::Applying;
use crate::auditing::Walks;
use crate::budgets::{Budgets, Topic};
use crate::catching_up::CatchingUp;
use crate::conduct::Conduct;
use crate::errands::Errands;
use crate::fallback::Fallback;
use crate::fetching::Fetch;
use crate::finishing::Finishing;
use crate::hand_over::Rejoining;
use crate::history::Archive;
use crate::ledger::Ledger;
use crate::peers::Peers;
use crate::reading::{Disclosure, ParkedReads};
use crate::record::{Record, Standing};
use crate::scrubbing::Scrubbing;
use crate::sealing::Sealing;
use crate::sore_keys::SoreKeys;
use crate::spilling::{Restored, SPILL_BEYOND_BYTES};
use crate::starting::Starting;
use crate::transactions::Transactions;
use crate::witnessing::Lease;
use crate::{Effects, Event, Events, Store, StoreError};

/// A replica that is catching up goes on serving while it is no more than this many epochs behind.
const TOLERATED_LAG_EPOCHS: u64 = 4;

pub(crate) enum Stage {
    /// It does not know yet whether its disk is current, and must not write to its log.
    Starting(Box<Starting>),
    Rejoining(Box<Rejoining>),
    Running,
}

/// One replica of one shard. See the [crate] for how to drive it.
pub struct Replica<S> {
    pub(crate) me: ReplicaId,
    pub(crate) charter: Arc<Charter>,
    pub(crate) amending: Amending,
    pub(crate) verifier: Verifier,
    pub(crate) mac_keys: Arc<MacKeys>,
    inbox: Vec<(Address, Message)>,
    pub(crate) effects: Effects,
    pub(crate) events: Events,
    /// Our own clock, for timers.
    pub(crate) now: Timestamp,
    /// The shard's clock, for judging timestamps.
    pub(crate) clock: Timestamp,
    /// When some background task next wants a tick. Each sets it anew in every tick.
    background_wake: Timestamp,

    pub(crate) stage: Stage,
    standing: Standing,
    standing_changed: bool,
    /// It may not serve until the store has reached this epoch.
    pub(crate) resume_at: Epoch,
    /// Its operator has waived its fence, if that is earlier than this.
    pub(crate) waived_before: Timestamp,
    pub(crate) peers: Peers,
    pub(crate) lease: Lease,
    pub(crate) next_beat: Timestamp,

    pub(crate) ledger: Ledger<S>,
    pub(crate) transactions: Transactions,
    /// Those that hold up a report: prepared and undecided, or committed with no part here.
    pub(crate) unsettled: BTreeSet<Stamp>,
    /// Those to vote on or ack, in this order, as soon as the clock has reached them.
    pub(crate) due: BTreeSet<Stamp>,
    /// Pairs of a transaction and one that is waiting for it.
    pub(crate) waiters: BTreeSet<(Stamp, Stamp)>,
    pub(crate) parked: ParkedReads,
    pub(crate) disclosures: Option<Vec<Disclosure>>,
    pub(crate) alarms: Alarms,
    pub(crate) budgets: Budgets,
    pub(crate) conduct: Conduct,
    pub(crate) sore_keys: SoreKeys,
    pub(crate) fallbacks: BTreeMap<Stamp, Box<Fallback>>,
    pub(crate) fetches: BTreeMap<Stamp, Box<Fetch>>,
    pub(crate) finishing: Finishing,

    pub(crate) sealing: Sealing,
    pub(crate) applying: Option<Applying>,
    /// Every closed epoch through this one has been looked at for spilling.
    pub(crate) swept_through: Epoch,
    /// How far a sweep has got, if one is under way.
    pub(crate) sweep_reached: Option<Stamp>,
    pub(crate) spill_beyond_bytes: usize,
    pub(crate) restored: Restored,
    pub(crate) archive: Archive,
    pub(crate) catching_up: CatchingUp,
    pub(crate) errands: Errands,
    pub(crate) scrubbing: Scrubbing,
    pub(crate) walks: Walks,
}

impl<S: Store> Replica<S> {
    pub(crate) fn new(
        mac_keys: Arc<MacKeys>,
        verifier: Verifier,
        store: S,
        seed: u64,
    ) -> Replica<S> {
        let charter = verifier.charter().clone();
        let mac_keys = match charter.earlier() {
            Some(_) => Arc::new(mac_keys.following(charter.clone())),
            None => mac_keys,
        };
        Replica {
            amending: Amending::new(&charter, &mac_keys.public()),
            me: mac_keys.owner(),
            mac_keys,
            verifier,
            inbox: Vec::new(),
            effects: Effects::default(),
            events: Events::default(),
            now: Timestamp::default(),
            clock: Timestamp::default(),
            background_wake: Timestamp::default(),
            stage: Stage::Starting(Box::new(Starting::new(seed))),
            standing: Standing::default(),
            standing_changed: false,
            resume_at: Epoch(0),
            waived_before: Timestamp::default(),
            peers: Peers::default(),
            lease: Lease::default(),
            next_beat: Timestamp::default(),
            ledger: Ledger::open(store, seed),
            transactions: Transactions::default(),
            unsettled: BTreeSet::new(),
            due: BTreeSet::new(),
            waiters: BTreeSet::new(),
            parked: ParkedReads::default(),
            disclosures: None,
            alarms: Alarms::default(),
            budgets: Budgets::default(),
            conduct: Conduct::default(),
            sore_keys: SoreKeys::default(),
            fallbacks: BTreeMap::new(),
            fetches: BTreeMap::new(),
            finishing: Finishing::new(charter.clone(), seed),
            sealing: Sealing::default(),
            applying: None,
            swept_through: Epoch(0),
            sweep_reached: None,
            spill_beyond_bytes: SPILL_BEYOND_BYTES,
            restored: Restored::default(),
            archive: Archive::default(),
            catching_up: CatchingUp::new(seed),
            errands: Errands::default(),
            scrubbing: Scrubbing::default(),
            walks: Walks::new(),
            charter,
        }
    }

    /// Queues a message for the next [`step`](Self::step).
    pub fn receive(&mut self, from: Address, message: Message) {
        if !self.is_vouching_out_of_turn(from, &message) {
            self.inbox.push((from, message));
        }
    }

    /// Does all that is due. After an error the replica must not be used again.
    pub fn step(&mut self, now: Timestamp) -> Result<Effects, StoreError> {
        self.now = self.now.max(now);
        self.background_wake = Timestamp::NEVER;
        self.read_clock();
        let messages = self.inbox.len();
        self.handle_inbox();
        self.beat();
        if matches!(self.stage, Stage::Starting(_)) {
            // Peers with new keys cannot be heard until the chain has been followed.
            self.step_finishers();
            self.start_up();
        }
        if !matches!(self.stage, Stage::Starting(_)) {
            self.set_finishing_alarms();
            self.ring_alarms();
            self.step_finishers();
            self.close_epochs();
            self.apply_for(messages);
            self.catch_up();
            self.rejoin();
            self.amend();
            self.settle_due();
            // The next tick may be long in coming, and begins by taking requests.
            self.review_doubt();
            self.report();
            self.spill();
            self.scrub();
        }
        self.collect_errands();
        self.answer_released_reads();
        self.end_tick()
    }

    /// When to [`step`](Self::step) again if nothing arrives. It may be in the past.
    pub fn next_wake(&self) -> Timestamp {
        let mut wake = self.background_wake.min(self.finishing.next_wake());
        if !matches!(self.stage, Stage::Starting(_)) {
            wake = wake.min(self.alarms.next());
        }
        if self.inbox.is_empty() { wake } else { self.now }
    }

    pub fn health(&self) -> Health {
        let event = |event: &Event| (event.name().to_owned(), self.events.count(*event));
        Health {
            phase: self.phase(),
            clock: self.now,
            charter: self.charter.version(),
            closed: self.standing.closed,
            applied: self.ledger.applied(),
            fence: self.standing.fence,
            transactions: self.transactions.len() as u64,
            undecided: self.unsettled.len() as u64,
            verifications: self.verifier.verifications(),
            events: Event::ALL.iter().map(event).collect(),
            contradictions: self.contradictions(),
        }
    }

    pub fn phase(&self) -> Phase {
        let applied = self.ledger.applied();
        let far_behind =
            self.catching_up.is_active() && self.standing.sealed > applied + TOLERATED_LAG_EPOCHS;
        match self.stage {
            Stage::Starting(_) => Phase::Starting,
            Stage::Rejoining(_) => Phase::Rejoining,
            Stage::Running if applied < self.resume_at || far_behind => Phase::CatchingUp,
            Stage::Running if !self.lease.holds(self.now) => Phase::Isolated,
            Stage::Running => Phase::Serving,
        }
    }

    pub fn events(&self) -> &Events {
        &self.events
    }

    pub fn store(&self) -> &S {
        &self.ledger.store
    }

    pub fn into_store(self) -> S {
        self.ledger.store
    }

    pub(crate) fn standing(&self) -> &Standing {
        &self.standing
    }

    /// A change is logged in this tick, before anything that depends on it is sent.
    pub(crate) fn standing_mut(&mut self) -> &mut Standing {
        self.standing_changed = true;
        &mut self.standing
    }

    pub(crate) fn wake_by(&mut self, time: Timestamp) {
        self.background_wake = self.background_wake.min(time);
    }

    pub(crate) fn read_clock(&mut self) {
        self.clock = self.peers.shard_clock(self.now, self.charter.timing().skew());
    }

    fn handle_inbox(&mut self) {
        let mut inbox = std::mem::take(&mut self.inbox);
        self.effects.expect(inbox.len());
        self.read_ahead(&inbox);
        for (from, message) in &inbox {
            if let Message::Request(request) = message
                && !self.budgets.has_forged(from.party(), self.now)
            {
                self.expect_signatures(from.party(), request);
            }
        }
        self.verifier.verify_expected();
        for (from, message) in inbox.drain(..) {
            // A bad signature is free to make and dear to find out, and no honest party sends one.
            if !self.budgets.is_forging(from.party(), self.now) {
                let failures = self.verifier.failures();
                if self.may_restore_for(&message) {
                    self.meter_restoring(from, message);
                } else {
                    self.on_message(from, message);
                }
                let forgeries = self.verifier.failures() - failures;
                self.budgets.charge_forgeries(from.party(), self.now, forgeries);
            }
        }
        self.inbox = inbox;
    }

    /// A question of a few bytes can bring back a part of megabytes.
    fn meter_restoring(&mut self, from: Address, message: Message) {
        if self.budgets.may_ask_for_work(from.party(), self.now) {
            let before = self.restored.total_bytes;
            self.on_message(from, message);
            self.budgets.spend_work(from.party(), self.now, self.restored.total_bytes - before);
        }
    }

    fn on_message(&mut self, from: Address, message: Message) {
        match (from, message) {
            (_, Message::Request(request)) => self.on_request(from, request),
            (Address::Replica(sender), Message::Reply(reply)) => self.on_reply(sender, reply),
            (Address::Replica(peer), Message::Peer(message)) if peer.shard == self.me.shard => {
                self.meter_peer(peer, *message);
            }
            _ => {}
        }
    }

    fn on_reply(&mut self, from: ReplicaId, reply: Reply) {
        match reply {
            Reply::NewestSeal { seal: Some(seal), .. } => self.on_foreign_seal(*seal),
            reply => {
                self.hear_testimony(from, &reply);
                self.finishing.receive(from, reply);
            }
        }
    }

    /// A liar can sign each message under a fresh root, which costs it less than it costs its peers.
    fn meter_peer(&mut self, peer: ReplicaId, message: Peer) {
        let Some(topic) = Topic::of(&message).filter(|_| peer != self.me) else {
            return self.on_peer(peer, message);
        };
        if self.budgets.may_be_verified(peer.seat, topic, self.now) {
            let before = self.verifier.verifications();
            self.on_peer(peer, message);
            let count = self.verifier.verifications() - before;
            self.budgets.charge_signatures(peer.seat, topic, self.now, count);
        }
    }

    fn on_peer(&mut self, peer: ReplicaId, message: Peer) {
        match message {
            Peer::Hello { nonce } => self.on_hello(peer, nonce),
            Peer::Welcome(welcome) => self.on_welcome(peer, welcome),
            Peer::Beacon(beacon) => self.on_beacon(peer, beacon),
            Peer::WantPage { tag, query, full } => self.on_want_page(peer, tag, query, full),
            _ if matches!(self.stage, Stage::Starting(_)) => {}
            Peer::WantHandOver { .. } if self.is_retired() => {}
            Peer::Position(signed) => self.on_position(peer, signed),
            Peer::Witnessed(position) => self.lease.acknowledge(peer.seat, position),
            Peer::Fetch { stamp, with_part } => self.on_fetch(peer, stamp, with_part),
            Peer::Outcome { header, outcome } => self.on_outcome(peer, &header, outcome),
            Peer::Part { header, part } => self.on_part(&header, part),
            Peer::Fallback { header, signed } => self.on_fallback(peer, &header, signed),
            Peer::Propose { header, view, view_changes } => {
                self.on_proposal(peer, &header, view, view_changes);
            }
            Peer::Report(signed) => self.on_report(peer, signed),
            Peer::Seal(seal) => drop(self.offer_seal(seal)),
            Peer::List { epoch, after } => self.on_list(peer, epoch, after),
            Peer::Listing { epoch, committed, more } => {
                self.on_listing(peer, epoch, committed, more)
            }
            Peer::Page { tag, digest, page } => {
                self.on_scrub_answer(peer, tag, Some(digest));
                self.on_page(peer, tag, Some(digest), page);
            }
            Peer::NoPage { tag } => {
                self.on_scrub_answer(peer, tag, None);
                self.on_page(peer, tag, None, None);
            }
            Peer::WantHandOver { fence, after } => self.on_want_hand_over(peer, fence, after),
            Peer::HandOver(hand_over) => self.on_hand_over(peer, hand_over),
        }
    }

    fn ring_alarms(&mut self) {
        while let Some((stamp, alarm)) = self.alarms.pop_due(self.now) {
            match alarm {
                Alarm::Vote => drop(self.due.insert(stamp)),
                Alarm::Reads => self.release_reads(stamp),
                Alarm::Finish => self.finish_if_undecided(stamp),
                Alarm::Fetch => self.fetch_again(stamp),
                Alarm::Fallback => self.repeat_stance(stamp),
                Alarm::NextView => self.leave_view(stamp),
            }
        }
    }

    /// The one way out for all that a tick has produced.
    fn end_tick(&mut self) -> Result<Effects, StoreError> {
        self.ledger.check()?;
        let mut effects = std::mem::take(&mut self.effects);
        if !matches!(self.stage, Stage::Starting(_)) {
            if std::mem::take(&mut self.standing_changed) {
                // The store is never past `sealed`, so the newest copy is never pruned.
                let record = Record::Standing(Box::new(self.standing.clone()));
                effects.log(self.standing.sealed + 1, &record);
            }
            effects.prune_log(self.ledger.store.durable());
        }
        if effects.withhold_unless(|statement| self.may_sign(statement)) {
            self.events.note(Event::SignatureWithheld);
        }
        Ok(effects)
    }
}
