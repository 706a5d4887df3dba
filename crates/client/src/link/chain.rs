//! The client's chain of charters, and whether it may still go by it.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_protocol::{Charter, ClockOffset, Levels, Timestamp};
use tokio::sync::Mutex;

use super::charter_file;
use crate::error::{Error, Outage};
use crate::time::wall_clock;

/// A client that has asked no shard for this long may have lost its connections, and missed a change.
const TRUSTED_FOR: Duration = Duration::from_secs(300);

/// Whether a client may go by the chain that it has. At first it may not: its file can name keys that
/// have been retired, and lack tables and members that have been added.
#[derive(Default)]
pub(crate) struct Currency {
    /// When a quorum last had no more of it. That is by the wall clock, which counts a suspension.
    confirmed_at: AtomicU64,
    /// The chain is known to have every link that governs this epoch, or an earlier one.
    pub whole_through: AtomicU64,
    /// Held by the one task that is asking.
    pub asking: Arc<Mutex<()>>,
}

impl Currency {
    pub fn is_current(&self) -> bool {
        let confirmed_at = Timestamp(self.confirmed_at.load(Ordering::SeqCst));
        ClockOffset::between(wall_clock(), confirmed_at).size() < TRUSTED_FOR
    }

    pub fn confirm(&self) {
        self.confirmed_at.store(wall_clock().0, Ordering::SeqCst);
    }
}

/// The longest chain that a client or any of its drivers has. The shorter ones stay, so that reading
/// it takes no lock.
pub(crate) struct SharedChain {
    charter: Arc<Charter>,
    longer: OnceLock<Box<SharedChain>>,
    /// Those that the client speaks.
    levels: Levels,
    /// Where the first one has each longer one saved.
    file: parking_lot::Mutex<Option<PathBuf>>,
}

impl SharedChain {
    pub fn new(charter: Arc<Charter>) -> SharedChain {
        SharedChain { charter, longer: OnceLock::new(), levels: Levels::BUILT, file: None.into() }
    }

    pub fn speaking(self, levels: Levels) -> SharedChain {
        if let Err(unknown) = levels.require(self.charter.level()) {
            let left_s = self.charter.begins().since(wall_clock()).as_secs();
            tracing::warn!(left_s, "the charter's level has been raised: {unknown}");
        }
        SharedChain { levels, ..self }
    }

    /// Fails once anything that is begun `now`, by the replicas' clocks, could be of a level that we lack.
    pub fn require_level(&self, now: impl FnOnce() -> Timestamp) -> Result<(), Error> {
        let chain = self.newest();
        if self.levels.contains(chain.level()) {
            return Ok(());
        }
        let level = chain.level_at(now() + chain.timing().horizon());
        Ok(self.levels.require(level).map_err(Outage::TooOld)?)
    }

    /// A consortium at level 1 can be read and amended, and that is all. Only tests play a build that speaks no other.
    pub fn require_writable(&self, ts: Timestamp) -> Result<(), Error> {
        let is_outgrown = self.newest().level_at(ts).is_first() && !self.levels.newest.is_first();
        if is_outgrown { Err(Outage::FirstLevel.into()) } else { Ok(()) }
    }

    fn last(&self) -> &SharedChain {
        let chains = std::iter::successors(Some(self), |chain| chain.longer.get().map(Box::as_ref));
        chains.last().expect("there is a first")
    }

    pub fn newest(&self) -> &Arc<Charter> {
        &self.last().charter
    }

    pub fn keep_in(&self, path: PathBuf) {
        let mut file = self.file.lock();
        if self.longer.get().is_some() {
            charter_file::extend(&path, self.newest());
        }
        *file = Some(path);
    }

    /// It is saved before any call goes by it, so that not even the shortest command leaves its file behind.
    pub fn grow(&self, charter: &Arc<Charter>) {
        let is_longer = || self.newest().version() < charter.version();
        if !is_longer() {
            return;
        }
        let file = self.file.lock();
        if let Some(path) = file.as_ref().filter(|_| is_longer()) {
            charter_file::extend(path, charter);
        }
        let mut last = self.last();
        while last.charter.version() < charter.version() {
            last = last
                .longer
                .get_or_init(|| Box::new(SharedChain::new(charter.clone()).speaking(self.levels)));
        }
    }
}
