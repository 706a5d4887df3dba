//! Reading from replicas, for a transaction, a snapshot or a feed.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use ledgerline_commit::{Breadth, Cleared, Done, Doubt, Goal, ReadError, Session};
use ledgerline_protocol::{
    Answer, Charter, Check, Entry, Epoch, Header, Key, Priority, Proof, Query, Refusal, Report,
    ShardId, Stamp, Tag, Target, Timestamp, Value, Verified, Violation,
};

use super::call::Call;
use super::explanation::Explanation;
use super::shared::Link;
use crate::control::{Demand, Trip};
use crate::error::{Error, Expiry, Outage};
use crate::time::{TIMEOUT, in_time, now};

/// How to read.
#[derive(Clone)]
pub(crate) struct Reading {
    pub breadth: Breadth,
    pub at: Option<Epoch>,
    /// Leaves out the adds that are stamped later, so that replicas can agree on a busy counter.
    pub counters_as_of: Option<Timestamp>,
    pub deadline: Timestamp,
    /// If it is a transaction's. Only those count towards the concurrency limit.
    pub call: Option<Arc<Call>>,
}

impl Reading {
    /// For a snapshot `at` a seal, a page of the feed, or a draft.
    pub fn outside_call(at: Option<Epoch>) -> Reading {
        Reading {
            breadth: Breadth::Narrow,
            at,
            counters_as_of: None,
            deadline: now() + TIMEOUT,
            call: None,
        }
    }

    /// Notes that other transactions hold up its call.
    pub fn waits_for_rivals(&self) {
        self.call.iter().for_each(|call| call.note_wait_for_key());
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

impl Link {
    /// The version that says where keys are at present.
    pub fn placing(&self) -> &Charter {
        self.charter().placing_at(self.now())
    }

    pub fn expect_counter(&self, key: &Key, counter: bool) -> Result<(), Error> {
        let fits = self.charter().locate(key)?.kind().is_counter() == counter;
        fits.then_some(()).ok_or(Violation::WrongKind.into())
    }

    /// The same before a read that the caller has asked for.
    pub fn require_kind(&self, key: &Key, counter: bool) -> Result<(), Error> {
        self.expect_counter(key, counter).inspect_err(|error| Explanation::note_denial(error, key))
    }

    pub async fn read(
        self: &Arc<Self>,
        target: Target,
        reading: &Reading,
    ) -> Result<Answer, Error> {
        let (key, is_scan) = (target.key().cloned(), matches!(target, Target::Range { .. }));
        let answer = match self.meter.get() {
            None => self.ask(target, key.as_ref(), reading).await,
            Some(it) => Box::pin(it.count(is_scan, self.ask(target, key.as_ref(), reading))).await,
        };
        answer.inspect_err(|error| key.iter().for_each(|key| Explanation::note_denial(error, key)))
    }

    async fn ask(
        self: &Arc<Self>,
        target: Target,
        key: Option<&Key>,
        reading: &Reading,
    ) -> Result<Answer, Error> {
        let Reading { breadth, at, deadline, .. } = *reading;
        self.learn_charter_by(deadline).await?;
        in_time(deadline)?;
        let query = Query { target, at };
        let (asked_at, number) = (self.now(), reading.call.as_ref().map(|call| call.number));
        let shard = query.target.shard(query.placing(self.charter(), asked_at))?;
        let start = Box::new(move |session: &mut Session, _| {
            Ok((session.read_in(number, query, breadth, deadline), None))
        });
        let ended = match &reading.call {
            Some(call) => call.run(Some(call.demand(Trip::Read, [shard], deadline)), start).await,
            None => self.lanes.choose().run(None, start).await,
        };
        let took = self.clock.offset().to_theirs(ended.at).since(asked_at);
        if took >= Priority::due_after(self.charter().timing()) {
            reading.call.iter().for_each(|call| call.note_priority());
        }
        if let Some((call, key)) = reading.call.as_ref().zip(key)
            && (ended.waited_for_key
                || matches!(ended.done, Ok(Done::Read(Err(ReadError::Contended)))))
        {
            call.note_awaited_key(key);
        }
        match ended.done? {
            Done::Read(Err(ReadError::Refused(Refusal::NotKept))) if at.is_some() => {
                Err(Error::Expired(Expiry::Snapshot))
            }
            // The key has just moved to another shard, which the next attempt will ask.
            Done::Read(Err(ReadError::Refused(Refusal::Denied(Violation::Outdated)))) => {
                Err(Refusal::NotReady.into())
            }
            Done::Read(answer) => Ok(answer?),
            _ => unreachable!("a read ends with an answer"),
        }
    }

    pub fn target(&self, key: Key, reading: &Reading) -> Target {
        match reading.counters_as_of {
            Some(at) if self.expect_counter(&key, true).is_ok() => Target::Counter { key, at },
            _ => Target::Key(key),
        }
    }

    pub async fn read_entry(self: &Arc<Self>, key: Key, reading: &Reading) -> Result<Entry, Error> {
        self.read_key(self.target(key, reading), reading).await
    }

    pub async fn read_key(
        self: &Arc<Self>,
        target: Target,
        reading: &Reading,
    ) -> Result<Entry, Error> {
        match self.read(target, reading).await? {
            Answer::Entry(entry) => Ok(entry),
            _ => Err(Refusal::Invalid.into()),
        }
    }

    /// The shard in which the version of `key` with this `stamp` was written.
    pub fn written_in(&self, key: &Key, stamp: Stamp) -> Result<ShardId, Error> {
        Ok(self.charter().placing_at(stamp.ts).locate(key)?.shard)
    }

    /// The header of the transaction that wrote `key` with this `stamp`.
    pub async fn find_header(
        &self,
        key: &Key,
        stamp: Stamp,
        deadline: Timestamp,
    ) -> Result<Header, Error> {
        let (shard, key) = (self.written_in(key, stamp)?, key.clone());
        match self.driver().ask(move |it| it.find_header(shard, key, stamp, deadline)).await? {
            Done::Header(header) => Ok(header?),
            _ => unreachable!("a search for a header ends with one"),
        }
    }

    /// The proof of the transaction that wrote `key` with this `stamp`, if it can be had in time.
    pub async fn find_proof(
        &self,
        key: &Key,
        stamp: Stamp,
        deadline: Timestamp,
    ) -> Option<Verified<Proof>> {
        let deadline = deadline.min(now() + TIMEOUT);
        let header = self.find_header(key, stamp, deadline).await.ok()?;
        match self.driver().ask(move |session| session.finish(header, Goal::Proof, deadline)).await
        {
            Ok(Done::Committed { proof, .. }) => proof,
            _ => None,
        }
    }

    pub async fn newest_report(self: &Arc<Self>, shard: ShardId) -> Result<Option<Report>, Error> {
        let deadline = now() + TIMEOUT;
        self.learn_charter_by(deadline).await?;
        let done = self.driver().ask(move |session| session.newest_seal(shard, deadline)).await?;
        let Done::Seal(seal) = done else { unreachable!("a search for a seal ends with one") };
        let Some(seal) = seal? else { return Ok(None) };
        let caught_up = self.until_past(seal.signers_chain().saturating_sub(1));
        tokio::time::timeout(TIMEOUT, caught_up).await.or(Err(Outage::TimedOut))?;
        self.currency.whole_through.fetch_max(seal.report.epoch.0, Ordering::SeqCst);
        Ok(Some(seal.report))
    }

    /// Whether a quorum of `shard` says that it no longer keeps `epoch`. After an outage they prune later than the
    /// charter's arithmetic says.
    pub async fn has_pruned(&self, shard: ShardId, epoch: Epoch) -> bool {
        let ask = move |session: &mut Session| session.has_pruned(shard, epoch, now() + TIMEOUT);
        self.driver().ask(ask).await == Ok(Done::Quorum(true))
    }

    /// The version that has every shard of a sealed `epoch`. A seal of the `witness` shows that we lack none.
    pub async fn placing_in(
        self: &Arc<Self>,
        epoch: Epoch,
        witness: ShardId,
    ) -> Result<&Charter, Error> {
        let deadline = now() + TIMEOUT;
        self.learn_charter_by(deadline).await?;
        while self.currency.whole_through.load(Ordering::SeqCst) < epoch.0 {
            if self.newest_report(witness).await?.is_none_or(|it| it.epoch < epoch) {
                in_time(deadline).or(Err(Refusal::NotReady))?;
                tokio::time::sleep(self.charter().timing().epoch() / 8).await;
            }
        }
        Ok(self.charter().placing_in(epoch))
    }
}

impl Call {
    /// See [`Session::check`]. A check keeps others waiting, so it ends if this future is dropped.
    pub async fn check(
        &self,
        demand: Option<Demand>,
        check: impl FnOnce() -> Check + Send + 'static,
        after: Tag,
        deadline: Timestamp,
    ) -> Result<Result<Cleared, Doubt>, Error> {
        let tag = Arc::new(OnceLock::new());
        let mut unwanted = Unwanted(self, Some(tag.clone()));
        let start = move |session: &mut Session, _| {
            Ok((*tag.get_or_init(|| session.check(check(), after, deadline)), None))
        };
        let ended = self.run(demand, Box::new(start)).await;
        unwanted.1 = None;
        let Done::Checked(result) = ended.done? else {
            unreachable!("a check ends with its result")
        };
        Ok(result)
    }
}

/// Cancels a task of a call when it is dropped.
struct Unwanted<'a>(&'a Call, Option<Arc<OnceLock<Tag>>>);

impl Drop for Unwanted<'_> {
    fn drop(&mut self) {
        if let Some(tag) = self.1.take() {
            self.0.driver.cancel(move || tag.get().copied());
        }
    }
}
