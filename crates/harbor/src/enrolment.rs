//! A patient's plan with one insurer, over time.
//!
//! Each enrolment begins a period, with a deductible of its own. A claim belongs for good to the
//! period in which its first version was submitted, so no later enrolment changes what is owed for it.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::try_join;
use ledgerline_client::Transaction;

use crate::story::first_version;
use crate::{
    Claim, ClaimId, Coverage, CoverageId, Dated, Deductible, Error, Line, Operation, Record,
    Source, origin,
};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// The insurer starts, renews or ends a patient's plan. Both records go to the same shard.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Enrol {
    pub plan: CoverageId,
    pub coverage: Coverage,
    /// It is not used if the plan ends.
    pub deductible: Deductible,
}

impl Operation for Enrol {
    const NAME: &str = "enrol";

    type Output = ();

    async fn run(&self, transaction: &Transaction) -> Result<(), Error> {
        let Enrol { plan: id, coverage, deductible } = self;
        let mut periods = match Plan::read(transaction, id).await {
            Ok(Some(plan)) => plan.periods,
            // Enrolling anew is how an insurer mends a record that its own software has spoilt.
            Ok(None) | Err(Error::Malformed(_)) => Vec::new(),
            Err(error) => return Err(error),
        };
        let value = coverage.to_value();
        let has_ended = periods.last().is_some_and(|period| !period.active);
        if has_ended && transaction.get(id.coverage_key()).await?.as_ref() == Some(&value) {
            // Its coverage keeps the timestamp of the first ending.
            Plan { id: id.clone(), periods }.save(transaction);
            return Ok(());
        }
        transaction.put(id.coverage_key(), value);
        let kept = periods.last().map(|period| period.deductible.clone());
        if let Some(deductible) = if coverage.active { Some(deductible.clone()) } else { kept } {
            periods.iter_mut().for_each(|period| period.deductible.details.clear());
            let since = micros(transaction.client().now().date());
            periods.push(Period { since, active: coverage.active, deductible });
            Plan { id: id.clone(), periods }.save(transaction);
        }
        Ok(())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Period {
    /// In microseconds.
    since: u64,
    active: bool,
    deductible: Deductible,
}

fn micros(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

/// A claim's first version, with a time that places it rightly among the periods of its `plan`.
pub(crate) async fn first_under(
    transaction: &Transaction,
    id: &ClaimId,
    plan: Option<&Plan>,
) -> Result<Dated<Claim>, Error> {
    let (number, mut first) = first_version(transaction, id).await?;
    if plan.is_some_and(|plan| !matches!(plan.periods[..], [Period { active: true, .. }])) {
        first.at =
            origin::time(transaction, origin::of_claim(&id.numbered(number)), first.at).await?;
    }
    Ok(first)
}

pub(crate) struct Plan {
    id: CoverageId,
    /// Oldest first. There is at least one.
    periods: Vec<Period>,
}

impl Plan {
    /// `None` if the patient has never been enrolled.
    pub async fn read(transaction: &Transaction, id: &CoverageId) -> Result<Option<Plan>, Error> {
        let (coverage, terms) = try_join!(transaction.dated(id.coverage_key()), async {
            Ok(transaction.get(id.deductible_key()).await?)
        })?;
        let Some((Dated { at, record }, terms)) = coverage.zip(terms) else { return Ok(None) };
        let active = Coverage::from_value(&record).ok_or(Error::Malformed(Coverage::NAME))?.active;
        let malformed = |_| Error::Malformed(Deductible::NAME);
        let mut rest = &terms[..];
        let deductible = Deductible::deserialize(&mut rest).map_err(malformed)?;
        let (noted, mut periods): (u64, Vec<Period>) = if rest.is_empty() {
            (0, Vec::new())
        } else {
            borsh::from_slice(rest).map_err(malformed)?
        };
        // A plan ends just after its record's timestamp, so that no claim which found it active is
        // denied. It begins when it was noted to, since a record that is loaded again has a new one.
        let since = if active {
            noted.min(micros(at))
        } else {
            micros(origin::time(transaction, origin::of_ending(&id.coverage_key()), at).await?) + 1
        };
        periods.push(Period { since, active, deductible });
        Ok(Some(Plan { id: id.clone(), periods }))
    }

    /// The record holds the latest deductible. If there are earlier periods, its time and those follow.
    pub fn save(&self, transaction: &Transaction) {
        let (latest, earlier) = self.periods.split_last().expect("a plan has a period");
        let mut value = latest.deductible.to_value().to_vec();
        if !earlier.is_empty() {
            (latest.since, earlier).serialize(&mut value).expect("memory takes anything");
        }
        transaction.put(self.id.deductible_key(), value);
    }

    fn place_of(&self, time: SystemTime) -> Option<usize> {
        self.periods.iter().rposition(|period| period.since <= micros(time))
    }

    /// A claim from before the first enrolment has that one's.
    pub fn deductible_at(&mut self, time: SystemTime) -> &mut Deductible {
        let place = self.place_of(time).unwrap_or(0);
        &mut self.periods[place].deductible
    }

    fn had_ended_at(&self, time: SystemTime) -> bool {
        self.place_of(time).is_some_and(|place| !self.periods[place].active)
    }

    /// For each line of the newest of a claim's versions, whether the plan had ended for it.
    ///
    /// A claim from before the end is still owed, and so is its correction. But a line without a day
    /// may be of any, so no more of its service is owed than was billed before the end. The days that
    /// its document has `shown` count against it too.
    pub fn lapsed(
        &self,
        lineage: &[Dated<Claim>],
        first: &Dated<Claim>,
        shown: &[Option<String>],
    ) -> Vec<bool> {
        let covered = lineage.iter().find(|it| !self.had_ended_at(it.at)).unwrap_or(first);
        let mut units = BTreeMap::<&str, u64>::new();
        for line in &covered.record.lines {
            *units.entry(&line.procedure).or_default() += u64::from(line.units.thousandths());
        }
        let mut is_added = |line: &Line| {
            let Some(left) = units.get_mut(line.procedure.as_str()) else { return true };
            left.checked_sub(line.units.thousandths().into()).map(|rest| *left = rest).is_none()
        };
        let day_in = |date: Option<&String>| start_of(date?);
        let is_out = |day| self.had_ended_on(day) && !was_billed_ahead(day, first);
        let is_lapsed = |(place, line): (usize, &Line)| {
            self.had_ended_at(first.at)
                || day_in(shown.get(place).and_then(Option::as_ref)).is_some_and(is_out)
                || day_in(line.date.as_ref()).map_or_else(|| is_added(line), is_out)
        };
        lineage[0].record.lines.iter().enumerate().map(is_lapsed).collect()
    }

    /// Whether it had ended before a day began, and was not begun anew on it.
    fn had_ended_on(&self, day: SystemTime) -> bool {
        self.had_ended_at(day) && self.had_ended_at(day + DAY)
    }
}

/// Of a day such as `2030-01-31`.
fn start_of(day: &str) -> Option<SystemTime> {
    humantime::parse_rfc3339(&format!("{day}T00:00:00Z")).ok()
}

/// Whether the day had yet to begin when a claim that goes up to it was first submitted.
fn was_billed_ahead(day: SystemTime, first: &Dated<Claim>) -> bool {
    let mut days = first.record.lines.iter().filter_map(|line| start_of(line.date.as_deref()?));
    day > first.at && days.any(|billed| billed >= day)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_between_two_enrolments_is_not_owed_though_it_is_billed_under_the_second() {
        let period = |(day, active)| Period {
            since: micros(start_of(day).unwrap()),
            active,
            deductible: Deductible { remaining: 0, coinsurance_percent: 0, details: Vec::new() },
        };
        let periods = [("2029-01-01", true), ("2030-01-01", false), ("2030-03-01", true)];
        let id = CoverageId { region: "r0".into(), patient: "ada".into(), payer: "m0".into() };
        let plan = Plan { id, periods: periods.map(period).into() };
        let line = |day: &str| Line { date: Some(day.into()), ..Line::new("99213", 100) };
        let lines = ["2029-12-31", "2030-02-10", "2030-03-01"].map(line).into();
        let at = start_of("2030-03-02").unwrap();
        let claims = [Dated { at, record: Claim { lines, ..Claim::default() } }];
        assert_eq!(plan.lapsed(&claims, &claims[0], &[]), [false, true, false]);
    }
}
