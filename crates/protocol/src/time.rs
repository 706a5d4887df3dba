//! Timestamps and epochs. Arithmetic saturates, because strangers choose some of the operands.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Microseconds since 1970.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub const NEVER: Timestamp = Timestamp(u64::MAX);

    /// For showing. It stops at the end of the year 9999, after which dates have no standard form.
    pub fn date(self) -> SystemTime {
        const LAST: Duration = Duration::from_secs(253_402_300_799);
        SystemTime::UNIX_EPOCH + Duration::from_micros(self.0).min(LAST)
    }

    /// The time from `earlier` to this one, or zero if it is not earlier.
    pub fn since(self, earlier: Timestamp) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// How far one clock is ahead of another, in microseconds. It is negative if that clock is behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockOffset(pub i64);

impl ClockOffset {
    /// Of a clock that shows `ours` while the other shows `theirs`.
    pub fn between(ours: Timestamp, theirs: Timestamp) -> ClockOffset {
        let beyond = if ours > theirs { i64::MAX } else { i64::MIN };
        ClockOffset(ours.0.checked_signed_diff(theirs.0).unwrap_or(beyond))
    }

    pub fn to_theirs(self, ours: Timestamp) -> Timestamp {
        Timestamp(ours.0.saturating_sub_signed(self.0))
    }

    pub fn to_ours(self, theirs: Timestamp) -> Timestamp {
        Timestamp(theirs.0.saturating_add_signed(self.0))
    }

    pub fn size(self) -> Duration {
        Duration::from_micros(self.0.unsigned_abs())
    }
}

impl fmt::Display for ClockOffset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let way = if self.0 < 0 { "behind" } else { "ahead of" };
        write!(formatter, "{:.2} s {way}", self.size().as_secs_f64())
    }
}

fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Timestamp(micros(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()))
    }
}

impl Add<Duration> for Timestamp {
    type Output = Timestamp;

    fn add(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add(micros(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Timestamp;

    fn sub(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub(micros(duration)))
    }
}

/// A span of timestamps that is closed and sealed as one. Epoch 0 is everything before the
/// consortium was founded: it is empty, and counts as sealed.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Epoch(pub u64);

impl Add<u64> for Epoch {
    type Output = Epoch;

    fn add(self, epochs: u64) -> Epoch {
        Epoch(self.0.saturating_add(epochs))
    }
}

impl Sub<u64> for Epoch {
    type Output = Epoch;

    fn sub(self, epochs: u64) -> Epoch {
        Epoch(self.0.saturating_sub(epochs))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
