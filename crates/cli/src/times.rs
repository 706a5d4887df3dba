//! Times, as people type them.

use std::time::{Duration, SystemTime};

/// A time with its offset, or a day, which begins at midnight in UTC.
pub fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    let time = text.parse::<jiff::Timestamp>().or_else(|_| format!("{text}T00:00Z").parse());
    let since = time.ok().and_then(|time| Duration::try_from(time.as_duration()).ok());
    since
        .map(|since| SystemTime::UNIX_EPOCH + since)
        .ok_or("it is not a time such as 2030-01-31 or 2030-01-31T09:30:00Z")
}

/// A bound on places in an index, which begin with their times in UTC and are compared as text.
pub fn in_utc(bound: String) -> String {
    match parse_time(&bound) {
        Ok(time) if bound.contains(':') => humantime::format_rfc3339_seconds(time).to_string(),
        _ => bound,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_counts_however_the_time_is_written() {
        let midnight = Ok(humantime::parse_rfc3339("2030-01-31T00:00:00Z").unwrap());
        for text in [
            "2030-01-31",
            "2030-01-31T00:00:00Z",
            "2030-01-31T02:00:00.000+02:00",
            "2030-01-30 18:30:00-05:30",
        ] {
            assert_eq!(parse_time(text), midnight, "{text}");
        }
        assert_eq!(in_utc("2030-01-31T02:00:00+02:00".into()), "2030-01-31T00:00:00Z");
        for text in ["2030-01-31T00:00:00", "2030-01-31T02:00:00.5+02:00Z", "1969-12-31", ""] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
