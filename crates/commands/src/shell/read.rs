//! `ledgerline get` and `ledgerline scan`.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use ledgerline_client::secrecy::Secret;
use ledgerline_client::{
    Entry, Epoch, Error, Expiry, Key, KeyRange, RangeRead, Snapshot, Transaction,
};
use ledgerline_gateway::json::Item;

use super::keys::failed;
use super::member::Member;
use super::pages::{Pages, range_under};
use crate::failure::{Exit, Failure};
use crate::keyring::parse_secret;
use crate::output::{Stdout, abridged, printable, reader_has_gone, say, say_json, say_table};

#[derive(clap::Args)]
pub struct GetArguments {
    /// Such as rec/r0/ward-3/bed-1.
    #[arg(value_name = "KEY", required = true)]
    keys: Vec<String>,

    /// Write one record's exact bytes, to a file or a pipe.
    #[arg(long, conflicts_with = "json")]
    raw: bool,

    /// Show only the body of one of Harbor's records, decrypted: as a party, or by the secret that a party has disclosed.
    #[arg(long, value_name = "SECRET", require_equals = true, value_parser = parse_secret)]
    open: Option<Option<Secret>>,

    #[command(flatten)]
    moment: Moment,
}

#[derive(clap::Args)]
pub struct ScanArguments {
    /// Whole segments that fix the placement group, such as rec/r0/ward-3.
    prefix: String,

    /// Begin after this key.
    #[arg(long, value_name = "KEY")]
    after: Option<String>,

    /// Stop after this many records.
    #[arg(long, value_name = "N")]
    limit: Option<usize>,

    #[command(flatten)]
    moment: Moment,
}

#[derive(clap::Args)]
struct Moment {
    /// Read a snapshot, which never conflicts. It takes a few seconds to be sealed.
    #[arg(long)]
    snapshot: bool,

    /// Read the snapshot at this epoch, from about the last minute.
    #[arg(long, value_name = "N", conflicts_with = "snapshot")]
    epoch: Option<u64>,
}

impl Moment {
    /// `None` is the present. Only the shards under `prefixes` need to be up.
    async fn find(&self, member: &Member, prefixes: &[String]) -> anyhow::Result<Option<Snapshot>> {
        let client = &member.client;
        if self.snapshot {
            let epoch = member.sealed(&member.shards_under(prefixes)?).await?;
            return Ok(Some(client.snapshot_at(epoch)));
        }
        let Some(epoch) = self.epoch.map(Epoch) else { return Ok(None) };
        let present = member.charter().epoch_of(member.now().await?);
        if epoch > present {
            let detail = format!("that epoch is in the future: this is epoch {present}");
            return Err(Failure::new(Exit::NotFound, detail).into());
        }
        Ok(Some(client.snapshot_at(epoch)))
    }
}

pub async fn get(member: &Member, arguments: GetArguments) -> anyhow::Result<()> {
    let GetArguments { keys: names, raw, open, moment } = arguments;
    ensure!(!raw || !io::stdout().is_terminal(), "--raw bytes could take over a terminal");
    let keys = try_join_all(names.iter().map(|name| member.stored(name))).await?;
    let read = async {
        let snapshot =
            moment.find(member, &Vec::from_iter(keys.iter().map(Key::to_string))).await?;
        anyhow::Ok(
            member.patiently(async || entries(member, snapshot.as_ref(), &keys).await).await?,
        )
    };
    let mut entries =
        read.await.map_err(|error| member.explain(error, names.iter().map(String::as_str)))?;
    for (key, entry) in keys.iter().zip(&mut entries) {
        if let (Some(secret), Entry::Record { value, .. }) = (&open, entry) {
            let (application, vault) = (member.application, member.client.vault());
            let body = match secret {
                Some(secret) => application
                    .open_with(secret, key, value)
                    .context("that secret does not open it")?,
                None => application.open(vault, key, value).await.map_err(failed)?,
            };
            *value = body.into();
        }
    }
    let found: Vec<(Key, Entry)> = names.into_iter().map(Key::from).zip(entries).collect();

    match &found[..] {
        [(_, Entry::Record { value, .. })] if raw => {
            Stdout.write_all(value).and_then(|()| Stdout.flush())?;
        }
        [(key, entry)] if !member.json && is_missing(member, key, entry) => {}
        _ if raw => bail!("--raw takes the key of one record"),
        [(key, entry)] if !member.json => say(shown(member, key, entry, |it| printable(it)))?,
        _ => say_entries(member, &found)?,
    }
    match found.iter().find(|(key, entry)| is_missing(member, key, entry)) {
        Some((key, _)) => Err(Failure::new(Exit::NotFound, format!("{key} holds nothing")).into()),
        None => Ok(()),
    }
}

async fn entries(
    member: &Member,
    snapshot: Option<&Snapshot>,
    keys: &[Key],
) -> Result<Vec<Entry>, Error> {
    let read = |transaction: Transaction| async move {
        try_join_all(keys.iter().map(|key| transaction.entry(key.clone()))).await
    };
    match (snapshot, keys) {
        (Some(snapshot), _) => try_join_all(keys.iter().map(|key| snapshot.entry(key))).await,
        (None, [key]) => Ok(vec![member.client.entry(key).await?]),
        (None, _) => Ok(member.client.transact(read).await?.value),
    }
}

/// Prints each page as it comes. One page is a transaction, and several come from a snapshot.
pub async fn scan(member: &Member, arguments: ScanArguments) -> anyhow::Result<()> {
    let ScanArguments { prefix, after, limit, moment } = arguments;
    let prefix = member.stored(&prefix).await?.to_string();
    let after = try_join_all(after.iter().map(|key| member.stored(key))).await?.pop();
    let explain = |error: anyhow::Error| member.explain(error, [prefix.as_str()]);
    let range = &KeyRange { after, ..range_under(&prefix) };
    let (prefixes, mut left) = ([range.prefix.to_string()], limit.unwrap_or(usize::MAX));
    let epoch = match moment.find(member, &prefixes).await.map_err(explain)? {
        Some(snapshot) => snapshot.epoch(),
        None if left == 0 => return Ok(()),
        None => {
            let read =
                move |it: Transaction| async move { it.read_range(range.clone(), left).await };
            let first = member.patiently(async || member.client.transact(read).await).await;
            let first = first.map_err(|error| explain(error.into()))?.value;
            if !first.is_short_of(left) {
                return Ok(say_page(member, first)?);
            }
            member.sealed(&member.shards_under(&prefixes)?).await?
        }
    };
    let mut pages = Pages::new(member, &prefixes, epoch, range.after.clone());
    while left > 0
        && !reader_has_gone()
        && let Some(page) = pages.next(left).await?
    {
        if moment.epoch.is_some() && pages.epoch() != epoch {
            return Err(Error::Expired(Expiry::Snapshot).into());
        }
        if pages.stale().last() > range.after.as_ref() {
            return Err(outlasted_snapshot().into());
        }
        left = left.saturating_sub(page.rows.len());
        say_page(member, page)?;
    }
    Ok(())
}

/// What has been printed cannot be taken back.
pub fn outlasted_snapshot() -> Failure {
    let detail = "it has outlasted its snapshot, and records that it has passed have changed since";
    Failure::new(Exit::Conflict, detail)
        .advise("`export --out FILE` takes as long as it needs, and is still of one moment.")
}

fn say_page(member: &Member, page: RangeRead) -> io::Result<()> {
    let rows = page.rows.into_iter();
    let rows = rows.map(|row| (row.key, Entry::Record { stamp: row.stamp, value: row.value }));
    say_entries(member, &rows.collect::<Vec<_>>())
}

pub fn say_entries(member: &Member, entries: &[(Key, Entry)]) -> io::Result<()> {
    if member.json {
        let mut items = entries.iter().map(|(key, entry)| Item::new(&member.client, key, entry));
        return items.try_for_each(|item| say_json(&item));
    }
    let row = |(key, entry): &(Key, Entry)| {
        [printable(key.as_str()), shown(member, key, entry, abridged)]
    };
    say_table(&entries.iter().map(row).collect::<Vec<_>>())
}

fn shown(member: &Member, key: &Key, entry: &Entry, show: impl Fn(&[u8]) -> String) -> String {
    match entry {
        Entry::Record { value, .. } => show(value),
        Entry::Counter { total, .. } => total.to_string(),
        Entry::Absent if is_missing(member, key, entry) => "(nothing)".into(),
        Entry::Absent => "0".into(),
    }
}

/// A counter that nothing was added to is 0.
fn is_missing(member: &Member, key: &Key, entry: &Entry) -> bool {
    *entry == Entry::Absent && !member.charter().locate(key).is_ok_and(|at| at.kind().is_counter())
}
