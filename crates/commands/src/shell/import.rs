//! `ledgerline import`: saves each line of a file exactly once, however often it is interrupted.
//!
//! Lines are saved in batches, each with a [mark](marks). So the ledger itself says where to resume, and a batch
//! that a dead process left in flight races its own repeat for one write-once key.
//!
//! No line may be saved unless all before it are, so one transaction is in flight at a time. It has as many lines
//! as each shard takes, and as can be saved in good time.
//!
//! While a consortium is being loaded, the loader replaces nothing, so that exports which overlap are found out.

mod batching;
mod lines;
pub mod marks;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, anyhow};
use clap::builder::NonEmptyStringValueParser;
use futures::future::try_join_all;
use ledgerline_client::{Error, Key, Transaction, Value, VaultError, Window, twins};
use ledgerline_protocol::{Digest, Violation};
use serde_json::json;

use self::lines::{Counter, Line, Lines};
use self::marks::{Marks, Source};
use super::member::Member;
use crate::failure::{Exit, Failure};
use crate::loading::is_loading;
use crate::output::{count, progress_bar, say, say_json};
use crate::patience::may_pass;

pub const LINES: &str = r#"A line is a record, a total to add to a counter, a write, or several writes that go together:
  {"key": "rec/r0/ward-3/bed-1", "value": {"text": "free"}}
  {"key": "rec/r0/ward-3/scan", "value": {"base64": "AAEC"}}
  {"key": "acct/m1/a", "total": "120"}
  {"op": "delete", "key": "rec/r0/ward-3/bed-2"}
  {"writes": [{"op": "add", "key": "acct/m0/a", "amount": -5}, {"op": "add", "key": "acct/m1/a", "amount": 5}]}
The ops are put, create, delete and add."#;

const RESUME: &str = "Run the same command again: it resumes, and saves nothing twice.";

const OVERLAP: &str = "Two exports overlap, or one was loaded under another name. A backup from before a split \
                       needs `backup export --half`. If such a one is loaded already, found the consortium again.";

const OWN_REQUESTS: &str = "Under this charter, each member must import the lines under request/MEMBER/ itself. Run \
                            the same command without those, or found the consortium again.";

const TORN: &str =
    "Compare the file with the ledger, and import the lines that are missing under another --name.";

const NEW: &str = "If it was not, add --new. If it was, import only the lines that are missing, under another --name.";

pub const ALL_BODY: &str = "Text that is older than its table's fields would pass for them. Found the new consortium \
                        with no `fields` in that table, and import just the lines that have \"all_body\". Then \
                        add the fields by an amendment that keeps `loading`, and import the whole exports.";

/// The bytes of lines that a batch may always have.
const BATCH_BYTES: u32 = 256 << 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file, or /dev/stdin.
    file: PathBuf,

    /// What the ledger remembers this import by, for good [default: the file's name]
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    name: Option<String>,

    /// The account that takes the other side of each total in its zero-sum table.
    #[arg(long, value_name = "KEY")]
    against: Vec<String>,

    /// Say that this import had not begun when a shard was lost. It is asked for if the ledger cannot tell.
    #[arg(long)]
    new: bool,
}

struct Import<'a> {
    member: &'a Member,
    name: String,
    lines: Lines,
    window: Window,
    /// Halved when a batch is refused, until it fits or is down to the line that is wrong.
    batch_lines: usize,
    saved_earlier: u64,
    /// Whether it is the loader's, under a charter that is open for loading.
    is_loading: bool,
    /// Whether its member has said that it repeats nothing which a lost shard may have left no trace of.
    is_new: bool,
    /// A line that another export had too. The loader may not read a member's records, so only creating it shows that.
    is_there: Option<u64>,
}

pub async fn run(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { file: path, name, against, new } = arguments;
    let mut tables = BTreeSet::new();
    if !against.iter().all(|key| tables.insert(lines::table_of(key))) {
        return Err(Failure::new(Exit::Usage, "--against names two accounts of one table").into());
    }
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let length = Some(file.metadata()?).filter(|it| it.is_file()).map(|it| it.len());
    let Some(name) = name.or_else(|| name_of(&path).filter(|_| length.is_some())) else {
        let failure = Failure::other("a stream has no name to resume it by");
        return Err(failure.advise("Give it one with --name.").into());
    };
    let lines = Lines::new(file, against);
    let window = Window::new(BATCH_BYTES);
    let mut import = Import {
        member,
        name,
        lines,
        window,
        batch_lines: usize::MAX,
        saved_earlier: 0,
        is_loading: false,
        is_new: new,
        is_there: None,
    };
    let marks = import.begin().await?;
    import.require_untorn(&marks).await?;

    let bar = progress_bar(length);
    while import.step(&marks).await? {
        bar.set_position(import.lines.bytes_done());
        bar.set_message(count(import.lines.saved(), "line"));
    }
    drop(bar);

    let (lines, earlier) = (import.lines.saved(), import.saved_earlier);
    let imported = format!("Imported {}.", count(lines - earlier, "line"));
    let told = match earlier {
        _ if member.json => say_json(&json!({ "lines": lines, "saved_earlier": earlier })),
        0 => say(imported),
        _ => say(format!("{imported} An earlier run named \"{}\" saved {earlier}.", import.name)),
    };
    Ok(told.map_err(Failure::while_saving)?)
}

/// A descriptor's name says nothing of the file behind it.
fn name_of(path: &Path) -> Option<String> {
    let is_descriptor = path == Path::new("/dev/stdin") || path.starts_with("/dev/fd");
    Some(path.file_name()?.to_string_lossy().into_owned()).filter(|_| !is_descriptor)
}

impl Import<'_> {
    /// Learns the charter, and finds its marks.
    async fn begin(&mut self) -> anyhow::Result<Marks> {
        let (member, client) = (self.member, &self.member.client);
        let charter = member.patiently(async || client.governing_charter().await).await;
        let charter = charter.map_err(|error| stopped_at(1, error))?;
        self.is_loading = is_loading(charter, client.member());
        let source = match self.lines.peek(1, 0).await {
            Ok([first, ..]) if first.is_request() => {
                Source::ExportedRequests(first.writes().first().map(|(key, _)| *key))
            }
            // A member may have no part in an export, and needs no key to find that out.
            Ok([]) => Source::ExportedRequests(None),
            _ if self.is_loading => Source::ExportedRows,
            _ => Source::File,
        };
        let find = async || match Marks::find(client, &self.name, source).await {
            Err(VaultError::Ledger(error)) => Err(error),
            found => Ok(found),
        };
        Ok(member.patiently(find).await.map_err(|error| stopped_at(1, error))??)
    }

    async fn require_untorn(&self, marks: &Marks) -> anyhow::Result<()> {
        let (client, name) = (&self.member.client, &self.name);
        if marks.are_of_export || !client.charter().was_loaded() {
            return Ok(());
        }
        let read = async || client.get(marks.torn()).await;
        if self.member.patiently(read).await.map_err(|error| stopped_at(1, error))?.is_some() {
            let detail = format!(
                "an import named \"{name}\" ran after a lost shard's backup, and may have lost any of its lines"
            );
            return Err(Failure::other(detail).advise(TORN).into());
        }
        if self.is_new {
            return Ok(());
        }
        let checked = self.member.patiently(async || client.rule_out_doubt(false).await).await;
        Ok(checked.map_err(|error| stopped_at(1, error))?)
    }

    /// Saves or skips one batch, and says whether there may be more.
    async fn step(&mut self, marks: &Marks) -> anyhow::Result<bool> {
        let (member, first) = (self.member, self.lines.done() + 1);
        let key = marks.key(first);
        let lines = match self.lines.peek(1, self.window.size()).await {
            Ok([]) => return Ok(false),
            Ok(lines) => lines,
            Err(error) => return Err(self.wrong_line(error, &key).await),
        };

        for revocation in lines.iter().filter_map(Line::revocation) {
            crate::freeze::carry_over(&member.client, revocation).await?;
        }
        if let Some(counter) = lines[0].counter().filter(|it| it.instalments() > 0) {
            if !self.is_loading {
                let why = anyhow!(
                    "its total is more than the {} that one transaction may add, so give it in parts",
                    ledgerline_client::limits::AMOUNT
                );
                return Err(self.wrong_line(why, &key).await);
            }
            let saved = save_instalments(member, &key, counter, marks.digest(&lines[..1])).await;
            saved.map_err(|error| stopped_at(first, error))?;
        }

        // Each attempt cuts its batch anew, since the one before may have met a newer charter.
        let (size, is_there) = (Cell::new(1), self.is_there == Some(first));
        let work = |transaction| {
            let most = if is_there { 1 } else { self.batch_lines };
            size.set(batching::unrelated(lines, most, &member.client, self.is_loading));
            let batch = &lines[..size.get()];
            let unsaved = if is_there { &[] } else { batch };
            let may_be_repeat = !self.is_new && !marks.are_of_export;
            save(transaction, (&key, marks.value(batch)), unsaved, self.is_loading, may_be_repeat)
        };

        // A batch whose outcome was unknown is safe to repeat, and then finds its own mark.
        let mut unknown = false;
        let attempt = member.patiently(async || {
            let result = member.client.transact(work).await;
            unknown |= matches!(result, Err(Error::Unknown { .. }));
            result
        });
        let (began, saved) = (Instant::now(), attempt.await);
        let (size, batch) = (size.get(), &lines[..size.get()]);
        let bytes = batch.iter().map(|line| line.bytes as u32).sum();
        match saved.map(|saved| saved.value) {
            Ok(None) => {
                self.window.note(bytes, began.elapsed());
                self.lines.advance(size);
            }
            Ok(Some(mark)) => {
                let skipped = self.skip(marks, &mark).await?;
                self.saved_earlier += if unknown { 0 } else { skipped };
            }
            // Whatever a later attempt met, the earlier one may commit.
            Err(error) if unknown => {
                let detail = format!("stopped at line {first}, which may be saved: {error}");
                return Err(Failure::new(Exit::Unknown, detail).advise(RESUME).into());
            }
            Err(error) if may_pass(&error) || matches!(error, Error::MayBeRepeat { .. }) => {
                return Err(stopped_at(first, error).into());
            }
            Err(Error::Denied(_) | Error::BrokenRule { .. } | Error::AlreadyExists { .. })
                if size > 1 =>
            {
                self.batch_lines = size / 2;
                return Ok(true);
            }
            Err(Error::AlreadyExists { key })
                if batch[0].is_request()
                    && !is_there
                    && (self.is_loading || key.as_str().ends_with(marks::TORN)) =>
            {
                self.is_there = Some(first);
            }
            Err(error @ Error::Denied(_)) if batch[0].all_body().is_some() && self.is_loading => {
                return Err(stopped_at(first, error).unadvised().advise(ALL_BODY).into());
            }
            Err(error @ Error::AlreadyExists { .. }) if self.is_loading => {
                return Err(stopped_at(first, error).into());
            }
            Err(error @ Error::Denied(_)) if self.is_loading && batch[0].is_request() => {
                return Err(stopped_at(first, error).unadvised().advise(OWN_REQUESTS).into());
            }
            Err(error) => {
                let error =
                    member.explain(error, batch[0].writes().into_iter().map(|(key, _)| key));
                return Err(self.wrong_line(error, &key).await);
            }
        }
        self.batch_lines = self.batch_lines.saturating_add(self.batch_lines.div_ceil(4));
        Ok(true)
    }

    /// Passes over the lines that a mark says are saved, provided that they are the same lines.
    async fn skip(&mut self, marks: &Marks, mark: &Value) -> anyhow::Result<u64> {
        let first = self.lines.done() + 1;
        let size = Marks::lines_in(mark);
        if !marks.is_of(mark, self.lines.peek(size, 0).await?) {
            return Err(self.other_lines(first).into());
        }
        let before = self.lines.saved();
        self.lines.advance(size);
        Ok(self.lines.saved() - before)
    }

    fn other_lines(&self, first: u64) -> Failure {
        let name = &self.name;
        Failure::other(format!("from line {first}, an import named \"{name}\" saved other lines"))
            .advise("Put back the lines that it saved. If this is another file, give it a --name.")
    }

    /// Blames the next line, unless another was once saved in its place.
    async fn wrong_line(&self, error: anyhow::Error, mark: &Key) -> anyhow::Error {
        let line = self.lines.done() + 1;
        if let Ok(Some(_)) = self.member.client.get(mark).await {
            return self.other_lines(line).into();
        }
        let advice = "The lines before it are saved. Mend it, and run the same command again.";
        Failure::of(&error.context(format!("line {line}"))).advise(advice).into()
    }
}

fn stopped_at(line: u64, error: Error) -> Failure {
    let advice = match &error {
        Error::AlreadyExists { .. } => Some(OVERLAP),
        Error::MayBeRepeat { .. } => {
            let detail =
                "a shard has been lost, and with it any record of whether this was imported";
            return Failure::other(format!("stopped at line {line}: {detail}")).advise(NEW);
        }
        error => may_pass(error).then_some(RESUME),
    };
    let failure =
        Failure::of(&anyhow::Error::new(error).context(format!("stopped at line {line}")));
    if let Some(advice) = advice { failure.unadvised().advise(advice) } else { failure }
}

/// Writes the batch and its mark, or returns the mark that is already there.
async fn save(
    transaction: Transaction,
    (key, mark): (&Key, Vec<u8>),
    batch: &[Line],
    is_loading: bool,
    may_be_repeat: bool,
) -> Result<Option<Value>, Error> {
    let found = transaction.get(key).await?;
    if found.is_none() {
        let keys =
            batch.iter().flat_map(|it| it.writes().into_iter().map(move |(key, _)| (it, key)));
        let (deleted, stored): (Vec<_>, Vec<_>) = keys.partition(|(line, key)| line.deletes(key));
        if may_be_repeat && !deleted.is_empty() {
            transaction.client().rule_out_doubt(true).await?;
        }
        if is_loading {
            let counters =
                batch.iter().filter_map(Line::counter).filter(|it| it.instalments() == 0);
            require_unloaded(&transaction, counters.filter_map(Counter::changed).collect()).await?;
        }
        transaction.create(key, mark);
        let written = Vec::from_iter(stored.into_iter().map(|(_, key)| key.into()));
        for twin in twins(transaction.client().charter(), key, &written, 0) {
            transaction.create(twin, "");
        }
        for line in batch {
            match line.all_body().filter(|_| is_loading) {
                Some(key) if is_loaded_as_body(&transaction, key).await? => {}
                _ => line.apply(&transaction, is_loading),
            }
        }
    }
    Ok(found)
}

/// Once its table has fields, it must have been.
async fn is_loaded_as_body(transaction: &Transaction, key: &str) -> Result<bool, Error> {
    let tables = &transaction.client().charter().terms().tables;
    if tables.iter().all(|it| it.name() != lines::table_of(key) || it.fields.is_empty()) {
        return Ok(false);
    }
    transaction.get(key).await?.map(|_| true).ok_or(Violation::Fields.into())
}

/// Loads all but the rest of a total that is too large for one add. Each instalment has a mark of its own.
async fn save_instalments(
    member: &Member,
    mark: &Key,
    counter: &Counter,
    line: Digest,
) -> Result<(), Error> {
    for number in 0..counter.instalments() {
        let own = &Key::from(format!("{mark}-{line:?}-{number}"));
        let work = |transaction: Transaction| async move {
            if transaction.get_many([mark, own]).await? == [None, None] {
                require_unloaded(
                    &transaction,
                    Vec::from_iter(counter.changed().filter(|_| number == 0)),
                )
                .await?;
                transaction.create(own, "instalment");
                counter.add_instalment(&transaction);
            }
            Ok::<_, Error>(())
        };
        member.patiently(async || member.client.transact(work).await).await?;
    }
    Ok(())
}

async fn require_unloaded(transaction: &Transaction, counters: Vec<&str>) -> Result<(), Error> {
    let totals = try_join_all(counters.iter().map(|key| transaction.counter(*key))).await?;
    let mut seen = BTreeSet::new();
    let loaded =
        counters.into_iter().zip(totals).find(|(key, total)| *total != 0 || !seen.insert(*key));
    loaded.map_or(Ok(()), |(key, _)| Err(Error::AlreadyExists { key: key.into() }))
}
