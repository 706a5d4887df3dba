//! Correcting the member's clock by the replicas'.
//!
//! Replicas refuse a timestamp from their future, and abort one from too far in their past. So a
//! client asks a shard for the time before it first needs it, and again now and then while it is in
//! use. Deadlines stay on the member's own clock, which a correction never moves.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt, Shared};
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_protocol::quorum::RESPONSIVE;
use ledgerline_protocol::{ClockOffset, Health, ReplicaId, ShardId, Timestamp};

use crate::driver::now;
use crate::{Client, Error};

/// A clock that drifts by 500 parts in a million gains 15 ms in this time.
const CHECK_EVERY: Duration = Duration::from_secs(30);

/// How long replicas have to tell the time. If they do not, the last correction stands.
const PATIENCE: Duration = Duration::from_secs(1);

/// An error of less than this does no harm, and is left alone.
const TOLERANCE: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Clock {
    offset: AtomicI64,
    check: Mutex<Option<Check>>,
}

/// The latest time that a shard was asked.
struct Check {
    began: Instant,
    began_at: Timestamp,
    /// Whether the offset was unknown when it began, so that calls had better wait for it.
    is_urgent: bool,
    /// Says whether enough replicas answered.
    done: Shared<BoxFuture<'static, bool>>,
}

/// What one replica's answer shows: it read its clock between our asking and our hearing.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    least: ClockOffset,
    most: ClockOffset,
}

impl Sample {
    fn new(asked: Timestamp, told: Timestamp, heard: Timestamp) -> Sample {
        Sample { least: ClockOffset::between(asked, told), most: ClockOffset::between(heard, told) }
    }
}

/// The offset to go by, given samples from distinct replicas of one shard.
///
/// Each bound is a median of five or more, so it lies between two honest ones even if a liar sits
/// beside a replica whose clock is wrong. A clock that fits the bounds is not corrected at all.
fn estimate(samples: &[Sample], current: ClockOffset) -> Option<ClockOffset> {
    let median = |bound: fn(&Sample) -> ClockOffset| {
        let mut bounds: Vec<_> = samples.iter().map(bound).collect();
        (bounds.len() >= RESPONSIVE).then(|| *bounds.select_nth_unstable(samples.len() / 2).1)
    };
    let (least, most) = (median(|it| it.least)?, median(|it| it.most)?);
    let fits = |offset: &ClockOffset| {
        Duration::from_micros(offset.0.abs_diff(offset.0.min(most.0).max(least.0))) <= TOLERANCE
    };
    // The question may have waited for a connection, so the answer's arrival is the tighter bound.
    Some([ClockOffset::default(), current].into_iter().find(fits).unwrap_or(most))
}

impl Clock {
    pub fn offset(&self) -> ClockOffset {
        ClockOffset(self.offset.load(Ordering::Relaxed))
    }
}

impl Client {
    /// The time by the replicas' clocks, as well as this client knows it.
    pub fn now(&self) -> Timestamp {
        self.clock_offset().to_theirs(now())
    }

    /// How far the member's clock was ahead of the replicas' when this client last looked. It
    /// corrects for that by itself.
    pub fn clock_offset(&self) -> ClockOffset {
        self.clock().offset()
    }

    /// Makes [`now`](Self::now) good, by asking `shard` if that is due. It waits only the first time
    /// and after the member's clock has jumped, and then for a second at most.
    pub async fn check_clock(&self, shard: ShardId) {
        if let Some(done) = self.urgent_check(shard) {
            done.await;
        }
    }

    /// The same, but it leaves most of the time until `deadline` for the work that needs the clock.
    pub(crate) async fn check_clock_before(&self, shard: ShardId, deadline: Timestamp) {
        if let Some(done) = self.urgent_check(shard) {
            let _ = tokio::time::timeout(deadline.since(now()) / 2, done).await;
        }
    }

    fn urgent_check(&self, shard: ShardId) -> Option<Shared<BoxFuture<'static, bool>>> {
        let mut last = self.clock().check.lock().unwrap_or_else(PoisonError::into_inner);
        let (began, began_at) = (Instant::now(), now());
        let has_jumped = |check: &Check| {
            let expected = check.began_at + (began - check.began);
            ClockOffset::between(began_at, expected).size() > self.charter().timing().grace() / 2
        };
        let is_urgent = last.as_ref().is_none_or(has_jumped);
        let is_due =
            |check: &Check| began - check.began > CHECK_EVERY || check.done.peek() == Some(&false);
        if is_urgent || last.as_ref().is_some_and(is_due) {
            let client = self.clone();
            let asking = tokio::spawn(async move { client.ask_the_time(shard).await });
            let done = asking.map(Result::unwrap_or_default).boxed().shared();
            tokio::spawn(done.clone());
            *last = Some(Check { began, began_at, is_urgent, done });
        }
        let awaited = last.as_ref().filter(|it| it.is_urgent && it.done.peek().is_none());
        awaited.map(|check| check.done.clone())
    }

    async fn ask_the_time(&self, shard: ShardId) -> bool {
        let asked: FuturesUnordered<_> = shard.replicas().map(|it| self.timed_health(it)).collect();
        let samples = asked.filter_map(|answer| std::future::ready(answer.ok().map(|it| it.1)));
        let samples = samples.take(RESPONSIVE).take_until(tokio::time::sleep(PATIENCE));
        self.correct_clock(&samples.collect::<Vec<_>>().await)
    }

    pub(crate) async fn timed_health(&self, replica: ReplicaId) -> Result<(Health, Sample), Error> {
        let asked = now();
        let health = self.health(replica).await?;
        let sample = Sample::new(asked, health.clock, now());
        Ok((health, sample))
    }

    /// Says whether the `samples`, which are of one shard, were enough.
    pub(crate) fn correct_clock(&self, samples: &[Sample]) -> bool {
        let current = self.clock_offset();
        let Some(offset) = estimate(samples, current) else { return false };
        self.clock().offset.store(offset.0, Ordering::Relaxed);
        let skew = self.charter().timing().skew();
        if offset.size() > skew && current.size() <= skew {
            tracing::warn!("this machine's clock is {offset} the replicas'; correcting for that");
        }
        true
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
        estimate(&samples, ClockOffset(current_ms * 1_000)).map(|offset| offset.0 / 1_000)
    }

    #[test]
    fn neither_a_liar_nor_a_wrong_clock_beside_it_moves_the_correction() {
        let lies = [i64::MIN, -60_000, -30, 0, 30, 800, 60_000, i64::MAX];
        for (lie, wrong) in lies.iter().flat_map(|lie| lies.map(|wrong| (*lie, wrong))) {
            assert_eq!(found(&[lie, wrong, 0, 0, 0], 0), Some(0));
            assert_eq!(found(&[lie, wrong, 0, 0, 0, 0], 0), Some(0));
            assert_eq!(found(&[lie, wrong, 800, 800, 800], 0), Some(805));
            assert_eq!(found(&[lie, wrong, -5_000, -5_000, -5_000], 0), Some(-4_995));
            assert_eq!(found(&[lie, wrong, 0, 0], 0), None);
        }
    }

    #[test]
    fn a_correction_stands_while_it_fits_and_ends_when_the_clock_is_mended() {
        assert_eq!(found(&[800; 5], 790), Some(790));
        assert_eq!(found(&[800; 5], 700), Some(805));
        assert_eq!(found(&[10; 5], 20), Some(0));
    }
}
