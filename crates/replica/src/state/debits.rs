//! The unsealed debits that count against this replica's budgets. See [`Cover`](ledgerline_protocol::Cover).

use std::collections::BTreeMap;

use ledgerline_protocol::{Epoch, Key, Part};

use crate::safety::vote_rules::Lock;

/// For each account and epoch, the sum of the debits that are prepared or committed here.
///
/// It may count too much, which only sends debits the slow way, but never too little. So a commit
/// stays counted until its epoch is in the store, even if it is spilled meanwhile.
#[derive(Default)]
pub(crate) struct Debits(BTreeMap<(Key, Epoch), i128>);

impl Debits {
    pub fn note_lock(&mut self, epoch: Epoch, part: &Part, before: Lock, after: Lock) {
        let sign = match (before, after) {
            (Lock::None | Lock::Queued, Lock::Prepared | Lock::Committed) => 1,
            (Lock::Prepared, Lock::None) => -1,
            _ => return,
        };
        for (debits, amount) in part.debits() {
            let sum = self.0.entry((debits.clone(), epoch)).or_default();
            *sum = (*sum + sign * i128::from(amount)).max(0);
        }
    }

    pub fn since(&self, debits: &Key, first: Epoch) -> i128 {
        let epochs = self.0.range((debits.clone(), first)..=(debits.clone(), Epoch(u64::MAX)));
        epochs.map(|(_, sum)| sum).sum()
    }

    pub fn forget_through(&mut self, applied: Epoch) {
        self.0.retain(|(_, epoch), _| *epoch > applied);
    }
}
