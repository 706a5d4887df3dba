//! Writing a member's next 835s, so that each payment is in exactly one period.
//!
//! A period is saved before its file is written, and is marked afterwards. One that has no mark goes into the next file
//! too, under the same trace numbers. So a crash, or two programs at once, can neither lose a payment nor renumber it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Charter, Client, Level, Options, Present, Transaction};
use ledgerline_x12::Posted;

use super::periods::{Period, Series, choose};
use super::remitting::{Remitted, remittances, unposted};
use crate::store::listing::contracts;
use crate::store::notes::create_missing;
use crate::store::origin;
use crate::{Directory, Error, snapshot_after};

const SERIES_AT_ONCE: usize = 32;

/// Asks for an 835 for each insurer and payee, of what was paid, denied, refunded or voided in a period. That must be one
/// for which this member has written them before, or else overlap none of those.
#[derive(Default)]
pub struct Remit {
    /// By default, the end of the period before.
    pub since: Option<SystemTime>,
    /// By default, now.
    pub before: Option<SystemTime>,
    /// Only the claims to which this member is a party as well.
    pub with: Option<String>,
    /// An 837's NPI and payer id are repeated only if this lists them for its claim's parties.
    pub directory: Directory,
    /// With these, it is of all time, but only of what differs from them.
    pub posted: Option<Vec<Posted>>,
}

/// The 835s that have been written, and the end of their period.
pub struct Written {
    pub remittances: Vec<Remitted>,
    pub end: SystemTime,
}

/// What is to be written of one series: its periods, of which one may be new.
struct Part {
    times: Vec<Range<SystemTime>>,
    new: Option<Period>,
}

impl Remit {
    /// Hands the 835s to `write`, which must have made them durable when it returns.
    pub async fn write<E: From<Error>>(
        &self,
        client: &Client,
        options: Options,
        write: impl FnOnce(&[Remitted]) -> Result<(), E>,
    ) -> Result<Written, E> {
        loop {
            let mut all = self.series(client, &options).await?;
            let end = self.end(client.present().await.map_err(Error::from)?)?;
            let parts = self.parts(client, &all, end)?;
            let remittances = self.make(client, &all, &parts, end).await?;
            if !save(client, &options, &all, &parts).await? {
                continue;
            }
            write(&remittances)?;
            all.iter_mut().zip(&parts).for_each(|(it, part)| it.periods.extend(part.new.clone()));
            mark(client, &options, &all, &parts).await?;
            return Ok(Written { remittances, end });
        }
    }

    fn end(&self, present: Present) -> Result<SystemTime, Error> {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(present.time().0 / 1_000_000 + 1);
        let end = self.before.unwrap_or(now);
        if self.since.unwrap_or(end).max(end) > now {
            return Err(Error::Period(format!("is not over: it is now {}", in_utc(now))));
        }
        if self.since > Some(end) {
            Err(Error::Period("ends before it begins".into()))
        } else {
            Ok(end)
        }
    }

    /// That for all members, and then that of each one that is asked for.
    async fn series(&self, client: &Client, options: &Options) -> Result<Vec<Series>, Error> {
        client.governing_charter().await?;
        let other =
            |it: crate::ContractId| if it.payer == client.name() { it.provider } else { it.payer };
        let names = self.with.clone().map_or_else(
            || Vec::from_iter(contracts(client).into_iter().map(other)),
            |it| vec![it],
        );
        let all = [None].into_iter().chain(names.into_iter().map(Some));
        stream::iter(all)
            .map(|with| Series::read(client, options, with))
            .buffered(SERIES_AT_ONCE)
            .try_collect()
            .await
    }

    /// One for each series. Once a member has a series of its own, that for all leaves it out.
    fn parts(&self, client: &Client, all: &[Series], end: SystemTime) -> Result<Vec<Part>, Error> {
        let is_written =
            |it: &Series| it.with == self.with || (self.with.is_none() && !it.periods.is_empty());
        let apart = BTreeSet::from_iter(
            all.iter().filter(|it| is_written(it)).filter_map(|it| it.with.clone()),
        );
        let part = |series: &Series| {
            if !is_written(series) {
                return Ok(Part { times: Vec::new(), new: None });
            }
            let has_it =
                |it: &&Period| series.with.as_ref().is_some_and(|name| !it.except.contains(name));
            let known = Vec::from_iter(all[0].periods.iter().filter(has_it).chain(&series.periods));
            let (times, is_difference) =
                (self.times(client, series, &known, end)?, self.posted.is_some());
            let new = times.last().filter(|times| known.iter().all(|it| it.times != **times));
            let except = if series.with.is_none() { apart.clone() } else { BTreeSet::new() };
            let new = new.map(|it| Period {
                times: it.clone(),
                except,
                is_difference,
                is_written: false,
            });
            Ok(Part { times, new })
        };
        all.iter().map(part).collect()
    }

    fn times(
        &self,
        client: &Client,
        series: &Series,
        known: &[&Period],
        end: SystemTime,
    ) -> Result<Vec<Range<SystemTime>>, Error> {
        if self.posted.is_some() {
            return Ok(Vec::from([SystemTime::UNIX_EPOCH..end]));
        }
        let founding = client.charter().chain().last().map(|first| first.begins().date());
        let is_loaded = Some(origin::loaded_before(client.charter())) > founding;
        let latest = known.iter().rfind(|it| it.is_difference);
        if self.since.is_none() && latest.map_or(is_loaded && known.is_empty(), |it| !it.is_written)
        {
            let why = "could repeat payments from before a lost shard, so give the 835s that have been posted, or else its start";
            return Err(Error::Period(why.into()));
        }
        let is_older =
            |it: &Charter| it.level() < Level::THIRD && it.member_named(client.name()).is_some();
        if self.since.is_none() && known.is_empty() && client.charter().chain().any(is_older) {
            let why = "could repeat payments that an earlier release has reported, so give its start this once";
            return Err(Error::Period(why.into()));
        }
        choose(known, self.since, end).map_err(|Period { times, .. }| {
            let with = series.with.as_ref().map_or(String::new(), |name| format!(" with {name}"));
            let [start, end] = [times.start, times.end].map(in_utc);
            Error::Period(format!("partly overlaps an earlier one{with}, from {start} to {end}"))
        })
    }

    async fn make(
        &self,
        client: &Client,
        all: &[Series],
        parts: &[Part],
        end: SystemTime,
    ) -> Result<Vec<Remitted>, Error> {
        let (snapshot, directory) = (snapshot_after(client, end).await?, &self.directory);
        if let Some(posted) = &self.posted {
            return unposted(&snapshot, end, self.with.as_deref(), directory, posted.clone()).await;
        }
        let apart = Vec::from_iter(
            all.iter().filter(|it| !it.periods.is_empty()).filter_map(|it| it.with.as_ref()),
        );
        let mut made = Vec::new();
        for (Series { with, .. }, part) in all.iter().zip(parts) {
            for times in &part.times {
                let some =
                    remittances(&snapshot, times.clone(), with.as_deref(), directory).await?;
                let is_apart = |it: &Remitted| {
                    [&it.between.payer, &it.between.provider].iter().any(|it| apart.contains(it))
                };
                made.extend(some.into_iter().filter(|it| with.is_some() || !is_apart(it)));
            }
        }
        made.sort_by_cached_key(|it| it.between.key());
        Ok(made)
    }
}

fn in_utc(time: SystemTime) -> String {
    humantime::format_rfc3339(time).to_string()
}

/// Saves the new periods, and says so, unless another program has saved one since they were chosen.
async fn save(
    client: &Client,
    options: &Options,
    all: &[Series],
    parts: &[Part],
) -> Result<bool, Error> {
    let work = |transaction: Transaction| async move {
        let is_current = Series::are_current(all, &transaction).await?;
        for (series, part) in all.iter().zip(parts).filter(|_| is_current) {
            part.new.iter().for_each(|period| series.add(&transaction, period));
        }
        Ok::<_, Error>(is_current)
    };
    match client.transact_with(options.clone(), work).await {
        Err(Error::Ledger(ledgerline_client::Error::AlreadyExists { .. })) => Ok(false),
        saved => Ok(saved?.value),
    }
}

/// Notes that the periods' file is on disk.
async fn mark(
    client: &Client,
    options: &Options,
    all: &[Series],
    parts: &[Part],
) -> Result<(), Error> {
    let marks = all.iter().zip(parts).flat_map(|(it, part)| it.marks(client, &part.times));
    let marks = Vec::from_iter(marks.map(|key| (key, "".into())));
    if !marks.is_empty() {
        create_missing(client, options.clone(), &marks).await?;
    }
    Ok(())
}
