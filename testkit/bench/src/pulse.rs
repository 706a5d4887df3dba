//! When transactions arrive.

use rand::{Rng, RngExt};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pulse {
    pub duration_us: u64,
    /// What the rate is multiplied by in the second quarter of the run.
    pub surge: f64,
}

impl Pulse {
    /// The times of a Poisson process.
    pub fn arrivals(self, random: &mut impl Rng, rate: f64) -> Vec<u64> {
        let surging = self.duration_us / 4..self.duration_us / 2;
        let mut time_us = 0.0;
        let times = std::iter::repeat_with(|| {
            let rate = if surging.contains(&(time_us as u64)) { rate * self.surge } else { rate };
            time_us -= (1.0 - random.random::<f64>()).ln() / rate * 1e6;
            time_us as u64
        });
        times.take_while(|time_us| *time_us < self.duration_us).collect()
    }
}
