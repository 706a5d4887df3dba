//! `ledgerline export`: records as NDJSON, in the order of their keys, and all of one moment.
//!
//! The output is its own record of progress: a run resumes after the last whole line of a partial
//! file, which takes its final name only when it is complete. A note beside it has the epoch at which it was begun.
//! Records that have changed since they were written are corrected at the end.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use futures::future::try_join_all;
use ledgerline_client::{Epoch, Error, Expiry, Key, RangeRead, Transaction, Value, limits};
use ledgerline_gateway::json::Contents;
use ledgerline_protocol::Hasher;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::member::Member;
use super::pages::{Pages, range_under};
use super::read::outlasted_snapshot;
use crate::output::{
    Replaced, Stdout, ascii_json, count, progress_bar, reader_has_gone, say, say_json, sync_file,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Each fixes a placement group, such as rec/r0/ward-3.
    #[arg(value_name = "PREFIX", required = true)]
    prefixes: Vec<String>,

    /// The file to write. Without one it writes to standard output, and cannot resume.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    key: String,
    value: Contents,
}

/// Lines of records, and how many there are.
struct Lines<W: Write> {
    out: BufWriter<W>,
    count: u64,
}

impl<W: Write> Lines<W> {
    fn new(out: W) -> Self {
        Lines { out: BufWriter::new(out), count: 0 }
    }

    fn write(&mut self, record: &Record) -> io::Result<()> {
        self.count += 1;
        writeln!(self.out, "{}", ascii_json(record))
    }

    fn write_all(&mut self, records: impl IntoIterator<Item = (Key, Value)>) -> io::Result<()> {
        let record =
            |(key, value): (Key, Value)| Record { key: key.to_string(), value: (&value).into() };
        records.into_iter().try_for_each(|it| self.write(&record(it)))
    }

    fn write_page(&mut self, page: RangeRead) -> io::Result<()> {
        self.write_all(page.rows.into_iter().map(|row| (row.key, row.value)))?;
        self.out.flush()
    }
}

pub async fn run(member: &Member, Arguments { prefixes, out }: Arguments) -> anyhow::Result<()> {
    let mut stored = Vec::new();
    for prefix in &prefixes {
        let range = range_under(member.stored(prefix).await?.as_str());
        let located = member.charter().locate_range(&range).map_err(Error::Denied);
        located.map_err(|error| member.explain(error, [range.prefix.as_str()]))?;
        stored.push(range.prefix.to_string());
    }
    stored.sort();
    stored.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
    let Some(path) = out else {
        let mut lines = Lines::new(Stdout);
        let Some(epoch) = begin(member, &stored, &mut lines).await? else { return Ok(()) };
        let mut pages = Pages::new(member, &stored, epoch, None);
        return copy(&mut pages, stored.len(), &mut lines, false).await;
    };
    let records = save(member, &stored, &path).await?;
    if member.json {
        return Ok(say_json(&json!({ "records": records, "one_snapshot": true }))?);
    }
    Ok(say(format!("Exported {}, from one snapshot.", count(records, "record")))?)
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
    let cannot_write = || format!("cannot write {}", path.display());
    let old = Replaced::at(path).with_context(cannot_write)?;
    // Another export to the same file has other drafts, and is never taken for this.
    let job = (member.charter().consortium(), member.client.name(), prefixes);
    let job = Hasher::new("export").with(&job).finish();
    let [partial, note, corrected] = ["partial", "begun", "corrected"]
        .map(|it| path.with_added_extension(format!("{job:?}.{it}")));
    let open = |path: &Path| {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(old.draft_mode());
        let file = options.open(path)?;
        file.try_lock().context("another export is writing it").map(|()| file)
    };
    let file = open(&partial).with_context(cannot_write)?;
    let mut lines = Lines::new(&file);

    let mut pages = resume(member, prefixes, &note, &mut lines).await?;
    if pages.is_none() {
        cut(&file, 0).and_then(|()| file.sync_all()).with_context(cannot_write)?;
        lines.count = 0;
        if let Some(epoch) = begin(member, prefixes, &mut lines).await? {
            let noted = fs::write(&note, format!("{}\n", epoch.0)).and_then(|()| sync_file(&note));
            noted.with_context(cannot_write)?;
            pages = Some(Pages::new(member, prefixes, epoch, None));
        }
    }
    let mut corrections = BTreeMap::new();
    if let Some(mut pages) = pages {
        copy(&mut pages, prefixes.len(), &mut lines, true).await?;
        corrections = pages.corrections().await?;
    }

    let publish = |file: &File, draft: &Path| {
        old.pass_on(file)?;
        file.sync_all().and_then(|()| fs::rename(draft, path)).and_then(|()| sync_file(path))
    };
    let mut records = lines.count;
    if corrections.is_empty() {
        publish(&file, &partial).with_context(cannot_write)?;
    } else {
        let draft = open(&corrected).with_context(cannot_write)?;
        records = correct(&file, corrections, &draft).with_context(cannot_write)?;
        publish(&draft, &corrected).with_context(cannot_write)?;
    }
    [note, partial, corrected].iter().for_each(|draft| _ = fs::remove_file(draft));
    Ok(records)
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

fn cut(mut file: &File, bytes: u64) -> io::Result<()> {
    file.set_len(bytes)?;
    file.seek(SeekFrom::End(0)).map(drop)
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
