//! Asking a shard for its chain of charters and its time, and knowing when to.
//!
//! A client asks before it first needs either, and again now and then while it is in use.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt, Shared, TryFutureExt};
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use ledgerline_protocol::quorum::{OVERLAP, RESPONSIVE, VOUCH};
use ledgerline_protocol::{
    Charter, ClockOffset, Health, Levels, MemberId, ReplicaId, SecretKey, ShardId, Timestamp,
};
use tokio::time::timeout;

use super::clock::{Check, Sample, apart, are_vague, stepped};
use super::shared::{Basis, Link};
use crate::error::{Error, Outage};
use crate::time::{TIMEOUT, in_time, now};

pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(10);

/// How long to wait for what a liar can withhold: a fifth answer, or a link that only it claims. A second
/// shard, which may be down, gets as long.
const STRAGGLER_AWAITED_FOR: Duration = Duration::from_millis(250);

/// A clock that drifts by 500 parts in a million gains 15 ms in this time.
const CHECK_EVERY: Duration = Duration::from_secs(30);

/// A correction that is older belongs to a client that has been idle, perhaps for days, and is not used.
const TRUSTED_FOR: Duration = Duration::from_secs(40);

/// How soon it asks again if too few answered, or if replicas seem to dislike its timestamps.
const RECHECK_AFTER: Duration = Duration::from_secs(1);

/// How long replicas have to tell the time. If they do not, the last correction stands.
const PATIENCE: Duration = Duration::from_secs(1);

/// Five of a shard's answers, or four if the fifth takes longer than `patience`.
pub(crate) async fn from_a_quorum<T>(
    answers: impl Stream<Item = T>,
    patience: Duration,
) -> Option<Vec<T>> {
    let mut answers = std::pin::pin!(answers.fuse());
    let mut heard: Vec<T> = answers.as_mut().take(OVERLAP).collect().await;
    let rest = answers.take(RESPONSIVE - OVERLAP).collect::<Vec<T>>();
    heard.extend(timeout(patience, rest).await.unwrap_or_default());
    (heard.len() >= OVERLAP).then_some(heard)
}

/// What a quorum of one shard has said of its chains and its clocks.
struct Survey {
    /// The version of the longest chain that two replicas claim, and of the longest that any does.
    vouched: u32,
    claimed: u32,
    /// Four replicas have no more than this.
    conceded: u32,
    samples: Vec<Sample>,
}

impl Link {
    /// Makes sure that its chain of charters is the newest.
    pub async fn learn_charter_by(self: &Arc<Self>, deadline: Timestamp) -> Result<(), Error> {
        while !self.currency.is_current() {
            // Boxed, since it is rare and would make the future of every call large.
            Box::pin(self.ask_for_charter(deadline)).await?;
        }
        self.check_level()
    }

    pub fn check_level(&self) -> Result<(), Error> {
        self.chain.require_level(|| self.now())
    }

    async fn ask_for_charter(self: &Arc<Self>, deadline: Timestamp) -> Result<(), Error> {
        in_time(deadline)?;
        // A task of its own, so that it gets done however impatient each caller is.
        if let Ok(turn) = self.currency.asking.clone().try_lock_owned() {
            let link = self.clone();
            tokio::spawn(async move { drop((link.newest_charter().await, turn)) });
        }
        drop(timeout(deadline.since(now()), self.currency.asking.lock()).await);
        self.check_level()?;
        if self.currency.is_current() { Ok(()) } else { self.driver().check_welcome().await }
    }

    /// The chain of charters, once four replicas of some shard say that theirs is no longer.
    pub async fn newest_charter(&self) -> Result<Arc<Charter>, Error> {
        let mut may_ask_again = true;
        loop {
            let basis @ Basis { newest: known, .. } = self.basis();
            let surveys = self.survey_two_shards().await;
            if surveys.is_err() {
                self.check_level().and(self.driver().check_welcome().await)?;
            }
            let surveys = self.check_level().and(surveys)?;
            // A link proves itself, so even one replica's claim is worth a short wait.
            if surveys.iter().any(|it| it.vouched > known) {
                timeout(TIMEOUT, self.until_past(known)).await.or(Err(Outage::TimedOut))?;
            } else if surveys.iter().any(|it| it.claimed > known) {
                _ = timeout(STRAGGLER_AWAITED_FOR, self.until_past(known)).await;
            }
            // Some of those who answered may have lost their seats. They must not even tell the time,
            // or they could put our clock back to when they had them.
            if self.basis() != basis {
                continue;
            }
            let survey = surveys.iter().find(|it| it.conceded <= known).ok_or(Outage::TimedOut)?;
            self.correct_clock(&survey.samples);
            // Only once, since it may be the way there that is slow.
            if are_vague(&survey.samples) && std::mem::take(&mut may_ask_again) {
                continue;
            }
            if self.basis() == basis {
                self.currency.confirm();
                return Ok(self.charter().clone());
            }
        }
    }

    /// The newest chain, for a `key` that may be only in a later version than `charter` has.
    pub async fn fetch_chain(
        levels: Levels,
        charter: Arc<Charter>,
        key: &SecretKey,
    ) -> Result<Arc<Charter>, Error> {
        // No question about the chain names a member.
        Link::of(MemberId(0), levels, charter, key)?.newest_charter().await
    }

    /// Of the first two shards to answer, since an old file may name a whole quorum of retired keys.
    async fn survey_two_shards(&self) -> Result<Vec<Survey>, Error> {
        let asked: FuturesUnordered<_> =
            self.charter().shards().map(|it| self.survey(it)).collect();
        let mut surveys = asked.filter_map(|survey| std::future::ready(survey.ok())).fuse();
        let first = surveys.next().await.ok_or(Outage::NoQuorum(ShardId(0)))?;
        let second = timeout(STRAGGLER_AWAITED_FOR, surveys.next()).await.unwrap_or_default();
        Ok([first].into_iter().chain(second).collect())
    }

    pub(super) async fn until_past(&self, version: u32) {
        while self.charter().version() <= version {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn survey(&self, shard: ShardId) -> Result<Survey, Error> {
        let asked: FuturesUnordered<_> = shard.replicas().map(|it| self.timed_health(it)).collect();
        let answers = asked.filter_map(|answer| std::future::ready(answer.ok()));
        let answers = from_a_quorum(answers, STRAGGLER_AWAITED_FOR).await;
        let answers = answers.ok_or(Outage::NoQuorum(shard))?.into_iter();
        let (mut versions, samples): (Vec<_>, _) =
            answers.map(|(health, sample)| (health.charter, sample)).unzip();
        versions.sort_unstable_by(|a, b| b.cmp(a));
        let conceded = versions[versions.len() - OVERLAP];
        Ok(Survey { vouched: versions[VOUCH - 1], claimed: versions[0], conceded, samples })
    }

    fn is_a_jump(&self, from: ClockOffset, to: ClockOffset) -> bool {
        apart(from, to) > self.charter().timing().grace() / 2
    }

    /// Makes [`now`](Self::now) good, by asking `shard` if that is due. It waits only if replicas have not
    /// lately told the time, or the member's clock has jumped, and then for a second at most.
    pub async fn check_clock(self: &Arc<Self>, shard: ShardId) {
        if let Some(done) = self.urgent_check(shard, CHECK_EVERY) {
            done.await;
        }
    }

    /// The same, but it leaves most of the time until `deadline` for the work that needs the clock.
    pub async fn check_clock_before(self: &Arc<Self>, shard: ShardId, deadline: Timestamp) {
        if let Some(done) = self.urgent_check(shard, CHECK_EVERY) {
            let _ = tokio::time::timeout(deadline.since(now()) / 2, done).await;
        }
    }

    /// Asks `shard` in the background, unless it has just been asked: its clocks may have stepped.
    pub fn doubt_clock(self: &Arc<Self>, shard: ShardId) {
        self.urgent_check(shard, RECHECK_AFTER);
    }

    /// Starts a check if the last is more than `good_for` old. Returns any that is to be waited for.
    fn urgent_check(
        self: &Arc<Self>,
        shard: ShardId,
        good_for: Duration,
    ) -> Option<Shared<BoxFuture<'static, bool>>> {
        let mut last = self.clock.check.lock();
        let (began, stepped) = (Instant::now(), stepped());
        // The first check need not be waited for if the time came with the charter.
        let before = last.as_ref().map_or(self.clock.stepped_when_told(), |check| check.stepped);
        let is_urgent = self.is_a_jump(before, stepped);
        let is_due = |check: &Check| {
            let has_failed = check.done.peek() == Some(&false);
            began - check.began > if has_failed { RECHECK_AFTER } else { good_for }
        };
        if is_urgent || last.as_ref().is_none_or(is_due) {
            let (link, is_urgent) = (self.clone(), is_urgent || self.clock.age() > TRUSTED_FOR);
            let asking = tokio::spawn(async move { link.ask_the_time(shard).await });
            let done = asking.map(Result::unwrap_or_default).boxed().shared();
            tokio::spawn(done.clone());
            *last = Some(Check { began, stepped, is_urgent, done });
        }
        let awaited = last.as_ref().filter(|it| it.is_urgent && it.done.peek().is_none());
        awaited.map(|check| check.done.clone())
    }

    async fn ask_the_time(self: &Arc<Self>, shard: ShardId) -> bool {
        // Only the newest charter says whose word on the time counts.
        let survey = self.learn_charter_by(now() + PATIENCE).and_then(|()| self.survey(shard));
        let Ok(Ok(survey)) = tokio::time::timeout(PATIENCE, survey).await else {
            return false;
        };
        // This spares a client that is in use from ever having to wait for the charter again.
        if self.currency.is_current() && survey.conceded <= self.charter().version() {
            self.currency.confirm();
        }
        self.correct_clock(&survey.samples).is_some() && survey.samples.len() >= RESPONSIVE
    }

    pub async fn timed_health(&self, replica: ReplicaId) -> Result<(Health, Sample), Error> {
        let asked = now();
        let health = self.driver().health(replica).await?;
        let sample = Sample::new(asked, health.clock, now());
        Ok((health, sample))
    }

    /// Returns the time that the `samples` tell, if they are enough. They are of one shard.
    pub fn correct_clock(&self, samples: &[Sample]) -> Option<Timestamp> {
        self.clock.correct(samples, self.charter().timing().skew())
    }
}
