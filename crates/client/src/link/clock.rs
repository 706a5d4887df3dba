//! Correcting the member's clock by the replicas'.
//!
//! Replicas refuse a timestamp from their future, and abort one from too far in their past.
//! Deadlines stay on [the steady clock](now), which neither a correction nor a step of the machine's
//! clock moves.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, Shared};
use ledgerline_protocol::quorum::{OVERLAP, VOUCH};
use ledgerline_protocol::{ClockOffset, Timestamp};
use parking_lot::Mutex;

use crate::time::{now, wall_clock};

/// An error of less than this does no harm, and is left alone.
const TOLERANCE: Duration = Duration::from_millis(25);

/// An answer that took longer than this has most likely waited out an outage.
const VAGUE_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Clock {
    /// How far the steady clock is ahead of the replicas'.
    offset: AtomicI64,
    /// The same of the machine's clock. It is only for telling people.
    shown: AtomicI64,
    /// How far the machine's clock had [stepped] when replicas last told the time.
    stepped_when_told: AtomicI64,
    told_at: Mutex<Timestamp>,
    /// What they then said.
    told: AtomicU64,
    pub(super) check: Mutex<Option<Check>>,
}

/// The latest time that a shard was asked.
pub(super) struct Check {
    pub began: Instant,
    /// How far the machine's clock had [stepped] by then.
    pub stepped: ClockOffset,
    /// Whether the offset was unknown when it began, so that calls had better wait for it.
    pub is_urgent: bool,
    /// Says whether five replicas answered.
    pub done: Shared<BoxFuture<'static, bool>>,
}

/// What one replica's answer shows: it read its clock between our asking and our hearing.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    least: ClockOffset,
    most: ClockOffset,
    told: Timestamp,
}

impl Sample {
    pub fn new(asked: Timestamp, told: Timestamp, heard: Timestamp) -> Sample {
        let (least, most) = (ClockOffset::between(asked, told), ClockOffset::between(heard, told));
        Sample { least, most, told }
    }
}

/// The middle one or two of four or more readings. A liar cannot move either outside the honest ones.
fn middle<T: Ord + Copy>(samples: &[Sample], reading: fn(&Sample) -> T) -> Option<[T; 2]> {
    let mut all = Vec::from_iter(samples.iter().map(reading));
    all.sort_unstable();
    (all.len() >= OVERLAP).then(|| [all[(all.len() - 1) / 2], all[all.len() / 2]])
}

/// Whether `samples` took so long to come that a clock which is well off could fit them.
pub(crate) fn are_vague(samples: &[Sample]) -> bool {
    samples.iter().filter(|it| apart(it.least, it.most) > VAGUE_AFTER).count() >= VOUCH
}

pub(super) fn apart(a: ClockOffset, b: ClockOffset) -> Duration {
    Duration::from_micros(a.0.abs_diff(b.0))
}

/// How far the machine's clock has moved away from the steady one, which a suspension stops.
pub(super) fn stepped() -> ClockOffset {
    let (before, wall, after) = (now(), wall_clock(), now());
    let step = ClockOffset::between(wall, wall.clamp(before, after));
    if step.size() > TOLERANCE { step } else { ClockOffset::default() }
}

/// The offset to go by, given samples from distinct replicas of one shard.
///
/// Each bound is a median. Of five or more, it lies between two honest ones even if a liar sits beside
/// a replica whose clock is wrong. Of four, one of the middle two does, so those must be within `skew`
/// of each other, as they are beside one fault. A correction that fits the bounds stands, and
/// otherwise a clock that fits them gets none.
fn estimate(samples: &[Sample], current: ClockOffset, skew: Duration) -> Option<ClockOffset> {
    let [_, least] = middle(samples, |it| it.least)?;
    let [lower_most, most] = middle(samples, |it| it.most)?;
    if least > lower_most && apart(least, lower_most) > skew {
        return None;
    }
    let fits = |offset: &ClockOffset| apart(*offset, (*offset).min(most).max(least)) <= TOLERANCE;
    let standing = Some(current).filter(|it| it.size() > TOLERANCE);
    // The question may have waited for a connection, so the answer's arrival is the tighter bound.
    Some(standing.into_iter().chain([ClockOffset::default(), current]).find(fits).unwrap_or(most))
}

impl Clock {
    pub fn offset(&self) -> ClockOffset {
        ClockOffset(self.offset.load(Ordering::Relaxed))
    }

    /// The time that replicas last told. It has come, whatever the machine's clocks have done since.
    pub fn told(&self) -> Timestamp {
        Timestamp(self.told.load(Ordering::Relaxed))
    }

    /// The replicas' time, unless the steady clock has stood still or leapt since they told it.
    pub fn estimate(&self) -> Timestamp {
        self.offset().to_theirs(now()).max(self.told())
    }

    pub fn shown(&self) -> ClockOffset {
        ClockOffset(self.shown.load(Ordering::Relaxed))
    }

    /// How long ago replicas last told the time.
    pub fn age(&self) -> Duration {
        now().since(*self.told_at.lock())
    }

    pub fn stepped_when_told(&self) -> ClockOffset {
        ClockOffset(self.stepped_when_told.load(Ordering::Acquire))
    }

    /// Returns the time that the `samples` tell, if they are enough. They are of one shard.
    pub fn correct(&self, samples: &[Sample], skew: Duration) -> Option<Timestamp> {
        let offset = estimate(samples, self.offset(), skew)?;
        let [told, _] = middle(samples, |it| it.told)?;
        self.told.store(told.0, Ordering::Relaxed);
        self.offset.store(offset.0, Ordering::Relaxed);
        *self.told_at.lock() = now();
        let stepped = stepped();
        self.stepped_when_told.store(stepped.0, Ordering::Release);
        let shown = ClockOffset(offset.0.saturating_add(stepped.0));
        let before = ClockOffset(self.shown.swap(shown.0, Ordering::Relaxed));
        if shown.size() > skew && before.size() <= skew {
            tracing::warn!("this machine's clock is {shown} the replicas'; correcting for that");
        }
        Some(told)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The offset in ms, from replicas whose clocks are so far behind ours, over a 10 ms round trip.
    fn found(behind_ms: &[i64], current_ms: i64) -> Option<i64> {
        let at =
            |ms: i64| Timestamp(1_000_000_000_u64.saturating_add_signed(ms.saturating_mul(1_000)));
        let sample = |behind: &i64| Sample::new(at(0), at(5_i64.saturating_sub(*behind)), at(10));
        let samples: Vec<_> = behind_ms.iter().map(sample).collect();
        let skew = Duration::from_millis(100);
        estimate(&samples, ClockOffset(current_ms * 1_000), skew).map(|offset| offset.0 / 1_000)
    }

    #[test]
    fn neither_a_liar_nor_a_wrong_clock_beside_it_moves_the_correction() {
        let lies = [i64::MIN, -60_000, -30, 0, 30, 800, 60_000, i64::MAX];
        for (lie, wrong) in lies.iter().flat_map(|lie| lies.map(|wrong| (*lie, wrong))) {
            assert_eq!(found(&[lie, wrong, 0, 0, 0], 0), Some(0));
            assert_eq!(found(&[lie, wrong, 0, 0, 0, 0], 0), Some(0));
            assert_eq!(found(&[lie, wrong, 800, 800, 800], 0), Some(805));
            assert_eq!(found(&[lie, wrong, -5_000, -5_000, -5_000], 0), Some(-4_995));
            assert!(found(&[lie, wrong, 0, 0], 0).is_none_or(|offset| offset.abs() <= 100));
            assert_eq!(found(&[lie, 800, 800, 800], 0), Some(805));
            assert_eq!(found(&[0, 0, 0], 0), None);
        }
    }

    #[test]
    fn a_correction_stands_while_it_fits_and_ends_when_the_clock_is_mended() {
        assert_eq!(found(&[800; 5], 790), Some(790));
        assert_eq!(found(&[800; 5], 700), Some(805));
        assert_eq!(found(&[10; 5], 20), Some(0));
    }
}
