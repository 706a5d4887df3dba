//! A trace joined with its history, and indexed by key.

use foldhash::HashMap;

use crate::graph::{Node, Span};
use crate::rules::{Table, is_plain_key};
use crate::{Anomaly, History, Operation, Outcome, Record, Seen, Trace, Transaction};

/// Whether a transaction took effect, as far as is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Committed,
    NoEffect,
    Open,
}

pub(super) struct Entry<'a> {
    pub transaction: &'a Transaction,
    record: Option<&'a Record>,
    pub fate: Fate,
    /// Set, once fates are settled, for those that committed.
    pub node: Option<Node>,
}

impl Entry<'_> {
    pub fn id(&self) -> u64 {
        self.transaction.id
    }

    pub fn outcome(&self) -> Outcome {
        self.record.map_or(Outcome::Unknown, |record| record.outcome)
    }

    pub fn span(&self) -> Span {
        let start_us = self.record.map_or(0, |record| record.start_us);
        let saved = self.outcome() == Outcome::Saved;
        Span { start_us, end_us: if saved { self.reads_end_us() } else { Span::OPEN } }
    }

    /// Its writes may take effect after its client gave up, but its reads were over by then.
    pub fn reads_end_us(&self) -> u64 {
        self.record.map_or(Span::OPEN, |record| record.end_us)
    }
}

/// One transaction's use of one key.
pub(super) struct Use<'a> {
    /// An index into [`Run::entries`].
    pub entry: usize,
    pub operation: &'a Operation,
    pub read: Option<Seen>,
}

pub(super) struct KeyHistory<'a> {
    pub name: &'a str,
    pub table: Table,
    pub loaded: bool,
    /// In order of `entry`.
    pub uses: Vec<Use<'a>>,
    /// Its final value, if it was read back.
    pub last: Option<Seen>,
}

#[derive(Default)]
pub(super) struct Run<'a> {
    pub entries: Vec<Entry<'a>>,
    pub keys: Vec<KeyHistory<'a>>,
    pub entry_by_id: HashMap<u64, usize>,
    key_by_name: HashMap<&'a str, usize>,
}

impl<'a> Run<'a> {
    pub fn join(trace: &'a Trace, history: &'a History, anomalies: &mut Vec<Anomaly>) -> Run<'a> {
        let mut run = Run::default();
        let mut mismatch = |problem| anomalies.push(Anomaly::Mismatch(problem));
        for (index, transaction) in trace.transactions.iter().enumerate() {
            run.entry_by_id.insert(transaction.id, index);
            run.entries.push(Entry { transaction, record: None, fate: Fate::Open, node: None });
        }
        for record in &history.records {
            match run.entry_by_id.get(&record.id).map(|index| &mut run.entries[*index].record) {
                Some(slot @ None) => *slot = Some(record),
                Some(_) => mismatch(format!("{} has two lines", record.id)),
                None => mismatch(format!("{} is not in the trace", record.id)),
            }
        }
        for index in 0..run.entries.len() {
            run.index_entry(index, &mut mismatch);
        }
        for load in &trace.loads {
            if let Some(key) = run.key_mut(&load.key) {
                key.loaded = true;
            }
        }
        for line in &history.finals {
            if run.key_mut(&line.key).is_some_and(|key| key.last.replace(line.value).is_some()) {
                mismatch(format!("{} has two final values", line.key));
            }
        }
        for key in run.keys.iter().filter(|key| key.last.is_none()) {
            if key.uses.iter().any(|used| used.operation.writes()) && is_plain_key(key.name, trace)
            {
                mismatch(format!("{} has no final value", key.name));
            }
        }
        run
    }

    fn index_entry(&mut self, index: usize, mismatch: &mut impl FnMut(String)) {
        let entry = &mut self.entries[index];
        let (id, outcome) = (entry.id(), entry.outcome());
        let Entry { transaction, record, .. } = *entry;
        entry.fate = match outcome {
            Outcome::Saved => Fate::Committed,
            Outcome::Aborted | Outcome::Denied => Fate::NoEffect,
            Outcome::Unknown => Fate::Open,
        };
        if record.is_none() {
            mismatch(format!("{id} has no line"));
        }
        for operation in transaction.operations() {
            let read = record.and_then(|record| record.reads.get(operation.key())).copied();
            if read.is_none() && operation.reads() && outcome == Outcome::Saved {
                mismatch(format!("{id} was saved without reading {}", operation.key()));
            }
            if let Some(key) = self.key_mut(operation.key()) {
                let read = read.filter(|_| operation.reads());
                key.uses.push(Use { entry: index, operation, read });
            }
        }
    }

    pub fn key(&self, name: &str) -> Option<&KeyHistory<'a>> {
        self.key_by_name.get(name).map(|index| &self.keys[*index])
    }

    /// `None` for a key that is in no table.
    fn key_mut(&mut self, name: &'a str) -> Option<&mut KeyHistory<'a>> {
        let table = Table::of(name)?;
        let index = *self.key_by_name.entry(name).or_insert_with(|| {
            self.keys.push(KeyHistory { name, table, loaded: false, uses: Vec::new(), last: None });
            self.keys.len() - 1
        });
        Some(&mut self.keys[index])
    }
}
