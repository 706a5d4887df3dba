//! Writing out a whole shard, to be loaded into a new consortium. `docs/operate/lost-shard.md` is the runbook.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use ledgerline_gateway::json::Contents;
use ledgerline_harbor::{Dated, origin};
use ledgerline_protocol::{Charter, Entry, Epoch, Header, Key, Owned, Part, Report, ShardId};
use ledgerline_replica::{Salvage, SealedCopy};
use ledgerline_storage::RocksStore;
use ledgerline_transport::read_charter;
use serde_json::{Value, json};

use crate::charter::time;
use crate::output::ascii_json;

#[derive(clap::Args)]
pub struct Exporting {
    /// One backup, or a folder of them for its newest.
    backup: PathBuf,
    /// For a backup from before a split: write only the keys that this half has now.
    #[arg(long, value_name = "SHARD", requires = "charter")]
    half: Option<u16>,
    /// With --half: the consortium's newest charter.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    charter: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Salvaging {
    /// The replica's data folder.
    data: PathBuf,
    /// The consortium's charter.
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_CHARTER")]
    charter: PathBuf,
    /// The number of the shard that is lost.
    #[arg(long, value_name = "SHARD")]
    lost: u16,
    /// The epoch that the lost shard's export is as of.
    #[arg(long, value_name = "EPOCH")]
    as_of: u64,
    /// The file in which to list the transactions that must be reconciled by hand.
    #[arg(long, value_name = "FILE")]
    reconcile: PathBuf,
}

pub fn export(Exporting { backup, half, charter }: Exporting) -> anyhow::Result<()> {
    let folder = super::opening::open(&backup)?;
    let copy = folder.contents()?;
    let Report { shard, epoch, .. } = copy.report();
    ensure!(copy.is_at_seal(), "it holds part of the epoch after {epoch}. Export a backup");
    let (half, charter) = (half.map(ShardId), half.and(charter).map(read_charter).transpose()?);
    let mut owned = Owned::ALL;
    if let Some((half, charter)) = half.zip(charter.as_ref()) {
        ensure!(folder.owner()?.consortium == charter.consortium(), "it is of another consortium");
        ensure!(
            charter.last_split(half).is_some() && charter.sealer(half, epoch) == shard,
            "by this charter, shard {} is no half of what shard {} was at epoch {epoch}",
            half.0,
            shard.0
        );
        owned = charter.owned_by(half);
    }
    let mut out = BufWriter::new(io::stdout().lock());
    copy.visit_entries(|key, entry| match owned.has(key.as_str()) {
        true => write_entry(&mut out, &copy, &key, entry),
        false => Ok(()),
    })?;
    out.flush()?;
    let shard = half.unwrap_or(shard);
    eprintln!("Exported shard {} as of epoch {epoch}, to {}.", shard.0, time(copy.as_of()));
    Ok(())
}

pub fn salvage(
    Salvaging { data, charter, lost, as_of, reconcile }: Salvaging,
) -> anyhow::Result<()> {
    let (folder, charter) = (super::opening::open(&data)?, read_charter(charter)?);
    let (lost, as_of) = (ShardId(lost), Epoch(as_of));
    ensure!(folder.owner()?.consortium == charter.consortium(), "it is of another consortium");
    ensure!(charter.shards().any(|shard| shard == lost), "there is no shard {}", lost.0);
    let copy = folder.contents()?;
    let mut salvage = Salvage::new(&copy, &charter, folder.owner()?.replica.shard);
    folder.replay_log(|record| salvage.replay(record))?;

    let mut out = BufWriter::new(io::stdout().lock());
    salvage.visit_entries(|key, entry| write_entry(&mut out, &copy, &key, entry))?;
    out.flush()?;

    let list = File::options().write(true).create(true).truncate(true).mode(0o600).open(&reconcile);
    let mut list = BufWriter::new(list.with_context(|| reconcile.display().to_string())?);
    if copy.oldest() > as_of + 1 {
        let [from, until] = [as_of, copy.oldest() - 1].map(|epoch| time(charter.end_of(epoch)));
        write_line(&mut list, &json!({ "here": "pruned", "from": from, "until": until }))?;
    }
    list_halves(&mut list, &salvage, &charter, (lost, as_of))?;
    Ok(list.flush()?)
}

/// The transactions of which the lost shard and this one may not both have their parts.
fn list_halves(
    list: &mut impl Write,
    salvage: &Salvage<RocksStore>,
    charter: &Charter,
    (lost, as_of): (ShardId, Epoch),
) -> anyhow::Result<()> {
    let mut note = |here, header: &Header, part: Option<&Part>| {
        let author = charter.terms().members.get(usize::from(header.author().0));
        let keys = part.map(|part| Vec::from_iter(part.writes().map(|(key, _)| key.as_str())));
        let line = json!({
            "id": header.id().to_string(),
            "author": author.map(|author| &author.name),
            "time": time(header.ts()),
            "shards": Vec::from_iter(header.shards().map(|shard| shard.0)),
            "here": here,
            "keys": keys,
        });
        write_line(list, &line)
    };
    salvage.visit_commits_after(as_of, |header, part| match header.touches(lost) {
        true => note("saved", header, part),
        false => Ok(()),
    })?;
    salvage.undecided().try_for_each(|(header, part)| note("undecided", header, Some(part)))
}

/// In the form that `ledgerline import` takes. A total is text, since it has 128 bits.
fn write_entry(
    out: &mut impl Write,
    copy: &SealedCopy<RocksStore>,
    key: &Key,
    entry: Entry,
) -> anyhow::Result<()> {
    // Indexes, the books of credit limits and changes of the charter: no one may import those.
    let is_internal =
        key.as_str().split('/').next().is_some_and(|table| table.contains(['.', '@']));
    match entry {
        _ if is_internal || origin::is_key(key) => Ok(()),
        Entry::Absent | Entry::Counter { total: 0, .. } => Ok(()),
        Entry::Record { stamp, value } => {
            write_record(out, key, &value)?;
            let Some(key) = origin::key_of(key, &value) else { return Ok(()) };
            write_record(out, &key, &origin::value(stamp.ts.date(), dated(copy.entry(&key)?)))
        }
        Entry::Counter { total, .. } => {
            write_line(out, &json!({ "key": key.as_str(), "total": total.to_string() }))
        }
    }
}

fn dated(entry: Entry) -> Option<Dated<ledgerline_protocol::Value>> {
    let Entry::Record { stamp, value } = entry else { return None };
    Some(Dated { at: stamp.ts.date(), record: value })
}

fn write_record(
    out: &mut impl Write,
    key: &Key,
    value: &ledgerline_protocol::Value,
) -> anyhow::Result<()> {
    write_line(out, &json!({ "key": key.as_str(), "value": Contents::from(value) }))
}

fn write_line(out: &mut impl Write, line: &Value) -> anyhow::Result<()> {
    Ok(writeln!(out, "{}", ascii_json(line))?)
}
