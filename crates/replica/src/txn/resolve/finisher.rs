//! Finishing transactions that their authors left undecided.
//!
//! Those that are due wait in one line. Each tick starts as many as there is room for, so they go
//! through the protocol as a batch, and share their writes, syncs and signatures.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ledgerline_commit::{Done, Goal, Session};
use ledgerline_protocol::{
    Address, Charter, Epoch, Header, Message, Proof, Reason, Refusal, ReplicaId, Reply, Signed,
    Stamp, Subject, Tag, Timestamp,
};

use crate::admit::{Ending, FINISHERS, Work};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::vote_rules::Lock;
use crate::txn::table::entry::Pending;
use crate::txn::{Transaction, Transactions};

/// The order in which transactions are finished.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// It holds up the seal of this closed epoch. Nothing can join those, so nothing can pass it.
    Seal(Epoch),
    /// Someone is waiting for its keys. Members can make any number of those, one after another.
    Urgent,
    /// It is of this epoch, and in no one's way yet.
    Idle(Epoch),
    /// It has failed before, and any number of those may be waiting for a shard that is down.
    Stuck,
}

pub(crate) struct Finishers {
    session: Session,
    tags: BTreeMap<Stamp, Tag>,
    headers: BTreeMap<Tag, Header>,
    /// The search for the proof of a change to the charter.
    proving: Option<Tag>,
    /// What was lately prepared, and when.
    fresh: VecDeque<(Timestamp, Stamp)>,
    /// Those that are due, by need and then by our turn, so that each replica begins with its own.
    line: BTreeSet<(Need, u32, Stamp)>,
    /// The stuck ones that have the finishers which are kept for them.
    retried: BTreeSet<Stamp>,
}

impl Finishers {
    pub fn new(charter: Arc<Charter>, seed: u64) -> Finishers {
        let (tags, headers, proving, fresh, line, retried) = Default::default();
        let session = Session::new(charter, seed);
        Finishers { session, tags, headers, proving, fresh, line, retried }
    }

    fn next_in_line(&mut self) -> Option<Stamp> {
        let most = if self.line.first()?.0 <= Need::Urgent { FINISHERS } else { FINISHERS / 2 };
        if self.tags.len() < most {
            return self.line.pop_first().map(|(.., stamp)| stamp);
        }
        self.retried.retain(|stamp| self.tags.contains_key(stamp));
        let has_room = self.retried.len() < FINISHERS / 8;
        let mut stuck = self.line.extract_if((Need::Stuck, 0, Stamp::default()).., |_| true);
        let (.., stamp) = has_room.then(|| stuck.next())??;
        self.retried.insert(stamp);
        Some(stamp)
    }
}

fn is_ours_to_finish(known: &&mut Transaction) -> bool {
    known.lock == Lock::Prepared
        || known.pending.is_looked_into
        || (known.state.view().is_some() && known.state.outcome().is_none())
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
    pub fn on_reply(&mut self, cx: &Context, from: ReplicaId, reply: Reply) {
        match &reply {
            Reply::Refused { subject: Subject::Transaction(id), refusal: Refusal::NotKept } => {
                let stamp = self.finishers.tags.keys().find(|stamp| stamp.id == *id).copied();
                if let Some(pending) = self.being_finished(stamp, from) {
                    cx.policy.note_lack(&mut pending.tab, from, cx.now);
                }
            }
            Reply::Signed { signed: Signed { statement, .. }, reason, .. } => {
                if let Some(pending) = self.being_finished(statement.stamp(), from) {
                    pending.votes_heard.extend(statement.vote_kind().map(|kind| (from, kind)));
                    if *reason == Some(Reason::Abandoned) {
                        cx.policy.note_lack(&mut pending.tab, from, cx.now);
                    }
                }
            }
            _ => {}
        }
        self.finishers.session.receive(from, reply);
    }

    fn being_finished(&mut self, stamp: Option<Stamp>, witness: ReplicaId) -> Option<&mut Pending> {
        let stamp = stamp.filter(|stamp| self.finishers.tags.contains_key(stamp))?;
        let known = self.table.get_mut(&stamp)?;
        known.header.touches(witness.shard).then_some(&mut known.pending)
    }

    /// Sets about proving a committed change to the charter, unless that is under way.
    pub fn prove(&mut self, cx: &Context, header: &Header) {
        let Finishers { session, proving, .. } = &mut self.finishers;
        proving.get_or_insert_with(|| {
            session.finish(header.clone(), Goal::Proof, cx.now + cx.policy.finisher_life())
        });
    }

    /// Starts the clock on a transaction that has just become prepared.
    pub(crate) fn watch(&mut self, cx: &mut Context, stamp: Stamp) {
        let transaction = self.table.get_mut(&stamp).expect("it is prepared");
        transaction.pending.tab.prepared(cx.now);
        self.finishers.fresh.push_back((cx.now, stamp));

        let is_queued = |waiter| self.get(waiter).is_some_and(|it| it.lock == Lock::Queued);
        if self.waiters_of(stamp).any(is_queued) {
            self.hasten(cx, stamp, true);
        }
    }

    /// Sets the time at which to finish what is past its grace, even if no one waits for it. Nearly all
    /// are decided before then, and so never get a timer.
    pub fn set_finishing_timers(&mut self, cx: &mut Context) {
        let grace = cx.charter.timing().grace();
        let is_old = |(at, _): &mut (Timestamp, Stamp)| *at + grace <= cx.now;
        while let Some((prepared_at, stamp)) = self.finishers.fresh.pop_front_if(is_old) {
            if self.unsettled.contains(&stamp) {
                let is_of_log_shard = self.table[&stamp].header.log_shard() == cx.me.shard;
                let turn = cx.turn(stamp) + if is_of_log_shard { 0 } else { 3 };
                cx.timers.set(stamp, Timer::Finish, prepared_at + cx.policy.patience(turn));
            }
        }
    }

    /// A read or a transaction `is_waiting` for a prepared one, or else a seal or a peer is.
    pub fn hasten(&mut self, cx: &mut Context, stamp: Stamp, is_waiting: bool) {
        self.hasten_from(cx, stamp, is_waiting, Timestamp::default());
    }

    /// The same, but no replica is to begin before `earliest`.
    pub(crate) fn hasten_from(
        &mut self,
        cx: &mut Context,
        stamp: Stamp,
        is_waiting: bool,
        earliest: Timestamp,
    ) {
        if let Some(known) = self.table.get_mut(&stamp)
            && let Some(at) =
                cx.policy.hasten(&mut known.pending.tab, is_waiting, cx.turn(stamp), cx.now)
        {
            cx.timers.set(stamp, Timer::Finish, at.max(earliest));
        }
    }

    /// Has a transaction finished as soon as there is room, if it is still undecided.
    pub(crate) fn line_up(&mut self, cx: &mut Context, stamp: Stamp) {
        let Some(known) = self.table.get_mut(&stamp).filter(is_ours_to_finish) else { return };
        let (session, now) = (&mut self.finishers.session, cx.now);
        if !known.header.shards().all(|shard| session.reachable(shard, now)) {
            self.give_up(cx, stamp);
        }
        let epoch = cx.epoch_of(stamp);
        let need = match &self.table[&stamp] {
            known if known.is_stuck() => Need::Stuck,
            known if known.lock == Lock::Prepared && epoch <= cx.closed() => Need::Seal(epoch),
            known if known.pending.tab.is_in_the_way() => Need::Urgent,
            _ => Need::Idle(epoch),
        };
        self.finishers.line.insert((need, cx.turn(stamp), stamp));
    }

    /// Takes up what an old key has asked about, if that key pays. It may be alone in holding it, and other
    /// shards turn it away once they have sealed its time, although ours may still need its report.
    pub(crate) fn finish_for_old_key(&mut self, cx: &mut Context, asker: Address, header: &Header) {
        let Address::Replica(peer) = asker else { return };
        let key_at = |time| cx.charter.at(time).replica(peer).key;
        if peer.shard == cx.me.shard
            && header.shards().any(|shard| shard != peer.shard)
            && key_at(header.ts()) != key_at(cx.now.max(header.ts()))
            && let Some(known) = self.table.get_mut(&header.stamp())
            && known.state.outcome().is_none()
            && !is_ours_to_finish(&known)
            && cx.policy.spend_one(asker.party(), Work::Hearsay, cx.now)
        {
            known.pending.is_looked_into = true;
            self.line_up(cx, header.stamp());
        }
    }

    /// Lets go of all who are waiting for a transaction that cannot be finished for now.
    fn give_up(&mut self, cx: &mut Context, stamp: Stamp) {
        let Some(known) = self.table.get_mut(&stamp).filter(is_ours_to_finish) else { return };
        if !known.is_stuck() {
            cx.events.note(Event::Stuck);
        }
        let (session, now) = (&mut self.finishers.session, cx.now);
        // One of the last four may be a liar that only answers probes. Without them, our own shard needs no room.
        let is_short = known.header.shards().any(|it| it != cx.me.shard && !session.has_spare(it));
        let is_up = |it| session.reachable(it, now);
        cx.policy.give_up(&known.header, &mut known.pending.tab, is_short, is_up);
        self.wake_waiters(stamp);
        self.unlocked.push(stamp);
    }

    fn start_finishers(&mut self, cx: &mut Context) {
        while let Some(stamp) = self.finishers.next_in_line() {
            if let Some(known) = self.table.get_mut(&stamp).filter(is_ours_to_finish) {
                let header = known.header.clone();
                self.finish(cx, header);
            }
        }
    }

    pub fn finish(&mut self, cx: &mut Context, header: Header) {
        let Finishers { session, tags, headers, .. } = &mut self.finishers;
        tags.entry(header.stamp()).or_insert_with(|| {
            cx.events.note(Event::FinisherStarted);
            let tag =
                session.finish(header.clone(), Goal::Outcome, cx.now + cx.policy.finisher_life());
            headers.insert(tag, header);
            tag
        });
    }

    /// Returns the proof of a change to the charter, if that has just been found.
    pub fn step_finishers(&mut self, cx: &mut Context) -> Option<Proof> {
        self.start_finishers(cx);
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
                Some(outcome)
                    if matches!(done, Done::Aborted { reason: Some(Reason::Abandoned), .. }) =>
                {
                    self.learn_from(cx, Ending::Abandoned, &header, outcome);
                }
                Some(outcome) => self.learn(cx, &header, outcome),
                None => {
                    self.give_up(cx, stamp);
                    let rest = cx.charter.timing().grace() * (1 + cx.turn(stamp));
                    cx.timers.set(stamp, Timer::Finish, cx.now + rest);
                }
            }
        }
        // Their first requests leave in the next tick, which the session asks for at once.
        self.start_finishers(cx);
        proved
    }

    /// Stops all our own efforts to get a transaction decided.
    pub(crate) fn stop_chasing(&mut self, cx: &mut Context, stamp: Stamp) {
        cx.timers.cancel(stamp, Timer::Finish);
        if let Some(tag) = self.finishers.tags.remove(&stamp) {
            self.finishers.headers.remove(&tag);
            self.finishers.session.cancel(tag);
        }
    }
}
