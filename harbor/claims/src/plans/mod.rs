//! A patient's plan with one insurer, over time, as the insurer's own record has it.
//!
//! Each enrolment is a period, and so is each ending. Of the periods that have a
//! moment, the one that was made last counts.

pub(crate) mod counting;
pub(crate) mod deductible;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::try_join;
use ledgerline_client::{Transaction, Value};

use crate::model::days::{DAY, Micros, Span, micros};
use crate::store::origin;
use crate::{
    Calendar, Cents, Claim, Coverage, CoverageId, Dated, Day, Days, Deductible, Error, Line,
    Record, Source,
};

fn end_of(day: Day) -> Micros {
    micros(day.start() + DAY)
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Period {
    /// When it was made. It starts then, unless it is the first or says otherwise.
    pub since: Micros,
    pub active: bool,
    pub deductible: Deductible,
    #[borsh(skip)]
    pub terms: Terms,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Terms {
    /// Of an enrolment.
    pub days: Days,
    pub place: Option<u8>,
    /// The last day of cover that an ending states, or that a later enrolment has given to one that had none. Such a
    /// one still keeps its later days from the periods before it.
    pub ends_after: Option<Day>,
}

/// Why a plan does not cover a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Uncovered {
    NotBegun,
    Ended,
    /// Only some of its days are covered.
    InPart,
}

/// What a ruling has taken of one period's deductible.
///
/// One with no `provider` is that period's whole deductible, and its `claim` is the first period to have had that. One
/// of `AS_SAVED` is what the periods that share it had left. Only an earlier release wrote such.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Taken {
    provider: String,
    claim: u64,
    period: u32,
    cents: Cents,
}

pub(crate) struct Plan {
    id: CoverageId,
    /// In the order in which they were made.
    pub periods: Vec<Period>,
    taken: Vec<Taken>,
}

impl Plan {
    pub fn new(id: &CoverageId) -> Plan {
        Plan { id: id.clone(), periods: Vec::new(), taken: Vec::new() }
    }

    /// `None` if the patient has never been enrolled. Otherwise it has a period.
    ///
    /// If it has [aliases](CoverageId::aliases), the one whose coverage was written last counts for all.
    pub async fn read(transaction: &Transaction, id: &CoverageId) -> Result<Option<Plan>, Error> {
        let mut found = Vec::new();
        for alias in id.aliases(transaction.vault()) {
            let (coverage, terms) = try_join!(transaction.dated(alias.coverage_key()), async {
                Ok(transaction.get(alias.deductible_key()).await?)
            })?;
            found.extend(coverage.map(|it| (it, terms, alias.coverage_key())));
        }
        let loaded_before = origin::loaded_before(transaction.charter());
        found.sort_by_key(|(coverage, ..)| Reverse(coverage.at.max(loaded_before)));
        // A reload has lost their order.
        if let [(one, terms, _), others @ ..] = &found[..]
            && one.at < loaded_before
        {
            let is_active =
                |it: &Dated<Value>| Coverage::from_value(&it.record).is_some_and(|it| it.active);
            let differs = |(other, its, _): &(_, _, _)| {
                is_active(other) != is_active(one) || is_active(one) && its != terms
            };
            if others.iter().any(differs) {
                return Err(Error::TwoPlans);
            }
        }
        let terms = found.iter().find_map(|(_, terms, _)| terms.clone());
        let Some(((Dated { at, record }, _, key), terms)) = found.into_iter().next().zip(terms)
        else {
            return Ok(None);
        };
        let active = Coverage::from_value(&record).ok_or(Error::Malformed(Coverage::NAME))?.active;
        let mut plan = Plan::decode(id, &terms).ok_or(Error::Malformed(Deductible::NAME))?;
        let latest = plan.periods.last_mut().expect("a plan has a period");
        // A plan ends just after its record's timestamp, so that no claim which found it active is
        // denied. It begins when it was noted to, since a record that is loaded again has a new one.
        latest.active = active;
        latest.since = if active {
            latest.since.min(micros(at))
        } else {
            micros(origin::time(transaction, origin::of_ending(&key), at).await?) + 1
        };
        Ok(Some(plan))
    }

    fn decode(id: &CoverageId, mut bytes: &[u8]) -> Option<Plan> {
        fn part<T: BorshDeserialize + Default>(bytes: &mut &[u8]) -> Option<T> {
            if bytes.is_empty() { Some(T::default()) } else { T::deserialize(bytes).ok() }
        }
        let deductible = Deductible::deserialize(&mut bytes).ok()?;
        let (since, mut periods): (Micros, Vec<Period>) = part(&mut bytes)?;
        let (terms, taken): (Vec<Terms>, Vec<Taken>) = part(&mut bytes)?;
        periods.push(Period { since, active: true, deductible, terms: Terms::default() });
        periods.iter_mut().zip(terms).for_each(|(period, terms)| period.terms = terms);
        let mut plan = Plan { id: id.clone(), periods, taken };
        plan.share_changes();
        bytes.is_empty().then_some(plan)
    }

    /// The record holds the latest deductible. Then come its time and the earlier periods, and then every period's
    /// terms and what has been taken. What is empty at the end is left out.
    fn encode(&self) -> Value {
        let (latest, earlier) = self.periods.split_last().expect("a plan has a period");
        let mut value = latest.deductible.to_value().to_vec();
        let has_more = self.has_terms() || !self.taken.is_empty();
        if has_more || !earlier.is_empty() {
            (latest.since, earlier).serialize(&mut value).expect("memory takes anything");
        }
        if has_more {
            let terms = Vec::from_iter(self.periods.iter().map(|period| period.terms));
            (terms, &self.taken).serialize(&mut value).expect("memory takes anything");
        }
        value.into()
    }

    pub fn save(&self, transaction: &Transaction) {
        let value = self.encode();
        for key in self.id.aliases(transaction.vault()).iter().map(CoverageId::deductible_key) {
            let rulings = self.taken.iter().filter(|it| !it.provider.is_empty());
            rulings.for_each(|it| _ = transaction.mentions(&key, &it.provider));
            transaction.put(key, value.clone());
        }
    }

    pub fn has_terms(&self) -> bool {
        self.periods.iter().any(|period| period.terms != Terms::default())
    }

    /// Whether it is the same at all times.
    pub fn is_timeless(&self) -> bool {
        matches!(self.periods[..], [Period { active: true, .. }]) && !self.has_terms()
    }

    /// When a period starts, and when it is over.
    pub fn bounds(&self, period: usize) -> (Micros, Micros) {
        let Period { since, active, terms, .. } = &self.periods[period];
        if !active {
            return (terms.ends_after.map_or(*since, end_of), Micros::MAX);
        }
        let usual = if period == 0 { 0 } else { *since };
        let start = terms.days.from.map_or(usual, |day| micros(day.start()));
        (start, terms.days.until.map_or(Micros::MAX, end_of))
    }

    /// The days that it covers, each with its place, or 0 if it states none.
    pub fn calendar(&self) -> Calendar {
        let day = |moment| Day::of(SystemTime::UNIX_EPOCH + Duration::from_micros(moment));
        let mut calendar = Calendar::default();
        for (number, Period { active, terms, .. }) in self.periods.iter().enumerate() {
            match self.bounds(number).0 {
                start if *active => calendar.put(Span {
                    first: if start == 0 { Day::FIRST } else { day(start) },
                    last: terms.days.until.unwrap_or(Day::LAST),
                    value: terms.place.unwrap_or(0).into(),
                }),
                start => calendar.clear(day(start.saturating_sub(1)).next(), Day::LAST),
            }
            terms.ends_after.inspect(|last| calendar.clear(last.next(), Day::LAST));
        }
        calendar
    }

    /// The enrolment that is in force at a moment.
    fn at(&self, moment: Micros) -> Option<usize> {
        let has_it = |period: &usize| matches!(self.bounds(*period), (start, end) if (start..end).contains(&moment));
        match (0..self.periods.len()).rfind(has_it) {
            Some(period) => {
                let Period { active, terms, .. } = &self.periods[period];
                (*active && terms.ends_after.is_none_or(|day| moment < end_of(day)))
                    .then_some(period)
            }
            // An insurer's own software has ended it, and kept no period for the time before.
            None => (!self.periods[0].active).then_some(0),
        }
    }

    /// The enrolment of a day. If that changed during the day, the time at which it was `billed` decides.
    fn on(&self, day: Day, billed: SystemTime) -> Option<usize> {
        let (start, end) = (micros(day.start()), end_of(day));
        let changes = (0..self.periods.len()).rev().map(|period| self.bounds(period).0);
        let changes = changes.filter(|moment| (start..end).contains(moment));
        let mut moments =
            [micros(billed).clamp(start, end - 1)].into_iter().chain(changes).chain([start]);
        moments.find_map(|moment| self.at(moment))
    }

    fn why_not_at(&self, moment: Micros) -> Uncovered {
        let has_begun = |period: usize| {
            (self.periods[period].active || period == 0) && self.bounds(period).0 <= moment
        };
        if (0..self.periods.len()).any(has_begun) { Uncovered::Ended } else { Uncovered::NotBegun }
    }

    /// The enrolment of a service's first day, if all its days are covered.
    fn over(&self, (first, last): (Day, Day), billed: SystemTime) -> Result<usize, Uncovered> {
        let edges = if first < last { self.calendar().0 } else { Vec::new() };
        let edges = edges.iter().flat_map(|span| [span.first, span.last.next()]);
        let mut later = edges.filter(|day| (first..=last).contains(day));
        match self.on(first, billed) {
            Some(period) if later.all(|day| self.on(day, billed).is_some()) => Ok(period),
            None if later.all(|day| self.on(day, billed).is_none()) => {
                Err(self.why_not_at(micros(first.start())))
            }
            _ => Err(Uncovered::InPart),
        }
    }

    /// The enrolment of each line of the newest of a claim's versions, whose lines have these `days`.
    ///
    /// A line without a day is of the time when the claim was first `billed`. So that a correction cannot add
    /// such lines after the end, no more of a service is covered than was billed before it.
    pub fn periods_of(
        &self,
        lineage: &[Dated<Claim>],
        days: &[Option<(Day, Day)>],
        billed: SystemTime,
    ) -> Vec<Result<usize, Uncovered>> {
        let (first, later) = lineage.split_last().expect("a claim is in its own lineage");
        let covered = later.iter().find(|it| self.at(micros(it.at)).is_some()).unwrap_or(first);
        let mut units = BTreeMap::<&str, u64>::new();
        for line in &covered.record.lines {
            *units.entry(&line.procedure).or_default() += u64::from(line.units.thousandths());
        }
        let mut is_added = |line: &Line| {
            let Some(left) = units.get_mut(line.procedure.as_str()) else { return true };
            left.checked_sub(line.units.thousandths().into()).map(|rest| *left = rest).is_none()
        };
        let period = |(line, days): (&Line, &Option<(Day, Day)>)| match days {
            Some(days) => self.over(*days, billed),
            None if is_added(line) => Err(Uncovered::Ended),
            None => self.at(micros(billed)).ok_or_else(|| self.why_not_at(micros(billed))),
        };
        lineage[0].record.lines.iter().zip(days).map(period).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(text: &str) -> Day {
        text.parse().unwrap()
    }

    /// Each period was made at noon.
    fn plan(periods: &[(&str, bool)]) -> Plan {
        let period = |(made, active): &(&str, bool)| Period {
            since: micros(day(made).start() + DAY / 2),
            active: *active,
            deductible: Deductible { remaining: 0, coinsurance_percent: 0, details: Vec::new() },
            terms: Terms::default(),
        };
        let id = CoverageId { region: "r0".into(), patient: "ada".into(), payer: "m0".into() };
        Plan { periods: periods.iter().map(period).collect(), ..Plan::new(&id) }
    }

    #[test]
    fn a_day_has_its_own_enrolment_whenever_it_is_billed() {
        let plan = plan(&[("2029-01-01", true), ("2030-01-01", false), ("2030-03-01", true)]);
        let over = |first, last| plan.over((day(first), day(last)), day("2030-06-01").start());
        let on = ["2015-01-01", "2030-01-01", "2030-01-02", "2030-03-01"].map(|it| over(it, it));
        assert_eq!(on, [Ok(0), Ok(0), Err(Uncovered::Ended), Ok(2)]);
        assert_eq!(over("2029-12-30", "2030-01-01"), Ok(0));
        assert_eq!(over("2029-12-30", "2030-03-05"), Err(Uncovered::InPart));
        assert_eq!(over("2030-02-01", "2030-03-01"), Err(Uncovered::InPart));
        assert_eq!(over("2030-02-01", "2030-02-28"), Err(Uncovered::Ended));
    }

    #[test]
    fn on_the_day_of_a_renewal_what_was_billed_before_it_keeps_the_earlier_enrolment() {
        let (plan, today) =
            (plan(&[("2029-01-01", true), ("2030-01-01", true)]), day("2030-01-01"));
        let billed = [DAY / 4, DAY * 3 / 4].map(|after| plan.on(today, today.start() + after));
        assert_eq!(billed, [Some(0), Some(1)]);
    }
}
