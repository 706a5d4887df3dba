//! How long to let messages gather before the next round.
//!
//! A round has a price however little is in it: a wake-up, cold caches, a write to each connection,
//! and for a replica a sync and a signature. While a processor is free that price buys latency, and
//! rounds follow each other at once. When threads queue for the processors, it is taken from useful
//! work, so rounds grow further apart until the queue is short again. They do so too while answers are slow to come,
//! since a short wait is then hardly felt, and fewer packets relieve whatever is slow.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// How often the rate of messages and the wait for a processor are measured.
const SAMPLE_EVERY: Duration = Duration::from_millis(40);

/// Waking takes about this long even on an idle machine.
const FREE_WAIT: Duration = Duration::from_micros(80);

/// The usual wait for a processor at which the period reaches its longest.
const SATURATED_WAIT: Duration = Duration::from_micros(300);

/// With few messages there is nothing to gather, so the period is at most this for each message
/// that arrives in a second. Twice this saved 3% of the processor time, but the slowest calls took half as long again:
/// see `journal/beside-a-serving-liar.md`.
const PERIOD_PER_RATE: Duration = Duration::from_micros(5);

/// An exchange that is this quick leaves no time to spare. Of what one takes beyond that, a sixth is spent on gathering.
const QUICK_TRIP: Duration = Duration::from_millis(40);
const TRIP_PER_PERIOD: u32 = 6;
const LONGEST_BY_TRIP: Duration = Duration::from_millis(24);

/// Moves an estimate a quarter of the way to a sample.
fn smoothed(estimate: Duration, sample: Duration) -> Duration {
    (3 * estimate + sample) / 4
}

/// How long this thread waits for a processor each time that it becomes runnable.
struct RunQueue {
    /// `None` where the kernel does not say, and then rounds are never spaced out.
    statistics: Option<File>,
    sampled: Instant,
    /// The total wait in nanoseconds, and the number of waits, at the last sample.
    totals: Option<(u64, u64)>,
    wait: Duration,
}

thread_local! {
    static RUN_QUEUE: RefCell<RunQueue> = RefCell::new(RunQueue {
        statistics: File::open("/proc/thread-self/schedstat").ok(),
        sampled: Instant::now(),
        totals: None,
        wait: Duration::ZERO,
    });
}

impl RunQueue {
    fn read_totals(&self) -> Option<(u64, u64)> {
        let mut line = [0; 64];
        let length = self.statistics.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut numbers = str::from_utf8(&line[..length]).ok()?.split_whitespace().skip(1);
        Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
    }

    fn usual_wait(&mut self, now: Instant) -> Duration {
        if now.duration_since(self.sampled) >= SAMPLE_EVERY {
            let totals = self.read_totals();
            if let (Some(before), Some(after)) = (self.totals, totals) {
                let each_ns = (after.0 - before.0) / (after.1 - before.1).max(1);
                self.wait = smoothed(self.wait, Duration::from_nanos(each_ns));
            }
            (self.sampled, self.totals) = (now, totals);
        }
        self.wait
    }
}

/// The time from the start of one round to the start of the next.
pub struct Cadence {
    longest: Duration,
    sampled: Instant,
    messages: u32,
    /// The period that the rate of messages allows.
    by_rate: Duration,
    /// The periods that the wait for a processor, and that for answers, call for.
    by_wait: Duration,
    by_trip: Duration,
}

impl Cadence {
    pub fn new(longest: Duration) -> Cadence {
        let (messages, by_rate, by_wait, by_trip) = Default::default();
        Cadence { longest, sampled: Instant::now(), messages, by_rate, by_wait, by_trip }
    }

    /// Notes how long an exchange with other machines took.
    pub fn note_trip(&mut self, took: Duration) {
        let spare = took.saturating_sub(QUICK_TRIP) / TRIP_PER_PERIOD;
        self.by_trip = smoothed(self.by_trip, spare.min(LONGEST_BY_TRIP));
    }

    /// Notes a round that `began` with so many `messages`, and says when the next may begin.
    pub fn next_round(&mut self, began: Instant, messages: usize) -> Instant {
        self.space(began, messages, || RUN_QUEUE.with_borrow_mut(|queue| queue.usual_wait(began)))
    }

    fn space(&mut self, began: Instant, messages: usize, wait: impl Fn() -> Duration) -> Instant {
        self.messages = self.messages.saturating_add(messages as u32);
        let elapsed = began.duration_since(self.sampled);
        if elapsed >= SAMPLE_EVERY {
            let per_s = f64::from(std::mem::take(&mut self.messages)) / elapsed.as_secs_f64();
            self.by_rate = smoothed(self.by_rate, PERIOD_PER_RATE.mul_f64(per_s));
            let pressure = wait().saturating_sub(FREE_WAIT).div_duration_f64(SATURATED_WAIT);
            (self.sampled, self.by_wait) = (began, self.longest.mul_f64(pressure.min(1.0)));
        }
        began + self.by_wait.max(self.by_trip).min(self.by_rate)
    }

    /// How long it is worth delaying a message to save a write, however few there are.
    pub fn patience(&self) -> Duration {
        self.by_wait
    }

    pub fn messages_per_s(&self) -> f64 {
        self.by_rate.div_duration_f64(PERIOD_PER_RATE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST: Duration = Duration::from_millis(20);

    /// The period after two seconds of so many messages a second, and such a wait for a processor.
    fn settled(cadence: &mut Cadence, per_s: usize, wait: Duration) -> Duration {
        let start = cadence.sampled;
        let rounds = (1..=200).map(|round| start + round * Duration::from_millis(10));
        let periods = rounds.map(|began| cadence.space(began, per_s / 100, || wait) - began);
        periods.fold(Duration::ZERO, |_, period| period)
    }

    #[test]
    fn rounds_are_spaced_out_only_while_processors_are_short() {
        let mut cadence = Cadence::new(LONGEST);
        let waits = [FREE_WAIT, FREE_WAIT + SATURATED_WAIT / 2, 100 * SATURATED_WAIT, FREE_WAIT];
        let periods = waits.map(|wait| settled(&mut cadence, 50_000, wait));
        assert_eq!(periods, [Duration::ZERO, LONGEST / 2, LONGEST, Duration::ZERO]);
    }

    #[test]
    fn a_busy_sender_gathers_for_a_part_of_the_time_that_slow_answers_take() {
        let mut cadence = Cadence::new(LONGEST);
        let mut period_ms = |per_s, trip_ms| {
            (0..100).for_each(|_| cadence.note_trip(Duration::from_millis(trip_ms)));
            (settled(&mut cadence, per_s, FREE_WAIT).as_secs_f64() * 1e3).round()
        };
        assert_eq!([100, 5_000, 40].map(|trip_ms| period_ms(50_000, trip_ms)), [10.0, 24.0, 0.0]);
        assert_eq!(period_ms(100, 5_000), 1.0);
        assert_eq!(cadence.patience(), Duration::ZERO);
    }

    #[test]
    fn a_few_messages_are_not_left_to_gather_but_outcomes_may_still_wait() {
        let mut cadence = Cadence::new(LONGEST);
        assert!(settled(&mut cadence, 100, 100 * SATURATED_WAIT) <= 101 * PERIOD_PER_RATE);
        assert_eq!(cadence.patience(), LONGEST);
    }
}
