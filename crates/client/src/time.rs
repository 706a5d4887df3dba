//! The clocks that a client reads, and how long a call takes by default.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use ledgerline_protocol::Timestamp;

use crate::error::{Error, Outage};

/// How long a call may take unless it is told otherwise.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn wall_clock() -> Timestamp {
    SystemTime::now().into()
}

/// The steady clock, on which all deadlines and timers run. It is set by the machine's clock once, and
/// no later step of that moves it.
pub(crate) fn now() -> Timestamp {
    static SET: LazyLock<(Timestamp, Instant)> = LazyLock::new(|| (wall_clock(), Instant::now()));
    SET.0 + SET.1.elapsed()
}

/// Comes before each trip to a driver that a transaction makes. On a busy thread such a trip is slow,
/// so a call whose time is up must not make another just to be told so.
pub(crate) fn in_time(deadline: Timestamp) -> Result<(), Error> {
    if now() < deadline { Ok(()) } else { Err(Outage::TimedOut.into()) }
}
