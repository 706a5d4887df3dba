//! The wall clock, made never to go backwards.

use std::time::{Duration, SystemTime};

use ledgerline_protocol::Timestamp;

/// After a step back of up to this much, time stands still until the wall clock has caught up.
/// Standing still for longer would stop the replica's timers, so it is restarted instead.
const TOLERATED_STEP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Clock {
    latest: Timestamp,
    behind: Duration,
}

impl Clock {
    pub fn now(&mut self) -> Timestamp {
        self.observe(SystemTime::now().into())
    }

    fn observe(&mut self, wall: Timestamp) -> Timestamp {
        self.behind = self.latest.since(wall);
        self.latest = self.latest.max(wall);
        self.latest
    }

    /// How far the wall clock was behind when last read, if that is too far to wait out.
    pub fn stepped_back(&self) -> Option<Duration> {
        Some(self.behind).filter(|behind| *behind > TOLERATED_STEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_step_back_is_waited_out_and_a_large_one_is_reported() {
        let mut clock = Clock::default();
        let mut observe = |wall_ms: u64| {
            (clock.observe(Timestamp(wall_ms * 1_000)).0 / 1_000, clock.stepped_back())
        };
        assert_eq!(observe(5_000), (5_000, None));
        assert_eq!(observe(4_000), (5_000, None));
        assert_eq!(observe(5_001), (5_001, None));
        assert_eq!(observe(4_000), (5_001, Some(Duration::from_millis(1_001))));
    }
}
