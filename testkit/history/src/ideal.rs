//! A database that is correct by construction, for testing checkers.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rules::Table;
use crate::{Final, History, Operation, Outcome, Record, Seen, Trace, Transaction};

/// Runs each transaction alone, at a random instant up to `latency_us` after it is due, and tells
/// its client up to as long after that. Some abort. Of those that misbehave, half take effect,
/// perhaps after their clients have gone.
pub fn ideal_history(trace: &Trace, latency_us: u64, seed: u64) -> History {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let instants = trace
        .transactions
        .iter()
        .map(|transaction| (transaction.at_us + random.random_range(0..=latency_us), transaction));
    let mut instants = Vec::from_iter(instants);
    instants.sort_by_key(|(instant, _)| *instant);

    let mut state = State(trace.loads.iter().map(|load| (load.key.as_str(), 0)).collect());
    let mut records = Vec::new();
    for (instant, transaction) in instants {
        let read =
            transaction.operations().filter(|operation| operation.reads()).map(Operation::key);
        let mut record = Record {
            id: transaction.id,
            due_us: transaction.at_us,
            start_us: transaction.at_us,
            end_us: instant + random.random_range(0..=latency_us),
            outcome: Outcome::Saved,
            attempts: 1,
            reads: read.map(|key| (key.to_owned(), state.get(key))).collect(),
        };
        if !state.allows(transaction) {
            record.outcome = Outcome::Denied;
        } else if random.random_ratio(if transaction.misbehave.is_some() { 10 } else { 1 }, 20) {
            record.outcome = Outcome::Aborted;
        } else {
            state.apply(transaction);
        }
        if transaction.misbehave.is_some() {
            record.outcome = Outcome::Unknown;
            if random.random_bool(0.5) {
                record.end_us = record.start_us;
                record.reads.clear();
            }
        }
        records.push(record);
    }
    let last = |key: &str| Final { key: key.to_owned(), value: state.get(key) };
    History { records, finals: trace.written_keys().into_iter().map(last).collect() }
}

struct State<'a>(BTreeMap<&'a str, i128>);

impl<'a> State<'a> {
    fn get(&self, key: &str) -> Seen {
        self.0.get(key).copied().or((Table::of(key) == Some(Table::Account)).then_some(0))
    }

    fn allows(&self, transaction: &Transaction) -> bool {
        let taken = |key| Table::of(key) == Some(Table::WriteOnce) && self.0.contains_key(key);
        transaction.broken_rule().is_none()
            && !transaction
                .operations()
                .any(|operation| operation.writes() && taken(operation.key()))
    }

    fn apply(&mut self, transaction: &'a Transaction) {
        for operation in transaction.operations().filter(|operation| operation.writes()) {
            let value = self.0.entry(operation.key()).or_default();
            *value = match operation {
                Operation::Add(_, amount) => *value + i128::from(*amount),
                _ => transaction.id.into(),
            };
        }
    }
}
