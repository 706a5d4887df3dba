//! One honest replica. Its rounds are the ones that ship. It syncs before it speaks.

use std::cmp::Ordering;

use ledgerline_replica::{Claim, Rounds};

use super::Act;
use super::bounds::{Flaw, Shard};
use super::quorums::{Quorums, Statement, Viewpoint};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub viewpoint: Viewpoint,
    pub rounds: Rounds,
    /// Its last ack or giving up in this start, which it repeats. Only this is not on its disk.
    pub said: Option<Claim>,
    pub holds: bool,
    pub holds_rival: bool,
    /// It has closed the part's epoch, marked its keys, or set a fence past it.
    pub is_barred: bool,
    /// It has set a fence past the part, of which an earlier start of its own, or a peer that answered, had spoken.
    pub is_fenced: bool,
}

impl Replica {
    pub fn has_entry(self) -> bool {
        self.holds || !self.rounds.is_blank()
    }

    /// What it signs, if its rules let it. It may be shown any of the `quorums`.
    pub fn act(&mut self, act: Act, quorums: Quorums, shard: &Shard) -> Option<Statement> {
        match act {
            Act::VoteYes => self.vote_yes(),
            Act::VoteForRival => self.vote_for_rival(shard.is_no(quorums)),
            Act::Omit => self.omit(),
            Act::Ack { round } => self.ack(round, shard),
            Act::GiveUp { cert } => self.give_up(cert, shard),
            Act::Restart => self.resume(shard),
        }
    }

    pub fn vote_yes(&mut self) -> Option<Statement> {
        let is_refused = self.has_entry() || self.holds_rival || self.is_barred || self.is_fenced;
        self.holds = true;
        (!is_refused).then_some(Statement::Part(Claim::Vote(0)))
    }

    /// The part keeps its lock unless it has aborted.
    pub fn vote_for_rival(&mut self, has_aborted: bool) -> Option<Statement> {
        let is_refused = self.holds_rival || self.holds && !has_aborted;
        self.holds_rival = true;
        (!is_refused).then_some(Statement::Rival)
    }

    pub fn omit(&mut self) -> Option<Statement> {
        self.is_barred = true;
        (!self.holds).then_some(Statement::Omits)
    }

    /// Upon the certificate of `round`.
    pub fn ack(&mut self, round: u32, shard: &Shard) -> Option<Statement> {
        let is_new = self.rounds.certify(round);
        let is_first = self.rounds.cert() == Some(0);
        if is_first && self.is_fenced && !shard.has(Flaw::AcksRoundZeroBehindItsFence) {
            return None;
        }
        let anyway = is_new && shard.has(Flaw::AcksARoundThatItGaveUp);
        let claim = self.rounds.ack().or(anyway.then_some(Claim::Ack(round)));
        self.say(claim)
    }

    /// Upon a timer, having been shown that certificate, or none.
    pub fn give_up(&mut self, cert: Option<u32>, shard: &Shard) -> Option<Statement> {
        if shard.has(Flaw::SaysNothingAfterAnAck) && matches!(self.said, Some(Claim::Ack(_))) {
            return None;
        }
        cert.map(|round| self.rounds.certify(round));
        let claim = self.rounds.give_up();
        self.say(claim)
    }

    /// At the end of a start.
    pub fn resume(&mut self, shard: &Shard) -> Option<Statement> {
        let is_open = self.rounds.next() <= self.rounds.after_cert();
        let gives_up = self.has_entry() && !(is_open && shard.has(Flaw::LeavesARoundOpen));
        let claim = gives_up.then(|| self.rounds.resume());
        self.say(claim)
    }

    fn say(&mut self, claim: Option<Claim>) -> Option<Statement> {
        self.said = claim.or(self.said);
        claim.map(Statement::Part)
    }

    /// Merges a hand-over. That lists the part only if it is held, or has a certificate.
    pub fn take_over(&mut self, listed: Replica, shard: &Shard) {
        if !shard.has(Flaw::TakesNoStartNumbers) {
            self.viewpoint =
                std::array::from_fn(|seat| self.viewpoint[seat].max(listed.viewpoint[seat]));
        }
        if !shard.has(Flaw::TakesNoHeldParts) {
            self.holds |= listed.holds;
            self.holds_rival |= listed.holds_rival;
        }
        self.is_fenced |= listed.has_entry() && !shard.has(Flaw::SetsNoFence);
        let cert = listed.rounds.cert().filter(|_| !shard.has(Flaw::TakesNoCertificates));
        cert.map(|round| self.rounds.certify(round));
    }
}

/// Any order will do: it only tells a search which states differ in nothing but the names of seats.
impl Ord for Replica {
    fn cmp(&self, other: &Replica) -> Ordering {
        let key = |it: &Replica| {
            let flags = [it.holds, it.holds_rival, it.is_barred, it.is_fenced];
            (it.rounds.next(), it.rounds.cert(), it.said, it.viewpoint, flags)
        };
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for Replica {
    fn partial_cmp(&self, other: &Replica) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
