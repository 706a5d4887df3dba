//! Keeping memory bounded while seals are held up, by moving old transactions to the store.
//!
//! A spilled transaction is only a cache of the log. It comes back when anyone asks about it, and
//! if it has committed, when its epoch is the next to be sealed. Anyone can make up the others without
//! end, so they lie apart, where nothing has to go through them. All are scratch rows, so none is lost unseen.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use ledgerline_protocol::{
    Epoch, KeyRange, Message, Part, Peer, Request, Scan, Stamp, Write, encode,
};

use crate::admit::TRANSACTION_BYTES;
use crate::context::Context;
use crate::io::Event;
use crate::safety::vote_rules::Lock;
use crate::state::page_format::PAGE_BYTES;
use crate::state::{ScratchRows, schema};
use crate::txn::{Transaction, Transactions};

/// Closed epochs whose commits may wait in memory for their seals. Nothing else of theirs may, since
/// anyone can go on adding aborted transactions to a closed epoch.
const EPOCHS_IN_MEMORY: u64 = 3;

/// More may, while they take no more than this. What is spilled is written, read and deleted again,
/// which a replica that has a backlog to clear after an outage can least afford.
const SPILL_BEYOND_BYTES: usize = 160 << 20;

/// The room for what questions have brought back. They can come much faster than a sweep does.
const RESTORED_BYTES: usize = 16 << 20;

/// Transactions moved at a time, unless their parts come to so many bytes first.
const BATCH: usize = 512;
const BATCH_BYTES: usize = 8 << 20;

/// A name and a value.
type Row = (Vec<u8>, Vec<u8>);

pub(crate) struct Spill {
    beyond_bytes: usize,
    /// Every closed epoch through this one has been looked at for spilling.
    swept_through: Epoch,
    /// How far a sweep has got, if one is under way.
    sweep_reached: Option<Stamp>,
    /// What questions have lately brought back, each with `restored_bytes` as it was before.
    restored: VecDeque<(Stamp, usize)>,
    restored_bytes: usize,
    /// What else they have had read, whether or not anything came back.
    searched_bytes: usize,
}

impl Default for Spill {
    fn default() -> Spill {
        let (swept_through, sweep_reached, restored, restored_bytes) = Default::default();
        Spill {
            beyond_bytes: SPILL_BEYOND_BYTES,
            swept_through,
            sweep_reached,
            restored,
            restored_bytes,
            searched_bytes: 0,
        }
    }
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
            | Peer::Ack { header, .. }
            | Peer::Fallback { header, .. }
            | Peer::Propose { header, .. } => Some(header.stamp()),
            _ => None,
        },
        Message::Reply(_) => None,
    }
}

/// The rows that hold a spilled transaction's committed writes, where reads find them.
fn write_rows(stamp: Stamp, part: &Part) -> impl Iterator<Item = Row> {
    part.writes().map(move |(key, write)| {
        let row = match write {
            Write::Add(_) => schema::spilled_add(key, stamp),
            _ => schema::stamped(schema::SPILLED_WRITES, key.as_str(), stamp),
        };
        (row, encode(&(stamp, write)))
    })
}

/// The rows that stand for the locks on what a spilled commit has read, where late votes find them.
fn read_rows(stamp: Stamp, part: &Part) -> impl Iterator<Item = Row> {
    // A record that it has written conflicts by that row. An add may have read its counter too.
    let keys = part
        .items
        .iter()
        .filter(|item| item.read.is_some() && matches!(item.write, None | Some(Write::Add(_))));
    let keys = keys.map(move |item| {
        let row = schema::stamped(schema::SPILLED_READS, item.key.as_str(), stamp);
        (row, encode(&None::<KeyRange>))
    });
    let ranges = part.scans.iter().zip(0..).map(move |(Scan { range, .. }, number)| {
        (schema::spilled_range(&range.prefix, stamp, number), encode(&Some(range)))
    });
    keys.chain(ranges)
}

fn all_rows(transaction: &Transaction) -> impl Iterator<Item = Row> {
    let stamp = transaction.header.stamp();
    let row = schema::spilled(transaction.is_committed(), stamp);
    let committed = transaction.committed_part().into_iter();
    let rows = committed.flat_map(move |it| write_rows(stamp, it).chain(read_rows(stamp, it)));
    rows.chain([(row, encode(transaction))])
}

/// The range that has just a transaction's own row, if it is spilled.
fn own_row(committed: bool, stamp: Stamp) -> Range<Vec<u8>> {
    let name = schema::spilled(committed, stamp);
    name.clone()..schema::just_after(&name)
}

/// Also says whether it is full, so that there may be more.
fn next_batch<'a>(transactions: impl Iterator<Item = &'a Transaction>) -> (Vec<Stamp>, bool) {
    let (mut stamps, mut bytes) = (Vec::new(), 0);
    for transaction in transactions {
        stamps.push(transaction.header.stamp());
        bytes += transaction.committed_part().map_or(0, |part| part.bytes());
        if stamps.len() >= BATCH || bytes >= BATCH_BYTES {
            return (stamps, true);
        }
    }
    (stamps, false)
}

fn first_to_spill_whole(cx: &Context) -> Epoch {
    cx.ledger.applied() + 1 + EPOCHS_IN_MEMORY
}

/// While seals are held up nothing leaves the disk, and every part takes room, even one that only reads.
pub(crate) fn has_room(cx: &Context) -> bool {
    cx.closed() < first_to_spill_whole(cx) || cx.ledger.has_room_to_spill()
}

fn delete_spilled(cx: &mut Context, transactions: &[Transaction]) {
    cx.ledger.delete_scratch(&transactions.iter().flat_map(all_rows).collect());
}

impl Transactions {
    pub fn spill_beyond(&mut self, bytes: usize) {
        self.spill.beyond_bytes = bytes;
    }

    /// All that questions have ever had read, so that a caller can tell what its own has cost.
    pub fn restored_bytes(&self) -> usize {
        self.spill.restored_bytes + self.spill.searched_bytes
    }

    /// Spills a batch if seals are held up and memory is short, and says whether there may be more to spill.
    pub fn spill(&mut self, cx: &mut Context) -> bool {
        let (first, last) = (first_to_spill_whole(cx), cx.closed());
        let bytes = cx.policy.held_bytes().max(self.table.len() * TRANSACTION_BYTES);
        if last < first || last <= self.spill.swept_through || bytes < self.spill.beyond_bytes {
            return false;
        }
        // A sweep never turns back, or it would spill in every tick whatever had been asked about.
        let Range { start, end } = cx.stamps(cx.ledger.applied() + 1, last);
        let start =
            self.spill.sweep_reached.take().filter(|it| (start..end).contains(it)).unwrap_or(start);
        let old = self.table.range(start..end).filter(|(_, it)| self.may_spill(cx, it));
        let (stamps, is_full) = next_batch(old.map(|(_, transaction)| transaction));
        if !is_full {
            self.spill.swept_through = last;
        } else {
            self.spill.sweep_reached = stamps.last().copied();
        }
        if stamps.is_empty() {
            return false;
        }
        self.move_out(cx, stamps);
        cx.wake_by(cx.now);
        true
    }

    fn move_out(&mut self, cx: &mut Context, stamps: Vec<Stamp>) {
        cx.events.note(Event::Spilled);
        let mut batch = ScratchRows::new();
        for stamp in stamps {
            let mut transaction = self.evict(cx, stamp);
            if !transaction.is_committed() {
                (transaction.part, transaction.part_logged) = (None, false);
            }
            let writes = transaction.part.iter().flat_map(|part| part.writes());
            writes.for_each(|(key, _)| cx.ledger.note_spilled_write(key));
            batch.extend(all_rows(&transaction));
        }
        cx.ledger.write_spilled(cx.closed(), &batch);
    }

    /// Of one in a closed epoch. Spilling one that is in the fallback would forget what our peers have
    /// said of it. Whoever is still owed a vote on a commit asks again.
    fn may_spill(&self, cx: &Context, transaction: &Transaction) -> bool {
        let stamp = transaction.header.stamp();
        // One that we have confirmed without any talk has no timer, so nothing would ever end it.
        let is_disputed = transaction.state.outcome().is_none()
            && self.fallbacks.get(&stamp).zip(transaction.state.view()).is_some_and(
                |(fallback, ours)| !fallback.is_quiet() || ours.confirmation(stamp).is_none(),
            );
        let is_wanted = match transaction.is_committed() {
            true => cx.epoch_of(stamp) < first_to_spill_whole(cx),
            false => is_disputed || self.appeals.has(stamp) || self.due.contains(&stamp),
        };
        !is_wanted && !self.unsettled.contains(&stamp)
    }

    fn may_be_spilled(&self, cx: &Context, stamp: Stamp) -> bool {
        let is_within = |through| (cx.ledger.applied() + 1..=through).contains(&cx.epoch_of(stamp));
        cx.ledger.spilled_through().is_some_and(is_within) && self.table.get(&stamp).is_none()
    }

    pub(crate) fn is_spilled_commit(&self, cx: &Context, stamp: Stamp) -> bool {
        // Nothing of its row need be decoded.
        let mut is_there = false;
        if self.may_be_spilled(cx, stamp) {
            cx.ledger.scan_scratch(&own_row(true, stamp), &mut |_, _| {
                is_there = true;
                ControlFlow::Break(())
            });
        }
        is_there
    }

    /// Whether acting on a message could bring a transaction back.
    pub fn may_restore_for(&self, cx: &Context, message: &Message) -> bool {
        cx.ledger.spilled_through().is_some()
            && subject(message).is_some_and(|stamp| self.may_be_spilled(cx, stamp))
    }

    /// It may spill any other transaction that it has brought back.
    pub(crate) fn restore(&mut self, cx: &mut Context, stamp: Stamp) {
        if !self.may_be_spilled(cx, stamp) {
            return;
        }
        let mut get = |committed| {
            let (found, work_bytes) = cx.ledger.first_scratch(&own_row(committed, stamp));
            self.spill.searched_bytes += work_bytes;
            found
        };
        if let Some(transaction) = get(true).or_else(|| get(false)) {
            self.make_room_to_restore(cx);
            self.bring_back(cx, vec![transaction]);
            self.spill.restored.push_back((stamp, self.spill.restored_bytes));
            self.spill.restored_bytes += self.table[&stamp].charge.bytes.max(TRANSACTION_BYTES);
        }
    }

    fn make_room_to_restore(&mut self, cx: &mut Context) {
        let total_bytes = self.spill.restored_bytes;
        let is_old = |(_, before): &mut (Stamp, usize)| total_bytes - *before > RESTORED_BYTES;
        while let Some((stamp, _)) = self.spill.restored.pop_front_if(is_old) {
            if self.table.get(&stamp).is_some_and(|known| self.may_spill(cx, known)) {
                self.move_out(cx, vec![stamp]);
            }
        }
    }

    pub(crate) fn restore_commits(&mut self, cx: &mut Context, epoch: Epoch) {
        let stamps = cx.stamps(epoch, epoch);
        self.take_spilled_commits(cx, stamps, Self::bring_back);
    }

    /// Brings back one batch of the commits in `rest`, and takes them off it.
    pub fn restore_some_commits(&mut self, cx: &mut Context, rest: &mut Range<Stamp>) {
        let commits = self.spilled_commits(cx, rest.clone());
        rest.start = commits.last().map_or(rest.end, |last| last.header.stamp().next());
        if !commits.is_empty() {
            self.bring_back(cx, commits);
        }
    }

    /// Hands `take` a batch at a time. It does not look again where they were, which a store does slowly.
    fn take_spilled_commits(
        &mut self,
        cx: &mut Context,
        mut rest: Range<Stamp>,
        take: fn(&mut Self, &mut Context, Vec<Transaction>),
    ) {
        loop {
            let commits = self.spilled_commits(cx, rest.clone());
            let Some(last) = commits.last() else { return };
            rest.start = last.header.stamp().next();
            take(self, cx, commits);
        }
    }

    fn bring_back(&mut self, cx: &mut Context, transactions: Vec<Transaction>) {
        cx.events.note(Event::Restored);
        delete_spilled(cx, &transactions);
        for mut transaction in transactions {
            let (stamp, lock) = (transaction.header.stamp(), transaction.due_lock());
            assert_ne!(lock, Lock::Prepared, "what is prepared is never spilled");
            if transaction.part.is_some() {
                transaction.weigh(cx);
            }
            self.table.get_or_add(stamp, || transaction);
            self.set_lock(cx, stamp, lock);
        }
    }

    /// What did not commit is left until the whole spill goes. Nothing looks for it in an applied epoch.
    pub(crate) fn drop_spilled_through(&mut self, cx: &mut Context, epoch: Epoch) {
        match cx.ledger.spilled_through() {
            None => {}
            Some(through) if through <= epoch => cx.ledger.clear_spill(),
            Some(_) => {
                let stamps = cx.stamps(cx.ledger.applied() + 1, epoch);
                self.take_spilled_commits(cx, stamps, |_, cx, it| delete_spilled(cx, &it));
            }
        }
    }

    /// The first batch of the spilled commits in a range.
    pub fn spilled_commits(&self, cx: &Context, stamps: Range<Stamp>) -> Vec<Transaction> {
        let (mut transactions, mut bytes) = (Vec::new(), 0);
        let rows = schema::spilled(true, stamps.start)..schema::spilled(true, stamps.end);
        cx.ledger.scan_scratch(&rows, &mut |_, row| {
            transactions.extend(cx.ledger.parse::<Transaction>(row));
            bytes += row.len();
            let full = transactions.len() >= BATCH || bytes >= PAGE_BYTES;
            if full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        transactions
    }
}

#[cfg(test)]
mod tests;
