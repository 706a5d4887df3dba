//! Deciding: the log shard's first ack, and learning outcomes. Section 4 of the protocol.

use std::sync::Arc;

use ledgerline_protocol::{
    Address, Decision, Evidence, Final, Garbled, Header, Justification, Part, Party, Refusal,
    Relayed, Reply,
};

use crate::record::Fact;
use crate::transaction::{Pending, Stance, add_asker};
use crate::{Event, Replica, Store};

/// The two forms in which votes reach the log shard.
pub(crate) enum Votes {
    Signed(Justification),
    Relayed(Relayed),
}

impl<S: Store> Replica<S> {
    pub(crate) fn on_log(
        &mut self,
        from: Address,
        header: &Header,
        votes: Votes,
    ) -> Result<(), Refusal> {
        if header.log_shard() != self.me.shard {
            return Err(Refusal::Invalid);
        }
        let stamp = header.stamp();
        let known = self.find(stamp);
        let is_unknown = known.is_none();
        let outcome = known.as_ref().and_then(|known| known.outcome_statement());
        let stance = known.and_then(|known| known.stance);
        self.send_statement(from, header, outcome);
        if let Some(stance) = stance {
            self.send_statement(from, header, stance.ack(stamp));
            if let Votes::Signed(justification) = &votes {
                self.look_for_equivocation(header, justification);
            }
            if outcome.is_none() {
                add_asker(&mut self.find_or_add(header).pending.ack_askers, from);
                self.suspect_split(stamp);
            }
            return Ok(());
        }

        let (justified, justification) = match votes {
            Votes::Signed(votes) => {
                let justified = votes.verify(header, &mut self.verifier);
                (justified.map_err(|_| self.reject_evidence(from))?, Some(Box::new(votes)))
            }
            Votes::Relayed(votes) => match votes.justifies(header, &self.mac_keys) {
                Ok(justified) => (justified, None),
                Err(signers) => {
                    self.complain(from, header, signers);
                    return Ok(());
                }
            },
        };
        let from_author = from.party() == Party::Member(header.author());
        if justified.decision() == Decision::Abort && !from_author && !self.is_past_grace(header) {
            self.events.note(Event::AbortWithinGrace);
            return Err(Refusal::WithinGrace);
        }
        if is_unknown
            && justified.decision() == Decision::Abort
            && !self.budgets.charge_unknown(from.party(), self.now)
        {
            return Err(Refusal::Throttled);
        }
        let pending = &mut self.find_or_add(header).pending;
        if pending.justified.is_none() {
            (pending.justified, pending.justification) = (Some(justified), justification);
        }
        add_asker(&mut pending.ack_askers, from);
        self.due.insert(stamp);
        Ok(())
    }

    /// Acks the justified decision that we were shown, if it is our first. The clock has reached it.
    pub(crate) fn ack_if_justified(&mut self, header: &Header) {
        let transaction = self.find_or_add(header);
        if let (None, Some(justified)) = (transaction.stance, transaction.pending.justified) {
            let decision = justified.decision();
            self.take_stance(
                header,
                Stance { view: 0, entered_with: decision, acked: Some(decision) },
            );
        }
        self.advance_fallback(header);
    }

    /// Records a new stance, and tells everyone who is waiting to hear of it.
    pub(crate) fn take_stance(&mut self, header: &Header, stance: Stance) {
        self.record(header, Fact::Stance(stance));
        if let Some(ack) = stance.ack(header.stamp()) {
            for asker in std::mem::take(&mut self.find_or_add(header).pending.ack_askers) {
                self.send_statement(asker, header, Some(ack));
            }
        }
        self.announce_stance(header.stamp());
    }

    /// Whether evidence about this transaction would be worth checking. While we are not listening,
    /// catching up brings the news more cheaply, except about what we already hold.
    pub(crate) fn wants_outcome(&self, header: &Header) -> bool {
        self.may_learn_of(header)
            && match self.transactions.get(&header.stamp()) {
                Some(known) => known.outcome.is_none(),
                None => self.is_listening(),
            }
    }

    pub(crate) fn on_decide(&mut self, from: Address, header: &Header, evidence: &Evidence) {
        if !self.wants_outcome(header) {
            return;
        }
        match evidence.verify(header, &mut self.verifier) {
            Ok(outcome) => self.hear_outcome(from, header, outcome),
            Err(_) => _ = self.reject_evidence(from),
        }
    }

    /// Evidence that proves nothing is as dear as a forgery, even if each signature in it is good.
    fn reject_evidence(&mut self, from: Address) -> Refusal {
        self.budgets.charge_forgeries(from.party(), self.now, 1);
        Refusal::Invalid
    }

    pub(crate) fn on_decide_relayed(
        &mut self,
        from: Address,
        header: &Header,
        evidence: &Relayed,
        part: Option<Arc<Part>>,
    ) {
        if !self.wants_outcome(header) {
            return;
        }
        let outcome = match evidence.decides(header, &self.mac_keys) {
            Ok(outcome) => outcome,
            Err(signers) => return self.complain(from, header, signers),
        };
        // Whoever sent it, it is not voted on as a part: the outcome settles our vote.
        if let Some(part) = part
            && outcome.decision() == Decision::Commit
            && header.names(self.me.shard, &part)
        {
            self.events.note(Event::PartDelivered);
            self.keep_part(header, part);
        }
        self.hear_outcome(from, header, outcome);
    }

    fn hear_outcome(&mut self, from: Address, header: &Header, outcome: Final) {
        // Another shard shows any number of made-up transactions aborted, at no cost here. One that
        // can no longer be prepared here is not worth remembering, and any other is paid for.
        if outcome.decision() == Decision::Abort
            && self.find(header.stamp()).is_none()
            && (self.epoch_of(header.stamp()) <= self.standing().closed
                || !self.budgets.charge_unknown(from.party(), self.now))
        {
            return;
        }
        if from.party() == Party::Member(header.author()) {
            self.keep_pace(header.stamp());
        }
        self.learn(header, outcome.decision());
    }

    fn complain(&mut self, to: Address, header: &Header, signers: Garbled) {
        self.events.note(Event::MacsGarbled);
        self.effects.reply(to, Reply::Garbled { id: header.id(), signers });
    }

    /// Takes in a final decision, which the caller has made sure of.
    pub(crate) fn learn(&mut self, header: &Header, decision: Decision) {
        let stamp = header.stamp();
        if !self.may_learn_of(header) || self.find_or_add(header).outcome.is_some() {
            return;
        }
        self.account_for_delay(stamp);
        self.refund(stamp);
        self.stop_chasing(stamp);
        if let Some(part) = self.fetches.remove(&stamp).and_then(|fetch| fetch.part) {
            self.keep_part(header, part);
        }
        self.record(header, Fact::Outcome(decision));

        let transaction = self.find_or_add(header);
        let (outcome, lacks_part) =
            (transaction.outcome_statement(), transaction.lacks_committed_part());
        let Pending { vote_askers, ack_askers, justified, .. } =
            std::mem::take(&mut transaction.pending);
        // A request that came in this tick is still owed its vote or its ack.
        transaction.pending.vote_askers = vote_askers.clone();
        if transaction.stance.is_none() {
            transaction.pending.justified = justified;
            transaction.pending.ack_askers = ack_askers.clone();
        }
        if !vote_askers.is_empty() {
            self.due.insert(stamp);
        }
        for asker in vote_askers.into_iter().chain(ack_askers) {
            self.send_statement(asker, header, outcome);
        }
        if lacks_part {
            self.fetch(stamp);
        }
    }

    /// Takes the part, which matches the header, of a transaction that we know to be committed.
    pub(crate) fn take_committed_part(&mut self, header: &Header, part: Arc<Part>) {
        self.keep_part(header, part);
        self.record(header, Fact::Outcome(Decision::Commit));
        self.fetches.remove(&header.stamp());
        if !self.find_or_add(header).pending.vote_askers.is_empty() {
            self.due.insert(header.stamp());
        }
    }
}
