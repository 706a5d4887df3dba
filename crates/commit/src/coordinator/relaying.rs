//! Showing replicas what others have said: under MACs at first, and in signatures where those fail.

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{Appeal, Decision, Evidence, Relayed, Request, Strength, VoteKind};

use super::plan::{Basis, Ground};
use super::{Coordinator, Heard, ONE_ABORT, Participant};
use crate::context::Context;
use crate::shard_tally::{Quorum, Word};

impl Heard {
    fn is_owed_signatures(&self) -> bool {
        self.unconvinced && !self.answered
    }
}

impl Coordinator {
    /// What `participants` have said of `word`, for the recipient at this place among our replicas.
    fn relayed(&self, participants: &[Participant], word: Word, recipient: usize) -> Relayed {
        let macs_on = |word| {
            let macs = participants.iter().flat_map(|it| it.tally.macs(word, recipient));
            let mut macs = Vec::from_iter(macs);
            macs.sort_unstable_by_key(|(signer, _)| *signer);
            macs
        };
        let slow = match word {
            Word::Vote(VoteKind::Fast) => macs_on(Word::Vote(VoteKind::Slow)),
            _ => Vec::new(),
        };
        Relayed { statement: word.statement(self.header.stamp()), macs: macs_on(word), slow }
    }

    /// Asks the log shard to decide. It checks the votes itself, so we verify nothing yet.
    pub(super) fn relay_votes(&self, basis: Basis, context: &mut Context) {
        let vote = Word::Vote(VoteKind::first(basis.decision()));
        for replica in self.header.log_shard().replicas() {
            let recipient = self.log_place * REPLICAS + replica.seat.index();
            let votes = self.relayed(self.voters(basis), vote, recipient);
            context.send(replica, Request::LogRelayed { header: self.header.clone(), votes });
        }
    }

    /// Shows a shard its own split votes. That is rare enough to be done in signatures.
    pub(super) fn appeal(&mut self, place: usize, context: &mut Context) {
        let participant = &mut self.participants[place];
        let mut certify = |quorum| participant.tally.certify(quorum, context.verifier);
        let Some(commits) = certify(Quorum::Commits) else { return };
        let Some(aborts) = certify(ONE_ABORT) else { return };
        participant.appealed = true;
        let appeal = Appeal { commits, aborts: aborts.first };
        for replica in participant.tally.shard.replicas() {
            let (header, appeal) = (self.header.clone(), appeal.clone());
            context.send(replica, Request::Appeal { header, appeal });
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
        while self.justification.is_none() && self.has_votes(basis, Strength::Justified) {
            let quorum = Quorum::Votes(basis.decision(), Strength::Justified);
            self.voters(basis).iter().for_each(|it| it.tally.expect(quorum, context.verifier));
            context.verifier.verify_expected();
            self.justification = self.justify(basis, Strength::Justified, context.verifier);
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
            Ground::Fast(basis) => {
                Some((self.voters(basis), Word::Vote(VoteKind::first(decision))))
            }
            Ground::Slow { view, decision } => Some((
                &self.participants[self.log_place..=self.log_place],
                Word::Confirm(view, decision),
            )),
            Ground::Vouched { .. } | Ground::Sealed { .. } => None,
        };
        if said.is_some() {
            context.announcements.keep(self.header.clone(), evidence.clone(), context.now);
        }
        for (recipient, replica) in self.header.replicas().enumerate() {
            let header = self.header.clone();
            let request = match said {
                Some((participants, word)) => Request::DecideRelayed {
                    header,
                    evidence: self.relayed(participants, word, recipient),
                },
                None => Request::Decide { header, evidence: evidence.clone() },
            };
            context.send(replica, request);
        }
    }
}
