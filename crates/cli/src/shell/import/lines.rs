//! Reading NDJSON a batch at a time, in bounded memory.

use std::io::{BufRead, Read};

use anyhow::{anyhow, ensure};
use ledgerline_client::{Key, Kind, Transaction, limits};
use ledgerline_gateway::json::{Contents, Whole, Write};
use ledgerline_input::{json, without_mark};
use ledgerline_protocol::{Digest, Hasher};
use serde::Deserialize;

/// A batch ends with the line that takes it past this.
const BATCH_BYTES: usize = 1 << 20;

/// Enough for the largest value, with every byte of it escaped.
const LINE_BYTES: usize = 8 * limits::VALUE_BYTES;

pub struct Line {
    content: Content,
    pub digest: Digest,
    bytes: usize,
}

enum Content {
    Record(Record),
    Writes(Vec<Write>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    key: String,
    value: Contents,
}

/// A counter, as a backup's export has it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Total {
    key: String,
    total: String,
}

impl Total {
    /// With its other side, if one of the accounts that it may be set `against` is of its table.
    fn into_writes(self, against: &[String]) -> anyhow::Result<Vec<Write>> {
        let Total { key, total } = self;
        let total = total.parse().ok().filter(|it| (-limits::AMOUNT..=limits::AMOUNT).contains(it));
        let total = total.ok_or_else(|| anyhow!("its total is not an amount"))?;
        let other = against.iter().find(|it| it.split('/').next() == key.split('/').next());
        let other = other.map(|other| (other.clone(), total.saturating_neg()));
        let adds = [(key, total)].into_iter().chain(other);
        Ok(adds.map(|(key, amount)| Write::Add { key, amount: Whole(amount) }).collect())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    writes: Vec<Write>,
}

impl Line {
    fn parse(text: &[u8], against: &[String]) -> anyhow::Result<Line> {
        ensure!(text.len() <= LINE_BYTES, "it is longer than {LINE_BYTES} bytes");
        let (bytes, text) = (text.len(), without_mark(text).trim_ascii_end());
        let content =
            if text.is_empty() { Content::Writes(Vec::new()) } else { parse(text, against)? };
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
            Content::Writes(writes) => writes.iter().map(|it| (it.key(), amount(it))).collect(),
        }
    }

    pub fn apply(&self, transaction: &Transaction) {
        match &self.content {
            Content::Record(Record { key, value }) => {
                let key = Key::from(key.as_str());
                match transaction.client().charter().locate(&key).map(|at| at.kind()) {
                    Ok(Kind::WriteOnce) => transaction.create(&key, value),
                    _ => transaction.put(&key, value),
                }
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
        Content::Writes(Total::deserialize(json)?.into_writes(against)?)
    } else {
        Content::Record(Record::deserialize(json)?)
    })
}

pub struct Lines<R> {
    reader: R,
    /// The accounts that take the other side of totals.
    against: Vec<String>,
    /// Read, and not yet saved.
    ahead: Vec<Line>,
    /// What is wrong with the line after those.
    wrong: Option<String>,
    done: u64,
    bytes_done: u64,
}

impl<R: BufRead> Lines<R> {
    pub fn new(reader: R, against: Vec<String>) -> Lines<R> {
        Lines { reader, against, ahead: Vec::new(), wrong: None, done: 0, bytes_done: 0 }
    }

    pub fn done(&self) -> u64 {
        self.done
    }

    pub fn bytes_done(&self) -> u64 {
        self.bytes_done
    }

    /// Up to `most` of the next lines, and none only at the end. A wrong line is an error once it
    /// is the very next, so that all before it get saved.
    pub fn peek(&mut self, most: usize) -> anyhow::Result<&[Line]> {
        let mut bytes: usize = self.ahead.iter().map(|line| line.bytes).sum();
        while self.ahead.len() < most && bytes <= BATCH_BYTES && self.wrong.is_none() {
            match self.read() {
                Ok(None) => break,
                Ok(Some(line)) => {
                    bytes += line.bytes;
                    self.ahead.push(line);
                }
                Err(error) => self.wrong = Some(error.to_string()),
            }
        }
        match &self.wrong {
            Some(wrong) if self.ahead.is_empty() => Err(anyhow!("{wrong}")),
            _ => Ok(&self.ahead[..most.min(self.ahead.len())]),
        }
    }

    fn read(&mut self) -> anyhow::Result<Option<Line>> {
        let mut text = Vec::new();
        self.reader.by_ref().take(LINE_BYTES as u64 + 1).read_until(b'\n', &mut text)?;
        if text.is_empty() { Ok(None) } else { Line::parse(&text, &self.against).map(Some) }
    }

    /// Passes lines that [`peek`](Self::peek) has shown.
    pub fn advance(&mut self, lines: usize) {
        self.done += lines as u64;
        self.bytes_done += self.ahead.drain(..lines).map(|line| line.bytes as u64).sum::<u64>();
    }
}
