//! Going through a range of keys.
//!
//! The limits on a page bound what a scan returns, but not what it passes on the way: deleted rows,
//! locked keys, and documents that it has no use for. So each scan has a [`Reach`], and one that gets
//! to the end of that gives no rows at all. It says how far a shorter one would get.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::{Bound, ControlFlow, Range};
use std::sync::Arc;

use ledgerline_protocol::{
    Answer, Entry, Epoch, Key, KeyRange, Owned, Row, Scan, Stamp, Write, limits, scan_version,
};

use super::ledger::{KEY_WORK_BYTES, Ledger, SEEK_WORK_BYTES};
use super::schema::{self, Stored};
use super::undo::Inherited;
use super::words::Bill;
use crate::io::{ROW_WORK_BYTES, Scanned, Snapshot, Store, Visit};

/// What a scan may cost, in bytes of reading. It is over twice what the largest page does.
const RANGE_WORK_BYTES: usize = 24 << 20;

/// The locks that all the ranges of one request may hold.
const LOCKS_IN_RANGES: usize = 32_768;

/// The locks that are gone through to name a request's commits for a reader: a page of them, and some more. Beyond that
/// the locks are most of the work, and a reader would spare the voting thread little.
pub(crate) const NAMED_LOCKS: usize = limits::SCAN_ROWS * 5 / 4;

/// The documents that may be loaded for the versions of one request's keys.
const LOADED_BYTES: usize = 128 << 20;

/// A scan looks at most so many rows ahead at a time, or until it has loaded so much. It begins with what a page needs.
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

    /// For a request with so many `ranges`, which may be capped at so many bytes.
    pub fn under(cap_bytes: Option<usize>, ranges: usize) -> Reach {
        cap_bytes.map_or(Reach::USUAL, |bytes| Reach::within(bytes, ranges))
    }

    /// So many `bytes` of reading for all its `ranges` together, and as many for its keys.
    pub fn within(bytes: usize, ranges: usize) -> Reach {
        let locks = bytes / KEY_WORK_BYTES;
        Reach { range_bytes: bytes / ranges.max(1), loaded_bytes: bytes, locks }
    }
}

/// A scan has got to the end of its [`Reach`], and says nothing of its range.
#[derive(Debug)]
pub(crate) struct CutShort;

/// The first records in a range, in order, each with its writer.
#[derive(Clone)]
pub(super) struct Listed {
    pub records: Vec<(Key, Stamp)>,
    pub more: bool,
    /// Whether they are all, and just what a transaction found there.
    pub still_holds: bool,
}

impl Listed {
    pub fn of(page: Answer, scan: &Scan) -> Result<Listed, CutShort> {
        let Answer::Rows { rows, more } = page else { return Err(CutShort) };
        let still_holds = !more && scan_version(&rows) == scan.version;
        let records = rows.into_iter().map(|row| (row.key, row.stamp)).collect();
        Ok(Listed { records, more, still_holds })
    }

    pub fn writer_of(&self, key: &Key) -> Option<Stamp> {
        let place = self.records.binary_search_by(|(found, _)| found.cmp(key));
        place.ok().map(|place| self.records[place].1)
    }
}

/// All the records in a range.
pub(crate) struct Found<'a> {
    pub(super) range: &'a KeyRange,
    pub(super) owned: Owned<'a>,
    pub(super) listed: Cow<'a, Listed>,
}

/// The rows of one space that lie in a range, and that a scan has yet to come to.
struct Cursor {
    space: u8,
    /// Only the data's come with their values.
    ahead: VecDeque<(Key, Option<Vec<u8>>)>,
    rest: Range<Vec<u8>>,
    stride_rows: usize,
}

impl Cursor {
    fn new(space: u8, range: &KeyRange, stride_rows: usize) -> Cursor {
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
        Cursor { space, ahead: VecDeque::new(), rest: from..before, stride_rows }
    }

    fn first(&self) -> Option<&Key> {
        self.ahead.front().map(|(key, _)| key)
    }
}

/// A key that a scan has come to.
pub(super) struct Met {
    pub key: Key,
    /// Its row in the data.
    row: Option<Vec<u8>>,
    /// Whether any space but the first has a row for it.
    is_in_later_space: bool,
}

/// What a scan goes through: the ledger on the voting thread, and a snapshot on a reader.
pub(super) trait Ground {
    /// The count of all its work, in bytes of reading.
    fn work(&self) -> &Cell<usize>;

    fn visit(&self, rows: &Range<Vec<u8>>, most_bytes: usize, visit: &mut Visit<'_>) -> Scanned;
}

/// A ledger, and the snapshot of it that is read.
pub(super) struct InLedger<'a, S: ?Sized>(&'a Ledger<S>, Option<Epoch>);

impl<S: Store + ?Sized> Ground for InLedger<'_, S> {
    fn work(&self) -> &Cell<usize> {
        &self.0.work_bytes
    }

    fn visit(&self, rows: &Range<Vec<u8>>, most_bytes: usize, visit: &mut Visit<'_>) -> Scanned {
        let InLedger(ledger, at) = *self;
        if !schema::is_in_spans(&rows.start) {
            return ledger.store().scan_within(at, &rows.start..&rows.end, most_bytes, visit);
        }
        let mut passed_bytes = 0;
        let spans_bytes = ledger.scan_scratch(rows, &mut |name, row| {
            passed_bytes += ROW_WORK_BYTES + row.len();
            if passed_bytes > most_bytes { ControlFlow::Break(()) } else { visit(name, row) }
        });
        let work_bytes = passed_bytes + spans_bytes;
        Scanned { work_bytes, is_cut_short: work_bytes > most_bytes }
    }
}

impl Ground for (&dyn Snapshot, &Bill) {
    fn work(&self) -> &Cell<usize> {
        &self.1.work_bytes
    }

    fn visit(&self, rows: &Range<Vec<u8>>, most_bytes: usize, visit: &mut Visit<'_>) -> Scanned {
        self.0.scan_within(&rows.start..&rows.end, most_bytes, visit)
    }
}

/// One scan, from its beginning to the end of its reach.
pub(super) struct Walk<G> {
    ground: G,
    /// It gives up when the count of work is past this.
    until_bytes: usize,
}

impl<G: Ground> Walk<G> {
    fn new(ground: G, reach: Reach) -> Walk<G> {
        Walk { until_bytes: reach.range_bytes.saturating_add(ground.work().get()), ground }
    }

    pub fn bytes_left(&self) -> Result<usize, CutShort> {
        self.until_bytes.checked_sub(self.ground.work().get()).ok_or(CutShort)
    }

    fn note_work(&self, bytes: usize) {
        self.ground.work().update(|work| work + bytes);
    }

    fn visit(&self, rows: &Range<Vec<u8>>, visit: &mut Visit<'_>) -> Result<(), CutShort> {
        let scanned = self.ground.visit(rows, self.bytes_left()?, visit);
        self.note_work(scanned.work_bytes);
        if scanned.is_cut_short { Err(CutShort) } else { Ok(()) }
    }

    /// Sees that the cursor has its next key at hand, if there is one.
    fn look_ahead(&self, cursor: &mut Cursor, range: &KeyRange) -> Result<(), CutShort> {
        while cursor.ahead.is_empty() && !cursor.rest.is_empty() {
            let (mut rows, mut bytes, mut versions, mut resume) = (0, 0, 0, None);
            self.visit(&cursor.rest, &mut |row, value| {
                let Some(key) = schema::key_of(row) else { return ControlFlow::Continue(()) };
                (rows, bytes) = (rows + 1, bytes + value.len());
                let is_repeated = cursor.ahead.back().is_some_and(|(last, _)| *last == key);
                versions = if is_repeated { versions + 1 } else { 1 };
                if rows == cursor.stride_rows || bytes > STRIDE_BYTES || versions == VERSIONS_PASSED
                {
                    resume = Some(schema::after_keyed(cursor.space, key.as_str()));
                }
                if range.contains(key.as_str()) && versions == 1 {
                    cursor
                        .ahead
                        .push_back((key, (cursor.space == schema::DATA).then(|| value.to_vec())));
                }
                if resume.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            cursor.rest.start = resume.unwrap_or_else(|| cursor.rest.end.clone());
            cursor.stride_rows = STRIDE_ROWS.min(2 * cursor.stride_rows);
        }
        Ok(())
    }

    /// The keys in a range that are `locked`, or have a row in one of the `spaces`, in order. About so many are
    /// `wanted`. It is of no further use after an error.
    fn merge<'a>(
        &'a self,
        range: &'a KeyRange,
        (spaces, locked): (Vec<u8>, impl Iterator<Item = &'a Key>),
        wanted: usize,
    ) -> impl Iterator<Item = Result<Met, CutShort>> {
        let cursor = |space| Cursor::new(space, range, wanted.min(STRIDE_ROWS));
        let (mut cursors, mut locked) =
            (Vec::from_iter(spaces.into_iter().map(cursor)), locked.peekable());
        let mut next = move || {
            self.bytes_left()?;
            cursors.iter_mut().try_for_each(|cursor| self.look_ahead(cursor, range))?;
            let firsts = cursors.iter().filter_map(Cursor::first);
            let Some(key) = firsts.chain(locked.peek().copied()).min().cloned() else {
                return Ok(None);
            };
            let is_in_later_space = cursors.iter().skip(1).any(|it| it.first() == Some(&key));
            let met = cursors
                .iter_mut()
                .filter_map(|it| it.ahead.pop_front_if(|(first, _)| *first == key));
            let row = met.fold(None, |found, (_, row)| found.or(row));
            locked.next_if_eq(&&key).inspect(|_| self.note_work(ROW_WORK_BYTES));
            Ok(Some(Met { key, row, is_in_later_space }))
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// The first page of a range, or else how far a page can go.
    fn page<'a>(
        &'a self,
        (range, owned): (&'a KeyRange, Owned),
        sources: (Vec<u8>, impl Iterator<Item = &'a Key>),
        limit: usize,
        entry: impl Fn(&Met) -> Entry,
    ) -> Result<Answer, CutShort> {
        let (limit, mut rows, mut bytes) = (rows_in_page(limit), Vec::new(), 0);
        let mut within_reach = None;
        for met in self.merge(range, sources, limit + 1) {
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

fn rows_in_page(limit: usize) -> usize {
    limit.clamp(1, limits::SCAN_ROWS)
}

impl<'a, S: Store + ?Sized> Walk<InLedger<'a, S>> {
    /// Those of some `spaces` that are in use, and the keys in a range that are locked for a write.
    fn sources<'b>(
        &'b self,
        range: &'b KeyRange,
        spaces: &[u8],
    ) -> (Vec<u8>, impl Iterator<Item = &'b Key> + use<'a, 'b, S>) {
        let InLedger(ledger, at) = self.ground;
        let has_spilled = at.is_none() && ledger.spilled_through().is_some();
        let used = spaces.iter().copied().filter(|it| *it != schema::SPILLED_WRITES || has_spilled);
        (
            used.collect(),
            at.is_none().then(|| ledger.locks().written_in(range)).into_iter().flatten(),
        )
    }

    /// The keys in a range that are locked for a write, or have a row in a `space`, in order.
    pub fn keys<'b>(
        &'b self,
        range: &'b KeyRange,
        space: u8,
    ) -> impl Iterator<Item = Result<Met, CutShort>> + use<'a, 'b, S> {
        self.merge(range, self.sources(range, &[space]), STRIDE_ROWS)
    }
}

/// All that a reader needs for the first page of a range. That is the very page of the moment when this was made.
pub(crate) struct RangeRead {
    snapshot: Arc<dyn Snapshot>,
    range: KeyRange,
    limit: usize,
    /// The last unsealed commit to each key, in order, as far as the page can go.
    unsealed: Vec<(Key, (Stamp, Write))>,
}

impl RangeRead {
    pub fn commits(&self) -> usize {
        self.unsealed.len()
    }

    pub fn run(&self, owned: Owned, reach: Reach, bill: &Bill) -> Result<Answer, CutShort> {
        let sources = (vec![schema::DATA], self.unsealed.iter().map(|(key, _)| key));
        let walk = Walk::new((&*self.snapshot, bill), reach);
        walk.page((&self.range, owned), sources, self.limit, |Met { key, row, .. }| {
            let place = self.unsealed.binary_search_by(|(other, _)| other.cmp(key)).ok();
            let sealed = row.as_ref().and_then(|row| bill.parse(row));
            let stored = Stored::after_all(sealed, place.map(|place| &self.unsealed[place].1));
            bill.add(KEY_WORK_BYTES + stored.as_ref().map_or(0, Stored::value_bytes));
            stored.map_or(Entry::Absent, Entry::from)
        })
    }
}

impl<S: Store + ?Sized> Ledger<S> {
    pub(super) fn walk(&self, at: Option<Epoch>, reach: Reach) -> Walk<InLedger<'_, S>> {
        Walk::new(InLedger(self, at), reach)
    }

    /// The first records in a range, within the limits on a page.
    pub fn scan(
        &self,
        at: Option<Epoch>,
        (range, owned): (&KeyRange, Owned),
        limit: usize,
        reach: Reach,
    ) -> Result<Answer, CutShort> {
        let walk = self.walk(at, reach);
        let sources = walk.sources(range, &[schema::DATA, schema::SPILLED_WRITES]);
        walk.page((range, owned), sources, limit, |Met { key, row, .. }| {
            let writes = if at.is_none() { self.unsealed_writes(key) } else { Vec::new() };
            let stored = Stored::after_all(row.as_ref().and_then(|row| self.parse(row)), &writes);
            self.meter((stored, writes.len())).map_or(Entry::Absent, Entry::from)
        })
    }

    /// The same for a reader, unless commits have been spilled, or the way has more `locks` than are left.
    pub fn range_read(
        &self,
        at: Option<Epoch>,
        (range, owned): (&KeyRange, Owned),
        limit: usize,
        locks: &mut Range<usize>,
    ) -> Option<RangeRead> {
        let unsealed = match at {
            Some(_) => Vec::new(),
            None if self.spilled_through().is_some() => return None,
            None => self.commits_in((range, owned), rows_in_page(limit), locks)?,
        };
        Some(RangeRead {
            snapshot: self.store().snapshot(at),
            range: range.clone(),
            limit,
            unsealed,
        })
    }

    /// A page of so many `rows` ends, at the latest, with the put after as many puts.
    fn commits_in(
        &self,
        (range, owned): (&KeyRange, Owned),
        rows: usize,
        locks: &mut Range<usize>,
    ) -> Option<Vec<(Key, (Stamp, Write))>> {
        let (mut commits, mut puts) = (Vec::new(), 0);
        for key in self.locks().written_in(range) {
            locks.next()?;
            self.note_work(ROW_WORK_BYTES);
            let newest = self.locks().writes(key).next().filter(|_| owned.has(key.as_str()));
            let Some((stamp, write)) = newest else { continue };
            commits.push((key.clone(), (stamp, write.clone())));
            puts += usize::from(matches!(write, Write::Put(_)));
            if puts > rows {
                break;
            }
        }
        Some(commits)
    }

    /// The same as a [`scan`](Self::scan), in a snapshot from before this process began.
    pub fn scan_inherited(
        &self,
        snapshot: Inherited,
        (range, owned): (&KeyRange, Owned),
        limit: usize,
        reach: Reach,
    ) -> Result<Answer, CutShort> {
        let walk = self.walk(Some(snapshot.base), reach);
        let sources = walk.sources(range, &[&[schema::DATA][..], &schema::KEPT].concat());
        walk.page((range, owned), sources, limit, |met| {
            let replaced = if met.is_in_later_space { &schema::KEPT[..] } else { &[] };
            self.inherited_among(snapshot, &met.key, replaced)
        })
    }
}
