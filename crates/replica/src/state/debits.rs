//! The unsealed debits that count against this replica's budgets. See [`Cover`](ledgerline_protocol::Cover).

use std::collections::BTreeMap;

use foldhash::HashMap;
use ledgerline_protocol::{Epoch, Key, Part, Timestamp};

use crate::safety::vote_rules::Lock;

/// Debits are summed over slices of this length. A round is charged for those of the last round that
/// share its first slice.
const SLICE_US: u64 = 4_000;

/// Only held-up seals give an account more slices. The older ones are then joined, each to a length of at most this share
/// of its age, which leaves under half of them however long the hold-up lasts.
const MOST_SLICES: usize = 2_048;
const AGE_PER_LENGTH: u64 = 16;

/// For each account and slice of time, the sum of the debits that are prepared or committed here.
///
/// It may count too much, which only sends debits the slow way, but never too little. So a commit
/// stays counted until its epoch is in the store, even if it is spilled meanwhile.
#[derive(Default)]
pub(crate) struct Debits {
    accounts: HashMap<Key, Account>,
    /// The debits through this epoch have been forgotten.
    applied: Epoch,
}

#[derive(Default)]
struct Account {
    /// A debit is in its own slice, or in a later one that it has been joined to.
    slices: BTreeMap<(u64, Epoch), i128>,
    /// Of all the slices. Most rounds are older than any of them.
    total: i128,
}

impl Account {
    fn add(&mut self, slice: (u64, Epoch), amount: i128) {
        *self.slices.entry(slice).or_default() += amount;
        self.total += amount;
        if self.slices.len() > MOST_SLICES {
            self.join_older_slices();
        }
    }

    /// It takes from the debit's slice or from an earlier one, so no sum from some time on becomes too small.
    fn take_back(&mut self, slice: (u64, Epoch), amount: i128) {
        if let Some((_, sum)) = self.slices.range_mut(slice..).next() {
            let taken = amount.min(*sum);
            (*sum, self.total) = (*sum - taken, self.total - taken);
        }
    }

    /// Lengths are powers of two, and begin at their multiples. So to join again and again moves a debit no further.
    fn join_older_slices(&mut self) {
        let mut joined = Vec::<((u64, Epoch), i128)>::new();
        for (slice @ (time, _), sum) in std::mem::take(&mut self.slices).into_iter().rev() {
            let age = joined.first().map_or(0, |((newest, _), _)| newest - time);
            let bits = (age / AGE_PER_LENGTH).checked_ilog2().unwrap_or(0);
            match joined.last_mut() {
                Some(((later, _), total)) if *later >> bits == time >> bits => *total += sum,
                _ => joined.push((slice, sum)),
            }
        }
        self.slices = joined.into_iter().collect();
    }
}

impl Debits {
    pub fn note_lock(
        &mut self,
        (ts, epoch): (Timestamp, Epoch),
        part: &Part,
        before: Lock,
        after: Lock,
    ) {
        let change = match (before, after) {
            _ if epoch <= self.applied => return,
            (Lock::None | Lock::Queued, Lock::Prepared | Lock::Committed) => Account::add,
            (Lock::Prepared, Lock::None) => Account::take_back,
            _ => return,
        };
        for (debits, amount) in part.debits() {
            let account = self.accounts.entry(debits.clone()).or_default();
            change(account, (ts.0 / SLICE_US, epoch), amount.into());
        }
    }

    pub fn since(&self, debits: &Key, ts: Timestamp) -> i128 {
        let Some(Account { slices, total }) = self.accounts.get(debits) else { return 0 };
        let first = (ts.0 / SLICE_US, Epoch(0));
        match slices.range(..first).next() {
            None => *total,
            Some(_) => slices.range(first..).map(|(_, sum)| sum).sum(),
        }
    }

    pub fn forget_through(&mut self, applied: Epoch) {
        self.applied = applied;
        self.accounts.retain(|_, Account { slices, total }| {
            while let Some(first) = slices.first_entry().filter(|it| it.key().1 <= applied) {
                *total -= first.remove();
            }
            !slices.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use foldhash::quality::FixedState;

    use super::*;

    /// Twenty minutes of debits, some of which come late, and some of which abort much later.
    #[test]
    fn a_long_hold_up_leaves_few_slices_which_never_count_too_little_nor_much_too_much() {
        let (mut account, mut debits) = (Account::default(), Vec::new());
        let slice = |time: u64| (time, Epoch(time / 250));
        for now in 1_000..300_000_u64 {
            let draw = |what: u8, below: u64| FixedState::default().hash_one((now, what)) % below;
            debits.push(now - draw(0, 4) / 3 * draw(1, 1_000));
            account.add(slice(debits[debits.len() - 1]), 1);
            if draw(2, 10) == 0 {
                let aborted = debits.swap_remove(draw(3, debits.len() as u64) as usize);
                account.take_back(slice(aborted), 1);
            }
            assert!(account.slices.len() <= MOST_SLICES);
        }
        for age in (0..18).map(|power| 1 << power) {
            let since = 300_000 - age;
            let exact = debits.iter().filter(|time| **time >= since).count() as i128;
            let counted = account.slices.range(slice(since)..).map(|(_, sum)| sum).sum::<i128>();
            assert!((exact..=exact * 5 / 4 + 2).contains(&counted), "{counted} for {exact}");
        }
    }
}
