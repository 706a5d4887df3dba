//! X12's numbers and dates.

use std::time::SystemTime;

/// A decimal, not below 0, as a whole number of its last place. `None` if that would round it.
pub(crate) fn scaled(text: &str, places: usize) -> Option<u32> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let is_plain = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    let kept = fraction.trim_end_matches('0');
    if !is_plain || whole.len() + fraction.len() == 0 || kept.len() > places {
        return None;
    }
    format!("{whole}{kept:0<places$}").parse().ok()
}

/// The reverse, with no needless zeros.
pub(crate) fn decimal(number: i64, places: u32) -> String {
    let (sign, size, one) =
        (if number < 0 { "-" } else { "" }, number.unsigned_abs(), 10_u64.pow(places));
    let fraction = format!(".{:01$}", size % one, places as usize);
    format!("{sign}{}{}", size / one, fraction.trim_end_matches('0').trim_end_matches('.'))
}

pub(crate) fn dollars(cents: i64) -> String {
    decimal(cents, 2)
}

/// From `20300131` to `2030-01-31`, if there is such a day.
pub(crate) fn date(text: &str) -> Option<String> {
    let number: u32 = text.parse().ok().filter(|_| text.len() == 8 && !text.starts_with('+'))?;
    let (year, month, day) = (number / 10_000, number / 100 % 100, number % 100);
    jiff::civil::Date::new(year as i16, month as i8, day as i8).ok()?;
    (year >= 1800).then(|| format!("{year}-{month:02}-{day:02}"))
}

/// The day and the minute, in UTC: `20300131` and `0930`.
pub(crate) fn day_and_time(time: SystemTime) -> (String, String) {
    let text = humantime::format_rfc3339_seconds(time).to_string();
    (text[..10].replace('-', ""), text[11..16].replace(':', ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_exact_or_refused() {
        let read = ["0", "5", ".5", "5.", "05.10", "1.230", "42949672.95"].map(|it| scaled(it, 2));
        assert_eq!(read, [0, 500, 50, 500, 510, 123, u32::MAX].map(Some));
        for text in ["", ".", "-1", "+1", "1.234", "1e2", "1.2.3", "1,000", "42949672.96"] {
            assert_eq!(scaled(text, 2), None, "{text}");
        }
        assert_eq!([0, 5, -50, 1_000, 1_010].map(dollars), ["0", "0.05", "-0.5", "10", "10.1"]);
    }

    #[test]
    fn only_days_that_exist_are_dates() {
        assert_eq!(date("19560229").as_deref(), Some("1956-02-29"));
        assert_eq!(["19000229", "20301301", "20300100", "300131"].map(date), [const { None }; 4]);
    }
}
