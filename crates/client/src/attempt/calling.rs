//! The loop of one call: run the closure, save or confirm what it did, and go round again after a setback.
//!
//! The rare steps are boxed. A future is as large as its largest step, and is copied whole when it is spawned.

use std::sync::Arc;

use ledgerline_commit::Session;
use ledgerline_protocol::{Entry, Key, Submission, Timestamp};

use super::checking::{Effect, again};
use super::explaining::Story;
use super::member::Member;
use super::options::Options;
use super::read_cache::Unconfirmed;
use super::read_write_set::ReadWriteSet;
use super::run::Run;
use super::view::View;
use crate::control::Setback;
use crate::error::Error;
use crate::link::{Commit, QUORUM_AWAITED_FOR};
use crate::time::now;

/// A transaction that has taken effect for good.
#[derive(Clone, Debug)]
pub struct Saved<T> {
    /// What the closure returned.
    pub value: T,
    /// How many times the closure ran.
    pub attempts: u32,
    /// Its place in the serial order that snapshots show.
    pub at: Timestamp,
    /// It is there whenever the transaction wrote anything, or [asked for a proof](Options::prove).
    pub commit: Option<Commit>,
}

impl<T> Saved<T> {
    fn new(value: T, attempts: u32, effect: Effect) -> Saved<T> {
        let (at, commit) = match effect {
            Effect::Checked(at) => (at, None),
            Effect::Committed(commit) => (commit.proof.header.ts(), Some(commit)),
        };
        Saved { value, attempts, at, commit }
    }

    /// The commit of a transaction that is known to write, or that asked for a proof.
    ///
    /// # Panics
    ///
    /// If it did neither.
    pub fn expect_commit(&self) -> &Commit {
        self.commit.as_ref().expect("the transaction wrote nothing, and asked for no proof")
    }
}

impl Member {
    /// See [`Client::transact`](crate::Client::transact).
    pub async fn transact<T, E: From<Error>, Work: Future<Output = Result<T, E>>>(
        self: &Arc<Self>,
        options: &Options,
        mut work: impl FnMut(Arc<View>) -> Work,
    ) -> Result<Saved<T>, E> {
        let mut run = Run::new(self, options, None);
        let unconfirmed = Unconfirmed { cache: &self.cache, keys: run.recalled.clone() };
        run.learn_charter().await?;
        let mut story = Story::new();
        loop {
            let view = run.begin();
            story.begin_attempt(run.retry.attempts);
            if run.losses.needs_slot() {
                Box::pin(run.prefetch(&view)).await;
            }
            let result = work(view.clone()).await;
            let mut rw_set = view.end();
            if run.reruns_in_turn(&rw_set) {
                continue;
            }
            if let Some(idempotency) = &run.idempotency {
                let charter = self.link.charter().at(self.link.now());
                idempotency.fill_in(&mut rw_set, result.is_ok(), charter, run.retry.attempts);
                // A failure stands only if the key is unused, so a repeat that is known gets its usual answer.
                if result.is_ok() && rw_set.failed_write.is_none() {
                    let deletes = idempotency.may_have_deleted(&rw_set);
                    let timeout = run.reading_deadline().since(now());
                    rw_set.failed_write = self.rule_out_doubt(deletes, timeout).await.err();
                }
            }
            if result.is_ok() {
                view.consult(&mut rw_set).await;
            }
            story.end_reading(&run);
            // Or its batch would have to be copied to take it in.
            rw_set.earlier = None;
            let is_sound = result.is_ok() && rw_set.failed_write.is_none();
            if is_sound
                && run.has_company()
                && run.checks_rules
                && let Err(setback) = Box::pin(run.screen(&mut rw_set)).await
            {
                Box::pin(story.recover(&mut run, setback, &rw_set)).await?;
                continue;
            }
            let setback = match (result, rw_set.failed_write.clone()) {
                (Ok(value), None) => match run.save(&rw_set).await {
                    Ok(effect) => {
                        unconfirmed.confirm();
                        return Ok(Saved::new(value, run.retry.attempts, effect));
                    }
                    Err(
                        denial @ Setback {
                            error: Error::Denied(_) | Error::AlreadyExists { .. },
                            ..
                        },
                    ) if !denial.is_shared() => {
                        Box::pin(run.confirm_anew(&rw_set)).await.err().unwrap_or(denial)
                    }
                    Err(setback) => setback,
                },
                (result, failed_write) => match Box::pin(run.fail(&rw_set)).await {
                    Ok(()) => {
                        let is_denied = failed_write.as_ref().is_some_and(Error::may_be_amended);
                        if (is_denied || rw_set.was_denied) && Box::pin(run.misjudged()).await? {
                            continue;
                        }
                        unconfirmed.confirm();
                        failed_write.iter().for_each(|error| story.fail(&run, error, &rw_set));
                        let error = failed_write.map(E::from).or(result.err());
                        return Err(error.expect("the closure or a write has failed"));
                    }
                    Err(setback) => setback,
                },
            };
            if setback.is_own_denial() && Box::pin(run.misjudged()).await? {
                continue;
            }
            Box::pin(story.recover(&mut run, setback, &rw_set)).await?;
        }
    }

    /// Builds what was done in a [detached](View::detached) view, without checking or sending it.
    pub async fn draft(self: &Arc<Self>, view: &View) -> Result<Submission, Error> {
        let mut rw_set = view.end();
        view.consult(&mut rw_set).await;
        if let Some(error) = rw_set.failed_write {
            return Err(error);
        }
        let (link, mut draft) = (self.link.clone(), rw_set.draft());
        self.cover(&mut draft, &view.reading, false, 0).await?;
        for shard in draft.shards(link.placing())? {
            link.check_clock(shard).await;
        }
        let build = move |session: &Session, now| link.build(&draft, session.aim(now, 0));
        self.link.driver().inspect(build).await?
    }
}

impl Run<'_> {
    /// Comes before the first attempt. It waits out an outage for as long as any attempt would.
    async fn learn_charter(&mut self) -> Result<(), Error> {
        if !self.link.currency.is_current() {
            self.retry.deadlines.begin_outage();
            self.link.learn_charter_by(self.retry.deadlines.sending).await?;
            if now().since(self.retry.called_at) <= QUORUM_AWAITED_FOR {
                self.retry.deadlines.end_outage(now());
            }
        }
        Ok(())
    }

    /// Whether the latest attempt, which this client has denied, went by a charter that is not the one in force.
    async fn misjudged(&mut self) -> Result<bool, Error> {
        self.tickets.clear();
        Ok(!self.link.confirms(self.basis, self.retry.deadlines.outcome).await?)
    }

    async fn save(&mut self, rw_set: &ReadWriteSet) -> Result<Effect, Setback> {
        self.take_turn(rw_set)?;
        if self.has_company()
            && let Some(outcome) = Box::pin(self.join(rw_set)).await
        {
            outcome.map(Effect::Committed)
        } else if rw_set.writes.is_empty() && rw_set.has_read() && !self.proves {
            let effect = Box::pin(self.confirm_reads(rw_set)).await?;
            self.trust_recalled(rw_set);
            Ok(effect)
        } else {
            let outcome = self.save_alone(rw_set).await;
            rw_set.share_of(outcome, &rw_set.audience).map(Effect::Committed)
        }
    }

    /// Like [`confirm`](Self::confirm), but in its turn if it asked for a batch. What it read is then
    /// voted on with the batch, and its failure stands only if that is saved.
    async fn fail(&mut self, rw_set: &ReadWriteSet) -> Result<(), Setback> {
        let reads = self.reads_behind_failure(rw_set)?;
        if self.batch_on.is_some() && reads.has_read() {
            self.take_turn(rw_set)?;
            if self.has_company()
                && let Some(outcome) = self.join(&reads).await
            {
                return outcome.map(drop);
            }
        }
        self.confirm(rw_set).await
    }

    /// Like [`confirm`](Self::confirm), for a denial that may rest on what was found after the reads: a key
    /// that is taken, or a balance. They must still hold now, so no earlier answer counts as a clearance.
    async fn confirm_anew(&mut self, rw_set: &ReadWriteSet) -> Result<(), Setback> {
        self.began_after = self.call.driver.last_tag();
        self.confirm(rw_set).await
    }

    /// Checks that an attempt which failed had seen a true state, and was not a repeat.
    async fn confirm(&mut self, rw_set: &ReadWriteSet) -> Result<(), Setback> {
        let reads = self.reads_behind_failure(rw_set)?;
        if !reads.has_read() {
            return Ok(());
        }
        match self.confirm_reads(&reads).await {
            Err(denial @ Setback { error: Error::Denied(_), .. }) => {
                Box::pin(self.rule_out_own_fault(rw_set)).await.and(Err(denial))
            }
            result => result.map(drop),
        }
    }

    /// For an attempt whose reads the replicas will not confirm, since they are too many or no longer allowed.
    /// That denial stands only if they were all read afresh, and the call is no repeat.
    async fn rule_out_own_fault(&mut self, rw_set: &ReadWriteSet) -> Result<(), Setback> {
        if !rw_set.recalled.is_empty() {
            self.member.cache.forget(&rw_set.recalled);
            return Err(again());
        }
        let reads = ReadWriteSet { seen: self.unused_key(rw_set).collect(), ..Default::default() };
        if reads.has_read() { self.confirm_reads(&reads).await.map(drop) } else { Ok(()) }
    }

    /// What holds if the call is no repeat.
    fn unused_key(&self, rw_set: &ReadWriteSet) -> impl Iterator<Item = (Key, Entry)> {
        let keyed = self.idempotency.iter().filter(|it| rw_set.writes.contains_key(&it.record));
        keyed.map(|it| (it.record.clone(), Entry::Absent))
    }

    fn reads_behind_failure(&self, rw_set: &ReadWriteSet) -> Result<ReadWriteSet, Setback> {
        if let Some(error @ (Error::Conflict | Error::Unavailable(_))) = &rw_set.failed_read {
            return Err(error.clone().into());
        }
        let mut reads = rw_set.reads();
        reads.seen.extend(self.unused_key(rw_set));
        Ok(reads)
    }
}
