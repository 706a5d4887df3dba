//! The days and the rooms that a claim's lines bill, in whatever format, to hold against what else it says.

use jiff::civil::Date;

use crate::remarks::SPAN_CODES;
use crate::{Effect, Remark, Service, is_room};

/// A day, as a value code counts it.
pub(crate) const DAY: i64 = 100;

const UNIT: u64 = 1_000;

/// One line of a claim.
pub struct Charge<'a> {
    pub revenue_code: Option<&'a str>,
    /// Its units, in thousandths, and those of them that a plan is asked to pay for.
    pub units: u32,
    pub payable_units: u32,
    /// Whether it says that its units are days.
    pub is_in_days: bool,
    /// Its first day and its last, each of which begins like `2030-01-31`.
    pub days: [Option<&'a str>; 2],
}

pub struct Extent<'a> {
    /// The first day and the last that the whole claim is for.
    pub stay: [Option<&'a str>; 2],
    pub lines: Vec<Charge<'a>>,
}

/// From one day to another, in [`DAY`]s.
pub(crate) fn nights([first, last]: [Option<&str>; 2]) -> Option<i64> {
    let day = |text: Option<&str>| text?.get(..10)?.parse::<Date>().ok();
    Some(DAY * i64::from((day(last)? - day(first)?).get_days()))
}

/// Of an occurrence span with this code, from its first day to its last.
pub fn of_span(code: &str, days: [Option<&str>; 2]) -> Remark {
    SPAN_CODES.remark(code, DAY + nights(days).map_or(0, i64::abs))
}

impl<'a> Extent<'a> {
    pub(crate) fn of(services: &'a [Service]) -> Extent<'a> {
        let line = |it: &'a Service| Charge {
            revenue_code: it.revenue_code.as_deref(),
            units: it.thousandths,
            payable_units: if it.cents > it.not_covered {
                it.thousandths - it.uncovered_thousandths
            } else {
                0
            },
            is_in_days: it.measure == "DA",
            days: [it.date.as_deref(), it.last_date.as_deref()],
        };
        let stay = [0, 1].map(|end| Some(services.first()?.statement.as_ref()?[end].as_str()));
        Extent { stay, lines: services.iter().map(line).collect() }
    }

    /// In [`DAY`]s. A newborn's nursery may be billed beside its mother's room, for the same days.
    fn rooms(&self, units: fn(&Charge) -> u32) -> i64 {
        let mut sums = [0; 2];
        for line in &self.lines {
            if let Some(code) = line.revenue_code.filter(|it| is_room(it)) {
                sums[usize::from(matches!(code.parse(), Ok(170..=179)))] += i64::from(units(line));
            }
        }
        sums[0].max(sums[1]) * DAY / UNIT as i64
    }

    pub(crate) fn payable_days(&self) -> i64 {
        self.rooms(|it| it.payable_units)
    }

    /// The days that its rooms, or its stay, have beside those.
    pub(crate) fn unpayable_days(&self) -> i64 {
        let all = self.rooms(|it| it.units);
        all.max(nights(self.stay).filter(|_| all > 0).unwrap_or(0)) - self.payable_days()
    }

    pub(crate) fn asks_for_payment(&self) -> bool {
        self.lines.iter().any(|it| it.payable_units > 0)
    }

    pub(crate) fn has_undated_line(&self) -> bool {
        self.lines.iter().any(|it| it.days == [None; 2])
    }

    /// Where its lines disagree with its stay, or with each other.
    pub(crate) fn remarks(&self) -> Vec<Remark> {
        let mut remarks = Vec::new();
        // A single day may be only the first.
        let outlasts = |days, counted: i64, is_room| match nights(days)? {
            nights if counted <= nights + DAY => None,
            1.. if is_room => Some(Effect::Refused("bills rooms for more days than it is for")),
            _ => Some(Effect::Doubt),
        };
        let named = |name: &str, effect| match effect {
            Effect::Doubt => Remark::new(
                &format!("{name}'s period, which has fewer days than it bills,"),
                effect,
            ),
            _ => Remark::new(name, effect),
        };
        remarks.extend(
            outlasts(self.stay, self.payable_days(), true).map(|it| named("the claim", it)),
        );
        let has_dates = self.lines.iter().any(|it| it.days != [None; 2]);
        for (line @ Charge { days, .. }, number) in self.lines.iter().zip(1..) {
            let is_room = line.revenue_code.is_some_and(is_room);
            if (is_room || line.is_in_days) && nights(*days) > Some(0) {
                let effect =
                    outlasts(*days, i64::from(line.payable_units) * DAY / UNIT as i64, is_room);
                remarks.extend(effect.map(|it| named(&format!("line {number}"), it)));
            }
            let [first, last] = [days[0].or(days[1]), days[1].or(days[0])];
            let gap = nights([self.stay[1], last]).max(nights([first, self.stay[0]]));
            if gap > Some(0) {
                remarks.push(Remark::new(
                    &format!("the claim's period, which line {number} is outside,"),
                    Effect::Doubt,
                ));
            } else if has_dates && *days == [None; 2] {
                remarks.push(Remark::new(
                    &format!("another line's date, where line {number} has none,"),
                    Effect::Doubt,
                ));
            }
        }
        remarks
    }
}

/// An `SV207` that is the charge for a whole number of units takes those off its line, so that no fee is paid for them.
/// It may instead be a part of each day's charge, as for a private room, which only a count of covered days can show.
pub(crate) fn uncover_units(services: &mut [Service], remarks: &mut Vec<Remark>) {
    let count = |effect| remarks.iter().find(|it| it.effect == effect).map(|it| it.cents);
    let (covered, uncovered) = (count(Effect::CoveredDays), count(Effect::UncoveredDays));
    let are_rooms_covered = covered >= Some(Extent::of(services).payable_days());
    for (it, number) in services.iter_mut().zip(1..) {
        let is_a_room = it.revenue_code.as_deref().is_some_and(is_room);
        let (part, charge) =
            (u64::from(it.thousandths) * u64::from(it.not_covered), u64::from(it.cents));
        let is_whole =
            (1..it.cents).contains(&it.not_covered) && part.is_multiple_of(charge * UNIT);
        if !is_whole || (is_a_room && are_rooms_covered) {
            continue;
        }
        it.uncovered_thousandths = (part / charge) as u32;
        if !is_a_room || covered.or(uncovered).is_none() {
            remarks.push(Remark::new(
                &format!("the fee for the units in line {number}'s SV207"),
                Effect::Doubt,
            ));
        }
    }
}
