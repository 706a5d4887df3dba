//! Finishing transactions that their authors left undecided.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::{Done, Goal, Session};
use ledgerline_protocol::{
    Address, Charter, Header, MemberId, Message, Proof, ReplicaId, Reply, Stamp, Tag, Timestamp,
    TransactionId,
};

use super::{Transaction, Transactions};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::vote_rules::Lock;

/// In multiples of the median latency: when a transaction is finished if someone is waiting for it, and
/// when even if no one is.
const HASTEN_AFTER: u32 = 2;
const IDLE_AFTER: u32 = 6;

/// With no one waiting there is no hurry, and so time for one finisher to spare the rest the work.
const IDLE_PATIENCE: Duration = Duration::from_millis(400);
const IDLE_STAGGER: Duration = Duration::from_millis(50);

/// Nearly all are decided by this age, so only older ones get a timer. There is a tick at least as
/// often, and so no timer is set too late.
const FRESH_FOR: Duration = Duration::from_millis(200);

/// A finisher takes about this many of median latencies, so under load the turns are that far apart.
const FINISHING_TAKES: u32 = 3;

/// The most finishers, while the median latency is no more than this. There are fewer as it grows: under
/// overload most slow transactions have live authors, and finishing them only adds to the load.
const FINISHERS: usize = 512;
const UNLOADED_LATENCY: Duration = Duration::from_millis(20);

/// A finisher that gets nowhere makes way for others, and is tried again after a rest.
const FINISHER_LIFE: Duration = Duration::from_millis(1_500);
const FINISHER_REST: Duration = Duration::from_millis(250);

pub(super) struct Finishers {
    session: Session,
    tags: BTreeMap<Stamp, Tag>,
    headers: BTreeMap<Tag, Header>,
    /// The search for the proof of a change to the charter.
    proving: Option<Tag>,
    /// What was lately prepared, and when.
    fresh: VecDeque<(Timestamp, Stamp)>,
}

impl Finishers {
    pub fn new(charter: Arc<Charter>, seed: u64) -> Finishers {
        let (tags, headers, proving) = Default::default();
        Finishers {
            session: Session::new(charter, seed),
            tags,
            headers,
            proving,
            fresh: VecDeque::new(),
        }
    }

    /// The stamp of a transaction that is being finished.
    pub fn stamp_of(&self, id: TransactionId) -> Option<Stamp> {
        self.tags.keys().find(|stamp| stamp.id == id).copied()
    }

    /// Any number may be waiting for a shard that has lost its quorum, so those get only half.
    fn has_room_for(&mut self, cx: &Context, header: &Header) -> bool {
        let load = cx.policy.latency.median().div_duration_f64(UNLOADED_LATENCY).max(1.0);
        let taken = self.tags.len() as f64 * load / FINISHERS as f64;
        taken < 0.5 || (taken < 1.0 && header.shards().all(|it| self.session.reachable(it, cx.now)))
    }
}

impl Transactions {
    /// The chain of charters that the finishers go by. It may be longer than the context's.
    pub fn finishers_charter(&self) -> &Arc<Charter> {
        self.finishers.session.charter()
    }

    pub fn follow(&mut self, charter: &Arc<Charter>) {
        self.finishers.session.follow(charter);
    }

    pub fn finishers_wake(&self) -> Timestamp {
        self.finishers.session.next_wake()
    }

    /// Another replica's answer to one of our finishers.
    pub fn on_reply(&mut self, from: ReplicaId, reply: Reply) {
        self.hear_testimony(from, &reply);
        self.finishers.session.receive(from, reply);
    }

    /// Sets about proving a committed change to the charter, unless that is under way.
    pub fn prove(&mut self, header: &Header, now: Timestamp) {
        let Finishers { session, proving, .. } = &mut self.finishers;
        proving.get_or_insert_with(|| {
            session.finish(header.clone(), Goal::Proof, now + FINISHER_LIFE)
        });
    }

    /// Starts the clock on a transaction that has just become prepared.
    pub(super) fn watch(&mut self, cx: &mut Context, stamp: Stamp) {
        let transaction = self.table.get_mut(&stamp).expect("it is prepared");
        transaction.pending.prepared_at = Some(cx.now);
        self.finishers.fresh.push_back((cx.now, stamp));

        let waiters = self.waiters_of(stamp).filter_map(|waiter| self.table.get(&waiter));
        for member in Vec::from_iter(waiters.map(|waiter| waiter.header.author())) {
            self.hasten(cx, stamp, Some(member));
        }
    }

    /// Sets the time at which to finish what is no longer fresh, even if no one waits for it.
    pub fn set_finishing_timers(&mut self, cx: &mut Context) {
        let is_old = |(at, _): &mut (Timestamp, Stamp)| *at + FRESH_FOR <= cx.now;
        while let Some((prepared_at, stamp)) = self.finishers.fresh.pop_front_if(is_old) {
            if !self.unsettled.contains(&stamp) {
                continue;
            }
            let is_of_log_shard = self.table[&stamp].header.log_shard() == cx.me.shard;
            let turn = cx.turn(stamp) + if is_of_log_shard { 0 } else { 3 };
            let usual = cx.policy.latency.median();
            let patience = IDLE_PATIENCE.max(usual * IDLE_AFTER)
                + IDLE_STAGGER.max(usual * FINISHING_TAKES) * turn;
            cx.timers.set(stamp, Timer::Finish, prepared_at + patience);
        }
    }

    /// A prepared transaction holds up a seal, or else a read or a transaction of the `victim`'s.
    pub fn hasten(&mut self, cx: &mut Context, stamp: Stamp, victim: Option<MemberId>) {
        let usual = cx.policy.latency.median();
        // Each replica must ask for itself, and before the grace is over, who lacks the part.
        let latest = (cx.charter.timing().grace() / 2).max(usual * (HASTEN_AFTER + 1));
        let delay = (usual * (HASTEN_AFTER + cx.turn(stamp))).min(latest);
        let Some(transaction) = self.table.get_mut(&stamp) else { return };
        let Some(prepared_at) = transaction.pending.prepared_at else { return };
        let is_wronged = |victim: MemberId| {
            victim != transaction.header.author() && !cx.policy.quota.is_in_debt(victim, cx.now)
        };
        if victim.is_some_and(is_wronged) {
            transaction.pending.blocking_since.get_or_insert(cx.now);
        }
        cx.timers.set(stamp, Timer::Finish, prepared_at + delay);
    }

    pub(super) fn finish_if_undecided(&mut self, cx: &mut Context, stamp: Stamp) {
        let is_ours_to_finish = |it: &&Transaction| {
            it.lock == Lock::Prepared || (it.state.view().is_some() && it.state.outcome().is_none())
        };
        let Some(known) = self.table.get(&stamp).filter(is_ours_to_finish) else { return };
        if !self.finishers.has_room_for(cx, &known.header) {
            return cx.timers.set(stamp, Timer::Finish, cx.now + FINISHER_REST);
        }
        let (header, now) = (known.header.clone(), cx.now);
        self.load_or_add(cx, &header).pending.chased_at.get_or_insert(now);
        self.finish(cx, header);
    }

    pub fn finish(&mut self, cx: &mut Context, header: Header) {
        let Finishers { session, tags, headers, .. } = &mut self.finishers;
        tags.entry(header.stamp()).or_insert_with(|| {
            cx.events.note(Event::FinisherStarted);
            let tag = session.finish(header.clone(), Goal::Outcome, cx.now + FINISHER_LIFE);
            headers.insert(tag, header);
            tag
        });
    }

    /// Returns the proof of a change to the charter, if that has just been found.
    pub fn step_finishers(&mut self, cx: &mut Context) -> Option<Proof> {
        let step = self.finishers.session.step(cx.now, &mut cx.verifier);
        for (to, request) in step.requests {
            cx.effects.send(Address::Replica(to), Message::Request(request));
        }
        let mut proved = None;
        for (tag, done) in step.done {
            if self.finishers.proving.take_if(|proving| *proving == tag).is_some() {
                if let Done::Committed { proof: Some(proof), .. } = done {
                    proved = Some(proof.into_inner());
                }
                continue;
            }
            let Some(header) = self.finishers.headers.remove(&tag) else { continue };
            let stamp = header.stamp();
            self.finishers.tags.remove(&stamp);
            match Decided::by_finisher(stamp, &done) {
                Some(outcome) => self.learn(cx, &header, outcome),
                None => {
                    let rest = FINISHER_REST * (1 + cx.turn(stamp));
                    cx.timers.set(stamp, Timer::Finish, cx.now + rest);
                }
            }
        }
        proved
    }

    /// Stops all our own efforts to get a transaction decided.
    pub(super) fn stop_chasing(&mut self, cx: &mut Context, stamp: Stamp) {
        cx.timers.cancel(stamp, Timer::Finish);
        if let Some(tag) = self.finishers.tags.remove(&stamp) {
            self.finishers.headers.remove(&tag);
            self.finishers.session.cancel(tag);
        }
    }

    /// Notes how long an author took to tell us the outcome. What replicas finished does not count:
    /// they wait longer than is usual, and so would push it up without end.
    pub(super) fn note_latency(&mut self, cx: &mut Context, stamp: Stamp) {
        if let Some(known) = self.table.get(&stamp)
            && let Some(prepared_at) = known.pending.prepared_at
        {
            let took = cx.now.since(prepared_at);
            cx.policy.latency.observe(known.header.author(), took, cx.now);
        }
    }
}
