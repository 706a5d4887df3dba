//! What to ask of whom, at first and whenever the answers are overdue.

use std::time::Duration;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{ReplicaId, Request, Timestamp};

use super::{Coordinator, Participant};
use crate::context::Context;

/// A larger part that has met with silence is more likely on its way than lost, so it is not sent
/// again. If it was lost, the inquiry that goes in its place draws an abort vote after the grace.
const RESENT_PART_BYTES: usize = 64 << 10;

/// From this retry on, even replicas that have answered are asked again: they may since have learnt
/// the outcome from someone else, or sealed it.
const THOROUGH_RETRY: u32 = 2;

/// Keeps a request that is meant for just after the grace from arriving just before.
const GRACE_MARGIN: Duration = Duration::from_millis(2);

impl Coordinator {
    /// When the replicas could first have acted on it.
    pub fn asked_at(&self) -> Option<Timestamp> {
        self.started
    }

    /// The replicas that have yet to say anything about it.
    pub fn silent(&self) -> Vec<ReplicaId> {
        let seats = self.header.replicas().zip(self.participants.iter().flat_map(|it| &it.seats));
        seats.filter(|(_, heard)| !heard.has_replied).map(|(replica, _)| replica).collect()
    }

    pub(super) fn start(&mut self, context: &mut Context) {
        self.started = Some(context.now.max(self.due));
        for participant in &self.participants {
            for replica in participant.tally.shard.replicas() {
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
            self.header.shards().map(|shard| context.scores.retry_after(shard, self.retries));
        self.retry_at = context.now.max(self.due) + waits.max().unwrap_or_default();
        let refused = |participant: &Participant| {
            participant.seats.iter().any(|heard| heard.refusal.is_some())
        };
        if !self.is_author || self.participants.iter().any(refused) {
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

    /// That is when a replica without the part can be made to vote. One whose clock is behind ours
    /// ignores that request, so an author repeats it soon, or it would seem to have stalled.
    pub(super) fn retry_when_grace_ends(&mut self, now: Timestamp) {
        let by_our_clock = self.grace_ends + GRACE_MARGIN;
        if now < by_our_clock {
            self.retry_at = self.retry_at.min(by_our_clock);
        } else if self.is_author && now < by_our_clock + self.skew {
            self.retry_at = self.retry_at.min(by_our_clock + self.skew);
        }
    }

    pub(super) fn retry(&mut self, context: &mut Context) {
        self.retries = self.retries.saturating_add(1);
        if self.outcome.is_none() && context.now >= self.withdraws_at() {
            // The first is no repeat. A shard may seem behind only for holding the part back in silence.
            match std::mem::replace(&mut self.has_withdrawn, true) {
                false => self.withdraw(context),
                true => context.repeat(|context| self.withdraw(context)),
            }
        }
        context.repeat(|context| self.ask_again(context));
        self.retry_later(context);
    }

    fn ask_again(&self, context: &mut Context) {
        if let Some((_, evidence)) = &self.outcome {
            // A replica that has not voted must hear the outcome first, or it would vote abort.
            for replica in self.unproven() {
                let (header, evidence) = (self.header.clone(), evidence.clone());
                context.send(replica, Request::Decide { header, evidence });
            }
            self.ask_for_proof(context);
        } else {
            self.still_asked().for_each(|participant| self.ask_for_votes(participant, context));
            self.ask_for_confirmations(context);
        }
    }

    fn still_asked(&self) -> impl Iterator<Item = &Participant> {
        let thorough = self.retries >= THOROUGH_RETRY;
        self.participants.iter().filter(move |it| thorough || it.tally.poll().commits() < OVERLAP)
    }

    /// From all that have not voted, since one that holds the part back for a full window does not say so.
    fn withdraw(&self, context: &mut Context) {
        for Participant { tally, .. } in self.still_asked() {
            for replica in tally.shard.replicas().filter(|it| tally.lacks_vote(it.seat)) {
                context.send(replica, Request::Withdraw { header: self.header.clone() });
            }
        }
    }

    fn ask_for_votes(&self, participant: &Participant, context: &mut Context) {
        let thorough = self.retries >= THOROUGH_RETRY;
        for replica in participant.tally.shard.replicas() {
            let heard = &participant.seats[replica.seat.index()];
            let lacks_vote = participant.tally.lacks_vote(replica.seat);
            let may_lack_part = lacks_vote && heard.voted_at.is_none() && !heard.blocked;
            let part = participant.part.clone().filter(|part| match heard.refusal {
                _ if !may_lack_part => false,
                Some(_) => context.now < self.grace_ends,
                None => part.bytes() <= RESENT_PART_BYTES,
            });
            let header = self.header.clone();
            match part {
                Some(part) => context.send(replica, Request::Prepare { header, part }),
                None if lacks_vote || thorough => {
                    context.send(replica, Request::Inquire { header })
                }
                None => {}
            }
            if may_lack_part {
                context.scores.missed(replica, context.now);
            }
        }
    }

    /// One that has confirmed is asked again too, once it may have moved on to another view.
    fn ask_for_confirmations(&self, context: &mut Context) {
        let Some(justification) = &self.justification else { return };
        let tally = &self.participants[self.log_place].tally;
        let confirmations = tally.confirmations();
        for replica in tally.shard.replicas() {
            let has_confirmed = confirmations.get(replica.seat).is_some();
            if !has_confirmed {
                context.scores.missed(replica, context.now);
            }
            if !has_confirmed || self.retries >= THOROUGH_RETRY {
                let (header, justification) = (self.header.clone(), justification.clone());
                context.send(replica, Request::Log { header, justification });
            }
        }
    }

    /// Replicas that have not voted will now vote commit. All sign the outcome, or send a receipt.
    pub(super) fn ask_for_proof(&self, context: &mut Context) {
        for replica in self.unproven() {
            context.send(replica, Request::Inquire { header: self.header.clone() });
        }
    }

    fn unproven(&self) -> impl Iterator<Item = ReplicaId> {
        let participants =
            self.participants.iter().filter(|participant| !self.can_prove(participant));
        participants.flat_map(|participant| participant.tally.shard.replicas())
    }
}
