//! What must hold in every state.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::quorum::FAULTS;

use super::shard::Shard;
use super::{Conflict, Outage, State};
use crate::HONEST;

impl Shard<'_> {
    fn has_committed(&self, tx: usize) -> bool {
        self.is_final(tx, Commit)
    }

    /// Pairs of an earlier transaction and a later one.
    fn pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        (0..self.model.transactions).flat_map(|later| (0..later).map(move |tx| (tx, later)))
    }

    /// Whether, in the state that comes `next`, a transaction commits that a later one has passed.
    pub fn is_overtaken_in(&self, next: &State) -> bool {
        let next = Shard { state: next, ..*self };
        self.pairs().any(|(earlier, later)| {
            self.has_committed(later) && !self.has_committed(earlier) && next.has_committed(earlier)
        })
    }

    pub fn unsafety(&self) -> Option<&'static str> {
        if (0..self.model.transactions).any(|tx| self.has_committed(tx) && self.is_final(tx, Abort))
        {
            return Some("a commit is reversed");
        }
        for (earlier, _) in self.pairs().filter(|(_, later)| self.has_committed(*later)) {
            match (self.model.conflict, self.has_committed(earlier)) {
                (Conflict::Overwrites, true) => return Some("two rivals commit"),
                (Conflict::Supplies, false) => return Some("a commit read what has not committed"),
                _ => {}
            }
        }
        let clearances = self.state.replicas.iter().filter(|it| it.cleared).count() + FAULTS;
        if clearances >= self.model.rules.clearances && self.has_committed(0) {
            return Some("a reader misses a write");
        }
        self.state.out_of_order.then_some("commits are out of the order of their stamps")
    }

    /// Every duty adds to the state, so they run out. If nothing is left undecided whenever they
    /// have, then every fair run decides everything.
    pub fn stall(&self) -> Option<&'static str> {
        let is_undecided = |tx: usize| {
            (0..HONEST).any(|it| self.is_up(it) && self.entry(it, tx).outcome.is_none())
        };
        let awaits_wipe = matches!(self.model.outage, Outage::Wipe { .. }) && !self.state.wiped;
        let is_stalled = self.model.must_progress
            && !awaits_wipe
            && (0..self.model.transactions).any(is_undecided)
            && self.duties().is_empty();
        is_stalled.then_some("a transaction is never decided")
    }
}
