//! What to ask of whom, at first and whenever the answers are overdue.

use std::time::Duration;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{ReplicaId, Request, Timestamp};

use super::{COMMIT_VOTE, Settle, Side};
use crate::turn::Turn;

/// A larger part that has met with silence is more likely on its way than lost, so it is not sent
/// again. If it was lost, the inquiry that goes in its place draws an abort vote after the grace.
const RESENT_PART_BYTES: usize = 64 << 10;

/// From this retry on, even replicas that have answered are asked again: they may since have learnt
/// the outcome from someone else, or sealed it.
const THOROUGH_RETRY: u32 = 2;

/// Keeps a request that is meant for just after the grace from arriving just before.
const GRACE_MARGIN: Duration = Duration::from_millis(2);

impl Settle {
    pub(super) fn start(&mut self, turn: &mut Turn) {
        self.started = Some(turn.now.max(self.header.ts()));
        for side in &mut self.sides {
            let shard = side.dossier.shard;
            if let Some(seat) = side.part.as_ref().and_then(|_| turn.roster.pass_over(shard)) {
                side.seats[seat.index()].passed_over = true;
            }
            for replica in side.asked() {
                let header = self.header.clone();
                match side.part.clone() {
                    Some(part) => turn.send(replica, Request::Prepare { header, part }),
                    None => turn.send(replica, Request::Inquire { header }),
                }
            }
        }
        self.retry_later(turn);
    }

    pub(super) fn retry_later(&mut self, turn: &Turn) {
        let waits = self.header.shards().map(|shard| turn.roster.retry_after(shard, self.retries));
        self.retry_at = turn.now.max(self.header.ts()) + waits.max().unwrap_or_default();
        let refused = |side: &Side| side.seats.iter().any(|heard| heard.refusal.is_some());
        if !self.is_author || self.sides.iter().any(refused) {
            self.retry_when_grace_ends(turn.now);
        }
        if turn.now < self.withdraws_at() {
            self.retry_at = self.retry_at.min(self.withdraws_at());
        }
    }

    /// An author waits its turn for half of its time, which leaves the rest to reach the abort.
    fn withdraws_at(&self) -> Timestamp {
        let started = self.started.filter(|_| self.is_author);
        started.map_or(Timestamp::NEVER, |started| started + self.deadline.since(started) / 2)
    }

    /// That is when a replica without the part can be made to vote. One whose clock is behind ours
    /// ignores that request, so an author repeats it soon, or it would seem to have deserted.
    pub(super) fn retry_when_grace_ends(&mut self, now: Timestamp) {
        let by_our_clock = self.grace_ends + GRACE_MARGIN;
        if now < by_our_clock {
            self.retry_at = self.retry_at.min(by_our_clock);
        } else if self.is_author && now < by_our_clock + self.skew {
            self.retry_at = self.retry_at.min(by_our_clock + self.skew);
        }
    }

    pub(super) fn retry(&mut self, turn: &mut Turn) {
        self.retries = self.retries.saturating_add(1);
        if let Some((_, evidence)) = &self.outcome {
            // A replica that has not voted must hear the outcome first, or it would vote abort.
            for replica in self.unproven() {
                let (header, evidence) = (self.header.clone(), evidence.clone());
                turn.send(replica, Request::Decide { header, evidence });
            }
            self.ask_for_proof(turn);
        } else {
            self.sides.iter().for_each(|side| self.ask_for_votes(side, turn));
            self.ask_those_passed_over(turn);
            self.ask_for_acks(turn);
        }
        self.retry_later(turn);
    }

    /// The others have not been enough, or not soon enough.
    fn ask_those_passed_over(&mut self, turn: &mut Turn) {
        for Side { dossier, part, seats } in &mut self.sides {
            for (replica, heard) in dossier.shard.replicas().zip(seats) {
                if let (true, Some(part)) = (std::mem::take(&mut heard.passed_over), part.clone()) {
                    turn.send(replica, Request::Prepare { header: self.header.clone(), part });
                }
            }
        }
    }

    fn ask_for_votes(&self, side: &Side, turn: &mut Turn) {
        let thorough = self.retries >= THOROUGH_RETRY;
        if !thorough && side.dossier.count(COMMIT_VOTE) >= OVERLAP {
            return;
        }
        for replica in side.asked() {
            let heard = &side.seats[replica.seat.index()];
            let lacks_vote = side.dossier.lacks_vote(replica.seat);
            let may_lack_part = lacks_vote && heard.voted_at.is_none() && !heard.blocked;
            let part = side.part.clone().filter(|part| match heard.refusal {
                _ if !may_lack_part => false,
                Some(_) => turn.now < self.grace_ends,
                None => part.bytes() <= RESENT_PART_BYTES,
            });
            if lacks_vote && heard.blocked && turn.now >= self.withdraws_at() {
                turn.send(replica, Request::Withdraw { header: self.header.clone() });
            }
            let header = self.header.clone();
            match part {
                Some(part) => turn.send(replica, Request::Prepare { header, part }),
                None if lacks_vote || thorough => turn.send(replica, Request::Inquire { header }),
                None => {}
            }
            if may_lack_part {
                turn.roster.missed(replica, turn.now);
            }
        }
    }

    /// Asking a replica that has acked is the hint that starts the fallback.
    fn ask_for_acks(&self, turn: &mut Turn) {
        let Some(justification) = &self.justification else { return };
        let dossier = &self.sides[self.log_side].dossier;
        let split = dossier.acks().any(|ack| (ack.1, ack.2) != (0, justification.decision()));
        for replica in dossier.shard.replicas() {
            let acked = dossier.acks().any(|(seat, ..)| seat == replica.seat);
            if !acked {
                turn.roster.missed(replica, turn.now);
            }
            if !acked || split || self.retries >= THOROUGH_RETRY {
                let (header, justification) = (self.header.clone(), justification.clone());
                turn.send(replica, Request::Log { header, justification });
            }
        }
    }

    /// Replicas that have not voted will now vote commit. All sign the outcome, or send a receipt.
    pub(super) fn ask_for_proof(&self, turn: &mut Turn) {
        for replica in self.unproven() {
            turn.send(replica, Request::Inquire { header: self.header.clone() });
        }
    }

    fn unproven(&self) -> impl Iterator<Item = ReplicaId> {
        let sides = self.sides.iter().filter(|side| !self.can_prove(side));
        sides.flat_map(|side| side.dossier.shard.replicas())
    }
}
