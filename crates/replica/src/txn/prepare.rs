//! Voting. The rules are in `safety/vote_rules.rs`, and here is all that leads up to a vote.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Decision, Header, Part, Party, Phase, Reason, Refusal, Reply, Stamp, limits,
    scan_version,
};

use super::Transactions;
use super::entry::add_asker;
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::policy::quota;
use crate::safety::finality::Decided;
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::{self, Ballot, Freshness, Lock, Ruling, Vote};

/// How long a replica that is behind waits for its peers to supply a version.
const VERSION_PATIENCE: Duration = Duration::from_millis(100);

/// A member's transaction does not queue behind more than this many of its own, among so many ahead
/// of it. Otherwise it could hold a key with a long row of stalls, each too short to be blamed.
const OWN_AHEAD: usize = 2;
const QUEUE_SEARCHED: usize = 64;

/// What checking a change to the charter costs, in bytes of reading.
const CHANGE_WORK_BYTES: usize = 4 << 20;

/// The worst among all of a part's reads.
fn freshness(cx: &Context, part: &Part) -> Freshness {
    let keys = (part.items.iter())
        .filter_map(|item| Some(vote_rules::freshness(item.read?, cx.ledger.version(&item.key))));
    let ranges = part.scans.iter().map(|scan| {
        let (rows, more) = cx.ledger.scan(None, &scan.range, limits::SCAN_ROWS);
        let is_same = !more && scan_version(&rows) == scan.version;
        if is_same { Freshness::Current } else { Freshness::Different }
    });
    keys.chain(ranges).max().unwrap_or(Freshness::Current)
}

impl Transactions {
    pub fn on_prepare(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        part: Arc<Part>,
    ) -> Result<(), Refusal> {
        // The author's connection stands in for its signature.
        if from.party() != Party::Member(header.author()) || !header.names(cx.me.shard, &part) {
            return Err(Refusal::Invalid);
        }
        // That connection was admitted by the charter of this moment, but `ts` says whose key counts.
        let (today, then) = (cx.charter.at(cx.now), cx.charter.at(header.ts()));
        if today.version() != then.version()
            && today.key_of(from.party()) != then.key_of(from.party())
        {
            return Err(Refusal::Invalid);
        }
        match self.load(cx, header.stamp()) {
            Some(known) if known.lacks_committed_part() => {
                self.take_committed_part(cx, header, part)
            }
            Some(known)
                if known.part.is_some()
                    || known.state.vote().is_some()
                    || known.state.outcome().is_some() => {}
            _ => {
                if cx.policy.conduct.review(header.author(), cx.now) {
                    cx.events.note(Event::MemberSuspended);
                }
                if !cx.policy.conduct.admit(header.author(), header.ts(), cx.now)
                    || !cx.policy.quota.charge(
                        &cx.charter,
                        header,
                        cx.me.shard,
                        quota::weight(&part),
                    )
                {
                    return Err(Refusal::Throttled);
                }
                let distrusted = cx.policy.quarantine.turns_away(header.author(), &part, cx.now);
                if distrusted {
                    cx.events.note(Event::Distrusted);
                }
                self.keep_part(cx, header, part);
                let pending = &mut self.load_or_add(cx, header).pending;
                (pending.charged, pending.is_dismissed) = (true, distrusted);
                self.due.insert(header.stamp());
            }
        }
        self.answer_with_vote(cx, from, header);
        Ok(())
    }

    /// An author whose time is running out would rather have an abort than no answer.
    pub fn on_withdraw(&mut self, cx: &mut Context, from: Address, header: &Header) {
        if from.party() == Party::Member(header.author())
            && let Some(known) = self.table.get_mut(&header.stamp())
            && known.lock == Lock::Queued
        {
            cx.events.note(Event::Withdrawn);
            known.pending.is_dismissed = true;
            self.due.insert(header.stamp());
        }
    }

    pub fn on_inquire(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
    ) -> Result<(), Refusal> {
        if !cx.may_speak_on(header) {
            return Err(Refusal::NotReady);
        }
        let grace_is_over = cx.is_past_grace(header);
        let was_refused = cx.policy.conduct.may_have_refused(header.author(), header.ts(), cx.now);
        let known = self.load(cx, header.stamp());
        let ack = known.as_ref().and_then(|known| known.state.view()?.ack(header.stamp()));
        let abandoned = grace_is_over
            && known.as_ref().is_none_or(|it| {
                it.part.is_none() && it.state.vote().is_none() && it.state.outcome().is_none()
            });
        if known.is_none() && !abandoned {
            // A finisher holds a missing part against its author, so not one that we have refused.
            let testifies = matches!(from, Address::Replica(_)) && !was_refused;
            return if testifies { Err(Refusal::NotKept) } else { Ok(()) };
        }
        if known.is_none() && !cx.policy.quota.charge_unknown(from.party(), cx.now) {
            return Err(Refusal::Throttled);
        }
        if abandoned {
            cx.events.note(Event::Abandoned);
            let reason = if was_refused { Reason::Throttled } else { Reason::Abandoned };
            self.cast(cx, header, Ballot::abort(reason));
        }
        self.answer_with_vote(cx, from, header);
        cx.send_statement(from, header, ack);
        if let Address::Replica(_) = from {
            self.excuse(cx, header, &[from]);
        }
        Ok(())
    }

    /// Sends our vote now, or when there is one, and the outcome if we know it.
    fn answer_with_vote(&mut self, cx: &mut Context, to: Address, header: &Header) {
        let transaction = self.load_or_add(cx, header);
        let (vote, outcome) = (transaction.state.vote(), transaction.outcome_statement());
        let is_owed = outcome.is_some() || transaction.state.is_handed_over();
        match vote {
            Some(vote) => cx.send_vote(to, header, vote),
            None => add_asker(&mut transaction.pending.vote_askers, to),
        }
        if vote.is_none() && is_owed {
            self.due.insert(header.stamp());
        }
        cx.send_statement(to, header, outcome);
    }

    /// Votes on, and acks, all that the clock has reached, in serial order.
    pub fn settle_due(&mut self, cx: &mut Context) {
        if cx.phase() != Phase::Serving {
            return;
        }
        while let Some(stamp) = self.due.first().copied() {
            if stamp.ts > cx.clock {
                return cx.wake_by(cx.now + stamp.ts.since(cx.clock));
            }
            self.due.pop_first();
            let header = self.table.get(&stamp).map(|known| known.header.clone());
            if let Some(header) = header.filter(|header| cx.may_speak_on(header)) {
                self.vote_if_possible(cx, &header);
                self.ack_if_justified(cx, &header);
            }
        }
    }

    fn vote_if_possible(&mut self, cx: &mut Context, header: &Header) {
        let transaction = self.load_or_add(cx, header);
        let outcome = Decided::recalled(header.stamp(), &transaction.state);
        let ruling = match (transaction.state.vote(), outcome, transaction.part.clone()) {
            (Some(_), ..) | (None, None, None) => return,
            (None, Some(outcome), None) if outcome.decision() == Decision::Commit => return,
            (None, Some(outcome), _) => Ruling::Cast(Ballot::echo(outcome)),
            (None, None, Some(part)) => self.judge(cx, header, &part),
        };
        let work_bytes = cx.ledger.locks().take_work_bytes() + cx.ledger.take_work_bytes();
        cx.policy.quota.charge_checking(header.author(), cx.now, work_bytes);
        let stamp = header.stamp();
        match ruling {
            Ruling::Cast(ballot) => self.cast(cx, header, ballot),
            Ruling::Overtaken(later) => {
                self.note_blocked(cx, header, later);
                self.cast(cx, header, Ballot::abort(Reason::Overtaken));
            }
            Ruling::WaitFor(earlier) => {
                cx.events.note(Event::Waited);
                self.set_lock(cx, stamp, Lock::Queued);
                self.waiters.insert((earlier, stamp));
                let pending = &mut self.load_or_add(cx, header).pending;
                pending.waits_for = Some(earlier);
                let askers = pending.vote_askers.clone();
                self.excuse(cx, header, &askers);
                self.note_blocked(cx, header, earlier);
            }
            Ruling::Behind(writer) => {
                cx.events.note(Event::Behind);
                // The version may be made up, so no one is kept queueing behind it meanwhile.
                self.set_lock(cx, stamp, Lock::None);
                self.load_or_add(cx, header).pending.waited_for_version = true;
                self.waiters.insert((writer, stamp));
                cx.timers.set(stamp, Timer::Vote, cx.now + VERSION_PATIENCE);
                let before = self.restored_bytes();
                self.fetch(cx, writer);
                let restored_bytes = self.restored_bytes() - before;
                cx.policy.quota.charge_checking(header.author(), cx.now, restored_bytes);
            }
        }
    }

    /// Applies the voting rules, and between them the policy, which can only make it an abort.
    fn judge(&mut self, cx: &mut Context, header: &Header, part: &Part) -> Ruling {
        let stamp = header.stamp();
        let abort = |reason| Ruling::Cast(Ballot::abort(reason));
        if part.charter_record().is_some() {
            // Rule 1 is cheap for any other part.
            if !cx.policy.quota.may_be_checked(header.author(), cx.now) {
                return abort(Reason::Throttled);
            }
            cx.policy.quota.charge_checking(header.author(), cx.now, CHANGE_WORK_BYTES);
        }
        let admitted = match vote_rules::admit(&cx.charter, cx.me.shard, cx.closed(), header, part)
        {
            Ok(admitted) => admitted,
            Err(reason) => return abort(reason),
        };
        // No reader is cleared past a write that is queued, so a mark cannot be meant for one.
        if cx.marks.bar(part, stamp.ts) && self.table[&stamp].lock != Lock::Queued {
            cx.events.note(Event::BehindReader);
            return abort(Reason::Overtaken);
        }
        if let Some(reason) = self.objection(cx, header, part) {
            return abort(reason);
        }
        let may_fetch = |writer: Stamp| {
            writer < stamp
                && cx.epoch_of(writer) > cx.sealed()
                && !self.table[&stamp].pending.waited_for_version
        };
        match vote_rules::rule(admitted, cx.ledger.locks().obstacle(stamp, part), || {
            freshness(cx, part)
        }) {
            Ruling::WaitFor(earlier) if self.own_ahead(header, earlier) > OWN_AHEAD => {
                abort(Reason::Overtaken)
            }
            Ruling::Behind(writer) if !may_fetch(writer) => abort(Reason::StaleRead),
            ruling => ruling,
        }
    }

    /// The policy's reason, if any, to vote abort without looking at the locks or the reads.
    fn objection(&self, cx: &mut Context, header: &Header, part: &Part) -> Option<Reason> {
        let is_barred = cx.policy.quota.is_in_debt(header.author(), cx.now)
            && cx.policy.quarantine.bars_debtor(part, cx.now);
        if is_barred || !cx.policy.quota.may_be_checked(header.author(), cx.now) {
            cx.events.note(Event::Throttled);
            return Some(Reason::Throttled);
        }
        self.table[&header.stamp()].pending.is_dismissed.then_some(Reason::Overtaken)
    }

    /// The transaction that this one is queued behind, if it is queued.
    fn ahead_of(&self, stamp: Stamp) -> Option<&Header> {
        let queued = self.table.get(&stamp).filter(|it| it.lock == Lock::Queued)?;
        Some(&self.table.get(&queued.pending.waits_for?)?.header)
    }

    /// How many of its author's transactions are in the queue that ends with `last`.
    fn own_ahead(&self, header: &Header, last: Stamp) -> usize {
        let last = self.table.get(&last).map(|known| &known.header);
        let queue = std::iter::successors(last, |later| self.ahead_of(later.stamp()));
        queue.take(QUEUE_SEARCHED).filter(|ahead| ahead.author() == header.author()).count()
    }

    /// Tells the replicas among `askers` that a transaction is waiting for another member, so that
    /// they do not blame its author. A member in debt is no excuse, as it may be an accomplice.
    fn excuse(&mut self, cx: &mut Context, header: &Header, askers: &[Address]) {
        let is_excuse = |by: &&Header| {
            by.author() != header.author() && !cx.policy.quota.is_in_debt(by.author(), cx.now)
        };
        let Some(by) = self.ahead_of(header.stamp()).filter(is_excuse).cloned() else { return };
        for asker in askers.iter().filter(|asker| matches!(asker, Address::Replica(_))) {
            cx.effects.reply(*asker, Reply::Blocked { id: header.id(), by: by.clone() });
        }
    }

    fn cast(&mut self, cx: &mut Context, header: &Header, ballot: Ballot) {
        let vote = ballot.vote();
        self.record(cx, header, Fact::vote(ballot));
        cx.events.note(if vote == Vote::Commit { Event::VotedCommit } else { Event::VotedAbort });
        let transaction = self.load_or_add(cx, header);
        let prepared = transaction.lock == Lock::Prepared;
        for asker in std::mem::take(&mut transaction.pending.vote_askers) {
            cx.send_vote(asker, header, vote);
        }
        if prepared {
            self.watch(cx, header.stamp());
        }
    }

    /// Names the undecided transaction that is in this one's way, and sees that it gets finished.
    fn note_blocked(&mut self, cx: &mut Context, header: &Header, blocker: Stamp) {
        let is_undecided = |lock| matches!(lock, Lock::Prepared | Lock::Queued);
        let Some(by) = self.table.get(&blocker).filter(|it| is_undecided(it.lock)) else {
            return;
        };
        let askers = &self.table[&header.stamp()].pending.vote_askers;
        for asker in askers.iter().filter(|asker| matches!(asker, Address::Member { .. })) {
            cx.effects.reply(*asker, Reply::Blocked { id: header.id(), by: by.header.clone() });
        }
        self.hasten(cx, blocker, Some(header.author()));
    }

    /// Those that are waiting for a transaction.
    pub(super) fn waiters_of(&self, stamp: Stamp) -> impl Iterator<Item = Stamp> {
        let pairs = self.waiters.range((stamp, Stamp::default())..);
        pairs.take_while(move |(awaited, _)| *awaited == stamp).map(|(_, waiter)| *waiter)
    }

    pub(super) fn wake_waiters(&mut self, stamp: Stamp) {
        for waiter in Vec::from_iter(self.waiters_of(stamp)) {
            self.waiters.remove(&(stamp, waiter));
            self.due.insert(waiter);
        }
    }
}
