//! What a replica uses, by thread and by stage. All times are CPU time, so a wait for a processor is no part of them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::hint::black_box;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::Timestamp;
use ledgerline_replica::{Recovery, Replica};
use ledgerline_storage::RocksStore;
use parking_lot::Mutex;
use rustix::thread::gettid;
use rustix::time::{ClockId, clock_gettime};

/// The thread that ticks, whatever its name.
pub(crate) const VOTER: &str = "voter";

/// A stage, and a thread, whose time is the recorder's or the player's own.
pub(crate) const RIG: &str = "tape";

/// The stage for what the server does outside a step and outside its wire.
pub(crate) const DRIVER: &str = "driver";

const YARDSTICK_KEYS: u64 = 200_000;
const LOOKUPS_AT_ONCE: u64 = 64;
const TICKS_BETWEEN_LOOKUPS: u64 = 4;

pub(crate) type Counts = BTreeMap<String, u64>;

/// Totals since the process began.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Usage {
    pub process_ns: u64,
    /// These two are by the thread's name.
    pub thread_ns: Counts,
    pub written_bytes: Counts,
    /// By `thread: stage`.
    pub stage_ns: Counts,
    pub events: Counts,
    pub lookups: u64,
    pub lookups_ns: u64,
    pub applied: u64,
}

/// By thread's id and stage.
static LAPS: Mutex<BTreeMap<(i32, &str), u64>> = Mutex::new(BTreeMap::new());

thread_local! {
    static THREAD: i32 = gettid().as_raw_pid();
    static LAST_LAP_NS: Cell<u64> = const { Cell::new(0) };
}

fn read_ns(clock: ClockId) -> u64 {
    Duration::try_from(clock_gettime(clock)).expect("CPU time is not negative").as_nanos() as u64
}

/// Charges `stage` with what this thread has used since its last lap, and returns that.
pub(crate) fn lap(stage: &'static str) -> u64 {
    let now = read_ns(ClockId::ThreadCPUTime);
    let took = now - LAST_LAP_NS.replace(now);
    *LAPS.lock().entry((THREAD.with(|it| *it), stage)).or_default() += took;
    took
}

/// Starts a replica that has laps. Its stopwatch costs what a real one does, but stands still, so that what a tick
/// puts off does not depend on the machine.
pub(crate) fn start(mut recovery: Recovery<RocksStore>, now: Timestamp) -> Replica<RocksStore> {
    recovery.time_with(Box::new(|| {
        black_box(Instant::now());
        Duration::ZERO
    }));
    recovery.profile_with(Box::new(|stage| _ = lap(stage)));
    recovery.start(now)
}

/// Work that never changes, and that a crowded machine slows much as it slows a replica: making keys, and finding them
/// in a table that outgrows a core's caches.
struct Yardstick {
    table: BTreeMap<String, u64>,
    lookups: u64,
    ns: u64,
}

impl Yardstick {
    fn key(number: u64) -> String {
        format!("key/{:016x}", (number % YARDSTICK_KEYS).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn new() -> Yardstick {
        let table = (0..YARDSTICK_KEYS).map(|number| (Yardstick::key(number), number)).collect();
        Yardstick { table, lookups: 0, ns: 0 }
    }

    fn run(&mut self) {
        for _ in 0..LOOKUPS_AT_ONCE {
            self.lookups += 1;
            black_box(self.table[&Yardstick::key(self.lookups)]);
        }
        self.ns += lap(RIG);
    }
}

struct Thread {
    name: String,
    ns: u64,
    written_bytes: u64,
}

impl Thread {
    fn read(id: i32) -> Option<Thread> {
        let read = |file| fs::read_to_string(format!("/proc/self/task/{id}/{file}")).ok();
        let io = read("io").unwrap_or_default();
        let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
        let is_voter = THREAD.with(|it| *it) == id;
        Some(Thread {
            name: if is_voter { VOTER.into() } else { read("comm")?.trim().into() },
            ns: read("schedstat")?.split(' ').next()?.parse().ok()?,
            written_bytes: written.unwrap_or(0),
        })
    }
}

/// It belongs to the voting thread.
pub(crate) struct Meter {
    yardstick: Yardstick,
    ticks: u64,
    /// By id, each as it was last seen, so that one which has ended still counts.
    threads: BTreeMap<i32, Thread>,
}

impl Meter {
    pub fn new() -> Meter {
        Meter { yardstick: Yardstick::new(), ticks: 0, threads: BTreeMap::new() }
    }

    /// Says what has been used, if that `is_wanted`.
    pub fn tick(&mut self, replica: &Replica<RocksStore>, is_wanted: bool) -> Option<Usage> {
        lap(DRIVER);
        self.ticks += 1;
        if self.ticks.is_multiple_of(TICKS_BETWEEN_LOOKUPS) {
            self.yardstick.run();
        }
        let usage = is_wanted.then(|| self.usage(replica));
        lap(RIG);
        usage
    }

    fn usage(&mut self, replica: &Replica<RocksStore>) -> Usage {
        let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let ids = tasks.filter_map(|task| task.file_name().to_str()?.parse().ok());
        self.threads.extend(ids.filter_map(|id| Some((id, Thread::read(id)?))));
        let mut usage = Usage {
            process_ns: read_ns(ClockId::ProcessCPUTime),
            events: replica.health().events.into_iter().collect(),
            lookups: self.yardstick.lookups,
            lookups_ns: self.yardstick.ns,
            applied: replica.applied().0,
            ..Usage::default()
        };
        for Thread { name, ns, written_bytes } in self.threads.values() {
            *usage.thread_ns.entry(name.clone()).or_default() += ns;
            *usage.written_bytes.entry(name.clone()).or_default() += written_bytes;
        }
        for ((id, stage), ns) in LAPS.lock().iter() {
            if let Some(Thread { name, .. }) = self.threads.get(id) {
                *usage.stage_ns.entry(format!("{name}: {stage}")).or_default() += ns;
            }
        }
        usage
    }
}
