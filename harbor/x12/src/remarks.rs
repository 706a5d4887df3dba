//! What a claim's document says beside its lines and its earlier plans' rulings, in whatever format.
//!
//! Each format has an inventory of what it may hold. Whatever is neither priced nor known to be inert there becomes a
//! [`Remark`], so nothing is passed over in silence. A remark never changes an amount: it passes, is a doubt, or refuses
//! the claim.
//!
//! An insurer reads each stored document again, and an earlier release may have accepted it. So the flaws, for which it
//! prices nothing, are a closed list. Any new check is an [`Effect::Objection`].

use std::collections::BTreeSet;

use crate::extent::day;
use crate::stay::Stay;
use crate::{Charge, Extent, Remainder, Room};

/// The most doubts that are told of one claim, and the most characters of a name that they quote.
const DOUBTS: usize = 16;
const NAME_CHARACTERS: usize = 64;

/// What a part of a document means for the amounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// The amounts are worked out from it.
    Used,
    Inert,
    /// Only a person can tell whether it changes them.
    Doubt,
    /// It is a flaw: the claim is neither billed nor priced.
    Refused(&'static str),
    /// The claim is not billed. In one that is already stored, it is a doubt.
    Objection(&'static str),
    /// It gives the most that the earlier plans can have left.
    Owed,
    /// It gives what the hospital accepts in full, from the earlier plans and the patient together.
    Accepted,
    /// It gives what another payer has paid.
    PaidBefore,
    /// It says that none of the bill is for the first plan to pay.
    ForDenial,
    /// It counts the days that the first plan covers, or those that it does not.
    CoveredDays,
    UncoveredDays,
    /// It spans days for which no room is to be paid. What it means for other services is a doubt.
    UncoveredSpan,
}

/// Lists of names, with spaces between them.
pub(crate) type Table = &'static [(Effect, &'static str)];

pub(crate) fn listed(table: Table, is_it: impl Fn(&str) -> bool) -> Option<Effect> {
    table.iter().find(|(_, names)| names.split(' ').any(&is_it)).map(|(effect, _)| *effect)
}

/// A list of the UB-04's codes. `01-03` is a range, and a code that is not listed is a doubt.
#[derive(Clone, Copy)]
pub struct Codes(&'static str, Table);

pub const CONDITION_CODES: Codes = Codes(
    "condition code",
    &[
        // A bill for a denial notice, and a first plan's payment that is accepted in full.
        (Effect::ForDenial, "21"),
        (Effect::Owed, "77"),
        (Effect::Refused("says that the bill is only for information"), "04"),
        (Effect::Inert, "06 09-11 17-19 22-29 31-36 38-61 66-76 78-87 A0-B4 C1 C2 C5-C7 D0-E0"),
        (Effect::Inert, "DR G0 H0-H5 M0-M3 P1 P7 R1-R9 W2-W5"),
    ],
);

pub const VALUE_CODES: Codes = Codes(
    "value code",
    &[
        (Effect::PaidBefore, "12-16 41-43 47"),
        (Effect::Accepted, "44"),
        (Effect::CoveredDays, "80"),
        (Effect::UncoveredDays, "81"),
        // Rates, counts, readings and places. Then estimates, shares that a ruling gives too, and the patient's payments.
        (Effect::Inert, "01 02 04 24 30 32 37-39 45 46 48-54 56-61 67 68 82-85 A0 A8 A9 D4-D6 G8"),
        (Effect::Inert, "06 08-11 A1-A3 A7 B1-B3 B7 C1-C3 C7 D3 FC"),
    ],
);

pub(crate) const SPAN_CODES: Codes = Codes(
    "occurrence span code",
    &[(Effect::UncoveredSpan, "74 76 77 79 M1"), (Effect::Inert, "70-73 75 78 80-82 M0 M2-M4")],
);

impl Codes {
    pub fn remark(self, code: &str, cents: i64) -> Remark {
        let is_it = |name: &str| {
            let (first, last) = name.split_once('-').unwrap_or((name, name));
            code.len() == first.len() && (first..=last).contains(&code)
        };
        let effect = listed(self.1, is_it).unwrap_or(Effect::Doubt);
        Remark { cents, ..Remark::new(&format!("{} {code}", self.0), effect) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remark {
    name: String,
    pub(crate) effect: Effect,
    pub(crate) cents: i64,
}

impl Remark {
    /// With the amount or the count that a document gives it, which is `None` if that cannot be read.
    ///
    /// An amount of 0 is how systems say that they have none. Of covered days, it may mean what it says.
    pub fn with_amount(self, cents: Option<u32>) -> Option<Remark> {
        match cents {
            Some(0) if self.effect != Effect::CoveredDays => None,
            Some(cents) => Some(Remark { cents: cents.into(), ..self }),
            None => {
                (self.effect != Effect::Inert).then_some(Remark { effect: Effect::Doubt, ..self })
            }
        }
    }

    pub fn new(name: &str, effect: Effect) -> Remark {
        let name = name.chars().filter(|it| !it.is_control()).take(NAME_CHARACTERS).collect();
        Remark { name, effect, cents: 0 }
    }
}

/// The days of a claim that can be read, and what is amiss with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The date that each line is given, and the first day and the last that it therefore has, as `2030-01-31`.
    pub dates: Vec<Option<String>>,
    pub days: Vec<Option<[String; 2]>>,
    pub rooms: Vec<Option<Room>>,
    /// The first day and the last that the whole claim is for, and that of the discharge.
    pub period: [Option<String>; 2],
    pub discharge: Option<String>,
    /// What a person should look at. None of it is counted as left.
    pub doubts: Vec<String>,
    /// The one of those for which it is not to be priced.
    pub flaw: Option<String>,
    /// The one for which it is not to be billed: its flaw, or else an objection.
    pub refusal: Option<String>,
}

impl Findings {
    /// Holds `remarks` against what the earlier plans have left, and against the `extent` of the lines, which are
    /// priced as these `procedures`.
    pub fn new<'a>(
        remarks: &[Remark],
        remainder: Option<&Remainder>,
        mut extent: Extent,
        procedures: impl IntoIterator<Item = &'a str>,
    ) -> Findings {
        let as_written = Findings::of(remarks, remainder, &extent);
        for (line, procedure) in extent.lines.iter_mut().zip(procedures) {
            line.room = line.room.or(Room::named(procedure));
        }
        if extent.lines.iter().map(|it| &it.room).eq(&as_written.rooms) {
            return as_written;
        }
        // What only a directory's code for a room brings to light is an objection.
        let found = Findings::of(remarks, remainder, &extent);
        Findings { flaw: as_written.flaw.and(found.flaw), ..found }
    }

    fn of(remarks: &[Remark], remainder: Option<&Remainder>, extent: &Extent) -> Findings {
        let stay = Stay::of(extent);
        let days = stay.days();
        let of_days = [extent.remarks(), stay.remarks(&days)].concat();
        let counts_covered = remarks.iter().any(|it| it.effect == Effect::CoveredDays);
        let (rooms, unpayable) = (extent.payable_days(), extent.unpayable_days());
        let are_left_out = |days: i64| unpayable >= days || (counts_covered && rooms > 0);
        let (left, paid) = remainder.map_or((0, 0), |it| (i64::from(it.cents()), it.paid));
        let (mut doubts, mut objections, mut flaw) = (BTreeSet::new(), Vec::new(), None);
        for Remark { name, effect, cents } in remarks.iter().chain(&of_days) {
            let why = match (*effect, remainder) {
                (Effect::Refused(why), _) => why,
                (Effect::Objection(why), _) => {
                    objections.push(format!("{name} {why}"));
                    continue;
                }
                (Effect::Owed, _) if left > *cents => LEAVES_LESS,
                (Effect::Accepted, _) if left > (cents - paid).max(0) => LEAVES_LESS,
                (Effect::PaidBefore, _) if *cents > paid => {
                    "says that another payer has paid more than the earlier plans' rulings do"
                }
                (Effect::ForDenial, None) if extent.asks_for_payment() => {
                    "asks for a denial, and some charges are not marked as not covered"
                }
                (Effect::CoveredDays, None) if (1..rooms).contains(cents) => {
                    "covers fewer days than the rooms bill"
                }
                (Effect::CoveredDays, _) if rooms <= *cents => continue,
                (Effect::UncoveredDays, None) if !are_left_out(*cents) => NOT_LEFT_OUT,
                (Effect::UncoveredSpan, None) if rooms > 0 && unpayable < *cents => NOT_LEFT_OUT,
                (Effect::Used | Effect::Inert | Effect::Owed | Effect::PaidBefore, _)
                | (Effect::Accepted, Some(_))
                | (Effect::ForDenial | Effect::UncoveredDays, None) => continue,
                // Whatever has not been found to agree. After another plan, it may be only that one that does not cover it.
                _ => {
                    doubts.insert(format!("{name} may change what is owed, and is not applied"));
                    continue;
                }
            };
            flaw.get_or_insert_with(|| format!("{name} {why}"));
        }
        let of_plans = remainder.into_iter().flat_map(|it| it.doubts.clone());
        let objection = objections.first().cloned();
        let grave = flaw.clone().map_or(objections, |flaw| vec![flaw]);
        let doubts = of_plans.chain(grave.into_iter().chain(doubts).take(DOUBTS)).collect();
        let flaw = flaw.or_else(|| remainder?.flaw.clone());
        let date = |line: &Charge| Some(day(line.days[0].or(line.days[1]))?.to_string());
        let text = |it| crate::extent::day(it).map(|day| day.to_string());
        Findings {
            period: extent.period.map(text),
            discharge: text(extent.admission[1]),
            dates: extent.lines.iter().map(date).collect(),
            days: days.iter().map(|it| it.map(|days| days.map(|day| day.to_string()))).collect(),
            rooms: extent.lines.iter().map(|it| it.room).collect(),
            doubts,
            refusal: flaw.clone().or(objection),
            flaw,
        }
    }
}

const NOT_LEFT_OUT: &str =
    "says that some days are not covered, and the rooms do not leave them out";
const LEAVES_LESS: &str = "leaves the patient less than the earlier plans' figures do";
