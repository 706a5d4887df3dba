//! Whether an attempt that was not saved is followed by another, and how soon.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_commit::Done;
use ledgerline_protocol::{Entry, Key, Reason, Refusal, ShardId, Timestamp};

use super::Run;
use super::batching::make_room;
use crate::driver::now;
use crate::queues::Ticket;
use crate::read_write_set::ReadWriteSet;
use crate::sending::QUORUM_AWAITED_FOR;
use crate::setback::{Setback, Source};
use crate::{Error, Outage};

/// The pause before a retry is random, up to a bound that doubles from the first to the last.
const BACK_OFF_FIRST: Duration = Duration::from_millis(2);
const BACK_OFF_LAST: Duration = Duration::from_millis(500);

/// An outage does not end as soon as a conflict does.
const OUTAGE_PAUSE: Duration = Duration::from_millis(50);

/// What a call of the usual length always leaves for its outcome.
const USUAL_RESERVE: Duration = Duration::from_millis(1_500);

/// For how long such a call always tries to be sent. That outlasts a stall of a second.
const LEAST_TRIED_FOR: Duration = Duration::from_secs(2);

/// A shard that answers within this time can decide a transaction in several times as long.
const CALM_WITHIN: Duration = Duration::from_millis(200);

/// Whether a shard was not serving at all, as opposed to serving slowly.
fn is_out_of_service(outage: Outage) -> bool {
    matches!(outage, Outage::NoQuorum(_) | Outage::Refused(Refusal::NotReady))
}

/// How a transaction's timeout is spent.
#[derive(Clone, Copy)]
pub(super) struct Deadlines {
    /// For reading and sending. Whatever is sent by then has time to be decided.
    pub sending: Timestamp,
    /// What is sent after this has too little time if the replicas are still as slow as they were of late.
    pub sending_unasked: Timestamp,
    /// What the first is put off to while a shard lacks its quorum, so that a short outage is waited out.
    sending_after_outage: Timestamp,
    sending_as_usual: Timestamp,
    /// For the outcome of the last attempt. What is left lets the caller hear of it in time, even
    /// if its thread is busy with the backlog of an outage.
    pub outcome: Timestamp,
    /// Or one slow commit would leave a short call no time to be sent, for seconds afterwards.
    most_reserved: Duration,
}

impl Deadlines {
    pub fn within(timeout: Duration) -> Deadlines {
        let began = now();
        let after = |share| began + timeout.mul_f64(share);
        Deadlines {
            sending: after(0.6),
            sending_unasked: Timestamp::NEVER,
            sending_after_outage: after(0.8),
            sending_as_usual: after(0.6),
            outcome: after(0.9),
            most_reserved: USUAL_RESERVE.max(timeout / 2),
        }
    }

    /// Stops sending sooner if need be, so that `reserve` is left for the outcome.
    pub fn keep(&mut self, reserve: Duration) {
        self.sending = self.sending.min(self.outcome - reserve.min(self.most_reserved));
    }

    /// Gives a brief call, made at that time, back what [`keep`](Self::keep) took from its first seconds.
    /// Its commits may have been slow only for a stall that is over, which the replicas can be asked.
    /// One that `is_opposed` gets nothing: it may wait for a key again, and can end as a conflict.
    pub fn try_on(&mut self, called_at: Timestamp, is_opposed: bool) {
        let least = self.sending_as_usual.min(called_at + LEAST_TRIED_FOR);
        let is_cut_short = !is_opposed && called_at < self.sending && self.sending < least;
        self.sending_unasked = if is_cut_short { self.sending } else { Timestamp::NEVER };
        self.sending = if is_cut_short { least } else { self.sending };
    }

    /// A shard has shown that it has its quorum. Unless only the time for outages is left, that is taken
    /// back: what is sent in it may well end unknown.
    fn end_outage(&mut self) {
        if now() < self.sending_as_usual {
            self.sending = self.sending.min(self.sending_as_usual);
        }
    }

    /// Those of a batch that this call has joined. It has a little longer to be sent, or a call that
    /// had joined at its last moment would always have it given up.
    pub fn in_batch(self) -> Deadlines {
        Deadlines { sending: self.sending + self.outcome.since(self.sending) / 4, ..self }
    }

    /// Those of a batch with both. It is sent only while each has time to hear the outcome, and is
    /// then pursued for as long as either waits.
    pub fn and(self, other: Deadlines) -> Deadlines {
        let (sending, outcome) = (self.sending.min(other.sending), self.outcome.max(other.outcome));
        let sending_unasked = self.sending_unasked.min(other.sending_unasked);
        Deadlines { sending, sending_unasked, outcome, ..self }
    }
}

impl Run<'_> {
    /// Comes before the first attempt. It waits out an outage for as long as any attempt would.
    pub async fn learn_charter(&mut self) -> Result<(), Error> {
        if !self.client.has_learnt_charter() {
            self.client.learn_charter_by(self.deadlines.sending_after_outage).await?;
            if now().since(self.called_at) > QUORUM_AWAITED_FOR || now() >= self.deadlines.sending {
                self.deadlines.sending = self.deadlines.sending_after_outage;
            }
        }
        Ok(())
    }

    /// The most time that it keeps for its outcome, however slow other attempts have been.
    pub(super) fn most_reserved(&self) -> Duration {
        let Deadlines { outcome, sending_as_usual, .. } = self.deadlines;
        if is_out_of_service(self.delayed_by) {
            // The outage is what made them slow.
            outcome.since(sending_as_usual)
        } else if self.client.concurrency().is_slow() {
            Duration::MAX
        } else {
            // Only present slowness may leave a call no time at all. One that is shed shows nothing new.
            self.timeout / 2
        }
    }

    /// Comes before it is sent. If recent commits say that its time is too short, each of its `shards`
    /// must first show that it is quick again.
    pub(super) async fn await_calm(&mut self, shards: &[ShardId]) -> Result<(), Outage> {
        if self.slots.as_ref().is_some_and(|it| it.has_waited_for_key()) {
            self.deadlines.sending = self.deadlines.sending.min(self.deadlines.sending_unasked);
            return Ok(());
        }
        while now() >= self.deadlines.sending_unasked {
            let until = now() + CALM_WITHIN;
            let ask =
                |shard: ShardId| self.client.driver().ask(move |it| it.newest_seal(shard, until));
            let answers = join_all(shards.iter().copied().map(ask)).await;
            if now() >= self.deadlines.sending {
                return Err(Outage::Overloaded);
            } else if answers.iter().all(|it| matches!(it, Ok(Done::Seal(Ok(_))))) {
                break;
            }
            tokio::time::sleep(until.since(now())).await;
        }
        Ok(())
    }

    /// Gets ready for another attempt, or says why there is not to be one.
    pub async fn recover(&mut self, setback: Setback, rw_set: &ReadWriteSet) -> Result<(), Error> {
        let Setback { mut error, reason, source } = setback;
        // What used up the time of a later attempt is the attempts before it.
        if error == Outage::Late.into() && self.attempts > 1 {
            error = self.delayed_by.into();
        }
        let has_waited_for_key = self.slots.take().is_some_and(|it| it.has_waited_for_key());
        self.uncovered += u32::from(reason == Some(Reason::Uncovered));
        self.stale = match (source, reason) {
            (Source::Votes, Some(Reason::StaleRead)) => self.stale + 1,
            (Source::Sibling, _) => self.stale,
            _ => 0,
        };
        if let Source::Batch { room } = source {
            return self.regroup(room, reason);
        }
        self.delayed_by = if let Error::Unavailable(why) = error { why } else { Outage::TimedOut };
        let least = match error {
            Error::Conflict if source == Source::Sibling => {
                self.conflicts += 1;
                if self.batch_on.is_some() {
                    self.prepare_for_turn(rw_set).await?;
                }
                return self.queue_up(rw_set).await;
            }
            // One of its keys may be stuck. It must not keep its turn at the others while it pauses.
            Error::Conflict
                if reason == Some(Reason::Overtaken)
                    && self.overtaken > 0
                    && self.batch_on.is_none() =>
            {
                self.tickets.clear();
                self.back_off(Duration::ZERO, error).await?;
                return self.contest(source, reason, rw_set).await;
            }
            Error::Conflict => {
                self.contest(source, reason, rw_set).await?;
                Duration::ZERO
            }
            // The time ran out in the middle of an attempt, because conflicts or waits for keys had used it up.
            Error::Unavailable(Outage::TimedOut | Outage::Overloaded | Outage::Late)
                if (self.conflicts > 0 || has_waited_for_key)
                    && !self.met_outage
                    && now() >= self.deadlines.sending =>
            {
                return Err(Error::Conflict);
            }
            Error::Unavailable(Outage::Stopped | Outage::Rejected(_) | Outage::Overloaded) => {
                return Err(error);
            }
            Error::Unavailable(outage) => {
                if is_out_of_service(outage) {
                    self.deadlines.sending = self.deadlines.sending_after_outage;
                }
                self.met_outage = true;
                self.make_way(outage, rw_set);
                // Having read afresh, it would only read the same again, and thousands that do so
                // slow down the dials and the restarts that they are waiting for.
                if let (Outage::NoQuorum(shard), []) = (outage, &rw_set.recalled[..]) {
                    let until = self.deadlines.sending.min(now() + QUORUM_AWAITED_FOR);
                    self.client.await_quorum(shard, until).await;
                }
                OUTAGE_PAUSE
            }
            _ => return Err(error.named(self.client.charter())),
        };
        self.back_off(least, error).await
    }

    /// Learns what it can from a race lost to another client, and lines up for the next.
    async fn contest(
        &mut self,
        source: Source,
        reason: Option<Reason>,
        rw_set: &ReadWriteSet,
    ) -> Result<(), Error> {
        let aborted = source == Source::Votes;
        (self.conflicts, self.reads_widely) = (self.conflicts + 1, true);
        self.met_outage = false;
        self.deadlines.end_outage();
        for ticket in &mut self.tickets {
            if let Some(read) = rw_set.seen.get(ticket.key()) {
                ticket.lost(read.version());
            }
        }
        self.overtaken += u32::from(aborted && reason != Some(Reason::StaleRead));
        if source == Source::Check || aborted && reason != Some(Reason::Overtaken) {
            self.check_assumptions(rw_set).await?;
        }
        // The fault may lie with a key of its own, so it reads afresh outside its turn.
        if self.batch_on.is_some() {
            self.tickets.retain(|ticket| !ticket.has_followers());
            if self.tickets.is_empty() {
                return Ok(());
            }
        }
        self.queue_up(rw_set).await
    }

    /// Pauses, or gives up with `error` if that would leave no time.
    async fn back_off(&self, least: Duration, error: Error) -> Result<(), Error> {
        let most = (BACK_OFF_FIRST * (1 << (self.attempts - 1).min(16))).min(BACK_OFF_LAST);
        let pause = least + most.mul_f64(rand::random());
        if now() + pause >= self.reading_deadline() && !self.checks.is_confirmed(self.attempts + 1)
        {
            return Err(error);
        }
        // With a key found taken, the next attempt is no race, and only settles the answer.
        if self.taken.is_empty() && !self.checks.is_in_step() {
            tokio::time::sleep(pause).await;
        }
        Ok(())
    }

    /// Lets those behind it go first, unless they must meet the same outage. Then each would only
    /// spend an attempt to find that out, and another to queue again, for as long as it lasted.
    fn make_way(&mut self, outage: Outage, rw_set: &ReadWriteSet) {
        let shard_of = |key: &Key| self.client.charter().locate(key).ok().map(|it| it.shard);
        let is_shared = |ticket: &Ticket| match outage {
            Outage::NoQuorum(shard) => shard_of(ticket.key()) == Some(shard),
            _ => {
                let mut keys = rw_set.seen.keys().chain(rw_set.writes.keys());
                rw_set.scans.is_empty() && keys.all(|key| shard_of(key) == shard_of(ticket.key()))
            }
        };
        if self.open_batch().is_none() && self.tickets.iter().all(is_shared) {
            self.tickets.iter().for_each(|ticket| ticket.waits_out(Some(outage)));
        } else {
            self.tickets.clear();
        }
    }

    async fn queue_up(&mut self, rw_set: &ReadWriteSet) -> Result<(), Error> {
        if self.tickets.is_empty() {
            for key in self.queues_at(rw_set) {
                let ticket = self.client.queues().wait(&key, self.deadlines.sending).await?;
                self.tickets
                    .push(make_room(self.client, ticket, self.room, self.deadlines.sending).await?);
            }
        }
        Ok(())
    }

    /// Looks whether a conflict came from creating a key that is taken.
    ///
    /// That alone does not end the transaction: the key may have been chosen from a stale read, as
    /// the next of a series is. It ends if the next attempt, with its reads confirmed, wants it too.
    /// A key that it may not read is left for the voters to name.
    pub(super) async fn check_assumptions(&mut self, rw_set: &ReadWriteSet) -> Result<(), Error> {
        let keys = &rw_set.assumed_absent;
        let reading = self.reading();
        let reads = keys.iter().map(|key| self.client.read_entry(key.clone(), reading.clone()));
        for (key, entry) in keys.iter().zip(join_all(reads).await) {
            match entry {
                Ok(Entry::Record { stamp, value })
                    if let Some(idempotency) = &self.idempotency
                        && idempotency.record == *key =>
                {
                    let search = self.client.provenance(key, stamp);
                    let found =
                        tokio::time::timeout(self.deadlines.outcome.since(now()), search).await;
                    let proof = found.ok().and_then(Result::ok).map(Box::new);
                    return Err(match idempotency.is_repeat(rw_set, value) {
                        true => Error::AlreadySaved { proof },
                        false => Error::KeyReused { proof },
                    });
                }
                Ok(Entry::Absent) | Err(_) => {}
                Ok(entry) => drop(self.taken.insert(key.clone(), entry)),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_samples::{charter, key, payment};

    use super::*;
    use crate::concurrency::{Scope, Trip};
    use crate::{Client, Options};

    #[tokio::test]
    async fn a_call_that_has_spent_its_time_waiting_for_keys_does_not_blame_the_replicas() {
        let client = Client::connect(charter().clone(), &key("m0")).await.unwrap();
        let timed_out = Error::from(Outage::TimedOut);
        for (has_waited, expected) in [(false, timed_out.clone()), (true, Error::Conflict)] {
            let mut run =
                Run::new(&client, &Options { timeout: Duration::ZERO, ..Options::default() });
            run.begin().unwrap();
            run.slots.iter().filter(|_| has_waited).for_each(|slots| slots.make_way());
            let ended = run.recover(timed_out.clone().into(), &ReadWriteSet::default()).await;
            assert_eq!(ended, Err(expected));
        }
    }

    #[tokio::test]
    async fn a_call_that_has_come_through_a_brief_outage_keeps_the_usual_time_for_its_outcome() {
        let client = Client::connect(charter().clone(), &key("m0")).await.unwrap();
        let mut run =
            Run::new(&client, &Options { timeout: Duration::from_secs(600), ..Options::default() });
        let usual = run.deadlines.sending;
        for error in [Outage::NoQuorum(ShardId(0)).into(), Error::Conflict] {
            run.begin().unwrap();
            run.recover(error.into(), &ReadWriteSet::default()).await.unwrap();
        }
        assert_eq!(run.deadlines.sending, usual);
    }

    #[tokio::test]
    async fn an_attempt_that_was_slow_to_abort_leaves_the_next_more_time_for_its_outcome() {
        let client = Client::connect(charter().clone(), &key("m0")).await.unwrap();
        let aborted = Ok(Done::Aborted { reason: Some(Reason::Overtaken), refusal: None });
        let mut run = Run::new(&client, &Options::default());
        client.adjust_limits(&payment(), &aborted, Duration::from_secs(2));
        _ = run.begin();
        assert!(run.deadlines.outcome.since(run.deadlines.sending) > USUAL_RESERVE);
    }

    #[tokio::test]
    async fn slow_attempts_do_not_cut_short_the_wait_for_a_shard_that_is_not_ready() {
        let client = Client::connect(charter().clone(), &key("m0")).await.unwrap();
        client.concurrency().observe_outcome(Duration::from_secs(2));
        let mut run = Run::new(&client, &Options::default());
        run.begin().unwrap();
        run.recover(Error::from(Refusal::NotReady).into(), &ReadWriteSet::default()).await.unwrap();
        run.begin().unwrap();
        assert!(run.deadlines.sending >= run.deadlines.sending_as_usual);
    }

    /// The call meets a second stall of 0.9 s, and then needs 0.4 s to read and to get a slot.
    #[tokio::test]
    async fn a_call_of_three_seconds_outlasts_a_stall_that_follows_another() {
        let client = Client::connect(charter().clone(), &key("m0")).await.unwrap();
        client.concurrency().observe(Scope::Whole, Trip::Votes, Duration::from_millis(1));
        client.concurrency().observe(Scope::Whole, Trip::Votes, Duration::from_millis(900));
        let options = Options { timeout: Duration::from_secs(3), ..Options::default() };
        let mut run = Run::new(&client, &options);
        _ = run.begin();
        let tries_for = run.deadlines.sending.since(run.called_at);
        assert!(tries_for > Duration::from_millis(1_300), "it gives up after {tries_for:?}");
    }

    #[tokio::test]
    async fn a_brief_call_that_is_opposed_keeps_all_of_its_reserve() {
        let client = Client::connect(charter().clone(), &key("m0")).await.unwrap();
        client.concurrency().observe_outcome(Duration::from_secs(2));
        let options = Options { timeout: Duration::from_secs(3), ..Options::default() };
        for has_lost in [true, false] {
            let mut run = Run { conflicts: has_lost.into(), ..Run::new(&client, &options) };
            _ = run.begin();
            run.slots.iter().filter(|_| !has_lost).for_each(|slots| slots.make_way());
            _ = run.await_calm(&[]).await;
            assert!(run.deadlines.sending < run.deadlines.sending_as_usual);
        }
    }

    /// No replica is running, so none answers promptly.
    #[tokio::test]
    async fn a_call_that_has_less_time_than_slow_commits_need_is_sent_only_to_prompt_replicas() {
        let client = Client::connect(charter().clone(), &key("m0")).await.unwrap();
        let mut run = Run::new(&client, &Options::default());
        run.deadlines.sending = now() + Duration::from_millis(300);
        assert_eq!(run.await_calm(&[ShardId(0)]).await, Ok(()));
        run.deadlines.sending_unasked = now();
        assert_eq!(run.await_calm(&[ShardId(0)]).await, Err(Outage::Overloaded));
    }

    #[test]
    fn a_slow_commit_takes_only_half_of_a_call_unless_that_is_too_little_for_an_outcome() {
        let reserved_ms = |timeout| {
            let mut deadlines = Deadlines::within(Duration::from_secs(timeout));
            deadlines.keep(Duration::from_millis(2_500));
            deadlines.outcome.since(deadlines.sending).as_millis()
        };
        assert_eq!([1, 3, 4, 5].map(reserved_ms), [1_500, 1_500, 2_000, 2_500]);
    }
}
