//! **Invariant: a replica learns an outcome only if it is final.**
//!
//! So the word of 2 replicas is evidence for anyone else, and none has to keep what convinced it.
//! These are all the ways to come by a [`Decided`].

use ledgerline_commit::Done;
use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{Approvals, Decision, Final, Header, ShardId, Stamp, Tally};

use super::txn_state::TxnState;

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

    /// Our `shard` has said no, or it and all `others` have said yes. Anyone can get a no from a shard
    /// that the header does not name.
    pub fn by_verdicts(
        header: &Header,
        shard: ShardId,
        verdict: Option<Decision>,
        others: &Approvals,
    ) -> Option<Decided> {
        let decision = verdict.filter(|_| header.touches(shard))?;
        let is_whole = || header.shards().all(|it| it == shard || others.contains(it));
        (decision == Decision::Abort || is_whole())
            .then_some(Decided { stamp: header.stamp(), decision })
    }

    /// Enough peers say that they have learned it to include an honest one.
    pub fn by_vouching(stamp: Stamp, outcomes: &Tally<Decision>) -> Option<Decided> {
        outcomes.agreed_by(VOUCH).map(|decision| Decided { stamp, decision: *decision })
    }

    /// We learned it earlier, in one of those ways.
    pub fn recalled(stamp: Stamp, state: &TxnState) -> Option<Decided> {
        state.outcome().map(|decision| Decided { stamp, decision })
    }

    /// Our log of the previous format says that we learned of its commit.
    pub fn by_old_log(stamp: Stamp) -> Decided {
        Decided { stamp, decision: Decision::Commit }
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
    use ledgerline_samples::payment;

    use super::*;

    #[test]
    fn a_touched_shards_no_is_final_and_its_yes_is_not() {
        let header = payment().header;
        let touched = header.shards().next().unwrap();
        let untouched = (0..).map(ShardId).find(|it| !header.touches(*it)).unwrap();
        for (shard, verdict, expected) in [
            (touched, None, None),
            (touched, Some(Commit), None),
            (touched, Some(Abort), Some(Abort)),
            (untouched, Some(Abort), None),
        ] {
            let decided = Decided::by_verdicts(&header, shard, verdict, &Approvals::default());
            assert_eq!(decided.map(Decided::decision), expected, "{shard:?} says {verdict:?}");
        }
    }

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
