//! Exporting whole tables, from one seal that the replicas hold meanwhile.
//!
//! The note says how much of the partial file is on the disk, and has the cursors from just after that. A run that
//! resumes cuts off the rest.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use ledgerline_client::{Charter, Entry, Error, TableRow, TableScan, limits};
use ledgerline_gateway::json::Contents;
use serde::{Deserialize, Serialize};

use super::drafts::{Drafts, cut};
use super::lines::Lines;
use crate::failure::Failure;
use crate::output::{Stdout, count, progress_bar, reader_has_gone};
use crate::shell::member::Member;

/// A run that is stopped loses at most this much work.
const NOTE_EVERY: Duration = Duration::from_millis(500);

/// The forms that `import` reads.
#[derive(Serialize)]
#[serde(untagged)]
enum Line<'a> {
    Record {
        key: &'a str,
        value: Contents,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        all_body: bool,
    },
    Counter {
        key: &'a str,
        total: String,
    },
}

impl<'a> Line<'a> {
    fn of(TableRow { key, entry }: &'a TableRow, charter: &Charter) -> Option<Line<'a>> {
        match entry {
            Entry::Record { stamp, value } => {
                let at = charter.locate(key);
                let all_body = at.is_ok_and(|it| it.is_body_only_by_age(value, stamp.ts, charter));
                Some(Line::Record { key: key.as_str(), value: value.into(), all_body })
            }
            Entry::Counter { total, .. } => {
                Some(Line::Counter { key: key.as_str(), total: total.to_string() })
            }
            Entry::Absent => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Note {
    bytes: u64,
    /// One for each prefix.
    cursors: Vec<String>,
}

/// The listings of some prefixes at one seal, one after another.
struct Listings<'a> {
    member: &'a Member,
    scans: Vec<TableScan>,
}

impl<'a> Listings<'a> {
    async fn begin(member: &'a Member, prefixes: &[String]) -> anyhow::Result<Listings<'a>> {
        let prefixes = Vec::from_iter(prefixes.iter().map(String::as_str));
        let require_listed = || {
            let charter = member.client.charter();
            match prefixes.iter().find(|it| charter.names_derived_table(it) == Some(true)) {
                Some(derived) => {
                    Err(Failure::other(format!("{derived} follows from another table"))
                        .advise("Export that table. `list` reads an index."))
                }
                None => Ok(()),
            }
        };
        require_listed()?;
        let bar = progress_bar(None);
        bar.set_message("waiting for a seal");
        let begin = async || {
            let snapshot = member.client.snapshot_of_tables(&prefixes).await?;
            try_join_all(prefixes.iter().map(|prefix| snapshot.table(prefix))).await
        };
        let scans = member.patiently(begin).await;
        // The charter file may have been older than the table.
        require_listed()?;
        Ok(Listings { member, scans: scans.map_err(|it| member.explain(it, prefixes.clone()))? })
    }

    async fn resume(
        member: &'a Member,
        prefixes: &[String],
        cursors: &[String],
    ) -> Result<Listings<'a>, Error> {
        if cursors.len() != prefixes.len() {
            return Err(Error::BadCursor);
        }
        let resume = async |(prefix, cursor): (&String, &String)| {
            member.client.resume_table(prefix, cursor.parse()?).await
        };
        let all = async || try_join_all(prefixes.iter().zip(cursors).map(resume)).await;
        Ok(Listings { member, scans: member.patiently(all).await? })
    }

    async fn next_page(&mut self) -> Result<Option<Vec<TableRow>>, Error> {
        let mut unfinished = self.scans.iter_mut().filter(|it| !it.is_finished());
        let Some(scan) = unfinished.next() else { return Ok(None) };
        join_all(unfinished.map(TableScan::hold_seal)).await;
        self.member.patiently(async || scan.next_page(limits::TABLE_ROWS).await).await
    }

    fn is_finished(&self) -> bool {
        self.scans.iter().all(TableScan::is_finished)
    }

    fn rows(&self) -> u64 {
        self.scans.iter().map(|it| it.progress().rows).sum()
    }

    fn progress(&self) -> String {
        let each = self.scans.iter().map(TableScan::progress);
        let (done, all) = each.fold((0, 0), |(a, b), it| (a + it.shards_done, b + it.shards));
        format!("{}, {done} of {} done", count(self.rows(), "record"), count(all as u64, "shard"))
    }

    /// Writes what is left, for as long as `go_on` says so after each page.
    async fn copy(
        &mut self,
        mut lines: Lines<impl Write>,
        mut go_on: impl FnMut(&Listings) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let bar = progress_bar(None);
        bar.set_message(self.progress());
        while let Some(rows) = self.next_page().await? {
            let mut page = rows.iter().filter_map(|row| Line::of(row, self.member.charter()));
            bar.suspend(|| {
                page.try_for_each(|it| lines.write(&it)).and_then(|()| lines.out.flush())
            })?;
            bar.set_message(self.progress());
            if !go_on(self)? {
                break;
            }
        }
        Ok(())
    }
}

pub async fn print(member: &Member, prefixes: &[String]) -> anyhow::Result<()> {
    let mut listings = Listings::begin(member, prefixes).await?;
    listings.copy(Lines::new(Stdout), |_| Ok(!reader_has_gone())).await
}

/// Makes the file at `path`, and says how many records it has.
pub async fn save(member: &Member, prefixes: &[String], path: &Path) -> anyhow::Result<u64> {
    let drafts = Drafts::of(member, prefixes, path)?;
    let file = drafts.open(&drafts.partial)?;
    let note = fs::read(&drafts.note).ok().and_then(|it| serde_json::from_slice::<Note>(&it).ok());
    let length = file.metadata()?.len();
    if let Some(Note { bytes, cursors }) = note.filter(|note| note.bytes <= length) {
        let resumed = async {
            finish(Listings::resume(member, prefixes, &cursors).await?, &drafts, &file, bytes).await
        };
        match resumed.await {
            Err(error) if is_lost(&error) => eprintln!("Beginning again, since {error}."),
            saved => return saved,
        }
    }
    // No note may outlast the lines that it speaks of.
    _ = fs::remove_file(&drafts.note);
    let saved = async { finish(Listings::begin(member, prefixes).await?, &drafts, &file, 0).await };
    saved.await.inspect_err(|error| {
        if is_lost(error) || !drafts.note.exists() {
            drafts.remove();
        }
    })
}

/// Whether a listing can never go on.
fn is_lost(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Expired(_) | Error::BadCursor))
}

/// Adds the rest of the `listings` to the first `bytes` of the partial `file`, and publishes it.
async fn finish(
    mut listings: Listings<'_>,
    drafts: &Drafts<'_>,
    file: &File,
    bytes: u64,
) -> anyhow::Result<u64> {
    cut(file, bytes).with_context(|| drafts.cannot_write())?;
    let mut noted_at: Option<Instant> = None;
    let note_if_due = |listings: &Listings| {
        // With a note of the end, a much later run would publish these records as its own.
        if !listings.is_finished() && noted_at.is_none_or(|it| it.elapsed() >= NOTE_EVERY) {
            write_note(listings, drafts, file).with_context(|| drafts.cannot_write())?;
            noted_at = Some(Instant::now());
        }
        Ok(true)
    };
    listings.copy(Lines::new(file), note_if_due).await?;
    drafts.publish(file, &drafts.partial)?;
    Ok(listings.rows())
}

fn write_note(listings: &Listings, drafts: &Drafts, file: &File) -> anyhow::Result<()> {
    let cursors = listings.scans.iter().map(|it| it.cursor().to_string()).collect();
    let note = serde_json::to_vec(&Note { bytes: file.metadata()?.len(), cursors })?;
    let mut draft = drafts.open(&drafts.corrected)?;
    let mut write = || -> io::Result<()> {
        drafts.sync(file)?;
        cut(&draft, 0).and_then(|()| draft.write_all(&note))?;
        fs::rename(&drafts.corrected, &drafts.note)
    };
    Ok(write()?)
}
