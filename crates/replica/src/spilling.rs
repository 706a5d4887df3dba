//! Keeping memory bounded while seals are held up, by moving old transactions to the store.
//!
//! A spilled transaction is only a cache of the log. It comes back when anyone asks about it, and
//! if it has committed, when its epoch is the next to be sealed.

use std::ops::{ControlFlow, Range};

use ledgerline_protocol::{Decision, Epoch, Stamp};

use crate::claims::Hold;
use crate::hand_over::successor;
use crate::transaction::Transaction;
use crate::{Change, Event, Replica, Store, budgets, rows};

/// Closed epochs whose commits may wait in memory for their seals. Nothing else of theirs may, since
/// anyone can go on adding aborted transactions to a closed epoch.
const EPOCHS_IN_MEMORY: u64 = 3;

/// More may, while they take no more than this. What is spilled is written, read and deleted again,
/// which a replica that has a backlog to clear after an outage can least afford.
pub(crate) const SPILL_BEYOND_BYTES: usize = 160 << 20;

/// What a transaction takes in memory beyond its part.
const TRANSACTION_BYTES: usize = 1 << 10;

/// Transactions moved at a time.
const BATCH: usize = 512;

/// The rows that hold a spilled transaction's committed writes, where reads find them.
fn write_rows(transaction: &Transaction) -> impl Iterator<Item = Change> {
    let stamp = transaction.header.stamp();
    let part = transaction.part.iter().filter(|_| transaction.outcome == Some(Decision::Commit));
    let writes = part.flat_map(|part| part.writes());
    writes.map(move |(key, write)| rows::put(rows::spilled_write(key, stamp), &(stamp, write)))
}

fn all_rows(transaction: &Transaction) -> impl Iterator<Item = Change> {
    write_rows(transaction)
        .chain([rows::put(rows::spilled(transaction.header.stamp()), transaction)])
}

fn undo(change: Change) -> Change {
    match change {
        Change::Put { key, .. } => Change::Delete { key },
        other => other,
    }
}

impl<S: Store> Replica<S> {
    /// Spills a batch if seals are held up and memory is short, and says whether there may be more to spill.
    pub(crate) fn spill(&mut self) -> bool {
        let (first, last) = (self.ledger.applied() + 1 + EPOCHS_IN_MEMORY, self.standing().closed);
        let bytes = self.budgets.held_bytes() + self.transactions.len() * TRANSACTION_BYTES;
        if last < first || last <= self.swept_through || bytes < self.spill_beyond_bytes {
            return false;
        }
        // A sweep never turns back, or it would spill in every tick whatever had been asked about.
        let Range { start, end } = self.stamps(self.ledger.applied() + 1, last);
        let start =
            self.sweep_reached.take().filter(|it| (start..end).contains(it)).unwrap_or(start);
        let old = self.transactions.range(start..end);
        let old = old.filter(|(stamp, it)| !it.is_committed() || self.epoch_of(**stamp) >= first);
        let old = old.map(|(stamp, _)| *stamp);
        let stamps: Vec<Stamp> = old.filter(|stamp| self.is_idle(stamp)).take(BATCH).collect();
        if stamps.len() < BATCH {
            self.swept_through = last;
        } else {
            self.sweep_reached = stamps.last().copied();
        }
        if stamps.is_empty() {
            return false;
        }
        self.events.note(Event::Spilled);
        let mut batch = Vec::new();
        for stamp in stamps {
            let mut transaction = self.evict(stamp);
            if transaction.outcome != Some(Decision::Commit) {
                (transaction.part, transaction.part_logged) = (None, false);
            }
            let writes = transaction.part.iter().flat_map(|part| part.writes());
            writes.for_each(|(key, _)| self.ledger.spilled_keys.insert(key));
            batch.extend(all_rows(&transaction));
        }
        self.ledger.spilled_through = self.ledger.spilled_through.max(Some(last));
        self.ledger.write(batch);
        self.wake_by(self.now);
        true
    }

    /// Spilling one that is in the fallback would forget what our peers have said of it.
    fn is_idle(&self, stamp: &Stamp) -> bool {
        let is_disputed = self.fallbacks.contains_key(stamp)
            && self.transactions[stamp].stance.is_some()
            && self.transactions[stamp].outcome.is_none();
        !is_disputed && !self.unsettled.contains(stamp) && !self.due.contains(stamp)
    }

    fn may_be_spilled(&self, epoch: Epoch) -> bool {
        self.ledger.spilled_through >= Some(epoch)
    }

    pub(crate) fn restore(&mut self, stamp: Stamp) {
        if self.ledger.spilled_through.is_some()
            && self.may_be_spilled(self.epoch_of(stamp))
            && self.transactions.get(&stamp).is_none()
            && let Some(transaction) = self.ledger.get(None, &rows::spilled(stamp))
        {
            self.bring_back(vec![transaction]);
        }
    }

    pub(crate) fn restore_commits(&mut self, epoch: Epoch) {
        let mut rest = self.stamps(epoch, epoch);
        while self.may_be_spilled(epoch) {
            let mut transactions = self.spilled_in(rest.clone());
            let Some(last) = transactions.last() else { break };
            rest.start = successor(last.header.stamp());
            transactions.retain(Transaction::is_committed);
            if !transactions.is_empty() {
                self.bring_back(transactions);
            }
        }
    }

    fn bring_back(&mut self, transactions: Vec<Transaction>) {
        self.events.note(Event::Restored);
        self.delete_spilled(&transactions);
        for mut transaction in transactions {
            let (stamp, hold) = (transaction.header.stamp(), transaction.due_hold());
            debug_assert_ne!(hold, Hold::Prepared, "what is prepared is never spilled");
            if let Some(part) = &transaction.part {
                transaction.weight = budgets::weight(part);
                self.budgets.hold(&transaction.header, transaction.weight);
            }
            self.transactions.get_or_add(stamp, || transaction);
            self.set_hold(stamp, hold);
        }
    }

    pub(crate) fn drop_spilled_through(&mut self, epoch: Epoch) {
        match self.ledger.spilled_through {
            None => {}
            Some(through) if through <= epoch => self.ledger.clear_spill(),
            Some(_) => loop {
                let transactions = self.spilled_in(self.stamps(self.ledger.applied() + 1, epoch));
                if transactions.is_empty() || self.ledger.check().is_err() {
                    break;
                }
                self.delete_spilled(&transactions);
            },
        }
    }

    fn delete_spilled(&mut self, transactions: &[Transaction]) {
        self.ledger.store.write(transactions.iter().flat_map(all_rows).map(undo).collect());
    }

    /// The first batch of the spilled transactions in a range.
    pub(crate) fn spilled_in(&self, stamps: Range<Stamp>) -> Vec<Transaction> {
        let (mut transactions, mut bytes) = (Vec::new(), 0);
        if self.ledger.spilled_through.is_some() && !stamps.is_empty() {
            let (from, before) = (rows::spilled(stamps.start), rows::spilled(stamps.end));
            self.ledger.store.scan(None, &from, &before, &mut |_, row| {
                transactions.extend(self.ledger.parse::<Transaction>(row));
                bytes += row.len();
                let full = transactions.len() >= BATCH || bytes >= crate::pages::PAGE_BYTES;
                if full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
        }
        transactions
    }
}
