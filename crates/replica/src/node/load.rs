//! How many parts a replica has lately been sent, and how long its steps took. It is only for `status`.

use std::time::Duration;

use ledgerline_protocol::{Load, Timestamp};

const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LoadMeter {
    began: Timestamp,
    parts_before: u64,
    worked: Duration,
    /// Of the last whole period.
    last: Load,
}

impl LoadMeter {
    /// A step `took` so long, and so many `parts` have arrived since the start.
    pub fn note_step(&mut self, took: Duration, parts: u64, now: Timestamp) {
        self.worked += took;
        let lasted = now.since(self.began);
        // The clock may have been set back.
        if lasted >= PERIOD || now < self.began {
            let per_s = |amount: f64| (amount / lasted.max(PERIOD).as_secs_f64()).round() as u64;
            let parts_per_s = per_s((parts - self.parts_before) as f64);
            let busy_percent = per_s(100.0 * self.worked.as_secs_f64()).min(100);
            let last = Load { parts_per_s, busy_percent, ..Load::default() };
            *self = LoadMeter { began: now, parts_before: parts, worked: Duration::ZERO, last };
        }
    }

    pub fn with_room(&self, room_bytes: u64) -> Load {
        Load { room_bytes, ..self.last }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::TS;

    use super::*;

    #[test]
    fn it_gives_the_rate_of_the_last_second_and_forgets_the_one_before() {
        let (mut meter, ms) = (LoadMeter::default(), Duration::from_millis);
        (0..=100).for_each(|step| meter.note_step(ms(4), 5 * step, TS + ms(10 * step)));
        assert_eq!(meter.with_room(7), Load { parts_per_s: 500, busy_percent: 40, room_bytes: 7 });
        meter.note_step(ms(0), 500, TS + ms(2_000));
        assert_eq!(meter.with_room(0), Load::default());
    }
}
