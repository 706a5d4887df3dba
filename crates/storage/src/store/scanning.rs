//! Scans that count all that RocksDB passes for them, deleted rows too, and jump the [gaps](super::gaps).

use std::cell::{Cell, RefCell};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use ledgerline_protocol::limits;
use ledgerline_replica::{ROW_WORK_BYTES, Scanned, Snapshot, Visit};
use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
use rocksdb::{ErrorKind, ReadOptions};

use super::batch::{Batch, scan_through};
use super::gaps::{JUMP_ROWS, State, Stretch, Survey};
use super::{Database, Pin, View};

/// A scan that has passed more rows than this, beside those that it found, asks for a survey.
const SURVEYED_FROM_ROWS: usize = 4_096;

/// A survey goes further than any page does.
const SURVEY_ROWS: usize = 2 * limits::SCAN_ROWS;
const SURVEY_BYTES: usize = 4 * limits::SCAN_BYTES;

/// What RocksDB counts as an iterator passes it. The older rows are those that it has shown, and those that were replaced.
const OLDER_ROWS: PerfMetric = PerfMetric::InternalKeySkippedCount;
pub(super) const DELETED_ROWS: PerfMetric = PerfMetric::InternalDeleteSkippedCount;
const NEWER_ROWS: PerfMetric = PerfMetric::InternalRecentSkippedCount;

/// Gives a function that says how many such rows this thread has passed since it last said.
pub(super) fn tally<const N: usize>(metrics: [PerfMetric; N]) -> impl FnMut() -> usize {
    set_perf_stats(PerfStatsLevel::EnableCount);
    let counts = PerfContext::default();
    let count = move || metrics.iter().map(|it| counts.metric(*it) as usize).sum::<usize>();
    let mut counted = count();
    move || count() - std::mem::replace(&mut counted, count())
}

/// What an iterator comes to, after the deleted and replaced rows that it has passed on the way.
enum Stop<'a> {
    Row(&'a [u8], &'a [u8]),
    End,
    /// There were too many of those, and it does not say how far it got.
    GaveUp,
}

/// Notes the gap that ends at a `stop` in a `stretch`, if it is worth jumping, and moves `from` to where the next begins.
fn note_gap(
    found: &mut Vec<(Stretch, usize)>,
    from: &mut Vec<u8>,
    stretch: &Range<&[u8]>,
    (passed, stop): (usize, &Stop<'_>),
) {
    let (end, is_worth_it) = match *stop {
        Stop::Row(key, _) => (key, passed >= JUMP_ROWS),
        // However little lies between two gaps, it keeps them from being joined.
        Stop::End => (stretch.end, passed >= JUMP_ROWS || **from == *stretch.start),
        Stop::GaveUp => return,
    };
    found.extend((is_worth_it && **from < *end).then(|| (from.clone()..end.to_vec(), passed)));
    end.clone_into(from);
    from.push(0);
}

impl Database {
    /// Calls `visit` with each stretch of `range` that lies between the known gaps.
    fn between_gaps(
        &self,
        state: State,
        range: Range<&[u8]>,
        mut visit: impl FnMut(Range<&[u8]>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut from = range.start.to_vec();
        while *from < *range.end {
            let Some(gap) = self.gaps().first_in(state, &from..range.end) else {
                return visit(&from..range.end);
            };
            if from < gap.start {
                visit(&from..&gap.start)?;
            }
            from = gap.end;
        }
        ControlFlow::Continue(())
    }

    /// Calls `visit` at each stop, with how many rows it has passed since the last.
    fn iterate(
        &self,
        mut options: ReadOptions,
        range: Range<&[u8]>,
        mut visit: impl FnMut(usize, Stop<'_>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut passed = tally([OLDER_ROWS, DELETED_ROWS]);
        options.set_iterate_upper_bound(range.end);
        let ending = self.attempt(|rocks| {
            let mut rows = rocks.raw_iterator_opt(options);
            rows.seek(range.start);
            while let Some((key, stored)) = rows.item() {
                let value = self.vouched(key, stored);
                if value.is_none_or(|value| visit(passed(), Stop::Row(key, &value)).is_break()) {
                    return Ok(ControlFlow::Break(()));
                }
                rows.next();
            }
            match rows.status() {
                Err(error) if error.kind() == ErrorKind::Incomplete => {
                    Ok(visit(passed(), Stop::GaveUp))
                }
                status => status.map(|()| visit(passed(), Stop::End)),
            }
        });
        ending.unwrap_or(ControlFlow::Break(()))
    }

    /// It asks for a survey if that is called for, and then gives the gaps that it has passed.
    pub(super) fn scan_within(
        &self,
        (state, waiting): (State, &[Arc<Batch>]),
        options: impl Fn() -> ReadOptions,
        range: Range<&[u8]>,
        most_bytes: usize,
        visit: &mut Visit<'_>,
    ) -> (Scanned, Option<Vec<(Stretch, usize)>>) {
        let (rows, value_bytes, is_cut_short) = (Cell::new(0), Cell::new(0), Cell::new(false));
        let work_bytes = || rows.get() * ROW_WORK_BYTES + value_bytes.get();
        let found = RefCell::new(Vec::new());
        let stretch = |range: Range<&[u8]>, visit: &mut Visit<'_>| {
            let mut options = options();
            let bytes_left = most_bytes.saturating_sub(work_bytes());
            options.set_max_skippable_internal_keys(1 + (bytes_left / ROW_WORK_BYTES) as u64);
            rows.update(|rows| rows + JUMP_ROWS);
            let mut from = range.start.to_vec();
            self.iterate(options, range.clone(), |passed, stop| {
                note_gap(&mut found.borrow_mut(), &mut from, &range, (passed, &stop));
                rows.update(|rows| rows + passed);
                if let Stop::Row(_, value) = stop {
                    value_bytes.update(|bytes| bytes + value.len());
                }
                match stop {
                    Stop::Row(key, value) if work_bytes() <= most_bytes => visit(key, value),
                    Stop::End if work_bytes() <= most_bytes => ControlFlow::Continue(()),
                    _ => {
                        is_cut_short.set(true);
                        ControlFlow::Break(())
                    }
                }
            })
        };
        let base = |range: Range<&[u8]>, visit: &mut Visit<'_>| {
            self.between_gaps(state, range, |range| stretch(range, visit))
        };
        if self.failure.get().is_none() {
            let _ = scan_through(waiting, &base, range.clone(), visit);
        }
        let scanned = Scanned { work_bytes: work_bytes(), is_cut_short: is_cut_short.get() };
        let wants_survey = scanned.is_cut_short || rows.get() > SURVEYED_FROM_ROWS;
        if wants_survey {
            self.gaps().want(state.epoch(), range);
        }
        (scanned, wants_survey.then(|| found.take()))
    }
}

/// One state of the store, for a job.
pub(super) struct Lent(pub Pin, pub State);

impl Snapshot for Lent {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.view().get(key)
    }

    fn fetch(&self, keys: Vec<Vec<u8>>, room_bytes: usize) -> Vec<(usize, Option<Vec<u8>>)> {
        self.0.view().fetch(keys, room_bytes)
    }

    /// It goes through much that no one will ask for again. It never gives up, but jumps the gaps, and has any long one
    /// surveyed that it had to pass.
    fn scan(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        let (view, state) = (self.0.view(), self.1);
        let database = view.frozen.borrow_owner();
        let stretch = |range: Range<&[u8]>, visit: &mut Visit<'_>| {
            let mut last = range.start.to_vec();
            database.iterate(view.options(false), range.clone(), |passed, stop| {
                if passed > SURVEYED_FROM_ROWS {
                    database.gaps().want(state.epoch(), &last..range.end);
                }
                match stop {
                    Stop::Row(key, value) if database.is_counted(key) => {
                        key.clone_into(&mut last);
                        visit(key, value)
                    }
                    Stop::End => ControlFlow::Continue(()),
                    Stop::Row(..) | Stop::GaveUp => ControlFlow::Break(()),
                }
            })
        };
        let base = |range: Range<&[u8]>, visit: &mut Visit<'_>| {
            database.between_gaps(state, range, |range| stretch(range, visit))
        };
        if database.failure.get().is_none() {
            let _ = scan_through(&view.waiting, &base, from..before, visit);
        }
    }

    fn scan_counting(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) -> usize {
        let mut passed = tally([OLDER_ROWS, DELETED_ROWS, NEWER_ROWS]);
        self.0.view().scan_with(false, from..before, visit);
        passed()
    }

    fn scan_within(
        &self,
        range: Range<&[u8]>,
        most_bytes: usize,
        visit: &mut Visit<'_>,
    ) -> Scanned {
        let (view, state) = (self.0.view(), self.1);
        let (database, options) = (view.frozen.borrow_owner(), || view.options(true));
        database.scan_within((state, &view.waiting), options, range, most_bytes, visit).0
    }
}

impl View {
    /// Finds the gaps in what RocksDB has, from the start of a range to beyond its first page.
    pub(super) fn survey(&self, Survey { at, range }: &Survey) -> Vec<(Stretch, usize)> {
        let (database, mut found, mut rows, mut bytes) = (self.frozen.borrow_owner(), vec![], 0, 0);
        let _ = database.between_gaps(State::at(*at), &range.start..&range.end, |stretch| {
            let mut from = stretch.start.to_vec();
            database.iterate(self.options(false), stretch.clone(), |passed, stop| {
                note_gap(&mut found, &mut from, &stretch, (passed, &stop));
                match stop {
                    Stop::Row(_, value) => {
                        (rows, bytes) = (rows + 1, bytes + value.len());
                        let goes_on = rows < SURVEY_ROWS && bytes < SURVEY_BYTES;
                        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                    }
                    Stop::End => ControlFlow::Continue(()),
                    Stop::GaveUp => ControlFlow::Break(()),
                }
            })
        });
        found
    }
}
