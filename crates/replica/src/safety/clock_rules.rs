//! **Invariant: a shard's time is the median of its clocks, and a third that is far ahead does not join them.**
//!
//! A closed epoch never opens again, and a fence never falls. So to go by early clocks stops a shard even after they
//! are set, where a [start](super::start_rules::fence) that waits for late ones stops only until then. A replica that
//! has started waits for no clock, since it cannot tell a late one from a slow link.

use std::time::Duration;

use ledgerline_protocol::{Tally, Timestamp, Timing};

/// With the time for which an epoch is open, this is the longest that early clocks can stop a shard unopposed.
const MARGIN: Duration = Duration::from_secs(5);

/// The later one, if they are an even number. Of five or six, no two can take it outside the others.
pub(crate) fn median<T: Copy + Ord>(clocks: &Tally<T>) -> Option<T> {
    clocks.reached_by(clocks.len().div_ceil(2).max(1))
}

pub(crate) fn is_far_ahead(clock: Timestamp, of: Timestamp, timing: &Timing) -> bool {
    clock.since(of) > timing.epoch() + timing.close_after() + MARGIN
}
