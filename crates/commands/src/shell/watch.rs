//! `ledgerline watch`: the change feed.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_client::parse_time;
use ledgerline_client::{Change, Charter, Cursor, Error, Feed, Op, Outage, Start};
use ledgerline_gateway::json::{Changed, date};
use tempfile::NamedTempFile;
use tokio::signal::unix::{SignalKind, signal};

use super::cursor_file::CursorFile;
use super::member::Member;
use crate::output::{abridged, printable, reader_has_gone, say, say_json};
use crate::patience::may_pass;

/// How often a quiet feed's cursor is kept, so that it does not expire.
const HEARTBEAT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// A table, such as claim, or the leading segments of its keys. You see what you may read.
    prefix: String,

    /// Where to begin: now; oldest, which fails if any history has expired; kept, which leaves that
    /// out; a time such as 2027-01-15T08:00:00Z; or an age such as 10m.
    #[arg(long, value_name = "WHEN", default_value = "now", value_parser = parse_start)]
    from: When,

    /// Keep the place in this file, and resume from it if it exists.
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,

    /// Stop once all that was saved before this command has been shown.
    #[arg(long)]
    once: bool,
}

#[derive(Clone)]
enum When {
    At(Start),
    /// By the replicas' clocks, since this machine's may be off.
    Ago(Duration),
}

fn parse_start(text: &str) -> Result<When, &'static str> {
    let time = parse_time(text).or_else(|_| parse_time(&format!("{text}Z")));
    match (text, humantime::parse_duration(text), time) {
        ("now", ..) => Ok(When::At(Start::Now)),
        ("oldest", ..) => Ok(When::At(Start::Oldest)),
        ("kept", ..) => Ok(When::At(Start::Kept)),
        (_, Ok(age), _) => Ok(When::Ago(age)),
        (_, _, Ok(time)) => Ok(When::At(Start::Since(time.into()))),
        _ => Err("it is not now, oldest, kept, a time or an age"),
    }
}

pub async fn run(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { prefix, from, cursor, once } = arguments;
    let prefix = member.stored(&prefix).await?.to_string();
    let (cursor, place) = cursor.map(CursorFile::open).transpose()?.unzip();
    let start = match (place.flatten().map(Start::After), from) {
        (Some(start), _) | (None, When::At(start)) => start,
        (None, When::Ago(age)) => Start::Since(member.now().await? - age),
    };
    let feed = member.client.feed(&prefix, start).await;
    let feed = feed.map_err(|error| member.explain(error, [prefix.as_str()]))?;
    let mut watcher = Watcher { member, feed, cursor };

    // These are heard only between pages, so that stopping never repeats one.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    watcher.keep_place()?;
    let watching =
        async { if once { watcher.catch_up(prefix).await } else { watcher.follow().await } };
    tokio::select! {
        result = watching => return result,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    ensure!(!once, "it was stopped before it had caught up");
    Ok(())
}

struct Watcher<'a> {
    member: &'a Member,
    feed: Feed,
    cursor: Option<CursorFile>,
}

impl Watcher<'_> {
    async fn catch_up(&mut self, prefix: String) -> anyhow::Result<()> {
        let member = self.member;
        member.client.learn_charter(member.timeout).await?;
        let sealed = member.sealed(&member.shards_under(&[prefix])?).await?;
        self.feed.reach(sealed);
        self.feed.stop_after(sealed);
        while !reader_has_gone()
            && let Some(change) = member.patiently(async || self.feed.try_next().await).await?
        {
            self.show(change)?;
        }
        self.keep_place()
    }

    /// An outage loses nothing, so it is only reported.
    async fn follow(&mut self) -> anyhow::Result<()> {
        let member = self.member;
        while !reader_has_gone() {
            let next = member.patiently(async || {
                let next = tokio::time::timeout(HEARTBEAT, self.feed.next()).await;
                if let Ok(Err(stoppage @ Error::Unavailable(Outage::SealsStopped { .. }))) = &next {
                    tracing::warn!("{stoppage}; still watching");
                    return Ok(None);
                }
                next.ok().transpose()
            });
            match next.await {
                Ok(Some(change)) => self.show(change)?,
                Ok(None) => self.keep_place()?,
                Err(error @ Error::Unavailable(_)) if may_pass(&error) => {
                    tracing::warn!("{error}; still trying");
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Shows the rest of its page too, so that they share their syncs. On a full disk, none is shown or passed.
    fn show(&mut self, first: Change) -> anyhow::Result<()> {
        let mut page = vec![(first, self.feed.cursor())];
        while let Some(change) = self.feed.next_at_hand() {
            page.push((change, self.feed.cursor()));
        }
        let (draft, output) = (self.draft(&self.feed.cursor())?, output_file()?);
        let length = output.as_ref().map(File::metadata).transpose()?.map_or(0, |it| it.len());
        let mut shown = None;
        for (change, cursor) in page {
            let printed = self.print(change);
            if let (Err(_), Some(file)) = (&printed, &output) {
                _ = file.set_len(length);
                shown = None;
            }
            if printed.is_err() || reader_has_gone() {
                shown.map_or(Ok(()), |cursor| self.keep(self.draft(&cursor)?))?;
                return Ok(printed?);
            }
            shown = Some(cursor);
        }
        self.keep(draft)
    }

    fn print(&self, change: Change) -> io::Result<()> {
        let charter = self.member.charter();
        if self.member.json {
            say_json(&Changed::new(charter, change))?;
        } else {
            let (time, key) = (date(charter.end_of(change.epoch)), printable(change.key.as_str()));
            let value = change.record.map(|(_, value)| format!("  {}", abridged(&value)));
            let op = change.op.map(|op| format!("  ({})", describe(op, charter)));
            say(format!("{time}  {key}{}{}", value.unwrap_or_default(), op.unwrap_or_default()))?;
        }
        Ok(())
    }

    /// Once the reader has gone, the feed is past changes that no one was shown.
    fn keep_place(&mut self) -> anyhow::Result<()> {
        if reader_has_gone() { Ok(()) } else { self.keep(self.draft(&self.feed.cursor())?) }
    }

    fn draft(&self, cursor: &Cursor) -> anyhow::Result<Option<NamedTempFile>> {
        self.cursor.as_ref().map(|file| file.draft(cursor)).transpose()
    }

    /// The place is kept last, so it is never beyond what was printed.
    fn keep(&mut self, draft: Option<NamedTempFile>) -> anyhow::Result<()> {
        let Some((file, draft)) = self.cursor.as_mut().zip(draft) else { return Ok(()) };
        output_file()?.iter().try_for_each(File::sync_data).context("cannot sync the output")?;
        file.keep(draft)
    }
}

fn describe(op: Op, charter: &Charter) -> String {
    match op.authorship() {
        Some(by) => {
            format!("{} by {} in {}", op.word(), charter.member(by.author).name, by.stamp.id)
        }
        None => op.word().into(),
    }
}

/// Standard output, if that is a file.
fn output_file() -> io::Result<Option<File>> {
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    Ok(output.metadata()?.is_file().then_some(output))
}
