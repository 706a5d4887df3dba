//! Confirming an attempt that writes nothing, with no lock and no vote.
//!
//! The replicas check that what it read is still the newest. A counter that takes adds all the time
//! never is, so after such a failure the next attempt *pins* its counters: it reads them as of a
//! time that the replicas named, and the adds after that time do not matter.

use std::collections::BTreeSet;
use std::time::Instant;

use ledgerline_commit::{Done, Doubt, PINNED_AFTER};
use ledgerline_protocol::{Check, Draft, Key, Timestamp};

use super::Run;
use crate::concurrency::Scope;
use crate::driver::in_time;
use crate::read_write_set::ReadWriteSet;
use crate::setback::{Setback, Source};
use crate::{Commit, Error};

/// After so many stale checks it takes locks, which no stream of writers can starve. Locks are of
/// no use on a busy counter, so one that reads a counter tries for longer.
const STALE_CHECKS: u32 = 3;
const STALE_CHECKS_OF_COUNTERS: u32 = 8;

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
    /// The counters among those keys.
    pinned: BTreeSet<Key>,
    /// The latest attempt went to the vote, which needs the newest version of a counter.
    has_voted: bool,
}

impl Run<'_> {
    /// The time at which an attempt wants its place, if it turns out to write nothing.
    fn time(&self) -> Timestamp {
        match self.checks.pinned.is_empty() {
            true => self.client.clock_offset().to_theirs(self.began).max(self.checks.not_before),
            false => self.checks.not_before,
        }
    }

    /// The time as of which an attempt reads counters, unless it is expected to need a vote.
    pub(super) fn counters_as_of(&self) -> Option<Timestamp> {
        let will_vote = self.proves || self.idempotency.is_some() || self.batch_on.is_some();
        (!will_vote && !self.checks.has_voted).then(|| self.time())
    }

    /// Has the replicas confirm `reads`: by a check if it can, and otherwise by a vote.
    pub(super) async fn confirm_reads(&mut self, reads: &ReadWriteSet) -> Result<Effect, Setback> {
        let draft = reads.draft();
        let is_counter = |key: &&Key| self.client.expect_counter(key, true).is_ok();
        let counters: BTreeSet<Key> = draft.reads.keys().filter(is_counter).cloned().collect();
        let tries = if counters.is_empty() { STALE_CHECKS } else { STALE_CHECKS_OF_COUNTERS };
        if self.checks.stale < tries {
            match self.check(&draft).await? {
                Ok(at) => return Ok(Effect::Checked(at)),
                Err(Doubt::Stale { newest }) => return Err(self.pin(counters, newest).await),
                Err(Doubt::TooFew) => {}
            }
        }
        self.note_vote();
        self.vote(draft).await.map(Effect::Committed)
    }

    pub(super) fn note_vote(&mut self) {
        self.checks.has_voted = true;
        self.checks.pinned.clear();
    }

    async fn check(&self, draft: &Draft) -> Result<Result<Timestamp, Doubt>, Error> {
        let (deadline, pinned) = (self.deadlines.sending, &self.checks.pinned);
        let _slots = self.slots_for(draft).await?;
        in_time(deadline)?;
        // A replica clears no one in an epoch that it has closed.
        let oldest = self.client.now() - self.client.charter().timing().close_after() / 2;
        let at = if pinned.is_empty() { self.time().max(oldest) } else { self.time() };
        let check = Check::new(at, draft.reads.clone(), draft.scans.clone(), pinned);
        let (at, sent_at) = (check.at, Instant::now());
        match self.client.driver().ask(move |session| session.check(check, deadline)).await? {
            Done::Checked(Ok(())) => {
                let (limit, took) = (self.client.concurrency(), sent_at.elapsed());
                let shards = draft.shards(self.client.charter())?.into_iter().map(Scope::Shard);
                shards.chain([Scope::Whole]).for_each(|scope| limit.observe(scope, took));
                Ok(Ok(at))
            }
            Done::Checked(Err(doubt)) => Ok(Err(doubt)),
            _ => unreachable!("a check ends with its result"),
        }
    }

    /// Gets ready for the attempt after a stale check.
    async fn pin(&mut self, counters: BTreeSet<Key>, newest: Option<Timestamp>) -> Setback {
        let (stale, not_before) =
            (self.checks.stale + 1, self.time().max(newest.unwrap_or_default()));
        // Without the replicas' word, only our own clock would say that the time is late enough.
        let pinned = if newest.is_some() { counters } else { BTreeSet::new() };
        if !pinned.is_empty() {
            self.slots = None;
            tokio::time::sleep(PINNED_AFTER).await;
        }
        self.checks = Checks { stale, not_before, pinned, has_voted: false };
        Setback { error: Error::Conflict, reason: None, source: Source::Check }
    }
}
