//! Going through a range of keys.
//!
//! The limits on a page bound what a scan returns, but not what it passes on the way: deleted rows,
//! locked keys, and documents that it has no use for. So each scan has a [`Reach`], and one that gets
//! to the end of that gives no answer at all.

use std::collections::VecDeque;
use std::ops::{Bound, ControlFlow, Range};

use ledgerline_protocol::{
    Entry, Epoch, Key, KeyRange, Owned, Row, Scan, Stamp, limits, scan_version,
};

use super::ledger::{KEY_WORK_BYTES, Ledger};
use super::schema;
use super::undo::Inherited;
use crate::io::{ROW_WORK_BYTES, Store, Visit};

/// What a scan may cost, in bytes of reading. It is over twice what the largest page does.
const RANGE_WORK_BYTES: usize = 24 << 20;

/// The locks that all the ranges of one request may hold.
const LOCKS_IN_RANGES: usize = 32_768;

/// The documents that may be loaded for the versions of one request's keys.
const LOADED_BYTES: usize = 128 << 20;

/// A scan looks so many rows ahead at a time, or until it has loaded so much.
const STRIDE_ROWS: usize = 128;
const STRIDE_BYTES: usize = 256 << 10;

/// How much a request may pass.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    /// In each of its ranges.
    range_bytes: usize,
    pub(super) loaded_bytes: usize,
    pub(super) locks: usize,
}

impl Reach {
    pub const USUAL: Reach =
        Reach { range_bytes: RANGE_WORK_BYTES, loaded_bytes: LOADED_BYTES, locks: LOCKS_IN_RANGES };

    /// So many `bytes` of reading for all its `ranges` together, and as many for its keys.
    pub fn within(bytes: usize, ranges: usize) -> Reach {
        let locks = bytes / KEY_WORK_BYTES;
        Reach { range_bytes: bytes / ranges.max(1), loaded_bytes: bytes, locks }
    }
}

/// A scan has got to the end of its [`Reach`], and says nothing of its range.
#[derive(Debug)]
pub(crate) struct CutShort;

/// All the records in a range, in order, each with its writer.
pub(crate) struct Found<'a> {
    pub(super) range: &'a KeyRange,
    pub(super) owned: Owned<'a>,
    pub(super) records: Vec<(Key, Stamp)>,
}

impl Found<'_> {
    pub(super) fn writer_of(&self, key: &Key) -> Option<Stamp> {
        let place = self.records.binary_search_by(|(found, _)| found.cmp(key));
        place.ok().map(|place| self.records[place].1)
    }
}

/// The rows of one space that lie in a range, and that a scan has yet to come to.
struct Cursor {
    space: u8,
    ahead: VecDeque<Key>,
    rest: Range<Vec<u8>>,
}

impl Cursor {
    fn new(space: u8, range: &KeyRange) -> Cursor {
        let from = match range.start() {
            Bound::Excluded(after) => schema::after_keyed(space, after),
            _ => schema::keyed(space, range.prefix.as_str()),
        };
        // No text holds this byte, so it is past every key with the prefix.
        let end = [schema::keyed(space, range.prefix.as_str()), vec![0xff]].concat();
        // No key holds a control character, so what follows one in a bound makes no difference.
        let last =
            range.through.as_ref().and_then(|last| last.as_str().split(|it| it < ' ').next());
        let through = last.map(|last| schema::after_keyed(space, last));
        let before = through.filter(|through| *through < end).unwrap_or(end);
        Cursor { space, ahead: VecDeque::new(), rest: from..before }
    }
}

/// One scan, from its beginning to the end of its reach.
pub(super) struct Walk<'a, S: ?Sized> {
    ledger: &'a Ledger<S>,
    at: Option<Epoch>,
    /// It gives up when the ledger's count of work is past this.
    until_bytes: usize,
}

impl<'a, S: Store + ?Sized> Walk<'a, S> {
    pub fn bytes_left(&self) -> Result<usize, CutShort> {
        self.until_bytes.checked_sub(self.ledger.work_bytes()).ok_or(CutShort)
    }

    fn visit(&self, rows: &Range<Vec<u8>>, visit: &mut Visit<'_>) -> Result<(), CutShort> {
        if schema::is_in_spans(&rows.start) {
            return self.visit_scratch(rows, visit);
        }
        let (store, rows) = (self.ledger.store(), &rows.start[..]..&rows.end[..]);
        let scanned = store.scan_within(self.at, rows, self.bytes_left()?, visit);
        self.ledger.note_work(scanned.work_bytes);
        if scanned.is_cut_short { Err(CutShort) } else { Ok(()) }
    }

    fn visit_scratch(&self, rows: &Range<Vec<u8>>, visit: &mut Visit<'_>) -> Result<(), CutShort> {
        self.bytes_left()?;
        let work_bytes = self.ledger.scan_scratch(rows, &mut |name, row| {
            self.ledger.note_work(ROW_WORK_BYTES + row.len());
            self.bytes_left().map_or(ControlFlow::Break(()), |_| visit(name, row))
        });
        self.ledger.note_work(work_bytes);
        self.bytes_left().map(drop)
    }

    /// Sees that the cursor has its next key at hand, if there is one.
    fn look_ahead(&self, cursor: &mut Cursor, range: &KeyRange) -> Result<(), CutShort> {
        while cursor.ahead.is_empty() && !cursor.rest.is_empty() {
            let (mut rows, mut bytes, mut resume) = (0, 0, None);
            self.visit(&cursor.rest, &mut |row, value| {
                let Some(key) = schema::key_of(row) else { return ControlFlow::Continue(()) };
                (rows, bytes) = (rows + 1, bytes + value.len());
                if rows == STRIDE_ROWS || bytes > STRIDE_BYTES {
                    resume = Some(schema::after_keyed(cursor.space, key.as_str()));
                }
                if range.contains(key.as_str()) && cursor.ahead.back() != Some(&key) {
                    cursor.ahead.push_back(key);
                }
                if resume.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            cursor.rest.start = resume.unwrap_or_else(|| cursor.rest.end.clone());
        }
        Ok(())
    }

    /// The keys in a range that are locked for a write, or have a row in one of the `spaces`, in order.
    /// It is of no further use after an error.
    pub fn keys<'b>(
        &'b self,
        range: &'b KeyRange,
        spaces: &[u8],
    ) -> impl Iterator<Item = Result<Key, CutShort>> + use<'a, 'b, S> {
        let is_used = |space: &&u8| {
            **space != schema::SPILLED_WRITES
                || self.at.is_none() && self.ledger.spilled_through().is_some()
        };
        let mut cursors =
            Vec::from_iter(spaces.iter().filter(is_used).map(|space| Cursor::new(*space, range)));
        let locked = self.at.is_none().then(|| self.ledger.locks().written_in(range));
        let mut locked = locked.into_iter().flatten().peekable();
        let mut next = move || {
            self.bytes_left()?;
            cursors.iter_mut().try_for_each(|cursor| self.look_ahead(cursor, range))?;
            let firsts = cursors.iter().filter_map(|cursor| cursor.ahead.front());
            let Some(key) = firsts.chain(locked.peek().copied()).min().cloned() else {
                return Ok(None);
            };
            cursors.iter_mut().for_each(|it| _ = it.ahead.pop_front_if(|first| *first == key));
            locked.next_if_eq(&&key).inspect(|_| self.ledger.note_work(ROW_WORK_BYTES));
            Ok(Some(key))
        };
        std::iter::from_fn(move || next().transpose())
    }
}

fn first_records(
    keys: impl Iterator<Item = Result<Key, CutShort>>,
    owned: Owned,
    limit: usize,
    entry: impl Fn(&Key) -> Entry,
) -> Result<(Vec<Row>, bool), CutShort> {
    let (limit, mut found, mut bytes) = (limit.clamp(1, limits::SCAN_ROWS), Vec::new(), 0);
    for key in keys {
        let key = key?;
        let Some(Entry::Record { stamp, value }) = owned.has(key.as_str()).then(|| entry(&key))
        else {
            continue;
        };
        if found.len() == limit || bytes > limits::SCAN_BYTES {
            return Ok((found, true));
        }
        bytes += value.len();
        found.push(Row { key, stamp, value });
    }
    Ok((found, false))
}

impl<S: Store + ?Sized> Ledger<S> {
    pub(super) fn walk(&self, at: Option<Epoch>, reach: Reach) -> Walk<'_, S> {
        let until_bytes = reach.range_bytes.saturating_add(self.work_bytes());
        Walk { ledger: self, at, until_bytes }
    }

    /// The first records in a range, within the limits on a page, and whether there are more.
    pub fn scan(
        &self,
        at: Option<Epoch>,
        (range, owned): (&KeyRange, Owned),
        limit: usize,
        reach: Reach,
    ) -> Result<(Vec<Row>, bool), CutShort> {
        let walk = self.walk(at, reach);
        let keys = walk.keys(range, &[schema::DATA, schema::SPILLED_WRITES]);
        first_records(keys, owned, limit, |key| self.entry(at, key))
    }

    /// The same, in a snapshot from before this process began.
    pub fn scan_inherited(
        &self,
        snapshot: Inherited,
        (range, owned): (&KeyRange, Owned),
        limit: usize,
        reach: Reach,
    ) -> Result<(Vec<Row>, bool), CutShort> {
        let (walk, [one, other]) = (self.walk(Some(snapshot.base), reach), schema::REPLACED);
        let keys = walk.keys(range, &[schema::DATA, one, other]);
        first_records(keys, owned, limit, |key| self.inherited_entry(snapshot, key))
    }

    /// What a range holds, if that is just what a transaction found there.
    pub fn confirm<'a>(
        &self,
        scan: &'a Scan,
        owned: Owned<'a>,
        reach: Reach,
    ) -> Result<Option<Found<'a>>, CutShort> {
        let (rows, more) = self.scan(None, (&scan.range, owned), limits::SCAN_ROWS, reach)?;
        let still_holds = !more && scan_version(&rows) == scan.version;
        let records = rows.into_iter().map(|row| (row.key, row.stamp));
        Ok(still_holds.then(|| Found { range: &scan.range, owned, records: records.collect() }))
    }
}
