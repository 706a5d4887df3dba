//! **Invariant: a shard's time is the median of its clocks, but it skips no time that two of them are still in.**
//!
//! A closed epoch never opens again, and a fence never falls. So to go by early clocks stops a shard even after they
//! are set, where to wait for late ones stops it only until then. A clock that is behind what is closed already can
//! save nothing, and holds no one back. So late clocks matter only when a whole shard returns from an outage.

use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{Tally, Timestamp, Timing};

/// With the time for which an epoch is open, this is the longest that early clocks can stop a shard unopposed.
const MARGIN: Duration = Duration::from_secs(5);

/// The later one, if they are an even number. Of five or six, no two can take it outside the others.
pub(crate) fn median<T: Copy + Ord>(clocks: &Tally<T>) -> Option<T> {
    clocks.reached_by(clocks.len().div_ceil(2).max(1))
}

/// The readings that *dissent* from going by `time`: those that are far behind it, although the shard is `open_from`
/// before them. While it keeps closing epochs there are none.
pub(crate) fn dissent(time: Timestamp, open_from: Timestamp, timing: &Timing) -> Range<Timestamp> {
    open_from..time - (timing.epoch() + timing.close_after() + MARGIN)
}
