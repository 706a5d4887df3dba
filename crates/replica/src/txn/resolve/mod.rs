//! Deciding: the log shard's first ack, and learning outcomes.

pub(super) mod fetch;
pub(super) mod finisher;
pub(super) mod spreading;

use std::sync::Arc;

use ledgerline_protocol::{
    Address, Decision, Evidence, Final, Garbled, Header, Justification, Part, Party, Peer, Refusal,
    Relayed, Reply, Statement,
};

use crate::admit::{Ending, Work};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::Lock;
use crate::txn::Transactions;
use crate::txn::agree::equivocation;
use crate::txn::table::entry::{Pending, add_asker, has_honest_replica};

/// The two forms in which votes reach the log shard.
pub(crate) enum Votes {
    Signed(Justification),
    Relayed(Relayed),
}

impl Votes {
    fn claim_commit(&self) -> bool {
        match self {
            Votes::Signed(votes) => votes.decision() == Decision::Commit,
            Votes::Relayed(votes) => {
                matches!(votes.statement, Statement::Vote { decision: Decision::Commit, .. })
            }
        }
    }
}

/// Evidence that proves nothing is as dear as a forgery, even if each signature in it is good.
pub(crate) fn reject_evidence(cx: &mut Context, from: Address) -> Refusal {
    cx.policy.spend(from.party(), Work::Forgery, 1, cx.now);
    Refusal::Invalid
}

fn complain(cx: &mut Context, to: Address, header: &Header, signers: Garbled) {
    cx.events.note(Event::MacsGarbled);
    cx.effects.reply(to, Reply::Garbled { id: header.id(), signers });
}

impl Transactions {
    pub fn on_log(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        votes: Votes,
    ) -> Result<(), Refusal> {
        if header.log_shard() != cx.me.shard {
            return Err(Refusal::Invalid);
        }
        let stamp = header.stamp();
        let known = self.load(cx, stamp);
        let outcome = known.as_ref().and_then(|known| known.outcome_statement());
        let view = known.and_then(|known| known.state.view());
        cx.send_statement(from, header, outcome);
        if let Some(view) = view {
            cx.send_statement(from, header, view.confirmation(stamp));
            if let Votes::Signed(second) = &votes
                && let Some(first) = &self.table[&stamp].pending.justification
            {
                equivocation::compare(cx, header, first, second);
            }
            if outcome.is_none() {
                let pending = &mut self.load_or_add(cx, header).pending;
                add_asker(&mut pending.confirmation_askers, from, header);
                self.doubt(cx, stamp);
            }
            return Ok(());
        }

        // Whatever would have us drop good signatures comes first, or they could be shown again and again.
        let is_needless = |Pending { justified, looks_until, .. }: &Pending| {
            justified.is_some() && !(looks_until.is_some() && votes.claim_commit())
        };
        let found = match votes {
            _ if self.get(stamp).is_some_and(|known| is_needless(&known.pending)) => None,
            Votes::Signed(votes) => {
                self.allow_ack(cx, from, header, votes.decision())?;
                let justified = votes.verify(header, &mut cx.verifier);
                Some((justified.map_err(|_| reject_evidence(cx, from))?, Some(Box::new(votes))))
            }
            Votes::Relayed(votes) => match votes.justifies(header, &cx.mac_keys) {
                Ok(justified) => {
                    self.allow_ack(cx, from, header, justified.decision())?;
                    Some((justified, None))
                }
                Err(signers) => {
                    complain(cx, from, header, signers);
                    return Ok(());
                }
            },
        };
        let known = self.load_or_add(cx, header);
        let (is_held, pending) = (known.lock == Lock::Prepared, &mut known.pending);
        if let Some((justified, justification)) = found {
            (pending.justified, pending.justification) = (Some(justified), justification);
            let may_be_framed = justified.is_narrow_abort()
                && outcome.is_none()
                && cx.epoch_of(stamp) > cx.closed();
            pending.looks_until = may_be_framed.then(|| cx.now + cx.policy.look());
            // Those that hold it will finish it, even if we do not.
            for peer in cx.me.peers().filter(|_| may_be_framed && !is_held) {
                cx.effects.tell(peer, Peer::Fetch { stamp, with_part: false });
            }
        }
        // Members can make up headers without limit, and every replica would charge them to our finisher.
        if pending.looks_until.is_some() && !is_held && !pending.is_looked_into {
            pending.is_looked_into = matches!(from, Address::Replica(_))
                && cx.policy.spend_one(from.party(), Work::Hearsay, cx.now);
        }
        add_asker(&mut pending.confirmation_askers, from, header);
        self.due.insert(stamp);
        Ok(())
    }

    /// Whether `from` may have us ack this decision, which we have yet to do. It pays for that if need be.
    fn allow_ack(
        &self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        decision: Decision,
    ) -> Result<(), Refusal> {
        let from_author = from.party() == Party::Member(header.author());
        if decision == Decision::Abort && !from_author && !cx.is_past_grace(header) {
            cx.events.note(Event::AbortWithinGrace);
            return Err(Refusal::WithinGrace);
        }
        let work = match self.get(header.stamp()) {
            None if decision == Decision::Abort => Work::Unknown,
            Some(known) if known.state.outcome().is_some() && !from_author => Work::Hearsay,
            _ => return Ok(()),
        };
        cx.policy.spend_one(from.party(), work, cx.now).then_some(()).ok_or(Refusal::Throttled)
    }

    /// Acks the justified decision that we were shown, if it is our first. The clock has reached it.
    pub(crate) fn ack_if_justified(&mut self, cx: &mut Context, header: &Header) {
        let transaction = self.load_or_add(cx, header);
        if let (None, Some(justified)) = (transaction.state.view(), transaction.pending.justified)
            && !self.look_before_abort(cx, header)
        {
            self.ack(cx, header, justified.decision());
        }
        self.advance_agreement(cx, header);
    }

    /// The liar and one replica that lacks the part can justify an abort, before a distant author can show
    /// its commit votes. So we take that only from the author, or from an honest finisher, which would
    /// have found them. Until then we finish it ourselves if we may, and say so.
    fn look_before_abort(&mut self, cx: &mut Context, header: &Header) -> bool {
        let (stamp, pending) = (header.stamp(), &self.table[&header.stamp()].pending);
        let trusted = [Party::Member(header.author()), Party::Replica(cx.me)];
        let is_trusted = has_honest_replica(&pending.confirmation_askers)
            || pending.confirmation_askers.iter().any(|asker| trusted.contains(&asker.party()));
        let Some(until) = pending.looks_until.filter(|until| cx.now < *until && !is_trusted) else {
            return false;
        };
        cx.timers.set(stamp, Timer::Vote, until);
        self.line_up(cx, stamp);
        true
    }

    /// Whether votes for this transaction would be worth checking.
    pub fn wants_justification(&self, cx: &Context, header: &Header) -> bool {
        cx.may_hear_of(header)
            && self.get(header.stamp()).is_none_or(|it| it.state.view().is_none())
    }

    /// Whether evidence about this transaction would be worth checking. While we are not listening,
    /// catching up brings the news more cheaply, except about what we already hold.
    pub fn wants_outcome(&self, cx: &Context, header: &Header) -> bool {
        cx.may_learn_of(header)
            && match self.table.get(&header.stamp()) {
                Some(known) => known.state.outcome().is_none(),
                None => cx.is_listening(),
            }
    }

    pub fn on_decide(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        evidence: &Evidence,
    ) {
        if !self.wants_outcome(cx, header) || !self.keeps(cx, from, header, evidence.claim()) {
            return;
        }
        let is_fast = matches!(evidence, Evidence::Fast(_));
        match evidence.verify(header, &mut cx.verifier) {
            Ok(outcome) => self.hear_outcome(cx, from, header, outcome, is_fast),
            Err(_) => _ = reject_evidence(cx, from),
        }
    }

    pub fn on_decide_relayed(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        evidence: &Relayed,
    ) {
        if !self.wants_outcome(cx, header) {
            return;
        }
        let screened = cx.screened.outcome(header, &cx.charter);
        let outcome = match screened.map_or_else(|| evidence.decides(header, &cx.mac_keys), Ok) {
            Ok(outcome) => outcome,
            Err(signers) => return complain(cx, from, header, signers),
        };
        if self.keeps(cx, from, header, outcome.decision()) {
            let is_fast = !matches!(evidence.statement, Statement::Confirm { .. });
            self.hear_outcome(cx, from, header, outcome, is_fast);
        }
    }

    /// Whether an outcome would be news that we keep. Another shard shows any number of made-up
    /// transactions aborted, at no cost here. One that can no longer be prepared here is not worth
    /// remembering, and any other is paid for.
    fn keeps(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        decision: Decision,
    ) -> bool {
        match self.load(cx, header.stamp()) {
            Some(known) => known.state.outcome().is_none(),
            None if decision == Decision::Commit => true,
            None => {
                cx.epoch_of(header.stamp()) > cx.closed()
                    && cx.policy.spend_one(from.party(), Work::Unknown, cx.now)
            }
        }
    }

    fn hear_outcome(
        &mut self,
        cx: &mut Context,
        from: Address,
        header: &Header,
        outcome: Final,
        is_fast: bool,
    ) {
        let is_member = matches!(from, Address::Member { .. });
        let ending = if is_member { Ending::ByMember } else { Ending::ByReplicas };
        let outcome = Decided::by_evidence(header.stamp(), outcome);
        // Every replica has voted for a commit on the fast path.
        if !is_fast {
            self.spread(outcome);
        }
        self.learn_from(cx, ending, header, outcome);
    }

    /// Takes in an outcome that replicas have reached among themselves.
    pub fn learn(&mut self, cx: &mut Context, header: &Header, outcome: Decided) {
        self.spread(outcome);
        self.learn_from(cx, Ending::ByReplicas, header, outcome);
    }

    pub(crate) fn learn_from(
        &mut self,
        cx: &mut Context,
        ending: Ending,
        header: &Header,
        outcome: Decided,
    ) {
        let stamp = header.stamp();
        assert_eq!(outcome.stamp(), stamp, "the outcome is another transaction's");
        if !cx.may_learn_of(header) || self.load_or_add(cx, header).state.outcome().is_some() {
            return;
        }
        let tab = &mut self.load_or_add(cx, header).pending.tab;
        if cx.policy.decided(header, tab, outcome.decision(), ending, cx.now) {
            cx.events.note(Event::Stalled);
        }
        if outcome.decision() == Decision::Abort {
            self.keep_place_if_cut_short(cx, header);
        }
        self.stop_chasing(cx, stamp);
        self.end_agreement(cx, stamp);
        self.appeals.end(stamp);
        // It may have been in the way only by its appeal, with no lock here.
        self.wake_waiters(stamp);
        if let Some(part) = self.fetches.remove(&stamp).and_then(|fetch| fetch.part) {
            self.keep_part(cx, header, part);
        }
        self.record(cx, header, Fact::outcome(outcome));

        let transaction = self.load_or_add(cx, header);
        if outcome.decision() == Decision::Abort {
            transaction.drop_part(cx);
        }
        let (outcome, lacks_part) =
            (transaction.outcome_statement(), transaction.lacks_committed_part());
        let Pending { vote_askers, confirmation_askers, justified, looks_until, .. } =
            std::mem::take(&mut transaction.pending);
        // A request that came in this tick is still owed its vote or its ack.
        transaction.pending.vote_askers = vote_askers.clone();
        if transaction.state.view().is_none() && looks_until.is_none() {
            transaction.pending.justified = justified;
            transaction.pending.confirmation_askers = confirmation_askers.clone();
        }
        if !vote_askers.is_empty() {
            self.due.insert(stamp);
        }
        for asker in vote_askers.into_iter().chain(confirmation_askers) {
            cx.send_statement(asker, header, outcome);
        }
        if lacks_part {
            self.fetch(cx, stamp);
        }
    }

    /// Takes the part, which matches the header, of a transaction that we know to be committed.
    pub(crate) fn take_committed_part(
        &mut self,
        cx: &mut Context,
        header: &Header,
        part: Arc<Part>,
    ) {
        self.keep_part(cx, header, part);
        let outcome = Decided::recalled(header.stamp(), &self.table[&header.stamp()].state);
        self.record(cx, header, Fact::outcome(outcome.expect("it is known to be committed")));
        self.fetches.remove(&header.stamp());
        if !self.load_or_add(cx, header).pending.vote_askers.is_empty() {
            self.due.insert(header.stamp());
        }
    }

    /// Locks a transaction that a peer has listed in a hand-over, in place of a vote that we may have
    /// lost. Says whether that is new, or `None` if we know its outcome.
    pub fn take_over(
        &mut self,
        cx: &mut Context,
        header: &Header,
        part: Arc<Part>,
    ) -> Option<bool> {
        let transaction = self.load_or_add(cx, header);
        if transaction.state.outcome().is_some() {
            if transaction.lacks_committed_part() {
                self.take_committed_part(cx, header, part);
            }
            return None;
        }
        let is_new = !transaction.state.is_handed_over();
        if is_new {
            cx.events.note(Event::HandedOver);
            self.keep_part(cx, header, part);
            self.record(cx, header, Fact::HANDED_OVER);
            self.watch(cx, header.stamp());
        }
        Some(is_new)
    }
}
