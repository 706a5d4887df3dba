//! Showing replicas what others have said: under MACs at first, and in signatures where those fail.

use ledgerline_protocol::quorum::{JUSTIFYING, REPLICAS};
use ledgerline_protocol::{Decision, Evidence, Relayed, Request};

use super::plan::{Basis, Ground};
use super::{Coordinator, Heard, Participant};
use crate::context::Context;
use crate::shard_tally::Word;

impl Heard {
    fn is_owed_signatures(&self) -> bool {
        self.unconvinced && !self.answered
    }
}

impl Coordinator {
    /// What `sides` have said of `word`, for the recipient at this place among our replicas.
    fn relayed(&self, participants: &[Participant], word: Word, recipient: usize) -> Relayed {
        let mut macs = Vec::with_capacity(participants.len() * REPLICAS);
        macs.extend(
            participants.iter().flat_map(|participant| participant.tally.macs(word, recipient)),
        );
        macs.sort_unstable_by_key(|(signer, _)| *signer);
        Relayed { statement: word.statement(self.header.stamp()), macs }
    }

    /// Asks the log shard for its acks. It checks the votes itself, so we verify nothing yet.
    /// No one is passed over here: five must ack, and one of the other five may be the liar.
    pub(super) fn relay_votes(&self, basis: Basis, context: &mut Context) {
        for replica in self.header.log_shard().replicas() {
            let recipient = self.log_place * REPLICAS + replica.seat.index();
            let votes = self.relayed(self.voters(basis), Word::Vote(basis.decision()), recipient);
            context.send(replica, Request::LogRelayed { header: self.header.clone(), votes });
        }
    }

    /// Sends signatures to the replicas that MACs did not convince, and has them ready for a `retry`.
    /// If the votes turn out not to be signed, the decision is no longer justified, and is chosen anew.
    pub(super) fn fall_back_on_signatures(&mut self, retry: bool, context: &mut Context) {
        let unconvinced =
            self.participants[self.log_place].seats.iter().any(Heard::is_owed_signatures);
        let Some(basis) = self.logged.filter(|_| self.outcome.is_none() && (retry || unconvinced))
        else {
            return;
        };
        // Each failure discards a seat's signatures, and the rest may still be enough.
        while self.justification.is_none() && self.has_votes(basis, JUSTIFYING) {
            let decision = basis.decision();
            for participant in self.voters(basis) {
                participant.tally.expect(
                    Word::Vote(decision),
                    JUSTIFYING.of(decision),
                    context.verifier,
                );
            }
            context.verifier.verify_expected();
            self.justification = self.justify(basis, JUSTIFYING, context.verifier);
        }
        let seats = &mut self.participants[self.log_place].seats;
        for (replica, heard) in self.header.log_shard().replicas().zip(seats) {
            if heard.is_owed_signatures()
                && let Some(justification) = self.justification.clone()
            {
                heard.answered = true;
                context.send(replica, Request::Log { header: self.header.clone(), justification });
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
        context: &mut Context,
    ) {
        let said = match ground {
            Ground::Fast(basis) => Some((self.voters(basis), Word::Vote(basis.decision()))),
            Ground::Slow { view, decision } => Some((
                &self.participants[self.log_place..=self.log_place],
                Word::Ack(view, decision),
            )),
            Ground::Vouched { .. } | Ground::Sealed { .. } => None,
        };
        if said.is_some() {
            context.announcements.keep(self.header.clone(), evidence.clone(), context.now);
        }
        for (recipient, replica) in self.header.replicas().enumerate() {
            let (header, participant) =
                (self.header.clone(), &self.participants[recipient / REPLICAS]);
            let needs_part =
                participant.seats[replica.seat.index()].passed_over && decision == Decision::Commit;
            let request = match said {
                Some((participants, word)) => Request::DecideRelayed {
                    header,
                    evidence: self.relayed(participants, word, recipient),
                    part: participant.part.as_ref().filter(|_| needs_part).cloned(),
                },
                None => Request::Decide { header, evidence: evidence.clone() },
            };
            context.send(replica, request);
        }
    }
}
