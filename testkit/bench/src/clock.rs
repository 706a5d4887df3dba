//! The one clock of a run.

use std::time::{Duration, SystemTime};

use ledgerline_protocol::Timestamp;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Microseconds since an agreed start. It reads the machine's monotonic clock directly, because an
/// `Instant` cannot be handed to another process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Clock {
    start_us: u64,
}

fn monotonic_us() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

impl Clock {
    pub fn starting_in(delay: Duration) -> Clock {
        Clock { start_us: monotonic_us() + delay.as_micros() as u64 }
    }

    /// 0 until the start.
    pub fn now_us(self) -> u64 {
        monotonic_us().saturating_sub(self.start_us)
    }

    pub fn until(self, time_us: u64) -> Duration {
        Duration::from_micros(self.start_us.saturating_add(time_us).saturating_sub(monotonic_us()))
    }

    pub async fn sleep_until(self, time_us: u64) {
        while !self.until(time_us).is_zero() {
            tokio::time::sleep(self.until(time_us)).await;
        }
    }
}

/// The time by which transactions are stamped.
pub(crate) fn wall_clock() -> Timestamp {
    SystemTime::now().into()
}
