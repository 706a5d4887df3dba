//! Reading from replicas, for a transaction, a snapshot or a feed.

use std::sync::Weak;
use std::time::Duration;

use ledgerline_commit::{Breadth, Done, ReadError, Session};
use ledgerline_protocol::{
    Answer, Entry, Epoch, Key, KeyRange, Query, Refusal, Row, Target, Timestamp, Value, Violation,
    limits,
};

use crate::concurrency::Slots;
use crate::driver::{in_time, now};
use crate::{Client, Error, Expiry};

/// How to read.
#[derive(Clone)]
pub(crate) struct Reading {
    pub breadth: Breadth,
    pub at: Option<Epoch>,
    /// Leaves out the adds that are stamped later, so that replicas can agree on a busy counter.
    pub counters_as_of: Option<Timestamp>,
    pub deadline: Timestamp,
    pub recall: Recall,
    /// Those of its attempt. They are gone once that is over, however long the caller keeps this.
    pub slots: Weak<Slots>,
    /// When the call began, which is its place in any line for a record.
    pub since: Timestamp,
}

/// Which of the records that the client remembers will do in place of a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Recall {
    Nothing,
    Trusted,
    /// For a transaction that has only waited for this client's own updates. It knows the newest
    /// version before any other client can, and a read would throw that start away.
    Everything,
}

impl Reading {
    pub fn within(timeout: Duration, breadth: Breadth) -> Reading {
        Reading {
            breadth,
            at: None,
            counters_as_of: None,
            deadline: now() + timeout,
            recall: Recall::Nothing,
            slots: Weak::new(),
            since: now(),
        }
    }
}

/// The start of a scanned range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangeRead {
    /// The range of which `rows` are all the records.
    pub range: KeyRange,
    pub rows: Vec<Row>,
    /// Whether the range that was asked for goes on past this one.
    pub more: bool,
}

impl RangeRead {
    /// What is still to be read of the range that was `asked` for.
    pub(crate) fn rest_of(&self, asked: KeyRange) -> Option<KeyRange> {
        self.more.then(|| KeyRange { after: self.range.through.clone(), ..asked })
    }
}

pub(crate) fn record_of(entry: Entry) -> Option<Value> {
    match entry {
        Entry::Record { value, .. } => Some(value),
        Entry::Absent | Entry::Counter { .. } => None,
    }
}

pub(crate) fn total_of(entry: &Entry) -> i128 {
    match entry {
        Entry::Counter { total, .. } => *total,
        Entry::Absent | Entry::Record { .. } => 0,
    }
}

impl Client {
    pub(crate) fn expect_counter(&self, key: &Key, counter: bool) -> Result<(), Error> {
        let fits = self.charter().locate(key)?.kind().is_counter() == counter;
        fits.then_some(()).ok_or(Violation::WrongKind.into())
    }

    pub(crate) async fn read(&self, target: Target, reading: Reading) -> Result<Answer, Error> {
        let Reading { breadth, at, deadline, slots, .. } = reading;
        self.learn_charter_by(deadline).await?;
        in_time(deadline)?;
        let query = Query { target, at };
        let start =
            move |session: &mut Session, _| Ok((session.read(query, breadth, deadline), ()));
        match self.driver().run(slots, start).await?.0? {
            Done::Read(Err(ReadError::Refused(Refusal::NotKept))) if at.is_some() => {
                Err(Error::Expired(Expiry::Snapshot))
            }
            Done::Read(answer) => Ok(answer?),
            _ => unreachable!("a read ends with an answer"),
        }
    }

    pub(crate) async fn read_entry(&self, key: Key, reading: Reading) -> Result<Entry, Error> {
        let target = match reading.counters_as_of {
            Some(at) if self.expect_counter(&key, true).is_ok() => Target::Counter { key, at },
            _ => Target::Key(key),
        };
        self.read_key(target, reading).await
    }

    pub(crate) async fn read_key(&self, target: Target, reading: Reading) -> Result<Entry, Error> {
        match self.read(target, reading).await? {
            Answer::Entry(entry) => Ok(entry),
            _ => Err(Refusal::Invalid.into()),
        }
    }

    pub(crate) async fn fetch_range(
        &self,
        mut range: KeyRange,
        limit: usize,
        reading: Reading,
    ) -> Result<RangeRead, Error> {
        let limit = limit.clamp(1, limits::SCAN_ROWS) as u32;
        let target = Target::Range { range: range.clone().into(), limit };
        let Answer::Rows { rows, more } = self.read(target, reading).await? else {
            return Err(Refusal::Invalid.into());
        };
        let stopped_at = rows.last().filter(|_| more).map(|last| last.key.clone());
        let more = stopped_at.is_some();
        range.through = stopped_at.or(range.through);
        Ok(RangeRead { range, rows, more })
    }
}
