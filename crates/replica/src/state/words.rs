//! What a reader says of the store, and when the voting thread may believe it.
//!
//! **Invariant: a [`Word`] is believed only where memory shows that nothing has changed since it was given.** An epoch
//! may be applied, or a catch-up replace the store, while a word is on its way or its part is waiting.
//!
//! | a word on | is void once | and is held against |
//! |---|---|---|
//! | a key | rows have been copied from peers, or memory has forgotten a write that the store may then have lacked | the key's unsealed commits, and its last sealed write |
//! | a range | rows have been copied, a further epoch has begun to be applied, or commits have been spilled | each unsealed commit in the range |
//!
//! A word that is not believed says nothing, so it can cost time but never a vote. See `journal/readers.md`.

use std::borrow::Cow;
use std::cell::Cell;

use borsh::BorshDeserialize;
use ledgerline_protocol::{
    Access, Check, Epoch, Item, Key, Owned, Part, Scan, Value, Version, Write, decode_stored,
    limits,
};

use super::key_table::Known;
use super::ledger::{KEY_WORK_BYTES, Ledger};
use super::ranges::{CutShort, Found, Listed, NAMED_LOCKS, RangeRead, Reach};
use super::schema::{Need, RecordRow, Stored};
use super::sealed_rows::{AsOf, SealedRows};
use super::slots::Digested;
use crate::io::Store;

/// What a reader may use, and has used and met.
pub(crate) struct Bill {
    /// What it costs at least to ask the store for a row.
    row_bytes: usize,
    /// On each request.
    cap_bytes: Option<usize>,
    pub(super) work_bytes: Cell<usize>,
    has_met_damage: Cell<bool>,
}

impl Bill {
    pub fn new(row_bytes: usize, cap_bytes: Option<usize>) -> Bill {
        Bill { row_bytes, cap_bytes, work_bytes: Cell::new(0), has_met_damage: Cell::new(false) }
    }

    pub fn is_capped(&self) -> bool {
        self.cap_bytes.is_some()
    }

    pub fn most_bytes(&self) -> usize {
        self.cap_bytes.unwrap_or(usize::MAX)
    }

    pub fn reach(&self, ranges: usize) -> Reach {
        Reach::under(self.cap_bytes, ranges)
    }

    /// In bytes of reading.
    pub fn total(&self) -> usize {
        self.work_bytes.get()
    }

    pub fn add(&self, bytes: usize) {
        self.work_bytes.update(|work| work + bytes);
    }

    pub fn add_row(&self, bytes: usize) {
        self.add(bytes.max(self.row_bytes));
    }

    pub fn note_damage(&self) {
        self.has_met_damage.set(true);
    }

    pub fn parse<T: BorshDeserialize>(&self, row: &[u8]) -> Option<T> {
        decode_stored(row).inspect_err(|_| self.note_damage()).ok()
    }
}

/// A key whose row a request needs.
#[derive(Clone, Copy)]
pub(crate) struct Claim<'a> {
    pub key: &'a Key,
    /// An add has read none.
    pub read: Option<Version>,
    /// It may quote that version.
    pub item: Option<&'a Item>,
}

impl Claim<'_> {
    pub fn of(item: &Item) -> Claim<'_> {
        Claim { key: &item.key, read: item.read, item: Some(item) }
    }

    /// A debit is held against the counters that it adds to, so those count as well.
    pub(super) fn by(item: &Item) -> Option<Claim<'_>> {
        (item.read.is_some() || item.access() == Access::Add).then(|| Claim::of(item))
    }

    pub fn misquotes(&self, value: &Value) -> bool {
        self.item.is_some_and(|item| item.misquotes(value, || value.digest()))
    }

    pub(super) fn misquotes_row(&self, record: &RecordRow) -> bool {
        self.item.is_some_and(|item| item.misquotes(record.beginning(), || record.digest()))
    }

    /// A counter's version depends on memory too, so no word is given on it.
    fn agrees_with(&self, row: Option<&[u8]>) -> bool {
        match (self.read, row.map(RecordRow::of)) {
            (Some(Version::Absent), None) => true,
            (Some(Version::Written(stamp)), Some(Some(record))) => {
                record.stamp == stamp && !self.misquotes_row(&record)
            }
            _ => false,
        }
    }
}

/// A request that says what it has read.
pub(crate) trait Claims: Send + Sync + 'static {
    fn claims(&self) -> impl Iterator<Item = Claim<'_>> + Clone;

    fn scans(&self) -> &[Scan];
}

impl Claims for Part {
    fn claims(&self) -> impl Iterator<Item = Claim<'_>> + Clone {
        self.items.iter().filter_map(Claim::by)
    }

    fn scans(&self) -> &[Scan] {
        &self.scans
    }
}

impl Claims for Check {
    fn claims(&self) -> impl Iterator<Item = Claim<'_>> + Clone {
        let reads = self.reads.iter().map(|(key, version)| (key, Some(*version)));
        let all = reads.chain(self.counters.iter().map(|key| (key, None)));
        all.map(|(key, read)| Claim { key, read, item: None })
    }

    fn scans(&self) -> &[Scan] {
        &self.scans
    }
}

/// Some of a request's claims, by their places. Every 32nd shares a bit, so to take one out may take others with it.
#[derive(Clone, Copy, Default)]
pub(super) struct Places(u32);

impl Places {
    pub const ALL: Places = Places(u32::MAX);

    fn bit(place: usize) -> u32 {
        1 << (place % u32::BITS as usize)
    }

    pub fn has(self, place: usize) -> bool {
        self.0 & Places::bit(place) != 0
    }

    pub fn remove_unless(&mut self, place: usize, stays: bool) {
        self.0 &= if stays { u32::MAX } else { !Places::bit(place) };
    }
}

/// Which of a request's claims the store agrees with, and as of when.
#[derive(Clone, Copy)]
pub(crate) struct Word {
    as_of: AsOf,
    agreed: Places,
    /// Whether it has left out a row that may be on the disk.
    pub has_missed: bool,
}

impl Word {
    /// It must come before any row is read, and each claim must then be [noted](Self::note).
    fn begin(rows: &SealedRows) -> Word {
        Word { as_of: rows.as_of(), agreed: Places::ALL, has_missed: false }
    }

    /// An add has read nothing, so nothing is concluded from its place.
    fn note(&mut self, (place, claim): (usize, Claim), agrees: bool) {
        self.agreed.remove_unless(place, agrees || claim.read.is_none());
    }

    /// On the claim to have read what is `stored`.
    fn on(mut self, stored: Option<Stored>) -> (Option<Stored>, Word) {
        self.agreed.remove_unless(0, !matches!(stored, Some(Stored::Counter { .. })));
        (stored, self)
    }
}

/// What each of a request's ranges held at one moment, with the unsealed commits of that moment.
pub(crate) struct RangeWord {
    moment: Moment,
    ranges: Vec<Listed>,
}

/// The last epoch whose commits were all known, and how often rows had been copied.
type Moment = (Epoch, u64);

/// All that a reader needs to give a [`RangeWord`].
pub(crate) struct RangeReads {
    moment: Moment,
    reads: Vec<RangeRead>,
}

impl RangeReads {
    /// How many unsealed commits they name.
    pub fn commits(&self) -> usize {
        self.reads.iter().map(RangeRead::commits).sum()
    }

    pub fn run(&self, scans: &[Scan], owned: Owned, bill: &Bill) -> Result<RangeWord, CutShort> {
        let list = |(read, scan): (&RangeRead, &Scan)| {
            Listed::of(read.run(owned, bill.reach(scans.len()), bill)?, scan)
        };
        let ranges = self.reads.iter().zip(scans).map(list).collect::<Result<_, _>>()?;
        Ok(RangeWord { moment: self.moment, ranges })
    }
}

/// All that is believed of the words on one request. It lasts only until the ledger changes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Believed<'a> {
    /// These are current, and show all the sealed writes that memory has.
    current: Places,
    ranges: Option<&'a RangeWord>,
}

impl Believed<'_> {
    pub(super) fn in_keys(current: Places) -> Believed<'static> {
        Believed { current, ranges: None }
    }

    /// The claims that have yet to be looked at.
    pub fn rest<'a, C: Iterator<Item = Claim<'a>> + Clone>(
        &self,
        claims: C,
    ) -> impl Iterator<Item = Claim<'a>> + Clone + use<'a, C> {
        let current = self.current;
        claims.enumerate().filter(move |(place, _)| !current.has(*place)).map(|(_, claim)| claim)
    }

    pub fn has_ranges(&self) -> bool {
        self.ranges.is_some()
    }
}

impl SealedRows {
    /// A word on the rows that take no disk. See [`Self::glance_at`].
    pub fn glance<'a>(&self, claims: impl Iterator<Item = Claim<'a>>, spare: &mut usize) -> Word {
        let mut word = Word::begin(self);
        for (place, claim) in claims.enumerate() {
            let agrees =
                self.glance_at(claim.key, Need::Outline, spare, |row| claim.agrees_with(row));
            word.note((place, claim), agrees == Some(true));
            word.has_missed |= agrees.is_none();
        }
        word
    }

    /// A word on all the rows, which it leaves in the cache. So one that is cut short gets further the next time.
    pub fn look<'a>(
        &self,
        claims: impl Iterator<Item = Claim<'a>>,
        bill: &Bill,
    ) -> Result<Word, CutShort> {
        let mut word = Word::begin(self);
        let mut loaded_bytes = 0;
        for (place, claim) in claims.enumerate() {
            if loaded_bytes > bill.reach(0).loaded_bytes {
                return Err(CutShort);
            }
            let (agrees, loaded) =
                self.with_row(claim.key, Need::Outline, |row| claim.agrees_with(row));
            loaded.inspect(|bytes| bill.add_row(*bytes));
            loaded_bytes += loaded.unwrap_or(0);
            word.note((place, claim), agrees);
        }
        Ok(word)
    }

    /// What the store holds for a key, and a word on the claim to have read that.
    pub fn fetch(&self, key: &Key, bill: &Bill) -> (Option<Stored>, Word) {
        let word = Word::begin(self);
        let (stored, loaded) = self.with_row(key, Need::Whole, |row| bill.parse::<Stored>(row?));
        bill.add_row(loaded.or(stored.as_ref().map(Stored::value_bytes)).unwrap_or(0));
        word.on(stored)
    }

    /// The same, if its row takes no disk, and there are bytes to `spare` for a copy.
    pub fn glimpse(&self, key: &Key, spare: &mut usize) -> Option<(Option<Stored>, Word)> {
        let (word, most_bytes) = (Word::begin(self), *spare);
        let stored = self.glance_at(key, Need::Whole, spare, |row| match row {
            Some(row) if row.len() > most_bytes => None,
            _ => row.map(decode_stored::<Stored>).transpose().ok(),
        })??;
        *spare = spare.saturating_sub(stored.as_ref().map_or(0, Stored::value_bytes));
        Some(word.on(stored))
    }
}

impl<S: Store + ?Sized> Ledger<S> {
    /// Ends what a reader began.
    pub fn take_in(&self, bill: &Bill) {
        if bill.has_met_damage.get() {
            self.condemn("a row does not decode");
        }
    }

    fn moment(&self) -> Moment {
        (self.applied_or_applying(), self.as_of().copies)
    }

    /// For a reader, unless only we can go through these ranges.
    pub fn range_reads(&self, scans: &[Scan], owned: Owned) -> Option<RangeReads> {
        let mut locks = 0..NAMED_LOCKS;
        let read = |scan: &Scan| {
            self.range_read(None, (&scan.range, owned), limits::SCAN_ROWS, &mut locks)
        };
        Some(RangeReads {
            moment: self.moment(),
            reads: scans.iter().map(read).collect::<Option<_>>()?,
        })
    }

    /// Whether memory has all that the store has taken since.
    fn remembers(&self, then: AsOf) -> bool {
        then.copies == self.as_of().copies && then.applied >= self.forgotten_through
    }

    /// The claims that a word has found true, unless it is void.
    pub(super) fn agreed(&self, word: Word) -> Places {
        if self.remembers(word.as_of) { word.agreed } else { Places::default() }
    }

    /// Whether a `version` that the store once had for a key is the newest that has committed.
    pub(super) fn is_still(&self, key: &Key, version: Version, known: Known) -> bool {
        let writer = if let Version::Written(stamp) = version { Some(stamp) } else { None };
        let (has_unsealed, last) = (known.newest_write().is_some(), known.last);
        self.note_work(KEY_WORK_BYTES);
        !has_unsealed && !self.may_have_spilled(key) && last.is_none_or(|it| it.is_shown_by(writer))
    }

    /// Whether a range's records show all its unsealed commits. If it had too many, it is not what anyone has read.
    fn is_still_listed(&self, (scan, listed): (&Scan, &Listed), owned: Owned) -> bool {
        let is_shown = |key: &Key| match self.keys.writes(key).next() {
            Some((stamp, Write::Put(_))) => listed.writer_of(key) >= Some(stamp),
            Some((stamp, _)) => listed.writer_of(key).is_none_or(|writer| writer > stamp),
            None => true,
        };
        let mut written = self.keys.written_in(&scan.range);
        listed.more || written.all(|key| is_shown(key) || !owned.has(key.as_str()))
    }

    pub fn believe_keys<'a>(
        &self,
        word: Word,
        claims: impl Iterator<Item = Claim<'a>>,
    ) -> Believed<'static> {
        let mut current = self.agreed(word);
        for (place, Claim { key, read, .. }) in claims.enumerate() {
            let is_still =
                |read| self.is_still(key, read, self.keys.known(Digested::of(key.as_str())));
            current.remove_unless(place, current.has(place) && read.is_some_and(is_still));
        }
        Believed::in_keys(current)
    }

    pub fn believe_ranges<'a>(
        &self,
        keys: Believed,
        word: &'a RangeWord,
        (scans, owned): (&[Scan], Owned),
    ) -> Believed<'a> {
        let stands = word.moment == self.moment()
            && self.spilled_through().is_none()
            && scans.iter().zip(&word.ranges).all(|range| self.is_still_listed(range, owned));
        Believed { current: keys.current, ranges: stands.then_some(word) }
    }

    /// What the range at a `place` among a request's holds, if that is just what the request found there.
    pub fn confirm<'a>(
        &self,
        believed: Believed<'a>,
        (place, scan): (usize, &'a Scan),
        owned: Owned<'a>,
        reach: Reach,
    ) -> Result<Option<Found<'a>>, CutShort> {
        let listed = match believed.ranges {
            Some(word) => Cow::Borrowed(&word.ranges[place]),
            None => {
                let page = self.scan(None, (&scan.range, owned), limits::SCAN_ROWS, reach)?;
                Cow::Owned(Listed::of(page, scan)?)
            }
        };
        Ok(listed.still_holds.then_some(Found { range: &scan.range, owned, listed }))
    }

    /// Whether a key can be looked at without the disk, and without copying more than so much.
    pub fn is_at_hand(&self, key: &Key, need: Need, most_bytes: usize) -> bool {
        let is_short = |row: Option<&[u8]>| row.map_or(0, <[u8]>::len) <= most_bytes;
        self.keys.writes(key).next().is_some()
            || self.sealed_rows().peek(key, need, is_short) == Some(true)
    }
}

#[cfg(test)]
mod tests;
