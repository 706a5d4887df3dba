//! Moving a sealed epoch from memory into the store.
//!
//! The sealer makes [the batches](super::batches). What is left is to queue each in the store, and to forget its
//! commits in the same step, so that they can always be read. That still changes a slot for every key, so a tick does it at a
//! pace, through `apply_for`. Replay has no one to keep waiting, and repeats `apply_next` until nothing is left.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Epoch, Seal, Stamp};

use super::Epochs;
use super::batches::{STRIDE_SLICES, SliceBatch, Stride};
use super::slices::{CutSlice, SLICE_TRANSACTIONS, Sliced};
use crate::context::Context;
use crate::io::{Event, Plane, Ticket};
use crate::safety::seal_rules::RUN_EPOCHS;
use crate::table::Table;

/// A tick applies one more slice for every so many messages that it took in. A transaction brings at
/// least two, so however long ticks get, the store is filled faster than transactions arrive.
const MESSAGES_PER_SLICE: usize = SLICE_TRANSACTIONS;

/// An epoch's slices are spread over this share of an epoch. Every replica seals at the same moment,
/// and a burst of work would show in every commit of that moment.
const SPREAD_OVER: f64 = 0.7;

/// The same while the next epoch's seal is waiting. Seals that were held up for many epochs must gain
/// on the clock, but applied all at once they would starve the voting.
const SPREAD_WHEN_LATE: f64 = 0.4;

/// The same while its peers have sealed several more. At their pace it would stay behind, and vote abort
/// on every read, for as long as held-up seals resume.
const SPREAD_WHEN_BEHIND: f64 = 0.1;

/// Large parts are few messages and many slices. So once the next epoch has closed, and its seal is
/// waiting for this one to be applied, a tick applies at least this many.
const SLICES_WHEN_LATE: usize = STRIDE_SLICES;

pub(super) struct Applying {
    seal: Seal,
    sliced: Arc<Sliced>,
    /// How many of its slices the store has.
    stored: usize,
    next: Next,
    /// What may be left on disk of the next epoch's commits, which its report will need all at once.
    spilled: Range<Stamp>,
}

/// The batches of the next few slices.
enum Next {
    Begun(Ticket<Vec<SliceBatch>>),
    Ready(std::vec::IntoIter<SliceBatch>),
}

impl Applying {
    fn is_complete(&self) -> bool {
        self.stored == self.sliced.slices.len()
    }

    /// Has the sealer go on, once the store has all that it has made.
    fn begin_stride(&mut self, cx: &mut Context) {
        if matches!(&self.next, Next::Ready(rest) if rest.len() == 0) && !self.is_complete() {
            let stride = Stride::new(cx, self.sliced.clone(), self.stored);
            self.next = Next::Begun(cx.jobs.start(Plane::Sealer, || stride.run()));
        }
    }

    fn take_batch(&mut self) -> Option<SliceBatch> {
        if let Next::Begun(ticket) = &mut self.next {
            self.next = Next::Ready(ticket.take()?.into_iter());
        }
        if let Next::Ready(rest) = &mut self.next { rest.next() } else { None }
    }
}

fn is_late(cx: &Context) -> bool {
    cx.closed() > cx.ledger.applied() + 1
}

fn spread(cx: &Context) -> Duration {
    let share = match is_late(cx) {
        _ if cx.lags() => SPREAD_WHEN_BEHIND,
        true => SPREAD_WHEN_LATE,
        false => SPREAD_OVER,
    };
    cx.charter.timing().epoch().mul_f64(share)
}

/// Whether a verified seal may go into our store. If it is a later one, and cannot follow from our last,
/// then 4 replicas have forgotten a history, and nothing that they say is a reason to change ours.
pub(crate) fn check_chain(cx: &mut Context, seal: &Seal) -> bool {
    let is_broken = |ours: &&Seal| ours.report.is_contradicted_by(&seal.report, &cx.charter);
    let Some(ours) = cx.ledger.metadata().seal.as_ref().filter(is_broken) else { return true };
    match ours.clone().verify(&mut cx.verifier) {
        Ok(_) => cx.ledger.note_fork(),
        Err(_) => cx.ledger.condemn("its last seal is not a true one"),
    }
    false
}

fn apply_slice(cx: &mut Context, table: &mut Table, slice: &CutSlice, batch: SliceBatch) {
    if !batch.is_sound {
        cx.ledger.condemn("a row does not decode");
    }
    cx.ledger.locks().warm(batch.counters.iter().map(|(key, _)| key));
    batch.counters.iter().for_each(|(key, row)| cx.ledger.check_counter(key, *row));
    table.drop_commits(cx, &slice.stamps, batch.release);
    cx.ledger.write_slice(batch.rows, &batch.staged, batch.kept);
}

impl Epochs {
    /// Applies as much as keeps up with a tick of so many `messages`. Says whether we had an epoch
    /// to apply, so that there is no need to copy it.
    pub fn apply_for(&mut self, cx: &mut Context, table: &mut Table, messages: usize) -> bool {
        let mut has_applied = false;
        let least = if is_late(cx) { SLICES_WHEN_LATE } else { 1 };
        for _ in 0..least + messages / MESSAGES_PER_SLICE {
            if self.applying.is_some() && cx.now < self.next_slice_at {
                cx.wake_by(self.next_slice_at);
                break;
            }
            if cx.poll_store_is_behind() || !self.apply_next(cx, table) {
                break;
            }
            has_applied = true;
        }
        has_applied
    }

    /// Applies one slice, or a run of empty epochs, and says whether there was a seal to apply.
    pub fn apply_next(&mut self, cx: &mut Context, table: &mut Table) -> bool {
        let mut steps = 0;
        while steps < RUN_EPOCHS && self.take_applying_step(cx, table) {
            steps += 1;
            if self.applying.is_some() {
                break;
            }
        }
        steps > 0
    }

    /// Begins an epoch, applies one slice, or ends an epoch that has none left. Says whether it could do any of those.
    fn take_applying_step(&mut self, cx: &mut Context, table: &mut Table) -> bool {
        let has_begun = self.applying.is_none() && self.begin_applying(cx, table);
        if let Some(Applying { seal, sliced, .. }) = self.applying.take_if(|it| it.is_complete()) {
            cx.events.note(Event::EpochApplied);
            if !sliced.slices.is_empty() {
                cx.jobs.free(sliced);
            }
            self.reach(cx, table, seal);
            // Peers answer each beacon with the next seal, and a gap may be dozens long.
            if self.is_in_a_gap(cx, cx.ledger.applied() + 1) {
                self.send_beacons(cx);
            }
        } else if !self.apply_next_slice(cx, table) {
            return has_begun;
        }
        cx.wake_by(cx.now);
        true
    }

    /// If its batch is not ready, the sealer's result will cause a tick.
    fn apply_next_slice(&mut self, cx: &mut Context, table: &mut Table) -> bool {
        let Some(applying) = &mut self.applying else { return false };
        let Some(batch) = applying.take_batch() else { return false };
        if applying.stored > 0 {
            cx.events.note(Event::FurtherSlice);
        }
        let slice = &applying.sliced.slices[applying.stored];
        apply_slice(cx, table, slice, batch);
        if slice.has_many_rows {
            let share = slice.stamps.len() as f64 / f64::from(applying.seal.report.count);
            self.next_slice_at = self.next_slice_at + spread(cx).mul_f64(share);
        }
        applying.stored += 1;
        applying.begin_stride(cx);
        table.restore_some_commits(cx, &mut applying.spilled);
        true
    }

    /// Begins on the next epoch if it is sealed, and we hold all that committed in it. Says whether it has.
    fn begin_applying(&mut self, cx: &mut Context, table: &mut Table) -> bool {
        let epoch = cx.ledger.applied() + 1;
        let Some(sliced) = self.slices_of_seal(cx, table, epoch) else { return false };
        if !cx.poll_seeds_before(epoch) {
            return false;
        }
        let seal = self.seals[&epoch].clone();
        self.cutter.clear();
        self.archive.remember(seal.clone(), sliced.ids.clone());
        cx.ledger.begin_applying(&seal);
        let (next, spilled) = (Next::Ready(Default::default()), cx.stamps(epoch + 1, epoch + 1));
        self.applying.insert(Applying { seal, sliced, stored: 0, next, spilled }).begin_stride(cx);
        // The time that a late seal took to gather counts, or long ticks would never gain on the clock.
        let earliest = if is_late(cx) { cx.now - spread(cx) } else { cx.now };
        self.next_slice_at = self.next_slice_at.clamp(earliest, cx.now);
        true
    }

    /// Our own slices of the next `epoch`, if they are what its seal says, and the store can take them.
    fn slices_of_seal(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        epoch: Epoch,
    ) -> Option<Arc<Sliced>> {
        self.awaits_slices = false;
        let store = cx.ledger.metadata();
        let copy_is_ahead =
            store.copying.is_some() || store.frontier > epoch || store.base >= epoch;
        if copy_is_ahead || !cx.ledger.room.takes_epoch(epoch) {
            return None;
        }
        let report = self.seals.get(&epoch).filter(|seal| check_chain(cx, seal))?.report;
        let sliced = self.cutter.slices(cx, table);
        self.awaits_slices = sliced.is_none() && self.cutter.count() == report.count as usize;
        sliced.filter(|it| it.ids.matches(&report) && it.history == report.history)
    }

    /// Has the sealer cut the next epoch while this one is applied, so that held-up seals follow one another closely.
    pub(super) fn cut_ahead(&mut self, cx: &mut Context, table: &mut Table) {
        let epoch = cx.ledger.applied_or_applying() + 1;
        let is_in_memory = self.applying.as_ref().is_some_and(|it| it.spilled.is_empty());
        let is_settled = || table.unsettled().range(cx.stamps(epoch, epoch)).next().is_none();
        if is_in_memory && epoch <= cx.closed() && is_settled() {
            self.cutter.slices(cx, table);
        }
    }

    /// The store now holds exactly the state at `seal`, whether we applied it or copied it from peers.
    /// Whatever is left of its epochs has aborted, or is in the store already.
    pub fn reach(&mut self, cx: &mut Context, table: &mut Table, seal: Seal) {
        let epoch = seal.report.epoch;
        table.drop_through(cx, epoch, |cx, left| self.archive.send_receipts(cx, left));
        cx.ledger.reach(seal.clone(), &cx.charter);
        cx.gate.tenure.note_new_data();
        table.wake_lacking(cx.stamps(epoch + 1, epoch + 1));
        self.keep_seal(cx, table, seal);
    }
}
