//! Days of service, and what is in force on each. Days are those of UTC.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::Fields;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::fields::list;

pub(crate) const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// How far a record's timestamp may be from the moment at which its author worked out the day.
pub(crate) const MIDNIGHT: Duration = Duration::from_secs(10 * 60);

/// How far ahead of UTC the earliest time zone is.
const AHEAD: Duration = Duration::from_secs(14 * 60 * 60);

/// From the first of 1970 to the last of 9999.
const DAYS_TO_LAST: u32 = 2_932_896;

/// Since 1970.
pub(crate) type Micros = u64;

pub(crate) fn micros(time: SystemTime) -> Micros {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

/// As `2030-01-31T09:30:00Z`, which is how an index has it.
pub(crate) fn to_the_second(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time).to_string()
}

/// A day from 1970 on. It is written `2030-01-31`, and in a record's fields `20300131`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, example = "2030-01-31")]
pub struct Day(pub(crate) u32);

impl Day {
    /// They stand for no start, and no end.
    pub(crate) const FIRST: Day = Day(0);
    pub(crate) const LAST: Day = Day(99_991_231);

    pub fn of(time: SystemTime) -> Day {
        let time = time.clamp(SystemTime::UNIX_EPOCH, SystemTime::UNIX_EPOCH + DAY * DAYS_TO_LAST);
        let text = to_the_second(time);
        Day(text[..10].replace('-', "").parse().expect("a date is digits and dashes"))
    }

    /// The latest day that has begun anywhere by then. A claim names no time zone, so only a later day is surely to come.
    pub(crate) fn latest_at(time: SystemTime) -> Day {
        Day::of(time + AHEAD)
    }

    /// Another member's record may hold a number that is no day. That begins with the first of all.
    pub(crate) fn start(self) -> SystemTime {
        humantime::parse_rfc3339(&format!("{self}T00:00:00Z")).unwrap_or(SystemTime::UNIX_EPOCH)
    }

    pub(crate) fn next(self) -> Day {
        Day::of(self.start() + DAY).max(Day(self.0.saturating_add(1)))
    }

    pub(crate) fn previous(self) -> Day {
        let before = Day(self.0.saturating_sub(1));
        if self.start() > SystemTime::UNIX_EPOCH { Day::of(self.start() - DAY) } else { before }
    }
}

impl fmt::Display for Day {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:04}-{:02}-{:02}", self.0 / 10_000, self.0 / 100 % 100, self.0 % 100)
    }
}

impl FromStr for Day {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Day, &'static str> {
        let start = humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok();
        start.filter(|_| text.len() == 10).map(Day::of).ok_or("it is not a date such as 2030-01-31")
    }
}

impl TryFrom<String> for Day {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Day, &'static str> {
        text.parse()
    }
}

impl From<Day> for String {
    fn from(day: Day) -> String {
        day.to_string()
    }
}

/// The first and the last day of a plan or an offer, as far as they are stated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Days {
    pub from: Option<Day>,
    pub until: Option<Day>,
}

impl fmt::Display for Days {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.from, self.until) {
            (Some(from), Some(until)) => write!(formatter, "from {from} until {until}"),
            (Some(from), None) => write!(formatter, "from {from}"),
            (None, Some(until)) => write!(formatter, "until {until}"),
            (None, None) => write!(formatter, "on every day"),
        }
    }
}

/// Days that have one offer, or on which a plan has one place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub first: Day,
    pub last: Day,
    pub value: u64,
}

impl Span {
    pub fn always(value: u64) -> Span {
        Span { first: Day::FIRST, last: Day::LAST, value }
    }

    pub fn holds(&self, (first, last): (Day, Day)) -> bool {
        self.first <= first && last <= self.last
    }

    pub fn days(&self) -> Days {
        let (from, until) = (Some(self.first), Some(self.last));
        Days {
            from: from.filter(|it| *it != Day::FIRST),
            until: until.filter(|it| *it != Day::LAST),
        }
    }
}

/// What is in force on each day. Its spans are in order, and do not overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Calendar(pub(crate) Vec<Span>);

impl Calendar {
    pub(crate) fn at(&self, day: Day) -> Option<&Span> {
        self.0.iter().find(|span| span.holds((day, day)))
    }

    /// The spans that have any of these days.
    pub(crate) fn during(&self, (first, last): (Day, Day)) -> impl Iterator<Item = &Span> {
        self.0.iter().filter(move |span| span.first <= last && first <= span.last)
    }

    pub(crate) fn clear(&mut self, first: Day, last: Day) {
        let rest = |span: &Span| {
            let before = (span.first < first).then(|| span.last.min(first.previous()));
            let after = (span.last > last).then(|| span.first.max(last.next()));
            [before.map(|last| Span { last, ..*span }), after.map(|first| Span { first, ..*span })]
        };
        self.0 = self.0.iter().flat_map(rest).flatten().collect();
    }

    /// Puts it in the place of whatever has its days.
    pub(crate) fn put(&mut self, span: Span) {
        self.clear(span.first, span.last);
        self.0.insert(self.0.partition_point(|it| it.first < span.first), span);
    }

    /// As three lists, of which the last has this `name`. With no spans it has no fields.
    pub(crate) fn fields(&self, name: &str) -> Option<String> {
        let all = |part: fn(&Span) -> u64| list(self.0.iter().map(part));
        let (starts, ends) = (all(|it| it.first.0.into()), all(|it| it.last.0.into()));
        (!self.0.is_empty())
            .then(|| format!("starts={starts} ends={ends} {name}={}", all(|it| it.value)))
    }

    pub(crate) fn from_fields(fields: Fields, name: &str) -> Option<Calendar> {
        let Some(values) = fields.text(name) else { return Some(Calendar::default()) };
        let (mut starts, mut ends) =
            (fields.text("starts")?.split(','), fields.text("ends")?.split(','));
        let span = |value: &str| {
            let (first, last) = (starts.next()?.parse().ok()?, ends.next()?.parse().ok()?);
            Some(Span { first: Day(first), last: Day(last), value: value.parse().ok()? })
        };
        let spans: Vec<Span> = values.split(',').map(span).collect::<Option<_>>()?;
        let is_sound = spans.iter().all(|it| it.first <= it.last && it.last <= Day::LAST)
            && spans.is_sorted_by(|one, next| one.last < next.first);
        is_sound.then_some(Calendar(spans))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(text: &str) -> Day {
        text.parse().unwrap()
    }

    #[test]
    fn only_days_that_exist_are_read() {
        assert_eq!(day("2028-02-28").next().next().to_string(), "2028-03-01");
        assert_eq!(Day::of(Day::LAST.start() + DAY), Day::LAST);
        for text in ["2027-02-29", "01/04/2027", "2027-1-4", "2027-01", "2027-01-04T00:00:00Z", ""]
        {
            assert!(text.parse::<Day>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_day_has_begun_once_it_has_in_the_earliest_time_zone() {
        let at = |time| Day::latest_at(humantime::parse_rfc3339(time).unwrap());
        assert_eq!(at("2026-12-31T09:59:59Z"), day("2026-12-31"));
        assert_eq!(at("2026-12-31T10:00:00Z"), day("2027-01-01"));
    }

    #[test]
    fn a_span_takes_its_days_from_those_before_it_and_no_others() {
        let mut calendar = Calendar(vec![Span::always(1)]);
        calendar.put(Span { first: day("2030-01-01"), last: Day::LAST, value: 2 });
        calendar.put(Span { first: day("2029-12-01"), last: day("2030-02-28"), value: 3 });
        let text = calendar.fields("offers").unwrap();
        assert_eq!(text, "starts=0,20291201,20300301 ends=20291130,20300228,99991231 offers=1,3,2");
        assert_eq!(
            Calendar::from_fields(Fields::of(text.as_bytes()).unwrap(), "offers"),
            Some(calendar)
        );
    }
}
