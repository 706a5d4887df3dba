//! The rates at which a shard served this client when it was last quick.
//!
//! A client that asks for no more than that has not caused a delay, so its limit always has room for it. All clients'
//! rates together are what the shard has served without a queue.

use std::time::Duration;

use ledgerline_protocol::Timestamp;

use super::trip::Trip;

/// The room is this much more than the rates need, so that a line which has formed is worked off.
const MARGIN: f64 = 1.25;

/// Beyond this a slower answer earns no more room, which bounds the queue at a shard that has lost capacity.
const SLOWEST: Duration = Duration::from_millis(600);

/// A period lasts this long, and then until the next answer.
const PERIOD: Duration = Duration::from_millis(500);

/// The rates are a moving average over about so much calm time.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(super) struct CalmRates {
    /// In weight a second, by [`Trip`].
    rates: [f64; 3],
    /// New calls a second.
    calls: f64,
    /// Over how long they are averaged.
    span: Duration,
    period: Period,
    /// How many calls have been made in about the last second, as of the latest.
    asked: f64,
    asked_at: Timestamp,
    /// Since when every answer has been slower than [`SLOWEST`].
    late_since: Option<Timestamp>,
}

#[derive(Clone, Default)]
struct Period {
    began: Timestamp,
    served: [f64; 3],
    calls: f64,
    /// It is positive if the answers' mean slack is over a half.
    ease: f64,
    is_troubled: bool,
}

impl CalmRates {
    /// The weight that has to be in flight to keep up the rates, if each kind of request `takes` so long.
    pub fn room(&self, takes: [Duration; 3]) -> f64 {
        let in_flight = |(rate, took): (f64, Duration)| rate * took.min(SLOWEST).as_secs_f64();
        let needed = self.rates.into_iter().zip(takes).map(in_flight).sum::<f64>();
        // One that asks for more than it did may well be the cause.
        let modesty = (MARGIN * self.calls / self.asked).min(1.0);
        (1.0 + MARGIN * needed) * modesty.powi(2)
    }

    /// No period is calm in which a new call `waits` in line.
    pub fn note_call(&mut self, waits: bool, now: Timestamp) {
        self.asked = self.asked / now.since(self.asked_at).as_secs_f64().exp() + 1.0;
        self.period.calls += 1.0;
        self.period.is_troubled |= waits;
        self.asked_at = now;
    }

    /// A late answer counts as a loss if its request was sent after an earlier one had come, as no stall explains that.
    pub fn note_time(&mut self, took: Duration, sent_at: Timestamp, now: Timestamp) {
        self.late_since = self.late_since.or(Some(now)).filter(|_| took > SLOWEST);
        if self.late_since.is_some_and(|since| sent_at >= since) {
            self.note_loss();
        }
    }

    pub fn note_answer(&mut self, trip: Trip, weight: u32, slack: f64, now: Timestamp) {
        let Period { began, served, calls, ease, is_troubled } = &mut self.period;
        served[trip as usize] += f64::from(weight);
        *ease += slack - 0.5;
        *is_troubled |= slack < 0.0;
        let lasted = now.since(*began);
        if lasted >= PERIOD {
            if *ease > 0.0 && !*is_troubled {
                self.span = (self.span + lasted).min(MEMORY);
                let share = lasted.div_duration_f64(self.span).min(1.0);
                for (rate, count) in
                    self.rates.iter_mut().zip(*served).chain([(&mut self.calls, *calls)])
                {
                    *rate += share * (count / lasted.as_secs_f64() - *rate);
                }
            }
            if lasted >= MEMORY {
                // It has been idle, so the average begins anew.
                self.span = Duration::ZERO;
            }
            self.period = Period { began: now, ..Period::default() };
        }
    }

    /// A request was shed, or the shard did not get to it. That is an overload, which soon wears the rates away.
    pub fn note_loss(&mut self) {
        self.period.is_troubled = true;
        self.rates = self.rates.map(|rate| (rate - 1.0).max(0.0));
    }
}
