//! The kinds of request, and how long each may spend in queues.

use std::time::Duration;

/// How long a round trip may spend in queues. This is as long as an overload's queue can be, and still drain in a
/// few seconds.
pub(super) const QUEUEING: Duration = Duration::from_millis(300);

/// The same for a commit. Replicas fetch and finish a part that is much later, which feeds the overload: with as
/// long as a read gets, they fell behind their seals and saved half as much. See `journal/two-shards.md`.
pub(super) const COMMIT_QUEUEING: Duration = Duration::from_millis(150);

/// A kind of request. Each takes its own number of hops among the replicas, and so has its own distance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trip {
    Read,
    Check,
    Commit,
}

impl Trip {
    pub(super) fn queueing(self) -> Duration {
        if self == Trip::Commit { COMMIT_QUEUEING } else { QUEUEING }
    }
}
