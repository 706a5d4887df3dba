//! Committed data: the store, which holds what is sealed, under the writes that committed since.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use ledgerline_protocol::{
    Charter, Cover, Entry, Epoch, Key, Part, Seal, Selection, ShardId, Stamp, Timestamp, Value,
    Version, Write, decode_stored,
};

use super::KeyTable;
use super::bloom::Bloom;
use super::debits::Debits;
use super::old_indexes::OldIndexes;
use super::older_adds::OlderAdds;
use super::ranges::{CutShort, Reach};
use super::recent::{Overflow, Watermarks};
use super::room::Room;
use super::row_cache::Staged;
use super::schema::{self, History, Metadata, Need, RecordRow, SpilledWrite, Stored};
use super::scratch::{Scratch, ScratchRows};
use super::sealed_rows::{AsOf, SealedRows};
use super::subtotals::Subtotals;
use super::undo::{Inherited, Undo};
use super::words::Claim;
use crate::io::{Change, SortedRows, Store, StoreError};

/// For how long, and for at most how many epochs, a seal's snapshot can be read. After an outage
/// thousands pass in a second, and a peer that is catching up must still find the one it heard of.
pub(super) const SNAPSHOT_LIFE: Duration = Duration::from_secs(60);
const SNAPSHOTS: usize = 16_384;

/// What it costs to look at one key, and at one lock or unsealed write, in bytes of reading.
pub(crate) const KEY_WORK_BYTES: usize = 512;
const WRITE_WORK_BYTES: usize = 32;

/// The same, to find a key among the rows of spilled transactions.
pub(super) const SEEK_WORK_BYTES: usize = 2 << 10;

pub(crate) struct Ledger<S: ?Sized> {
    metadata: Metadata,
    /// The epoch before the shard's first. An empty store is the state at its end.
    origin: Epoch,
    /// The epoch that is being moved into the store.
    applying: Option<Epoch>,
    /// An epoch that the log cannot rebuild if the store should lose it.
    not_yet_durable: Option<Epoch>,
    /// It has the committed writes that are not in the store's data yet, nor spilled.
    pub(super) keys: KeyTable,
    /// See [`doubt_surveys`](Self::doubt_surveys).
    pub(super) doubts_surveys: bool,
    debits: Debits,
    /// How many last writes have gone to scratch rows. It keeps their names apart, though a copy may repeat a write.
    pub(super) moved_writes: u64,
    pub(super) older_adds: OlderAdds,
    pub(super) overflow: Overflow,
    pub(super) scratch: Scratch,
    rows: Arc<SealedRows>,
    /// No transaction after this epoch is spilled. `None` if none is.
    spilled_through: Option<Epoch>,
    pub room: Room,
    /// The keys that spilled transactions wrote, so that a look at any other needs no seek.
    spilled_keys: Bloom,
    subtotals: RefCell<Subtotals>,
    /// How often the data has been changed other than by applying our own transactions.
    copies: u64,
    /// Memory has all the sealed writes after this epoch, unless rows have been copied since.
    pub(super) forgotten_through: Epoch,
    snapshots: VecDeque<(Epoch, Option<Timestamp>)>,
    /// The first snapshot of this process, and which earlier ones can be read from it.
    inherited: Option<(Epoch, Undo)>,
    pub(super) old_indexes: OldIndexes,
    damage: OnceCell<StoreError>,
    /// What looking at keys has cost, in bytes of reading.
    pub(super) work_bytes: Cell<usize>,
    /// All the rows that the cache has lacked, and the spilled writes and adds that were gone through.
    loaded_bytes: Cell<usize>,
    /// All that this process has given the store.
    pub(super) written_bytes: usize,
    pub(super) store: S,
}

pub(super) fn first_after(time: Timestamp) -> Stamp {
    Stamp { ts: Timestamp(time.0.saturating_add(1)), ..Stamp::default() }
}

impl<S: Store> Ledger<S> {
    /// The `seed` is secret.
    pub fn open(store: S, seed: u64) -> Ledger<S> {
        let mut ledger = Ledger {
            metadata: Metadata::default(),
            origin: Epoch(0),
            applying: None,
            not_yet_durable: None,
            keys: KeyTable::default(),
            doubts_surveys: false,
            debits: Debits::default(),
            moved_writes: 0,
            older_adds: OlderAdds::default(),
            overflow: Overflow::default(),
            scratch: Scratch::default(),
            rows: Arc::new(SealedRows::new(store.newest(), seed)),
            spilled_through: None,
            room: Room::new(store.space()),
            spilled_keys: Bloom::default(),
            subtotals: RefCell::default(),
            copies: 0,
            forgotten_through: Epoch(0),
            snapshots: VecDeque::new(),
            inherited: None,
            old_indexes: OldIndexes::Whole,
            damage: OnceCell::new(),
            work_bytes: Cell::new(0),
            loaded_bytes: Cell::new(0),
            written_bytes: 0,
            store,
        };
        ledger.metadata = ledger.get(None, &schema::start(schema::METADATA)).unwrap_or_default();
        // The log has all that was spilled, and replaying it will spill again.
        ledger.clear_spill();
        ledger.clear_scratch(&[schema::REPLACED_INDEX]);
        ledger.recall_recent();
        // A full copy stores no page until the old rows' space is free, and a restart may have come first.
        if ledger.metadata.copying == Some(Selection::Data { after: None }) {
            ledger.store.reclaim();
        }
        ledger
    }

    pub fn into_store(self) -> S {
        self.store
    }
}

impl<S: Store + ?Sized> Ledger<S> {
    pub fn store(&self) -> &S {
        &self.store
    }

    pub fn sealed_rows(&self) -> &Arc<SealedRows> {
        &self.rows
    }

    /// How far the store has come.
    pub(super) fn as_of(&self) -> AsOf {
        AsOf { applied: self.applied(), copies: self.copies }
    }

    pub fn metadata(&self) -> &Metadata {
        &self.metadata
    }

    pub fn locks(&self) -> &KeyTable {
        &self.keys
    }

    pub fn locks_mut(&mut self) -> &mut KeyTable {
        &mut self.keys
    }

    pub fn debits_mut(&mut self) -> &mut Debits {
        &mut self.debits
    }

    pub(super) fn undo_mut(&mut self) -> &mut Undo {
        &mut self.metadata.undo
    }

    pub(super) fn watermarks_mut(&mut self) -> &mut Watermarks {
        &mut self.metadata.watermarks
    }

    pub fn applied(&self) -> Epoch {
        self.metadata.applied().max(self.origin)
    }

    /// Says that the shard's seals begin after `origin`.
    pub fn begin_after(&mut self, origin: Epoch) {
        let Metadata { base, frontier, oldest, .. } = &mut self.metadata;
        (self.origin, *base, *frontier) = (origin, origin.max(*base), origin.max(*frontier));
        if origin > Epoch(0) {
            *oldest = (origin + 1).max(*oldest);
        }
    }

    pub fn origin(&self) -> Epoch {
        self.origin
    }

    /// We have all that committed through this epoch.
    pub fn applied_or_applying(&self) -> Epoch {
        self.applying.unwrap_or(self.applied())
    }

    /// Whether no row of the store is newer than the commits that we have. A catch-up may put such rows there.
    pub(super) fn is_behind_memory(&self) -> bool {
        let Metadata { base, frontier, .. } = self.metadata;
        frontier == base || self.applying == Some(frontier)
    }

    /// The seal of an epoch that is in the history.
    pub fn seal_of(&self, epoch: Epoch) -> Option<Seal> {
        match self.get(None, &schema::history(epoch, 0))? {
            History::Seal(seal) => Some(seal),
            History::Slice { .. } => None,
        }
    }

    /// Opens an epoch's history with its seal. Its slices follow, and then [`reach`](Self::reach).
    pub fn begin_applying(&mut self, seal: &Seal) {
        let epoch = seal.report.epoch;
        (self.applying, self.metadata.frontier) = (Some(epoch), epoch);
        self.write(vec![schema::put(schema::history(epoch, 0), &History::Seal(seal.clone()))]);
    }

    /// Takes the first snapshot of a store that was left at a seal.
    pub fn resume(&mut self) {
        if self.metadata.frontier == self.applied() && self.metadata.copying.is_none() {
            self.pin();
        }
    }

    /// The store now holds exactly the state at `seal`.
    pub fn reach(&mut self, seal: Seal, charter: &Charter) {
        let ended = charter.end_of(seal.report.epoch);
        self.metadata.applied_until = ended;
        self.room.note_applied(seal.report.epoch);
        self.rows.cache.end_epoch();
        self.debits.forget_through(seal.report.epoch);
        let (epoch, metadata) = (seal.report.epoch, &mut self.metadata);
        metadata.undo.skip(metadata.applied().max(self.origin) + 1..epoch);
        (metadata.seal, metadata.base, metadata.frontier) = (Some(seal), epoch, epoch);
        self.applying = None;
        let clearing = metadata.undo.end_epoch(epoch, ended);
        self.write(Vec::from_iter(clearing));
        self.pin();
    }

    pub fn drop_history_before(&mut self, oldest: Epoch) {
        self.metadata.oldest = oldest;
        self.room.note_pruned();
        let (from, before) = (schema::start(schema::HISTORY), schema::history(oldest, 0));
        self.write(vec![Change::DeleteRange { from, before }]);
    }

    /// Stores rows that were copied from the snapshot `at` an epoch, which `ended` then.
    pub fn write_copied(&mut self, charter: &Charter, at: Epoch, mut rows: Vec<Change>) {
        self.metadata.frontier = at;
        let replaced = self.keep_copied_over(charter, at, &rows);
        rows.push(Change::Rows(replaced));
        self.note_copy();
        self.write(rows);
    }

    /// Rows from peers may hold adds that we never had.
    fn note_copy(&mut self) {
        self.copies += 1;
        self.subtotals.get_mut().clear();
    }

    /// Where a full copy goes on after a restart. It is stored with the next write.
    pub fn set_copying(&mut self, rest: Option<Selection>) {
        self.metadata.copying = rest;
    }

    /// The same for the scrub.
    pub fn set_scrubbing(&mut self, rest: Option<Selection>) {
        self.metadata.scrubbing = rest;
    }

    /// Says whether the store has left `child` a copy of what it holds, if that is anything.
    pub fn leave_seed(&mut self, child: ShardId, is_optional: bool) -> bool {
        self.metadata.seal.is_none() || self.store.leave_seed(child, self.applied(), is_optional)
    }

    /// Deletes rows that have been another shard's since the epoch `split`, and keeps no copy of them.
    pub fn write_swept(&mut self, split: Epoch, changes: Vec<Change>) {
        self.metadata.undo.lose_through(split);
        self.write(changes);
    }

    pub fn flush(&mut self) {
        self.store.flush();
    }

    /// The log cannot rebuild what has been applied, so the store has to make it durable.
    pub fn rely_on_store(&mut self) {
        self.not_yet_durable = Some(self.applied());
        self.flush();
    }

    /// Whether the log and the store could rebuild all that has been applied.
    pub fn is_durable(&mut self) -> bool {
        let durable = self.store.durable();
        self.not_yet_durable.take_if(|copied| durable >= Some(*copied));
        self.not_yet_durable.is_none()
    }

    pub fn spilled_through(&self) -> Option<Epoch> {
        self.spilled_through
    }

    /// Notes that a spilled transaction wrote `key`.
    pub fn note_spilled_write(&mut self, key: &Key) {
        self.spilled_keys.insert(key);
    }

    pub(super) fn may_have_spilled(&self, key: &Key) -> bool {
        self.spilled_keys.may_hold(key)
    }

    /// Where to begin a look at the spill. What came before is in the data, and has left deleted rows.
    pub(super) fn unsealed_from(&self) -> Stamp {
        Stamp { ts: self.metadata.applied_until, ..Stamp::default() }
    }

    pub(super) fn subtotals(&self) -> &RefCell<Subtotals> {
        &self.subtotals
    }

    /// Notes a commit that is news to us.
    pub fn note_commit(&mut self, stamp: Stamp, part: &Part) {
        self.subtotals.get_mut().note_commit(stamp, part);
    }

    /// Stores the rows of spilled transactions, none of which is after the epoch `through`.
    pub fn write_spilled(&mut self, through: Epoch, rows: &ScratchRows) {
        self.spilled_through = self.spilled_through.max(Some(through));
        let sizes = rows.iter().map(|(name, value)| (name.len() + value.len()) as u64);
        self.room.spilled_bytes += sizes.sum::<u64>();
        self.put_scratch(rows);
    }

    pub fn measure_room(&mut self, charter: &Charter) {
        let applied = self.applied();
        let kept = applied.0.saturating_sub(self.metadata.oldest.max(self.origin).0);
        let short_by = charter.retention_at(applied).saturating_sub(kept);
        self.room.measure(self.store.space(), applied, short_by);
    }

    pub fn check(&self) -> Result<(), StoreError> {
        self.store.check()?;
        self.damage.get().map_or(Ok(()), |damage| Err(damage.clone()))
    }

    /// Makes [`check`](Self::check) fail, and so gets the store emptied and refilled.
    pub fn condemn(&self, why: &str) {
        self.damage.get_or_init(|| StoreError::Damaged(why.to_owned()));
    }

    /// Makes [`check`](Self::check) fail, and so gets the replica stopped with its store as it is.
    pub fn note_fork(&self) {
        self.damage.get_or_init(|| StoreError::Forked(self.applied()));
    }

    /// Makes [`check`](Self::check) fail, and so gets the replica started again on the same store.
    pub(super) fn note_loss(&self) {
        self.damage.get_or_init(|| StoreError::LostScratch);
    }

    pub fn parse<T: BorshDeserialize>(&self, row: &[u8]) -> Option<T> {
        decode_stored(row).inspect_err(|_| self.condemn("a row does not decode")).ok()
    }

    pub fn get<T: BorshDeserialize>(&self, at: Option<Epoch>, key: &[u8]) -> Option<T> {
        self.parse(&self.store.get(at, key)?)
    }

    /// Writes the batch together with the metadata, and keeps its data at hand.
    pub fn write(&mut self, mut batch: Vec<Change>) {
        if self.damage.get().is_none() {
            batch.push(schema::put(schema::start(schema::METADATA), &self.metadata));
            let rows = batch.iter().flat_map(Change::rows);
            self.written_bytes +=
                rows.map(|(name, row)| name.len() + row.map_or(0, <[u8]>::len)).sum::<usize>();
            self.rows.write(batch, self.as_of(), |batch| self.store.write(batch));
        }
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    /// Writes rows that change no metadata, and that the cache has `staged`.
    pub(super) fn write_staged(&mut self, rows: SortedRows, staged: &Staged) {
        if self.damage.get().is_none() {
            self.written_bytes += rows.rows().bytes();
            self.rows.cache.write_staged(staged, || self.store.write(vec![Change::Sorted(rows)]));
        }
    }

    pub fn clear_spill(&mut self) {
        (self.spilled_through, self.spilled_keys, self.subtotals) = Default::default();
        self.room.spilled_bytes = 0;
        self.clear_scratch(&schema::SPILL);
    }

    /// Keeps the present state as the snapshot of the applied epoch.
    fn pin(&mut self) {
        self.store.pin(self.applied());
        if self.inherited.is_none() {
            self.inherited = Some((self.applied(), self.metadata.undo.clone()));
            self.old_indexes = OldIndexes::new(self.applied(), &self.metadata.undo);
        }
        self.snapshots.push_back((self.applied(), None));
        if self.snapshots.len() > SNAPSHOTS {
            self.unpin_oldest();
        }
    }

    pub fn has_snapshot(&self, epoch: Epoch) -> bool {
        self.snapshots.binary_search_by_key(&epoch, |(pinned, _)| *pinned).is_ok()
    }

    /// The snapshot of an `epoch`, which `ended` then, from before this process began.
    pub fn inherited(&self, epoch: Epoch, ended: Timestamp) -> Option<Inherited> {
        let is_kept = |(base, undo): &&(Epoch, Undo)| epoch < *base && undo.reaches(epoch);
        let (base, _) = *self.inherited.as_ref().filter(is_kept)?;
        self.has_snapshot(base).then_some(Inherited { epoch, ended, base })
    }

    /// The oldest epoch whose history a snapshot holds, whatever has been pruned since.
    pub fn oldest_at(&self, snapshot: Epoch) -> Epoch {
        self.get::<Metadata>(Some(snapshot), &schema::start(schema::METADATA))
            .unwrap_or_default()
            .oldest
    }

    /// Lets go of old snapshots, but never of the newest.
    pub fn age_snapshots(&mut self, now: Timestamp) {
        for (_, since) in self.snapshots.iter_mut().rev().take_while(|(_, since)| since.is_none()) {
            *since = Some(now);
        }
        while self.snapshots.get(1).is_some_and(|(_, since)| *since < Some(now - SNAPSHOT_LIFE)) {
            self.unpin_oldest();
        }
    }

    fn unpin_oldest(&mut self) {
        if let Some((epoch, _)) = self.snapshots.pop_front() {
            self.store.unpin(epoch);
            // The first to go is the one that earlier ones are read from.
            self.drop_old_indexes();
        }
    }

    /// Drops all data and history, to make way for a full copy from the snapshot `at` an epoch.
    pub fn empty_for_copy(&mut self, at: Epoch) {
        while !self.snapshots.is_empty() {
            self.unpin_oldest();
        }
        let copying = Some(Selection::Data { after: None });
        self.note_copy();
        let watermarks = self.metadata.watermarks;
        self.metadata =
            Metadata { base: at, frontier: at, copying, watermarks, ..Metadata::default() };
        self.begin_after(self.origin);
        self.metadata.undo.lose_through(at);
        self.forget_recent();
        self.inherited = Some(Default::default());
        let spaces = [schema::DATA, schema::HISTORY].into_iter().chain(schema::REPLACED);
        self.write(spaces.map(schema::clear).collect());
        // What was durable is being destroyed, and the store must stop claiming it.
        self.store.pin(self.origin);
        self.store.unpin(self.origin);
        self.store.reclaim();
    }

    /// All that a full copy has passed has been brought up to the frontier.
    pub fn rebase_full_copy(&mut self) {
        self.metadata.base = self.metadata.frontier;
    }

    /// Gives up a full copy and all that it has brought, to replay the history from its beginning.
    pub fn abandon_full_copy(&mut self) {
        self.empty_for_copy(self.metadata.frontier);
        (self.metadata.copying, self.metadata.base) = (None, self.origin);
    }

    /// What the store's data holds for a key now.
    pub fn stored(&self, key: &Key) -> Option<Stored> {
        self.with_row(key, Need::Whole, |row| self.parse(row))
    }

    /// The last writer of the store's row for a key.
    pub(super) fn stored_stamp(&self, key: &Key) -> Option<Stamp> {
        self.with_row(key, Need::Outline, |row| self.stamp_of(row))
    }

    pub(super) fn stamp_of(&self, row: &[u8]) -> Option<Stamp> {
        match RecordRow::of(row) {
            Some(record) => Some(record.stamp),
            None => self.parse(row).as_ref().map(Stored::stamp),
        }
    }

    fn with_row<T>(&self, key: &Key, need: Need, look: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
        let (seen, loaded_bytes) = self.rows.with_row(key, need, |row| look(row?));
        self.note_load(loaded_bytes.unwrap_or(0));
        seen
    }

    /// What a key holds in a snapshot, or now.
    pub fn entry(&self, at: Option<Epoch>, key: &Key) -> Entry {
        self.look_at(at, key).map_or(Entry::Absent, Entry::from)
    }

    /// What a counter holds without the adds that are stamped after `time` and not in the store.
    pub fn counter_at(&self, key: &Key, time: Timestamp) -> Entry {
        self.meter(self.replay(key, time)).map_or(Entry::Absent, Entry::from)
    }

    /// What the adds in memory are to be applied to. [`add_up`](Self::add_up) has made that quick.
    fn under_memory(&self, key: &Key, before: Stamp) -> Option<Stored> {
        self.with_spilled_adds(key, before, usize::MAX).expect("it may take as long as it needs")
    }

    /// Goes through the spilled adds to `key` up to `time`, if it has any, so that a look at it is quick.
    pub fn add_up(&self, key: &Key, time: Timestamp, reach: Reach) -> Result<(), CutShort> {
        self.add_up_within(key, time, reach.loaded_bytes)
    }

    fn add_up_within(&self, key: &Key, time: Timestamp, most_bytes: usize) -> Result<(), CutShort> {
        // A record with a spilled write needs nothing of the store's data, which may be a document.
        if self.may_have_spilled(key) && self.has_spilled_add(key) {
            self.with_spilled_adds(key, first_after(time), most_bytes)?;
        }
        Ok(())
    }

    fn replay(&self, key: &Key, time: Timestamp) -> (Option<Stored>, usize) {
        let stored = self.under_memory(key, first_after(time));
        match self.keys.unsealed(key) {
            Some(unsealed) if !self.spilled_keys.may_hold(key) => {
                unsealed.replay(stored, self.copies, time)
            }
            _ => {
                let writes = self.unsealed_writes(key);
                let due = writes.iter().filter(|(stamp, _)| stamp.ts <= time);
                (Stored::after_all(stored, due), writes.len())
            }
        }
    }

    pub fn version(&self, key: &Key) -> Version {
        self.compare(key, None).0
    }

    /// The version of a claim's key, and whether the claim misquotes it.
    pub fn version_for(&self, claim: Claim) -> (Version, bool) {
        self.compare(claim.key, Some(claim))
    }

    /// A key's version, and whether it holds a record that `claim` misquotes. Nearly always the store has
    /// the newest write, and then its outline is looked at where it lies.
    fn compare(&self, key: &Key, claim: Option<Claim>) -> (Version, bool) {
        let differ = |value: &_| claim.is_some_and(|it| it.misquotes(value));
        let judge = |stored: Stored| {
            (stored.version(), matches!(&stored, Stored::Record { value, .. } if differ(value)))
        };
        let found = if self.keys.writes(key).next().is_some() || self.spilled_keys.may_hold(key) {
            self.look_at(None, key).map(judge)
        } else {
            self.work_bytes.update(|work| work + KEY_WORK_BYTES);
            self.with_row(key, Need::Outline, |row| match RecordRow::of(row) {
                Some(record) => {
                    self.work_bytes.update(|work| work + record.length);
                    Some((
                        Version::Written(record.stamp),
                        claim.is_some_and(|it| it.misquotes_row(&record)),
                    ))
                }
                None => self.parse(row).map(judge),
            })
        };
        found.unwrap_or((Version::Absent, false))
    }

    /// Whether what is known here covers a debit of the transaction at `stamp`, whose reads are current.
    pub fn covers(&self, stamp: Stamp, cover: &Cover) -> bool {
        match cover {
            Cover::Budget { debits, debited, since, amount, budget } => {
                let sealed = Stored::total(self.stored(debits).as_ref()) - debited;
                let unsealed = self.debits.since(debits, *since);
                sealed.max(0) + unsealed + amount <= *budget
            }
            // In the middle of a catch-up the two counters may be of different seals. But of an epoch
            // that is being applied, memory has whatever the store lacks.
            Cover::Balance { debits, debited, account, balance } => {
                self.metadata.frontier == self.applied_or_applying()
                    && self.total_before(debits, stamp).is_ok_and(|total| total >= *debited)
                    && self.total_before(account, stamp).is_ok_and(|total| total >= *balance)
            }
        }
    }

    fn total_before(&self, counter: &Key, before: Stamp) -> Result<i128, CutShort> {
        let stored = self.with_spilled_adds(counter, before, Reach::USUAL.loaded_bytes)?;
        let adds = self.unsealed_writes(counter);
        self.work_bytes.update(|work| work + KEY_WORK_BYTES + adds.len() * WRITE_WORK_BYTES);
        let earlier = adds.iter().take_while(|(stamp, _)| *stamp < before);
        let add = |stored, (stamp, write): &(Stamp, Write)| Stored::after(stored, *stamp, write);
        Ok(Stored::total(earlier.fold(stored, add).as_ref()))
    }

    /// What entries, versions and scans have cost since the last call, so that someone pays for it.
    pub fn take_work_bytes(&self) -> usize {
        self.work_bytes.take()
    }

    fn look_at(&self, at: Option<Epoch>, key: &Key) -> Option<Stored> {
        self.meter(match at {
            Some(_) => (self.get(at, &schema::keyed(schema::DATA, key.as_str())), 0),
            None => self.newest(key),
        })
    }

    /// Notes the cost of a look that found `stored`, and passed so many unsealed `writes`.
    pub(super) fn meter(&self, (stored, writes): (Option<Stored>, usize)) -> Option<Stored> {
        let bytes = stored.as_ref().map_or(0, Stored::value_bytes);
        self.work_bytes.update(|work| work + KEY_WORK_BYTES + bytes + writes * WRITE_WORK_BYTES);
        stored
    }

    /// The store is asked even where a recent write seems to settle the matter, if a catch-up may
    /// have put something newer there.
    fn newest(&self, key: &Key) -> (Option<Stored>, usize) {
        if let Some((_, Write::Add(_))) = self.keys.writes(key).next() {
            return self.replay(key, Timestamp::NEVER);
        }
        let writes = self.unsealed_writes(key);
        let overwritten = matches!(writes.last(), Some((_, Write::Put(_) | Write::Delete)));
        let exact = self.metadata.frontier == self.metadata.base;
        let stored = if overwritten && exact {
            None
        } else {
            self.under_memory(key, first_after(Timestamp::NEVER))
        };
        (Stored::after_all(stored, &writes), writes.len())
    }

    /// In serial order: all of a counter's adds that are in memory, but only the last of a record's writes.
    pub(super) fn unsealed_writes(&self, key: &Key) -> Vec<(Stamp, Write)> {
        let mut writes = Vec::new();
        let mut take = |stamp: Stamp, write: Write| {
            let earlier_ones_count = matches!(write, Write::Add(_));
            writes.push((stamp, write));
            if earlier_ones_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let _ = self.keys.writes(key).try_for_each(|(stamp, write)| take(stamp, write.clone()));
        if self.spilled_keys.may_hold(key) {
            let rows =
                schema::stamped_after(schema::SPILLED_WRITES, key.as_str(), self.unsealed_from());
            let work_bytes = self.scan_scratch(&rows, &mut |_, row| {
                self.note_load(row.len());
                let write = self.spilled_write(row);
                write.map_or(ControlFlow::Break(()), |(stamp, write)| take(stamp, write))
            });
            self.note_work(SEEK_WORK_BYTES + work_bytes);
        }
        writes.sort_unstable_by_key(|(stamp, _)| *stamp);
        writes
    }

    fn spilled_write(&self, row: &[u8]) -> Option<(Stamp, Write)> {
        let (stamp, place) = match self.parse(row)? {
            (stamp, SpilledWrite::Whole(write)) => return Some((stamp, write)),
            (stamp, SpilledWrite::Document { place }) => (stamp, place),
        };
        let name = schema::spilled_document(stamp, place);
        let (value, work_bytes) =
            self.first_scratch::<Value>(&(name.clone()..schema::just_after(&name)));
        self.note_work(SEEK_WORK_BYTES + work_bytes);
        let Some(value) = value else {
            self.note_loss();
            return None;
        };
        self.note_load(value.len());
        Some((stamp, Write::Put(value)))
    }

    /// Goes through a request's keys, unless the store has to load too much for them. The next attempt
    /// gets further: a record's version stays in the cache without its document, and adds are added up.
    pub fn look_at_each<'a, T>(
        &self,
        keys: impl IntoIterator<Item = (&'a Key, T)>,
        reach: Reach,
        mut look: impl FnMut(&'a Key, T),
    ) -> Result<(), CutShort> {
        let until_bytes = self.loaded_bytes.get().saturating_add(reach.loaded_bytes);
        for (key, about) in keys {
            let bytes_left = until_bytes.checked_sub(self.loaded_bytes.get()).ok_or(CutShort)?;
            self.add_up_within(key, Timestamp::NEVER, bytes_left)?;
            look(key, about);
        }
        Ok(())
    }

    pub(super) fn note_load(&self, bytes: usize) {
        self.loaded_bytes.update(|loaded| loaded + bytes);
    }

    pub fn note_work(&self, bytes: usize) {
        self.work_bytes.update(|work| work + bytes);
    }
}
