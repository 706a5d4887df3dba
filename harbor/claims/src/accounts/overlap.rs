//! Whether an entry bills what another claim of its account does.
//!
//! The insurer [holds](crate::operations::duplicates) any line that repeats another. This refuses what that check cannot see:
//! nights and periods that overlap, and charges that have gone into a sum.

use std::cell::LazyCell;
use std::iter::successors;

use ledgerline_x12::{Room, share_a_night};

use super::account::Account;
use super::delivery::Mark;
use crate::documents::shown::Shown;
use crate::documents::x12;
use crate::documents::x12::Sender;
use crate::{Claim, Day, Error, Line, LineRuling, Story, Version};

pub(crate) type Days = (Day, Day);

/// A line that asks for payment.
#[derive(Clone)]
struct Service<'a> {
    line: &'a Line,
    /// If it states none, those of the last version that has any, or else all there are.
    days: Days,
    is_dated: bool,
    room: Option<Room>,
    is_a_sum: bool,
    revenue_code: Option<String>,
    /// Its bill's period, and the day of the discharge.
    statement: Option<Days>,
    discharge: Option<Day>,
}

pub(super) const ALWAYS: Days = (Day::FIRST, Day::LAST);

/// Those of the last of a claim's `versions`, but for the lines that have been `ruled` to be denied.
fn services<'a>(versions: &[&'a Claim], ruled: &[LineRuling]) -> Vec<Service<'a>> {
    let Some((claim, earlier)) = versions.split_last() else { return Vec::new() };
    let shown = Shown::or_bare(claim);
    let is_denied = |at: usize| ruled.get(at).is_some_and(|it| it.denial.is_some());
    let lines = claim.lines.iter().enumerate();
    let payable =
        lines.filter(|(at, line)| line.billed > shown.not_covered[*at] && !is_denied(*at));
    let undated = LazyCell::new(|| period(&services(earlier, &[])).unwrap_or(ALWAYS));
    // Rooms that have gained nights run past those days.
    let lasting = |room: Option<Room>| {
        let rooms =
            claim.lines.iter().zip(&shown.rooms).filter(|it| room.is_some() && *it.1 == room);
        let nights = rooms.map(|(it, _)| it.units.thousandths() / 1_000).sum::<u32>();
        match *undated {
            ALWAYS => ALWAYS,
            (first, last) => {
                (first, last.max((1..nights.min(366)).fold(first, |day, _| day.next())))
            }
        }
    };
    let service = |(at, line): (usize, _)| Service {
        line,
        days: shown.days[at].unwrap_or_else(|| lasting(shown.rooms[at])),
        is_dated: shown.days[at].is_some(),
        room: shown.rooms[at],
        is_a_sum: shown.sums[at],
        revenue_code: shown.revenue_codes[at].clone(),
        statement: shown.period,
        discharge: shown.discharge,
    };
    payable.map(service).collect()
}

fn billed(claim: &Claim) -> Vec<Service<'_>> {
    services(&[claim], &[])
}

/// Those that have been paid, or still may be.
fn standing(story: &Story) -> Vec<Service<'_>> {
    match story.latest() {
        latest if latest.void.is_some() => Vec::new(),
        latest => services(&Vec::from_iter(story.claims()), latest.ruled()),
    }
}

fn period(services: &[Service]) -> Option<Days> {
    services.iter().map(|it| it.days).reduce(span)
}

pub(super) fn span(one: Days, other: Days) -> Days {
    (one.0.min(other.0), one.1.max(other.1))
}

pub(crate) fn each_day((first, last): Days) -> impl Iterator<Item = Day> {
    successors(Some(first), move |day| (*day < last).then(|| day.next()))
}

pub(crate) fn meet(one: Days, other: Days) -> bool {
    one.0 <= other.1 && other.0 <= one.1
}

/// Whether they have more in common than the day on which one ends and the other begins.
pub(crate) fn coincide(one: Days, other: Days) -> bool {
    let common = (one.0.max(other.0), one.1.min(other.1));
    common.0 < common.1 || [one, other].contains(&common)
}

/// The days of a stay leave out that of its discharge.
fn with_discharge((first, last): Days) -> Days {
    (first, if first < last { last.next() } else { last })
}

/// Whether two claims' days are so close that one can bear on the other.
pub(super) fn is_near(one: &Claim, other: &Claim) -> bool {
    let [one, other] = [one, other].map(|it| period(&billed(it)).map_or(ALWAYS, with_discharge));
    meet(one, other)
}

/// A physician's part of a service has the hospital's code, with the modifier 26.
pub(super) fn is_a_reading(line: &Line) -> bool {
    line.modifiers.iter().any(|it| it == "26")
}

/// A modifier may have been added since, but a left knee is no right one.
fn are_alike(one: &Line, other: &Line) -> bool {
    let has =
        |line: &Line, one: &String| line.modifiers.iter().any(|it| it.eq_ignore_ascii_case(one));
    let is_within = |one: &Line, line: &Line| one.modifiers.iter().all(|it| has(line, it));
    one.procedure == other.procedure && (is_within(one, other) || is_within(other, one))
}

impl Service<'_> {
    /// Its days, and that of the discharge if they may leave that out.
    fn reach(&self) -> Days {
        let end = self.discharge.max(self.statement.map(|it| it.1));
        if end.is_some_and(|it| it <= self.days.1) { self.days } else { with_discharge(self.days) }
    }

    fn is_like(&self, other: &Service) -> bool {
        are_alike(self.line, other.line)
    }

    fn is_among(&self, all: &[Service]) -> bool {
        all.iter().any(|it| it.line == self.line)
    }

    fn may_be(&self, other: &Service) -> bool {
        self.is_like(other) && meet(self.days, other.days)
    }

    /// Its days may have been mended, but periods that only meet have services of their own.
    fn may_be_a_copy_of(&self, other: &Service) -> bool {
        self.is_like(other)
            && coincide(self.days, other.days)
            && (!self.is_a_sum || self.line.billed == other.line.billed)
    }

    /// Whether a claim has gained it between two versions, as a line or as part of a sum under its revenue code.
    /// Something else in that sum may have been credited, so most of the charge will do.
    fn is_added(&self, before: &[Service], after: &[Service]) -> bool {
        let totals = |is_alike: &dyn Fn(&Service) -> bool| {
            let is_undated = after.iter().any(|it| is_alike(it) && !it.is_dated);
            let is_then = |it: &Service| is_undated || coincide(it.reach(), self.reach());
            [before, after].map(|services| {
                let alike = services.iter().filter(|it| is_alike(it) && is_then(it));
                alike.fold((0, 0), |(units, cents), Service { line, .. }| {
                    (units + u64::from(line.units.thousandths()), cents + u64::from(line.billed))
                })
            })
        };
        let has_room =
            |[before, after]: [(u64, u64); 2]| after.1 > before.1 + u64::from(self.line.billed / 2);
        let is_beside =
            |it: &Service| it.revenue_code.is_some() && it.revenue_code == self.revenue_code;
        match totals(&|it| it.is_like(self)) {
            own if self.is_a_sum => has_room(own),
            // The sum may only have taken in another of its own bill's lines.
            [before, after] => {
                after.0 > before.0
                    || (has_room(totals(&|it| it.is_a_sum && is_beside(it)))
                        && has_room(totals(&is_beside)))
            }
        }
    }
}

/// Whether two bills, each for all the care of its period, have a service in common. One may end on the day on
/// which the next begins.
fn bill_one_period(one: &[Service], other: &[Service]) -> bool {
    let Some((a, b)) = period(one).zip(period(other)) else { return false };
    let is_repeated = |it: &Service| match [a, b].contains(&ALWAYS) {
        true => other.iter().any(|other| other.line == it.line),
        false => other.iter().any(|other| other.may_be(it)),
    };
    let statements = one[0].statement.zip(other[0].statement);
    let overlap = |(a, b): (Days, Days)| a.0.max(b.0) < a.1.min(b.1);
    (coincide(a, b) || statements.is_some_and(overlap)) && one.iter().any(is_repeated)
}

fn both_have_rooms(one: &[Service], other: &[Service]) -> bool {
    let is_a_room = |it: &Service| it.room.or(Room::named(&it.line.procedure)).is_some();
    one.iter().any(is_a_room) && other.iter().any(is_a_room)
}

/// Whether the rooms of two bills fit their days apart, and not together. A discharge that one gives ends the other's too.
fn bill_one_night(one: &[Service], other: &[Service]) -> bool {
    let are_crowded = |kind, bills: &[&[Service]]| {
        let all = || bills.iter().copied().flatten();
        let discharge = all().filter_map(|it| it.discharge).max();
        share_a_night(all().filter(|it| it.room == Some(kind) && it.days != ALWAYS).map(|it| {
            let (first, mut last) = it.days;
            if first < last && Some(last) == discharge && it.discharge.is_none() {
                last = last.previous();
            }
            ([first, last].map(String::from), it.line.units.thousandths())
        }))
    };
    [Room::Own, Room::Nursery].into_iter().any(|kind| {
        are_crowded(kind, &[one, other])
            && !are_crowded(kind, &[one])
            && !are_crowded(kind, &[other])
    })
}

/// Whether two late charges have a service in common, so that one may be a changed copy of the other.
fn bill_one_charge(one: &[Service], other: &[Service]) -> bool {
    one.iter().any(|a| other.iter().any(|b| a.may_be_a_copy_of(b)))
}

/// An entry, as the next version of its claim.
pub(crate) struct Change<'a> {
    /// Oldest first. The last is the entry.
    versions: Vec<&'a Claim>,
    /// Of those that are 837s.
    senders: Vec<Sender>,
    own: Vec<Service<'a>>,
    /// What the version before it has billed, and as much of that as has not been denied.
    before: Vec<Service<'a>>,
    stood: Vec<Service<'a>>,
}

impl<'a> Change<'a> {
    /// The `earlier` versions are oldest first, and the last of them has been `ruled` on so.
    pub fn new(entry: &'a Claim, earlier: &[&'a Claim], ruled: &[LineRuling]) -> Change<'a> {
        let versions = [earlier, &[entry]].concat();
        Change {
            senders: Sender::of_each(versions.iter().copied()),
            own: services(&versions, &[]),
            before: services(earlier, &[]),
            stood: services(earlier, ruled),
            versions,
        }
    }

    fn entry(&self) -> &Claim {
        self.versions[self.versions.len() - 1]
    }

    /// A clash that stands already does not stop a correction.
    fn newly(&self, clash: fn(&[Service], &[Service]) -> bool, other: &[Service]) -> bool {
        clash(&self.own, other) && !clash(&self.stood, other)
    }

    /// Whether a `late` charge's service is one that it adds to a bill, which then restates the whole account.
    fn takes_in(&self, service: &Service, late: &Claim, bills: &[&Story]) -> bool {
        let earlier = &self.versions[..self.versions.len() - 1];
        // What a denied version had before the late charge was made is its own, unless that is the very line.
        let older = earlier.iter().rfind(|it| Mark::is_made_before(it, late)).map(|it| billed(it));
        let is_new = |had: Vec<_>| service.is_among(&had) || service.is_added(&had, &self.own);
        (!earlier.is_empty() && service.is_added(&self.before, &self.own))
            || (service.is_added(&self.stood, &self.own)
                && older.is_none_or(is_new)
                && has_taken_in((self.versions[0], &self.own), service, late, bills))
    }

    /// Whether it bills what another `part` of its account does, which has these `bills` and `late` charges.
    fn repeats(&self, part: &Story, bills: &[&Story], late: &[&Story]) -> bool {
        let its = standing(part);
        self.newly(bill_one_night, &its)
            || match [self.versions[0], part.first()].map(Claim::is_late_charge) {
                [false, false] => self.newly(bill_one_period, &its),
                [true, true] => self.newly(bill_one_charge, &its),
                [false, true] => its.iter().any(|it| self.takes_in(it, part.first(), bills)),
                [true, false] => {
                    self.restates(&its) || self.is_taken_in_by(part, &its, bills, late)
                }
            }
    }

    /// Whether a late charge's correction adds a line of this `bill`, or most of its services.
    fn restates(&self, bill: &[Service]) -> bool {
        let added = Vec::from_iter(bill.iter().filter(|it| it.is_added(&self.before, &self.own)));
        self.versions.len() > 1
            && (2 * added.len() > bill.len()
                || added.iter().any(|it| it.is_among(&self.own) && !it.is_among(&self.before)))
    }

    /// Whether a `bill`, which has these services `now`, has overtaken this late charge, or has taken in an earlier
    /// version or copy of it.
    fn is_taken_in_by(
        &self,
        bill: &Story,
        now: &[Service],
        bills: &[&Story],
        late: &[&Story],
    ) -> bool {
        let mut all = self.versions.iter().copied().chain(late.iter().flat_map(|it| it.claims()));
        all.any(|late| {
            let (charged, is_own) = (billed(late), self.versions.contains(&late));
            let is_newer = Mark::is_made_before(&bill.latest().claim.record, late);
            self.own.iter().any(|it| {
                // One that was rejected seems newer when it is made again.
                (!is_newer || it.is_among(now))
                    && charged
                        .iter()
                        .any(|then| then.may_be(it) && (is_own || then.may_be_a_copy_of(it)))
                    && it.is_added(&self.stood, &self.own)
                    && has_taken_in((bill.first(), now), it, late, bills)
            })
        })
    }
}

/// Whether a bill, from its `first` version to what it has `now`, has taken in this `service` of a `late` charge.
///
/// One that is no older than the late charge, and takes the place of withdrawn `bills` of its days, goes on from those.
/// A late charge comes after its bill, so one that is surely newer takes the place of a bill that was never saved.
fn has_taken_in(
    (first, now): (&Claim, &[Service]),
    service: &Service,
    late: &Claim,
    bills: &[&Story],
) -> bool {
    let has_its_days = |bill: &[Service]| {
        let days = bill.iter().map(Service::reach).reduce(span);
        days.is_some_and(|days| days.0 <= service.days.0 && service.days.1 <= days.1)
    };
    let others = || bills.iter().filter(|it| it.first() != first);
    let is_then = |bill: &[Service]| period(bill).zip(period(now)).is_some_and(|(a, b)| meet(a, b));
    let is_billed_anew = !Mark::is_made_before(first, late)
        && has_its_days(now)
        && (Mark::is_made_before(late, first) || others().any(|it| is_then(&billed(it.first()))))
        && !others().any(|it| has_its_days(&standing(it)));
    match is_billed_anew {
        true => service.is_added(&Vec::from_iter(others().flat_map(|it| billed(it.first()))), now),
        false => service.is_added(&billed(first), now),
    }
}

impl Account {
    /// Takes out the late charges that a replacement restates, line for line. They are to be voided with it.
    pub fn take_restated(&mut self, change: &Change) -> Vec<Version> {
        let entry = change.entry();
        let (mut restated, mut counted) = (Vec::new(), change.before.clone());
        let late = Claim::is_late_charge;
        if late(change.versions[0]) || !x12::passes_for_claim(&entry.document) {
            return restated;
        }
        for part in self.parts_beside(&change.senders).filter(|it| late(it.first())) {
            let (its, mut with_it) = (standing(part), counted.clone());
            let is_restated = |it: &_| {
                let it = Service::clone(it);
                let count =
                    |all: &[Service]| all.iter().filter(|other| other.line == it.line).count();
                let is_added =
                    count(&change.own) > count(&with_it) && it.is_added(&with_it, &change.own);
                with_it.push(it);
                is_added
            };
            // It may as well take in a twin that has been withdrawn for that.
            let is_a_twin = |other: &Story| {
                let last = other.latest();
                last.void.is_some() && billed(&last.claim.record).iter().any(|it| it.is_among(&its))
            };
            if !its.is_empty()
                && !self.parts.iter().filter(|it| late(it.first())).any(is_a_twin)
                && !Mark::is_made_before(entry, &part.latest().claim.record)
                && its.iter().all(is_restated)
            {
                counted = with_it;
                restated.push(part.latest().clone());
            }
        }
        self.parts.retain(|it| !restated.contains(it.latest()));
        restated
    }

    /// Refuses a `change` that would have a service paid twice. Its own claim is not in this account.
    pub fn admit(&self, change: &Change) -> Result<(), Error> {
        let Change { versions, senders, .. } = change;
        let parts = || self.parts_beside(senders);
        let (late, bills): (Vec<_>, Vec<_>) = parts().partition(|it| it.first().is_late_charge());
        // Nothing says which kind of bill a typed one is, so beside it only nights count, as beside another sender's.
        let is_typed = versions.iter().all(|it| it.mark.is_none()) && senders.is_empty();
        let has_its_nights = |it: &&Story| {
            let id = &it.latest().id;
            // A child may be under each parent's id.
            (id.coverage() == self.id.coverage()
                || (id.payer == self.id.payer && x12::is_one_dependant(it.first(), versions[0])))
                && it.first().place_in_order() == versions[0].place_in_order()
                && change.newly(bill_one_night, &standing(it))
        };
        // Of a bill that has been erased, only the codes are known.
        for story in self.stays.iter().filter(|it| it.latest().id.coverage() == self.id.coverage())
        {
            let Version { id, claim, .. } = story.latest();
            if claim.record.unopened.is_some() && change.newly(both_have_rooms, &standing(story)) {
                claim.record.require_not_lost()?;
                return Err(Error::Refused(format!(
                    "this account's claim {} may bill the same nights, and its days have been erased, so void that \
                     one first, or use a new CLM01",
                    id.id
                )));
            }
        }
        let repeated = late
            .iter()
            .chain(bills.iter().filter(|_| !is_typed))
            .copied()
            .find(|it| change.repeats(it, &bills, &late));
        let other = repeated.or_else(|| self.parts.iter().chain(&self.stays).find(has_its_nights));
        other.map_or(Ok(()), |it| Err(Error::BilledTwice(it.latest().id.id)))
    }
}
