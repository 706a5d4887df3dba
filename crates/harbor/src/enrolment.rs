//! A patient's plan with one insurer, over time.
//!
//! Each enrolment begins a period, with a deductible of its own. A claim belongs for good to the
//! period in which its first version was submitted, so no later enrolment changes what is owed for it.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::try_join;
use ledgerline_client::Transaction;

use crate::{Coverage, CoverageId, Dated, Deductible, Error, Operation, Record, Source};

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
        transaction.put(id.coverage_key(), coverage.to_value());
        let kept = periods.last().map(|period| period.deductible.clone());
        if let Some(deductible) = if coverage.active { Some(deductible.clone()) } else { kept } {
            periods.iter_mut().for_each(|period| period.deductible.details.clear());
            write(transaction, id, &deductible, &periods);
        }
        Ok(())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Period {
    /// The timestamp of the enrolment that began it, in microseconds.
    since: u64,
    active: bool,
    deductible: Deductible,
}

/// The record of the deductible holds the latest period's, and then any earlier periods. The rest
/// of the latest is in the record of the coverage, whose timestamp is not known until it is saved.
fn write(transaction: &Transaction, id: &CoverageId, latest: &Deductible, earlier: &[Period]) {
    let mut value = latest.to_value().to_vec();
    earlier.iter().for_each(|it| it.serialize(&mut value).expect("memory takes anything"));
    transaction.put(id.deductible_key(), value);
}

fn micros(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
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
        let (mut rest, mut periods) = (&terms[..], Vec::new());
        let deductible = Deductible::deserialize(&mut rest).map_err(malformed)?;
        while !rest.is_empty() {
            periods.push(Period::deserialize(&mut rest).map_err(malformed)?);
        }
        periods.push(Period { since: micros(at), active, deductible });
        Ok(Some(Plan { id: id.clone(), periods }))
    }

    pub fn save(&self, transaction: &Transaction) {
        let (latest, earlier) = self.periods.split_last().expect("a plan has a period");
        write(transaction, &self.id, &latest.deductible, earlier);
    }

    fn place_of(&self, time: SystemTime) -> Option<usize> {
        self.periods.iter().rposition(|period| period.since <= micros(time))
    }

    /// A claim from before the first enrolment has that one's.
    pub fn deductible_at(&mut self, time: SystemTime) -> &mut Deductible {
        let place = self.place_of(time).unwrap_or(0);
        &mut self.periods[place].deductible
    }

    pub fn had_ended_at(&self, time: SystemTime) -> bool {
        self.place_of(time).is_some_and(|place| !self.periods[place].active)
    }

    /// Whether it had ended before a day such as `2030-01-31`, and was not begun anew on it.
    pub fn had_ended_on(&self, day: &str) -> bool {
        let start = humantime::parse_rfc3339(&format!("{day}T00:00:00Z"));
        start.is_ok_and(|start| self.had_ended_at(start) && self.had_ended_at(start + DAY))
    }
}
