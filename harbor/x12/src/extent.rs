//! The days and the rooms that a claim's lines bill, in whatever format, to hold against what else it says.

use jiff::civil::Date;

use crate::remarks::SPAN_CODES;
use crate::{Effect, Remark, Service};

/// A day, as a value code counts it.
pub(crate) const DAY: i64 = 100;

pub(crate) const UNIT: u64 = 1_000;

/// Room and board, whose units are days, whatever they are called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Own,
    /// A newborn's. It may be billed beside its mother's room, for the same days.
    Nursery,
}

impl Room {
    pub(crate) const ALL: [Room; 2] = [Room::Own, Room::Nursery];

    pub fn of(revenue_code: &str) -> Option<Room> {
        match revenue_code.parse().ok()? {
            170..=179u16 => Some(Room::Nursery),
            100..=219 => Some(Room::Own),
            _ => None,
        }
    }

    /// Of a code from no stated list. Only revenue codes have four digits.
    pub fn named(code: &str) -> Option<Room> {
        Room::of(code).filter(|_| code.len() == 4)
    }
}

/// One line of a claim.
pub struct Charge<'a> {
    /// By its document's own codes.
    pub room: Option<Room>,
    /// Its units, in thousandths, and those of them that a plan is asked to pay for.
    pub units: u32,
    pub payable_units: u32,
    /// Whether it says that its units are days.
    pub is_in_days: bool,
    /// Its first day and its last, or else its claim's.
    pub days: [Option<&'a str>; 2],
}

/// Each of its days is like `2030-01-31`, which a `T` and a time may follow.
#[derive(Default)]
pub struct Extent<'a> {
    /// The first day and the last that the whole claim is for.
    pub period: [Option<&'a str>; 2],
    /// The days of the admission and of the discharge.
    pub admission: [Option<&'a str>; 2],
    pub lines: Vec<Charge<'a>>,
}

pub(crate) fn day(text: Option<&str>) -> Option<Date> {
    text?.split('T').next().filter(|it| it.len() == 10)?.parse().ok()
}

/// From one day to another, in [`DAY`]s.
fn nights([first, last]: [Option<&str>; 2]) -> Option<i64> {
    Some(DAY * i64::from((day(last)? - day(first)?).get_days()))
}

/// Of an occurrence span with this code, from its first day to its last.
pub fn of_span(code: &str, days: [Option<&str>; 2]) -> Remark {
    SPAN_CODES.remark(code, DAY + nights(days).map_or(0, i64::abs))
}

impl<'a> Extent<'a> {
    pub(crate) fn of(services: &'a [Service]) -> Extent<'a> {
        let line = |it: &'a Service| Charge {
            room: it.revenue_code.as_deref().and_then(Room::of),
            units: it.thousandths,
            payable_units: if it.cents > it.not_covered {
                it.thousandths - it.uncovered_thousandths
            } else {
                0
            },
            is_in_days: it.measure == "DA",
            days: [it.date.as_deref(), it.last_date.as_deref()],
        };
        let period = [0, 1].map(|end| Some(services.first()?.statement.as_ref()?[end].as_str()));
        Extent { period, admission: [None; 2], lines: services.iter().map(line).collect() }
    }

    /// In [`DAY`]s, of whichever kind has more.
    fn rooms(&self, units: fn(&Charge) -> u32) -> i64 {
        let [own, nursery] = Room::ALL.map(|kind| {
            let rooms = self.lines.iter().filter(|it| it.room == Some(kind));
            rooms.map(|it| i64::from(units(it))).sum::<i64>()
        });
        own.max(nursery) * DAY / UNIT as i64
    }

    pub(crate) fn payable_days(&self) -> i64 {
        self.rooms(|it| it.payable_units)
    }

    /// The days that its rooms, or its period, have beside those.
    pub(crate) fn unpayable_days(&self) -> i64 {
        let all = self.rooms(|it| it.units);
        all.max(nights(self.period).filter(|_| all > 0).unwrap_or(0)) - self.payable_days()
    }

    pub(crate) fn asks_for_payment(&self) -> bool {
        self.lines.iter().any(|it| it.payable_units > 0)
    }

    /// Where its lines disagree with its period, or with each other.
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
            outlasts(self.period, self.payable_days(), true).map(|it| named("the claim", it)),
        );
        for (line @ Charge { days, .. }, number) in self.lines.iter().zip(1..) {
            let is_room = line.room.is_some();
            if (is_room || line.is_in_days) && nights(*days) > Some(0) {
                let effect =
                    outlasts(*days, i64::from(line.payable_units) * DAY / UNIT as i64, is_room);
                remarks.extend(effect.map(|it| named(&format!("line {number}"), it)));
            }
            let [first, last] = [days[0].or(days[1]), days[1].or(days[0])];
            let gap = nights([self.period[1], last]).max(nights([first, self.period[0]]));
            if gap > Some(0) {
                remarks.push(Remark::new(
                    &format!("the claim's period, which line {number} is outside,"),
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
        let is_a_room = it.revenue_code.as_deref().and_then(Room::of).is_some();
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
