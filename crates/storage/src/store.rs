//! The store, on RocksDB.
//!
//! RocksDB's own log is off, because the vote log already holds whatever is not yet flushed. With
//! one column family, memtables hold whole batches and reach the disk in order, so a crash leaves a
//! prefix of the batches.

mod backlog;
mod ballast;
mod batch;
mod census;
pub(crate) mod checksums;
mod errors;
mod fetching;
mod flusher;
mod gaps;
mod growing_filter;
mod key_filter;
mod manifest;
mod options;
mod packing;
mod pause;
mod reclaiming;
mod scanning;
mod seeding;
pub(crate) mod space;
mod upkeep;
mod verifying;
mod vouching;
mod waiting;
mod warmth;

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use ledgerline_protocol::{Epoch, Level, RowKey, ShardId};
use ledgerline_replica::{Change, Newest, Scanned, Snapshot, Space, Store, StoreError, Visit};
use rocksdb::{DB, IteratorMode, ReadOptions};

use crate::{DataFolder, Pool, aside, directory};
use backlog::Backlog;
use batch::{Batch, get_through, scan_through};
use census::Census;
use errors::{classify, failed};
use fetching::Fetching;
use flusher::{Flusher, Occasion};
use gaps::{Gaps, State, Survey};
pub use options::MERGING_NICENESS;
use pause::Pause;
use scanning::Lent;
use space::Gauge;
pub use upkeep::DEFAULT_CACHE_BYTES;
use upkeep::Upkeep;
use waiting::Waiting;
use warmth::Warmth;

/// A value that was replaced or deleted is in none of the store's files after this long, counted from
/// when the last snapshot that has it is let go, and provided that the store is being written to.
const REMOVAL: Duration = Duration::from_hours(28 * 24);

/// How long a regular flush waits for a seal. The writer may be an epoch and a half behind the replica.
const SEAL_PATIENCE: Duration = Duration::from_secs(4);

/// Beside the cache, the census may take this share of the cache's bound.
const CENSUS_ONE_IN: usize = 2;

/// How long a measure of the disk stands.
const SPACE_LIFE: Duration = Duration::from_millis(100);

/// A job that fetches rows from a disk mostly waits, so it starts other threads to wait beside it.
const KEYS_FOR_A_HELPER: usize = 8;
const MOST_HELPERS: usize = 31;

/// RocksDB, what has yet to go into it, and the first thing that went wrong with it.
struct Database {
    rocks: DB,
    /// Whoever only examines a backup has neither of these.
    row_key: Option<RowKey>,
    census: Option<Census>,
    backlog: Backlog,
    pause: Pause,
    failure: OnceLock<StoreError>,
    /// For reading the newest state, kept so that each read need not allocate its own.
    of_newest: ReadOptions,
    warmth: Warmth,
    gaps: Mutex<Gaps>,
    gauge: Gauge,
    waiting: Waiting,
}

impl Database {
    fn gaps(&self) -> MutexGuard<'_, Gaps> {
        self.gaps.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Does nothing once anything has failed.
    fn attempt<T>(&self, action: impl FnOnce(&DB) -> Result<T, rocksdb::Error>) -> Option<T> {
        if self.failure.get().is_some() {
            return None;
        }
        action(&self.rocks).map_err(|error| self.failure.get_or_init(|| classify(error))).ok()
    }

    fn flush(&self, upkeep: &mut Upkeep, occasion: Occasion) -> Option<()> {
        self.backlog.wait();
        let patience = match occasion {
            Occasion::Regular => SEAL_PATIENCE,
            Occasion::Requested => Duration::ZERO,
        };
        self.with_room(|rocks| upkeep.tend(rocks, &self.gauge))?;
        self.pause.at_next_seal(patience, || self.with_room(DB::flush))?;
        if self.has_new_errors()? {
            // Any other error fails a write. After this one RocksDB takes them, until a flush waits for good.
            self.with_room(waiting::takes_writes)?;
            if self.has_new_errors()? {
                self.failure.get_or_init(|| StoreError::NoRoom("a merge has run out of it".into()));
            }
        }
        Some(())
    }

    /// `waiting` is what the batches that RocksDB may lack say of the key.
    fn get(
        &self,
        waiting: Option<Option<Vec<u8>>>,
        options: &ReadOptions,
        key: &[u8],
    ) -> Option<Vec<u8>> {
        if let Some(value) = waiting {
            return value.filter(|_| self.failure.get().is_none());
        }
        let mut stored = self.attempt(|rocks| rocks.get_opt(key, options))??;
        match self.vouched(key, &stored)? {
            Cow::Borrowed(value) => stored.truncate(value.len()),
            Cow::Owned(value) => stored = value,
        }
        Some(stored)
    }

    fn lacks(&self, key: &[u8]) -> bool {
        self.census.as_ref().is_some_and(|census| census.lacks(key))
    }

    /// Whether memory shows that `key` is absent. The census has a key before the backlog lets go of it.
    fn is_new(&self, key: &[u8]) -> bool {
        !self.backlog.may_hold(key) && self.lacks(key)
    }

    fn get_newest(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.warmth.observe(|| self.get(self.backlog.get(key), &self.of_newest, key))
    }

    /// It does no harm if RocksDB has the first of the `waiting` batches already.
    fn scan(
        &self,
        waiting: &[Arc<Batch>],
        options: impl Fn() -> ReadOptions,
        range: Range<&[u8]>,
        visit: &mut Visit<'_>,
    ) {
        let base = |range: Range<&[u8]>, visit: &mut Visit<'_>| {
            let is_through = self.attempt(|rocks| {
                let mut options = options();
                options.set_iterate_upper_bound(range.end);
                let mut rows = rocks.raw_iterator_opt(options);
                rows.seek(range.start);
                while let Some((key, stored)) = rows.item()
                    && let Some(value) = self.vouched(key, stored)
                    && self.is_counted(key)
                    && visit(key, &value).is_continue()
                {
                    rows.next();
                }
                rows.status().map(|()| !rows.valid())
            });
            if is_through == Some(true) {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        if self.failure.get().is_none() {
            let _ = scan_through(waiting, &base, range, visit);
        }
    }
}

impl Newest for Database {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.get_newest(key)
    }

    fn lacks(&self, key: &[u8]) -> bool {
        self.is_new(key)
    }

    fn is_cold(&self) -> bool {
        self.warmth.is_cold()
    }
}

type RocksSnapshot<'a> = rocksdb::Snapshot<'a>;

self_cell::self_cell!(
    struct Frozen {
        owner: Arc<Database>,
        #[covariant]
        dependent: RocksSnapshot,
    }
);

/// One state of the store: a snapshot of RocksDB, under the batches that it may have lacked.
struct View {
    waiting: Vec<Arc<Batch>>,
    frozen: Frozen,
}

impl View {
    fn new(database: &Arc<Database>, waiting: Vec<Arc<Batch>>) -> Arc<View> {
        let frozen = Frozen::new(Arc::clone(database), |database| database.rocks.snapshot());
        Arc::new(View { waiting, frozen })
    }

    fn options(&self, fills_cache: bool) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.frozen.borrow_dependent());
        options.fill_cache(fills_cache);
        options
    }

    fn scan_with(&self, fills_cache: bool, range: Range<&[u8]>, visit: &mut Visit<'_>) {
        self.frozen.borrow_owner().scan(&self.waiting, || self.options(fills_cache), range, visit);
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (database, waiting) =
            (self.frozen.borrow_owner(), get_through(self.waiting.iter(), key));
        database.warmth.observe(|| database.get(waiting, &self.options(true), key))
    }

    /// The caller takes keys too, so it needs no helper to start.
    fn fetch(&self, keys: Vec<Vec<u8>>, room_bytes: usize) -> Vec<(usize, Option<Vec<u8>>)> {
        let warmth = &self.frozen.borrow_owner().warmth;
        let helpers = if warmth.is_cold() { keys.len() / KEYS_FOR_A_HELPER } else { 0 };
        let fetching = Fetching::new(keys, room_bytes);
        let read = || fetching.read_with(|key| self.get(key));
        thread::scope(|scope| {
            for _ in 0..helpers.min(MOST_HELPERS) {
                let _ = thread::Builder::new().name("store-rows".into()).spawn_scoped(scope, read);
            }
            read();
        });
        fetching.finish()
    }
}

/// Once RocksDB has reached a pinned state, its view is swapped for one that keeps no batches.
#[derive(Clone)]
struct Pin(Arc<Mutex<Arc<View>>>);

impl Pin {
    fn new(view: Arc<View>) -> Pin {
        Pin(Arc::new(Mutex::new(view)))
    }

    /// It is to be kept for one read only.
    fn view(&self) -> Arc<View> {
        Arc::clone(&self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn swap(&self, view: Arc<View>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = view;
    }
}

pub struct RocksStore {
    database: Arc<Database>,
    pins: BTreeMap<Epoch, Pin>,
    seeds: BTreeMap<(ShardId, Epoch), seeding::Seeding>,
    /// When a seed last lacked room.
    seed_put_off_at: Option<Instant>,
    /// The one that loads the census, and the writer.
    threads: Vec<JoinHandle<()>>,
    /// Each thread that is giving space back holds a clone.
    reclaiming: Arc<()>,
    /// With when it was measured.
    space: Cell<Option<(Instant, Space)>>,
    flusher: Flusher,
    /// One thread, so that each survey knows the gaps that the last has found.
    surveyor: Pool,
}

impl RocksStore {
    /// Opens the store in `directory`, or creates an empty one. Rows that were not written under
    /// `row_key` are damage.
    pub fn open(directory: impl AsRef<Path>, row_key: RowKey) -> Result<RocksStore, StoreError> {
        RocksStore::open_with_cache(directory, row_key, DEFAULT_CACHE_BYTES)
    }

    /// The same, with another bound on its cache, which grows with the number of keys.
    pub fn open_with_cache(
        directory: impl AsRef<Path>,
        row_key: RowKey,
        most_bytes: usize,
    ) -> Result<RocksStore, StoreError> {
        RocksStore::open_with(directory.as_ref(), row_key, REMOVAL, most_bytes)
    }

    /// The same, with another bound than 28 days on how long a dead value stays on the disk.
    pub fn open_with_removal(
        directory: impl AsRef<Path>,
        row_key: RowKey,
        removal: Duration,
    ) -> Result<RocksStore, StoreError> {
        RocksStore::open_with(directory.as_ref(), row_key, removal, DEFAULT_CACHE_BYTES)
    }

    fn open_with(
        directory: &Path,
        row_key: RowKey,
        removal: Duration,
        cache_bytes: usize,
    ) -> Result<RocksStore, StoreError> {
        // A new gauge holds none, so any that was left would only keep merges from their room.
        ballast::release(directory);
        directory::create(directory).map_err(failed)?;
        manifest::drop_torn_end(directory)?;
        manifest::check(directory)?;
        let (mut options, cache) = options::options_for(directory, removal);
        // RocksDB would take a `CURRENT` that it may not look up for none, and then call the other files corrupt.
        options.create_if_missing(!directory.join("CURRENT").try_exists().map_err(failed)?);
        let rocks = DB::open(&options, directory).map_err(classify)?;
        RocksStore::new(rocks, Some(row_key), Upkeep::new(cache, cache_bytes, removal))
    }

    /// Opens a store that nothing is writing to, and leaves its files as they are. It checks no MAC.
    pub(crate) fn open_read_only(directory: &Path) -> Result<RocksStore, StoreError> {
        manifest::check(directory)?;
        let (mut options, cache) = options::options(REMOVAL);
        options.create_if_missing(false);
        let rocks = DB::open_for_read_only(&options, directory, false).map_err(classify)?;
        RocksStore::new(rocks, None, Upkeep::new(cache, DEFAULT_CACHE_BYTES, REMOVAL))
    }

    /// Makes a new store `to`, of links to the files that the manifest of an idle one names.
    pub(crate) fn link_live_files(from: &Path, to: &Path) -> Result<(), StoreError> {
        let store = RocksStore::open_read_only(from)?;
        let checkpoint = rocksdb::checkpoint::Checkpoint::new(&store.database.rocks);
        checkpoint.and_then(|it| it.create_checkpoint(to)).map_err(classify)
    }

    fn new(rocks: DB, row_key: Option<RowKey>, upkeep: Upkeep) -> Result<RocksStore, StoreError> {
        let mut store = RocksStore::without_writer(rocks, row_key, upkeep)?;
        store.start_writer()?;
        Ok(store)
    }

    fn without_writer(
        rocks: DB,
        row_key: Option<RowKey>,
        mut upkeep: Upkeep,
    ) -> Result<RocksStore, StoreError> {
        upkeep.size_cache(&rocks).map_err(classify)?;
        let (backlog, pause, failure, of_newest, warmth, gaps, gauge, waiting) = Default::default();
        let census_bytes = upkeep.most_cache_bytes / CENSUS_ONE_IN;
        let database = Arc::new(Database {
            rocks,
            census: row_key.clone().map(|row_key| Census::new(row_key, census_bytes)),
            row_key,
            backlog,
            pause,
            failure,
            of_newest,
            warmth,
            gaps,
            gauge,
            waiting,
        });
        database.gauge.measure_after(&database.rocks, || true);
        let shared = Arc::clone(&database);
        let flush = move |occasion| {
            shared
                .gauge
                .measure_after(&shared.rocks, || shared.flush(&mut upkeep, occasion).is_some())
        };
        let mut store = RocksStore {
            database,
            pins: BTreeMap::new(),
            seeds: BTreeMap::new(),
            seed_put_off_at: None,
            threads: Vec::new(),
            reclaiming: Arc::default(),
            space: Cell::default(),
            flusher: Flusher::start(flush).map_err(failed)?,
            surveyor: Pool::new("store-surveys", 1),
        };
        store.start_census()?;
        Ok(store)
    }

    fn start(
        &mut self,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> Result<(), StoreError> {
        self.threads.push(thread::Builder::new().name(name.into()).spawn(work).map_err(failed)?);
        Ok(())
    }

    fn start_census(&mut self) -> Result<(), StoreError> {
        let (database, first) = (Arc::clone(&self.database), View::new(&self.database, Vec::new()));
        database.census.iter().for_each(|census| census.open(&database));
        self.start("store-census", move || database.census.iter().for_each(|it| it.load(&first)))
    }

    /// A write is also where a failure of background compaction comes to light.
    fn start_writer(&mut self) -> Result<(), StoreError> {
        let (database, options) = (Arc::clone(&self.database), options::write_options());
        let work = move || {
            let mut may_pack = false;
            database.backlog.drain(|run| {
                may_pack =
                    may_pack || DataFolder::level_around(database.rocks.path()) >= Level::THIRD;
                database.pause.sit_out();
                let keeping = database.row_key.as_ref().zip(database.census.as_ref());
                let (row_key, census) = keeping.expect("a backup is only read");
                census.note(&database, run.iter().flat_map(|batch| batch.puts_from(&[])));
                database.with_room(|rocks| {
                    rocks.write_opt(batch::for_rocks(run, row_key, may_pack), &options)
                });
            });
        };
        self.start("store-writer", work)
    }

    /// Whether it is still finding out which keys it has. Until then an absent one takes longer to look up.
    pub fn is_counting(&self) -> bool {
        !self.threads[0].is_finished()
    }

    /// Frees the space that a store which is not open has kept back, for a start to use.
    pub fn release_ballast(directory: impl AsRef<Path>) {
        ballast::release(directory.as_ref());
    }

    fn measure(&self) -> Space {
        let Database { rocks, gauge, row_key, waiting, .. } = &*self.database;
        let space = gauge.space(rocks);
        if row_key.is_some() {
            gauge.trim_ballast(rocks, space);
        }
        if waiting.for_room() { Space { free_bytes: 0, left_bytes: 0, ..space } } else { space }
    }

    /// Removes a store that is not open, however damaged. A crash leaves all of it or none.
    pub fn destroy(directory: impl AsRef<Path>) -> Result<(), StoreError> {
        let aside = aside::set_aside(directory.as_ref());
        unless_absent(aside.and_then(|it| DataFolder::delete_remains(&it)))
    }

    /// Whether the idle store in `directory` was written under `row_key`, or `None` if it has no row that can be
    /// read: it is damaged, or has yet to finish a flush. It changes nothing.
    pub fn is_written_under(directory: &Path, row_key: &RowKey) -> Option<bool> {
        /// Several, since one may have been altered.
        const TRIED_ROWS: usize = 8;
        let store = RocksStore::open_read_only(directory).ok()?;
        let rows = store.database.rocks.iterator(IteratorMode::Start).map_while(Result::ok);
        rows.take(TRIED_ROWS)
            .map(|(key, row)| vouching::value_in(row_key, &key, &row).is_some())
            .max()
    }

    /// Those that scans have asked for, on any thread.
    fn begin_surveys(&self) {
        let wanted = self.database.gaps().take_wanted();
        wanted.into_iter().for_each(|survey| self.survey(survey));
    }

    fn survey(&self, survey: Survey) {
        let view = self.state(survey.at).view();
        if self.database.gaps().begin(&survey, view.waiting.iter().map(|batch| &**batch)) {
            self.surveyor.run([move || {
                let found = view.survey(&survey);
                view.frozen.borrow_owner().gaps().finish(&survey, found);
            }]);
        }
    }

    fn state(&self, at: Option<Epoch>) -> Pin {
        match at {
            None => Pin::new(View::new(&self.database, self.database.backlog.batches())),
            Some(at) => {
                self.pins.get(&at).expect("the replica reads only what it has pinned").clone()
            }
        }
    }

    fn pinned(&self, at: Epoch) -> Arc<View> {
        self.state(Some(at)).view()
    }
}

impl Drop for RocksStore {
    /// Waits for the writer, so that the store is closed and can be opened again at once.
    fn drop(&mut self) {
        self.database.waiting.hurry();
        self.database.pause.close();
        self.database.backlog.close();
        self.database.census.iter().for_each(Census::close);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Store for RocksStore {
    fn get(&self, at: Option<Epoch>, key: &[u8]) -> Option<Vec<u8>> {
        match at {
            Some(epoch) => self.pinned(epoch).get(key),
            None if self.database.is_new(key) => None,
            None => self.database.get_newest(key),
        }
    }

    fn scan(&self, at: Option<Epoch>, from: &[u8], before: &[u8], visit: &mut Visit<'_>) {
        match at {
            Some(epoch) => self.pinned(epoch).scan_with(true, from..before, visit),
            None => {
                let waiting = self.database.backlog.batches();
                self.database.scan(&waiting, ReadOptions::default, from..before, visit);
            }
        }
    }

    fn scan_within(
        &self,
        at: Option<Epoch>,
        range: Range<&[u8]>,
        most_bytes: usize,
        visit: &mut Visit<'_>,
    ) -> Scanned {
        let (database, view) = (&self.database, at.map(|epoch| self.pinned(epoch)));
        let waiting =
            view.as_ref().map_or_else(|| database.backlog.batches(), |it| it.waiting.clone());
        let options = || view.as_ref().map_or_else(ReadOptions::default, |view| view.options(true));
        // Gaps must not overlap, so only one search may be under way. Surveys are begun by this thread.
        let is_alone = database.gaps().is_idle();
        let (scanned, passed) = database.scan_within(
            (State::at(at), &waiting),
            options,
            range.clone(),
            most_bytes,
            visit,
        );
        // The next scan may come before the survey has ended.
        if let Some(passed) = passed.filter(|_| is_alone) {
            let (survey, mut gaps) =
                (Survey { at, range: range.start.to_vec()..range.end.to_vec() }, database.gaps());
            if gaps.begin(&survey, waiting.iter().map(|batch| &**batch)) {
                gaps.finish(&survey, passed);
            }
        }
        self.begin_surveys();
        scanned
    }

    fn newest(&self) -> Arc<dyn Newest> {
        self.database.clone()
    }

    fn is_cold(&self) -> bool {
        self.database.warmth.is_cold()
    }

    fn snapshot(&self, at: Option<Epoch>) -> Arc<dyn Snapshot> {
        self.begin_surveys();
        let state = at.map_or_else(|| self.database.gaps().pass(), State::Pinned);
        Arc::new(Lent(self.state(at), state))
    }

    fn write(&mut self, changes: Vec<Change>) {
        let batch = Batch::new(changes);
        self.database.gaps().note_write(&batch);
        self.database.gauge.note_write(batch.bytes());
        // Replay has no ticks to ask, and may need the ballast's room too.
        self.space();
        let less = |it: Space| Space {
            left_bytes: it.left_bytes.saturating_sub(batch.bytes() as u64),
            ..it
        };
        self.space.set(self.space.get().map(|(measured, space)| (measured, less(space))));
        self.database.backlog.push(batch);
    }

    fn is_behind(&self) -> bool {
        self.database.backlog.is_behind() || self.is_reclaiming()
    }

    fn reclaim(&mut self) {
        self.start_reclaiming();
    }

    fn space(&self) -> Space {
        // Every tick asks, and the end of a reader's scan causes one.
        self.begin_surveys();
        let fresh = self.space.get().filter(|(measured, _)| measured.elapsed() < SPACE_LIFE);
        let (measured, space) = fresh.unwrap_or_else(|| (Instant::now(), self.measure()));
        self.space.set(Some((measured, space)));
        space
    }

    fn pin(&mut self, epoch: Epoch) {
        let database = Arc::clone(&self.database);
        let pin = self.state(None);
        self.pins.insert(epoch, pin.clone());
        self.database.backlog.when_written(Box::new(move || {
            pin.swap(View::new(&database, Vec::new()));
            database.pause.reach_seal();
        }));
        self.database.gaps().pin(epoch);
        self.flusher.pin(epoch);
    }

    fn unpin(&mut self, epoch: Epoch) {
        self.pins.remove(&epoch);
        self.database.gaps().unpin(epoch);
    }

    fn flush(&mut self) {
        self.flusher.request();
        self.database.pause.hurry();
    }

    fn durable(&self) -> Option<Epoch> {
        self.flusher.durable()
    }

    fn leave_seed(&mut self, child: ShardId, applied: Epoch, is_optional: bool) -> bool {
        self.poll_seed(child, applied, is_optional)
    }

    fn check(&self) -> Result<(), StoreError> {
        self.database.failure.get().cloned().map_or(Ok(()), Err)
    }
}

fn unless_absent(result: io::Result<()>) -> Result<(), StoreError> {
    match result {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(failed(error)),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod spill_tests;
#[cfg(test)]
mod tests;
