//! A disk in memory that promises exactly what [`Log`] and [`Store`] promise, and no more.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{Bound, Range};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{Epoch, ShardId, Timestamp};
use ledgerline_replica::{
    Change, Log, Newest, ROW_WORK_BYTES, Scanned, Snapshot, Space, Spare, Store, StoreError, Visit,
    is_hard_state,
};

type Bytes = Arc<[u8]>;

/// A log that ends with more hard states than this drops the oldest of them.
const STATES_IN_A_ROW: usize = 16;

/// How a machine and its disk behave, within what their contracts allow.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The longest that one sync of the log takes.
    pub sync: Duration,
    /// How long one flush of the store takes.
    pub flush: Duration,
    /// How often the store flushes unasked.
    pub flush_every: Duration,
    /// The log prunes whole segments of this many records.
    pub segment_records: usize,
    /// How long the store takes over a background read. Unless that is no time, it also says that it is cold,
    /// and that it is behind with its writes for five times as long in every second.
    pub background_read: Duration,
    /// The longest that the sealer takes over a job, and that a reader does.
    pub sealing: Duration,
    pub reading: Duration,
    /// What every replica hands to readers. Otherwise that goes by its seat.
    pub spare: Option<Spare>,
    /// Whether half of all processes find their keys by digests of 8 bits. That is too slow for very many keys.
    pub has_collisions: bool,
    /// Whether a whole tick runs between a message's screening and its own, as it can on a server with threads.
    pub screens_ahead: bool,
    /// What the stopwatch says that each message, vote and check takes.
    pub job: Duration,
    /// Whether simulated time passes for that, and for each vote and ack that is heard. A tick then sends nothing
    /// until its work is done, and what arrives meanwhile waits, so replicas have a capacity.
    pub charges_for_work: bool,
    /// By seat, how many times as long its jobs take.
    pub slowness: [u32; REPLICAS],
}

impl Default for Hardware {
    fn default() -> Self {
        Hardware {
            sync: Duration::ZERO,
            flush: Duration::from_millis(20),
            flush_every: Duration::from_secs(2),
            segment_records: 1,
            background_read: Duration::ZERO,
            sealing: Duration::ZERO,
            reading: Duration::ZERO,
            spare: None,
            has_collisions: false,
            screens_ahead: false,
            job: Duration::ZERO,
            charges_for_work: false,
            slowness: [1; REPLICAS],
        }
    }
}

#[derive(Clone, Default)]
pub struct MemoryLog {
    records: VecDeque<(Epoch, Bytes)>,
    synced: usize,
    segment_records: usize,
    /// Replay stops before this record, and says that the log is damaged.
    damaged_at: Option<usize>,
    /// The power goes in the middle of the next sync.
    doomed: bool,
}

impl MemoryLog {
    pub fn new(hardware: &Hardware) -> MemoryLog {
        MemoryLog { segment_records: hardware.segment_records, ..MemoryLog::default() }
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn bytes(&self) -> usize {
        self.records.iter().map(|(_, record)| record.len()).sum()
    }

    pub fn oldest_epoch(&self) -> Option<Epoch> {
        self.records.iter().map(|(epoch, _)| *epoch).min()
    }

    pub fn unsynced(&self) -> usize {
        self.records.len() - self.synced
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged_at.is_some()
    }

    pub fn readable(&self) -> impl Iterator<Item = &[u8]> {
        self.records.iter().take(self.damaged_at.unwrap_or(usize::MAX)).map(|(_, bytes)| &**bytes)
    }

    pub fn damage(&mut self, at: usize) {
        self.damaged_at = Some(at);
    }

    pub fn doom(&mut self) {
        self.doomed = true;
    }

    /// Loses all but the first `kept` of the unsynced records.
    pub fn lose_power(&mut self, kept: usize) {
        self.records.truncate(self.synced + kept);
        (self.synced, self.doomed) = (self.records.len(), false);
    }

    fn powered(&self) -> io::Result<()> {
        if self.doomed { Err(io::Error::other("the power is gone")) } else { Ok(()) }
    }
}

impl Log for MemoryLog {
    fn append(&mut self, epoch: Epoch, record: &[u8]) -> io::Result<()> {
        assert!(!self.is_damaged(), "a replica appended to a damaged log without clearing it");
        self.records.push_back((epoch, record.into()));
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.powered()?;
        let states = self.records.iter().rev().take_while(|(_, it)| is_hard_state(it)).count();
        let first = self.records.len() - states;
        self.records.drain(first..first + states.saturating_sub(STATES_IN_A_ROW));
        self.synced = self.records.len();
        Ok(())
    }

    fn prune(&mut self, through: Epoch) -> io::Result<()> {
        let prunable = self.records.iter().take_while(|(epoch, _)| *epoch <= through).count();
        if !self.is_damaged() {
            let pruned = prunable - prunable % self.segment_records;
            self.records.drain(..pruned);
            self.synced = self.synced.saturating_sub(pruned);
        }
        Ok(())
    }

    fn clear(&mut self) -> io::Result<()> {
        self.records.clear();
        (self.synced, self.damaged_at) = (0, None);
        Ok(())
    }
}

/// How many batches had been written. Every state that a store was ever in has one, so a snapshot
/// costs nothing, and a crash is a return to an earlier one.
type Moment = u64;

type Versions = Vec<(Moment, Option<Bytes>)>;

#[derive(Clone, Default)]
struct Contents {
    rows: BTreeMap<Bytes, Versions>,
    written: Moment,
    flushed: Moment,
    /// What the flush under way will make durable, and when.
    flushing: Option<(Moment, Timestamp)>,
    flush_due: Timestamp,
    pins: BTreeMap<Epoch, Moment>,
    /// Every epoch that this process has pinned and not withdrawn, in rising order.
    claims: Vec<(Epoch, Moment)>,
    newly_pinned: Vec<(Epoch, Moment)>,
    corrupt: Vec<Corruption>,
    error: Option<StoreError>,
    now: Timestamp,
    background_read: Duration,
    /// The values that scans have loaded.
    scanned_bytes: Count,
    passed_deletions: Count,
    /// What it says that its disk can still take, if there is a limit.
    space: Option<Space>,
    /// The seeds that this process has begun, and when each will be durable, unless it is.
    seeding: BTreeMap<(ShardId, Epoch), Option<Timestamp>>,
    seed_takes: Duration,
    lacks_room_for_seeds: bool,
}

/// A number that a reader can add to.
#[derive(Default)]
struct Count(AtomicUsize);

impl Count {
    fn add(&self, more: usize) {
        self.0.fetch_add(more, Relaxed);
    }

    fn get(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl Clone for Count {
    fn clone(&self) -> Count {
        Count(self.get().into())
    }
}

struct Kept(MemoryStore, Moment);

impl Snapshot for Kept {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        Past(&self.0.contents(), self.1).get(key)
    }

    fn scan(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        Past(&self.0.contents(), self.1).scan(from, before, visit);
    }

    fn scan_counting(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) -> usize {
        let mut end = before.to_vec();
        self.scan(from, before, &mut |key, value| {
            let flow = visit(key, value);
            if flow.is_break() {
                end = [key, &[0]].concat();
            }
            flow
        });
        self.0.contents().rows.range::<[u8], _>(between(from, &end)).count()
    }

    /// It passes deleted rows anew each time. No simulation deletes so many that this would matter.
    fn scan_within(
        &self,
        range: Range<&[u8]>,
        most_bytes: usize,
        visit: &mut Visit<'_>,
    ) -> Scanned {
        let (contents, mut scanned) = (self.0.contents(), Scanned::default());
        let rows = contents.rows.range::<[u8], _>(between(range.start, range.end));
        for (key, row) in rows.filter(|_| contents.error.is_none()) {
            let value = value_at(row, self.1);
            scanned.work_bytes += ROW_WORK_BYTES + value.map_or(0, <[u8]>::len);
            contents.scanned_bytes.add(value.map_or(0, <[u8]>::len));
            scanned.is_cut_short = scanned.work_bytes > most_bytes;
            if scanned.is_cut_short || value.is_some_and(|value| visit(key, value).is_break()) {
                break;
            }
        }
        scanned
    }
}

struct Past<'a>(&'a Contents, Moment);

impl Past<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let Past(contents, moment) = *self;
        let row = contents.rows.get(key).filter(|_| contents.error.is_none())?;
        value_at(row, moment).map(<[u8]>::to_vec)
    }

    fn scan(&self, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        let Past(contents, moment) = *self;
        if contents.error.is_none() {
            let rows = contents.rows.range::<[u8], _>(between(from, before));
            let mut rows = rows.filter_map(|(key, row)| {
                let value = value_at(row, moment);
                contents.passed_deletions.add(usize::from(value.is_none()));
                Some((key, value?))
            });
            let _ = rows.try_for_each(|(key, value)| {
                contents.scanned_bytes.add(value.len());
                visit(key, value)
            });
        }
    }
}

/// A row that was silently changed.
#[derive(Clone)]
struct Corruption {
    key: Bytes,
    right: Bytes,
    wrong: Bytes,
}

fn value_at(versions: &Versions, moment: Moment) -> Option<&[u8]> {
    versions.iter().rev().find(|(written, _)| *written <= moment)?.1.as_deref()
}

impl Contents {
    fn moment(&self, at: Option<Epoch>) -> Moment {
        let Some(epoch) = at else { return self.written };
        *self.pins.get(&epoch).unwrap_or_else(|| panic!("epoch {epoch} is read but not pinned"))
    }

    fn is_corrupt_at(&self, moment: Moment, counts: impl Fn(&[u8]) -> bool) -> bool {
        let held = |key| self.rows.get(key).and_then(|row| value_at(row, moment));
        self.corrupt.iter().any(|row| held(&row.key) == Some(&row.wrong) && counts(&row.key))
    }

    fn apply(&mut self, change: Change) {
        let now = self.written;
        if let Change::DeleteRange { from, before } = &change {
            for (_, row) in self.rows.range_mut::<[u8], _>(between(from, before)) {
                if value_at(row, now).is_some() {
                    row.push((now, None));
                }
            }
        }
        for (key, value) in change.rows() {
            if value.is_some() || self.rows.contains_key(key) {
                self.rows.entry(key.into()).or_default().push((now, value.map(Bytes::from)));
            }
        }
    }
}

fn between<'a>(from: &'a [u8], before: &'a [u8]) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Bound::Included(from), Bound::Excluded(before.max(from)))
}

/// A handle on a store. The replica holds one and the world another, to work the hardware.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<RwLock<Contents>>);

impl MemoryStore {
    fn contents(&self) -> RwLockReadGuard<'_, Contents> {
        self.0.try_read().expect("a world has one thread")
    }

    fn contents_mut(&self) -> RwLockWriteGuard<'_, Contents> {
        self.0.try_write().expect("a world has one thread")
    }

    /// A store of its own with the same contents.
    pub(crate) fn duplicate(&self) -> MemoryStore {
        MemoryStore(Arc::new(RwLock::new(self.contents().clone())))
    }

    /// Lets flushes begin and end.
    pub(crate) fn pass_time(&self, now: Timestamp, hardware: &Hardware) {
        let contents = &mut *self.contents_mut();
        (contents.now, contents.background_read) = (now, hardware.background_read);
        contents.seed_takes = hardware.flush;
        if let Some((moment, _)) = contents.flushing.take_if(|(_, done)| *done <= now) {
            contents.flushed = moment;
        }
        if contents.flushing.is_none() && contents.flush_due <= now {
            contents.flushing = Some((contents.written, now + hardware.flush));
            contents.flush_due = now + hardware.flush_every;
        }
    }

    pub(crate) fn leave_room_for_seeds(&self, has_room: bool) {
        self.contents_mut().lacks_room_for_seeds = !has_room;
    }

    pub(crate) fn is_seeding(&self) -> bool {
        self.contents().seeding.values().any(Option::is_some)
    }

    /// A seed that has just become durable. It holds as much as it may: all that was written until `now`.
    pub(crate) fn finish_seed(&self, now: Timestamp) -> Option<(ShardId, Epoch, MemoryStore)> {
        let mut contents = self.contents_mut();
        let mut begun = contents.seeding.iter_mut();
        let (child, applied) =
            begun.find_map(|(seed, due)| due.take_if(|it| *it <= now).map(|_| *seed))?;
        drop(contents);
        let seed = self.duplicate();
        seed.lose_power(seed.unflushed());
        Some((child, applied, seed))
    }

    pub(crate) fn batches_written(&self) -> u64 {
        self.contents().written
    }

    pub(crate) fn unflushed(&self) -> u64 {
        let contents = self.contents();
        contents.written - contents.flushed
    }

    /// Loses all but the first `kept` of the unflushed batches, and all that a process held.
    pub(crate) fn lose_power(&self, kept: u64) {
        let contents = &mut *self.contents_mut();
        let Contents { mut rows, flushed, corrupt, error, .. } = std::mem::take(contents);
        let written = flushed + kept;
        rows.retain(|_, versions| {
            versions.retain(|(moment, _)| *moment <= written);
            value_at(versions, written).is_some()
        });
        *contents =
            Contents { rows, written, flushed: written, corrupt, error, ..Contents::default() };
    }

    pub(crate) fn leave_room(&self, free_bytes: u64, reserve_bytes: u64) {
        let contents = &mut *self.contents_mut();
        let rows = contents.rows.iter();
        let sizes =
            rows.filter_map(|(key, row)| Some(key.len() + value_at(row, contents.written)?.len()));
        let used_bytes = sizes.sum::<usize>() as u64;
        let space = Space { used_bytes, free_bytes, reserve_bytes, ..Space::ENDLESS };
        contents.space = Some(Space { split_bytes: used_bytes, ..space });
    }

    pub(crate) fn make_room(&self) {
        self.contents_mut().space = None;
    }

    pub(crate) fn spend(&self, left_bytes: u64) {
        self.contents_mut().space = Some(Space { free_bytes: 0, left_bytes, ..Space::ENDLESS });
    }

    /// Makes it fail its checksums.
    pub(crate) fn damage(&self) {
        self.contents_mut().error = Some(StoreError::Damaged("a block fails its checksum".into()));
    }

    /// Silently flips a bit at the end of the first row that is `eligible`, if there is one.
    pub(crate) fn corrupt(&self, eligible: impl Fn(&[u8]) -> bool, bit: usize) -> bool {
        self.alter(eligible, |bytes| bytes.last_mut().into_iter().for_each(|it| *it ^= 1 << bit))
    }

    /// The same, with any other change.
    pub(crate) fn alter(
        &self,
        eligible: impl Fn(&[u8]) -> bool,
        change: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let Contents { rows, corrupt, .. } = &mut *self.contents_mut();
        let mut rows = rows.iter_mut().filter(|(key, _)| eligible(key));
        let row = rows.find_map(|(key, versions)| Some((key, versions.last_mut()?.1.as_mut()?)));
        let Some((key, value)) = row else { return false };
        let mut bytes = value.to_vec();
        change(&mut bytes);
        let right = std::mem::replace(value, bytes.into());
        corrupt.push(Corruption { key: key.clone(), right, wrong: value.clone() });
        true
    }

    /// Whether it holds a corrupt row that `counts`, or would after a crash.
    pub(crate) fn is_tainted(&self, counts: impl Fn(&[u8]) -> bool) -> bool {
        let contents = self.contents();
        (contents.flushed..=contents.written).any(|moment| contents.is_corrupt_at(moment, &counts))
    }

    /// Shows `inspect` each epoch pinned since the last call, and its rows. One that we corrupted
    /// ourselves is shown as it was, so that it excuses no other difference.
    pub(crate) fn inspect_new_pins(
        &self,
        mut inspect: impl FnMut(Epoch, &mut dyn Iterator<Item = (&[u8], &[u8])>),
    ) {
        let contents = &mut *self.contents_mut();
        for (epoch, moment) in std::mem::take(&mut contents.newly_pinned) {
            let rows = contents.rows.iter();
            let mut rows = rows.filter_map(|(key, row)| {
                let value = value_at(row, moment)?;
                let ours = contents.corrupt.iter().find(|it| it.key == *key && *it.wrong == *value);
                Some((&**key, ours.map_or(value, |it| &it.right)))
            });
            inspect(epoch, &mut rows);
        }
    }

    /// The values that have been written over their like.
    pub(crate) fn repeated_bytes(&self) -> usize {
        let contents = self.contents();
        let pairs = contents.rows.values().flat_map(|versions| versions.windows(2));
        pairs.filter(|it| it[0].1 == it[1].1).filter_map(|it| Some(it[1].1.as_ref()?.len())).sum()
    }

    /// How much its scans have loaded, since the last loss of power.
    pub fn scanned_bytes(&self) -> usize {
        self.contents().scanned_bytes.get()
    }

    /// The deleted rows that have been passed by scans which count no work.
    pub fn passed_deletions(&self) -> usize {
        self.contents().passed_deletions.get()
    }

    /// How many snapshots it is keeping.
    pub fn pins(&self) -> usize {
        self.contents().pins.len()
    }
}

struct Present(MemoryStore);

impl Newest for Present {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(None, key)
    }

    /// A slow disk is as a store that has too many keys to list them.
    fn lacks(&self, key: &[u8]) -> bool {
        !self.0.is_cold() && !self.0.contents().rows.contains_key(key)
    }

    fn is_cold(&self) -> bool {
        self.0.is_cold()
    }
}

impl Store for MemoryStore {
    fn get(&self, at: Option<Epoch>, key: &[u8]) -> Option<Vec<u8>> {
        let contents = self.contents();
        Past(&contents, contents.moment(at)).get(key)
    }

    fn scan(&self, at: Option<Epoch>, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        let contents = self.contents();
        Past(&contents, contents.moment(at)).scan(from, before, visit);
    }

    fn scan_within(
        &self,
        at: Option<Epoch>,
        range: Range<&[u8]>,
        most_bytes: usize,
        visit: &mut Visit<'_>,
    ) -> Scanned {
        Kept(self.clone(), self.contents().moment(at)).scan_within(range, most_bytes, visit)
    }

    fn newest(&self) -> Arc<dyn Newest> {
        Arc::new(Present(self.clone()))
    }

    fn is_cold(&self) -> bool {
        !self.contents().background_read.is_zero()
    }

    fn snapshot(&self, at: Option<Epoch>) -> Arc<dyn Snapshot> {
        Arc::new(Kept(self.clone(), self.contents().moment(at)))
    }

    fn write(&mut self, batch: Vec<Change>) {
        let contents = &mut *self.contents_mut();
        if contents.error.is_none() {
            contents.written += 1;
            batch.into_iter().for_each(|change| contents.apply(change));
        }
    }

    fn is_behind(&self) -> bool {
        let Contents { now, background_read, .. } = *self.contents();
        Duration::from_micros(now.0 % 1_000_000) < 5 * background_read
    }

    fn space(&self) -> Space {
        self.contents().space.unwrap_or(Space::ENDLESS)
    }

    fn pin(&mut self, epoch: Epoch) {
        let contents = &mut *self.contents_mut();
        contents.pins.insert(epoch, contents.written);
        if contents.error.is_none() {
            contents.claims.retain(|(claimed, _)| *claimed < epoch);
            contents.claims.push((epoch, contents.written));
            contents.newly_pinned.push((epoch, contents.written));
        }
    }

    fn unpin(&mut self, epoch: Epoch) {
        self.contents_mut().pins.remove(&epoch);
    }

    fn flush(&mut self) {
        self.contents_mut().flush_due = Timestamp(0);
    }

    fn durable(&self) -> Option<Epoch> {
        let contents = self.contents();
        let mut claims = contents.claims.iter().rev();
        claims.find(|(_, moment)| *moment <= contents.flushed).map(|(epoch, _)| *epoch)
    }

    fn leave_seed(&mut self, child: ShardId, applied: Epoch, is_optional: bool) -> bool {
        let contents = &mut *self.contents_mut();
        if contents.lacks_room_for_seeds {
            return is_optional;
        }
        let due = contents.now + contents.seed_takes;
        contents.seeding.entry((child, applied)).or_insert(Some(due)).is_none()
    }

    fn check(&self) -> Result<(), StoreError> {
        self.contents().error.clone().map_or(Ok(()), Err)
    }
}

/// All that a replica has on disk, copied at one instant.
pub struct DiskImage {
    pub(crate) log: MemoryLog,
    pub(crate) store: MemoryStore,
}

impl Clone for DiskImage {
    fn clone(&self) -> DiskImage {
        DiskImage { log: self.log.clone(), store: self.store.duplicate() }
    }
}

impl DiskImage {
    pub fn with_store_of(self, other: &DiskImage) -> DiskImage {
        DiskImage { store: other.store.duplicate(), ..self }
    }

    pub fn log_records(&self) -> impl Iterator<Item = &[u8]> {
        self.log.readable()
    }
}
