//! One touched shard: what its replicas have said, and how long they took.

use std::sync::Arc;

use ledgerline_protocol::quorum::{BLOCKING, OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{
    Ack, Decision, Header, Part, Party, Reasons, Refusal, ReplicaId, Reply, Request, ShardId,
    ShardProof, Signed, Statement, Timestamp, Verdict, Verifier,
};

use super::tally::{ShardTally, Signing};
use crate::context::Context;

/// What a replica has said without signing it.
#[derive(Default)]
pub(super) struct Heard {
    pub has_replied: bool,
    pub acked_at: Option<Timestamp>,
    /// The latest that it gave, which are its own and its peers'.
    pub reasons: Reasons,
    /// Its latest refusal before it acked.
    pub refusal: Option<Refusal>,
    /// Since the last retry, it has said that it is not serving.
    pub is_not_ready: bool,
    /// It has the part, and was waiting for another transaction.
    pub is_blocked: bool,
    /// It has said that it lacks the part.
    pub has_lacked: bool,
    /// It gets the part again if it says that it lacks it.
    pub is_offered_part: bool,
    /// It held the part when it acked, whatever it had refused before.
    pub is_holding: bool,
}

pub(super) struct Participant {
    pub tally: ShardTally,
    /// Only the author has it.
    pub part: Option<Arc<Part>>,
    pub seats: [Heard; REPLICAS],
    pub is_withdrawn: bool,
    /// Until when better acks are waited for, once there is a verdict of the second best kind.
    patient_until: Option<Timestamp>,
}

impl Participant {
    pub fn new(shard: ShardId, header: &Header, part: Option<Arc<Part>>) -> Participant {
        let tally = ShardTally::new(shard, header.clone());
        Participant {
            tally,
            part,
            seats: Default::default(),
            is_withdrawn: false,
            patient_until: None,
        }
    }

    pub fn shard(&self) -> ShardId {
        self.tally.shard
    }

    /// Whether it is the `only` shard, or there is no such limit.
    pub fn is_among(&self, only: Option<ShardId>) -> bool {
        only.is_none_or(|only| only == self.shard())
    }

    pub fn count(&self, is_so: impl Fn(&Heard) -> bool) -> usize {
        self.seats.iter().filter(|heard| is_so(heard)).count()
    }

    /// Whether an honest replica has said that it could not vote at once.
    fn is_obstructed(&self) -> bool {
        self.count(|heard| heard.is_blocked || heard.has_lacked || heard.refusal.is_some()) >= VOUCH
    }

    /// Whether replicas have refused the part for its author's quota, and the rest seem to be no quorum.
    pub fn is_turned_away(&self, context: &Context) -> bool {
        let throttles =
            |heard: &Heard| heard.refusal == Some(Refusal::Throttled) && !heard.is_blocked;
        let seats = self.shard().replicas().zip(&self.seats);
        let out = seats.filter(|(replica, heard)| {
            heard.acked_at.is_none() && (throttles(heard) || !context.health.is_prompt(*replica))
        });
        self.count(throttles) > 0 && out.count() >= BLOCKING
    }

    /// From all that have not acked, since one that holds the part back does not always say so.
    pub fn withdraw(&mut self, header: &Header, context: &mut Context) {
        self.is_withdrawn = true;
        for replica in self.shard().replicas().filter(|it| !self.tally.has_acked(it.seat)) {
            context.send(replica, Request::Withdraw { header: header.clone() });
        }
    }

    /// The time of an ack since the task `started` is learned from.
    pub fn receive(
        &mut self,
        (header, started): (&Header, Option<Timestamp>),
        from: ReplicaId,
        reply: Reply,
        context: &mut Context,
    ) {
        let heard = &mut self.seats[from.seat.index()];
        heard.has_replied = true;
        heard.has_lacked |= matches!(reply, Reply::Lacks { .. });
        match reply {
            Reply::Ack(ack) => self.hear_ack((header, started), from, *ack, context),
            Reply::Outcome(signed) => self.hear_outcome(header, from, *signed, context),
            Reply::Verdict { stamp, verdict, reasons } if stamp == header.stamp() => {
                heard.reasons = reasons;
                self.tally.offer_verdict(from.seat, verdict);
            }
            Reply::Sealed { receipt, .. } => {
                self.tally.offer_receipt(from.seat, receipt, context.verifier);
            }
            Reply::Blocked { .. } => heard.is_blocked = true,
            Reply::Lacks { .. } if std::mem::take(&mut heard.is_offered_part) => {
                let part = self.part.clone().expect("only its author offers it");
                context.send(from, Request::Prepare { header: header.clone(), part });
            }
            Reply::Refused { refusal, .. } => {
                heard.is_not_ready |= refusal == Refusal::NotReady;
                if heard.acked_at.is_none() {
                    heard.refusal = Some(refusal);
                }
            }
            _ => {}
        }
    }

    fn hear_ack(
        &mut self,
        (header, started): (&Header, Option<Timestamp>),
        from: ReplicaId,
        Ack { signed: Signed { statement, signature }, macs, reasons, is_held }: Ack,
        context: &mut Context,
    ) {
        let Statement::Ack { stamp, round } = statement else { return };
        if stamp != header.stamp() || signature.seat != from.seat {
            return;
        }
        let macs_due = (header.shards().len() - 1) * REPLICAS;
        let is_suspect = context.verifier.distrusts(Party::Replica(from))
            || macs.0.len() != macs_due
            || macs_due > 0 && context.health.garbles(from, context.now);
        self.tally.add_ack(Signing { word: (round, macs), signature, is_suspect });

        let heard = &mut self.seats[from.seat.index()];
        let is_first = heard.acked_at.is_none();
        heard.acked_at.get_or_insert(context.now);
        heard.reasons = reasons;
        heard.is_holding = is_held;
        let is_fourth = is_first && self.count(|heard| heard.acked_at.is_some()) == OVERLAP;
        if let Some(started) = started.filter(|_| is_fourth && !self.is_obstructed()) {
            context.health.verdict_took(from.shard, context.now.since(started));
        }
    }

    fn hear_outcome(
        &mut self,
        header: &Header,
        from: ReplicaId,
        Signed { statement, signature }: Signed,
        context: &mut Context,
    ) {
        let Statement::Outcome { stamp, decision } = statement else { return };
        let is_its_own = signature.seat == from.seat && signature.viewpoint().is_some();
        let is_suspect = context.verifier.distrusts(Party::Replica(from));
        let outcome = Signing { word: decision, signature, is_suspect };
        if stamp == header.stamp()
            && is_its_own
            && let Some(contradiction) = self.tally.add_outcome(outcome)
            && context.health.may_accuse(from, context.now)
            && contradiction.verify(context.verifier).is_ok()
        {
            for peer in from.peers() {
                context.send(peer, Request::Accuse(Box::new(contradiction.clone())));
            }
        }
    }

    /// Whether another ack is likely to be here soon.
    pub fn expects_an_ack(&self, context: &Context) -> bool {
        let mut seats = self.shard().replicas().zip(&self.seats);
        seats.any(|(replica, heard)| heard.acked_at.is_none() && context.health.is_prompt(replica))
    }

    /// Looks for the verdict, and makes do with a worse one once a better is overdue.
    pub fn review(&mut self, context: &Context) {
        if self.patient_until.is_some_and(|until| context.now >= until) {
            self.tally.relent();
        }
        if !self.tally.review(context.verifier) {
            return;
        }
        if self.expects_an_ack(context) {
            self.patient_until.get_or_insert(context.now + context.health.patience(self.shard()));
        } else {
            self.tally.relent();
            self.tally.review(context.verifier);
        }
    }

    pub fn next_wake(&self) -> Timestamp {
        self.patient_until.filter(|_| !self.tally.is_lenient()).unwrap_or(Timestamp::NEVER)
    }

    /// Gives every replica a fresh hearing.
    pub fn forgive(&mut self) {
        self.tally.forgive();
        self.seats.iter_mut().for_each(|heard| heard.is_not_ready = false);
    }

    fn seems_to_say_yes(&self) -> bool {
        self.tally.seeming_verdict() == Some(Decision::Commit)
    }

    /// Whether it seems to have given a share of the proof of a commit.
    pub fn can_prove(&self) -> bool {
        self.tally.receipt().is_some()
            || self.seems_to_say_yes()
            || self.tally.quorum_of_commits().is_some()
    }

    /// Queues the signatures that [`share_of_proof`](Self::share_of_proof) will check.
    pub fn expect_share(&self, verifier: &mut Verifier) {
        if self.tally.receipt().is_some() {
            return;
        }
        if self.seems_to_say_yes() {
            self.tally.expect_verdict(verifier);
        } else if let Some(quorum) = self.tally.quorum_of_commits() {
            self.tally.expect_commits(quorum, verifier);
        }
    }

    pub fn share_of_proof(&mut self, verifier: &mut Verifier) -> Option<ShardProof> {
        if let Some((_, receipt)) = self.tally.receipt() {
            Some(ShardProof::Receipt(Box::new(receipt.clone())))
        } else if self.seems_to_say_yes() {
            self.tally.verify_verdict(verifier);
            self.tally.verdict().map(|it| ShardProof::Verdict(Verdict::clone(it)))
        } else {
            let quorum = self.tally.quorum_of_commits()?;
            self.tally.verify_commits(quorum, verifier).map(ShardProof::Outcomes)
        }
    }
}
