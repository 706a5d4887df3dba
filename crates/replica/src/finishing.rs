//! Finishing transactions that their authors left undecided. Section 5 of the protocol.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::{Done, Goal, Session};
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Address, Charter, Decision, Header, MemberId, Message, ReplicaId, Reply, Stamp, Tag, Timestamp,
    TransactionId,
};

use crate::alarms::Alarm;
use crate::claims::Hold;
use crate::pace::Pace;
use crate::transaction::Transaction;
use crate::{Event, Replica, Store};

/// In multiples of the usual time: when a transaction is finished if someone is waiting for it, and
/// when even if no one is.
const HASTEN_AFTER: u32 = 2;
const IDLE_AFTER: u32 = 6;

/// With no one waiting there is no hurry, and so time for one finisher to spare the rest the work.
const IDLE_PATIENCE: Duration = Duration::from_millis(400);
const IDLE_STAGGER: Duration = Duration::from_millis(50);

/// Nearly all are decided by this age, so only older ones get an alarm. There is a tick at least as
/// often, and so no alarm is set too late.
const FRESH_FOR: Duration = Duration::from_millis(200);

/// A finisher takes about this many of the usual times, so under load the turns are that far apart.
const FINISHING_TAKES: u32 = 3;

/// The most finishers, while the usual time is no more than this. There are fewer as it grows: under
/// overload most slow transactions have live authors, and finishing them only adds to the load.
const FINISHERS: usize = 512;
const UNLOADED_PACE: Duration = Duration::from_millis(20);

/// A finisher that gets nowhere makes way for others, and is tried again after a rest.
const FINISHER_LIFE: Duration = Duration::from_millis(1_500);
const FINISHER_REST: Duration = Duration::from_millis(250);

pub(crate) struct Finishing {
    session: Session,
    tags: BTreeMap<Stamp, Tag>,
    headers: BTreeMap<Tag, Header>,
    /// The search for the proof of a change to the charter.
    proving: Option<Tag>,
    pace: Pace,
    /// What was lately prepared, and when.
    fresh: VecDeque<(Timestamp, Stamp)>,
}

impl Finishing {
    pub fn new(charter: Arc<Charter>, seed: u64) -> Finishing {
        let (tags, headers, proving) = Default::default();
        Finishing {
            session: Session::new(charter, seed),
            tags,
            headers,
            proving,
            pace: Pace::new(),
            fresh: VecDeque::new(),
        }
    }

    pub fn charter(&self) -> &Arc<Charter> {
        self.session.charter()
    }

    pub fn follow(&mut self, charter: &Arc<Charter>) {
        self.session.follow(charter);
    }

    /// Sets about proving a committed change to the charter, unless that is under way.
    pub fn prove(&mut self, header: &Header, now: Timestamp) {
        let start = || self.session.finish(header.clone(), Goal::Proof, now + FINISHER_LIFE);
        self.proving.get_or_insert_with(start);
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply) {
        self.session.receive(from, reply);
    }

    pub fn next_wake(&self) -> Timestamp {
        self.session.next_wake()
    }

    pub fn usual(&self) -> Duration {
        self.pace.usual()
    }

    /// The stamp of a transaction that is being finished.
    pub fn stamp_of(&self, id: TransactionId) -> Option<Stamp> {
        self.tags.keys().find(|stamp| stamp.id == id).copied()
    }

    /// Any number may be waiting for a shard that has lost its quorum, so those get only half.
    fn has_room_for(&mut self, header: &Header, now: Timestamp) -> bool {
        let load = self.pace.usual().div_duration_f64(UNLOADED_PACE).max(1.0);
        let taken = self.tags.len() as f64 * load / FINISHERS as f64;
        taken < 0.5 || (taken < 1.0 && header.shards().all(|it| self.session.reachable(it, now)))
    }
}

impl<S: Store> Replica<S> {
    /// Our place in the order in which this shard's replicas set about finishing a transaction.
    pub(crate) fn turn(&self, stamp: Stamp) -> u32 {
        ((self.me.seat.index() + REPLICAS - stamp.id.leader(0).index()) % REPLICAS) as u32
    }

    /// Starts the clock on a transaction that has just become prepared.
    pub(crate) fn watch(&mut self, stamp: Stamp) {
        let transaction = self.transactions.get_mut(&stamp).expect("it is prepared");
        transaction.pending.prepared_at = Some(self.now);
        self.finishing.fresh.push_back((self.now, stamp));

        let waiters = self.waiters_of(stamp).filter_map(|waiter| self.transactions.get(&waiter));
        for member in Vec::from_iter(waiters.map(|waiter| waiter.header.author())) {
            self.hasten(stamp, Some(member));
        }
    }

    /// Sets the time at which to finish what is no longer fresh, even if no one waits for it.
    pub(crate) fn set_finishing_alarms(&mut self) {
        let is_old = |(at, _): &mut (Timestamp, Stamp)| *at + FRESH_FOR <= self.now;
        while let Some((prepared_at, stamp)) = self.finishing.fresh.pop_front_if(is_old) {
            if !self.unsettled.contains(&stamp) {
                continue;
            }
            let is_of_log_shard = self.transactions[&stamp].header.log_shard() == self.me.shard;
            let turn = self.turn(stamp) + if is_of_log_shard { 0 } else { 3 };
            let usual = self.finishing.pace.usual();
            let patience = IDLE_PATIENCE.max(usual * IDLE_AFTER)
                + IDLE_STAGGER.max(usual * FINISHING_TAKES) * turn;
            self.alarms.set(stamp, Alarm::Finish, prepared_at + patience);
        }
    }

    /// A prepared transaction holds up a seal, or else a read or a transaction of the `victim`'s.
    pub(crate) fn hasten(&mut self, stamp: Stamp, victim: Option<MemberId>) {
        let usual = self.finishing.pace.usual();
        // Each replica must ask for itself, and before the grace is over, who lacks the part.
        let latest = (self.charter.timing().grace() / 2).max(usual * (HASTEN_AFTER + 1));
        let delay = (usual * (HASTEN_AFTER + self.turn(stamp))).min(latest);
        let Some(transaction) = self.transactions.get_mut(&stamp) else { return };
        let Some(prepared_at) = transaction.pending.prepared_at else { return };
        let is_wronged = |victim: MemberId| {
            victim != transaction.header.author() && !self.budgets.is_in_debt(victim, self.now)
        };
        if victim.is_some_and(is_wronged) {
            transaction.pending.blocking_since.get_or_insert(self.now);
        }
        self.alarms.set(stamp, Alarm::Finish, prepared_at + delay);
    }

    pub(crate) fn finish_if_undecided(&mut self, stamp: Stamp) {
        let is_ours_to_finish = |it: &&Transaction| {
            it.hold == Hold::Prepared || (it.stance.is_some() && it.outcome.is_none())
        };
        let Some(known) = self.transactions.get(&stamp).filter(is_ours_to_finish) else { return };
        if !self.finishing.has_room_for(&known.header, self.now) {
            return self.alarms.set(stamp, Alarm::Finish, self.now + FINISHER_REST);
        }
        let (header, now) = (known.header.clone(), self.now);
        self.find_or_add(&header).pending.chased_at.get_or_insert(now);
        self.finish(header);
    }

    pub(crate) fn finish(&mut self, header: Header) {
        let Finishing { session, tags, headers, .. } = &mut self.finishing;
        tags.entry(header.stamp()).or_insert_with(|| {
            self.events.note(Event::FinisherStarted);
            let tag = session.finish(header.clone(), Goal::Outcome, self.now + FINISHER_LIFE);
            headers.insert(tag, header);
            tag
        });
    }

    pub(crate) fn step_finishers(&mut self) {
        let step = self.finishing.session.step(self.now, &mut self.verifier);
        for (to, request) in step.requests {
            self.effects.send(Address::Replica(to), Message::Request(request));
        }
        for (tag, done) in step.done {
            if self.finishing.proving.take_if(|proving| *proving == tag).is_some() {
                if let Done::Committed { proof: Some(proof), .. } = done {
                    self.on_change_proved(proof.into_inner());
                }
                continue;
            }
            let Some(header) = self.finishing.headers.remove(&tag) else { continue };
            let stamp = header.stamp();
            self.finishing.tags.remove(&stamp);
            match done {
                Done::Committed { .. } => self.learn(&header, Decision::Commit),
                Done::Aborted { .. } => self.learn(&header, Decision::Abort),
                _ => {
                    let rest = FINISHER_REST * (1 + self.turn(stamp));
                    self.alarms.set(stamp, Alarm::Finish, self.now + rest);
                }
            }
        }
        self.adopt_charter();
    }

    /// Stops all our own efforts to get a transaction decided.
    pub(crate) fn stop_chasing(&mut self, stamp: Stamp) {
        self.alarms.cancel(stamp, Alarm::Finish);
        if let Some(tag) = self.finishing.tags.remove(&stamp) {
            self.finishing.headers.remove(&tag);
            self.finishing.session.cancel(tag);
        }
    }

    /// Notes how long an author took to tell us the outcome. What replicas finished does not count:
    /// they wait longer than is usual, and so would push it up without end.
    pub(crate) fn keep_pace(&mut self, stamp: Stamp) {
        if let Some(known) = self.transactions.get(&stamp)
            && let Some(prepared_at) = known.pending.prepared_at
        {
            let took = self.now.since(prepared_at);
            self.finishing.pace.observe(known.header.author(), took, self.now);
        }
    }
}
