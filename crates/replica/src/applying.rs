//! Moving a sealed epoch from memory into the store, a slice at a time so that voting goes on.
//!
//! A tick does this at a pace, through `apply_for`. Replay has no one to keep waiting, and repeats
//! `apply_next` until nothing is left.

use std::ops::Range;

use ledgerline_protocol::{Decision, Epoch, Key, Seal, Stamp, Timestamp, Write};

use crate::claims::Hold;
use crate::rows::{self, History, Stored};
use crate::sealing::RUN_EPOCHS;
use crate::{Change, Event, Replica, Store};

/// A slice ends once it has reached any of these. They shape the history, which every replica must
/// write alike.
const SLICE_TRANSACTIONS: usize = 256;
const SLICE_WRITES: usize = 1_024;
const SLICE_BYTES: usize = 2 << 20;

/// A tick applies one more slice for every so many messages that it took in. A transaction brings at
/// least two, so however long ticks get, the store is filled faster than transactions arrive.
const MESSAGES_PER_SLICE: usize = SLICE_TRANSACTIONS;

/// An epoch's slices are spread over this share of an epoch, unless the store is behind. Every
/// replica seals at the same moment, and a burst of work would show in every commit of that moment.
const SPREAD_OVER: f64 = 0.7;

/// Large parts are few messages and many slices. So once the next epoch has closed, and its seal is
/// waiting for this one to be applied, a tick applies at least this many.
const SLICES_WHEN_LATE: usize = 64;

pub(crate) struct Applying {
    seal: Seal,
    next_row: u32,
    /// Where the next slice begins. What aborted stays to the end, and must not be passed every time.
    rest: Range<Stamp>,
    next_slice_at: Timestamp,
}

impl Applying {
    pub fn epoch(&self) -> Epoch {
        self.seal.report.epoch
    }
}

impl<S: Store> Replica<S> {
    /// Applies as much as keeps up with a tick of so many `messages`.
    pub(crate) fn apply_for(&mut self, messages: usize) {
        let is_late = self.standing().closed > self.ledger.applied() + 1;
        let least = if is_late { SLICES_WHEN_LATE } else { 1 };
        for _ in 0..least + messages / MESSAGES_PER_SLICE {
            if let Some(applying) = &self.applying
                && self.now < applying.next_slice_at
                && !is_late
            {
                return self.wake_by(applying.next_slice_at);
            }
            if !self.apply_next() {
                return;
            }
        }
    }

    /// Applies one slice, or a run of empty epochs, and says whether there was a seal to apply.
    pub(crate) fn apply_next(&mut self) -> bool {
        let mut steps = 0;
        while steps < RUN_EPOCHS && self.take_applying_step() {
            steps += 1;
            if self.applying.is_some() {
                break;
            }
        }
        steps > 0
    }

    /// Applies one slice, or ends an epoch that has none left.
    fn take_applying_step(&mut self) -> bool {
        if self.applying.is_none() {
            self.begin_applying();
        }
        let Some(mut applying) = self.applying.take() else { return false };
        let slice = self.next_slice(applying.rest.clone());
        if let Some(last) = slice.last() {
            applying.rest.start = *last;
            if applying.next_row > 1 {
                self.events.note(Event::FurtherSlice);
            }
            self.apply_slice(&slice, rows::history(applying.epoch(), applying.next_row));
            applying.next_row += 1;
            if slice.len() == SLICE_TRANSACTIONS {
                let share = slice.len() as f64 / f64::from(applying.seal.report.count);
                let pause = self.charter.timing().epoch().mul_f64(SPREAD_OVER * share);
                applying.next_slice_at = applying.next_slice_at + pause;
            }
            self.applying = Some(applying);
        } else {
            self.events.note(Event::EpochApplied);
            self.reach(applying.seal);
            // Peers answer each beacon with the next seal, and a gap may be dozens long.
            if self.is_in_a_gap(self.ledger.applied() + 1) {
                self.send_beacons();
            }
        }
        self.wake_by(self.now);
        true
    }

    /// Begins on the next epoch if it is sealed, and we hold all that committed in it.
    fn begin_applying(&mut self) {
        let epoch = self.ledger.applied() + 1;
        let mark = &self.ledger.mark;
        let copy_is_ahead = mark.copying.is_some() || mark.frontier > epoch || mark.base >= epoch;
        if copy_is_ahead || !self.sealing.seals.contains_key(&epoch) {
            return;
        }
        let ids = self.committed_ids();
        let mut unsettled = self.unsettled.range(self.stamps(epoch, epoch));
        let lacks_a_part = unsettled.any(|stamp| self.transactions[stamp].lacks_committed_part());
        let seal = &self.sealing.seals[&epoch];
        if lacks_a_part || !ids.matches(&seal.report) {
            return;
        }
        let seal = seal.clone();
        self.catching_up.cancel();
        self.archive.remember(seal.clone(), ids);
        self.ledger.mark.frontier = epoch;
        self.ledger.write(vec![rows::put(rows::history(epoch, 0), &History::Seal(seal.clone()))]);
        let rest = self.stamps(epoch, epoch);
        self.applying = Some(Applying { seal, next_row: 1, rest, next_slice_at: self.now });
    }

    fn next_slice(&self, rest: Range<Stamp>) -> Vec<Stamp> {
        let (mut slice, mut writes, mut bytes) = (Vec::new(), 0, 0);
        for (stamp, transaction) in self.transactions.range(rest) {
            let (Some(Decision::Commit), Some(part)) = (transaction.outcome, &transaction.part)
            else {
                continue;
            };
            slice.push(*stamp);
            writes += part.writes().count();
            bytes += part.bytes();
            if slice.len() >= SLICE_TRANSACTIONS || writes >= SLICE_WRITES || bytes >= SLICE_BYTES {
                break;
            }
        }
        slice
    }

    fn apply_slice(&mut self, slice: &[Stamp], history_row: Vec<u8>) {
        let transactions: Vec<_> = slice.iter().map(|stamp| self.evict(*stamp)).collect();
        let mut writes = Vec::new();
        for (stamp, transaction) in slice.iter().zip(&transactions) {
            let written = transaction.part.iter().flat_map(|part| part.writes());
            writes.extend(written.map(|(key, write)| (key, stamp, write)));
        }
        // Stable, so that each key's writes stay in serial order.
        writes.sort_by_key(|(key, ..)| *key);
        let by_key = writes.chunk_by(|(one, ..), (other, ..)| one == other);
        let mut batch = Vec::with_capacity(writes.len() + 2);
        batch.extend(by_key.clone().map(|writes| self.row_after(writes)));
        let keys = by_key.map(|writes| writes[0].0.clone()).collect();
        let headers = transactions.into_iter().map(|transaction| transaction.header).collect();
        batch.push(rows::put(history_row, &History::Slice { keys, headers }));
        self.ledger.write(batch);
    }

    /// What one key holds after its writes. Only an add depends on what it held before.
    fn row_after(&self, writes: &[(&Key, &Stamp, &Write)]) -> Change {
        let (key, _, first) = writes[0];
        let mut stored =
            if matches!(first, Write::Add(_)) { self.ledger.stored(key) } else { None };
        for (_, stamp, write) in writes {
            stored = Stored::after(stored, **stamp, write);
        }
        rows::data(key, stored.as_ref())
    }

    /// The store now holds exactly the state at `seal`, whether we applied it or copied it from peers.
    /// Whatever is left of its epochs has aborted, or is in the store already.
    pub(crate) fn reach(&mut self, seal: Seal) {
        let epoch = seal.report.epoch;
        self.drop_spilled_through(epoch);
        let end = self.stamps(epoch, epoch).end;
        while let Some(stamp) = self.transactions.first().filter(|first| *first < end) {
            if self.transactions[&stamp].hold != Hold::Committed {
                self.send_receipts(stamp);
            }
            self.evict(stamp);
        }
        self.fetches = self.fetches.split_off(&end);
        self.due = self.due.split_off(&end);

        let mark = &mut self.ledger.mark;
        (mark.seal, mark.base, mark.frontier) = (Some(seal.clone()), epoch, epoch);
        self.ledger.write(Vec::new());
        self.ledger.pin();
        self.amending.note_new_data();
        self.keep_seal(seal);
    }
}
