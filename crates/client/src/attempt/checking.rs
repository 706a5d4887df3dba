//! Confirming an attempt that writes nothing, with no lock and no vote.
//!
//! The replicas check that what it read is still the newest. A counter that takes adds all the time
//! never is, so after such failures the check itself reads the counters, at a [`Pause`] in their adds.
//! The next attempt then runs on what has already been confirmed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledgerline_commit::{Cleared, Doubt};
use ledgerline_protocol::{Check, Draft, Entry, Key, Pause, Timestamp};

use super::checks::Checks;
use super::read_write_set::ReadWriteSet;
use super::run::Run;
use crate::control::{Setback, Source, Trip};
use crate::error::Error;
use crate::link::Commit;
use crate::time::{in_time, now};

/// After so many stale checks it takes locks. Those are of no use on a busy counter, and in a slot they only make an
/// attempt longer, so one that can have a pause or a slot tries for longer.
const STALE_CHECKS: u32 = 3;
const STALE_CHECKS_WITH_HELP: u32 = 10;

/// After so many, its counters are taken to be busy. So they are after one that has waited for a stalled add.
const STALE_CHECKS_BEFORE_PAUSE: u32 = 2;

/// How an attempt took effect.
pub(crate) enum Effect {
    Checked(Timestamp),
    Committed(Commit),
}

fn is_among(reads: &ReadWriteSet, confirmed: &ReadWriteSet) -> bool {
    reads.versions().all(|(key, it)| confirmed.seen.get(key).map(Entry::version) == Some(it))
        && reads.scans.iter().all(|scan| confirmed.scans.contains(scan))
}

pub(super) fn again() -> Setback {
    Setback { source: Source::Check, ..Error::Conflict.into() }
}

impl Run<'_> {
    /// Has the replicas confirm `reads`: by a check if it can, and otherwise by a vote.
    pub(super) async fn confirm_reads(&mut self, reads: &ReadWriteSet) -> Result<Effect, Setback> {
        if let Some((attempt, at, confirmed)) = self.checks.confirmed.take()
            && attempt == self.retry.attempts
            && is_among(reads, &confirmed)
        {
            return Ok(Effect::Checked(at));
        }
        let draft = reads.draft();
        let is_counter = |(key, _): &(&Key, &Entry)| self.link.expect_counter(key, true).is_ok();
        let counters = reads.seen.iter().filter(is_counter);
        let counters = BTreeMap::from_iter(counters.map(|(key, it)| (key.clone(), it.clone())));
        let has_help = !counters.is_empty() || self.losses.needs_slot();
        let tries = if has_help { STALE_CHECKS_WITH_HELP } else { STALE_CHECKS };
        if self.checks.stale < tries {
            let busy = counters.keys().filter(|_| self.checks.stale >= STALE_CHECKS_BEFORE_PAUSE);
            match self.check(&draft, busy.cloned().collect()).await? {
                Ok(cleared) => {
                    self.link.require_whole_listings(&draft, cleared.at)?;
                    return self.take_in(reads, cleared);
                }
                Err(Doubt::Stale { newest }) => {
                    return Err(self.note_stale(counters, newest).await);
                }
                Err(Doubt::TooFew) => {}
            }
        }
        self.vote(draft).await.map(Effect::Committed)
    }

    /// How long before a pause its check is sent. Our clock may be behind by as much as the way there takes.
    fn notice(&self) -> Duration {
        let grace = self.link.charter().timing().grace();
        grace / 4 + self.checks.round_trip.min(2 * grace)
    }

    async fn check(
        &mut self,
        draft: &Draft,
        busy: Vec<Key>,
    ) -> Result<Result<Cleared, Doubt>, Error> {
        let (deadline, timing) = (self.reading_deadline(), self.link.charter().timing());
        self.checks.ran_for = now().since(self.retry.began);
        // Waiting for a pause is no load, and says nothing of the load.
        let is_measured = busy.is_empty();
        let demand = if is_measured { Some(self.demand(Trip::Check, draft).await?) } else { None };
        in_time(deadline)?;
        // A replica clears no one in an epoch that it has closed.
        let (link, open_for) = (self.link.clone(), timing.close_after() / 2);
        let oldest = move || link.now() - open_for;
        let mut check =
            Check::new(self.time().max(oldest()), draft.reads.clone(), draft.scans.clone());
        if !busy.is_empty() {
            check.at = check.at.max(self.link.now()) + self.notice();
            check = check.reading(busy, timing);
        }
        // It may wait for a permit for longer than that.
        let check = move || Check { at: check.at.max(oldest()), ..check };
        let sent_at = Instant::now();
        let result = self.call.check(demand, check, self.began_after, deadline).await?;
        if is_measured {
            self.checks.round_trip = sent_at.elapsed();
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
        self.checks.confirmed = Some((self.retry.attempts + 1, at, confirmed));
        Err(again())
    }

    /// Gets ready for the attempt after a stale check. One that needs a pause runs just before it,
    /// so that its records are fresh, and on the `counters` as they were.
    async fn note_stale(
        &mut self,
        counters: BTreeMap<Key, Entry>,
        newest: Option<Timestamp>,
    ) -> Setback {
        let timing = self.link.charter().timing();
        let has_waited = !counters.is_empty() && self.checks.ran_for > timing.grace();
        let stale =
            (self.checks.stale + 1).max(if has_waited { STALE_CHECKS_BEFORE_PAUSE } else { 0 });
        let not_before = self.time().max(newest.unwrap_or_default());
        let Checks { round_trip, ran_for, .. } = self.checks;
        self.checks = Checks { stale, not_before, round_trip, ran_for, ..Checks::default() };
        if !counters.is_empty()
            && (STALE_CHECKS_BEFORE_PAUSE..STALE_CHECKS_WITH_HELP).contains(&stale)
        {
            let earliest = self.link.now() + self.notice();
            let to_run = timing.grace() / 8 + ran_for * 3 / 2;
            let wait = Pause::next(timing, earliest).begins.since(earliest + to_run);
            (self.checks.known, self.checks.is_timed) = (counters, true);
            tokio::time::sleep(wait.min(self.reading_deadline().since(now()))).await;
        }
        again()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::{charter, key};

    use super::*;
    use crate::attempt::{Member, Options};

    #[tokio::test]
    async fn a_reader_that_a_stalled_add_has_delayed_tries_pauses_until_its_call_ends() {
        let member =
            Member::new(ledgerline_protocol::Levels::BUILT, charter(), &key("m0")).unwrap();
        let mut run = Run::new(
            &member,
            &Options { timeout: Duration::from_secs(600), ..Options::default() },
            None,
        );
        run.begin();
        (run.checks.ran_for, run.retry.deadlines.sending) = (Duration::from_secs(1), now());
        let setback = run.note_stale([("acct/m0/main".into(), Entry::Absent)].into(), None).await;
        assert_eq!(run.recover(setback, &ReadWriteSet::default()).await, Ok(()));
        run.begin();
        assert!(run.take_turn(&ReadWriteSet::default()).is_ok());
    }
}
