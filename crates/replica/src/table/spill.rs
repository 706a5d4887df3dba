//! Keeping memory bounded while seals are held up, by moving old transactions to the store.
//!
//! A spilled entry keeps all that it had heard, and its timer. It comes back when anyone speaks of it, and
//! if it has committed, when its epoch is the next to be sealed. Anyone can make up the others without
//! end, so they lie apart, where nothing has to go through them. All are scratch rows, so none is lost unseen.

mod rows;

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use ledgerline_protocol::{Epoch, Stamp};

use self::rows::all_rows;
use super::{Entry, Handle, Outline, Table};
use crate::admit::TRANSACTION_BYTES;
use crate::context::{Content, Context, EPOCHS_IN_MEMORY};
use crate::io::Event;
use crate::safety::vote_rules::Lock;
use crate::state::ScratchRows;
use crate::state::page_format::PAGE_BYTES;

/// The room for what questions have brought back. They can come much faster than a sweep does.
const RESTORED_BYTES: usize = 16 << 20;

/// Transactions moved at a time, unless their parts come to so many bytes first.
const BATCH: usize = 512;
const BATCH_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct Spill {
    /// It spills whatever it may, though memory is not short.
    is_eager: bool,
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

impl Spill {
    /// A start takes in transactions of epochs that have long been closed, and in any order.
    pub(super) fn sweep_again(&mut self, epoch: Epoch) {
        self.swept_through = self.swept_through.min(epoch - 1);
    }
}

/// Also says whether it is full, so that there may be more.
fn next_batch<'a>(entries: impl Iterator<Item = &'a Entry>) -> (Vec<Stamp>, bool) {
    let (mut stamps, mut bytes) = (Vec::new(), 0);
    for entry in entries {
        stamps.push(entry.stamp);
        bytes += entry.committed_part().map_or(0, |part| part.bytes());
        if stamps.len() >= BATCH || bytes >= BATCH_BYTES {
            return (stamps, true);
        }
    }
    (stamps, false)
}

fn first_to_spill_whole(cx: &Context) -> Epoch {
    cx.ledger.applied() + 1 + EPOCHS_IN_MEMORY
}

/// The first batch of the spilled commits in a range, or of the others, and whether it is full.
fn spilled(cx: &Context, committed: bool, stamps: Range<Stamp>) -> (Vec<Entry>, bool) {
    let (mut entries, mut is_full) = (Vec::new(), false);
    rows::scan(&cx.ledger, committed, stamps, |entry, bytes| {
        entries.push(entry);
        is_full = entries.len() >= BATCH || bytes >= PAGE_BYTES;
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    (entries, is_full)
}

fn delete_spilled(cx: &mut Context, entries: &[Entry]) {
    cx.ledger.delete_scratch(&entries.iter().flat_map(all_rows).collect());
}

impl Table {
    pub fn spill_eagerly(&mut self) {
        self.spill.is_eager = true;
    }

    /// All that questions have ever had read, so that a caller can tell what its own has cost.
    pub fn restored_bytes(&self) -> usize {
        self.spill.restored_bytes + self.spill.searched_bytes
    }

    /// Spills a batch if seals are held up and memory is short, and says whether there may be more to spill.
    pub fn spill(&mut self, cx: &mut Context) -> bool {
        self.make_room_to_restore(cx);
        let (first, last) = (first_to_spill_whole(cx), cx.closed());
        let is_short = || self.spill.is_eager || cx.policy.is_short_of_room(self.len());
        if last < first || last <= self.spill.swept_through || !is_short() {
            return false;
        }
        // A sweep never turns back, or it would spill in every tick whatever had been asked about.
        let Range { start, end } = cx.stamps(cx.ledger.applied() + 1, last);
        let start =
            self.spill.sweep_reached.take().filter(|it| (start..end).contains(it)).unwrap_or(start);
        let old = self.range(start..end).filter(|it| self.may_spill(cx, it));
        let (stamps, is_full) = next_batch(old);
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
            let handle = self.find(stamp).expect("it is in memory");
            let entry = &mut self.entries[handle];
            self.spilled_alarms.extend(entry.alarm().map(|at| (at, stamp)));
            if !entry.is_committed() {
                (entry.part, entry.part_logged) = (None, false);
            }
            let writes = entry.part.iter().flat_map(|part| part.writes());
            writes.for_each(|(key, _)| cx.ledger.note_spilled_write(key));
            batch.extend(all_rows(entry));
            self.evict(cx, handle);
        }
        cx.ledger.write_spilled(cx.closed(), &batch);
    }

    /// Of one in a closed epoch. What a stage has yet to look at is spilled by the next sweep.
    fn may_spill(&self, cx: &Context, entry: &Entry) -> bool {
        let is_wanted = match entry.is_committed() {
            true => cx.epoch_of(entry.stamp) < first_to_spill_whole(cx),
            false => entry.lock != Lock::None || self.to_vote.contains(&entry.stamp),
        };
        !is_wanted && entry.is_queued == [false; 2] && !entry.is_unsettled
    }

    pub fn may_be_spilled(&self, cx: &Context, stamp: Stamp) -> bool {
        let is_within = |through| (cx.ledger.applied() + 1..=through).contains(&cx.epoch_of(stamp));
        cx.ledger.spilled_through().is_some_and(is_within) && self.find(stamp).is_none()
    }

    /// Whether acting on a message could bring a transaction back.
    pub fn may_restore_for(&self, cx: &Context, message: &Content) -> bool {
        cx.ledger.spilled_through().is_some()
            && message.subject().is_some_and(|stamp| self.may_be_spilled(cx, stamp))
    }

    pub(super) fn restore(&mut self, cx: &mut Context, stamp: Stamp) -> Option<Handle> {
        if !self.may_be_spilled(cx, stamp) {
            return None;
        }
        let mut get = |committed| {
            let mut found = None;
            self.spill.searched_bytes +=
                rows::scan(&cx.ledger, committed, stamp..stamp.next(), |entry, _| {
                    found = Some(entry);
                    ControlFlow::Break(())
                });
            found
        };
        let entry = get(true).or_else(|| get(false))?;
        self.bring_back(cx, vec![entry]);
        let handle = self.find(stamp)?;
        self.spill.restored.push_back((stamp, self.spill.restored_bytes));
        self.spill.restored_bytes += self[handle].charge.bytes.max(TRANSACTION_BYTES);
        Some(handle)
    }

    fn make_room_to_restore(&mut self, cx: &mut Context) {
        let total_bytes = self.spill.restored_bytes;
        let is_old = |(_, before): &mut (Stamp, usize)| total_bytes - *before > RESTORED_BYTES;
        while let Some((stamp, _)) = self.spill.restored.pop_front_if(is_old) {
            if self.get(stamp).is_some_and(|known| self.may_spill(cx, known)) {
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
        rest.start = commits.last().map_or(rest.end, |last| last.stamp.next());
        if !commits.is_empty() {
            self.bring_back(cx, commits);
        }
    }

    /// Hands `take` a batch at a time. It does not look again where they were, which a store does slowly.
    fn take_spilled_commits(
        &mut self,
        cx: &mut Context,
        mut rest: Range<Stamp>,
        take: fn(&mut Self, &mut Context, Vec<Entry>),
    ) {
        loop {
            let commits = self.spilled_commits(cx, rest.clone());
            let Some(last) = commits.last() else { return };
            rest.start = last.stamp.next();
            take(self, cx, commits);
        }
    }

    fn bring_back(&mut self, cx: &mut Context, entries: Vec<Entry>) {
        cx.events.note(Event::Restored);
        delete_spilled(cx, &entries);
        for mut entry in entries {
            let lock = entry.due_lock();
            assert_ne!(lock, Lock::Prepared, "what is held is never spilled");
            if entry.part.is_some() {
                entry.weigh(cx);
            }
            let handle = self.entries.insert(entry);
            self.set_lock(cx, handle, lock);
            self.resume_entry(cx, handle);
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
    pub fn spilled_commits(&self, cx: &Context, stamps: Range<Stamp>) -> Vec<Entry> {
        spilled(cx, true, stamps).0
    }

    /// Outlines the first so many entries of a range, spilled or not, and says where to go on if there may be more.
    pub fn outlines(
        &self,
        cx: &Context,
        stamps: Range<Stamp>,
        most: usize,
    ) -> (Vec<Outline>, Option<Stamp>) {
        let mut outlines = rows::outlines(&cx.ledger, stamps.clone(), most);
        outlines.extend(self.range(stamps).take(most).map(Outline::of));
        outlines.sort_by_key(|it| it.stamp);
        outlines.truncate(most);
        let next = outlines.last().filter(|_| outlines.len() == most).map(|it| it.stamp.next());
        (outlines, next)
    }

    /// Shows `look` the first entries of a range in serial order, spilled or not, until it breaks off or a
    /// batch has been read from the store. Says where to go on, unless it has shown them all.
    pub fn visit(
        &self,
        cx: &Context,
        stamps: Range<Stamp>,
        mut look: impl FnMut(&Entry) -> ControlFlow<()>,
    ) -> Option<Stamp> {
        let batches = [true, false].map(|committed| spilled(cx, committed, stamps.clone()));
        let full = batches.iter().filter(|(_, is_full)| *is_full);
        let cut = full.filter_map(|(entries, _)| Some(entries.last()?.stamp.next())).min();
        let end = cut.unwrap_or(stamps.end);
        let mut read = Vec::from_iter(batches.iter().flat_map(|(entries, _)| entries));
        read.retain(|entry| entry.stamp < end);
        read.sort_unstable_by_key(|entry| entry.stamp);
        let mut read = read.into_iter().peekable();
        let mut in_memory = self.range(stamps.start..end).peekable();
        loop {
            let kept = in_memory.peek().map(|entry| entry.stamp);
            let next = read.next_if(|entry| kept.is_none_or(|kept| entry.stamp < kept));
            let Some(entry) = next.or_else(|| in_memory.next()) else { return cut };
            if look(entry).is_break() {
                return Some(entry.stamp.next());
            }
        }
    }
}

#[cfg(test)]
mod tests;
