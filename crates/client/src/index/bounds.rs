//! Times and the bounds of listings, as people and programs write them. Every interface reads them here.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

use jiff::tz::Offset;
use jiff::{Timestamp, ToSpan};
use ledgerline_protocol::{ColumnType, Index};

use super::listing::Listing;
use crate::error::Error;

const TIME: &str =
    "it is not a day such as 2030-01-31, or a time with its offset such as 2030-01-31T09:30:00Z";

/// All the time that a text stands for: a year, a month or a day in UTC, or a minute or a second with its offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeSpan {
    /// It may have a fraction of a second.
    pub start: Timestamp,
    /// The first whole second after it.
    pub end: Timestamp,
}

impl FromStr for TimeSpan {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<TimeSpan, &'static str> {
        let clock = text.get(11..).unwrap_or_default().split(['+', '-']).next().unwrap_or_default();
        let (rest, length) = match text.len() {
            4 => ("-01-01T00:00Z", 1.year()),
            7 => ("-01T00:00Z", 1.month()),
            8 | 10 => ("T00:00Z", 1.day()),
            _ if clock.matches(':').count() == 1 => ("", 1.minute()),
            _ => ("", 1.second()),
        };
        // The last day is a common way to say "no end", and lies beyond the last `Timestamp`.
        let day = ["9999-12-31", "99991231"].iter().find_map(|it| text.strip_prefix(it));
        let text = day.map_or(format!("{text}{rest}"), |time| format!("9999-12-29{time}{rest}"));
        let start: Timestamp = text.parse().map_err(|_| TIME)?;
        let whole = Timestamp::from_second(start.as_second()).map_err(|_| TIME)?;
        let end = Offset::UTC.to_timestamp(Offset::UTC.to_datetime(whole).saturating_add(length));
        Ok(TimeSpan { start, end: end.unwrap_or(Timestamp::MAX) })
    }
}

impl TimeSpan {
    fn is_a_second(self) -> bool {
        self.end.as_second() - self.start.as_second() == 1
    }

    /// Its first second, as an index has it.
    fn in_utc(self) -> String {
        self.start.strftime("%Y-%m-%dT%H:%M:%SZ").to_string()
    }
}

/// A time with its offset, or a day, which begins at midnight in UTC.
pub fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    let span = text.parse::<TimeSpan>().ok().filter(|_| text.len() >= "20300131".len());
    let since = span.and_then(|span| Duration::try_from(span.start.as_duration()).ok());
    since.map(|since| SystemTime::UNIX_EPOCH + since).ok_or(TIME)
}

fn digits(text: &str) -> Result<String, &'static str> {
    let number = text.parse::<u128>().map_err(|_| "it is not a whole number, from 0 up")?;
    Ok(number.to_string())
}

/// Whether it is a number as a place has it, after the letter for its length.
fn is_lettered(text: &str) -> bool {
    let rest = text.strip_prefix(ColumnType::letter_for(text.len().saturating_sub(1)));
    rest.is_some_and(|rest| digits(rest).is_ok_and(|it| it == rest))
}

/// What a leading column must hold.
fn exactly(of: ColumnType, text: &str) -> Result<String, &'static str> {
    match of {
        ColumnType::Text => Ok(text.into()),
        ColumnType::Number => digits(if is_lettered(text) { &text[1..] } else { text }),
        ColumnType::Time => {
            let span = Some(text.parse::<TimeSpan>()?).filter(|it| it.is_a_second());
            span.map(TimeSpan::in_utc).ok_or("only a time with its seconds can have more after it")
        }
    }
}

/// One column of a bound, as text that compares rightly with places.
fn column_of_bound(of: ColumnType, text: &str, is_last: bool) -> Result<String, &'static str> {
    match of {
        _ if is_last && text.is_empty() => Ok(String::new()),
        ColumnType::Number if is_lettered(text) => Ok(text.into()),
        // A `0` sorts just after a `/`, and so after every place that has this number.
        ColumnType::Number => digits(text).map(|digits| {
            let (letter, end) =
                (ColumnType::letter_for(digits.len()), if is_last { "0" } else { "" });
            format!("{letter}{digits}{end}")
        }),
        // Without its `Z`, it sorts before every place of its first second.
        ColumnType::Time if is_last => {
            text.parse().map(|span: TimeSpan| match span.is_a_second() {
                true => span.in_utc(),
                false => span.in_utc().replace('Z', ""),
            })
        }
        _ => exactly(of, text),
    }
}

impl Listing {
    /// The same, with each value read by the type of its column, and written as the `index` has it.
    pub(super) fn as_in(&self, index: &Index) -> Result<Listing, Error> {
        let bad = |name: &str, why| Error::BadBound(format!("{name} of {}: {why}", self.index));
        let given = Vec::from_iter(self.leading.iter().flat_map(|it| it.split('/')));
        if given.len() >= index.column_types().len() {
            return Err(bad("the leading values", "they leave no column to list by"));
        }
        let leading = index.column_types().zip(&given).map(|(of, text)| exactly(of, text));
        let leading = Result::from_iter(leading).map_err(|why| bad("a leading value", why))?;
        let bound = |name, text: &String| {
            let (count, mut types) =
                (text.split('/').count(), index.column_types().skip(given.len()));
            let columns = text.split('/').zip(1..).map(|(text, number)| {
                column_of_bound(types.next().unwrap_or(ColumnType::Text), text, number == count)
            });
            Result::<Vec<_>, _>::from_iter(columns)
                .map(|it| it.join("/"))
                .map_err(|why| bad(name, why))
        };
        Ok(Listing {
            index: self.index.clone(),
            leading,
            after: self.after.as_ref().map(|it| bound("the lower bound", it)).transpose()?,
            through: self.through.as_ref().map(|it| bound("the upper bound", it)).transpose()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_counts_however_the_time_is_written() {
        let midnight = Ok(SystemTime::UNIX_EPOCH + Duration::from_secs(1_896_048_000));
        for text in [
            "2030-01-31",
            "20300131",
            "2030-01-31T00:00Z",
            "2030-01-31T00:00:00Z",
            "2030-01-31T02:00:00.000+02:00",
            "2030-01-30 18:30:00-05:30",
        ] {
            assert_eq!(parse_time(text), midnight, "{text}");
        }
        for text in
            ["2030-01-31T00:00:00", "2030-01-31T02:00:00.5+02:00Z", "1969-12-31", "2030", ""]
        {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_time_lasts_as_long_as_its_last_unit() {
        let seconds = |text: &str| {
            let TimeSpan { start, end } = text.parse().unwrap();
            end.as_second() - start.as_second()
        };
        assert_eq!(
            ["2028", "2028-02", "2028-02-29"].map(seconds),
            [366, 29, 1].map(|it| it * 86_400)
        );
        let times = ["09:30-05:00", "09:30Z", "09:30:00+01:00", "09:30:00.25Z"];
        assert_eq!(times.map(|it| seconds(&format!("2028-02-29T{it}"))), [60, 60, 1, 1]);
    }
}
