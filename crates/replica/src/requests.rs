//! The front door: the guards that every request passes before it can leave any state.

use ledgerline_protocol::{
    Address, Header, Party, Phase, Refusal, Reply, Request, Statement, Subject,
};

use crate::deciding::Votes;
use crate::replica::Stage;
use crate::transaction::Vote;
use crate::{Replica, Store};

/// What answering for its health costs a replica, in bytes of reading.
const HEALTH_WORK_BYTES: usize = 64 << 10;

impl<S: Store> Replica<S> {
    pub(crate) fn on_request(&mut self, from: Address, request: Request) {
        let about = |header: &Header| Subject::Transaction(header.id());
        let (subject, result) = match request {
            Request::Read { tag, query, full } => {
                (Subject::Tag(tag), self.on_read(from, tag, query, full))
            }
            Request::Prepare { header, part } => {
                let prepare = |replica: &mut Self| replica.on_prepare(from, &header, part);
                (about(&header), self.guarded(from, &header, prepare))
            }
            Request::Inquire { header } => {
                let inquire = |replica: &mut Self| replica.on_inquire(from, &header);
                (about(&header), self.guarded(from, &header, inquire))
            }
            Request::Log { header, justification } => {
                let log = |replica: &mut Self| {
                    replica.on_log(from, &header, Votes::Signed(justification))
                };
                (about(&header), self.guarded(from, &header, log))
            }
            Request::LogRelayed { header, votes } => {
                let log = |replica: &mut Self| replica.on_log(from, &header, Votes::Relayed(votes));
                (about(&header), self.guarded(from, &header, log))
            }
            Request::FindHeader { tag, stamp } => {
                (Subject::Tag(tag), self.on_find_header(from, tag, stamp))
            }
            Request::NewestSeal { tag } => {
                let seal = self.ledger.mark.seal.clone().map(Box::new);
                return self.effects.reply(from, Reply::NewestSeal { tag, seal });
            }
            Request::Audit { tag, query } => (Subject::Tag(tag), self.on_audit(from, tag, query)),
            Request::Health { tag } => (Subject::Tag(tag), self.on_health(from, tag)),
            Request::Decide { header, evidence } => {
                self.hear_announcement(from, &header);
                return self.on_decide(from, &header, &evidence);
            }
            Request::DecideRelayed { header, evidence, part } => {
                self.hear_announcement(from, &header);
                return self.on_decide_relayed(from, &header, &evidence, part);
            }
            Request::Withdraw { header } => return self.on_withdraw(from, &header),
            Request::Amendment { version } => return self.on_want_amendment(from, version),
            Request::Accuse(contradiction) => return self.keep_contradiction(*contradiction),
        };
        if let Err(refusal) = result {
            self.effects.reply(from, Reply::Refused { subject, refusal });
        }
    }

    /// Queues the signatures that a request will need checked, so that one batch covers the tick.
    pub(crate) fn expect_signatures(&mut self, sender: Party, request: &Request) {
        let known = |header: &Header| self.transactions.get(&header.stamp());
        let (header, certificates) = match request {
            Request::Log { header, justification }
                if self.may_hear_of(header)
                    && known(header).is_none_or(|it| it.stance.is_none()) =>
            {
                (header, justification.certificates(header))
            }
            Request::Decide { header, evidence } if self.wants_outcome(header) => {
                (header, evidence.certificates(header))
            }
            _ => return,
        };
        for (shard, certificate) in certificates {
            for signature in certificate.signatures() {
                if !self.verifier.knows(shard, header.ts(), signature)
                    && self.budgets.charge_batching(sender, self.now)
                {
                    self.verifier.expect(sender, shard, header.ts(), signature);
                }
            }
        }
    }

    /// Whether a header is well-formed and concerns this shard.
    pub(crate) fn is_ours(&self, header: &Header) -> bool {
        header.check(&self.charter).is_ok() && header.touches(self.me.shard)
    }

    /// Whether we may vote on, or ack, this transaction, now or when its time comes.
    pub(crate) fn may_speak_on(&self, header: &Header) -> bool {
        self.phase() == Phase::Serving && self.may_hear_of(header)
    }

    /// The same, but perhaps not until our lease is renewed.
    fn may_hear_of(&self, header: &Header) -> bool {
        self.is_ours(header)
            && self.is_listening()
            && self.epoch_of(header.stamp()) > self.standing().sealed
            && !self.is_silenced(header.ts())
            && self.amending.speaks_for(header.ts())
    }

    /// Whether we can still take in news of this transaction.
    pub(crate) fn may_learn_of(&self, header: &Header) -> bool {
        let done_through = self.applying.as_ref().map_or(self.ledger.applied(), |it| it.epoch());
        self.is_ours(header)
            && !matches!(self.stage, Stage::Starting(_))
            && self.epoch_of(header.stamp()) > done_through
    }

    /// Runs the `handler` of a request about a transaction, unless the seal has the answer.
    fn guarded(
        &mut self,
        from: Address,
        header: &Header,
        handler: impl FnOnce(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        if header.charter() > self.charter.version() {
            Err(Refusal::NotReady)
        } else if !self.is_ours(header) {
            Err(Refusal::Invalid)
        } else if self.epoch_of(header.stamp()) <= self.standing().sealed {
            self.answer_from_seal(from, header)
        } else if !self.may_hear_of(header) {
            Err(Refusal::NotReady)
        } else if header.ts() > self.clock + self.charter.timing().horizon() {
            Err(Refusal::TooFarAhead)
        } else {
            handler(self)
        }
    }

    /// Refuses a party that has asked for too much reading lately.
    pub(crate) fn require_work_budget(&self, from: Address) -> Result<(), Refusal> {
        self.budgets
            .may_ask_for_work(from.party(), self.now)
            .then_some(())
            .ok_or(Refusal::Throttled)
    }

    fn on_health(&mut self, from: Address, tag: u64) -> Result<(), Refusal> {
        self.require_work_budget(from)?;
        self.budgets.spend_work(from.party(), self.now, HEALTH_WORK_BYTES);
        self.effects.reply(from, Reply::Health { tag, health: Box::new(self.health()) });
        Ok(())
    }

    pub(crate) fn send_vote(&mut self, to: Address, header: &Header, vote: Vote) {
        let (decision, reason) = vote.into_parts();
        let statement = Statement::Vote { stamp: header.stamp(), decision };
        let macs = self.mac_keys.macs(header, &statement);
        self.effects.reply_signed(to, statement, reason, macs);
    }

    /// Sends an ack or an outcome, if there is one.
    pub(crate) fn send_statement(
        &mut self,
        to: Address,
        header: &Header,
        statement: Option<Statement>,
    ) {
        let Some(statement) = statement else { return };
        let is_ack = matches!(statement, Statement::Ack { .. });
        let macs = if is_ack { self.mac_keys.macs(header, &statement) } else { Vec::new() };
        self.effects.reply_signed(to, statement, None, macs);
    }
}
