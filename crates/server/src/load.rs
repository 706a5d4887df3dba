//! Whether the replica has enough to do to be worth a thread for each stage.
//!
//! Only its own work counts. What else the machine does is no reason to give threads up, and where many replicas share
//! a machine, few of them can be this busy.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const SAMPLE_EVERY: Duration = Duration::from_millis(500);

/// A replica is busy while it is beyond both of these. With few messages, each tick is too small to pass around.
const BUSY_PROCESSORS: f64 = 0.4;
const BUSY_MESSAGES_PER_S: f64 = 8_000.0;

/// And for this long afterwards, since a stall looks idle, and is followed by a backlog.
const STAYS_BUSY_FOR: Duration = Duration::from_secs(3);

pub(crate) struct Load {
    /// When the last sample was taken, and the processor time that had been used by then.
    sampled: (Instant, Duration),
    processors: f64,
    busy_until: Instant,
}

fn used() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

impl Load {
    pub fn new() -> Load {
        let now = Instant::now();
        Load { sampled: (now, used()), processors: 0.0, busy_until: now }
    }

    pub fn is_busy(&mut self, now: Instant, messages_per_s: f64) -> bool {
        self.judge(now, messages_per_s, used)
    }

    fn judge(&mut self, now: Instant, messages_per_s: f64, used: impl Fn() -> Duration) -> bool {
        let (then, used_then) = self.sampled;
        if now >= then + SAMPLE_EVERY {
            self.sampled = (now, used());
            self.processors = (self.sampled.1 - used_then).div_duration_f64(now - then);
        }
        if self.processors > BUSY_PROCESSORS && messages_per_s > BUSY_MESSAGES_PER_S {
            self.busy_until = now + STAYS_BUSY_FOR;
        }
        now < self.busy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second with so many messages, and so many processors in use.
    fn after(load: &mut Load, messages: f64, processors: f64) -> bool {
        let (then, used) = load.sampled;
        let used = used + Duration::from_secs_f64(processors);
        load.judge(then + Duration::from_secs(1), messages, || used)
    }

    #[test]
    fn neither_a_share_of_a_crowded_machine_nor_a_merge_makes_a_replica_busy() {
        assert!(!after(&mut Load::new(), 20_000.0, 0.33));
        assert!(!after(&mut Load::new(), 500.0, 2.0));
    }

    #[test]
    fn a_busy_replica_keeps_its_threads_through_a_stall_and_gives_them_up_when_idle() {
        let mut load = Load::new();
        assert!(after(&mut load, 20_000.0, 3.9));
        assert_eq!([(); 3].map(|()| after(&mut load, 0.0, 0.0)), [true, true, false]);
    }
}
