//! What to ask of whom, at first and whenever the answers are overdue.

use ledgerline_protocol::{Header, ReplicaId, Request, Timestamp};

use super::Coordinator;
use super::participant::Participant;
use crate::context::Context;

/// A larger part is not sent again at a replica's word, which may be a lie. One that has lost it fetches it
/// from its peers, or votes no after the grace.
const RESENT_PART_BYTES: usize = 64 << 10;

/// From this retry on, even shards that have given their verdicts are asked again: they may since have
/// learnt the outcome from someone else, or sealed it.
pub(super) const THOROUGH_RETRY: u32 = 2;

impl Coordinator {
    pub(super) fn start(&mut self, context: &mut Context) {
        self.started = Some(context.now.max(self.due));
        for participant in self.participants.iter().filter(|it| it.is_among(self.only)) {
            for replica in participant.shard().replicas() {
                let header = self.header.clone();
                match participant.part.clone() {
                    Some(part) => context.send(replica, Request::Prepare { header, part }),
                    None => context.send(replica, Request::Inquire { header }),
                }
            }
        }
        self.retry_later(context);
    }

    pub(super) fn retry_later(&mut self, context: &Context) {
        let waits =
            self.header.shards().map(|shard| context.health.retry_after(shard, self.retries));
        self.retry_at = context.now.max(self.due) + waits.max().unwrap_or_default();
        if self.participants.iter().any(|it| it.count(|heard| heard.refusal.is_some()) > 0) {
            self.retry_when_grace_ends(context.now);
        }
        if context.now < self.withdraws_at() {
            self.retry_at = self.retry_at.min(self.withdraws_at());
        }
    }

    /// An author waits its turn for half of its time, which leaves the rest to reach the abort.
    fn withdraws_at(&self) -> Timestamp {
        let started = self.started.filter(|_| self.is_author);
        started.map_or(Timestamp::NEVER, |started| started + self.deadline.since(started) / 2)
    }

    /// A refusal leaves no state, so a replica that has refused the part votes only once it is asked to.
    pub(super) fn retry_when_grace_ends(&mut self, now: Timestamp) {
        if now < self.grace_ends {
            self.retry_at = self.retry_at.min(self.grace_ends);
        }
    }

    pub(super) fn retry(&mut self, context: &mut Context) {
        self.retries = self.retries.saturating_add(1);
        if self.outcome.is_none() && context.now >= self.withdraws_at() {
            self.withdraw(context);
        }
        self.ask_again(context);
        self.retry_later(context);
    }

    fn ask_again(&mut self, context: &mut Context) {
        let Some(ground) = self.outcome else {
            let is_asked = |it: &&mut Participant| {
                it.is_among(self.only) && (self.retries >= THOROUGH_RETRY || lacks_verdict(it))
            };
            let asked = self.participants.iter_mut().filter(is_asked);
            return asked
                .for_each(|it| ask_for_verdict(&self.header, self.grace_ends, it, context));
        };
        // One that has no verdict to show can sign the outcome, once it has heard of it.
        for replica in self.unproven() {
            let (header, evidence) = (self.header.clone(), self.evidence(ground, None));
            context.send(replica, Request::Decide { header, evidence });
        }
        self.ask_for_proof(context);
    }

    fn withdraw(&mut self, context: &mut Context) {
        let open = self.participants.iter_mut().filter(|it| lacks_verdict(it));
        open.for_each(|participant| participant.withdraw(&self.header, context));
    }

    /// After its grace a refused part is not offered again. Replicas would give it up only after a wait, which
    /// an overload stretches to seconds, while it held its keys and its quota everywhere else.
    pub(super) fn withdraw_if_turned_away(&mut self, context: &mut Context) {
        if !self.is_author || self.outcome.is_some() || context.now < self.grace_ends {
            return;
        }
        for it in self.participants.iter_mut().filter(|it| !it.is_withdrawn && lacks_verdict(it)) {
            if it.is_turned_away(context) {
                it.withdraw(&self.header, context);
                self.retry_at = context.now;
            }
        }
    }

    /// Each replica answers with its ack or the verdict, the outcome, or a receipt.
    pub(super) fn ask_for_proof(&self, context: &mut Context) {
        for replica in self.unproven() {
            context.send(replica, Request::Inquire { header: self.header.clone() });
        }
    }

    fn unproven(&self) -> impl Iterator<Item = ReplicaId> {
        let participants = self.participants.iter().filter(|it| !self.can_prove(it));
        participants.flat_map(|participant| participant.shard().replicas())
    }
}

/// An inquiry brings the verdict, or the acks of a later round. An overdue part is most likely in a queue, ours
/// or the replica's, which copies would keep long. So a replica gets it again only if it refused it, or lacks it.
fn ask_for_verdict(
    header: &Header,
    grace_ends: Timestamp,
    participant: &mut Participant,
    context: &mut Context,
) {
    let is_open = lacks_verdict(participant);
    for (replica, heard) in participant.shard().replicas().zip(&mut participant.seats) {
        let may_lack_part = is_open && heard.acked_at.is_none() && !heard.is_blocked;
        let part = participant.part.clone().filter(|part| match heard.refusal {
            _ if !may_lack_part => false,
            Some(_) => context.now < grace_ends,
            None => part.bytes() <= RESENT_PART_BYTES,
        });
        heard.is_offered_part = part.is_some() && heard.refusal.is_none();
        // Nothing shows that the way there is clear, and an inquiry starts the timer that gives the part up.
        let is_on_its_way = heard.is_offered_part
            && context.now < grace_ends
            && !context.health.is_busy(replica, context.now);
        let header = header.clone();
        match part.filter(|_| !heard.is_offered_part) {
            Some(part) => context.send(replica, Request::Prepare { header, part }),
            None if is_on_its_way => {}
            None => context.send(replica, Request::Inquire { header }),
        }
        if may_lack_part {
            context.health.missed(replica, context.now);
        }
    }
}

fn lacks_verdict(participant: &Participant) -> bool {
    participant.tally.seeming_verdict().is_none()
}
