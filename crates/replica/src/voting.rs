//! Voting: section 3 of the protocol.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Decision, Header, Part, Party, Phase, Reason, Refusal, Reply, Stamp, Version, limits,
    scan_version,
};

use crate::alarms::Alarm;
use crate::amending::CHANGE_WORK_BYTES;
use crate::claims::{Hold, Obstacle};
use crate::record::Fact;
use crate::transaction::{Vote, add_asker};
use crate::{Event, Replica, Store, budgets};

/// How long a replica that is behind waits for its peers to supply a version.
const VERSION_PATIENCE: Duration = Duration::from_millis(100);

/// A member's transaction does not queue behind more than this many of its own, among so many ahead
/// of it. Otherwise it could hold a key with a long row of stalls, each too short to be blamed.
const OWN_AHEAD: usize = 2;
const QUEUE_SEARCHED: usize = 64;

enum Verdict {
    Vote(Vote),
    /// Refuse it for this later transaction.
    Overtaken(Stamp),
    WaitFor(Stamp),
    /// It read this transaction's write, which we do not have.
    Behind(Stamp),
}

/// How a part's reads compare with the newest committed versions, from best to worst.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reads {
    Current,
    /// It read a record that is newer than ours, and so written by this transaction.
    Ahead(Stamp),
    /// A counter, a range or an absence differs. A transaction that is prepared may yet explain it.
    Different,
    Stale,
}

impl<S: Store> Replica<S> {
    pub(crate) fn on_prepare(
        &mut self,
        from: Address,
        header: &Header,
        part: Arc<Part>,
    ) -> Result<(), Refusal> {
        // The author's connection stands in for its signature.
        if from.party() != Party::Member(header.author()) || !header.names(self.me.shard, &part) {
            return Err(Refusal::Invalid);
        }
        // That connection was admitted by the charter of this moment, but `ts` says whose key counts.
        let (today, then) = (self.charter.at(self.now), self.charter.at(header.ts()));
        if today.version() != then.version()
            && today.key_of(from.party()) != then.key_of(from.party())
        {
            return Err(Refusal::Invalid);
        }
        match self.find(header.stamp()) {
            Some(known) if known.lacks_committed_part() => self.take_committed_part(header, part),
            Some(known)
                if known.part.is_some() || known.vote.is_some() || known.outcome.is_some() => {}
            _ => {
                if self.conduct.review(header.author(), self.now) {
                    self.events.note(Event::MemberSuspended);
                }
                if !self.conduct.admit(header.author(), header.ts(), self.now)
                    || !self.budgets.charge(
                        &self.charter,
                        header,
                        self.me.shard,
                        budgets::weight(&part),
                    )
                {
                    return Err(Refusal::Throttled);
                }
                let distrusted = self.sore_keys.turns_away(header.author(), &part, self.now);
                if distrusted {
                    self.events.note(Event::Distrusted);
                }
                self.keep_part(header, part);
                let pending = &mut self.find_or_add(header).pending;
                (pending.charged, pending.is_dismissed) = (true, distrusted);
                self.due.insert(header.stamp());
            }
        }
        self.answer_with_vote(from, header);
        Ok(())
    }

    /// An author whose time is running out would rather have an abort than no answer.
    pub(crate) fn on_withdraw(&mut self, from: Address, header: &Header) {
        if from.party() == Party::Member(header.author())
            && let Some(known) = self.transactions.get_mut(&header.stamp())
            && known.hold == Hold::Queued
        {
            self.events.note(Event::Withdrawn);
            known.pending.is_dismissed = true;
            self.due.insert(header.stamp());
        }
    }

    pub(crate) fn on_inquire(&mut self, from: Address, header: &Header) -> Result<(), Refusal> {
        if !self.may_speak_on(header) {
            return Err(Refusal::NotReady);
        }
        let grace_is_over = self.is_past_grace(header);
        let was_refused = self.conduct.may_have_refused(header.author(), header.ts(), self.now);
        let known = self.find(header.stamp());
        let ack = known.as_ref().and_then(|known| known.stance?.ack(header.stamp()));
        let abandoned = grace_is_over
            && known
                .as_ref()
                .is_none_or(|it| it.part.is_none() && it.vote.is_none() && it.outcome.is_none());
        if known.is_none() && !abandoned {
            // A finisher holds a missing part against its author, so not one that we have refused.
            let testifies = matches!(from, Address::Replica(_)) && !was_refused;
            return if testifies { Err(Refusal::NotKept) } else { Ok(()) };
        }
        if known.is_none() && !self.budgets.charge_unknown(from.party(), self.now) {
            return Err(Refusal::Throttled);
        }
        if abandoned {
            self.events.note(Event::Abandoned);
            let reason = if was_refused { Reason::Throttled } else { Reason::Abandoned };
            self.cast(header, Vote::Abort(reason));
        }
        self.answer_with_vote(from, header);
        self.send_statement(from, header, ack);
        if let Address::Replica(_) = from {
            self.excuse(header, &[from]);
        }
        Ok(())
    }

    pub(crate) fn is_past_grace(&self, header: &Header) -> bool {
        self.clock > header.ts() + self.charter.timing().grace()
    }

    /// Sends our vote now, or when there is one, and the outcome if we know it.
    fn answer_with_vote(&mut self, to: Address, header: &Header) {
        let transaction = self.find_or_add(header);
        let (vote, outcome) = (transaction.vote, transaction.outcome_statement());
        let is_owed = outcome.is_some() || transaction.handed_over;
        match vote {
            Some(vote) => self.send_vote(to, header, vote),
            None => add_asker(&mut transaction.pending.vote_askers, to),
        }
        if vote.is_none() && is_owed {
            self.due.insert(header.stamp());
        }
        self.send_statement(to, header, outcome);
    }

    /// Votes on, and acks, all that the clock has reached, in serial order.
    pub(crate) fn settle_due(&mut self) {
        if self.phase() != Phase::Serving {
            return;
        }
        while let Some(stamp) = self.due.first().copied() {
            if stamp.ts > self.clock {
                return self.wake_by(self.now + stamp.ts.since(self.clock));
            }
            self.due.pop_first();
            let header = self.transactions.get(&stamp).map(|known| known.header.clone());
            if let Some(header) = header.filter(|header| self.may_speak_on(header)) {
                self.vote_if_possible(&header);
                self.ack_if_justified(&header);
            }
        }
    }

    fn vote_if_possible(&mut self, header: &Header) {
        let transaction = self.find_or_add(header);
        let verdict = match (transaction.vote, transaction.outcome, transaction.part.clone()) {
            (Some(_), ..) | (None, None | Some(Decision::Commit), None) => return,
            (None, Some(Decision::Commit), Some(_)) => Verdict::Vote(Vote::Commit),
            (None, Some(Decision::Abort), _) => Verdict::Vote(Vote::Abort(Reason::Overtaken)),
            (None, None, Some(part)) => self.judge(header, &part),
        };
        let work_bytes = self.ledger.claims.take_work_bytes() + self.ledger.take_work_bytes();
        self.budgets.charge_checking(header.author(), self.now, work_bytes);
        let stamp = header.stamp();
        match verdict {
            Verdict::Vote(vote) => self.cast(header, vote),
            Verdict::Overtaken(later) => {
                self.note_blocked(header, later);
                self.cast(header, Vote::Abort(Reason::Overtaken));
            }
            Verdict::WaitFor(earlier) => {
                self.events.note(Event::Waited);
                self.set_hold(stamp, Hold::Queued);
                self.waiters.insert((earlier, stamp));
                let pending = &mut self.find_or_add(header).pending;
                pending.waits_for = Some(earlier);
                let askers = pending.vote_askers.clone();
                self.excuse(header, &askers);
                self.note_blocked(header, earlier);
            }
            Verdict::Behind(writer) => {
                self.events.note(Event::Behind);
                // The version may be made up, so no one is kept queueing behind it meanwhile.
                self.set_hold(stamp, Hold::None);
                self.find_or_add(header).pending.waited_for_version = true;
                self.waiters.insert((writer, stamp));
                self.alarms.set(stamp, Alarm::Vote, self.now + VERSION_PATIENCE);
                let before = self.restored.total_bytes;
                self.fetch(writer);
                let restored_bytes = self.restored.total_bytes - before;
                self.budgets.charge_checking(header.author(), self.now, restored_bytes);
            }
        }
    }

    /// The five rules.
    fn judge(&mut self, header: &Header, part: &Part) -> Verdict {
        let stamp = header.stamp();
        let abort = |reason| Verdict::Vote(Vote::Abort(reason));
        if part.charter_record().is_some() {
            // Rule 1 is cheap for any other part.
            if !self.budgets.may_be_checked(header.author(), self.now) {
                return abort(Reason::Throttled);
            }
            self.budgets.charge_checking(header.author(), self.now, CHANGE_WORK_BYTES);
        }
        if let Err(violation) = part.check(&self.charter, header, self.me.shard) {
            return abort(Reason::Denied(violation));
        }
        if self.epoch_of(stamp) <= self.standing().closed {
            return abort(Reason::Closed);
        }
        if self.budgets.is_in_debt(header.author(), self.now)
            && self.sore_keys.bars_debtor(part, self.now)
        {
            self.events.note(Event::Throttled);
            return abort(Reason::Throttled);
        }
        if !self.budgets.may_be_checked(header.author(), self.now) {
            self.events.note(Event::Throttled);
            return abort(Reason::Throttled);
        }
        if self.transactions[&stamp].pending.is_dismissed {
            return abort(Reason::Overtaken);
        }
        let earlier = match self.ledger.claims.obstacle(stamp, part) {
            Some(Obstacle::Later(later)) => return Verdict::Overtaken(later),
            Some(Obstacle::Earlier(earlier)) => Some(earlier),
            None => None,
        };
        let may_fetch = |writer: Stamp| {
            writer < stamp
                && self.epoch_of(writer) > self.standing().sealed
                && !self.transactions[&stamp].pending.waited_for_version
        };
        match (self.compare_reads(part), earlier) {
            (Reads::Stale, _) => abort(Reason::StaleRead),
            (_, Some(earlier)) if self.own_ahead(header, earlier) > OWN_AHEAD => {
                abort(Reason::Overtaken)
            }
            (_, Some(earlier)) => Verdict::WaitFor(earlier),
            (Reads::Current, None) => Verdict::Vote(Vote::Commit),
            (Reads::Ahead(writer), None) if may_fetch(writer) => Verdict::Behind(writer),
            (Reads::Ahead(_) | Reads::Different, None) => abort(Reason::StaleRead),
        }
    }

    /// The transaction that this one is queued behind, if it is queued.
    fn ahead_of(&self, stamp: Stamp) -> Option<&Header> {
        let queued = self.transactions.get(&stamp).filter(|it| it.hold == Hold::Queued)?;
        Some(&self.transactions.get(&queued.pending.waits_for?)?.header)
    }

    /// How many of its author's transactions are in the queue that ends with `last`.
    fn own_ahead(&self, header: &Header, last: Stamp) -> usize {
        let last = self.transactions.get(&last).map(|known| &known.header);
        let queue = std::iter::successors(last, |later| self.ahead_of(later.stamp()));
        queue.take(QUEUE_SEARCHED).filter(|ahead| ahead.author() == header.author()).count()
    }

    /// Tells the replicas among `askers` that a transaction is waiting for another member, so that
    /// they do not blame its author. A member in debt is no excuse, as it may be an accomplice.
    fn excuse(&mut self, header: &Header, askers: &[Address]) {
        let is_excuse = |by: &&Header| {
            by.author() != header.author() && !self.budgets.is_in_debt(by.author(), self.now)
        };
        let Some(by) = self.ahead_of(header.stamp()).filter(is_excuse).cloned() else { return };
        for asker in askers.iter().filter(|asker| matches!(asker, Address::Replica(_))) {
            self.effects.reply(*asker, Reply::Blocked { id: header.id(), by: by.clone() });
        }
    }

    fn compare_reads(&self, part: &Part) -> Reads {
        let keys = part.items.iter().filter_map(|item| {
            Some(match (item.read?, self.ledger.version(&item.key)) {
                (read, ours) if read == ours => Reads::Current,
                (Version::Written(read), Version::Written(ours)) if read < ours => Reads::Stale,
                (Version::Written(read), _) => Reads::Ahead(read),
                _ => Reads::Different,
            })
        });
        let ranges = part.scans.iter().map(|scan| {
            let (rows, more) = self.ledger.scan(None, &scan.range, limits::SCAN_ROWS);
            if !more && scan_version(&rows) == scan.version {
                Reads::Current
            } else {
                Reads::Different
            }
        });
        keys.chain(ranges).max().unwrap_or(Reads::Current)
    }

    fn cast(&mut self, header: &Header, vote: Vote) {
        self.record(header, Fact::Voted(vote));
        self.events.note(if vote == Vote::Commit { Event::VotedCommit } else { Event::VotedAbort });
        let transaction = self.find_or_add(header);
        let prepared = transaction.hold == Hold::Prepared;
        for asker in std::mem::take(&mut transaction.pending.vote_askers) {
            self.send_vote(asker, header, vote);
        }
        if prepared {
            self.watch(header.stamp());
        }
    }

    /// Names the undecided transaction that is in this one's way, and sees that it gets finished.
    fn note_blocked(&mut self, header: &Header, blocker: Stamp) {
        let is_undecided = |hold| matches!(hold, Hold::Prepared | Hold::Queued);
        let Some(by) = self.transactions.get(&blocker).filter(|it| is_undecided(it.hold)) else {
            return;
        };
        let askers = &self.transactions[&header.stamp()].pending.vote_askers;
        for asker in askers.iter().filter(|asker| matches!(asker, Address::Member { .. })) {
            self.effects.reply(*asker, Reply::Blocked { id: header.id(), by: by.header.clone() });
        }
        self.hasten(blocker, Some(header.author()));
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
