//! Times, as people type them.

use std::time::SystemTime;

pub fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    let midnight = |_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
    let time = humantime::parse_rfc3339(text).or_else(midnight);
    time.map_err(|_| "it is not a time such as 2030-01-31 or 2030-01-31T09:30:00Z")
}
