//! **Invariant: a replica never goes back to a round that it has left, nor changes a verdict or an outcome
//! that it has learned. And it keeps the locks of a part that it holds until the outcome.**
//!
//! Each change is a [`Fact`], which is logged before anything that follows from it is signed. The same
//! [`TxnState::absorb`] acts on it live and in replay, so a restart keeps the invariant too.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Decision, Round};

use super::finality::Decided;
use super::rounds::Rounds;
use super::vote_rules::Lock;

/// One step in a transaction's life at this replica.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fact(Step);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
enum Step {
    Held,
    Rounds(Rounds),
    Verdict(Round),
    Outcome(Decision),
}

impl Fact {
    /// The part locks its keys until the outcome. To hold a part is always safe, and to vote yes is not.
    pub const HELD: Fact = Fact(Step::Held);

    pub fn rounds(rounds: Rounds) -> Fact {
        Fact(Step::Rounds(rounds))
    }

    /// A quorum has acked this round.
    pub fn verdict(round: Round) -> Fact {
        Fact(Step::Verdict(round))
    }

    pub fn outcome(outcome: Decided) -> Fact {
        Fact(Step::Outcome(outcome.decision()))
    }

    /// The outcome, if that is what it records.
    pub fn decision(self) -> Option<Decision> {
        if let Step::Outcome(decision) = self.0 { Some(decision) } else { None }
    }

    /// The round that it shows to have had a certificate.
    pub fn certified(self) -> Option<Round> {
        match self.0 {
            Step::Rounds(rounds) => rounds.cert(),
            Step::Verdict(round) => Some(round),
            Step::Held | Step::Outcome(_) => None,
        }
    }

    pub fn is_commit(self) -> bool {
        matches!(self.0, Step::Outcome(Decision::Commit))
    }

    /// Whether it locks the transaction's keys, so that replaying it takes the part.
    pub fn needs_part(self) -> bool {
        self.is_commit() || matches!(self.0, Step::Held)
    }

    /// Whether it can be true only of a transaction whose header is known.
    pub fn needs_header(self) -> bool {
        matches!(self.0, Step::Held | Step::Outcome(_))
    }
}

/// All that a replica must remember of what it has said and learned about one transaction.
#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TxnState {
    has_held: bool,
    rounds: Rounds,
    verdict: Option<Round>,
    outcome: Option<Decision>,
}

impl TxnState {
    pub fn rounds(&self) -> Rounds {
        self.rounds
    }

    /// The round that a quorum has acked.
    pub fn verdict(&self) -> Option<Round> {
        self.verdict
    }

    pub fn outcome(&self) -> Option<Decision> {
        self.outcome
    }

    /// Whether it holds the part, and has no outcome.
    pub fn is_held(&self) -> bool {
        self.has_held && self.outcome.is_none()
    }

    /// Whether it may have said something of the part, or has taken over from a start that may have.
    pub fn has_taken_part(&self) -> bool {
        self.has_held || !self.rounds.is_blank()
    }

    /// Only then may it vote yes.
    pub fn is_blank(&self) -> bool {
        *self == TxnState::default()
    }

    /// Whether `fact` takes nothing back.
    pub fn admits(&self, fact: Fact) -> bool {
        match fact.0 {
            Step::Held => true,
            Step::Rounds(later) => self.rounds.may_become(later),
            Step::Verdict(round) => self.verdict.is_none_or(|known| known == round),
            Step::Outcome(decision) => self.outcome.is_none_or(|known| known == decision),
        }
    }

    pub fn absorb(&mut self, fact: Fact) {
        assert!(self.admits(fact), "{fact:?} contradicts {self:?}");
        match fact.0 {
            Step::Held => self.has_held = true,
            Step::Rounds(rounds) => self.rounds = rounds,
            Step::Verdict(round) => self.verdict = Some(round),
            Step::Outcome(decision) => self.outcome = Some(decision),
        }
    }

    /// The lock that it must have. `None` while nothing binds us, and it may queue or not.
    pub fn lock(&self) -> Option<Lock> {
        match self.outcome {
            Some(Decision::Commit) => Some(Lock::Committed),
            Some(Decision::Abort) => Some(Lock::None),
            None => self.has_held.then_some(Lock::Prepared),
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Decision::{Abort, Commit};

    use super::*;

    fn after(steps: &[Step]) -> TxnState {
        let mut state = TxnState::default();
        steps.iter().for_each(|step| state.absorb(Fact(*step)));
        state
    }

    fn given_up() -> Step {
        let mut rounds = Rounds::default();
        rounds.give_up();
        Step::Rounds(rounds)
    }

    #[test]
    fn nothing_that_was_said_or_learned_is_taken_back() {
        for (first, second, admitted) in [
            (Step::Held, given_up(), true),
            (given_up(), Step::Held, true),
            (given_up(), Step::Rounds(Rounds::default()), false),
            (Step::Verdict(0), Step::Verdict(1), false),
            (Step::Held, Step::Outcome(Abort), true),
            (given_up(), Step::Outcome(Commit), true),
            (Step::Outcome(Commit), Step::Outcome(Commit), true),
            (Step::Outcome(Commit), Step::Outcome(Abort), false),
            (Step::Outcome(Abort), Step::Outcome(Commit), false),
        ] {
            assert_eq!(after(&[first]).admits(Fact(second)), admitted, "{first:?}, {second:?}");
        }
    }

    #[test]
    #[should_panic(expected = "contradicts")]
    fn a_second_outcome_is_a_panic() {
        after(&[Step::Outcome(Commit), Step::Outcome(Abort)]);
    }

    #[test]
    fn the_keys_of_a_held_part_are_locked_until_the_outcome() {
        for (steps, lock) in [
            (&[][..], None),
            (&[given_up()], None),
            (&[Step::Held], Some(Lock::Prepared)),
            (&[Step::Held, given_up()], Some(Lock::Prepared)),
            (&[Step::Held, Step::Verdict(1)], Some(Lock::Prepared)),
            (&[Step::Held, Step::Outcome(Abort)], Some(Lock::None)),
            (&[given_up(), Step::Outcome(Commit)], Some(Lock::Committed)),
        ] {
            assert_eq!(after(steps).lock(), lock, "{steps:?}");
        }
    }
}
