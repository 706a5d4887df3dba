//! Showing replicas what others have said: under MACs at first, and in signatures where those fail.

use ledgerline_protocol::quorum::{JUSTIFYING, REPLICAS};
use ledgerline_protocol::{Decision, Evidence, Relayed, Request};

use super::plan::{Basis, Ground};
use super::{Heard, Settle, Side};
use crate::dossier::Word;
use crate::turn::Turn;

impl Heard {
    fn is_owed_signatures(&self) -> bool {
        self.unconvinced && !self.answered
    }
}

impl Settle {
    /// What `sides` have said of `word`, for the recipient at this place among our replicas.
    fn relayed(&self, sides: &[Side], word: Word, recipient: usize) -> Relayed {
        let mut macs = Vec::with_capacity(sides.len() * REPLICAS);
        macs.extend(sides.iter().flat_map(|side| side.dossier.macs(word, recipient)));
        macs.sort_unstable_by_key(|(signer, _)| *signer);
        Relayed { statement: word.statement(self.header.stamp()), macs }
    }

    /// Asks the log shard for its acks. It checks the votes itself, so we verify nothing yet.
    /// No one is passed over here: five must ack, and one of the other five may be the liar.
    pub(super) fn relay_votes(&self, basis: Basis, turn: &mut Turn) {
        for replica in self.header.log_shard().replicas() {
            let recipient = self.log_side * REPLICAS + replica.seat.index();
            let votes = self.relayed(self.voters(basis), Word::Vote(basis.decision()), recipient);
            turn.send(replica, Request::LogRelayed { header: self.header.clone(), votes });
        }
    }

    /// Sends signatures to the replicas that MACs did not convince, and has them ready for a `retry`.
    /// If the votes turn out not to be signed, the decision is no longer justified, and is chosen anew.
    pub(super) fn fall_back_on_signatures(&mut self, retry: bool, turn: &mut Turn) {
        let unconvinced = self.sides[self.log_side].seats.iter().any(Heard::is_owed_signatures);
        let Some(basis) = self.logged.filter(|_| self.outcome.is_none() && (retry || unconvinced))
        else {
            return;
        };
        // Each failure discards a seat's signatures, and the rest may still be enough.
        while self.justification.is_none() && self.has_votes(basis, JUSTIFYING) {
            let decision = basis.decision();
            for side in self.voters(basis) {
                side.dossier.expect(Word::Vote(decision), JUSTIFYING.of(decision), turn.verifier);
            }
            turn.verifier.verify_expected();
            self.justification = self.justify(basis, JUSTIFYING, turn.verifier);
        }
        let seats = &mut self.sides[self.log_side].seats;
        for (replica, heard) in self.header.log_shard().replicas().zip(seats) {
            if heard.is_owed_signatures()
                && let Some(justification) = self.justification.clone()
            {
                heard.answered = true;
                turn.send(replica, Request::Log { header: self.header.clone(), justification });
            }
            heard.unconvinced = false;
        }
        if self.justification.is_none() {
            self.logged = None;
        }
    }

    /// Tells every replica the outcome. The `evidence` is kept for any that MACs do not convince.
    pub(super) fn announce(
        &self,
        ground: Ground,
        decision: Decision,
        evidence: &Evidence,
        turn: &mut Turn,
    ) {
        let said = match ground {
            Ground::Fast(basis) => Some((self.voters(basis), Word::Vote(basis.decision()))),
            Ground::Slow { view, decision } => {
                Some((&self.sides[self.log_side..=self.log_side], Word::Ack(view, decision)))
            }
            Ground::Vouched { .. } | Ground::Sealed { .. } => None,
        };
        if said.is_some() {
            turn.announcements.keep(self.header.clone(), evidence.clone(), turn.now);
        }
        for (recipient, replica) in self.header.replicas().enumerate() {
            let (header, side) = (self.header.clone(), &self.sides[recipient / REPLICAS]);
            let needs_part =
                side.seats[replica.seat.index()].passed_over && decision == Decision::Commit;
            let request = match said {
                Some((sides, word)) => Request::DecideRelayed {
                    header,
                    evidence: self.relayed(sides, word, recipient),
                    part: side.part.as_ref().filter(|_| needs_part).cloned(),
                },
                None => Request::Decide { header, evidence: evidence.clone() },
            };
            turn.send(replica, request);
        }
    }
}
