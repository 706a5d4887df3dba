//! **Invariant: a replica never changes its first vote on a transaction, what it has said in a view,
//! or an outcome that it has learned. Only an abort vote is followed by a late one. And it keeps its locks from a commit vote until the outcome.**
//!
//! Each change is a [`Fact`], which is logged before anything that follows from it is signed. The same
//! [`TxnState::absorb`] acts on it live and in replay, so a restart keeps the invariant too.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::Decision;

use super::finality::Decided;
use super::view_change::ViewState;
use super::vote_rules::{Ballot, LateBallot, Lock, Vote};

/// One step in a transaction's life at this replica.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fact(Step);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
enum Step {
    Voted(Vote),
    HandedOver,
    View(ViewState),
    Outcome(Decision),
    VotedLate,
}

impl Fact {
    /// A peer listed it in a hand-over, so it is locked in place of a vote that we may have lost.
    pub const HANDED_OVER: Fact = Fact(Step::HandedOver);

    pub fn vote(ballot: Ballot) -> Fact {
        Fact(Step::Voted(ballot.vote()))
    }

    pub fn late_vote(_: LateBallot) -> Fact {
        Fact(Step::VotedLate)
    }

    pub fn view(view: ViewState) -> Fact {
        Fact(Step::View(view))
    }

    pub fn outcome(outcome: Decided) -> Fact {
        Fact(Step::Outcome(outcome.decision()))
    }

    pub fn is_commit(self) -> bool {
        matches!(self.0, Step::Outcome(Decision::Commit))
    }

    /// Whether it locks the transaction's keys, so that replaying it takes the part.
    pub fn needs_part(self) -> bool {
        self.is_commit()
            || matches!(self.0, Step::Voted(Vote::Commit) | Step::VotedLate | Step::HandedOver)
    }
}

/// All that a replica has said and learned about one transaction.
#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TxnState {
    vote: Option<Vote>,
    voted_late: bool,
    handed_over: bool,
    view: Option<ViewState>,
    outcome: Option<Decision>,
}

impl TxnState {
    pub fn vote(&self) -> Option<Vote> {
        self.vote
    }

    pub fn has_voted_abort(&self) -> bool {
        matches!(self.vote, Some(Vote::Abort(_)))
    }

    /// Whether a commit vote follows our abort. Once the commit is final, that is safe in any case.
    pub fn has_late_vote(&self) -> bool {
        self.voted_late || (self.has_voted_abort() && self.outcome == Some(Decision::Commit))
    }

    pub fn is_handed_over(&self) -> bool {
        self.handed_over
    }

    pub fn view(&self) -> Option<ViewState> {
        self.view
    }

    pub fn outcome(&self) -> Option<Decision> {
        self.outcome
    }

    pub fn is_blank(&self) -> bool {
        *self == TxnState::default()
    }

    /// Whether `fact` takes nothing back.
    pub fn admits(&self, fact: Fact) -> bool {
        match fact.0 {
            Step::Voted(vote) => self.vote.is_none_or(|cast| cast == vote),
            Step::VotedLate => self.has_voted_abort(),
            Step::HandedOver => true,
            Step::View(next) => self.view.is_none_or(|view| view.may_become(next)),
            Step::Outcome(decision) => self.outcome.is_none_or(|known| known == decision),
        }
    }

    pub fn absorb(&mut self, fact: Fact) {
        assert!(self.admits(fact), "{fact:?} contradicts {self:?}");
        match fact.0 {
            Step::Voted(vote) => self.vote = Some(vote),
            Step::VotedLate => self.voted_late = true,
            Step::HandedOver => self.handed_over = true,
            Step::View(view) => self.view = Some(view),
            Step::Outcome(decision) => self.outcome = Some(decision),
        }
    }

    /// The lock that it must have. `None` while nothing binds us, and it may queue or not.
    pub fn lock(&self) -> Option<Lock> {
        match (self.outcome, self.vote) {
            (Some(Decision::Commit), _) => Some(Lock::Committed),
            (Some(Decision::Abort), _) => Some(Lock::None),
            (None, _) if self.handed_over || self.voted_late => Some(Lock::Prepared),
            (None, Some(Vote::Commit)) => Some(Lock::Prepared),
            (None, Some(Vote::Abort(_))) => Some(Lock::None),
            (None, None) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Decision::{Abort, Commit};
    use ledgerline_protocol::Reason;

    use super::*;

    const YES: Step = Step::Voted(Vote::Commit);
    const NO: Step = Step::Voted(Vote::Abort(Reason::Closed));

    fn after(steps: &[Step]) -> TxnState {
        let mut state = TxnState::default();
        steps.iter().for_each(|step| state.absorb(Fact(*step)));
        state
    }

    #[test]
    fn nothing_that_was_said_or_learned_is_taken_back() {
        let acked = |decision| Step::View(ViewState::first(decision));
        for (first, second, admitted) in [
            (YES, NO, false),
            (NO, YES, false),
            (YES, Step::VotedLate, false),
            (NO, Step::VotedLate, true),
            (YES, Step::Outcome(Abort), true),
            (NO, Step::Outcome(Commit), true),
            (Step::Outcome(Commit), Step::Outcome(Commit), true),
            (Step::Outcome(Commit), Step::Outcome(Abort), false),
            (Step::Outcome(Abort), Step::Outcome(Commit), false),
            (acked(Commit), acked(Abort), false),
        ] {
            assert_eq!(after(&[first]).admits(Fact(second)), admitted, "{first:?}, {second:?}");
        }
    }

    #[test]
    #[should_panic(expected = "contradicts")]
    fn a_second_vote_is_a_panic() {
        after(&[NO, YES]);
    }

    #[test]
    fn the_keys_are_locked_from_a_commit_vote_until_the_outcome() {
        for (steps, lock) in [
            (&[][..], None),
            (&[YES], Some(Lock::Prepared)),
            (&[NO], Some(Lock::None)),
            (&[NO, Step::VotedLate], Some(Lock::Prepared)),
            (&[Step::HandedOver, NO], Some(Lock::Prepared)),
            (&[YES, Step::View(ViewState::first(Abort))], Some(Lock::Prepared)),
            (&[YES, Step::Outcome(Abort)], Some(Lock::None)),
            (&[NO, Step::Outcome(Commit)], Some(Lock::Committed)),
        ] {
            assert_eq!(after(steps).lock(), lock, "{steps:?}");
        }
    }
}
