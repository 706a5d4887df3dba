//! Reading NDJSON a batch at a time, in bounded memory.

use std::io::{BufRead, BufReader, Read};
use std::thread::JoinHandle;

use anyhow::{Context, anyhow, ensure};
use ledgerline_client::{Key, Kind, Revocation, Transaction, is_loaded_mark, limits, loaded_mark};
use ledgerline_gateway::json::{Contents, Write};
use ledgerline_input::{json, without_mark};
use ledgerline_protocol::{Digest, Hasher, IDEMPOTENCY_TABLE};
use serde::Deserialize;
use tokio::sync::mpsc::{Receiver, Sender, channel};

pub fn table_of(key: &str) -> &str {
    key.split('/').next().unwrap_or_default()
}

/// Together they are what the largest batch takes. A piece is larger only by its first line.
const PIECE_BYTES: usize = 128 << 10;
const PIECES_AHEAD: usize = 16;

/// Enough for the largest value, with every byte of it escaped.
const LINE_BYTES: usize = 8 * limits::VALUE_BYTES;

pub struct Line {
    content: Content,
    pub digest: Digest,
    pub bytes: usize,
}

enum Content {
    Record(Record),
    /// An idempotency key from another consortium, and its [`loaded_mark`].
    Request(Record, Key),
    Blank,
    /// Such a mark from an earlier loading. Its key's own line makes it anew.
    OldMark,
    /// Of a key that was frozen where the export was made.
    Revocation(Revocation),
    Total(Counter),
    Writes(Vec<Write>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    key: String,
    value: Contents,
    /// Whether it is older than its table's fields, and would now pass for those.
    #[serde(default)]
    all_body: bool,
}

/// A counter, as a backup's export has it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Total {
    key: String,
    total: String,
}

pub struct Counter {
    key: String,
    /// The account that takes the other side.
    other: Option<String>,
    total: i128,
}

impl Counter {
    /// With its other side, if one of the accounts that it may be set `against` is of its table.
    fn new(Total { key, total }: Total, against: &[String]) -> anyhow::Result<Counter> {
        let total = total.parse().map_err(|_| anyhow!("its total is not an amount"))?;
        let other = against.iter().find(|it| table_of(it) == table_of(&key)).cloned();
        Ok(Counter { key, other, total })
    }

    /// Its key, unless that is also its other side.
    pub fn changed(&self) -> Option<&str> {
        (self.other.as_ref() != Some(&self.key)).then_some(&self.key)
    }

    /// How many of the largest adds must be saved, each by itself, before its line adds the rest.
    pub fn instalments(&self) -> u128 {
        self.total.unsigned_abs().saturating_sub(1) / limits::AMOUNT as u128
    }

    pub fn add_instalment(&self, transaction: &Transaction) {
        self.adds(self.instalment()).for_each(|(key, amount)| transaction.add(key, amount));
    }

    fn instalment(&self) -> i64 {
        limits::AMOUNT * self.total.signum() as i64
    }

    fn rest(&self) -> impl Iterator<Item = (&str, i64)> {
        self.adds((self.total - self.instalments() as i128 * i128::from(self.instalment())) as i64)
    }

    fn adds(&self, amount: i64) -> impl Iterator<Item = (&str, i64)> {
        [(&*self.key, amount)].into_iter().chain(self.other.as_deref().map(|it| (it, -amount)))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    writes: Vec<Write>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Frozen {
    revocation: String,
}

impl Line {
    fn parse(text: &[u8], against: &[String]) -> anyhow::Result<Line> {
        ensure!(text.len() <= LINE_BYTES, "it is longer than {LINE_BYTES} bytes");
        let (bytes, text) = (text.len(), without_mark(text).trim_ascii_end());
        let content = if text.is_empty() { Content::Blank } else { parse(text, against)? };
        Ok(Line { content, digest: Hasher::new("import line").with(text).finish(), bytes })
    }

    /// Each key that it writes, with the amount if it adds one.
    pub fn writes(&self) -> Vec<(&str, Option<i64>)> {
        let amount = |write: &Write| match write {
            Write::Add { amount, .. } => Some(amount.0),
            _ => None,
        };
        match &self.content {
            Content::Record(record) => vec![(&record.key, None)],
            Content::Blank | Content::OldMark | Content::Revocation(_) => Vec::new(),
            Content::Request(record, mark) => vec![(&record.key, None), (mark.as_str(), None)],
            Content::Total(counter) => {
                counter.rest().map(|(key, amount)| (key, Some(amount))).collect()
            }
            Content::Writes(writes) => writes.iter().map(|it| (it.key(), amount(it))).collect(),
        }
    }

    /// Whether it only puts records, none of which can be too large.
    pub fn only_puts(&self) -> bool {
        self.bytes <= limits::VALUE_BYTES
            && match &self.content {
                Content::Record(_) => true,
                Content::Writes(writes) => writes.iter().all(|it| matches!(it, Write::Put { .. })),
                _ => false,
            }
    }

    /// Whether it is a record of the idempotency table, which only a backup's export has.
    pub fn is_request(&self) -> bool {
        match &self.content {
            Content::Record(record) => table_of(&record.key) == IDEMPOTENCY_TABLE,
            other => matches!(other, Content::Request(..) | Content::OldMark),
        }
    }

    /// Its key, if it is a record of an export that must be loaded while its table has no fields.
    pub fn all_body(&self) -> Option<&str> {
        match &self.content {
            Content::Record(Record { key, all_body: true, .. }) => Some(key),
            _ => None,
        }
    }

    pub fn revocation(&self) -> Option<Revocation> {
        if let Content::Revocation(revocation) = self.content { Some(revocation) } else { None }
    }

    /// Whether it leaves `key` deleted.
    pub fn deletes(&self, key: &str) -> bool {
        let Content::Writes(writes) = &self.content else { return false };
        matches!(writes.iter().rfind(|it| it.key() == key), Some(Write::Delete { .. }))
    }

    /// The one that it is the total of.
    pub fn counter(&self) -> Option<&Counter> {
        if let Content::Total(counter) = &self.content { Some(counter) } else { None }
    }

    /// While a consortium `is_loading`, a record replaces none.
    pub fn apply(&self, transaction: &Transaction, is_loading: bool) {
        match &self.content {
            Content::Record(Record { key, value, .. }) => {
                let key = Key::from(key.as_str());
                match transaction.client().charter().locate(&key).map(|at| at.kind()) {
                    Ok(Kind::WriteOnce) => transaction.create(&key, value),
                    _ if is_loading => transaction.create(&key, value),
                    _ => transaction.put(&key, value),
                }
            }
            Content::Blank | Content::OldMark | Content::Revocation(_) => {}
            Content::Request(Record { key, value, .. }, mark) => {
                transaction.create(key.as_str(), value);
                transaction.create(mark, "loaded");
            }
            Content::Total(counter) => {
                counter.rest().for_each(|(key, amount)| transaction.add(key, amount))
            }
            Content::Writes(writes) => writes.iter().for_each(|write| write.apply(transaction)),
        }
    }
}

/// Picks the form by its telling field, so that an error speaks of the form that was meant.
fn parse(text: &[u8], against: &[String]) -> anyhow::Result<Content> {
    let json: serde_json::Value = json::parse(text).map_err(|error| match error.is_data() {
        true => anyhow!("{}", error.to_string().replace(" at line 1 ", ", at ")),
        false => anyhow!("it is not JSON, at column {}", error.column()),
    })?;
    Ok(if json.get("writes").is_some() {
        Content::Writes(Group::deserialize(json)?.writes)
    } else if json.get("op").is_some() {
        Content::Writes(vec![Write::deserialize(json)?])
    } else if json.get("total").is_some() {
        Content::Total(Counter::new(Total::deserialize(json)?, against)?)
    } else if json.get("revocation").is_some() {
        let revocation = Revocation::from_text(&Frozen::deserialize(json)?.revocation);
        Content::Revocation(revocation.context("its revocation has been damaged")?)
    } else {
        let record = Record::deserialize(json)?;
        match loaded_mark(&record.key) {
            Some(mark) => Content::Request(record, mark),
            None if is_loaded_mark(&record.key) => Content::OldMark,
            None => Content::Record(record),
        }
    })
}

/// Some lines, or what is wrong with the one after those before.
type Piece = Result<Vec<Line>, String>;

/// Sends whatever it has before it might have to wait, so that a slow stream's lines are not held back.
fn read_ahead(file: impl Read, against: &[String], pieces: &Sender<Piece>) -> anyhow::Result<()> {
    let (mut reader, mut text) = (BufReader::with_capacity(PIECE_BYTES, file), Vec::new());
    let mut piece = Vec::new();
    loop {
        if !piece.is_empty() && !reader.buffer().contains(&b'\n') {
            pieces.blocking_send(Ok(std::mem::take(&mut piece)))?;
        }
        text.clear();
        if reader.by_ref().take(LINE_BYTES as u64 + 1).read_until(b'\n', &mut text)? == 0 {
            return Ok(());
        }
        match Line::parse(&text, against) {
            Ok(line) => piece.push(line),
            Err(error) => {
                pieces.blocking_send(Ok(piece))?;
                return Err(error);
            }
        }
    }
}

/// A thread reads and parses them, while earlier ones are being saved.
pub struct Lines {
    pieces: Receiver<Piece>,
    reader: Option<JoinHandle<()>>,
    /// Read, and not yet saved.
    ahead: Vec<Line>,
    /// What is wrong with the line after those.
    wrong: Option<String>,
    done: u64,
    blanks_done: u64,
    bytes_done: u64,
}

impl Lines {
    pub fn new(file: impl Read + Send + 'static, against: Vec<String>) -> Lines {
        let (sender, pieces) = channel(PIECES_AHEAD);
        let reader = Some(std::thread::spawn(move || {
            if let Err(error) = read_ahead(file, &against, &sender) {
                let _ = sender.blocking_send(Err(error.to_string()));
            }
        }));
        Lines {
            pieces,
            reader,
            ahead: Vec::new(),
            wrong: None,
            done: 0,
            blanks_done: 0,
            bytes_done: 0,
        }
    }

    pub fn done(&self) -> u64 {
        self.done
    }

    /// How many of those were not blank.
    pub fn saved(&self) -> u64 {
        self.done - self.blanks_done
    }

    pub fn bytes_done(&self) -> u64 {
        self.bytes_done
    }

    /// The next lines: `least` of them if there are so many, and then those that are at hand, until they pass
    /// `bytes`. A wrong line is an error once it is the very next, so that all before it get saved.
    pub async fn peek(&mut self, least: usize, bytes: usize) -> anyhow::Result<&[Line]> {
        let (mut lines, mut taken) = (0, 0);
        while lines < least || taken < bytes {
            if let Some(line) = self.ahead.get(lines) {
                (lines, taken) = (lines + 1, taken + line.bytes);
                continue;
            }
            let piece =
                if lines < least { self.next_piece().await } else { self.pieces.try_recv().ok() };
            match piece {
                Some(Ok(piece)) => self.ahead.extend(piece),
                Some(Err(wrong)) => self.wrong = Some(wrong),
                None => break,
            }
        }
        match &self.wrong {
            Some(wrong) if self.ahead.is_empty() => Err(anyhow!("{wrong}")),
            _ => Ok(&self.ahead[..lines]),
        }
    }

    async fn next_piece(&mut self) -> Option<Piece> {
        let piece = self.pieces.recv().await;
        if let Some(reader) = self.reader.take_if(|_| piece.is_none()) {
            reader.join().expect("a reader that has panicked has not reached the end");
        }
        piece
    }

    /// Passes lines that [`peek`](Self::peek) has shown.
    pub fn advance(&mut self, lines: usize) {
        let blanks = self.ahead[..lines].iter().filter(|it| matches!(it.content, Content::Blank));
        self.blanks_done += blanks.count() as u64;
        self.done += lines as u64;
        self.bytes_done += self.ahead.drain(..lines).map(|line| line.bytes as u64).sum::<u64>();
    }
}
