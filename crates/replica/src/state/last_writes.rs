//! The sealed writes of the epochs that are in memory, as they came. A key's slot points to its last.
//!
//! They lie in [runs](families), each of one epoch, which are dropped whole.

use std::collections::VecDeque;
use std::ops::RangeBounds;

use ledgerline_protocol::{Epoch, KeyRange};

use super::families::{self, RUN_WRITES, Run};
use super::recent::LastWrite;
use super::slots::Position;

type Noted<'a> = (&'a str, &'a LastWrite);

/// A run has none once its writes have been forgotten.
fn epoch_of(run: &Run<LastWrite>) -> Option<Epoch> {
    run.note(0).map(LastWrite::epoch)
}

#[derive(Default)]
pub(super) struct LastWrites {
    runs: VecDeque<Run<LastWrite>>,
    /// How many runs have been dropped.
    gone: u32,
}

impl LastWrites {
    fn run(&self, position: Position) -> Option<&Run<LastWrite>> {
        let run = self.runs.get(position.buffer.checked_sub(self.gone + 1)? as usize)?;
        (run.len() > 0).then_some(run)
    }

    fn numbered(&self) -> impl Iterator<Item = (u32, &Run<LastWrite>)> {
        (self.gone + 1..).zip(&self.runs)
    }

    /// The last epoch that must be forgotten for the later ones to fit in so many bytes.
    pub fn excess(&self, most_bytes: usize) -> Option<Epoch> {
        let bytes_after = |epoch| -> usize {
            self.runs.iter().filter(|run| epoch_of(run) > epoch).map(Run::bytes).sum()
        };
        if bytes_after(None) <= most_bytes {
            return None;
        }
        self.runs
            .iter()
            .filter_map(epoch_of)
            .filter(|it| bytes_after(Some(*it)) <= most_bytes)
            .min()
    }

    pub fn write_at(&self, position: Position) -> Option<&LastWrite> {
        self.run(position)?.note(position.offset as u16)
    }

    pub fn key_at(&self, position: Position) -> Option<&str> {
        Some(self.run(position)?.at(position.offset as u16).0)
    }

    pub fn push(&mut self, key: &str, write: LastWrite) -> Position {
        let (run, end) = self.open_run(Some(write.epoch()));
        run.push(key, write);
        end
    }

    /// Adds some `writes` of one epoch, end to end, and says where the first is.
    pub fn append(&mut self, writes: &Run<LastWrite>) -> Position {
        let (run, end) = self.open_run(epoch_of(writes));
        run.append(writes);
        end
    }

    /// One that has room for an epoch's writes, and its end.
    fn open_run(&mut self, epoch: Option<Epoch>) -> (&mut Run<LastWrite>, Position) {
        let has_room = |run: &Run<_>| run.len() < RUN_WRITES && epoch_of(run) == epoch;
        if !self.runs.back().is_some_and(has_room) {
            let longest = self.runs.iter().rev().take(2).max_by_key(|run| run.len());
            self.runs.push_back(longest.map(Run::successor).unwrap_or_default());
        }
        let buffer = self.gone + self.runs.len() as u32;
        let run = self.runs.back_mut().expect("one has room");
        let offset = run.len() as u32;
        (run, Position { buffer, offset })
    }

    /// Each put in a range that `is_last` for its key, in order.
    pub fn puts_in<'a>(
        &'a self,
        range: &'a KeyRange,
        is_last: impl Fn(&str, Position) -> bool + 'a,
    ) -> impl Iterator<Item = Noted<'a>> {
        families::within(self.numbered(), range, move |buffer, offset| {
            let position = Position { buffer, offset: offset.into() };
            let noted = self.run(position).map(|run| run.at(offset));
            noted.is_some_and(|(key, write)| write.is_put() && is_last(key, position))
        })
    }

    /// The writes of some epochs.
    pub fn of(
        &self,
        epochs: impl RangeBounds<Epoch>,
    ) -> impl Iterator<Item = (Noted<'_>, Position)> {
        let is_chosen = move |run| epoch_of(run).is_some_and(|it| epochs.contains(&it));
        self.numbered().filter(move |(_, run)| is_chosen(run)).flat_map(|(buffer, run)| {
            run.offsets().map(move |it| (run.at(it), Position { buffer, offset: it.into() }))
        })
    }

    pub fn forget(&mut self, epochs: impl RangeBounds<Epoch>) {
        let chosen =
            self.runs.iter_mut().filter(|run| epoch_of(run).is_some_and(|it| epochs.contains(&it)));
        chosen.for_each(|run| *run = Run::default());
        while self.runs.pop_front_if(|run| run.len() == 0).is_some() {
            self.gone += 1;
        }
    }
}
