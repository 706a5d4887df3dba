//! What a generator saw. Generators only record; the audit and the report do all the judging.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_harbor::{Cents, Link, Payment, Record, Status};
use ledgerline_protocol::{Charter, Entry, Header, Key, Stamp, Submission, Value, Write};

use crate::filler;
use crate::job::Member;

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Facts {
    /// What keys held before this run wrote anything.
    pub inherited: Vec<Reading>,
    /// One for each arrival.
    pub endings: Vec<Ending>,
    /// Every transaction that committed: timed or not, honest or not. A batch is here once with its
    /// writes, and once more with the reads of each later call.
    pub commits: Vec<Commit>,
    /// Every call that may have been sent in a batch.
    pub calls: Vec<Call>,
    /// What attempts read that did not commit.
    pub stray_reads: Vec<Reading>,
    /// What keys held once everything was decided.
    pub finals: Vec<Reading>,
    pub books: Books,
    /// Signatures that the clients verified while the clock ran.
    pub verifications: u64,
    pub attacks: Attacks,
}

/// What Harbor's records said once everything was decided.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Books {
    /// Each status, with its stage.
    pub statuses: Vec<(Key, String)>,
    /// Each row of each member's index: the member, the status, and the stage that it was under.
    pub listed: Vec<(String, Key, String)>,
    /// Each payment and each link, with the amount that it says has moved.
    pub paid: Vec<(Key, Cents)>,
}

impl Books {
    pub fn note(&mut self, key: &Key, entry: &Entry) {
        let Entry::Record { value, .. } = entry else { return };
        let paid = |amount| (key.clone(), amount);
        match key.as_str().split('/').next() {
            Some("status") => {
                let stage = Status::from_value(value).map_or("malformed", |it| it.stage.word());
                self.statuses.push((key.clone(), stage.into()));
            }
            Some("payment") => {
                self.paid.extend(Payment::from_value(value).map(|it| paid(it.amount)))
            }
            Some("link") => self.paid.extend(Link::from_value(value).map(|it| paid(it.fee))),
            _ => {}
        }
    }
}

/// Hostile members' transactions, less those that they finish promptly to keep their good name.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Attacks {
    pub sent: u64,
    /// Those that came to hold a key.
    pub held: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reading {
    pub key: Key,
    pub held: Held,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Held {
    Absent,
    /// In a trace, `label` is the id that the value bears, if its filler agrees.
    Record {
        contents: Fingerprint,
        label: Option<u64>,
    },
    Counter(i128),
}

/// The start of a value's digest.
pub(crate) type Fingerprint = u64;

fn fingerprint(value: &Value) -> Fingerprint {
    u64::from_le_bytes(value.digest().0.as_chunks().0[0])
}

impl Reading {
    pub fn new(key: Key, entry: &Entry) -> Reading {
        let held = match entry {
            Entry::Absent => Held::Absent,
            Entry::Counter { total, .. } => Held::Counter(*total),
            Entry::Record { value, .. } => return Reading::of_record(key, value),
        };
        Reading { key, held }
    }

    pub fn of_record(key: Key, value: &Value) -> Reading {
        let in_trace = crate::trace::holds_bytes(key.as_str());
        let label = if in_trace { filler::writer_of(&key, value) } else { None };
        Reading { key, held: Held::Record { contents: fingerprint(value), label } }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commit {
    pub author: Member,
    pub stamp: Stamp,
    pub reads: Vec<Reading>,
    pub writes: Vec<(Key, Change)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Change {
    Put(Fingerprint),
    Delete,
    Add(i64),
}

impl Change {
    pub fn new(write: &Write) -> Change {
        match write {
            Write::Put(value) => Change::Put(fingerprint(value)),
            Write::Delete => Change::Delete,
            Write::Add(amount) => Change::Add(*amount),
        }
    }
}

impl Commit {
    /// The rows of indexes are audited by listing them, and a record that is kept everywhere counts once.
    pub fn new(charter: &Charter, submission: &Submission, reads: Vec<Reading>) -> Commit {
        let charter = charter.placing_at(submission.header.ts());
        let writes = submission.parts.iter().flat_map(|(shard, part)| {
            let counts =
                |key| charter.locate(key).map_or(true, |it| it.shard == *shard && !it.is_derived());
            part.writes().filter(move |(key, _)| counts(key))
        });
        let writes = writes.map(|(key, write)| (key.clone(), Change::new(write))).collect();
        let header = &submission.header;
        Commit { author: header.author().0, stamp: header.stamp(), reads, writes }
    }
}

/// What one call of a batch did, by its own account.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Call {
    /// The batch's.
    pub stamp: Stamp,
    /// Rises in the order in which calls ran.
    pub turn: u64,
    /// What it read of the committed state, and of the writes of the calls before it.
    pub reads: Vec<Reading>,
    pub inherited: Vec<Reading>,
    pub writes: Vec<(Key, Change)>,
}

/// A transaction that may yet commit, with what it will have done if it does.
#[derive(Debug)]
pub(crate) struct Doubt {
    pub header: Header,
    pub commit: Commit,
}

/// How an arrival ended, as its client knew it at the time.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ending {
    pub id: u64,
    pub member: Member,
    pub due_us: u64,
    pub start_us: u64,
    /// When the closure last began, and when it returned.
    pub last_attempt_us: [u64; 2],
    pub end_us: u64,
    pub outcome: Outcome,
    /// Those that voted on it, if it was saved.
    pub shards: Vec<u16>,
    pub attempts: u32,
    /// Whether it is Harbor's, and uses a key that a split moves.
    pub is_moved: bool,
    /// The size of the old document that it was to read, if any.
    pub old_bytes: Option<u32>,
    /// What the last attempt saw. Only a trace's history needs it.
    pub reads: Vec<Reading>,
}

#[cfg(test)]
impl Ending {
    /// Saved across two shards, in no time.
    pub fn sample() -> Ending {
        Ending {
            id: 0,
            member: 0,
            due_us: 0,
            start_us: 0,
            last_attempt_us: [0; 2],
            end_us: 0,
            outcome: Outcome::Saved { fast_path: true, batched: false },
            shards: vec![0, 1],
            attempts: 1,
            is_moved: false,
            old_bytes: None,
            reads: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Outcome {
    Saved {
        fast_path: bool,
        /// Whether it shared its transaction with another call.
        batched: bool,
    },
    /// It still conflicted when its time was up.
    Conflict,
    /// Too few replicas answered, and it certainly had no effect.
    Unavailable,
    /// The claim's earlier stage was not there to build on.
    Orphaned,
    Denied,
    Unknown,
}

impl Outcome {
    pub fn name(self) -> &'static str {
        match self {
            Outcome::Saved { .. } => "saved",
            Outcome::Conflict => "conflict",
            Outcome::Unavailable => "unavailable",
            Outcome::Orphaned => "orphaned",
            Outcome::Denied => "denied",
            Outcome::Unknown => "unknown",
        }
    }

    pub fn is_saved(self) -> bool {
        matches!(self, Outcome::Saved { .. })
    }
}
