//! The ways in which a history can break a promise.

use std::fmt;

use crate::Seen;

/// Proof that a promise was broken. Numbers are the ids of transactions.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Anomaly {
    #[error("the history does not fit the trace: {0}")]
    Mismatch(String),
    #[error("{id} took effect although {rule}")]
    Unauthorized { id: u64, rule: Rule },
    #[error("{id} broke no rule, but was denied")]
    WronglyDenied { id: u64 },
    #[error("{observer} saw {seen} in {key}, which no one had written there")]
    ForgedRead { observer: Observer, key: String, seen: i128 },
    #[error("{observer} saw {key} as written by {writer}, which was aborted or denied")]
    AbortedRead { observer: Observer, key: String, writer: u64 },
    #[error("{first} and {second} both updated the same version of {key}")]
    LostUpdate { key: String, first: u64, second: u64 },
    #[error("{observer} did not see what {writer} had written to {key}")]
    LostWrite { observer: Observer, key: String, writer: u64 },
    #[error("the write-once record {key} was written by both {first} and {second}")]
    WrittenTwice { key: String, first: u64, second: u64 },
    #[error("{observer} saw {seen} in {key}, which is the sum of no possible set of adds")]
    WrongCounter { observer: Observer, key: String, seen: i128 },
    #[error("the accounts sum to {total}, not 0")]
    Unbalanced { total: i128 },
    #[error("{id} did not see what the serial order gives it: {difference}")]
    WrongRead { id: u64, difference: String },
    #[error("no serial order fits: {}", describe(.0))]
    Cycle(Vec<Link>),
}

/// A table rule that a transaction can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rule {
    #[error("a key is in no table")]
    UnknownKey,
    #[error("it adds to a record, or puts a counter")]
    WrongKind,
    #[error("a value is over 1 MiB")]
    TooLarge,
    #[error("it debits another member's account")]
    ForeignDebit,
    #[error("its amounts do not sum to 0")]
    Unbalanced,
}

/// Who saw something.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Observer {
    Transaction(u64),
    /// The read of every key after the run.
    Final,
}

impl fmt::Display for Observer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Observer::Transaction(id) => id.fmt(formatter),
            Observer::Final => formatter.write_str("the final read"),
        }
    }
}

/// One step of a cycle: why transaction `id` must come before the next one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    pub id: u64,
    pub dependency: Dependency<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dependency<Key> {
    /// It ended before the next one started.
    RealTime,
    /// The next one saw or replaced its write of this key.
    Wrote(Key),
    /// It read this key, and did not see the next one's write.
    Missed(Key),
}

fn describe(cycle: &[Link]) -> String {
    let nexts = cycle.iter().cycle().skip(1).map(|link| link.id);
    let steps = cycle.iter().zip(nexts).map(|(Link { id, dependency }, next)| match dependency {
        Dependency::RealTime => format!("{id} ended before {next} started"),
        Dependency::Wrote(key) => format!("{id} wrote {key} before {next} used it"),
        Dependency::Missed(key) => format!("{id} read {key} before {next} wrote it"),
    });
    steps.collect::<Vec<_>>().join("; ")
}

/// A counter that nothing was added to may be recorded as no record.
pub(crate) fn counter_value(seen: Seen) -> i128 {
    seen.unwrap_or(0)
}
