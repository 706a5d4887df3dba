//! Choosing what to do next from what replicas claim, and then verifying just enough to do it.

use ledgerline_protocol::quorum::{FAST, JUSTIFYING, OVERLAP, RESPONSIVE, VOUCH, VoteQuorum};
use ledgerline_protocol::{Decision, Evidence, Justification, Seat, Verifier, View};

use super::{ABORT_VOTE, COMMIT_VOTE, Coordinator, Goal, Participant};
use crate::context::Context;
use crate::peer_scores::PeerScores;
use crate::shard_tally::Word;

const DECISIONS: [Decision; 2] = [Decision::Commit, Decision::Abort];

#[derive(Clone, Copy)]
pub(super) enum Plan {
    Log(Basis),
    Decide(Ground),
    Prove,
}

/// Whose votes are to justify a decision.
#[derive(Clone, Copy)]
pub(super) enum Basis {
    Commit,
    Abort { participant: usize },
}

impl Basis {
    pub fn decision(self) -> Decision {
        match self {
            Basis::Commit => Decision::Commit,
            Basis::Abort { .. } => Decision::Abort,
        }
    }
}

/// What is to make a decision final: one for each kind of [`Evidence`].
#[derive(Clone, Copy)]
pub(super) enum Ground {
    Fast(Basis),
    Slow { view: View, decision: Decision },
    Vouched { participant: usize, decision: Decision },
    Sealed { participant: usize },
}

impl Participant {
    /// The votes for `word` that are here, or are likely to be soon.
    fn hopes_for(&self, word: Word, scores: &PeerScores) -> usize {
        let is_due = |seat: &Seat| {
            let heard = &self.seats[seat.index()];
            self.tally.lacks_vote(*seat)
                && !heard.passed_over
                && heard.refusal.is_none()
                && scores.is_prompt(self.tally.shard.replica(*seat))
        };
        self.tally.count(word) + Seat::all().filter(is_due).count()
    }
}

impl Coordinator {
    pub(super) fn plan(&mut self, context: &Context) -> Option<Plan> {
        match self.outcome {
            _ if !self.is_of_known_charter(context) => None,
            None => self
                .ground()
                .map(Plan::Decide)
                .or_else(|| self.ready_to_log(context).map(Plan::Log)),
            Some((Decision::Commit, _)) if self.goal != Goal::Outcome => self
                .participants
                .iter()
                .all(|participant| self.can_prove(participant))
                .then_some(Plan::Prove),
            Some(_) => None,
        }
    }

    fn ground(&self) -> Option<Ground> {
        for (participant, Participant { tally, .. }) in self.participants.iter().enumerate() {
            if tally.receipt().is_some() {
                return Some(Ground::Sealed { participant });
            }
            let is_vouched = |decision: &Decision| tally.count(Word::Outcome(*decision)) >= VOUCH;
            if let Some(decision) = DECISIONS.into_iter().find(is_vouched) {
                return Some(Ground::Vouched { participant, decision });
            }
        }
        if let Some(basis) = DECISIONS.into_iter().find_map(|decision| self.basis(decision, FAST)) {
            return Some(Ground::Fast(basis));
        }
        let log = &self.participants[self.log_place].tally;
        log.acks()
            .find(|(_, view, decision)| log.count(Word::Ack(*view, *decision)) >= RESPONSIVE)
            .map(|(_, view, decision)| Ground::Slow { view, decision })
    }

    fn basis(&self, decision: Decision, quorum: VoteQuorum) -> Option<Basis> {
        let holds = |basis: &Basis| self.has_votes(*basis, quorum);
        match decision {
            Decision::Commit => Some(Basis::Commit).filter(holds),
            Decision::Abort => (0..self.participants.len())
                .map(|participant| Basis::Abort { participant })
                .find(holds),
        }
    }

    pub(super) fn has_votes(&self, basis: Basis, quorum: VoteQuorum) -> bool {
        let vote = Word::Vote(basis.decision());
        self.voters(basis)
            .iter()
            .all(|participant| participant.tally.count(vote) >= quorum.of(basis.decision()))
    }

    /// The decision to show the log shard now, if any. It is chosen once, since showing both would
    /// split the acks.
    fn ready_to_log(&mut self, context: &Context) -> Option<Basis> {
        if self.logged.is_some() {
            return None;
        }
        let may_abort = self.is_author || context.now >= self.grace_ends;
        let basis = match (
            self.basis(Decision::Commit, JUSTIFYING),
            self.basis(Decision::Abort, JUSTIFYING),
        ) {
            (Some(_), Some(abort)) if may_abort && self.acks_favour_abort() => abort,
            (commit, abort) => commit.or(abort)?,
        };
        let until = match self.patience {
            Some((decision, until)) if decision == basis.decision() => until,
            _ => context.now + context.scores.patience(self.header.log_shard()),
        };
        self.patience = Some((basis.decision(), until));
        let is_allowed = may_abort || basis.decision() == Decision::Commit;
        let has_waited = context.now >= until || !self.hopes_for_better(basis, context.scores);
        (is_allowed && has_waited).then_some(basis)
    }

    /// Whether someone has already got further with abort than commit can now catch up with.
    fn acks_favour_abort(&self) -> bool {
        let acks = self.participants[self.log_place].tally.acks();
        acks.filter(|(_, _, decision)| *decision == Decision::Abort).count() >= VOUCH
    }

    /// Whether votes that are due could open the fast path, or turn an abort into a commit.
    fn hopes_for_better(&self, basis: Basis, scores: &PeerScores) -> bool {
        let everywhere = |votes| {
            self.participants
                .iter()
                .all(|participant| participant.hopes_for(COMMIT_VOTE, scores) >= votes)
        };
        match basis {
            Basis::Commit => everywhere(FAST.commits),
            Basis::Abort { .. } => {
                everywhere(JUSTIFYING.commits)
                    || self
                        .participants
                        .iter()
                        .any(|participant| participant.hopes_for(ABORT_VOTE, scores) >= FAST.aborts)
            }
        }
    }

    /// Queues the signatures that `plan` needs. Those of the proof go with the evidence, so that a
    /// transaction takes one batch.
    pub(super) fn expect_for(&self, plan: Plan, context: &mut Context) {
        let mut expect = |participant: &Participant, word, size| {
            if participant.tally.receipt().is_none() {
                participant.tally.expect(word, size, context.verifier);
            }
        };
        match plan {
            Plan::Log(_) | Plan::Decide(Ground::Sealed { .. }) => {}
            Plan::Decide(Ground::Fast(basis)) => {
                for participant in self.voters(basis) {
                    expect(participant, Word::Vote(basis.decision()), FAST.of(basis.decision()));
                }
            }
            Plan::Decide(Ground::Slow { view, decision }) => {
                let needs_proof = decision == Decision::Commit && self.goal == Goal::Proof;
                for (place, participant) in self.participants.iter().enumerate() {
                    if place == self.log_place {
                        expect(participant, Word::Ack(view, decision), RESPONSIVE);
                    } else if needs_proof {
                        expect(participant, COMMIT_VOTE, OVERLAP);
                    }
                }
            }
            Plan::Decide(Ground::Vouched { participant, decision }) => {
                expect(&self.participants[participant], Word::Outcome(decision), VOUCH);
            }
            Plan::Prove if self.was_fast() => {}
            Plan::Prove => {
                for participant in self
                    .participants
                    .iter()
                    .filter(|participant| !self.is_proven_by_acks(participant))
                {
                    expect(participant, participant.proving_word(), OVERLAP);
                }
            }
        }
    }

    /// The shards whose votes count towards `basis`.
    pub(super) fn voters(&self, basis: Basis) -> &[Participant] {
        match basis {
            Basis::Commit => &self.participants,
            Basis::Abort { participant } => &self.participants[participant..=participant],
        }
    }

    pub(super) fn justify(
        &mut self,
        basis: Basis,
        quorum: VoteQuorum,
        verifier: &mut Verifier,
    ) -> Option<Justification> {
        let mut certify = |participant: &mut Participant| {
            participant.tally.certify(
                Word::Vote(basis.decision()),
                quorum.of(basis.decision()),
                verifier,
            )
        };
        Some(match basis {
            Basis::Commit => Justification::Commit(
                self.participants.iter_mut().map(certify).collect::<Option<_>>()?,
            ),
            Basis::Abort { participant } => {
                let participant = &mut self.participants[participant];
                Justification::Abort {
                    shard: participant.tally.shard,
                    votes: certify(participant)?,
                }
            }
        })
    }

    pub(super) fn evidence(
        &mut self,
        ground: Ground,
        verifier: &mut Verifier,
    ) -> Option<(Decision, Evidence)> {
        Some(match ground {
            Ground::Fast(basis) => {
                (basis.decision(), Evidence::Fast(self.justify(basis, FAST, verifier)?))
            }
            Ground::Slow { view, decision } => {
                let tally = &mut self.participants[self.log_place].tally;
                let acks = tally.certify(Word::Ack(view, decision), RESPONSIVE, verifier)?;
                (decision, Evidence::Slow { view, decision, acks })
            }
            Ground::Vouched { participant, decision } => {
                let tally = &mut self.participants[participant].tally;
                let outcomes = tally.certify(Word::Outcome(decision), VOUCH, verifier)?;
                (decision, Evidence::Vouched { shard: tally.shard, decision, outcomes })
            }
            Ground::Sealed { participant } => {
                let (decision, receipt) = self.participants[participant].tally.receipt()?;
                (decision, Evidence::Sealed(Box::new(receipt.clone())))
            }
        })
    }
}
