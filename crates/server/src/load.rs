//! How much of the machine's processor time is in use.
//!
//! Time that a hypervisor has stolen does not count as in use. It slows each thread, which is a reason
//! to spread the work over more of them. The wait for a processor cannot tell the two apart.

use std::time::{Duration, Instant};
use std::{fs, thread};

const SAMPLE_EVERY: Duration = Duration::from_millis(500);

/// One for each stage. With fewer, it does not matter how idle the rest of the machine is.
const PROCESSORS_NEEDED: usize = 3;

pub(crate) struct Load {
    has_processors: bool,
    sampled: Instant,
    /// Clock ticks in use and in all, at the last sample.
    ticks: Option<(u64, u64)>,
    share: f64,
}

impl Load {
    pub fn new() -> Load {
        let processors = thread::available_parallelism().map_or(1, usize::from);
        let has_processors = processors >= PROCESSORS_NEEDED;
        Load { has_processors, sampled: Instant::now(), ticks: None, share: 1.0 }
    }

    /// From 0 to 1, and 1 while it is not known.
    pub fn share(&mut self, now: Instant) -> f64 {
        if self.has_processors && now >= self.sampled + SAMPLE_EVERY {
            let ticks = fs::read_to_string("/proc/stat").ok().as_deref().and_then(parse);
            self.share = match (self.ticks.filter(|_| now < self.sampled + 4 * SAMPLE_EVERY), ticks)
            {
                (Some(before), Some(after)) if after.1 > before.1 => {
                    after.0.saturating_sub(before.0) as f64 / (after.1 - before.1) as f64
                }
                _ => 1.0,
            };
            (self.sampled, self.ticks) = (now, ticks);
        }
        self.share
    }
}

fn parse(stat: &str) -> Option<(u64, u64)> {
    let ticks = stat.split_whitespace().skip(1).take(8).map(|field| field.parse().ok());
    let ticks: [u64; 8] = ticks.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let [user, nice, system, _idle, _iowait, irq, softirq, _stolen] = ticks;
    Some((user + nice + system + irq + softirq, ticks.iter().sum()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_and_stolen_time_are_not_in_use() {
        assert_eq!(parse("cpu  1 2 4 100 200 8 16 400 0 0\ncpu0 1 2"), Some((31, 731)));
        assert_eq!(parse("cpu  1 2 4"), None);
    }
}
