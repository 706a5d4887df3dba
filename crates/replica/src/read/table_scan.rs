//! Searching a snapshot for one page of a whole table, a stride at a time. None of this runs on the voting thread.

use std::ops::ControlFlow;
use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Digest, Entry, Epoch, Key, MemberId, Owned, Sight, TablePage, TableQuery, TableRow,
    decode_stored, limits,
};

use crate::io::{ROW_WORK_BYTES, Snapshot};
use crate::state::schema::{self, Stored};

/// A stride ends after the row that takes its cost past this, so that other readers get their turns.
const STRIDE_BYTES: usize = 4 << 20;

/// A stride costs up to this much more than it has read, by a secret draw. A member can tell how many strides a search
/// took, and what it was charged. If those were exact, it could find another's key by moving one of its own across it.
const BLUR_BYTES: u64 = 256 << 10;

/// After so many rows that are not for the asker, it is worth seeking past the rest of their run. That costs as much again.
const ROWS_BEFORE_A_LEAP: usize = 32;
const LEAP_WORK_BYTES: usize = ROWS_BEFORE_A_LEAP * ROW_WORK_BYTES;

/// What a scan has found so far, and where it goes on. That place may be anyone's key, and never leaves the replica.
pub(super) struct Scan {
    snapshot: Arc<dyn Snapshot>,
    charter: Arc<Charter>,
    member: MemberId,
    seal: Epoch,
    query: TableQuery,
    /// The first stride finds it.
    from: Option<Vec<u8>>,
    found: Found,
}

pub(super) enum Progress {
    Unfinished(Box<Scan>),
    Page(Arc<TablePage>, Digest),
    /// A row does not decode.
    Damaged,
}

#[derive(Default)]
struct Found {
    rows: Vec<TableRow>,
    bytes: usize,
}

/// Why a run of rows was left.
enum Stop {
    End,
    Full,
    Damaged,
    GoOnAt(Vec<u8>),
}

impl Scan {
    /// The `member` must have a [sight](Charter::sight) of the query's prefix at the `seal`.
    pub fn new(
        snapshot: Arc<dyn Snapshot>,
        charter: Arc<Charter>,
        member: MemberId,
        seal: Epoch,
        query: TableQuery,
    ) -> Box<Scan> {
        let (from, found) = Default::default();
        Box::new(Scan { snapshot, charter, member, seal, query, from, found })
    }

    /// Takes one stride, and says what that cost, in bytes of reading. No member may foresee the `draw`.
    pub fn stride(mut self: Box<Scan>, draw: u64) -> (Progress, usize) {
        let (charter, prefix) = (self.charter.clone(), self.query.prefix.clone());
        let sight = charter.sight(self.member, prefix.as_str(), self.seal).expect("it was checked");
        let owned = charter.owned_in(self.seal, self.query.shard);
        let mut cost = (draw % BLUR_BYTES) as usize;
        let mut from = self.from.take().unwrap_or_else(|| self.start(&sight));
        let more = loop {
            match self.run(&sight, owned, from, &mut cost) {
                Stop::End => break false,
                Stop::Full => break true,
                Stop::Damaged => return (Progress::Damaged, cost),
                Stop::GoOnAt(row) => from = row,
            }
            if cost >= STRIDE_BYTES {
                self.from = Some(from);
                return (Progress::Unfinished(self), cost);
            }
        };
        let page = TablePage { rows: self.found.rows, more };
        let digest = page.digest();
        (Progress::Page(Arc::new(page), digest), cost)
    }

    /// A search begins after a record that its member can read, as a cursor's does, or else at the start of the prefix.
    /// If it began at any key, the work of two searches would differ by just the rows that lie between their keys.
    fn start(&self, sight: &Sight) -> Vec<u8> {
        let after = self.query.after.as_ref().filter(|key| sight.shows(key.as_str()));
        let row = after.map(|key| data_row(key.as_str()));
        let row = row.filter(|row| self.snapshot.get(row).is_some());
        row.map(|row| schema::just_after(&row)).unwrap_or_default()
    }

    /// Goes through rows for as long as the next is worth looking at.
    fn run(&mut self, sight: &Sight, owned: Owned, from: Vec<u8>, cost: &mut usize) -> Stop {
        let (bounds, after) = (sight.bounds(), self.query.after.as_ref().map(Key::as_str));
        let (from, before) = (data_row(&bounds.start).max(from), data_row(&bounds.end));
        if from >= before {
            return Stop::End;
        }
        let limit = (self.query.limit as usize).min(limits::TABLE_ROWS);
        let (found, mut stop, mut passed) = (&mut self.found, Stop::End, 0);
        let (mut last_leap, mut visited) = (String::new(), 0);
        let mut visit = |row: &[u8], value: &[u8]| {
            visited += 1;
            *cost += ROW_WORK_BYTES + row.len() + value.len();
            let Ok(key) = str::from_utf8(&row[1..]) else { return Some(Stop::Damaged) };
            if sight.shows(key) && owned.has(key) && Some(key) > after {
                let Ok(stored) = decode_stored::<Stored>(value) else { return Some(Stop::Damaged) };
                (passed, found.bytes) = (0, found.bytes + key.len() + stored.value_bytes());
                found.rows.push(TableRow { key: key.into(), entry: Entry::from(stored) });
                if found.rows.len() >= limit || found.bytes > limits::SCAN_BYTES {
                    return Some(Stop::Full);
                }
            } else {
                passed += 1;
            }
            if passed == ROWS_BEFORE_A_LEAP {
                passed = 0;
                // Most leaps among scattered keys would pass nothing. Only one that the run has not kept up with is taken.
                let leap = sight.leap_from(key);
                if leap.as_str() > key && leap == std::mem::replace(&mut last_leap, leap.clone()) {
                    return Some(Stop::GoOnAt(data_row(&leap)));
                }
            }
            (*cost >= STRIDE_BYTES).then(|| Stop::GoOnAt(schema::just_after(row)))
        };
        let rows = self.snapshot.scan_counting(&from, &before, &mut |row, value| {
            let Some(why) = visit(row, value) else { return ControlFlow::Continue(()) };
            stop = why;
            ControlFlow::Break(())
        });
        *cost += LEAP_WORK_BYTES + rows.saturating_sub(visited) * ROW_WORK_BYTES;
        stop
    }
}

fn data_row(key: &str) -> Vec<u8> {
    schema::keyed(schema::DATA, key)
}
