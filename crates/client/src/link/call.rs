//! What the requests of one call have in common, and for whom they are made.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use futures::FutureExt;
use ledgerline_protocol::{Key, ShardId, Timestamp, Use};
use parking_lot::Mutex;

use super::driver::{Cargo, Ended, Start};
use super::handle::Handle;
use crate::control::{Caller, Demand, Stage, Trip};
use crate::error::Outage;

tokio::task_local! {
    static CALLER: Caller;
    static WATCHER: Arc<dyn Watcher>;
}

/// It sees each request of a call first. One that it does not allow is shed.
pub(crate) trait Watcher: Send + Sync {
    fn allows(&self, driver: &Handle, shards: &[ShardId]) -> bool;
}

pub(crate) fn watched<F: Future>(by: Arc<dyn Watcher>, work: F) -> impl Future<Output = F::Output> {
    WATCHER.scope(by, work)
}

fn caller() -> Caller {
    CALLER.try_with(|caller| *caller).unwrap_or_default()
}

/// Does `work` for one of the callers that share a client, as a gateway's do. In an overload they take
/// turns, so the calls that are shed are those of whoever makes the most.
pub fn on_behalf_of<C: Hash, F: Future>(
    caller: &C,
    work: F,
) -> impl Future<Output = F::Output> + use<C, F> {
    let mut hasher = DefaultHasher::new();
    caller.hash(&mut hasher);
    CALLER.scope(Caller(hasher.finish()), work)
}

/// For `work` that is to be a task of its own.
pub(crate) fn for_same_caller<F: Future>(work: F) -> impl Future<Output = F::Output> {
    CALLER.scope(caller(), work)
}

/// One call. All its requests go through one driver, whose session can then count its reads towards its check.
pub(crate) struct Call {
    pub driver: Handle,
    caller: Caller,
    watcher: Option<Arc<dyn Watcher>>,
    pub number: u64,
    has_begun: AtomicBool,
    is_retrying: AtomicBool,
    waited_for_key: AtomicBool,
    /// The last key at which a read of its was kept waiting.
    awaited_key: Mutex<Option<Key>>,
    may_have_priority: AtomicBool,
}

impl Call {
    /// It `has_begun` if it sends what other calls have read.
    pub fn new(driver: &Handle, has_begun: bool) -> Arc<Call> {
        static CALLS: AtomicU64 = AtomicU64::new(0);
        Arc::new(Call {
            driver: driver.clone(),
            caller: caller(),
            watcher: WATCHER.try_with(Arc::clone).ok(),
            number: CALLS.fetch_add(1, Relaxed),
            has_begun: has_begun.into(),
            is_retrying: false.into(),
            waited_for_key: false.into(),
            awaited_key: Mutex::default(),
            may_have_priority: false.into(),
        })
    }

    /// What a small request needs of the concurrency limit.
    pub fn demand(
        &self,
        trip: Trip,
        shards: impl IntoIterator<Item = ShardId>,
        send_by: Timestamp,
    ) -> Demand {
        Demand {
            caller: self.caller,
            call: self.number,
            stage: match (self.is_retrying.load(Relaxed), self.has_begun.load(Relaxed)) {
                (true, _) => Stage::Retrying,
                (false, true) => Stage::Begun,
                (false, false) => Stage::New,
            },
            trip,
            shards: shards.into_iter().collect(),
            bytes: 0,
            send_by,
            decide_by: Timestamp::NEVER,
        }
    }

    /// See [`Handle::run`].
    pub fn run(&self, demand: Option<Demand>, start: Start) -> impl Future<Output = Ended> {
        self.ship(demand, None, start)
    }

    /// See [`Handle::ship`].
    pub fn ship(
        &self,
        demand: Option<Demand>,
        cargo: Option<Cargo>,
        start: Start,
    ) -> impl Future<Output = Ended> {
        let ended = match self.watcher.as_ref().zip(demand.as_ref()) {
            Some((watcher, demand)) if !watcher.allows(&self.driver, &demand.shards) => {
                std::future::ready(Ended::unsent(Outage::Overloaded.into())).left_future()
            }
            _ => self.driver.ship(demand, cargo, start).right_future(),
        };
        ended.inspect(|ended| {
            self.has_begun.store(true, Relaxed);
            self.waited_for_key.fetch_or(ended.waited_for_key, Relaxed);
        })
    }

    pub fn note_retry(&self) {
        self.is_retrying.store(true, Relaxed);
    }

    pub fn note_wait_for_key(&self) {
        self.waited_for_key.store(true, Relaxed);
    }

    /// See [`Session::ask_for_priority`](ledgerline_commit::Session::ask_for_priority).
    pub fn ask_for_priority(&self, uses: Vec<(Key, Use)>) {
        let call = self.number;
        self.note_priority();
        self.driver.tell(move |session| session.ask_for_priority(call, uses));
    }

    /// It has asked for priority, or one of its reads has taken so long that it may have.
    pub fn note_priority(&self) {
        self.may_have_priority.store(true, Relaxed);
    }

    pub fn end_priority(&self) {
        if self.may_have_priority.load(Relaxed) {
            let call = self.number;
            self.driver.tell(move |session| _ = session.end_priority(call));
        }
    }

    pub fn note_awaited_key(&self, key: &Key) {
        *self.awaited_key.lock() = Some(key.clone());
    }

    pub fn take_awaited_key(&self) -> Option<Key> {
        self.awaited_key.lock().take()
    }

    pub fn has_waited_for_key(&self) -> bool {
        self.waited_for_key.load(Relaxed)
    }

    /// Whether it has been kept waiting for a key, since this was last asked.
    pub fn take_waited_for_key(&self) -> bool {
        self.waited_for_key.swap(false, Relaxed)
    }
}
