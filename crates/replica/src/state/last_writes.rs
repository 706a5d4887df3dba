//! The sealed writes of the epochs that are in memory, as they came. A key's slot points to its last.
//!
//! A tree of so many keys costs a dozen reads of memory that has left the cache, for every write. So they lie in
//! runs, which are put in order only once someone scans, and are dropped whole.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::{Bound, Range, RangeBounds};

use ledgerline_protocol::{Epoch, KeyRange};

use super::recent::LastWrite;
use super::slots::Position;

/// A run ends at this length, and does not have to be copied as its epoch grows.
const RUN_WRITES: usize = 4_096;

type Noted<'a> = (&'a str, &'a LastWrite);

/// Some of one epoch's writes. It is empty once they have been taken.
#[derive(Default)]
struct Run {
    keys: String,
    /// Each with where its key is.
    noted: Vec<(Range<u32>, LastWrite)>,
    order: RefCell<Order>,
}

/// The offsets of a run's records, in the order of their keys.
#[derive(Default)]
struct Order {
    offsets: Vec<u32>,
    /// How many of the run's writes it has been through.
    covered: usize,
}

impl Run {
    fn at(&self, offset: u32) -> Noted<'_> {
        let (key, write) = &self.noted[offset as usize];
        (&self.keys[key.start as usize..key.end as usize], write)
    }

    fn epoch(&self) -> Option<Epoch> {
        self.noted.last().map(|(_, write)| write.epoch())
    }

    fn all_in(
        &self,
        range: &KeyRange,
        is_last: impl Fn(&str, u32) -> bool,
        holds: &mut impl FnMut(&str, &LastWrite) -> bool,
    ) -> bool {
        let Order { offsets, covered } = &mut *self.order.borrow_mut();
        let noted = |offset: &u32| self.at(*offset);
        let key = |offset: &u32| noted(offset).0;
        if *covered < self.noted.len() {
            let new = std::mem::replace(covered, self.noted.len()) as u32..self.noted.len() as u32;
            offsets.extend(new.filter(|it| noted(it).1.is_put()));
            // Each slice comes sorted, and the sort merges the stretches that it finds.
            offsets.sort_by_key(key);
        }
        let onward = (range.start(), Bound::Unbounded);
        let first = offsets.partition_point(|it| !RangeBounds::<str>::contains(&onward, key(it)));
        let count = offsets[first..].iter().take_while(|it| range.contains(key(it))).count();
        // A range can hold any number of deleted keys, so only one scan passes each.
        let outdated = offsets.extract_if(first..first + count, |it| !is_last(noted(it).0, *it));
        let count = count - outdated.count();
        offsets[first..][..count].iter().map(noted).all(|(key, write)| holds(key, write))
    }
}

#[derive(Default)]
pub(super) struct LastWrites {
    runs: VecDeque<Run>,
    /// How many runs have been dropped.
    gone: u32,
}

impl LastWrites {
    fn run(&self, position: Position) -> Option<&Run> {
        let run = self.runs.get(position.buffer.checked_sub(self.gone + 1)? as usize)?;
        (!run.noted.is_empty()).then_some(run)
    }

    pub fn write_at(&self, position: Position) -> Option<&LastWrite> {
        Some(&self.run(position)?.noted[position.offset as usize].1)
    }

    pub fn key_at(&self, position: Position) -> Option<&str> {
        Some(self.run(position)?.at(position.offset).0)
    }

    pub fn push(&mut self, key: &str, write: LastWrite) -> Position {
        let length = self.runs.back().map_or(0, |run| run.noted.len());
        if length == RUN_WRITES || self.runs.back().and_then(Run::epoch) != Some(write.epoch()) {
            let longest = self.runs.iter().rev().take(2).max_by_key(|run| run.noted.len());
            let (writes, bytes) = longest.map_or((0, 0), |run| (run.noted.len(), run.keys.len()));
            let (keys, noted) =
                (String::with_capacity(bytes * 9 / 8), Vec::with_capacity(writes * 9 / 8));
            self.runs.push_back(Run { keys, noted, ..Run::default() });
        }
        let buffer = self.gone + self.runs.len() as u32;
        let Run { keys, noted, .. } = self.runs.back_mut().expect("one has room");
        noted.push((keys.len() as u32..(keys.len() + key.len()) as u32, write));
        keys.push_str(key);
        Position { buffer, offset: noted.len() as u32 - 1 }
    }

    /// Whether something `holds` of each put in a range that `is_last` for its key.
    pub fn all_puts_in(
        &self,
        range: &KeyRange,
        is_last: impl Fn(&str, Position) -> bool,
        mut holds: impl FnMut(&str, &LastWrite) -> bool,
    ) -> bool {
        self.runs.iter().zip(self.gone + 1..).all(|(run, buffer)| {
            run.all_in(range, |key, offset| is_last(key, Position { buffer, offset }), &mut holds)
        })
    }

    /// The writes of some epochs.
    pub fn of(
        &self,
        epochs: impl RangeBounds<Epoch>,
    ) -> impl Iterator<Item = (Noted<'_>, Position)> {
        let runs = self.runs.iter().zip(self.gone + 1..);
        let chosen =
            runs.filter(move |(run, _)| run.epoch().is_some_and(|it| epochs.contains(&it)));
        chosen.flat_map(|(run, buffer)| {
            (0..run.noted.len() as u32)
                .map(move |offset| (run.at(offset), Position { buffer, offset }))
        })
    }

    pub fn forget(&mut self, epochs: impl RangeBounds<Epoch>) {
        let chosen =
            self.runs.iter_mut().filter(|run| run.epoch().is_some_and(|it| epochs.contains(&it)));
        chosen.for_each(|run| *run = Run::default());
        while self.runs.pop_front_if(|run| run.noted.is_empty()).is_some() {
            self.gone += 1;
        }
    }
}
