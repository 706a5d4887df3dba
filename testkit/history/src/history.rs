//! A history: what each client saw when a trace was replayed.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufWriter, Write};

use serde::{Deserialize, Deserializer, Serialize};

use crate::lines::{self, FormatError, required};

/// What a read saw: the writer's id, a counter's value, [`FORGED`], or `None` for no record.
pub type Seen = Option<i128>;

/// Stands for a record whose filler is not what its writer wrote.
pub const FORGED: i128 = -1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// One for each transaction, in any order.
    pub records: Vec<Record>,
    /// One for each key that any transaction tried to write.
    pub finals: Vec<Final>,
}

/// What became of one transaction. Its times are from one monotonic clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Record {
    pub id: u64,
    pub due_us: u64,
    /// When the first attempt began.
    pub start_us: u64,
    pub end_us: u64,
    pub outcome: Outcome,
    pub attempts: u32,
    /// What the last attempt saw.
    pub reads: BTreeMap<String, Seen>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Saved,
    /// Certainly had no effect.
    Aborted,
    /// Was not authorized, and had no effect.
    Denied,
    /// May or may not take effect, even after its `end_us`.
    Unknown,
}

/// A key as it was read back once every transaction had been decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Final {
    #[serde(rename = "final")]
    pub key: String,
    pub value: Seen,
}

/// The fields of both kinds of line, so that an error can say which one is missing.
#[derive(Deserialize)]
struct Line {
    id: Option<u64>,
    due_us: Option<u64>,
    start_us: Option<u64>,
    end_us: Option<u64>,
    outcome: Option<Outcome>,
    attempts: Option<u32>,
    reads: Option<BTreeMap<String, Seen>>,
    #[serde(rename = "final")]
    key: Option<String>,
    #[serde(default, deserialize_with = "null_is_present")]
    value: Option<Seen>,
}

fn null_is_present<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Seen>, D::Error> {
    Seen::deserialize(field).map(Some)
}

impl History {
    pub fn read(reader: impl BufRead) -> Result<History, FormatError> {
        let mut history = History::default();
        lines::read(reader, |line| history.take(line))?;
        Ok(history)
    }

    fn take(&mut self, line: Line) -> Result<(), String> {
        if let Some(key) = line.key {
            self.finals.push(Final { key, value: required(line.value, "value")? });
            return Ok(());
        }
        let record = Record {
            id: required(line.id, "id")?,
            due_us: required(line.due_us, "due_us")?,
            start_us: required(line.start_us, "start_us")?,
            end_us: required(line.end_us, "end_us")?,
            outcome: required(line.outcome, "outcome")?,
            attempts: required(line.attempts, "attempts")?,
            reads: required(line.reads, "reads")?,
        };
        if !self.finals.is_empty() {
            return Err("every transaction must come before the first `final` line".into());
        }
        if record.end_us < record.start_us {
            return Err("`end_us` is before `start_us`".into());
        }
        self.records.push(record);
        Ok(())
    }

    pub fn write(&self, writer: impl Write) -> io::Result<()> {
        let mut writer = BufWriter::new(writer);
        self.records.iter().try_for_each(|line| lines::write(&mut writer, line))?;
        self.finals.iter().try_for_each(|line| lines::write(&mut writer, line))?;
        writer.flush()
    }
}
