//! `ledgerline export`: records as NDJSON, all of one moment. [`tables`] exports what spans groups.
//!
//! Groups are exported here, in the order of their keys and at any level.
//! The output is its own record of progress: a run resumes after the last whole line of a partial
//! file, which takes its final name only when it is complete. A note beside it has the epoch at which it was begun.
//! Records that have changed since they were written are corrected at the end.

mod drafts;
mod lines;
mod tables;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use futures::future::try_join_all;
use ledgerline_client::{
    Epoch, Error, Expiry, Key, KeyRange, RangeRead, Transaction, Value, limits,
};
use ledgerline_files::sync_file;
use serde_json::json;

use self::drafts::{Drafts, cut};
use self::lines::{Lines, Record};
use super::member::Member;
use super::pages::{Pages, range_under};
use super::read::outlasted_snapshot;
use crate::output::{Stdout, count, progress_bar, reader_has_gone, say, say_json};

#[derive(clap::Args)]
pub struct Arguments {
    /// A table's name, and then any number of its segments, such as rec or rec/r0/ward-3.
    #[arg(value_name = "TABLE", required = true)]
    prefixes: Vec<String>,

    /// The file to write. Without one it writes to standard output, and cannot resume.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub async fn run(member: &Member, Arguments { prefixes, out }: Arguments) -> anyhow::Result<()> {
    let (mut stored, mut are_groups) = (Vec::new(), true);
    for prefix in &prefixes {
        if prefix.split('/').any(|it| it == "*" || it.starts_with('{') && it.ends_with('}')) {
            eprintln!(
                "Warning: each segment is taken as it is typed. For all of a table, give only its name."
            );
        }
        let range = range_under(member.stored(prefix).await?.as_str());
        let scope = member.charter().scope(range.prefix.as_str()).map_err(Error::Denied);
        scope.map_err(|error| member.explain(error, [range.prefix.as_str()]))?;
        are_groups &= !needs_listing(member, &range);
        stored.push(range.prefix.to_string());
    }
    stored.sort();
    stored.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
    let records = match (out, are_groups) {
        (None, true) => return print(member, &stored).await,
        (None, false) => return tables::print(member, &stored).await,
        (Some(path), true) => save(member, &stored, &path).await?,
        (Some(path), false) => tables::save(member, &stored, &path).await?,
    };
    if member.json {
        return Ok(say_json(&json!({ "records": records, "one_snapshot": true }))?);
    }
    Ok(say(format!("Exported {}, from one snapshot.", count(records, "record")))?)
}

/// A scan reads only records, within one group, and only for a member that may read all that the range could hold.
fn needs_listing(member: &Member, range: &KeyRange) -> bool {
    let charter = member.charter().at(member.client.now());
    let Ok(group) = charter.locate_range(range) else { return true };
    charter.in_good_standing(member.client.member()).is_some_and(|it| {
        let scope = charter.scope(range.prefix.as_str());
        !group.may_read(it) && scope.is_ok_and(|scope| !scope.readable_by(it).is_empty())
    })
}

async fn print(member: &Member, prefixes: &[String]) -> anyhow::Result<()> {
    let mut lines = Lines::new(Stdout);
    let Some(epoch) = begin(member, prefixes, &mut lines).await? else { return Ok(()) };
    let mut pages = Pages::new(member, prefixes, epoch, None);
    copy(&mut pages, prefixes.len(), &mut lines, false).await
}

/// Writes all of a small export, or else waits for the snapshot at which a larger one begins.
async fn begin(
    member: &Member,
    prefixes: &[String],
    lines: &mut Lines<impl Write>,
) -> anyhow::Result<Option<Epoch>> {
    let (bar, shards) = (progress_bar(None), member.shards_under(prefixes)?);
    bar.set_message("waiting for a seal");
    tokio::select! {
        epoch = member.sealed(&shards) => Ok(Some(epoch?)),
        Some(pages) = at_once(member, prefixes) => {
            bar.suspend(|| pages.into_iter().try_for_each(|page| lines.write_page(page)))?;
            Ok(None)
        }
    }
}

/// All of a small export, from a transaction that only reads. That is of one moment too, and waits for no seal.
async fn at_once(member: &Member, prefixes: &[String]) -> Option<Vec<RangeRead>> {
    let read = |transaction: Transaction| async move {
        let page = |prefix: &String| transaction.read_range(range_under(prefix), limits::SCAN_ROWS);
        try_join_all(prefixes.iter().map(page)).await
    };
    if prefixes.len() > limits::PART_SCANS {
        return None;
    }
    let pages = member.client.transact(read).await.ok()?.value;
    pages.iter().all(|page| !page.more).then_some(pages)
}

async fn copy(
    pages: &mut Pages<'_>,
    prefixes: usize,
    lines: &mut Lines<impl Write>,
    can_correct: bool,
) -> anyhow::Result<()> {
    let bar = progress_bar(Some(prefixes as u64).filter(|length| *length > 1));
    while (can_correct || !reader_has_gone())
        && let Some(page) = pages.next(limits::SCAN_ROWS).await?
    {
        if !can_correct && !pages.stale().is_empty() {
            return Err(outlasted_snapshot().into());
        }
        bar.suspend(|| lines.write_page(page))?;
        bar.set_position(pages.prefixes_done() as u64);
        bar.set_message(count(lines.count, "record"));
    }
    Ok(())
}

/// Makes the file at `path`, and says how many records it has.
async fn save(member: &Member, prefixes: &[String], path: &Path) -> anyhow::Result<u64> {
    let drafts = Drafts::of(member, prefixes, path)?;
    let (file, note, cannot_write) =
        (drafts.open(&drafts.partial)?, &drafts.note, || drafts.cannot_write());
    let mut lines = Lines::new(&file);

    let mut pages = resume(member, prefixes, note, &mut lines).await?;
    if pages.is_none() {
        cut(&file, 0).and_then(|()| file.sync_all()).with_context(cannot_write)?;
        lines.count = 0;
        if let Some(epoch) = begin(member, prefixes, &mut lines).await? {
            let noted = fs::write(note, format!("{}\n", epoch.0)).and_then(|()| sync_file(note));
            noted.with_context(cannot_write)?;
            pages = Some(Pages::new(member, prefixes, epoch, None));
        }
    }
    let mut corrections = BTreeMap::new();
    if let Some(mut pages) = pages {
        copy(&mut pages, prefixes.len(), &mut lines, true).await?;
        corrections = pages.corrections().await?;
    }

    if corrections.is_empty() {
        return drafts.publish(&file, &drafts.partial).map(|()| lines.count);
    }
    let draft = drafts.open(&drafts.corrected)?;
    let records = correct(&file, corrections, &draft).with_context(cannot_write)?;
    drafts.publish(&draft, &drafts.corrected).map(|()| records)
}

/// Goes on after the last whole line of a partial file, unless nothing can tell what has changed since it was begun.
async fn resume<'a>(
    member: &'a Member,
    prefixes: &'a [String],
    note: &Path,
    lines: &mut Lines<&File>,
) -> anyhow::Result<Option<Pages<'a>>> {
    let noted = fs::read_to_string(note).ok();
    let Some(begun) = noted.and_then(|it| it.strip_suffix('\n')?.parse().ok()) else {
        return Ok(None);
    };
    let (file, mut line, mut whole, mut last) = (*lines.out.get_ref(), Vec::new(), 0, None);
    let mut reader = BufReader::new(file);
    while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        let Ok(record) = serde_json::from_slice::<Record>(&line) else { break };
        (whole, last) = (whole + line.len() as u64, Some(record.key.into()));
        lines.count += 1;
        line.clear();
    }
    cut(file, whole)?;
    let mut pages = Pages::new(member, prefixes, Epoch(begun), last);
    match pages.move_on().await {
        Err(Error::CursorExpired | Error::Expired(Expiry::Rights)) => Ok(None),
        moved => Ok(moved.map(|()| Some(pages))?),
    }
}

/// Copies the records with the `corrections` laid over them, and says how many that makes.
fn correct(
    mut from: &File,
    mut corrections: BTreeMap<Key, Option<Value>>,
    to: &File,
) -> anyhow::Result<u64> {
    from.rewind().and_then(|()| cut(to, 0))?;
    let (mut lines, kept) =
        (Lines::new(to), |(key, value): (Key, Option<Value>)| Some((key, value?)));
    for line in BufReader::new(from).lines() {
        let record: Record = serde_json::from_str(&line?)?;
        let key = Key::from(record.key.as_str());
        let is_replaced = corrections.contains_key(&key);
        lines.write_all(corrections.extract_if(..=&key, |_, _| true).filter_map(kept))?;
        if !is_replaced {
            lines.write(&record)?;
        }
    }
    lines.write_all(corrections.into_iter().filter_map(kept))?;
    lines.out.flush()?;
    Ok(lines.count)
}
