//! **Invariant: a scratch row is read just as this process wrote it, or the process starts again.**
//!
//! Scratch rows hold what would be in memory if it had room, and every start writes them anew. A store can lose a
//! row or bring back an old one, and no seal would show it. So each space is cut into *spans* of a few kilobytes,
//! and memory has the sum of each span's rows. A read takes a whole span, and holds it against its sum.
//!
//! ```text
//!   memory   | sum       | sum           | 0 | sum      |
//!   store    | row row   | row row row   |   | document |
//! ```

use std::cell::Cell;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::{Bound, ControlFlow, Range};

use borsh::BorshDeserialize;

use super::ledger::Ledger;
use super::schema;
use crate::io::{Change, ROW_WORK_BYTES, Rows, Store, Visit};

/// A span is cut once so much has been written to it. That costs about as much to read as to find.
const SPAN_BYTES: usize = 16 << 10;

/// Into about so many. Each cut has to find and read it.
const PIECES: usize = 4;

/// For the spans of one space. Beyond this they are joined, and may grow twice as long.
const MEMORY_BYTES: usize = 32 << 20;

/// What a span takes of that, beside its name.
const SPAN_MEMORY_BYTES: usize = 96;

/// What it costs to pass an empty one, in bytes of reading.
const EMPTY_WORK_BYTES: usize = 16;

/// Values by their names.
pub(crate) type ScratchRows = BTreeMap<Vec<u8>, Vec<u8>>;

type Name = Box<[u8]>;

fn row_bytes(name: &[u8], value: &[u8]) -> usize {
    ROW_WORK_BYTES + name.len() + value.len()
}

/// Of some rows. A loss always shows in the bytes, and an exchange shows in the hash.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Sum {
    bytes: usize,
    hash: u64,
}

impl Sum {
    fn plus(self, other: Sum) -> Sum {
        Sum { bytes: self.bytes.wrapping_add(other.bytes), hash: self.hash ^ other.hash }
    }

    fn minus(self, other: Sum) -> Sum {
        Sum { bytes: self.bytes.wrapping_sub(other.bytes), hash: self.hash ^ other.hash }
    }
}

#[derive(Clone, Copy, Default)]
struct Span {
    sum: Sum,
    /// With rows that have been deleted, since a read has to pass those too.
    written_bytes: usize,
}

/// The store does not have what a sum says.
struct Lost;

pub(super) struct Space {
    /// Each by the name at which it starts. The first starts with the space.
    spans: BTreeMap<Name, Span>,
    span_bytes: usize,
    memory_bytes: usize,
    most_memory_bytes: usize,
    hasher: RandomState,
    /// A vote looks at each key several times, and a scan at neighbours.
    last_read: Cell<Option<(Name, Rows)>>,
}

impl Space {
    fn new(space: u8, most_memory_bytes: usize) -> Space {
        let (spans, memory_bytes, hasher, last_read) = Default::default();
        let span_bytes = SPAN_BYTES;
        let mut new =
            Space { spans, span_bytes, memory_bytes, most_memory_bytes, hasher, last_read };
        new.begin_span(&schema::start(space), Span::default());
        new
    }

    fn begin_span(&mut self, start: &[u8], span: Span) {
        self.spans.entry(start.into()).or_insert_with(|| {
            self.memory_bytes += SPAN_MEMORY_BYTES + start.len();
            span
        });
    }

    fn sum(&self, name: &[u8], value: &[u8]) -> Sum {
        Sum { bytes: row_bytes(name, value), hash: self.hasher.hash_one((name, value)) }
    }

    fn start_of(&self, name: &[u8]) -> &Name {
        let mut earlier = self.spans.range::<[u8], _>((Bound::Unbounded, Bound::Included(name)));
        earlier.next_back().expect("the first span starts with the space").0
    }

    fn span_of(&mut self, name: &[u8]) -> &mut Span {
        *self.last_read.get_mut() = None;
        let bounds = (Bound::Unbounded, Bound::Included(name));
        let mut earlier = self.spans.range_mut::<[u8], _>(bounds);
        earlier.next_back().expect("the first span starts with the space").1
    }

    /// Says whether the row's span has become too long.
    fn add(&mut self, name: &[u8], value: &[u8]) -> bool {
        let (sum, span) = (self.sum(name, value), self.span_of(name));
        (span.sum, span.written_bytes) = (span.sum.plus(sum), span.written_bytes + sum.bytes);
        span.written_bytes > self.span_bytes
    }

    fn remove(&mut self, name: &[u8], value: &[u8]) {
        let (sum, span) = (self.sum(name, value), self.span_of(name));
        span.sum = span.sum.minus(sum);
    }

    /// The rows of a span that is not empty. It has the sum of each `note`d, and passes no deleted row after the last.
    fn read(
        &self,
        store: &(impl Store + ?Sized),
        start: &[u8],
        mut note: impl FnMut(Sum),
    ) -> Result<Rows, Lost> {
        let mut later = self.spans.range::<[u8], _>((Bound::Excluded(start), Bound::Unbounded));
        let end = later.next().map_or_else(|| schema::end(start[0]), |(next, _)| next.to_vec());
        let (expected, mut found, mut rows) =
            (self.spans[start].sum, Sum::default(), Rows::default());
        store.scan(None, start, &end, &mut |name, value| {
            let sum = self.sum(name, value);
            found = found.plus(sum);
            note(sum);
            rows.push((name, Some(value)));
            match found.bytes < expected.bytes {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        });
        (found == expected).then_some(rows).ok_or(Lost)
    }

    /// Says what it cost, beyond the rows that it visited.
    fn scan(
        &self,
        store: &(impl Store + ?Sized),
        range: &Range<Vec<u8>>,
        visit: &mut Visit<'_>,
    ) -> Result<usize, Lost> {
        let from = (Bound::Included(&**self.start_of(&range.start)), Bound::Unbounded);
        let spans = self.spans.range::<[u8], _>(from).take_while(|(it, _)| ***it < *range.end);
        let (mut work_bytes, mut visited_bytes) = (0, 0);
        for (start, span) in spans {
            work_bytes += EMPTY_WORK_BYTES;
            if span.sum == Sum::default() {
                continue;
            }
            let rows = match self.last_read.take().filter(|(last, _)| last == start) {
                Some((_, rows)) => rows,
                None => {
                    work_bytes += span.sum.bytes;
                    self.read(store, start, drop)?
                }
            };
            let within = rows.starting_at(&range.start).take_while(|(it, _)| **it < *range.end);
            let flow = within.map(whole).try_for_each(|(name, value)| {
                visited_bytes += row_bytes(name, value);
                visit(name, value)
            });
            self.last_read.set(Some((start.clone(), rows)));
            if flow.is_break() {
                break;
            }
        }
        Ok(work_bytes.saturating_sub(visited_bytes))
    }

    /// Cuts the span of a row if it is too long. A document gets one of its own, so that no one else has to load it.
    fn cut(&mut self, store: &(impl Store + ?Sized), name: &[u8]) -> Result<(), Lost> {
        let start = self.start_of(name).clone();
        let Span { sum, written_bytes } = self.spans[&start];
        let is_alone = || *start == *name && self.spans.contains_key(&*schema::just_after(name));
        if written_bytes <= self.span_bytes || is_alone() {
            return Ok(());
        }
        let mut sums = Vec::new();
        let rows = self.read(store, &start, |sum| sums.push(sum))?;
        // It may have any of the deleted rows.
        let piece = Span { sum: Sum::default(), written_bytes: self.span_bytes / PIECES };
        let (share, mut last) = (sum.bytes.min(self.span_bytes) / PIECES, &*start);
        *self.span_of(&start) = piece;
        for ((name, _), sum) in rows.iter().zip(sums) {
            if sum.bytes > share {
                self.begin_span(name, piece);
                self.begin_span(&schema::just_after(name), piece);
            } else if self.span_of(name).sum.bytes >= share {
                let shared = last.iter().zip(name).take_while(|(one, other)| one == other).count();
                self.begin_span(&name[..=shared], piece);
            }
            let span = self.span_of(name);
            span.sum = span.sum.plus(sum);
            (span.written_bytes, last) = (span.written_bytes.max(span.sum.bytes), name);
        }
        Ok(())
    }

    fn fit_into_memory(&mut self) {
        while self.memory_bytes > self.most_memory_bytes {
            self.span_bytes *= 2;
            let mut joined = Vec::<(Name, Span)>::new();
            for (start, span) in std::mem::take(&mut self.spans) {
                match joined.last_mut() {
                    Some((_, last))
                        if last.written_bytes + span.written_bytes <= self.span_bytes =>
                    {
                        last.sum = last.sum.plus(span.sum);
                        last.written_bytes += span.written_bytes;
                        self.memory_bytes -= SPAN_MEMORY_BYTES + start.len();
                    }
                    _ => joined.push((start, span)),
                }
            }
            (self.spans, self.last_read) = (joined.into_iter().collect(), Cell::new(None));
        }
    }
}

fn whole<'a>((name, value): (&'a [u8], Option<&'a [u8]>)) -> (&'a [u8], &'a [u8]) {
    (name, value.unwrap_or_default())
}

/// The spaces that have been written to since they were cleared.
pub(super) struct Scratch {
    spaces: BTreeMap<u8, Space>,
    most_memory_bytes: usize,
}

impl Default for Scratch {
    fn default() -> Scratch {
        Scratch { spaces: BTreeMap::new(), most_memory_bytes: MEMORY_BYTES }
    }
}

impl Scratch {
    pub fn has(&self, space: u8) -> bool {
        self.spaces.contains_key(&space)
    }

    fn space_of(&mut self, name: &[u8]) -> &mut Space {
        self.spaces.entry(name[0]).or_insert_with(|| Space::new(name[0], self.most_memory_bytes))
    }
}

impl<S: Store + ?Sized> Ledger<S> {
    /// None of these names may have a row.
    pub(super) fn put_scratch(&mut self, rows: &ScratchRows) {
        let (mut batch, mut crowded) = (Rows::default(), Vec::new());
        for (name, value) in rows {
            batch.push((name, Some(value)));
            crowded.extend(self.scratch.space_of(name).add(name, value).then_some(name));
        }
        self.written_bytes += batch.bytes();
        self.store.write(vec![Change::Rows(batch)]);
        let mut cut = |name: &Vec<u8>| self.scratch.space_of(name).cut(&self.store, name);
        if crowded.into_iter().try_for_each(&mut cut).is_err() {
            self.note_loss();
        }
        self.scratch.spaces.values_mut().for_each(Space::fit_into_memory);
    }

    /// Each must be there, with that value.
    pub fn delete_scratch(&mut self, rows: &ScratchRows) {
        let mut batch = Rows::default();
        for (name, value) in rows {
            batch.push((name, None));
            self.scratch.space_of(name).remove(name, value);
        }
        self.store.write(vec![Change::Rows(batch)]);
    }

    pub(super) fn clear_scratch(&mut self, spaces: &[u8]) {
        self.scratch.spaces.retain(|space, _| !spaces.contains(space));
        self.store.write(spaces.iter().copied().map(schema::clear).collect());
    }

    /// Visits the rows of a range in one space, and says what else it had to read, in bytes.
    pub fn scan_scratch(&self, range: &Range<Vec<u8>>, visit: &mut Visit<'_>) -> usize {
        let space = self.scratch.spaces.get(&range.start[0]).filter(|_| !range.is_empty());
        let scanned = space.map_or(Ok(0), |space| space.scan(&self.store, range, visit));
        scanned.inspect_err(|Lost| self.note_loss()).unwrap_or(0)
    }

    /// The same for the first row only.
    pub fn first_scratch<T: BorshDeserialize>(&self, range: &Range<Vec<u8>>) -> (Option<T>, usize) {
        let mut first = None;
        let work_bytes = self.scan_scratch(range, &mut |_, row| {
            first = self.parse(row);
            ControlFlow::Break(())
        });
        (first, work_bytes)
    }
}

#[cfg(test)]
mod tests;
