//! When an entry was made. A `BHT` and a bare day name no time zone, so each stands for a window of UTC.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Deserialize;

use super::days::{Micros, micros};
use crate::Day;

const MINUTE: Micros = 60_000_000;
const HOUR: Micros = 60 * MINUTE;

/// How far a local clock can be ahead of UTC, and behind it.
const ZONES: (Micros, Micros) = (14 * HOUR, 12 * HOUR);

/// How far a billing system's time may be behind the ledger's, by rounding or by its clock.
const DRIFT: Micros = MINUTE;

/// The time zone of a billing system's clock, by its IANA name.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Zone(TimeZone);

impl TryFrom<String> for Zone {
    type Error = String;

    fn try_from(name: String) -> Result<Zone, String> {
        let why = "is not among this system's time zones, which have names such as America/Chicago";
        TimeZone::get(&name).map(Zone).map_err(|_| format!("`{name}` {why}"))
    }
}

impl Zone {
    pub(crate) const UTC: Zone = Zone(TimeZone::UTC);

    /// When its clocks showed this time. They show one hour twice as summer ends.
    fn when(&self, local: Micros) -> Option<Window> {
        let shown = Timestamp::from_microsecond(local.try_into().ok()?).ok()?;
        let time = self.0.to_ambiguous_timestamp(TimeZone::UTC.to_datetime(shown));
        let [first, last] =
            [time.earlier(), time.later()].map(|it| it.ok()?.as_microsecond().try_into().ok());
        first.zip(last)
    }
}

/// When a billing system says that it made an entry.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Made {
    /// An 837's set, as `YYYYMMDDHHMMSS`.
    pub set: Option<u64>,
    /// A Claim's `created`, in milliseconds since 1970 if it has a time, and as `YYYYMMDD`.
    pub created: Option<u64>,
    pub day: Option<u64>,
    /// A Claim's `meta.lastUpdated`, in milliseconds since 1970.
    pub updated: Option<u64>,
}

/// The first and the last moment at which something can have been made.
type Window = (Micros, Micros);

impl Made {
    /// Whether it is surely the older. Times of one kind are by one clock, and any others must be so in every zone.
    pub fn is_before(self, other: Made) -> bool {
        match self.pairs(other).next() {
            Some(_) => self.compare(other).is_lt(),
            None => other.window(None).is_some_and(|(first, _)| self.is_over_by(first)),
        }
    }

    /// Whether it is that of a FHIR correction, and nothing puts it before or after another Claim's.
    pub fn is_tied_with(self, other: Made) -> bool {
        self.created.is_some() && other.set.is_none() && self.compare(other).is_eq()
    }

    /// Whether none of its times names a zone.
    pub fn is_local(self) -> bool {
        self.created.or(self.updated).is_none()
    }

    pub fn is_over_by(self, moment: Micros) -> bool {
        self.window(None).is_some_and(|(_, last)| last < moment)
    }

    /// Whether it can have been made before a `moment`. A clock of no known `zone` may be in any.
    pub fn may_be_before(self, moment: Micros, zone: Option<&Zone>) -> bool {
        self.window(zone).is_some_and(|(first, _)| first + MINUTE + DRIFT < moment)
    }

    /// In UTC, by the latest of its times.
    pub fn window(self, zone: Option<&Zone>) -> Option<Window> {
        let local = |day: u64, since: Micros, lasting: Micros| {
            let start = micros(Day(day.try_into().ok()?).start()) + since;
            let exact = zone.and_then(|it| Some((it.when(start)?.0, it.when(start + lasting)?.1)));
            exact.or(Some((start.saturating_sub(ZONES.0), start + lasting + ZONES.1)))
        };
        let minute = |set: u64| set / 10_000 % 100 * HOUR + set / 100 % 100 * MINUTE;
        let exact = |milliseconds: u64| {
            let start = milliseconds.saturating_mul(1_000);
            (start, start.saturating_add(DRIFT))
        };
        let all = [
            self.set.and_then(|it| local(it / 1_000_000, minute(it), MINUTE + DRIFT)),
            self.created.map(exact).or(self.day.and_then(|day| local(day, 0, 24 * HOUR))),
            self.updated.map(exact),
        ];
        all.into_iter().flatten().reduce(|all, it| (all.0.max(it.0), all.1.max(it.1)))
    }

    /// The times of each kind that both have.
    fn pairs(self, other: Made) -> impl Iterator<Item = (u64, u64)> {
        // One moment may be on two days, in two zones.
        let goes_by_day = self.created.and(other.created).is_none();
        let times = |it: Made| [it.set, it.created, it.day.filter(|_| goes_by_day), it.updated];
        times(self).into_iter().zip(times(other)).filter_map(|(a, b)| a.zip(b))
    }

    pub fn compare(self, other: Made) -> Ordering {
        self.pairs(other).map(|(a, b)| a.cmp(&b)).fold(Ordering::Equal, Ordering::then)
    }
}
