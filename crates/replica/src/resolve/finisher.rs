//! Finishing transactions that their authors left undecided.
//!
//! A finisher inquires of every touched shard, and passes the answers on. It runs the author's own state
//! machine. A replica has one only for what it holds, so members' quotas bound their number.
//!
//! If all the replicas of a wide transaction did that, it would cost the square of its width. So they ask only its
//! first shard, whose finishers ask the rest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use ledgerline_commit::{Done, Goal, Session};
use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Address, Charter, Header, Message, Proof, Reason, ReplicaId, Reply, ShardId, Stamp, Stranded,
    Subject, Tag, Timestamp, TransactionId,
};

use super::{Resolver, fetch};
use crate::admit::{Ending, SPECULATIVE_FINISHERS};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::vote_rules::Lock;
use crate::table::{Entry, Handle, Table};

/// A transaction that names more shards than this is wide.
const NARROW_SHARDS: usize = 4;

/// The shard that finishes a wide transaction for the others.
fn finishing_shard(header: &Header) -> Option<ShardId> {
    header.shards().next().filter(|_| header.shards().len() > NARROW_SHARDS)
}

/// The shard to which we leave a transaction, unless finishing it has failed once.
///
/// Only a replica that asks every shard can find that the author has withheld a part, and charge it for the stall.
/// So some do all the same, by a lot that the author cannot foresee: about six, whatever the width.
fn left_to(cx: &mut Context, entry: &Entry) -> Option<ShardId> {
    let header = entry.header();
    let first = finishing_shard(header).filter(|it| *it != cx.me.shard && !entry.is_stuck())?;
    (!cx.fresh_nonce().is_multiple_of(header.shards().len() as u64)).then_some(first)
}

/// Has a held part finished soon, if an honest replica has left that to our shard.
pub(super) fn hasten_if_left_to_us(cx: &mut Context, table: &mut Table, handle: Handle) {
    let entry = &table[handle];
    if finishing_shard(entry.header()) == Some(cx.me.shard) && entry.askers.has_honest_replica() {
        table.hasten(cx, entry.stamp, false);
    }
}

pub(super) struct Finishers {
    session: Session,
    running: HashMap<TransactionId, (Stamp, Tag)>,
    headers: BTreeMap<Tag, Header>,
    /// The search for the proof of a change to the charter.
    proving: Option<Tag>,
    /// What was lately held, and since when.
    fresh: VecDeque<(Timestamp, Handle)>,
    /// Those that run although our own shard has no verdict, or one that they need has lost its quorum.
    speculative: BTreeSet<Tag>,
}

impl Finishers {
    pub fn new(charter: Arc<Charter>, seed: u64) -> Finishers {
        let (running, headers, proving, fresh, speculative) = Default::default();
        let session = Session::new(charter, seed);
        Finishers { session, running, headers, proving, fresh, speculative }
    }

    /// Starts the clock on a transaction that has just become held, or has just got its shard's yes.
    pub fn watch(&mut self, cx: &mut Context, table: &mut Table, handle: Handle) {
        let Entry { stamp, ref mut pending, .. } = table[handle];
        if pending.usage.prepared_at().is_none() {
            pending.usage.prepared(cx.now);
            self.fresh.push_back((cx.now, handle));
            hasten_if_left_to_us(cx, table, handle);
            let is_queued = |waiter| table.get(waiter).is_some_and(|it| it.lock == Lock::Queued);
            if table.waiters_of(stamp).any(is_queued) {
                table.hasten(cx, stamp, true);
            } else if cx.epoch_of(stamp) <= cx.closed() {
                // It came too late to be hastened with the rest of its epoch, and the seal is waiting.
                table.hasten(cx, stamp, false);
            }
        } else if std::mem::take(&mut pending.awaits_verdict) {
            // Its author has the verdict no sooner than we, and needs a moment to pass it on.
            let after = cx.policy.timeouts.stagger(2 + cx.turn(stamp));
            cx.timers.set(stamp, Timer::Finish, cx.now + after);
        }
    }

    /// Sets the time at which to finish what is past its grace, even if no one waits for it. Nearly all
    /// are decided before then, and so never get a timer.
    pub fn set_idle_timers(&mut self, cx: &mut Context, table: &Table) {
        let grace = cx.charter.timing().grace();
        // Those that have just been decided are still in the processor's cache.
        let is_decided =
            |(_, handle): &mut (_, Handle)| table.live(*handle).is_none_or(|it| !it.is_held());
        while self.fresh.pop_front_if(is_decided).is_some() {}
        let is_old = |(at, _): &mut (Timestamp, Handle)| *at + grace <= cx.now;
        while let Some((held_at, handle)) = self.fresh.pop_front_if(is_old) {
            if let Some(entry @ &Entry { stamp, .. }) = table.live(handle).filter(|it| it.is_held())
            {
                let is_first = entry.header().shards().next() == Some(cx.me.shard);
                let turn = cx.turn(stamp) + if is_first { 0 } else { 3 };
                cx.timers.set(stamp, Timer::Finish, held_at + cx.policy.timeouts.idle(turn));
            }
        }
    }

    fn start(
        &mut self,
        cx: &mut Context,
        header: &Header,
        left_to: Option<ShardId>,
        deadline: Timestamp,
    ) -> Tag {
        let (_, tag) = self.running.entry(header.id()).or_insert_with(|| {
            cx.events.note(Event::FinisherStarted);
            let tag = match left_to {
                Some(shard) => self.session.await_outcome(header.clone(), shard, deadline),
                None => self.session.finish(header.clone(), Goal::Outcome, deadline),
            };
            self.headers.insert(tag, header.clone());
            (header.stamp(), tag)
        });
        *tag
    }

    /// Stops all our own efforts to get a transaction decided.
    pub fn stop(&mut self, cx: &mut Context, stamp: Stamp) {
        cx.timers.cancel(stamp, Timer::Finish);
        if let Some(&(_, tag)) = self.running.get(&stamp.id) {
            self.session.cancel(tag);
            self.forget(tag);
        }
    }

    fn forget(&mut self, tag: Tag) -> Option<Header> {
        self.speculative.remove(&tag);
        self.headers.remove(&tag).inspect(|header| _ = self.running.remove(&header.id()))
    }

    /// Lets go of all who are waiting for a transaction that cannot be finished for now, and tries again later.
    fn give_up(&mut self, cx: &mut Context, table: &mut Table, handle: Handle) {
        let entry = &mut table[handle];
        let (stamp, header) = (entry.stamp, entry.header().clone());
        if !entry.is_stuck() {
            cx.events.note(Event::Stuck);
        }
        let (session, now) = (&mut self.session, cx.now);
        // One of the last four may be a liar that only answers probes.
        let is_short = |it: &ShardId| {
            *it != cx.me.shard && !(session.reachable(*it, now) && session.has_spare(*it))
        };
        let short = Vec::from_iter(header.shards().filter(is_short));
        cx.policy.give_up(&header, &mut entry.pending.usage, &short);
        table.wake_waiters(stamp);
        table.relocked.extend(table[handle].part.clone());
        let rest = cx.charter.timing().grace() * (1 + cx.turn(stamp));
        cx.timers.set(stamp, Timer::Finish, cx.now + rest);
    }
}

impl Resolver {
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
    pub fn on_reply(&mut self, cx: &Context, table: &mut Table, from: ReplicaId, reply: Reply) {
        if let Some(Subject::Transaction(id)) = reply.subject()
            && let Some(handle) = self.finishers.running.get(&id).and_then(|it| table.find(it.0))
            && table[handle].header.as_ref().is_some_and(|header| header.touches(from.shard))
        {
            let pending = &mut table[handle].pending;
            match reply {
                Reply::Lacks { .. } => cx.policy.note_lack(&mut pending.usage, from, cx.now),
                Reply::Ack(_) | Reply::Verdict { .. } => _ = pending.answered.insert(from),
                _ => {}
            }
        }
        self.finishers.session.receive(from, reply);
    }

    /// Sets about proving a committed change to the charter, unless that is under way.
    pub fn prove(&mut self, cx: &Context, header: &Header) {
        let Finishers { session, proving, .. } = &mut self.finishers;
        proving.get_or_insert_with(|| {
            session.finish(header.clone(), Goal::Proof, cx.now + cx.policy.timeouts.finisher_life())
        });
    }

    /// Starts a finisher for any transaction that names this shard, unless it has one.
    pub fn finish(&mut self, cx: &mut Context, header: &Header) {
        let deadline = cx.now + cx.policy.timeouts.finisher_life();
        self.finishers.start(cx, header, None, deadline);
    }

    /// It is our turn to finish a transaction.
    pub(super) fn finish_if_open(&mut self, cx: &mut Context, table: &mut Table, stamp: Stamp) {
        let Some(handle) = table.find(stamp).filter(|it| table[*it].is_held()) else {
            return;
        };
        let (finishers, entry) = (&mut self.finishers, &mut table[handle]);
        if finishers.running.contains_key(&stamp.id) {
            return;
        }
        // Our own shard reaches its verdict unasked. Once that is overdue, we want to know who lacks the part.
        let has_verdict = entry.verdict_says().is_some();
        let stalls_at = cx.policy.timeouts.stalls_at(stamp, cx.now, cx.clock);
        let is_first = !has_verdict && !std::mem::replace(&mut entry.pending.awaits_verdict, true);
        if is_first && entry.pending.usage.is_in_the_way() {
            fetch::offer(cx, entry);
        }
        if !has_verdict && cx.now < stalls_at {
            return cx.timers.set(stamp, Timer::Finish, stalls_at);
        }
        // Without our vote, it has honest voters that finish it. We are probably behind, and they have the outcome.
        let is_bystander = has_verdict && entry.talk.voted_yes_at.is_none();
        if is_bystander && !std::mem::replace(&mut entry.pending.has_asked_peers, true) {
            cx.timers.set(stamp, Timer::Finish, cx.now + cx.policy.timeouts.idle(0));
            return self.fetch(cx, table, stamp);
        }
        let header = entry.header().clone();
        let verdicts_take = finishers.session.slowest_verdicts();
        let deadline = cx.policy.finisher_deadline(&entry.pending.usage, verdicts_take, cx.now);
        let stuck_at = cx.policy.stuck_at(&entry.pending.usage, cx.now);
        if !header.shards().all(|shard| finishers.session.reachable(shard, cx.now))
            || !has_verdict && cx.now >= stuck_at
        {
            finishers.give_up(cx, table, handle);
        } else if has_verdict {
            let left_to = left_to(cx, entry);
            finishers.start(cx, &header, left_to, deadline);
            return;
        } else {
            cx.timers.set(stamp, Timer::Finish, stuck_at);
        }
        // Any number may be waiting for a dead shard, and a crowd can show each replica different parts. But some can be
        // ended only by a receipt, or by our peers' outcomes: other shards turn an old key away once they have sealed its time.
        if finishers.speculative.len() < SPECULATIVE_FINISHERS {
            let left_to = left_to(cx, &table[handle]);
            let tag = finishers.start(cx, &header, left_to, deadline);
            finishers.speculative.insert(tag);
        }
    }

    /// Returns the proof of a change to the charter, if that has just been found.
    pub fn step_finishers(&mut self, cx: &mut Context, table: &mut Table) -> Option<Proof> {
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
            let Some(header) = self.finishers.forget(tag) else { continue };
            if let Some(outcome) = Decided::by_finisher(header.stamp(), &done) {
                let ending = match done {
                    Done::Aborted { reason: Some(Reason::Abandoned), .. } => Ending::Abandoned,
                    _ => Ending::ByFinisher,
                };
                self.learn_as(cx, table, &header, outcome, ending);
            } else if let Some(handle) = table.find(header.stamp())
                && table[handle].is_held()
            {
                self.finishers.give_up(cx, table, handle);
            }
        }
        proved
    }
}

/// The oldest few that are unsettled although their epochs have closed.
pub(crate) fn stranded(cx: &Context, table: &Table) -> Vec<Stranded> {
    let closed = table.unsettled().range(..cx.stamps(cx.closed(), cx.closed()).end);
    let describe = |entry: &Entry| {
        let (header, answered) = (entry.header(), &entry.pending.answered);
        let falls_short = |shard: &ShardId| {
            entry.is_stuck() && answered.iter().filter(|it| it.shard == *shard).count() < OVERLAP
        };
        let replicas = header.shards().filter(falls_short).flat_map(ShardId::replicas);
        let awaited = replicas.filter(|it| !answered.contains(it)).collect();
        Stranded { header: header.clone(), awaited }
    };
    closed.take(Stranded::NAMED).filter_map(|stamp| table.get(*stamp)).map(describe).collect()
}
