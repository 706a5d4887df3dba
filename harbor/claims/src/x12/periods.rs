//! The periods for which a member has written 835s. A trace number follows from its period, so a payment that was in two
//! periods would be posted twice.
//!
//! They are in the member's own `request` table, in series that only grow: one for the 835s with all other members, and
//! one for each member that has had its own. They hold only times and members' names, so they need no keyring.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::time::SystemTime;

use ledgerline_client::{Client, IDEMPOTENCY_TABLE, Key, Options, Transaction};
use serde::{Deserialize, Serialize};

use crate::{Error, Source};

/// The most periods of one series that are read at once.
const AT_ONCE: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Period {
    pub times: Range<SystemTime>,
    /// The members that it leaves to their own series.
    pub except: BTreeSet<String>,
    /// Whether its 835s had only what differed from those that were posted, and so cannot be written again.
    pub is_difference: bool,
    /// When its file was marked as written. Until then a crash may have lost it. One transaction marks all the periods
    /// of a file, so this also tells which those were.
    #[serde(skip)]
    pub marked: Option<SystemTime>,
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
                let numbers = numbers.clone();
                async move {
                    let keys = |it| [known.key(client, it), known.mark(client, it)];
                    let values = transaction.get_many(numbers.clone().flat_map(keys)).await?;
                    let mut found = Vec::new();
                    for (number, value) in
                        numbers.zip(values.iter().step_by(2).map_while(Option::as_ref))
                    {
                        let period = serde_json::from_slice(value)
                            .map_err(|_| Error::Malformed("period"))?;
                        let mark = transaction.dated(known.mark(client, number)).await?;
                        found.push(Period { marked: mark.map(|it| it.at), ..period });
                    }
                    Ok::<_, Error>(found)
                }
            };
            let found = client.transact_with(options.clone(), work).await?.value;
            series.periods.extend(found);
            if series.periods.len() < numbers.end {
                return Ok(series);
            }
        }
    }

    /// Its own periods, and those for `all` members that have been its member's too.
    pub fn known<'a>(&'a self, all: &'a Series) -> Vec<&'a Period> {
        let own = HashSet::<_>::from_iter(self.periods.iter().map(|it| &it.times));
        let is_shared = |it: &&Period| {
            self.with.as_ref().is_some_and(|name| !it.except.contains(name))
                && !own.contains(&it.times)
        };
        all.periods.iter().filter(is_shared).chain(&self.periods).collect()
    }

    /// Whether no one has added to any of them since they were read.
    pub async fn are_current(all: &[Series], transaction: &Transaction) -> Result<bool, Error> {
        let next = all.iter().map(|it| it.key(transaction.client(), it.periods.len()));
        Ok(transaction.get_many(next).await?.iter().all(Option::is_none))
    }

    pub fn add(&self, transaction: &Transaction, periods: &[Period]) {
        for (period, number) in periods.iter().zip(self.periods.len()..) {
            let value = serde_json::to_vec(period).expect("its times are from 1970 on");
            transaction.create(self.key(transaction.client(), number), value);
        }
    }

    /// The marks that these periods still lack.
    pub fn marks(&self, client: &Client, times: &[Range<SystemTime>]) -> Vec<Key> {
        let is_due = |it: &(usize, &Period)| it.1.marked.is_none() && times.contains(&it.1.times);
        self.periods.iter().enumerate().filter(is_due).map(|it| self.mark(client, it.0)).collect()
    }
}

/// What a file is asked to have.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub since: Option<SystemTime>,
    pub end: SystemTime,
    /// Whether that is the end of an earlier file, which is wanted again.
    pub is_again: bool,
    /// From then on, a payment that is in no known period is in no 835.
    pub known_since: SystemTime,
}

#[derive(Debug, PartialEq)]
pub(super) enum Obstacle {
    Overlap(Range<SystemTime>),
    Gap(Range<SystemTime>),
    Difference,
}

/// The periods of a file, in order. Each is one that is `known`, exactly, or else overlaps none of those.
///
/// A file that is wanted again has what it had. Any other has whatever is in no marked file, from `since` to `end`.
pub(super) fn choose(known: &[&Period], asked: Asked) -> Result<Vec<Range<SystemTime>>, Obstacle> {
    let Asked { since, end, is_again, known_since } = asked;
    let whole = || known.iter().filter(|it| !it.is_difference);
    let ending = whole().find(|it| is_again && it.times.end == end);
    if is_again && since.is_none() && ending.is_none() {
        let is_difference = known.iter().any(|it| it.times.end == end);
        return if is_difference { Err(Obstacle::Difference) } else { Ok(Vec::new()) };
    }
    let marked = ending.and_then(|it| it.marked);
    // A difference has whatever a lost file had.
    let differences = known.iter().filter(|it| it.is_difference && marked.is_none());
    let from = differences.map(|it| it.times.end).max().max(since);
    let filed = whole().filter(|it| it.marked == marked).map(|it| it.times.clone());
    let mut all = Vec::from_iter(filed.filter(|it| from <= Some(it.start) && it.end <= end));

    let last_by = |time| known.iter().map(|it| it.times.end).filter(|it| *it <= time).max();
    let start = since.or(ending.map(|it| it.times.start)).or(last_by(end));
    let mut start = start.unwrap_or(SystemTime::UNIX_EPOCH);
    if since.is_none() && !is_again {
        all.extend(gaps(known, known_since..start));
    }
    while let Some(taken) = all.iter().find(|it| it.start == start) {
        start = taken.end;
    }
    if start < end {
        if !whole().any(|it| it.times == (start..end)) {
            let overlapping =
                known.iter().filter(|it| it.times.start < end && start < it.times.end);
            if let Some(other) = overlapping.min_by_key(|it| it.times.start) {
                return Err(Obstacle::Overlap(other.times.clone()));
            }
            if let Some(last) = last_by(start).filter(|it| known_since.max(*it) < start) {
                return Err(Obstacle::Gap(last..start));
            }
        }
        all.push(start..end);
    }
    all.sort_by_key(|it| it.start);
    Ok(all)
}

/// The stretches `within` a time that come before some `known` period, and are in none.
fn gaps(known: &[&Period], within: Range<SystemTime>) -> Vec<Range<SystemTime>> {
    let mut taken =
        Vec::from_iter(known.iter().map(|it| &it.times).filter(|it| it.start < within.end));
    taken.sort_by_key(|it| it.start);
    let (mut gaps, mut start) = (Vec::new(), within.start);
    for times in taken {
        gaps.extend((start < times.start).then_some(start..times.start));
        start = start.max(times.end);
    }
    gaps
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    fn times((start, end): (u64, u64)) -> Range<SystemTime> {
        at(start)..at(end)
    }

    fn period(times: Range<SystemTime>, marked: Option<u64>) -> Period {
        Period { times, except: BTreeSet::new(), is_difference: false, marked: marked.map(at) }
    }

    fn ask(
        known: &[Period],
        since: Option<u64>,
        end: u64,
        known_since: u64,
    ) -> Result<Vec<Range<SystemTime>>, Obstacle> {
        let is_again = known.iter().any(|it| it.times.end == at(end));
        let asked =
            Asked { since: since.map(at), end: at(end), is_again, known_since: at(known_since) };
        choose(&Vec::from_iter(known), asked)
    }

    #[test]
    fn a_period_is_an_earlier_one_exactly_or_overlaps_none() {
        let known = [((10, 20), Some(21)), ((20, 30), Some(31)), ((40, 50), None)]
            .map(|(it, marked)| period(times(it), marked));
        let overlap = |it| Err(Obstacle::Overlap(times(it)));
        for (since, end, expected) in [
            (None, 60, Ok(&[(30, 40), (40, 50), (50, 60)][..])),
            (Some(40), 60, Ok(&[(40, 50), (50, 60)])),
            (Some(50), 60, Ok(&[(50, 60)])),
            (None, 50, Ok(&[(40, 50)])),
            (None, 20, Ok(&[(10, 20)])),
            (Some(20), 30, Ok(&[(20, 30)])),
            (None, 40, Ok(&[(30, 40)])),
            (Some(0), 10, Ok(&[(0, 10)])),
            (Some(15), 15, Ok(&[])),
            (Some(10), 30, overlap((10, 20))),
            (Some(21), 30, overlap((20, 30))),
            (None, 25, overlap((20, 30))),
            (Some(30), 60, overlap((40, 50))),
            (Some(55), 60, Err(Obstacle::Gap(times((50, 55))))),
        ] {
            let expected = expected.map(|all| Vec::from_iter(all.iter().copied().map(times)));
            assert_eq!(ask(&known, since, end, 10), expected, "{since:?} to {end}");
        }
        // An earlier release may have reported what is left out.
        assert_eq!(ask(&known, Some(55), 60, 55), Ok(vec![times((55, 60))]));
        assert_eq!(ask(&known, None, 60, 55), Ok([(40, 50), (50, 60)].map(times).into()));
    }

    /// Every history of three runs, each with any start and end, and each written or interrupted.
    #[test]
    fn after_any_runs_the_next_file_completes_all_time_and_each_can_be_written_again() {
        let starts = [None, Some(0), Some(1), Some(2), Some(3)];
        let runs = Vec::from_iter(starts.into_iter().flat_map(|since| {
            (since.unwrap_or(0) + 1..=4)
                .flat_map(move |end| [true, false].map(|it| (since, end, it)))
        }));
        let count = runs.len();
        for number in 0..count.pow(3) {
            let history = [1, count, count * count].map(|it| runs[number / it % count]);
            let (mut known, mut files) = (Vec::<Period>::new(), Vec::new());
            for ((since, end, is_written), mark) in
                history.into_iter().chain([(None, 5, true)]).zip(0..)
            {
                let Ok(file) = ask(&known, since, end, 0) else { continue };
                let is_new = file
                    .iter()
                    .all(|it| known.iter().all(|old| old.times != *it || old.marked.is_none()));
                for times in &file {
                    let place =
                        known.iter().position(|it| it.times == *times).unwrap_or_else(|| {
                            known.push(period(times.clone(), None));
                            known.len() - 1
                        });
                    known[place].marked = known[place].marked.or(is_written.then(|| at(mark)));
                }
                files.extend((is_written && is_new).then_some((end, file)));
            }
            for second in (0..5).map(at) {
                let having = files.iter().flat_map(|it| &it.1).filter(|it| it.contains(&second));
                assert_eq!(having.count(), 1, "{history:?}");
            }
            for (end, file) in files {
                assert_eq!(ask(&known, None, end, 0), Ok(file), "{history:?}");
            }
        }
    }
}
