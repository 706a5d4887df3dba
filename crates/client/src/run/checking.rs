//! Confirming an attempt that writes nothing, with no lock and no vote.
//!
//! The replicas check that what it read is still the newest. A counter that takes adds all the time
//! never is, so after such failures the check itself reads the counters, at a [`Pause`] in their adds.
//! The next attempt then runs on what has already been confirmed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledgerline_commit::{Cleared, Done, Doubt, Session};
use ledgerline_protocol::{Check, Draft, Entry, Key, Pause, Timestamp};

use super::Run;
use crate::concurrency::{Scope, Trip};
use crate::driver::{in_time, now};
use crate::read_write_set::ReadWriteSet;
use crate::setback::{Setback, Source};
use crate::{Commit, Error};

/// After so many stale checks it takes locks, which no stream of writers can starve. Locks are of
/// no use on a busy counter, so one that reads a counter tries for longer.
const STALE_CHECKS: u32 = 3;
const STALE_CHECKS_OF_COUNTERS: u32 = 10;

/// After so many, its counters are taken to be busy. So they are after one that has waited for a stalled add.
const STALE_CHECKS_BEFORE_PAUSE: u32 = 2;

/// How an attempt took effect.
pub(crate) enum Effect {
    Checked(Timestamp),
    Committed(Commit),
}

/// What a transaction's checks have shown so far.
#[derive(Default)]
pub(super) struct Checks {
    stale: u32,
    /// It is after every write to the keys last checked that was saved before that check.
    not_before: Timestamp,
    /// What the next attempt is to take in place of reads.
    known: BTreeMap<Key, Entry>,
    /// Reads that held together at a time, and the attempt that is run on them.
    confirmed: Option<(u32, Timestamp, ReadWriteSet)>,
    /// The latest attempt went to the vote, which needs the newest version of a counter.
    has_voted: bool,
    /// The latest attempt, or the next, is timed for a pause or follows one.
    is_paused: bool,
    /// How long the last check that waited for no pause took, and the last attempt before its check.
    round_trip: Duration,
    ran_for: Duration,
}

impl Checks {
    /// Whether the next attempt is to begin at once, since it is timed for a pause or follows one.
    pub fn is_in_step(&self) -> bool {
        !self.known.is_empty()
    }

    /// Whether this `attempt` runs on reads that are confirmed, and so may have nothing to send.
    pub fn is_confirmed(&self, attempt: u32) -> bool {
        self.confirmed.as_ref().is_some_and(|(number, ..)| *number == attempt)
    }

    pub fn take_known(&mut self) -> BTreeMap<Key, Entry> {
        std::mem::take(&mut self.known)
    }
}

fn is_among(reads: &ReadWriteSet, confirmed: &ReadWriteSet) -> bool {
    reads.versions().all(|(key, it)| confirmed.seen.get(key).map(Entry::version) == Some(it))
        && reads.scans.iter().all(|scan| confirmed.scans.contains(scan))
}

fn again() -> Setback {
    Setback { error: Error::Conflict, reason: None, source: Source::Check }
}

impl Run<'_> {
    /// Until when it may begin an attempt, and read. A check leaves no outcome to wait for, and the one
    /// pause that a hostile payer cannot spoil may be a whole cycle away.
    pub(super) fn reading_deadline(&self) -> Timestamp {
        if self.checks.is_paused { self.deadlines.outcome } else { self.deadlines.sending }
    }

    /// The time at which an attempt wants its place, if it turns out to write nothing.
    fn time(&self) -> Timestamp {
        self.client.clock().offset().to_theirs(self.began).max(self.checks.not_before)
    }

    /// The time as of which an attempt reads counters, unless it is expected to need a vote.
    pub(super) fn counters_as_of(&self) -> Option<Timestamp> {
        let will_vote = self.proves || self.idempotency.is_some() || self.batch_on.is_some();
        (!will_vote && !self.checks.has_voted).then(|| self.time())
    }

    /// Has the replicas confirm `reads`: by a check if it can, and otherwise by a vote.
    pub(super) async fn confirm_reads(&mut self, reads: &ReadWriteSet) -> Result<Effect, Setback> {
        if let Some((attempt, at, confirmed)) = self.checks.confirmed.take()
            && attempt == self.attempts
            && is_among(reads, &confirmed)
        {
            return Ok(Effect::Checked(at));
        }
        let draft = reads.draft();
        let is_counter = |(key, _): &(&Key, &Entry)| self.client.expect_counter(key, true).is_ok();
        let counters = reads.seen.iter().filter(is_counter);
        let counters = BTreeMap::from_iter(counters.map(|(key, it)| (key.clone(), it.clone())));
        let tries = if counters.is_empty() { STALE_CHECKS } else { STALE_CHECKS_OF_COUNTERS };
        if self.checks.stale < tries {
            let busy = counters.keys().filter(|_| self.checks.stale >= STALE_CHECKS_BEFORE_PAUSE);
            match self.check(&draft, busy.cloned().collect()).await? {
                Ok(cleared) => return self.take_in(reads, cleared),
                Err(Doubt::Stale { newest }) => {
                    return Err(self.note_stale(counters, newest).await);
                }
                Err(Doubt::TooFew) => {}
            }
        }
        self.note_vote();
        self.vote(draft).await.map(Effect::Committed)
    }

    pub(super) fn note_vote(&mut self) {
        (self.checks.has_voted, self.checks.is_paused, self.checks.confirmed) = (true, false, None);
    }

    /// How long before a pause its check is sent. Our clock may be behind by as much as the way there takes.
    fn notice(&self) -> Duration {
        let grace = self.client.charter().timing().grace();
        grace / 4 + self.checks.round_trip.min(2 * grace)
    }

    async fn check(
        &mut self,
        draft: &Draft,
        busy: Vec<Key>,
    ) -> Result<Result<Cleared, Doubt>, Error> {
        let (deadline, timing) = (self.reading_deadline(), self.client.charter().timing());
        self.checks.ran_for = now().since(self.began);
        // Waiting for a pause is no load, and says nothing of the load.
        let slots = if busy.is_empty() { Some(self.slots_for(draft).await?) } else { None };
        in_time(deadline)?;
        // A replica clears no one in an epoch that it has closed.
        let oldest = self.client.now() - timing.close_after() / 2;
        let mut check =
            Check::new(self.time().max(oldest), draft.reads.clone(), draft.scans.clone());
        if !busy.is_empty() {
            check.at = check.at.max(self.client.now()) + self.notice();
            check = check.reading(busy, timing);
            self.slots = None;
        }
        let (after, sent_at) = (self.began_after, Instant::now());
        let start = move |session: &mut Session| session.check(check, after, deadline);
        let Done::Checked(result) = self.client.driver().ask_while_wanted(start).await? else {
            unreachable!("a check ends with its result")
        };
        if slots.is_some() {
            self.checks.round_trip = sent_at.elapsed();
        }
        if result.is_ok() && slots.is_some() {
            let (limit, took) = (self.client.concurrency(), self.checks.round_trip);
            let shards = draft.shards(self.client.charter())?.into_iter().map(Scope::Shard);
            shards.chain([Scope::Whole]).for_each(|scope| limit.observe(scope, Trip::Check, took));
        }
        Ok(result)
    }

    /// A check has passed. If the attempt ran on other `counters`, it is run again on these.
    fn take_in(
        &mut self,
        reads: &ReadWriteSet,
        Cleared { at, counters }: Cleared,
    ) -> Result<Effect, Setback> {
        if counters.iter().all(|(key, entry)| reads.seen[key] == *entry) {
            return Ok(Effect::Checked(at));
        }
        let mut confirmed = reads.reads();
        confirmed.seen.extend(counters);
        self.checks.known = confirmed.seen.clone();
        self.checks.confirmed = Some((self.attempts + 1, at, confirmed));
        Err(again())
    }

    /// Gets ready for the attempt after a stale check. One that needs a pause runs just before it,
    /// so that its records are fresh, and on the `counters` as they were.
    async fn note_stale(
        &mut self,
        counters: BTreeMap<Key, Entry>,
        newest: Option<Timestamp>,
    ) -> Setback {
        let timing = self.client.charter().timing();
        let has_waited = !counters.is_empty() && self.checks.ran_for > timing.grace();
        let stale =
            (self.checks.stale + 1).max(if has_waited { STALE_CHECKS_BEFORE_PAUSE } else { 0 });
        let not_before = self.time().max(newest.unwrap_or_default());
        let Checks { round_trip, ran_for, .. } = self.checks;
        self.checks = Checks { stale, not_before, round_trip, ran_for, ..Checks::default() };
        if !counters.is_empty()
            && (STALE_CHECKS_BEFORE_PAUSE..STALE_CHECKS_OF_COUNTERS).contains(&stale)
        {
            let earliest = self.client.now() + self.notice();
            let to_run = timing.grace() / 8 + ran_for * 3 / 2;
            let wait = Pause::next(timing, earliest).begins.since(earliest + to_run);
            (self.slots, self.checks.known, self.checks.is_paused) = (None, counters, true);
            tokio::time::sleep(wait.min(self.reading_deadline().since(now()))).await;
        }
        again()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::{charter, key};

    use super::*;
    use crate::{Client, Options};

    #[tokio::test]
    async fn a_reader_that_a_stalled_add_has_delayed_tries_pauses_until_its_call_ends() {
        let client = Client::connect(charter().clone(), &key("m0")).await.unwrap();
        let mut run =
            Run::new(&client, &Options { timeout: Duration::from_secs(600), ..Options::default() });
        run.begin().unwrap();
        (run.checks.ran_for, run.deadlines.sending) = (Duration::from_secs(1), now());
        let setback = run.note_stale([("acct/m0/main".into(), Entry::Absent)].into(), None).await;
        assert_eq!(run.recover(setback, &ReadWriteSet::default()).await, Ok(()));
        run.begin().unwrap();
        assert!(run.take_turn(&ReadWriteSet::default()).is_ok());
    }
}
