//! Cutting one page of a whole table from a snapshot, a stride at a time. It reads no record that its member may not.
//! None of this runs on the voting thread.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Digest, Entry, Epoch, Key, MemberId, ShardId, Sight, TablePage, TableQuery, TableRow,
    decode_stored, limits,
};

use super::key_list::KeyList;
use crate::io::{ROW_WORK_BYTES, Snapshot};
use crate::state::schema::{self, Stored};

/// A stride ends after the row that takes its cost past this, so that other readers get their turns.
pub(super) const STRIDE_BYTES: usize = 4 << 20;

/// What one member may read under a prefix, in one shard and at one seal. It must have a [sight](Charter::sight) of that.
#[derive(Clone)]
pub(super) struct Listing {
    pub snapshot: Arc<dyn Snapshot>,
    pub charter: Arc<Charter>,
    pub member: MemberId,
    pub seal: Epoch,
    pub shard: ShardId,
    pub prefix: Key,
}

/// A row is missing, or does not decode.
pub(super) struct Damaged;

/// What has been found of a page so far.
pub(super) struct Scan {
    listing: Listing,
    /// It goes on after this key. None is empty.
    after: String,
    found: Found,
}

pub(super) enum Progress {
    Unfinished(Box<Scan>),
    Page(Arc<TablePage>, Digest),
    Damaged,
}

struct Found {
    rows: Vec<TableRow>,
    limit: usize,
    bytes: usize,
}

impl Listing {
    pub fn sight(&self) -> Sight<'_> {
        self.charter.sight(self.member, self.prefix.as_str(), self.seal).expect("it was checked")
    }

    /// Goes through the rows of `range` that follow `after`, and adds what they cost to `work_bytes`. Those that belong
    /// to the listing go to `take`. It stops when that breaks or the cost is over `most_bytes`, and gives the last key.
    pub fn walk(
        &self,
        (range, after): (Range<String>, &str),
        (work_bytes, most_bytes): (&mut usize, usize),
        mut take: impl FnMut(&str, &[u8]) -> Result<ControlFlow<()>, Damaged>,
    ) -> Result<Option<String>, Damaged> {
        let (sight, owned) = (self.sight(), self.charter.owned_in(self.seal, self.shard));
        let from = data_row(&range.start).max(schema::just_after(&data_row(after)));
        let (before, mut visited, mut stop) = (data_row(&range.end), 0, Ok(None));
        if from >= before {
            return stop;
        }
        let mut visit = |row: &[u8], value: &[u8]| {
            visited += 1;
            *work_bytes += row_work_bytes(row.len(), value.len());
            let key = str::from_utf8(&row[1..]).or(Err(Damaged))?;
            let is_full = sight.shows(key) && owned.has(key) && take(key, value)?.is_break();
            Ok((is_full || *work_bytes > most_bytes).then(|| key.into()))
        };
        let passed = self.snapshot.scan_counting(&from, &before, &mut |row, value| {
            stop = visit(row, value);
            if let Ok(None) = stop { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        *work_bytes += passed.saturating_sub(visited) * ROW_WORK_BYTES;
        stop
    }
}

impl Scan {
    pub fn new(listing: Listing, query: &TableQuery) -> Box<Scan> {
        let after = query.after.as_ref().map_or("", Key::as_str).into();
        let limit = (query.limit as usize).min(limits::TABLE_ROWS);
        Box::new(Scan { listing, after, found: Found { rows: Vec::new(), limit, bytes: 0 } })
    }

    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    pub fn after(&self) -> &str {
        &self.after
    }

    /// Takes a stride through its member's [own range](Sight::own_range), and says what that cost, in bytes of reading.
    pub fn read_range(mut self: Box<Scan>, range: Range<String>) -> (Progress, usize) {
        const SEEK_WORK_BYTES: usize = 32 * ROW_WORK_BYTES;
        let mut work_bytes = SEEK_WORK_BYTES;
        let take = |key: &str, value: &[u8]| self.found.add(key, value);
        let stop = self.listing.walk((range, &self.after), (&mut work_bytes, STRIDE_BYTES), take);
        (self.go_on_after(stop), work_bytes)
    }

    /// The same through a `list` that [covers](KeyList::covers) its place. Each key is looked up by itself, since to
    /// step from one to the next would pass the rows between them.
    pub fn read_keys(mut self: Box<Scan>, list: &KeyList) -> (Progress, usize) {
        let most = self.found.limit - self.found.rows.len();
        let keys = Vec::from_iter(list.keys_after(&self.after).take(most));
        let names = keys.iter().map(|key| data_row(key)).collect();
        let mut rows = self.listing.snapshot.fetch(names, self.found.room_bytes());
        rows.sort_unstable_by_key(|(place, _)| *place);
        let work_bytes = rows.iter().map(|(place, value)| {
            row_work_bytes(keys[*place].len(), value.as_ref().map_or(0, Vec::len))
        });
        let (work_bytes, mut last) = (work_bytes.sum(), None);
        for (place, value) in rows {
            match value.ok_or(Damaged).and_then(|value| self.found.add(keys[place], &value)) {
                Ok(ControlFlow::Continue(())) => last = Some(keys[place]),
                Ok(ControlFlow::Break(())) => break,
                Err(Damaged) => return (Progress::Damaged, work_bytes),
            }
        }
        let stop = last.filter(|key| !list.ends_listing_at(key));
        (self.go_on_after(Ok(stop.map(String::from))), work_bytes)
    }

    /// With no key to go on after, the listing has ended.
    fn go_on_after(mut self: Box<Scan>, stop: Result<Option<String>, Damaged>) -> Progress {
        let more = self.found.is_full();
        match stop {
            Err(Damaged) => Progress::Damaged,
            Ok(Some(key)) if !more => {
                self.after = key;
                Progress::Unfinished(self)
            }
            Ok(_) => {
                let page = TablePage { rows: self.found.rows, more };
                let digest = page.digest();
                Progress::Page(Arc::new(page), digest)
            }
        }
    }
}

impl Found {
    fn room_bytes(&self) -> usize {
        (limits::SCAN_BYTES + 1).saturating_sub(self.bytes)
    }

    fn is_full(&self) -> bool {
        self.rows.len() >= self.limit || self.room_bytes() == 0
    }

    /// Breaks once the page is full.
    fn add(&mut self, key: &str, value: &[u8]) -> Result<ControlFlow<()>, Damaged> {
        let stored = decode_stored::<Stored>(value).or(Err(Damaged))?;
        self.bytes += key.len() + stored.value_bytes();
        self.rows.push(TableRow { key: key.into(), entry: Entry::from(stored) });
        Ok(if self.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }
}

fn row_work_bytes(key_bytes: usize, value_bytes: usize) -> usize {
    ROW_WORK_BYTES + key_bytes + value_bytes
}

fn data_row(key: &str) -> Vec<u8> {
    schema::keyed(schema::DATA, key)
}
