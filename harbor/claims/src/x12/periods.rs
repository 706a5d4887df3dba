//! The periods for which a member has written 835s. A trace number follows from its period, so a payment that was in two
//! periods would be posted twice.
//!
//! They are in the member's own `request` table, in series that only grow: one for the 835s with all other members, and
//! one for each member that has had its own. They hold only times and members' names, so they need no keyring.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::SystemTime;

use ledgerline_client::{Client, IDEMPOTENCY_TABLE, Key, Options, Transaction};
use serde::{Deserialize, Serialize};

use crate::Error;

/// The most periods of one series that are read at once.
const AT_ONCE: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Period {
    pub times: Range<SystemTime>,
    /// The members that it leaves to their own series.
    pub except: BTreeSet<String>,
    /// Whether its 835s had only what differed from those that were posted, and so cannot be written again.
    pub is_difference: bool,
    /// Until this is noted, a crash may have lost its file.
    #[serde(skip)]
    pub is_written: bool,
}

pub(super) struct Series {
    /// The other member, unless it is for all.
    pub with: Option<String>,
    pub periods: Vec<Period>,
}

impl Series {
    /// A consortium that has been loaded from another begins its own.
    fn key(&self, client: &Client, number: usize) -> Key {
        let (me, consortium) = (client.name(), hex::encode(client.charter().terms().consortium.0));
        let with = self.with.as_ref().map_or(String::new(), |name| format!("-with-{name}"));
        format!("{IDEMPOTENCY_TABLE}/{me}/remit-{consortium}-{number}{with}").into()
    }

    fn mark(&self, client: &Client, number: usize) -> Key {
        self.key(client, number).as_str().replacen("/remit-", "/remitted-", 1).into()
    }

    pub async fn read(
        client: &Client,
        options: &Options,
        with: Option<String>,
    ) -> Result<Series, Error> {
        let mut series = Series { with, periods: Vec::new() };
        loop {
            let (known, from) = (&series, series.periods.len());
            let numbers = from..from + from.clamp(1, AT_ONCE);
            let work = |transaction: Transaction| {
                let all =
                    numbers.clone().flat_map(|it| [known.key(client, it), known.mark(client, it)]);
                async move { transaction.get_many(all).await }
            };
            let values = client.transact_with(options.clone(), work).await?.value;
            for [period, mark] in values.as_chunks().0 {
                let Some(period) = period else { return Ok(series) };
                let period =
                    serde_json::from_slice(period).map_err(|_| Error::Malformed("period"))?;
                series.periods.push(Period { is_written: mark.is_some(), ..period });
            }
        }
    }

    /// Whether no one has added to any of them since they were read.
    pub async fn are_current(all: &[Series], transaction: &Transaction) -> Result<bool, Error> {
        let next = all.iter().map(|it| it.key(transaction.client(), it.periods.len()));
        Ok(transaction.get_many(next).await?.iter().all(Option::is_none))
    }

    pub fn add(&self, transaction: &Transaction, period: &Period) {
        let value = serde_json::to_vec(period).expect("its times are from 1970 on");
        transaction.create(self.key(transaction.client(), self.periods.len()), value);
    }

    /// The marks that these periods still lack.
    pub fn marks(&self, client: &Client, times: &[Range<SystemTime>]) -> Vec<Key> {
        let is_due = |it: &(usize, &Period)| !it.1.is_written && times.contains(&it.1.times);
        self.periods.iter().enumerate().filter(is_due).map(|it| self.mark(client, it.0)).collect()
    }
}

/// The periods to write, beside those that are `known`: any whose file may have been lost, and then the rest up to `end`.
/// Each is one of those exactly, or else is the last and overlaps none. The error is the first that is in the way.
pub(super) fn choose<'a>(
    known: &[&'a Period],
    since: Option<SystemTime>,
    end: SystemTime,
) -> Result<Vec<Range<SystemTime>>, &'a Period> {
    let whole = || known.iter().filter(|it| !it.is_difference);
    // A difference has whatever a lost file had.
    let settled = known.iter().filter(|it| it.is_difference).map(|it| it.times.end).max();
    let is_asked = |it: &Range<SystemTime>| since.max(settled) <= Some(it.start) && it.end <= end;
    let unwritten = whole().filter(|it| !it.is_written).map(|it| it.times.clone());
    let mut all = Vec::from_iter(unwritten.filter(is_asked));
    let ending = whole().find(|it| it.times.end == end).map(|it| it.times.start);
    let last = known.iter().map(|it| it.times.end).filter(|it| *it <= end).max();
    let mut start = since.or(ending).or(last).unwrap_or(SystemTime::UNIX_EPOCH);
    while let Some(lost) = all.iter().find(|it| it.start == start) {
        start = lost.end;
    }
    if start < end {
        let overlapping = known.iter().filter(|it| it.times.start < end && start < it.times.end);
        match overlapping.min_by_key(|it| it.times.start) {
            Some(other) if !whole().any(|it| it.times == (start..end)) => return Err(other),
            _ => all.push(start..end),
        }
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_period_is_an_earlier_one_exactly_or_overlaps_none() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let times = |(start, end)| at(start)..at(end);
        let known =
            [((10, 20), true), ((20, 30), true), ((40, 50), false)].map(|(it, is_written)| {
                Period {
                    times: times(it),
                    except: BTreeSet::new(),
                    is_difference: false,
                    is_written,
                }
            });
        for (since, end, expected) in [
            (None, 60, Ok(&[(40, 50), (50, 60)][..])),
            (Some(40), 60, Ok(&[(40, 50), (50, 60)])),
            (Some(50), 60, Ok(&[(50, 60)])),
            (None, 50, Ok(&[(40, 50)])),
            (None, 20, Ok(&[(10, 20)])),
            (Some(20), 30, Ok(&[(20, 30)])),
            (None, 40, Ok(&[(30, 40)])),
            (Some(0), 10, Ok(&[(0, 10)])),
            (Some(15), 15, Ok(&[])),
            (Some(10), 30, Err((10, 20))),
            (Some(21), 30, Err((20, 30))),
            (None, 25, Err((20, 30))),
            (Some(30), 60, Err((40, 50))),
        ] {
            let chosen =
                choose(&known.each_ref(), since.map(at), at(end)).map_err(|it| it.times.clone());
            let expected = expected.map(|all| Vec::from_iter(all.iter().copied().map(times)));
            assert_eq!(chosen, expected.map_err(times), "{since:?} to {end}");
        }
    }
}
