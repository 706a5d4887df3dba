//! Writing a member's next 835s, so that each payment is in exactly one period.
//!
//! A period is saved before its file is written, and is marked afterwards. One that has no mark goes into the next file
//! too, under the same trace numbers. So a crash, or two programs at once, can neither lose a payment nor renumber it.
//! The marks also say which periods were in one file, so that it can be written again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Charter, Client, Level, Options, Present, Transaction};
use ledgerline_x12::Posted;

use super::periods::{Asked, Obstacle, Period, Series, choose};
use super::remitting::{Remitted, remittances, unposted};
use crate::history::refunds::level_since;
use crate::store::listing::contracts;
use crate::store::notes::create_missing;
use crate::store::origin;
use crate::{Directory, Error, snapshot_after};

const SERIES_AT_ONCE: usize = 32;

/// Asks for an 835 for each insurer and payee, of what was paid, denied, refunded or voided in a period. That must be one
/// for which this member has written them before, or else overlap none of those and leave no gap after them.
#[derive(Default)]
pub struct Remit {
    /// By default, the end of the period before.
    pub since: Option<SystemTime>,
    /// By default, now. The end of an earlier file asks for that file again.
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

/// What is to be written of one series: its periods, and those of them that it has yet to save.
struct Part {
    times: Vec<Range<SystemTime>>,
    new: Vec<Period>,
}

impl Remit {
    /// Hands the 835s to `write`, which must have made them durable when it returns.
    pub async fn write<E: From<Error>>(
        &self,
        client: &Client,
        options: Options,
        write: impl FnOnce(&[Remitted]) -> Result<(), E>,
    ) -> Result<Written, E> {
        if self.with.as_deref() == Some(client.name()) {
            return Err(Error::Period("must be with another member than you".into()).into());
        }
        loop {
            let (mut all, astray) = self.series(client, &options).await?;
            let end = self.end(client.present().await.map_err(Error::from)?)?;
            let parts = self.parts(client, &all, astray, end)?;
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
    ///
    /// 0.4.0 let a member have a series with itself, whose 835s were with everyone. This also gives the end of that.
    async fn series(
        &self,
        client: &Client,
        options: &Options,
    ) -> Result<(Vec<Series>, Option<SystemTime>), Error> {
        client.governing_charter().await?;
        let other =
            |it: crate::ContractId| if it.payer == client.name() { it.provider } else { it.payer };
        let names = self.with.clone().map_or_else(
            || Vec::from_iter(contracts(client).into_iter().map(other)),
            |it| vec![it, client.name().into()],
        );
        let all = [None].into_iter().chain(names.into_iter().map(Some));
        let read = stream::iter(all).map(|with| Series::read(client, options, with));
        let mut all: Vec<_> = read.buffered(SERIES_AT_ONCE).try_collect().await?;
        let own = all.extract_if(.., |it| it.with.as_deref() == Some(client.name()));
        let astray = own.flat_map(|it| it.periods).map(|it| it.times.end).max();
        Ok((all, astray))
    }

    /// One for each series. Once a member has a series of its own, that for all leaves it out.
    fn parts(
        &self,
        client: &Client,
        all: &[Series],
        astray: Option<SystemTime>,
        end: SystemTime,
    ) -> Result<Vec<Part>, Error> {
        let is_asked =
            |it: &&Series| it.with == self.with || (self.with.is_none() && !it.periods.is_empty());
        let asked = || all.iter().filter(is_asked);
        let apart = BTreeSet::from_iter(asked().filter_map(|it| it.with.clone()));
        let is_again =
            asked().flat_map(|it| it.known(&all[0])).any(|it| Some(it.times.end) == self.before);
        let ends_there =
            |it: &&Series| it.periods.iter().any(|it| Some(it.times.end) == self.before);
        if let (None, None, Some(before)) = (&self.with, self.since, self.before)
            && all[0].periods.iter().all(|it| it.times.end < before)
            && let Some(name) = asked().find(ends_there).and_then(|it| it.with.as_ref())
        {
            return Err(Error::Period(format!(
                "ends where one with {name} did. To write that file again, add --with {name}. For the other members' \
                 period, give its --since too"
            )));
        }
        let part = |series: &Series| {
            if !is_asked(&series) {
                return Ok(Part { times: Vec::new(), new: Vec::new() });
            }
            let known = series.known(&all[0]);
            let times = self.times(client, &known, astray, end, is_again).map_err(|why| {
                let with = series.with.as_ref().map(|name| format!("with {name} "));
                Error::Period(with.unwrap_or_default() + &why)
            })?;
            // A member's series takes over its share of an interrupted period for all, so as to mark that share.
            let saved =
                || known.iter().copied().filter(|it| it.marked.is_some()).chain(&series.periods);
            let period = |times: &Range<SystemTime>| Period {
                times: times.clone(),
                except: if series.with.is_none() { apart.clone() } else { BTreeSet::new() },
                is_difference: self.posted.is_some(),
                marked: None,
            };
            let new = times.iter().filter(|times| saved().all(|it| it.times != **times));
            Ok(Part { new: new.map(period).collect(), times })
        };
        all.iter().map(part).collect()
    }

    /// The periods to write of one series, or what is wrong with the one that is asked for.
    fn times(
        &self,
        client: &Client,
        known: &[&Period],
        astray: Option<SystemTime>,
        end: SystemTime,
        is_again: bool,
    ) -> Result<Vec<Range<SystemTime>>, String> {
        let last = known.iter().map(|it| it.times.end).max();
        if self.posted.is_some() {
            let all_time = SystemTime::UNIX_EPOCH..end;
            return match last
                .filter(|last| end < *last && known.iter().all(|it| it.times != all_time))
            {
                Some(last) => {
                    Err(format!("would end before the last one did, at {}", in_utc(last)))
                }
                None => Ok(Vec::from([all_time])),
            };
        }
        let charter = client.charter();
        let loaded = origin::loaded_before(charter);
        let is_older =
            |it: &Charter| it.level() < Level::THIRD && it.member_named(client.name()).is_some();
        let older = charter.chain().any(is_older).then(|| level_since(charter, Level::THIRD));
        if self.since.is_none() && !is_again {
            let is_loaded =
                Some(loaded) > charter.chain().last().map(|first| first.begins().date());
            let latest = known.iter().rfind(|it| it.is_difference);
            if latest.map_or(is_loaded && known.is_empty(), |it| it.marked.is_none()) {
                return Err("could repeat payments from before a lost shard, so give the 835s that have been posted, or else its start".into());
            }
            if (older.is_some() && known.is_empty()) || astray > last {
                return Err("could repeat payments that an earlier release has reported, so give its start this once".into());
            }
        }
        let known_since = older.max(astray).unwrap_or(loaded).max(loaded);
        choose(known, Asked { since: self.since, end, is_again, known_since }).map_err(|obstacle| {
            let span = |it: Range<_>| format!("from {} to {}", in_utc(it.start), in_utc(it.end));
            match obstacle {
                Obstacle::Overlap(it) => format!("partly overlaps an earlier one, {}", span(it)),
                Obstacle::Gap(it) => format!("would leave out the time {}", span(it)),
                Obstacle::Difference => {
                    "had only what differed from the posted 835s, so give those again".into()
                }
            }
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
            series.add(&transaction, &part.new);
        }
        Ok::<_, Error>(is_current)
    };
    match client.transact_with(options.clone(), work).await {
        Err(Error::Ledger(ledgerline_client::Error::AlreadyExists { .. })) => Ok(false),
        saved => Ok(saved?.value),
    }
}

/// Notes, in one transaction, that the periods' file is on disk.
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
