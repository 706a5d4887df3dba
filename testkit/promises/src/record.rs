//! What clients sent and got back, and what was done to the cluster meanwhile.
//!
//! It is plain data, so that the checks share no code with what they judge.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde::Serialize;

/// The time since the run began, on the one monotonic clock that the whole record uses.
pub fn now() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

#[derive(Default, Serialize)]
pub struct Record {
    pub calls: Vec<Call>,
    pub outages: Vec<Outage>,
    /// When the machine itself ran no thread, or synced no file, on time.
    pub machine_stalls: Vec<Span>,
    pub processor: ProcessorTime,
    pub recoveries: Vec<Recovery>,
    /// The honest replicas that exited without being told to.
    pub crashes: Vec<String>,
    pub offline_checks: Vec<OfflineCheck>,
    pub disks: Vec<Disk>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Span {
    pub start: Duration,
    pub end: Duration,
}

impl Span {
    pub fn since(start: Duration) -> Span {
        Span { start, end: now() }
    }

    pub fn length(self) -> Duration {
        self.end - self.start
    }

    pub fn overlap(self, other: Span) -> Duration {
        self.end.min(other.end).saturating_sub(self.start.max(other.start))
    }

    pub fn contains(self, other: Span) -> bool {
        self.start <= other.start && other.end <= self.end
    }
}

/// Summed over the replicas' threads. Much waiting means a busy machine, but excuses nothing.
#[derive(Clone, Copy, Default, Serialize)]
pub struct ProcessorTime {
    pub running: Duration,
    pub waiting: Duration,
}

/// One call to the client library.
#[derive(Clone, Default, Serialize)]
pub struct Call {
    pub id: u64,
    pub member: u16,
    pub purpose: Purpose,
    pub shards: BTreeSet<u16>,
    pub idempotency_key: Option<u64>,
    pub span: Span,
    pub attempts: Vec<Attempt>,
    pub answer: Answer,
    /// The last attempt's, if it ended as saved or unknown.
    pub stamp: Option<Stamp>,
    /// Each shard in the commit proof, and who signed for it.
    pub proof: Vec<(u16, Signed)>,
    /// What the cluster said, each time that it was later asked for the outcome.
    pub rulings: Vec<Ruling>,
}

impl Call {
    pub fn committed(&self) -> bool {
        match self.answer {
            Answer::Saved => true,
            Answer::Unknown => self.rulings.contains(&Ruling::Committed),
            _ => false,
        }
    }

    /// Only the last attempt can have had an effect.
    pub fn reads(&self) -> impl Iterator<Item = &(String, Held)> {
        self.attempts.last().into_iter().flat_map(|attempt| &attempt.reads)
    }

    pub fn writes(&self) -> impl Iterator<Item = &(String, Write)> {
        self.attempts.last().into_iter().flat_map(|attempt| &attempt.writes)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub enum Purpose {
    /// A transaction on keys that others use too.
    #[default]
    Contended,
    /// A transaction on keys that no one else touches, which has no cause to conflict.
    Private,
    LoneRead,
    /// Reads of the state before this timestamp.
    Snapshot(u64),
    /// A transaction that breaks a rule, sent with the client's own checks off.
    Forbidden,
    /// A transaction whose client is destroyed in mid-commit.
    Abandoned,
    /// Reads after the load has ended and every replica has been killed once more.
    ReadBack,
}

#[derive(Clone, Default, Serialize)]
pub struct Attempt {
    pub reads: Vec<(String, Held)>,
    pub writes: Vec<(String, Write)>,
}

/// What a key holds. A counter at 0 holds nothing.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Held {
    Nothing,
    Text(String),
    Total(i128),
}

impl Held {
    pub fn total(total: i128) -> Held {
        if total == 0 { Held::Nothing } else { Held::Total(total) }
    }
}

/// No two attempts write the same text, so a read names its writer.
#[derive(Clone, Debug, Serialize)]
pub enum Write {
    Put(String),
    Create(String),
    Delete,
    Add(i64),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub enum Answer {
    Saved,
    /// A lone read or a snapshot returned.
    Read,
    Conflict,
    Denied,
    Taken(String),
    AlreadySaved,
    Refused(String),
    Unknown,
    /// The call outlived its own timeout many times over.
    #[default]
    Never,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Stamp {
    pub ts: u64,
    pub id: [u8; 32],
}

#[derive(Clone, Copy, Debug, Serialize)]
pub enum Signed {
    Replicas(u32),
    Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Ruling {
    Committed,
    Aborted,
    /// None came, although the cluster was whole.
    Withheld,
}

/// A time in which some shards had fewer than 5 connected, working replicas.
#[derive(Serialize)]
pub struct Outage {
    pub shards: BTreeSet<u16>,
    pub span: Span,
    /// The part of it in which no client could reach more than 3 replicas of any of these shards.
    pub dark: Option<Span>,
}

#[derive(Serialize)]
pub struct Recovery {
    pub after: String,
    pub span: Span,
    /// The replicas that were still not serving when the wait ran out.
    pub missing: Vec<String>,
}

/// What `ledgerline verify` made of a proof, and of a copy with one bit changed.
#[derive(Serialize)]
pub struct OfflineCheck {
    pub call: u64,
    pub accepts_genuine: bool,
    pub accepts_altered: bool,
}

#[derive(Serialize)]
pub struct Disk {
    pub replica: String,
    pub region: String,
    /// The regions whose keys appear anywhere in its files.
    pub regions_found: BTreeSet<String>,
}
