//! A trace: the transactions that clients are to run, and when.

use std::io::{self, BufRead, BufWriter, Write};

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::lines::{self, FormatError, required};

const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    pub name: String,
    pub members: u32,
    pub regions: u32,
    pub loads: Vec<Load>,
    /// In order of `at_us`.
    pub transactions: Vec<Transaction>,
}

/// A record that exists before the first transaction. Its writer counts as id 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Load {
    #[serde(rename = "load")]
    pub key: String,
    pub size: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Transaction {
    /// Unique, and at least 1.
    pub id: u64,
    pub at_us: u64,
    pub member: u32,
    /// Steps run in order, and the reads of one step go out together.
    pub steps: Vec<Vec<Operation>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub misbehave: Option<Misbehave>,
}

impl Transaction {
    pub fn operations(&self) -> impl Iterator<Item = &Operation> + Clone {
        self.steps.iter().flatten()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Vec<serde_json::Value>")]
pub enum Operation {
    Get(String),
    /// Writes a value of this size without reading. On a `once/` key, a create.
    Put(String, usize),
    /// A get, then a put.
    Update(String, usize),
    Add(String, i64),
}

impl Operation {
    pub fn key(&self) -> &str {
        let (Self::Get(key) | Self::Put(key, _) | Self::Update(key, _) | Self::Add(key, _)) = self;
        key
    }

    /// Whether a history records what it saw.
    pub fn reads(&self) -> bool {
        matches!(self, Self::Get(_) | Self::Update(..))
    }

    pub fn writes(&self) -> bool {
        !matches!(self, Self::Get(_))
    }
}

impl Serialize for Operation {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Get(key) => ("get", key).serialize(serializer),
            Self::Put(key, size) => ("put", key, size).serialize(serializer),
            Self::Update(key, size) => ("update", key, size).serialize(serializer),
            Self::Add(key, amount) => ("add", key, amount).serialize(serializer),
        }
    }
}

impl TryFrom<Vec<serde_json::Value>> for Operation {
    type Error = String;

    fn try_from(fields: Vec<serde_json::Value>) -> Result<Self, String> {
        use serde_json::Value::{Number, String};
        let size = |number: &serde_json::Number| usize::try_from(number.as_u64()?).ok();
        let operation = match fields.as_slice() {
            [String(name), String(key)] if name == "get" => Some(Self::Get(key.clone())),
            [String(name), String(key), Number(number)] => match name.as_str() {
                "put" => size(number).map(|size| Self::Put(key.clone(), size)),
                "update" => size(number).map(|size| Self::Update(key.clone(), size)),
                "add" => number.as_i64().map(|amount| Self::Add(key.clone(), amount)),
                _ => None,
            },
            _ => None,
        };
        operation.ok_or_else(|| {
            format!(
                "{} is not [\"get\", key], [\"put\", key, size], [\"update\", key, size] \
                 or [\"add\", key, amount]",
                json!(fields)
            )
        })
    }
}

/// How a hostile client treats one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Misbehave {
    /// Asks for votes, and vanishes.
    StallEarly,
    /// Obtains the outcome, and tells no one.
    StallLate,
    /// Reaches only some replicas and shards, and vanishes.
    Partial,
    /// Pushes both outcomes wherever the votes allow it, and vanishes.
    Equivocate,
}

impl Misbehave {
    pub const ALL: [Misbehave; 4] =
        [Self::StallEarly, Self::StallLate, Self::Partial, Self::Equivocate];
}

/// The fields of all three kinds of line, so that an error can say which one is missing.
#[derive(Deserialize)]
struct Line {
    trace: Option<u32>,
    name: Option<String>,
    members: Option<u32>,
    regions: Option<u32>,
    load: Option<String>,
    size: Option<usize>,
    id: Option<u64>,
    at_us: Option<u64>,
    member: Option<u32>,
    steps: Option<Vec<Vec<Operation>>>,
    misbehave: Option<Misbehave>,
}

impl Trace {
    /// Checks the format only. A transaction that breaks the table rules is a valid line.
    pub fn read(reader: impl BufRead) -> Result<Trace, FormatError> {
        let mut trace = None::<Trace>;
        let mut ids = HashSet::default();
        lines::read(reader, |line: Line| match &mut trace {
            None => Trace::from_header(line).map(|header| trace = Some(header)),
            Some(_) if line.trace.is_some() => Err("a trace has only one header".into()),
            Some(trace) if line.load.is_some() => trace.take_load(line),
            Some(trace) => trace.take_transaction(line, &mut ids),
        })?;
        trace.ok_or_else(|| FormatError { line: 1, problem: "the trace is empty".into() })
    }

    fn from_header(line: Line) -> Result<Trace, String> {
        match line.trace {
            None => Err("the first line must be the header, {\"trace\": 1, ...}".into()),
            Some(FORMAT_VERSION) => Ok(Trace {
                name: required(line.name, "name")?,
                members: required(line.members, "members")?,
                regions: required(line.regions, "regions")?,
                ..Trace::default()
            }),
            Some(other) => Err(format!("only version {FORMAT_VERSION} is known, not {other}")),
        }
    }

    fn take_load(&mut self, line: Line) -> Result<(), String> {
        let load = Load { key: required(line.load, "load")?, size: required(line.size, "size")? };
        if !self.transactions.is_empty() {
            return Err("every `load` line must come before the first transaction".into());
        }
        if !load.key.starts_with("rec/") && !load.key.starts_with("once/") {
            return Err(format!("only `rec/` and `once/` keys can be loaded, not `{}`", load.key));
        }
        self.loads.push(load);
        Ok(())
    }

    fn take_transaction(&mut self, line: Line, ids: &mut HashSet<u64>) -> Result<(), String> {
        let transaction = Transaction {
            id: required(line.id, "id")?,
            at_us: required(line.at_us, "at_us")?,
            member: required(line.member, "member")?,
            steps: required(line.steps, "steps")?,
            misbehave: line.misbehave,
        };
        let Transaction { id, at_us, member, .. } = transaction;
        if id == 0 || !ids.insert(id) {
            return Err(format!("id {id} is taken: ids are unique and at least 1"));
        }
        if member >= self.members {
            return Err(format!("member {member} is not one of the header's {}", self.members));
        }
        if self.transactions.last().is_some_and(|previous| previous.at_us > at_us) {
            return Err("transactions must be in order of `at_us`".into());
        }
        let mut keys: Vec<&str> = transaction.operations().map(Operation::key).collect();
        keys.sort_unstable();
        if let Some(pair) = keys.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(format!("`{}` appears twice in one transaction", pair[0]));
        }
        self.transactions.push(transaction);
        Ok(())
    }

    pub fn write(&self, writer: impl Write) -> io::Result<()> {
        #[derive(Serialize)]
        struct Header<'a> {
            trace: u32,
            name: &'a str,
            members: u32,
            regions: u32,
        }
        let mut writer = BufWriter::new(writer);
        let Trace { name, members, regions, loads, transactions } = self;
        let header = Header { trace: FORMAT_VERSION, name, members: *members, regions: *regions };
        lines::write(&mut writer, &header)?;
        loads.iter().try_for_each(|load| lines::write(&mut writer, load))?;
        transactions.iter().try_for_each(|line| lines::write(&mut writer, line))?;
        writer.flush()
    }

    /// Each key that any transaction tries to write, once and in order: a history's finals.
    pub fn written_keys(&self) -> Vec<&str> {
        let operations = self.transactions.iter().flat_map(Transaction::operations);
        let keys: HashSet<&str> =
            operations.filter(|operation| operation.writes()).map(Operation::key).collect();
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable();
        keys
    }
}
