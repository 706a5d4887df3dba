//! Taking one transaction to its outcome and its proof: send the parts, collect each shard's verdict,
//! announce, prove. The author and a finisher differ only in that the author has the parts to send,
//! and may withdraw them.

mod announcements;
mod asking;
mod deciding;
mod participant;
mod reasons;
mod tally;

use std::sync::Arc;

use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Decision, Header, Part, Proof, Refusal, ReplicaId, Reply, ShardId, Timestamp, Timing, Verified,
};

pub(crate) use self::announcements::Announcements;
use self::asking::THOROUGH_RETRY;
use self::deciding::Ground;
use self::participant::Participant;
use crate::context::{Context, NOT_READY_FOR};
use crate::done::{Done, Idle};

/// How far to take a transaction that turns out to have committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    Outcome,
    Proof,
    /// A proof made of every touched shard's receipt, which takes until they have all sealed.
    Receipts,
}

pub(crate) struct Coordinator {
    header: Header,
    /// The header's timestamp, by our clock.
    due: Timestamp,
    goal: Goal,
    /// The one shard that it asks, if it leaves the rest to that shard's finishers.
    only: Option<ShardId>,
    is_author: bool,
    grace_ends: Timestamp,
    participants: Vec<Participant>,
    /// When the replicas could first have acted on it.
    started: Option<Timestamp>,
    deadline: Timestamp,
    retries: u32,
    retry_at: Timestamp,
    /// Its signatures are verified.
    outcome: Option<Ground>,
    /// Until when the acks that would settle the reason for an abort are waited for.
    reasons_due: Timestamp,
}

impl Coordinator {
    /// The header must have passed [`Header::check_form`]. A finisher has no `parts`.
    pub fn new(
        header: Header,
        due: Timestamp,
        parts: Vec<Arc<Part>>,
        goal: Goal,
        only: Option<ShardId>,
        deadline: Timestamp,
        timing: &Timing,
    ) -> Coordinator {
        let is_author = !parts.is_empty();
        let mut parts = parts.into_iter();
        let participant = |shard| Participant::new(shard, &header, parts.next());
        Coordinator {
            goal,
            only,
            is_author,
            due,
            grace_ends: due + timing.grace(),
            participants: header.shards().map(participant).collect(),
            started: None,
            deadline,
            retries: 0,
            retry_at: Timestamp::NEVER,
            outcome: None,
            reasons_due: Timestamp::NEVER,
            header,
        }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The shards that have no work to do for it.
    pub fn idle(&self) -> impl Iterator<Item = (ShardId, Idle)> {
        self.participants.iter().filter_map(|it| {
            if it.count(|heard| heard.is_blocked && heard.acked_at.is_none()) >= VOUCH {
                return Some((it.shard(), Idle::WaitsForKey));
            }
            let has_answered =
                self.retries >= THOROUGH_RETRY && it.tally.seeming_verdict().is_some();
            has_answered.then_some((it.shard(), Idle::Answered))
        })
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply, context: &mut Context) {
        let Some(participant) = self.participants.iter_mut().find(|it| it.shard() == from.shard)
        else {
            return;
        };
        let refusal = if let Reply::Refused { refusal, .. } = reply { Some(refusal) } else { None };
        participant.receive((&self.header, self.started), from, reply, context);
        if refusal == Some(Refusal::NotReady) && participant.count(|it| it.is_not_ready) >= VOUCH {
            self.retry_at = self.retry_at.min(context.now + NOT_READY_FOR);
        }
        if refusal.is_some() {
            self.retry_when_grace_ends(context.now);
        }
    }

    /// Queues the signatures that [`advance`](Self::advance) is about to need.
    pub fn expect(&mut self, context: &mut Context) {
        if let Some(ground) = self.seeming_ground(context) {
            self.expect_for(ground, context.verifier);
        }
    }

    pub fn advance(
        &mut self,
        announcements: &mut Announcements,
        context: &mut Context,
    ) -> Option<Done> {
        if self.started.is_none() {
            self.start(context);
        }
        if self.is_of_known_charter(context) {
            self.participants.iter_mut().for_each(|it| it.tally.check_receipts(context.verifier));
        }
        if context.now >= self.retry_at {
            self.participants.iter_mut().for_each(Participant::forgive);
        }
        let is_news = self.decide(announcements, context);
        let done = match self.outcome.map(Ground::decision) {
            Some(Decision::Abort) => return self.aborted(context),
            Some(Decision::Commit) if self.goal == Goal::Outcome => Some(self.committed(None)),
            Some(Decision::Commit) => self.prove(context).map(|proof| self.report(proof, context)),
            None => None,
        };
        self.withdraw_if_turned_away(context);
        if done.is_none() && is_news {
            self.retries = 0;
            self.ask_for_proof(context);
            self.retry_later(context);
        } else if done.is_none() && context.now >= self.retry_at {
            self.retry(context);
        }
        done
    }

    /// Until it is, we cannot tell whose word counts. Those who answer tell us of the charter too.
    fn is_of_known_charter(&self, context: &Context) -> bool {
        self.header.charter() <= context.verifier.charter().version()
    }

    /// When to call [`advance`](Self::advance) even if nothing arrives.
    pub fn next_wake(&self) -> Timestamp {
        let patience = self.participants.iter().map(Participant::next_wake);
        patience.fold(self.retry_at.min(self.reasons_due), Timestamp::min)
    }

    /// Whether `participant` seems to have given what the goal needs from it.
    fn can_prove(&self, participant: &Participant) -> bool {
        participant.tally.receipt().is_some() || self.goal == Goal::Proof && participant.can_prove()
    }

    /// Each pass ends with the proof or discards a seat's signatures, so this ends.
    fn prove(&mut self, context: &mut Context) -> Option<Proof> {
        while self.participants.iter().all(|it| self.can_prove(it)) {
            self.participants.iter().for_each(|it| it.expect_share(context.verifier));
            context.verifier.verify_expected();
            // Every shard is tried, so that all their liars are found out at once.
            let shares = self.participants.iter_mut().map(|it| it.share_of_proof(context.verifier));
            if let Some(shares) = Vec::from_iter(shares).into_iter().collect() {
                return Some(Proof::new(self.header.clone(), shares));
            }
            self.review(context);
        }
        None
    }

    /// The proof is checked as a stranger would check it. Made of verified pieces, it can fail only
    /// if shards contradict each other, which takes more faults than are tolerated.
    fn report(&self, proof: Proof, context: &mut Context) -> Done {
        for Participant { tally, .. } in self.participants.iter().filter(|_| self.is_author) {
            let unheard = tally.shard.replicas().filter(|it| !tally.has_acked(it.seat));
            unheard.for_each(|replica| context.health.did_without(replica, context.now));
        }
        match proof.verify(context.verifier) {
            Ok(proof) => self.committed(Some(proof)),
            Err(_) => Done::Unknown { header: self.header.clone() },
        }
    }

    fn committed(&self, proof: Option<Verified<Proof>>) -> Done {
        let is_of_round_0 = |it: &Participant| it.tally.verdict().is_some_and(|it| it.round == 0);
        let fast = self.participants.iter().all(is_of_round_0);
        Done::Committed { proof, fast }
    }

    /// The liar's ack may be among the first four, so a reason that takes a quorum needs a fifth.
    fn aborted(&mut self, context: &Context) -> Option<Done> {
        let mut unsettled = self.participants.iter().filter(|it| it.has_unsettled_reason());
        if let Some(participant) = unsettled.find(|it| it.expects_an_ack(context)) {
            let due = context.now + context.health.patience(participant.shard());
            self.reasons_due = self.reasons_due.min(due).min(self.deadline);
            self.retry_at = Timestamp::NEVER;
            if context.now < self.reasons_due {
                return None;
            }
        }
        Some(reasons::aborted(&self.participants))
    }
}
