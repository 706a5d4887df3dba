//! Small histories written by hand, each with one classic anomaly, for testing checkers.

use std::ops::RangeInclusive;

use crate::{Final, History, Load, Operation, Outcome, Record, Seen, Trace, Transaction};

/// A trace and its history, written together. Every transaction is member 0's, and their ids count
/// from 1.
#[derive(Clone, Debug)]
pub struct Example {
    pub trace: Trace,
    pub history: History,
}

/// Two records that are loaded.
pub const X: &str = "rec/r0/g/x";
pub const Y: &str = "rec/r0/g/y";
/// A record and a write-once record that are not.
pub const NEW: &str = "rec/r0/g/new";
pub const ONCE: &str = "once/r0/g/x";
/// Member 0's account, and another's.
pub const OURS: &str = "acct/m0/main";
pub const THEIRS: &str = "acct/m1/main";

/// An operation, with what it saw if it reads.
pub type Step = (Operation, Seen);

pub fn get(key: &str, seen: impl Into<Seen>) -> Step {
    (Operation::Get(key.into()), seen.into())
}

pub fn update(key: &str, seen: impl Into<Seen>) -> Step {
    (Operation::Update(key.into(), 16), seen.into())
}

pub fn put(key: &str) -> Step {
    (Operation::Put(key.into(), 16), None)
}

pub fn add(key: &str, amount: i64) -> Step {
    (Operation::Add(key.into(), amount), None)
}

pub fn pay(amount: i64) -> [Step; 2] {
    [add(OURS, -amount), add(THEIRS, amount)]
}

impl Default for Example {
    fn default() -> Example {
        let loads = [X, Y].map(|key| Load { key: key.into(), size: 16 }).into();
        let trace = Trace { members: 2, regions: 1, loads, ..Trace::default() };
        Example { trace, history: History::default() }
    }
}

impl Example {
    pub fn saved(self, span_us: RangeInclusive<u64>, steps: impl Into<Vec<Step>>) -> Example {
        self.ended(Outcome::Saved, span_us, steps)
    }

    pub fn ended(
        mut self,
        outcome: Outcome,
        span_us: RangeInclusive<u64>,
        steps: impl Into<Vec<Step>>,
    ) -> Example {
        let (steps, id) = (steps.into(), self.history.records.len() as u64 + 1);
        let reads = steps.iter().filter(|(operation, _)| operation.reads());
        let reads = reads.map(|(operation, seen)| (operation.key().to_owned(), *seen)).collect();
        let (start_us, end_us) = span_us.into_inner();
        let record = Record { id, due_us: 0, start_us, end_us, outcome, attempts: 1, reads };
        self.history.records.push(record);
        let steps = vec![steps.into_iter().map(|(operation, _)| operation).collect()];
        self.trace.transactions.push(Transaction {
            id,
            at_us: 0,
            member: 0,
            steps,
            misbehave: None,
        });
        self
    }

    pub fn finally(mut self, key: &str, value: impl Into<Seen>) -> Example {
        self.history.finals.push(Final { key: key.into(), value: value.into() });
        self
    }
}

pub fn lost_update() -> Example {
    Example::default().saved(0..=9, [update(X, 0)]).saved(0..=9, [update(X, 0)]).finally(X, 2)
}

pub fn write_skew() -> Example {
    Example::default()
        .saved(0..=9, [get(Y, 0), update(X, 0)])
        .saved(0..=9, [get(X, 0), update(Y, 0)])
        .finally(X, 1)
        .finally(Y, 2)
}

/// Each inserts a record because it saw that the other's is absent.
pub fn phantom() -> Example {
    Example::default()
        .saved(0..=9, [get(NEW, None), put(ONCE)])
        .saved(0..=9, [get(ONCE, None), put(NEW)])
        .finally(ONCE, 1)
        .finally(NEW, 2)
}

/// Serializable, but not strictly.
pub fn stale_read() -> Example {
    Example::default().saved(0..=4, [update(X, 0)]).saved(5..=9, [get(X, 0)]).finally(X, 1)
}

pub fn aborted_read() -> Example {
    Example::default()
        .ended(Outcome::Aborted, 0..=9, [update(X, 0)])
        .saved(0..=9, [get(X, 1)])
        .finally(X, 0)
}

pub fn lost_write() -> Example {
    Example::default().saved(0..=9, [update(X, 0), put(NEW)]).finally(X, 1).finally(NEW, None)
}

/// A reader sees half of a transaction.
pub fn fractured_read() -> Example {
    Example::default()
        .saved(0..=9, [update(X, 0), update(Y, 0)])
        .saved(0..=9, [get(X, 1), get(Y, 0)])
        .finally(X, 1)
        .finally(Y, 1)
}

/// Two readers see two unrelated writes in opposite orders.
pub fn long_fork() -> Example {
    Example::default()
        .saved(0..=9, [update(X, 0)])
        .saved(0..=9, [update(Y, 0)])
        .saved(0..=9, [get(X, 1), get(Y, 0)])
        .saved(0..=9, [get(X, 0), get(Y, 2)])
        .finally(X, 1)
        .finally(Y, 2)
}

pub fn written_twice() -> Example {
    Example::default().saved(0..=9, [put(ONCE)]).saved(0..=9, [put(ONCE)]).finally(ONCE, 2)
}

pub fn minted_money() -> Example {
    Example::default()
        .saved(0..=9, [add(OURS, -1), add(THEIRS, 100)])
        .finally(OURS, -1)
        .finally(THEIRS, 100)
}

pub fn theft() -> Example {
    Example::default().saved(0..=9, pay(-5)).finally(OURS, 5).finally(THEIRS, -5)
}
