//! The unsealed debits that count against this replica's budgets. See [`Cover`](ledgerline_protocol::Cover).

use std::collections::BTreeMap;

use foldhash::HashMap;
use ledgerline_protocol::{Epoch, Key, Part, Timestamp};

use crate::safety::vote_rules::Lock;

/// Debits are summed over slices of this length. A round is charged for those of the last round that
/// share its first slice.
const SLICE_US: u64 = 4_000;

/// For each account and slice of time, the sum of the debits that are prepared or committed here.
///
/// It may count too much, which only sends debits the slow way, but never too little. So a commit
/// stays counted until its epoch is in the store, even if it is spilled meanwhile.
#[derive(Default)]
pub(crate) struct Debits(HashMap<Key, Account>);

#[derive(Default)]
struct Account {
    slices: BTreeMap<(u64, Epoch), i128>,
    /// Of all the slices. Most rounds are older than any of them.
    total: i128,
}

impl Debits {
    pub fn note_lock(
        &mut self,
        (ts, epoch): (Timestamp, Epoch),
        part: &Part,
        before: Lock,
        after: Lock,
    ) {
        let sign = match (before, after) {
            (Lock::None | Lock::Queued, Lock::Prepared | Lock::Committed) => 1,
            (Lock::Prepared, Lock::None) => -1,
            _ => return,
        };
        for (debits, amount) in part.debits() {
            let Account { slices, total } = self.0.entry(debits.clone()).or_default();
            let sum = slices.entry((ts.0 / SLICE_US, epoch)).or_default();
            let change = (sign * i128::from(amount)).max(-*sum);
            (*sum, *total) = (*sum + change, *total + change);
        }
    }

    pub fn since(&self, debits: &Key, ts: Timestamp) -> i128 {
        let Some(Account { slices, total }) = self.0.get(debits) else { return 0 };
        let first = (ts.0 / SLICE_US, Epoch(0));
        match slices.range(..first).next() {
            None => *total,
            Some(_) => slices.range(first..).map(|(_, sum)| sum).sum(),
        }
    }

    pub fn forget_through(&mut self, applied: Epoch) {
        self.0.retain(|_, Account { slices, total }| {
            let applied = slices.extract_if(.., |(_, epoch), _| *epoch <= applied);
            *total -= applied.map(|(_, sum)| sum).sum::<i128>();
            !slices.is_empty()
        });
    }
}
