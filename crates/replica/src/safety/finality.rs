//! **Invariant: a replica learns an outcome only if it is final.**
//!
//! So the word of 2 replicas is evidence for anyone else, and none has to keep what convinced it.
//! These are all the ways to come by a [`Decided`].

use ledgerline_commit::Done;
use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{Decision, Final, Stamp, Tally};

use super::txn_state::TxnState;
use super::view_change::Heard;

/// A transaction, and the decision on it that nothing can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Decided {
    stamp: Stamp,
    decision: Decision,
}

impl Decided {
    /// We have checked evidence about it.
    pub fn by_evidence(stamp: Stamp, outcome: Final) -> Decided {
        Decided { stamp, decision: outcome.decision() }
    }

    /// Our own finisher has.
    pub fn by_finisher(stamp: Stamp, done: &Done) -> Option<Decided> {
        match done {
            Done::Committed { .. } => Some(Decided { stamp, decision: Decision::Commit }),
            Done::Aborted { .. } => Some(Decided { stamp, decision: Decision::Abort }),
            _ => None,
        }
    }

    /// We are of its log shard, and have heard the confirmations ourselves.
    pub fn by_confirmations(stamp: Stamp, heard: &Heard) -> Option<Decided> {
        heard.decided().map(|decision| Decided { stamp, decision })
    }

    /// Enough peers say that they have learned it to include an honest one.
    pub fn by_vouching(stamp: Stamp, outcomes: &Tally<Decision>) -> Option<Decided> {
        outcomes.agreed_by(VOUCH).map(|decision| Decided { stamp, decision: *decision })
    }

    /// We learned it earlier, in one of those ways.
    pub fn recalled(stamp: Stamp, state: &TxnState) -> Option<Decided> {
        state.outcome().map(|decision| Decided { stamp, decision })
    }

    pub fn stamp(self) -> Stamp {
        self.stamp
    }

    pub fn decision(self) -> Decision {
        self.decision
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Decision::{Abort, Commit};
    use ledgerline_protocol::Seat;

    use super::*;

    #[test]
    fn one_peers_word_is_not_enough() {
        for (words, expected) in [
            (&[Commit][..], None),
            (&[Commit, Abort], None),
            (&[Abort, Commit, Commit], Some(Commit)),
            (&[Abort, Abort], Some(Abort)),
        ] {
            let outcomes = Seat::all().zip(words.iter().copied()).collect();
            let decided = Decided::by_vouching(Stamp::default(), &outcomes);
            assert_eq!(decided.map(Decided::decision), expected, "{words:?}");
        }
    }
}
