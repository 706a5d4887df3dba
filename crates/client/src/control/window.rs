//! How much of a long job may be under way at once, so that each of its calls ends well within its timeout.

use std::time::Duration;

/// How long a call should take. That is several round trips at any distance, and a quarter of the time for sending.
const TARGET: Duration = Duration::from_millis(750);

/// It can double in a round of quick calls, stands still at [`TARGET`], and halves in a round of slow ones.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    size: f64,
    least: f64,
}

impl Window {
    /// By how much it can grow.
    pub const GROWTH: u32 = 8;

    /// It starts at `least`, in any unit, and is never smaller. So calls that are stuck cannot close it.
    pub fn new(least: u32) -> Window {
        Window { size: least.into(), least: least.into() }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    /// Notes how long a call `took` that had so much of the window.
    pub fn note(&mut self, weight: u32, took: Duration) {
        let slack = (1.0 - took.div_duration_f64(TARGET)).max(-0.5);
        let most = self.least * f64::from(Window::GROWTH);
        self.size = (self.size + slack * f64::from(weight)).clamp(self.least, most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_what_is_served_between_its_bounds() {
        let mut window = Window::new(100);
        for (per_second, settles_at) in [(400.0, 300), (1e6, 800), (800.0, 600), (1.0, 100)] {
            for _ in 0..10_000 {
                window.note(4, Duration::from_secs_f64(window.size() as f64 / per_second));
            }
            assert!(window.size().abs_diff(settles_at) <= 1, "{window:?}");
        }
    }
}
