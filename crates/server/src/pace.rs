//! What the tick loop takes from its machine: chance, the time, rests and threads.

use std::time::{Duration, Instant};

use ledgerline_protocol::Timestamp;
use ledgerline_replica::{Inbox, Recovery, Replica};
use ledgerline_storage::RocksStore;

/// A shorter one would cost a wake-up, and gather nothing.
const NEGLIGIBLE_REST: Duration = Duration::from_micros(500);

/// A tick that has yet to act on its messages.
#[derive(Clone, Copy)]
pub struct Tick<'a> {
    pub now: Timestamp,
    /// They have passed the [`Intercept`](crate::Intercept).
    pub messages: &'a Inbox,
}

/// Says when a replica ticks, and at what time. It is how a measurement records a replica's ticks, and plays them
/// again, from outside. `()` goes by the machine. Only the voting thread calls it, and never for a single message.
pub trait Pace {
    /// For one start of the replica.
    fn seed(&mut self) -> u64 {
        rand::random()
    }

    fn start(&mut self, recovery: Recovery<RocksStore>, now: Timestamp) -> Replica<RocksStore> {
        recovery.start(now)
    }

    /// How many processors to size the threads for, when the `machine` has so many.
    fn processors(&self, machine: usize) -> usize {
        machine
    }

    /// The time of the next tick, when the machine's `clock` shows this.
    fn time(&mut self, clock: Timestamp) -> Timestamp {
        clock
    }

    /// Whether the stages run side by side, when the traffic and the replica's load give this `advice`.
    fn wants_threads(&mut self, advice: bool) -> bool {
        advice
    }

    /// How far apart ticks are meant to be while the stages run side by side. The lanes read by it.
    fn beat(&mut self, advice: Duration) -> Duration {
        advice
    }

    /// Lets messages gather. With threads, the next tick takes what has been read when this returns.
    fn rest_until(&mut self, then: Instant, _has_threads: bool) {
        let rest = then.saturating_duration_since(Instant::now());
        if rest > NEGLIGIBLE_REST {
            std::thread::sleep(rest);
        }
    }

    /// Whether a tick first waits for all the jobs of the last. Where time is not real, no job should take any.
    fn awaits_jobs(&self) -> bool {
        false
    }

    fn tick_began(&mut self, _tick: Tick, _replica: &Replica<RocksStore>) {}

    /// Whether the replica is to stop after its tick.
    fn is_over(&self) -> bool {
        false
    }
}

impl Pace for () {}

/// Runs the stages side by side from the first tick on, as a busy replica does on a large machine. An idle one would
/// only waste wake-ups so, but no test could otherwise be sure of that path. See `journal/compact-requests.md`.
pub(crate) struct AlwaysThreaded;

impl AlwaysThreaded {
    const LEAST_PROCESSORS: usize = 4;

    /// The usual beat shortens with the traffic, and without any it would spin.
    const SHORTEST_BEAT: Duration = Duration::from_millis(4);
}

impl Pace for AlwaysThreaded {
    fn processors(&self, machine: usize) -> usize {
        machine.max(Self::LEAST_PROCESSORS)
    }

    fn wants_threads(&mut self, _: bool) -> bool {
        true
    }

    fn beat(&mut self, advice: Duration) -> Duration {
        advice.max(Self::SHORTEST_BEAT)
    }
}
