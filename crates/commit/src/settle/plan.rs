//! Choosing what to do next from what replicas claim, and then verifying just enough to do it.

use ledgerline_protocol::quorum::{FAST, JUSTIFYING, OVERLAP, RESPONSIVE, VOUCH, VoteQuorum};
use ledgerline_protocol::{Decision, Evidence, Justification, Seat, Verifier, View};

use super::{ABORT_VOTE, COMMIT_VOTE, Goal, Settle, Side};
use crate::dossier::Word;
use crate::roster::Roster;
use crate::turn::Turn;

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
    Abort { side: usize },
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
    Vouched { side: usize, decision: Decision },
    Sealed { side: usize },
}

impl Side {
    /// The votes for `word` that are here, or are likely to be soon.
    fn hopes_for(&self, word: Word, roster: &Roster) -> usize {
        let is_due = |seat: &Seat| {
            let heard = &self.seats[seat.index()];
            self.dossier.lacks_vote(*seat)
                && !heard.passed_over
                && heard.refusal.is_none()
                && roster.is_prompt(self.dossier.shard.replica(*seat))
        };
        self.dossier.count(word) + Seat::all().filter(is_due).count()
    }
}

impl Settle {
    pub(super) fn plan(&mut self, turn: &Turn) -> Option<Plan> {
        match self.outcome {
            _ if !self.is_of_known_charter(turn) => None,
            None => {
                self.ground().map(Plan::Decide).or_else(|| self.ready_to_log(turn).map(Plan::Log))
            }
            Some((Decision::Commit, _)) if self.goal != Goal::Outcome => {
                self.sides.iter().all(|side| self.can_prove(side)).then_some(Plan::Prove)
            }
            Some(_) => None,
        }
    }

    fn ground(&self) -> Option<Ground> {
        for (side, Side { dossier, .. }) in self.sides.iter().enumerate() {
            if dossier.receipt().is_some() {
                return Some(Ground::Sealed { side });
            }
            let is_vouched = |decision: &Decision| dossier.count(Word::Outcome(*decision)) >= VOUCH;
            if let Some(decision) = DECISIONS.into_iter().find(is_vouched) {
                return Some(Ground::Vouched { side, decision });
            }
        }
        if let Some(basis) = DECISIONS.into_iter().find_map(|decision| self.basis(decision, FAST)) {
            return Some(Ground::Fast(basis));
        }
        let log = &self.sides[self.log_side].dossier;
        log.acks()
            .find(|(_, view, decision)| log.count(Word::Ack(*view, *decision)) >= RESPONSIVE)
            .map(|(_, view, decision)| Ground::Slow { view, decision })
    }

    fn basis(&self, decision: Decision, quorum: VoteQuorum) -> Option<Basis> {
        let holds = |basis: &Basis| self.has_votes(*basis, quorum);
        match decision {
            Decision::Commit => Some(Basis::Commit).filter(holds),
            Decision::Abort => (0..self.sides.len()).map(|side| Basis::Abort { side }).find(holds),
        }
    }

    pub(super) fn has_votes(&self, basis: Basis, quorum: VoteQuorum) -> bool {
        let vote = Word::Vote(basis.decision());
        self.voters(basis)
            .iter()
            .all(|side| side.dossier.count(vote) >= quorum.of(basis.decision()))
    }

    /// The decision to show the log shard now, if any. It is chosen once, since showing both would
    /// split the acks.
    fn ready_to_log(&mut self, turn: &Turn) -> Option<Basis> {
        if self.logged.is_some() {
            return None;
        }
        let may_abort = self.is_author || turn.now >= self.grace_ends;
        let basis = match (
            self.basis(Decision::Commit, JUSTIFYING),
            self.basis(Decision::Abort, JUSTIFYING),
        ) {
            (Some(_), Some(abort)) if may_abort && self.acks_favour_abort() => abort,
            (commit, abort) => commit.or(abort)?,
        };
        let until = match self.patience {
            Some((decision, until)) if decision == basis.decision() => until,
            _ => turn.now + turn.roster.patience(self.header.log_shard()),
        };
        self.patience = Some((basis.decision(), until));
        let is_allowed = may_abort || basis.decision() == Decision::Commit;
        let has_waited = turn.now >= until || !self.hopes_for_better(basis, turn.roster);
        (is_allowed && has_waited).then_some(basis)
    }

    /// Whether someone has already got further with abort than commit can now catch up with.
    fn acks_favour_abort(&self) -> bool {
        let acks = self.sides[self.log_side].dossier.acks();
        acks.filter(|(_, _, decision)| *decision == Decision::Abort).count() >= VOUCH
    }

    /// Whether votes that are due could open the fast path, or turn an abort into a commit.
    fn hopes_for_better(&self, basis: Basis, roster: &Roster) -> bool {
        let everywhere =
            |votes| self.sides.iter().all(|side| side.hopes_for(COMMIT_VOTE, roster) >= votes);
        match basis {
            Basis::Commit => everywhere(FAST.commits),
            Basis::Abort { .. } => {
                everywhere(JUSTIFYING.commits)
                    || self
                        .sides
                        .iter()
                        .any(|side| side.hopes_for(ABORT_VOTE, roster) >= FAST.aborts)
            }
        }
    }

    /// Queues the signatures that `plan` needs. Those of the proof go with the evidence, so that a
    /// transaction takes one batch.
    pub(super) fn expect_for(&self, plan: Plan, turn: &mut Turn) {
        let mut expect = |side: &Side, word, size| {
            if side.dossier.receipt().is_none() {
                side.dossier.expect(word, size, turn.verifier);
            }
        };
        match plan {
            Plan::Log(_) | Plan::Decide(Ground::Sealed { .. }) => {}
            Plan::Decide(Ground::Fast(basis)) => {
                for side in self.voters(basis) {
                    expect(side, Word::Vote(basis.decision()), FAST.of(basis.decision()));
                }
            }
            Plan::Decide(Ground::Slow { view, decision }) => {
                let needs_proof = decision == Decision::Commit && self.goal == Goal::Proof;
                for (place, side) in self.sides.iter().enumerate() {
                    if place == self.log_side {
                        expect(side, Word::Ack(view, decision), RESPONSIVE);
                    } else if needs_proof {
                        expect(side, COMMIT_VOTE, OVERLAP);
                    }
                }
            }
            Plan::Decide(Ground::Vouched { side, decision }) => {
                expect(&self.sides[side], Word::Outcome(decision), VOUCH);
            }
            Plan::Prove if self.was_fast() => {}
            Plan::Prove => {
                for side in self.sides.iter().filter(|side| !self.is_proven_by_acks(side)) {
                    expect(side, side.proving_word(), OVERLAP);
                }
            }
        }
    }

    /// The shards whose votes count towards `basis`.
    pub(super) fn voters(&self, basis: Basis) -> &[Side] {
        match basis {
            Basis::Commit => &self.sides,
            Basis::Abort { side } => &self.sides[side..=side],
        }
    }

    pub(super) fn justify(
        &mut self,
        basis: Basis,
        quorum: VoteQuorum,
        verifier: &mut Verifier,
    ) -> Option<Justification> {
        let mut certify = |side: &mut Side| {
            side.dossier.certify(
                Word::Vote(basis.decision()),
                quorum.of(basis.decision()),
                verifier,
            )
        };
        Some(match basis {
            Basis::Commit => {
                Justification::Commit(self.sides.iter_mut().map(certify).collect::<Option<_>>()?)
            }
            Basis::Abort { side } => {
                let side = &mut self.sides[side];
                Justification::Abort { shard: side.dossier.shard, votes: certify(side)? }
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
                let dossier = &mut self.sides[self.log_side].dossier;
                let acks = dossier.certify(Word::Ack(view, decision), RESPONSIVE, verifier)?;
                (decision, Evidence::Slow { view, decision, acks })
            }
            Ground::Vouched { side, decision } => {
                let dossier = &mut self.sides[side].dossier;
                let outcomes = dossier.certify(Word::Outcome(decision), VOUCH, verifier)?;
                (decision, Evidence::Vouched { shard: dossier.shard, decision, outcomes })
            }
            Ground::Sealed { side } => {
                let (decision, receipt) = self.sides[side].dossier.receipt()?;
                (decision, Evidence::Sealed(Box::new(receipt.clone())))
            }
        })
    }
}
