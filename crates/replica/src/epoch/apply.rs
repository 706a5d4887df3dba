//! Moving a sealed epoch from memory into the store, a slice at a time so that voting goes on.
//!
//! A tick does this at a pace, through `apply_for`. Replay has no one to keep waiting, and repeats
//! `apply_next` until nothing is left.

use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{Epoch, Part, Seal, Stamp, Version, Write};

use super::Epochs;
use super::slices::{self, CutSlice, PlacedWrite, SLICE_TRANSACTIONS, WARMED_AT_ONCE};
use crate::context::Context;
use crate::io::{Change, Event, Rows};
use crate::safety::seal_rules::RUN_EPOCHS;
use crate::safety::sign_gate::TOLERATED_LAG_EPOCHS;
use crate::state::LastWrite;
use crate::state::schema::{self, Stored};
use crate::table::Table;

/// Nearly always more than a write grows by on its way into a row and the history.
const ROW_GROWTH_BYTES: usize = 192;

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
const SLICES_WHEN_LATE: usize = 64;

pub(super) struct Applying {
    seal: Seal,
    next_row: u32,
    rest: std::vec::IntoIter<CutSlice>,
    /// What may be left on disk of the next epoch's commits, which its report will need all at once.
    spilled: Range<Stamp>,
}

fn is_late(cx: &Context) -> bool {
    cx.closed() > cx.ledger.applied() + 1
}

fn spread(cx: &Context) -> Duration {
    let share = match is_late(cx) {
        _ if cx.sealed() > cx.ledger.applied() + TOLERATED_LAG_EPOCHS => SPREAD_WHEN_BEHIND,
        true => SPREAD_WHEN_LATE,
        false => SPREAD_OVER,
    };
    cx.charter.timing().epoch().mul_f64(share)
}

/// Whether a verified seal may go into our store. If it is a later one, and cannot follow from our last,
/// then 4 replicas have forgotten a history, and nothing that they say is a reason to change ours.
pub(crate) fn check_chain(cx: &mut Context, seal: &Seal) -> bool {
    let is_broken = |ours: &&Seal| {
        let (ours, theirs) = (&ours.report, &seal.report);
        let is_unchained = theirs.epoch == ours.epoch + 1 && theirs.previous != ours.digest();
        let began_otherwise = ours.first_used > Epoch(0) && theirs.first_used != ours.first_used;
        // Keys that have long been retired could sign anything about an earlier epoch.
        is_unchained || (began_otherwise && theirs.epoch > ours.epoch)
    };
    let Some(ours) = cx.ledger.metadata().seal.as_ref().filter(is_broken) else { return true };
    match ours.clone().verify(&mut cx.verifier) {
        Ok(_) => cx.ledger.note_fork(),
        Err(_) => cx.ledger.condemn("its last seal is not a true one"),
    }
    false
}

fn apply_slice(cx: &mut Context, table: &mut Table, slice: &CutSlice, place: &[u8]) {
    let mut transactions = Vec::with_capacity(slice.stamps.len());
    for stamps in slice.stamps.chunks(WARMED_AT_ONCE) {
        table.warm_commits(cx, stamps);
        transactions.extend(stamps.iter().map(|stamp| table.evict(cx, *stamp)));
    }
    let parts = transactions.iter().map(|it| it.committed_part().expect("it has committed"));
    let parts = Vec::from_iter(parts);
    let writes = &slice.writes;
    let bytes = parts.iter().map(|part| part.bytes()).sum::<usize>();
    let mut rows = Rows::with_capacity(writes.len() + 2, bytes + writes.len() * ROW_GROWTH_BYTES);
    for writes in slices::by_key(writes) {
        let stored = stored_after(cx, &slice.stamps, &parts, writes);
        schema::push_data(&mut rows, &writes[0].item(&parts).key, stored.as_ref());
    }
    let epoch = cx.ledger.applied_or_applying();
    cx.ledger.note_written(slices::by_key(writes).map(|writes| {
        let last = writes[writes.len() - 1];
        (
            &last.item(&parts).key,
            LastWrite::of(epoch, &slice.stamps, last.by.into(), last.write(&parts)),
        )
    }));
    rows.push((place, Some(&slice.history_row)));
    let firsts = slices::by_key(writes).map(|writes| writes[0]);
    let keys = firsts.filter(|first| !creates(&parts, *first)).map(|first| &first.item(&parts).key);
    let replaced = cx.ledger.keep_replaced(keys.filter(|key| !cx.charter.is_index_row(key)));
    cx.ledger.write([rows, replaced].map(Change::Rows).into());
}

/// Most writes do, and have no row to replace. But a copy of a change to the charter may have come first.
fn creates(parts: &[&Part], write: PlacedWrite) -> bool {
    write.item(parts).read == Some(Version::Absent)
        && parts[usize::from(write.by)].charter_record().is_none()
}

/// What one key holds after its writes. Only an add depends on what it held before.
fn stored_after(
    cx: &Context,
    stamps: &[Stamp],
    parts: &[&Part],
    writes: &[PlacedWrite],
) -> Option<Stored> {
    let (key, first) = (&writes[0].item(parts).key, writes[0].write(parts));
    let mut stored =
        if matches!(first, Write::Add(_)) { cx.ledger.counter_to_add_to(key) } else { None };
    for placed in writes {
        stored = Stored::after(stored, stamps[usize::from(placed.by)], placed.write(parts));
    }
    stored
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

    /// Applies one slice, or ends an epoch that has none left.
    fn take_applying_step(&mut self, cx: &mut Context, table: &mut Table) -> bool {
        if self.applying.is_none() {
            self.begin_applying(cx, table);
        }
        let Some(mut applying) = self.applying.take() else { return false };
        if let Some(slice) = applying.rest.next() {
            if applying.next_row > 1 {
                cx.events.note(Event::FurtherSlice);
            }
            apply_slice(
                cx,
                table,
                &slice,
                &schema::history(applying.seal.report.epoch, applying.next_row),
            );
            applying.next_row += 1;
            if slice.has_many_rows {
                let share = slice.stamps.len() as f64 / f64::from(applying.seal.report.count);
                self.next_slice_at = self.next_slice_at + spread(cx).mul_f64(share);
            }
            table.restore_some_commits(cx, &mut applying.spilled);
            self.applying = Some(applying);
        } else {
            cx.events.note(Event::EpochApplied);
            self.reach(cx, table, applying.seal);
            // Peers answer each beacon with the next seal, and a gap may be dozens long.
            if self.is_in_a_gap(cx, cx.ledger.applied() + 1) {
                self.send_beacons(cx);
            }
        }
        cx.wake_by(cx.now);
        true
    }

    /// Begins on the next epoch if it is sealed, and we hold all that committed in it.
    fn begin_applying(&mut self, cx: &mut Context, table: &mut Table) {
        let epoch = cx.ledger.applied() + 1;
        if !cx.ledger.room.takes_epoch(epoch) {
            return;
        }
        let store = cx.ledger.metadata();
        let copy_is_ahead =
            store.copying.is_some() || store.frontier > epoch || store.base >= epoch;
        if copy_is_ahead || !self.seals.get(&epoch).is_some_and(|seal| check_chain(cx, seal)) {
            return;
        }
        let ids = table.committed_ids(cx);
        let mut unsettled = table.unsettled().range(cx.stamps(epoch, epoch));
        let lacks_a_part =
            unsettled.any(|stamp| table.get(*stamp).is_some_and(|it| it.lacks_committed_part()));
        let seal = &self.seals[&epoch];
        if lacks_a_part || !ids.matches(&seal.report) {
            return;
        }
        let seal = seal.clone();
        if self.own_report(cx, table).history != seal.report.history {
            return;
        }
        if !cx.poll_seeds_before(epoch) {
            return;
        }
        self.archive.remember(seal.clone(), ids);
        cx.ledger.begin_applying(&seal);
        let rest = self.sliced.take().expect("our report stands for them").slices.into_iter();
        let spilled = cx.stamps(epoch + 1, epoch + 1);
        self.applying = Some(Applying { seal, next_row: 1, rest, spilled });
        // The time that a late seal took to gather counts, or long ticks would never gain on the clock.
        let earliest = if is_late(cx) { cx.now - spread(cx) } else { cx.now };
        self.next_slice_at = self.next_slice_at.clamp(earliest, cx.now);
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
