//! Getting ready for another attempt, as [`Retry`](crate::control::Retry) directs.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_protocol::{Entry, Key, Proof, Reason, Stamp, Verified};

use super::batching::make_room;
use super::holding::is_loading;
use super::idempotency::loaded_mark;
use super::read_write_set::ReadWriteSet;
use super::run::Run;
use super::tickets::Ticket;
use crate::control::{Next, Setback, Source};
use crate::error::{Error, Outage};
use crate::link::{QUORUM_AWAITED_FOR, Reading};
use crate::time::now;

impl Run<'_> {
    /// Gets ready for another attempt, or says why there is not to be one.
    pub async fn recover(&mut self, setback: Setback, rw_set: &ReadWriteSet) -> Result<(), Error> {
        self.call.note_retry();
        if setback.source != Source::Sibling {
            self.found_absent = None;
        }
        let next = self.retry.after(&setback, self.call.take_waited_for_key(), now());
        if let Next::Contest { .. } = next {
            self.note_loss(&setback, rw_set);
        }
        match next {
            Next::Fail(error) => Err(error.named(self.link.charter())),
            Next::Regroup { room } => {
                self.room = self.room.min(room);
                Ok(())
            }
            Next::Queue => {
                if self.batch_on.is_some() && !self.prepare_for_turn(rw_set).await? {
                    return Ok(());
                }
                self.queue_up(rw_set).await
            }
            Next::Contest { yields: true } if self.batch_on.is_none() => {
                self.tickets.clear();
                self.back_off(true).await?;
                self.contest(&setback, rw_set).await
            }
            Next::Contest { .. } => {
                self.contest(&setback, rw_set).await?;
                // One that has a ticket reads in its turn at the replicas, which is pause enough.
                let has_turn = !self.tickets.is_empty() && setback.is_race();
                self.back_off(!has_turn).await
            }
            Next::WaitOut(outage) => {
                self.make_way(outage, rw_set);
                // Having read afresh, it would only read the same again, and thousands that do so
                // slow down the dials and the restarts that they are waiting for.
                if let (Outage::NoQuorum(shard), []) = (outage, &rw_set.recalled[..]) {
                    let until = self.retry.deadlines.sending.min(now() + QUORUM_AWAITED_FOR);
                    self.call.await_quorum(shard, until).await;
                }
                self.back_off(true).await
            }
        }
    }

    /// Learns what it can from a race lost to another client, and lines up for the next.
    async fn contest(&mut self, setback: &Setback, rw_set: &ReadWriteSet) -> Result<(), Error> {
        let Setback { source, reason, .. } = *setback;
        for ticket in &mut self.tickets {
            if let Some(read) = rw_set.seen.get(ticket.key()) {
                ticket.lost(read.version());
            }
        }
        let was_judged = !matches!(reason, Some(Reason::Overtaken | Reason::Priority));
        if source == Source::Check || source == Source::Votes && was_judged {
            self.check_assumptions(&rw_set.assumed_absent, rw_set).await?;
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

    /// Gives up if there is no time for another attempt, after any pause.
    async fn back_off(&self, pauses: bool) -> Result<(), Error> {
        let pause = if pauses { self.retry.pause(rand::random()) } else { Duration::ZERO };
        let clock = (self.link.charter().timing(), self.link.now());
        let slot_by = self.losses.needs_slot().then(|| self.reading_deadline());
        let pause = self.retry.fit_to_slot(pause, slot_by, clock);
        if now() + pause >= self.reading_deadline()
            && !self.checks.is_confirmed(self.retry.attempts + 1)
        {
            return Err(self.retry.cause());
        }
        // With a key found taken, the next attempt is no race, and only settles the answer.
        if !pause.is_zero() && self.taken.is_empty() && !self.checks.is_in_step() {
            tokio::time::sleep(pause).await;
        }
        Ok(())
    }

    /// Lets those behind it go first, unless they must meet the same outage. Then each would only
    /// spend an attempt to find that out, and another to queue again, for as long as it lasted.
    fn make_way(&mut self, outage: Outage, rw_set: &ReadWriteSet) {
        let shard_of = |key: &Key| self.link.placing().locate(key).ok().map(|it| it.shard);
        let is_shared = |ticket: &Ticket| match outage {
            Outage::NoQuorum(shard) => shard_of(ticket.key()) == Some(shard),
            _ => {
                let mut keys = rw_set.seen.keys().chain(rw_set.writes.keys());
                rw_set.scans.is_empty() && keys.all(|key| shard_of(key) == shard_of(ticket.key()))
            }
        };
        if self.open_batch().is_none() && self.tickets.iter().all(is_shared) {
            // That one attempt ran out of time is not why those behind it do.
            let lasting = Some(outage).filter(|it| *it != Outage::TimedOut);
            self.tickets.iter().for_each(|ticket| ticket.waits_out(lasting));
        } else {
            self.tickets.clear();
        }
    }

    async fn queue_up(&mut self, rw_set: &ReadWriteSet) -> Result<(), Error> {
        if self.tickets.is_empty() {
            for key in self.queues_at(rw_set) {
                let ticket = self.await_turn(&key).await?;
                self.tickets.push(
                    make_room(self.member, ticket, self.room, self.retry.deadlines.sending).await?,
                );
            }
        }
        Ok(())
    }

    async fn await_turn(&self, key: &Key) -> Result<Ticket, Error> {
        match self.member.queues.wait(key, self.retry.deadlines.sending).await {
            // The outage that held up the queue is over, and what is left is the queue.
            Err(Error::Unavailable(Outage::NoQuorum(shard)))
                if self.call.driver.has_quorum(shard).await =>
            {
                Err(Error::Conflict)
            }
            turn => turn,
        }
    }

    /// Of the request whose `record` bears this stamp. One that another consortium saved has none here.
    async fn proof_of_request(&self, record: &Key, stamp: Stamp) -> Option<Verified<Proof>> {
        let (deadline, mark) = (self.retry.deadlines.outcome, loaded_mark(record.as_str())?);
        let reading = Reading { deadline, ..self.reading() };
        if self.link.charter().was_loaded()
            && (is_loading(self.link.charter().at(stamp.ts))
                || self.link.read_entry(mark, &reading).await != Ok(Entry::Absent))
        {
            return None;
        }
        self.link.find_proof(record, stamp, deadline).await
    }

    /// Looks whether a conflict came from creating one of these `keys`, which is taken.
    ///
    /// That alone does not end the transaction: the key may have been chosen from a stale read, as
    /// the next of a series is. It ends if the next attempt, with its reads confirmed, wants it too.
    /// A key that it may not read is left for the voters to name.
    pub(super) async fn check_assumptions(
        &mut self,
        keys: &[Key],
        rw_set: &ReadWriteSet,
    ) -> Result<(), Error> {
        let reading = self.reading();
        let reads = keys.iter().map(|key| self.link.read_entry(key.clone(), &reading));
        for (key, entry) in keys.iter().zip(join_all(reads).await) {
            match entry {
                Ok(Entry::Record { stamp, value })
                    if let Some(idempotency) = &self.idempotency
                        && idempotency.record == *key =>
                {
                    let proof = self.proof_of_request(key, stamp).await.map(Box::new);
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
