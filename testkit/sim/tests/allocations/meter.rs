//! Counts the allocations and the time of each stage of a tick.

use std::alloc::System;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_protocol::Epoch;
use ledgerline_replica::{Change, Newest, Scanned, Snapshot, Space, Store, StoreError, Visit};
use ledgerline_sim::MemoryStore;
// It takes the place of the system's allocator, as in a server.
use mimalloc as _;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

#[derive(Clone, Copy, Debug)]
pub enum Stage {
    Decode,
    Step,
    /// Those that a step has begun: the scrub's pages, for one.
    Jobs,
    Log,
    Sign,
    /// The simulator's, which says nothing of the real one.
    Store,
}

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub allocations: usize,
    pub bytes: usize,
    pub time: Duration,
    pub longest: Duration,
}

type Costs = [Cost; Stage::Store as usize + 1];

thread_local!(static COSTS: RefCell<Costs> = RefCell::default());

/// Each stage's cost since the last call.
pub fn take() -> Costs {
    COSTS.take()
}

/// Charges a `stage` for some `work`, less what the store does meanwhile.
pub fn charge<T>(stage: Stage, work: impl FnOnce() -> T) -> T {
    let read = || {
        let (stats, store) = (ALLOCATOR.stats(), COSTS.with_borrow(|it| it[Stage::Store as usize]));
        let allocations = stats.allocations + stats.reallocations - store.allocations;
        (allocations, stats.bytes_allocated - store.bytes, Instant::now() - store.time)
    };
    let (before, result, after) = (read(), work(), read());
    COSTS.with_borrow_mut(|costs| {
        let (cost, time) = (&mut costs[stage as usize], after.2 - before.2);
        cost.allocations += after.0 - before.0;
        cost.bytes += after.1 - before.1;
        (cost.time, cost.longest) = (cost.time + time, cost.longest.max(time));
    });
    result
}

#[derive(Default)]
pub struct MeteredStore(MemoryStore);

macro_rules! metered {
    ($($name:ident($($argument:ident: $kind:ty),*) $(-> $result:ty)?;)*) => {$(
        fn $name(&self, $($argument: $kind),*) $(-> $result)? {
            charge(Stage::Store, || self.0.$name($($argument),*))
        }
    )*};
    (mut $($name:ident($($argument:ident: $kind:ty),*);)*) => {$(
        fn $name(&mut self, $($argument: $kind),*) {
            charge(Stage::Store, || self.0.$name($($argument),*))
        }
    )*};
}

struct MeteredRows(Arc<dyn Newest>);

impl Newest for MeteredRows {
    metered! {
        get(key: &[u8]) -> Option<Vec<u8>>;
        lacks(key: &[u8]) -> bool;
        is_cold() -> bool;
    }
}

impl Store for MeteredStore {
    fn newest(&self) -> Arc<dyn Newest> {
        Arc::new(MeteredRows(self.0.newest()))
    }

    fn leave_seed(&mut self, _: ledgerline_protocol::ShardId, _: Epoch, _: bool) -> bool {
        unreachable!("no shard is split here")
    }

    metered! {
        get(at: Option<Epoch>, key: &[u8]) -> Option<Vec<u8>>;
        scan(at: Option<Epoch>, from: &[u8], before: &[u8], visit: &mut Visit<'_>);
        scan_within(at: Option<Epoch>, range: Range<&[u8]>, most: usize, visit: &mut Visit<'_>) -> Scanned;
        is_cold() -> bool;
        snapshot(at: Option<Epoch>) -> Arc<dyn Snapshot>;
        is_behind() -> bool;
        space() -> Space;
        durable() -> Option<Epoch>;
        check() -> Result<(), StoreError>;
    }
    metered! { mut
        write(batch: Vec<Change>);
        pin(epoch: Epoch);
        unpin(epoch: Epoch);
        flush();
    }
}
