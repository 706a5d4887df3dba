//! Going through a range of keys.
//!
//! The limits on a page bound what a scan returns, but not what it passes on the way: deleted rows,
//! locked keys, and documents that it has no use for. So each scan has a [`Reach`], and one that gets
//! to the end of that gives no rows at all. It says how far a shorter one would get.

use std::collections::VecDeque;
use std::ops::{Bound, ControlFlow, Range};

use ledgerline_protocol::{
    Answer, Entry, Epoch, Key, KeyRange, Owned, Row, Scan, Stamp, limits, scan_version,
};

use super::ledger::{KEY_WORK_BYTES, Ledger, SEEK_WORK_BYTES};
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

/// After so many versions of one key, it costs less to seek the next key.
const VERSIONS_PASSED: usize = SEEK_WORK_BYTES / ROW_WORK_BYTES;

/// A scan advises a range that leaves so much of its reach unused, since other replicas may have more to pass.
/// One that is capped has less than this from the start, and so gives no advice.
const SLACK_BYTES: usize = RANGE_WORK_BYTES / 4;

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

/// A key that a scan has come to.
pub(super) struct Met {
    pub key: Key,
    /// Whether any space but the first has a row for it.
    is_in_later_space: bool,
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
            let (mut rows, mut bytes, mut versions, mut resume) = (0, 0, 0, None);
            self.visit(&cursor.rest, &mut |row, value| {
                let Some(key) = schema::key_of(row) else { return ControlFlow::Continue(()) };
                (rows, bytes) = (rows + 1, bytes + value.len());
                versions = if cursor.ahead.back() == Some(&key) { versions + 1 } else { 1 };
                if rows == STRIDE_ROWS || bytes > STRIDE_BYTES || versions == VERSIONS_PASSED {
                    resume = Some(schema::after_keyed(cursor.space, key.as_str()));
                }
                if range.contains(key.as_str()) && versions == 1 {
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
    ) -> impl Iterator<Item = Result<Met, CutShort>> + use<'a, 'b, S> {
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
            let is_in_later_space = cursors.iter().skip(1).any(|it| it.ahead.front() == Some(&key));
            cursors.iter_mut().for_each(|it| _ = it.ahead.pop_front_if(|first| *first == key));
            locked.next_if_eq(&&key).inspect(|_| self.ledger.note_work(ROW_WORK_BYTES));
            Ok(Some(Met { key, is_in_later_space }))
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// The first page of a range, or else how far a page can go.
    fn page(
        &self,
        (range, owned): (&KeyRange, Owned),
        spaces: &[u8],
        limit: usize,
        entry: impl Fn(&Met) -> Entry,
    ) -> Result<Answer, CutShort> {
        let (limit, mut rows, mut bytes) = (limit.clamp(1, limits::SCAN_ROWS), Vec::new(), 0);
        let mut within_reach = None;
        for met in self.keys(range, spaces) {
            let Ok(met) = met else {
                let shorter = within_reach.filter(|key| range.through.as_ref() != Some(key));
                return shorter.map(|through| Answer::Unfinished { through }).ok_or(CutShort);
            };
            let entry = owned.has(met.key.as_str()).then(|| entry(&met));
            if self.bytes_left().is_ok_and(|left| left >= SLACK_BYTES) {
                within_reach = Some(met.key.clone());
            }
            let Some(Entry::Record { stamp, value }) = entry else { continue };
            if rows.len() == limit || bytes > limits::SCAN_BYTES {
                return Ok(Answer::Rows { rows, more: true });
            }
            bytes += value.len();
            rows.push(Row { key: met.key, stamp, value });
        }
        Ok(Answer::Rows { rows, more: false })
    }
}

impl<S: Store + ?Sized> Ledger<S> {
    pub(super) fn walk(&self, at: Option<Epoch>, reach: Reach) -> Walk<'_, S> {
        let until_bytes = reach.range_bytes.saturating_add(self.work_bytes());
        Walk { ledger: self, at, until_bytes }
    }

    /// The first records in a range, within the limits on a page.
    pub fn scan(
        &self,
        at: Option<Epoch>,
        (range, owned): (&KeyRange, Owned),
        limit: usize,
        reach: Reach,
    ) -> Result<Answer, CutShort> {
        let spaces = [schema::DATA, schema::SPILLED_WRITES];
        self.walk(at, reach).page((range, owned), &spaces, limit, |met| self.entry(at, &met.key))
    }

    /// The same, in a snapshot from before this process began.
    pub fn scan_inherited(
        &self,
        snapshot: Inherited,
        (range, owned): (&KeyRange, Owned),
        limit: usize,
        reach: Reach,
    ) -> Result<Answer, CutShort> {
        let (walk, [one, other]) = (self.walk(Some(snapshot.base), reach), schema::REPLACED);
        walk.page((range, owned), &[schema::DATA, one, other], limit, |met| {
            let replaced = if met.is_in_later_space { &schema::REPLACED[..] } else { &[] };
            self.inherited_among(snapshot, &met.key, replaced)
        })
    }

    /// What a range holds, if that is just what a transaction found there.
    pub fn confirm<'a>(
        &self,
        scan: &'a Scan,
        owned: Owned<'a>,
        reach: Reach,
    ) -> Result<Option<Found<'a>>, CutShort> {
        let page = self.scan(None, (&scan.range, owned), limits::SCAN_ROWS, reach)?;
        let Answer::Rows { rows, more } = page else { return Err(CutShort) };
        let still_holds = !more && scan_version(&rows) == scan.version;
        let records = rows.into_iter().map(|row| (row.key, row.stamp));
        Ok(still_holds.then(|| Found { range: &scan.range, owned, records: records.collect() }))
    }
}
