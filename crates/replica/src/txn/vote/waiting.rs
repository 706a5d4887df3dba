//! Parts that cannot be voted on yet: held back by the policy, or queued for a key. Every such wait
//! has an end, and whoever is waited for gets finished.

use ledgerline_protocol::{Access, Address, Header, Part, Party, Reason, Reply, Stamp, Timestamp};

use crate::admit::{Objection, Work};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::vote_rules::{self, Freshness, Lock, Obstacle, Ruling, Vote};
use crate::txn::Transactions;
use crate::txn::table::entry::has_honest_replica;
use crate::txn::vote::freshness;

/// What the locks that conflict with a part come to.
#[derive(Default)]
pub(crate) struct Rivals {
    /// The worst for the voting rules. The rest is for the policy.
    pub obstacle: Option<Obstacle>,
    exist: bool,
    undecided: usize,
    /// The first of the later writes and adds that are waiting their turn.
    waiting_write: Option<Stamp>,
    /// Whether a later reader has overtaken it.
    has_later_reader: bool,
}

impl Rivals {
    pub fn of(cx: &Context, stamp: Stamp, part: &Part) -> Rivals {
        let mut rivals = Rivals::default();
        let is_copy = cx.gate.tenure.copies_of(part);
        cx.ledger.locks().conflicts(part, |other, access, lock| {
            if is_copy(other) {
                return;
            }
            rivals.obstacle = rivals.obstacle.max(vote_rules::obstacle(stamp, other, lock));
            rivals.exist |= other != stamp;
            rivals.undecided += usize::from(other != stamp && lock != Lock::Committed);
            if access != Access::Read && lock == Lock::Queued && other > stamp {
                rivals.waiting_write = rivals.waiting_write.into_iter().chain([other]).min();
            }
            rivals.has_later_reader |=
                access == Access::Read && lock != Lock::Queued && other > stamp;
        });
        rivals
    }
}

/// Keeps new readers from what a part writes until its author tries again, if it could have committed.
pub(crate) fn keep_place(cx: &mut Context, header: &Header, part: &Part) {
    let may_check = cx.policy.check(Party::Member(header.author()), part, cx.now).is_ok();
    if may_check
        && freshness(cx, header.stamp(), part, cx.reach(part.scans.len())) == Freshness::Current
    {
        cx.policy.reservations(cx.now).reserve(header.author(), part, cx.now);
    }
}

impl Transactions {
    /// Whether a part may have the lock, or the place in the queue, that the voting rules would give it.
    pub(crate) fn review(
        &mut self,
        cx: &mut Context,
        header: &Header,
        part: &Part,
        rivals: &Rivals,
        ruling: &Ruling,
    ) -> Result<(), Objection> {
        let known = &self.table[&header.stamp()];
        let awaited = match ruling {
            Ruling::WaitFor(earlier) => Some(&self.table[earlier]),
            Ruling::Cast(ballot) if ballot.vote() == Vote::Commit => None,
            Ruling::Overtaken(_) if rivals.has_later_reader => {
                keep_place(cx, header, part);
                return Ok(());
            }
            _ => return Ok(()),
        };
        // Whatever its timestamp, or a stream of backdated readers could starve the write.
        let is_shut_out = rivals.waiting_write.is_some_and(|it| cx.policy.shuts_at(it) <= cx.clock);
        // A reservation bars a reader that has queued too, or those behind one attempt would hold up the next.
        let would_pass =
            known.lock == Lock::None && is_shut_out || cx.policy.reservations(cx.now).bar(part);
        if would_pass || awaited.is_some_and(|it| it.is_stuck()) {
            Err(Objection::Abort(Reason::Overtaken))
        } else if awaited.is_some() && cx.clock >= cx.policy.waits_until(header) {
            keep_place(cx, header, part);
            self.wake_queued_readers(cx, part);
            Err(Objection::Abort(Reason::Overtaken))
        } else if awaited.is_some() {
            // An outage overdraws an honest member too, and a much-read key is never free by chance.
            let queued = cx.policy.let_queue(header.author(), cx.now);
            queued.inspect_err(|_| keep_place(cx, header, part))?;
            self.require_unswamped(cx, header, part, rivals.undecided)?;
            let tab = &mut self.load_or_add(cx, header).pending.tab;
            cx.policy.queue(header.author(), tab, rivals.undecided, cx.now);
            Ok(())
        } else if rivals.exist {
            cx.policy.share_key(header, self.is_being_finished(header.stamp()), cx.now, cx.clock)
        } else {
            Ok(())
        }
    }

    /// Those that wait for other keys must meet a write's reservation now, and not when their waits end.
    fn wake_queued_readers(&mut self, cx: &Context, write: &Part) {
        cx.ledger.locks().conflicts(write, |other, access, lock| {
            self.due.extend((access == Access::Read && lock == Lock::Queued).then_some(other));
        });
    }

    /// Objects to a part whose locks are too many to go through. They are counted, and not visited.
    pub(crate) fn require_few_locks(
        &self,
        cx: &mut Context,
        header: &Header,
        part: &Part,
    ) -> Result<(), Objection> {
        if !part.scans.is_empty() {
            cx.policy.check(Party::Member(header.author()), part, cx.now)?;
            let (locks, scans) = (cx.ledger.locks(), &part.scans);
            let reach = cx.reach(scans.len());
            if locks.crowd(scans, reach) || self.appeals.crowd(scans, reach) {
                cx.events.note(Event::ScanCutShort);
                return Err(Objection::Abort(Reason::Throttled));
            }
        }
        let locks = cx.ledger.locks().count(part) + self.appeals.count_locks(part);
        self.require_unswamped(cx, header, part, locks)
    }

    fn require_unswamped(
        &self,
        cx: &mut Context,
        header: &Header,
        part: &Part,
        locks: usize,
    ) -> Result<(), Objection> {
        if cx.policy.is_swamped(header.author(), &self.table[&header.stamp()].pending.tab, locks) {
            cx.events.note(Event::Swamped);
            keep_place(cx, header, part);
            return Err(Objection::Abort(Reason::Overtaken));
        }
        Ok(())
    }

    /// A part that has waited is aborted. Once its grace is over, the liar and one replica that lacks it can do
    /// that, while it waits for a reader here or at any other replica. Any sooner, it was its author's
    /// doing or another shard's denial, which must not shut readers out. But one that was deferred held no
    /// key meanwhile, so readers could overtake it at any replica at any time.
    pub(crate) fn keep_place_if_cut_short(&self, cx: &mut Context, header: &Header) {
        let known = &self.table[&header.stamp()];
        let has_waited = matches!(known.lock, Lock::Queued | Lock::Prepared)
            && cx.policy.may_have_waited(&known.pending.tab, cx.now)
            && cx.is_past_grace(header);
        if let Some(part) = &known.part
            && (has_waited || known.pending.was_deferred)
        {
            keep_place(cx, header, part);
            let work_bytes = cx.ledger.locks().take_work_bytes() + cx.ledger.take_work_bytes();
            cx.policy.spend(Party::Member(header.author()), Work::Checking, work_bytes, cx.now);
        }
    }

    /// A part must give way to an `appealed` transaction.
    pub(crate) fn displace(
        &mut self,
        cx: &mut Context,
        header: &Header,
        part: &Part,
        appealed: Stamp,
    ) {
        cx.events.note(Event::Displaced);
        self.note_blocked(cx, header, appealed);
        self.hasten_all_before(cx, header.stamp());
        self.ask_if_decided(cx, appealed);
        keep_place(cx, header, part);
    }

    /// Whether a write may still wait for the appealed readers before it, where any other rival is
    /// turned away at once. A write of a much-read record splits the votes of the readers that arrive
    /// with it. It keeps them from a late vote only if it is prepared at other replicas, which then
    /// try to finish it. So it gives way once it has stalled and they ask.
    pub(crate) fn may_outwait_appeals(&self, cx: &mut Context, stamp: Stamp, part: &Part) -> bool {
        let stalls_at = cx.policy.stalls_at(stamp, cx.now, cx.clock);
        if cx.now < stalls_at {
            cx.timers.set(stamp, Timer::Vote, stalls_at);
        }
        self.appeals.are_of_earlier_readers(stamp, part)
            && (cx.now < stalls_at || !self.is_being_finished(stamp))
    }

    pub(crate) fn hold_back(&mut self, cx: &mut Context, stamp: Stamp, until: Timestamp) {
        cx.events.note(Event::HeldBack);
        self.set_lock(cx, stamp, Lock::None);
        cx.timers.set(stamp, Timer::Vote, cx.now + until.since(cx.clock));
    }

    pub(crate) fn queue(&mut self, cx: &mut Context, header: &Header, earlier: Stamp) {
        let stamp = header.stamp();
        cx.events.note(Event::Waited);
        self.set_lock(cx, stamp, Lock::Queued);
        self.waiters.insert((earlier, stamp));
        cx.timers.set(stamp, Timer::Vote, cx.now + cx.policy.waits_until(header).since(cx.clock));
        self.note_blocked(cx, header, earlier);
        self.hasten_all_before(cx, stamp);
    }

    /// Those before a part may be many, and must not be finished one after another. Most of them are
    /// honest and about to be decided, so each is left alone until it has stalled.
    fn hasten_all_before(&mut self, cx: &mut Context, stamp: Stamp) {
        let known = &self.table[&stamp];
        let Some(part) = &known.part else { return };
        let mut holders = Vec::new();
        cx.ledger.locks().conflicts(part, |other, _, lock| {
            holders.extend((lock == Lock::Prepared).then_some(other));
        });
        let work_bytes = cx.ledger.locks().take_work_bytes();
        cx.policy.spend(Party::Member(known.header.author()), Work::Checking, work_bytes, cx.now);
        holders.sort_unstable();
        holders.dedup();
        for holder in holders {
            let stalls_at = cx.policy.stalls_at(holder, cx.now, cx.clock);
            self.hasten_from(cx, holder, true, stalls_at);
        }
    }

    /// Whether honest finishers are asking for our vote. If we were to hold it back, it would stay in
    /// someone's way elsewhere.
    pub(crate) fn is_being_finished(&self, stamp: Stamp) -> bool {
        has_honest_replica(&self.table[&stamp].pending.vote_askers)
    }

    /// Names the undecided transaction that is in this one's way, and sees that it gets finished.
    pub(crate) fn note_blocked(&mut self, cx: &mut Context, header: &Header, blocker: Stamp) {
        let is_undecided = |lock| matches!(lock, Lock::Prepared | Lock::Queued);
        let Some(by) = self.table.get(&blocker).filter(|it| is_undecided(it.lock)) else {
            return;
        };
        self.say_blocked(cx, header, Some(&by.header));
        self.hasten(cx, blocker, true);
    }

    /// Tells its author that we have the part, and why there is no commit vote.
    pub(crate) fn say_blocked(&self, cx: &mut Context, header: &Header, by: Option<&Header>) {
        let askers = &self.table[&header.stamp()].pending.vote_askers;
        for asker in askers.iter().filter(|asker| matches!(asker, Address::Member { .. })) {
            cx.effects.reply(*asker, Reply::Blocked { id: header.id(), by: by.cloned() });
        }
    }

    /// Those that are waiting for a transaction.
    pub(crate) fn waiters_of(&self, stamp: Stamp) -> impl Iterator<Item = Stamp> {
        let pairs = self.waiters.range((stamp, Stamp::default())..);
        pairs.take_while(move |(awaited, _)| *awaited == stamp).map(|(_, waiter)| *waiter)
    }

    pub(crate) fn wake_waiters(&mut self, stamp: Stamp) {
        for waiter in Vec::from_iter(self.waiters_of(stamp)) {
            self.waiters.remove(&(stamp, waiter));
            self.due.insert(waiter);
        }
    }
}
