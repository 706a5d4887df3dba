//! How many processors this process is keeping busy.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const SAMPLE_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct Load {
    /// When the last sample was taken, and what had been used by then.
    sampled: (Instant, Duration),
    processors: f64,
}

fn used() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

impl Load {
    pub fn new() -> Load {
        Load { sampled: (Instant::now(), used()), processors: 0.0 }
    }

    pub fn processors(&mut self, now: Instant) -> f64 {
        let (then, used_then) = self.sampled;
        if now >= then + SAMPLE_EVERY {
            self.sampled = (now, used());
            self.processors = (self.sampled.1 - used_then).div_duration_f64(now - then);
        }
        self.processors
    }
}
