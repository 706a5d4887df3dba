//! Keeping memory bounded while seals are held up, by moving old transactions to the store.
//!
//! A spilled transaction is only a cache of the log. It comes back when anyone asks about it, and
//! if it has committed, when its epoch is the next to be sealed. Anyone can make up the others without
//! end, so they lie apart, where nothing has to go through them.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use ledgerline_protocol::{Decision, Epoch, Message, Peer, Request, Stamp};

use crate::budgets::TRANSACTION_BYTES;
use crate::claims::Hold;
use crate::transaction::Transaction;
use crate::{Change, Event, Replica, Store, budgets, rows};

/// Closed epochs whose commits may wait in memory for their seals. Nothing else of theirs may, since
/// anyone can go on adding aborted transactions to a closed epoch.
const EPOCHS_IN_MEMORY: u64 = 3;

/// More may, while they take no more than this. What is spilled is written, read and deleted again,
/// which a replica that has a backlog to clear after an outage can least afford.
pub(crate) const SPILL_BEYOND_BYTES: usize = 160 << 20;

/// The room for what questions have brought back. They can come much faster than a sweep does.
const RESTORED_BYTES: usize = 16 << 20;

/// Transactions moved at a time.
const BATCH: usize = 512;

/// What questions have brought back into memory.
#[derive(Default)]
pub(crate) struct Restored {
    /// The latest, each with `total_bytes` as it was before.
    latest: VecDeque<(Stamp, usize)>,
    /// All that ever was, so that a caller can tell what its question has cost.
    pub total_bytes: usize,
}

/// The transaction that a message may have us look for.
fn subject(message: &Message) -> Option<Stamp> {
    match message {
        Message::Request(Request::FindHeader { stamp, .. }) => Some(*stamp),
        Message::Request(request) => request.header().map(|header| header.stamp()),
        Message::Peer(peer) => match &**peer {
            Peer::Fetch { stamp, .. } => Some(*stamp),
            Peer::Outcome { header, .. }
            | Peer::Part { header, .. }
            | Peer::Fallback { header, .. }
            | Peer::Propose { header, .. } => Some(header.stamp()),
            _ => None,
        },
        Message::Reply(_) => None,
    }
}

/// The rows that hold a spilled transaction's committed writes, where reads find them.
fn write_rows(transaction: &Transaction) -> impl Iterator<Item = Change> {
    let stamp = transaction.header.stamp();
    let part = transaction.part.iter().filter(|_| transaction.outcome == Some(Decision::Commit));
    let writes = part.flat_map(|part| part.writes());
    writes.map(move |(key, write)| rows::put(rows::spilled_write(key, stamp), &(stamp, write)))
}

fn all_rows(transaction: &Transaction) -> impl Iterator<Item = Change> {
    let row = rows::spilled(transaction.is_committed(), transaction.header.stamp());
    write_rows(transaction).chain([rows::put(row, transaction)])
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
        let (first, last) = (self.first_to_spill_whole(), self.standing().closed);
        let bytes = self.budgets.held_bytes() + self.transactions.len() * TRANSACTION_BYTES;
        if last < first || last <= self.swept_through || bytes < self.spill_beyond_bytes {
            return false;
        }
        // A sweep never turns back, or it would spill in every tick whatever had been asked about.
        let Range { start, end } = self.stamps(self.ledger.applied() + 1, last);
        let start =
            self.sweep_reached.take().filter(|it| (start..end).contains(it)).unwrap_or(start);
        let old = self.transactions.range(start..end).filter(|(_, it)| self.may_spill(it));
        let stamps: Vec<Stamp> = old.map(|(stamp, _)| *stamp).take(BATCH).collect();
        if stamps.len() < BATCH {
            self.swept_through = last;
        } else {
            self.sweep_reached = stamps.last().copied();
        }
        if stamps.is_empty() {
            return false;
        }
        self.move_out(stamps);
        self.wake_by(self.now);
        true
    }

    fn move_out(&mut self, stamps: Vec<Stamp>) {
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
        self.ledger.spilled_through = self.ledger.spilled_through.max(Some(self.standing().closed));
        self.ledger.write(batch);
    }

    fn first_to_spill_whole(&self) -> Epoch {
        self.ledger.applied() + 1 + EPOCHS_IN_MEMORY
    }

    /// Of one in a closed epoch. Spilling one that is in the fallback would forget what our peers have
    /// said of it. Whoever is still owed a vote on a commit asks again.
    fn may_spill(&self, transaction: &Transaction) -> bool {
        let stamp = transaction.header.stamp();
        let is_disputed = self.fallbacks.contains_key(&stamp)
            && transaction.stance.is_some()
            && transaction.outcome.is_none();
        let is_wanted = match transaction.is_committed() {
            true => self.epoch_of(stamp) < self.first_to_spill_whole(),
            false => is_disputed || self.due.contains(&stamp),
        };
        !is_wanted && !self.unsettled.contains(&stamp)
    }

    fn may_be_spilled(&self, stamp: Stamp) -> bool {
        let is_within =
            |through| (self.ledger.applied() + 1..=through).contains(&self.epoch_of(stamp));
        self.ledger.spilled_through.is_some_and(is_within)
            && self.transactions.get(&stamp).is_none()
    }

    /// Whether acting on a message could bring a transaction back.
    pub(crate) fn may_restore_for(&self, message: &Message) -> bool {
        self.ledger.spilled_through.is_some()
            && subject(message).is_some_and(|stamp| self.may_be_spilled(stamp))
    }

    /// It may spill any other transaction that it has brought back.
    pub(crate) fn restore(&mut self, stamp: Stamp) {
        let get =
            |committed| self.ledger.get::<Transaction>(None, &rows::spilled(committed, stamp));
        if self.may_be_spilled(stamp)
            && let Some(transaction) = get(true).or_else(|| get(false))
        {
            self.make_room_to_restore();
            self.bring_back(vec![transaction]);
            self.restored.latest.push_back((stamp, self.restored.total_bytes));
            self.restored.total_bytes += self.transactions[&stamp].weight.max(TRANSACTION_BYTES);
        }
    }

    fn make_room_to_restore(&mut self) {
        let total_bytes = self.restored.total_bytes;
        let is_old = |(_, before): &mut (Stamp, usize)| total_bytes - *before > RESTORED_BYTES;
        while let Some((stamp, _)) = self.restored.latest.pop_front_if(is_old) {
            if self.transactions.get(&stamp).is_some_and(|known| self.may_spill(known)) {
                self.move_out(vec![stamp]);
            }
        }
    }

    pub(crate) fn restore_commits(&mut self, epoch: Epoch) {
        self.take_spilled_commits(self.stamps(epoch, epoch), Self::bring_back);
    }

    /// Hands `take` a batch at a time. It does not look again where they were, which a store does slowly.
    fn take_spilled_commits(
        &mut self,
        mut rest: Range<Stamp>,
        take: fn(&mut Self, Vec<Transaction>),
    ) {
        loop {
            let commits = self.spilled_commits(rest.clone());
            let Some(last) = commits.last() else { return };
            rest.start = last.header.stamp().next();
            take(self, commits);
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

    /// What did not commit is left until the whole spill goes. Nothing looks for it in an applied epoch.
    pub(crate) fn drop_spilled_through(&mut self, epoch: Epoch) {
        match self.ledger.spilled_through {
            None => {}
            Some(through) if through <= epoch => self.ledger.clear_spill(),
            Some(_) => {
                let stamps = self.stamps(self.ledger.applied() + 1, epoch);
                self.take_spilled_commits(stamps, |replica, it| replica.delete_spilled(&it));
            }
        }
    }

    fn delete_spilled(&mut self, transactions: &[Transaction]) {
        self.ledger.store.write(transactions.iter().flat_map(all_rows).map(undo).collect());
    }

    /// The first batch of the spilled commits in a range.
    pub(crate) fn spilled_commits(&self, stamps: Range<Stamp>) -> Vec<Transaction> {
        let (mut transactions, mut bytes) = (Vec::new(), 0);
        if self.ledger.spilled_through.is_some() && !stamps.is_empty() {
            let (from, before) =
                (rows::spilled(true, stamps.start), rows::spilled(true, stamps.end));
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
