//! A batch: calls that have run in turn at one key, and commit as one transaction.
//!
//! It is open while calls join it. Then it is sent, and then it is over, with one outcome for all.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_protocol::{Charter, Key, Submission, Write, limits};
use tokio::sync::watch;

use super::read_cache::table_of;
use super::read_write_set::{ReadWriteSet, Weight};
use crate::control::{Deadlines, Setback};
use crate::error::{Error, Outage};
use crate::link::Commit;

/// Bounds how long the first call of a batch waits for the others to run.
pub(crate) const MOST_CALLS: usize = 1_000;

pub(crate) struct Batch {
    /// All that its calls have read from the replicas, and their writes laid one over another.
    pub rw_set: Arc<ReadWriteSet>,
    pub calls: usize,
    pub progress: Progress,
    /// The version of the charter whose rules each of its calls keeps. Voters see only each key's last write, so it
    /// may be stamped under no other.
    pub version: u32,
    /// Its `rw_set` once no more can join, for its seats.
    closed: Arc<OnceLock<Arc<ReadWriteSet>>>,
    /// The most calls that each of its calls is willing to be one of.
    room: usize,
    /// Upper bounds on what any one shard will be sent.
    keys: usize,
    bytes: usize,
}

impl Batch {
    pub fn new() -> Batch {
        let progress = Progress(watch::Sender::new(Stage::Open));
        let (rw_set, closed) = Default::default();
        Batch {
            rw_set,
            calls: 0,
            progress,
            version: 0,
            closed,
            room: MOST_CALLS,
            keys: 0,
            bytes: 0,
        }
    }

    /// All that its calls have done, which is now to be sent.
    pub fn close(&self) -> &ReadWriteSet {
        self.closed.get_or_init(|| self.rw_set.clone())
    }

    /// Whether it can take a call that is to be one of at most `room`.
    pub fn has_room(&self, room: usize) -> bool {
        self.calls < self.room.min(room) && self.progress.is_open()
    }

    pub fn concerns_others(&self, call: &ReadWriteSet) -> bool {
        self.calls > 0 && !self.rw_set.audience.has_parties_of(&call.audience)
    }

    pub fn added_to(&self, account: &Key) -> i64 {
        if let Some(Write::Add(sum)) = self.rw_set.writes.get(account) { *sum } else { 0 }
    }

    /// Whether it and `call` move an account with a credit limit in opposite ways. Voters see only the sum, in which
    /// one call's credit could hide another's overdraft.
    pub fn offsets(&self, call: &ReadWriteSet, charter: &Charter) -> bool {
        call.writes.iter().any(|(key, write)| {
            matches!(write, Write::Add(amount) if amount.signum() * self.added_to(key).signum() < 0)
                && charter.locate(key).is_ok_and(|it| it.credit_line(charter).is_some())
        })
    }

    /// Whether `call` replaces one of its writes whose rules use `now`. Voters see only the last write, so the one
    /// before would be saved at a time at which no one had checked it.
    pub fn has_timed_write_under(&self, call: &ReadWriteSet, charter: &Charter) -> bool {
        let is_timed = |key: &Key| {
            matches!(self.rw_set.writes.get(key), Some(Write::Put(_) | Write::Delete))
                && charter.locate(key).is_ok_and(|it| it.uses_now())
        };
        charter.uses_now() && call.writes.keys().any(is_timed)
    }

    /// Adds a call that has run on top of it, and has this `weight`. Returns no seat if the two cannot be one
    /// transaction.
    pub fn take(&mut self, call: &ReadWriteSet, weight: Weight, room: usize) -> Option<Seat> {
        let Weight { bytes, version } = weight;
        let only_read = call.seen.keys().filter(|key| !call.writes.contains_key(*key));
        let is_new = |key: &&Key| {
            !self.rw_set.seen.contains_key(*key) && !self.rw_set.writes.contains_key(*key)
        };
        let keys = self.keys + only_read.chain(call.writes.keys()).filter(is_new).count();
        let new_scans = call.scans.iter().filter(|scan| !self.rw_set.scans.contains(scan));
        let new_scans: Vec<_> = new_scans.cloned().collect();
        let fits = self.has_room(room)
            && (self.calls == 0 || self.version == version)
            && keys <= limits::PART_KEYS
            && self.bytes + bytes <= limits::PART_BYTES
            && self.rw_set.scans.len() + new_scans.len() <= limits::PART_SCANS;
        if !fits
            || !call.presumed.is_empty()
            || !self.agrees_with(call)
            || self.is_hidden_from(call)
        {
            return None;
        }
        (self.keys, self.bytes, self.version) = (keys, self.bytes + bytes, version);
        (self.calls, self.room) = (self.calls + 1, self.room.min(room));
        let all = Arc::make_mut(&mut self.rw_set);
        all.audience.join(&call.audience, &call.writes, self.calls == 1);
        all.aside.extend(call.aside.clone());
        all.balances.extend(call.balances.clone());
        all.seen.extend(call.seen.clone());
        all.recalled.extend_from_slice(&call.recalled);
        all.expected_absent.extend_from_slice(&call.expected_absent);
        all.scans.extend(new_scans);
        all.listed_across.extend(&call.listed_across);
        all.assumed_absent.extend_from_slice(&call.assumed_absent);
        call.writes.iter().for_each(|(key, write)| all.write(key.clone(), write.clone()));
        Some(Seat { progress: self.progress.clone(), batch: self.closed.clone() })
    }

    /// Whether a vote on both together checks all that `call` relies on. A part names one version
    /// of a key and one write, so neither may hide what the other knows of it.
    fn agrees_with(&self, call: &ReadWriteSet) -> bool {
        let ReadWriteSet { seen, writes, .. } = &*self.rw_set;
        let is_set = |key: &Key| matches!(writes.get(key), Some(Write::Put(_) | Write::Delete));
        let holds = |key: &Key, version| {
            !is_set(key) && seen.get(key).is_none_or(|entry| entry.version() == version)
        };
        let adds_up = |(key, write): (&Key, &Write)| match (writes.get(key), write) {
            (Some(Write::Add(sum)), Write::Add(amount)) => (sum + amount).abs() <= limits::AMOUNT,
            _ => true,
        };
        call.versions().all(|(key, version)| holds(key, version)) && call.writes.iter().all(adds_up)
    }

    /// Whether `call` has read an index, or any other table that is derived from one that the batch
    /// writes. Those rows are made only when the batch is built, so `call` has not seen them.
    fn is_hidden_from(&self, call: &ReadWriteSet) -> bool {
        let read = call.seen.keys().chain(call.scans.iter().map(|scan| &scan.range.prefix));
        let is_derived_from = |table: &str, written: &Key| {
            table.strip_prefix(table_of(written)).is_some_and(|rest| rest.starts_with('.'))
        };
        let mut derived = read.map(table_of).filter(|table| table.contains('.'));
        derived.any(|table| self.rw_set.writes.keys().any(|key| is_derived_from(table, key)))
    }
}

/// A batch that has not been sent, with how its calls need it to be.
pub(crate) struct Gathering {
    pub batch: Batch,
    pub deadlines: Deadlines,
    pub overtaken: u32,
}

/// How far a batch has come, as its calls and its sender all see it.
#[derive(Clone)]
pub(crate) struct Progress(watch::Sender<Stage>);

enum Stage {
    Open,
    Sent(Submission),
    Over(Result<Commit, Setback>),
}

impl Progress {
    pub fn is_open(&self) -> bool {
        matches!(*self.0.borrow(), Stage::Open)
    }

    pub fn is(&self, other: &Progress) -> bool {
        self.0.same_channel(&other.0)
    }

    /// Says whether `submission` may be sent, which it may not if a call has left.
    pub fn commit_to(&self, submission: &Submission) -> bool {
        self.advance(|stage| matches!(stage, Stage::Open), || Stage::Sent(submission.clone()))
    }

    pub fn end(&self, outcome: Result<Commit, Setback>) {
        self.advance(|stage| !matches!(stage, Stage::Over(_)), || Stage::Over(outcome));
    }

    fn advance(&self, from: fn(&Stage) -> bool, to: impl FnOnce() -> Stage) -> bool {
        self.0.send_if_modified(|stage| from(stage).then(|| *stage = to()).is_some())
    }
}

/// A call's place in a batch. Later calls have seen its writes, so if it is dropped before the batch
/// is sent, the batch is given up and they run again.
pub(crate) struct Seat {
    progress: Progress,
    batch: Arc<OnceLock<Arc<ReadWriteSet>>>,
}

impl Seat {
    /// Waits for the batch's outcome, which is unknown to this `call` if its own `patience` ends first.
    pub async fn outcome(self, call: &ReadWriteSet, patience: Duration) -> Result<Commit, Setback> {
        let mut stage = self.progress.0.subscribe();
        let over = stage.wait_for(|stage| matches!(stage, Stage::Over(_)));
        drop(tokio::time::timeout(patience, over).await);
        if self.leave() {
            return Err(Error::from(Outage::TimedOut).into());
        }
        let outcome = match &*stage.borrow() {
            Stage::Open => unreachable!("a batch that cannot be left is no longer open"),
            Stage::Sent(sent) => Err(Error::unknown(sent.clone()).into()),
            Stage::Over(outcome) => outcome.clone(),
        };
        match self.batch.get() {
            Some(all) => call.share_of(outcome, &all.audience),
            None => outcome,
        }
    }

    fn leave(&self) -> bool {
        let given_up = || Stage::Over(Err(Setback::sibling()));
        self.progress.advance(|stage| matches!(stage, Stage::Open), given_up)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Entry, Stamp};

    use super::*;

    fn call(does: impl FnOnce(&mut ReadWriteSet)) -> ReadWriteSet {
        let mut call = ReadWriteSet::default();
        does(&mut call);
        call
    }

    #[test]
    fn it_takes_no_call_whose_reads_its_vote_would_not_check() {
        let record = || Entry::Record { stamp: Stamp::default(), value: "".into() };
        let mut batch = Batch::new();
        let first = call(|call| {
            call.see("read".into(), record());
            call.write("put".into(), Write::Put("".into()));
            call.write("added".into(), Write::Add(limits::AMOUNT));
        });
        let _seat = batch.take(&first, Weight::default(), MOST_CALLS).unwrap();
        for misfit in [
            call(|call| _ = call.see("read".into(), Entry::Absent)),
            call(|call| _ = call.see("put".into(), record())),
            call(|call| _ = call.assume_absent(&"read".into())),
            call(|call| _ = call.assume_absent(&"put".into())),
            call(|call| call.write("added".into(), Write::Add(1))),
        ] {
            assert!(batch.take(&misfit, Weight::default(), MOST_CALLS).is_none());
        }
        assert!(
            batch
                .take(&call(|call| _ = call.see("read".into(), record())), Weight::default(), 2)
                .is_some()
        );
    }

    #[test]
    fn its_calls_keep_the_rules_of_one_version_of_the_charter() {
        let (mut batch, call) = (Batch::new(), ReadWriteSet::default());
        let seats = [2, 3, 1, 2].map(|version| batch.take(&call, Weight { bytes: 0, version }, 9));
        assert_eq!(seats.each_ref().map(Option::is_some), [true, false, false, true]);
    }

    #[test]
    fn it_is_no_larger_than_its_most_wary_call_allows() {
        let (mut batch, call) = (Batch::new(), ReadWriteSet::default());
        let seats = [3, 1, 9, 9, 9].map(|room| batch.take(&call, Weight::default(), room));
        assert_eq!(seats.each_ref().map(Option::is_some), [true, false, true, true, false]);
    }
}
