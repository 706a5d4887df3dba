//! The attempts at one transaction: how each reads, and how it is put to the vote.

mod retry;

use std::collections::BTreeMap;

use ledgerline_commit::{Breadth, Session};
use ledgerline_protocol::{Draft, Entry, Key, Timestamp, Version, Violation, Write, limits};

use self::retry::Deadlines;
use crate::admission::{Admission, Pass};
use crate::driver::{Lane, now};
use crate::idempotency::Idempotency;
use crate::queues::Ticket;
use crate::read_write_set::ReadWriteSet;
use crate::reading::{Reading, Recall};
use crate::setback::{Setback, Source};
use crate::{Client, Error, Options, Outage, Saved, Transaction};

/// A larger part may not fit in a frame, and then no replica would get the chance to deny it.
const SENDABLE_BYTES: usize = limits::PART_BYTES.midpoint(limits::FRAME_BYTES);

/// What the attempts at one transaction have in common.
pub(crate) struct Run<'a> {
    client: &'a Client,
    deadlines: Deadlines,
    /// Until when it may read and send: one of the `deadlines`.
    deadline: Timestamp,
    checks: bool,
    idempotency: Option<Idempotency>,
    attempts: u32,
    /// When the latest attempt began.
    began: Timestamp,
    conflicts: u32,
    /// Whether what it read has been found wanting, so that it must now ask every replica.
    reads_widely: bool,
    /// Since its last conflict. It then recalls nothing, since a stale record may be what leads it
    /// to a shard that is down, and only a vote would show that.
    met_outage: bool,
    /// Conflicts that an earlier arrival might have avoided.
    overtaken: u32,
    /// Aborts in a row that were put down to a stale read.
    stale: u32,
    taken: BTreeMap<Key, Entry>,
    /// Why it has run out of time, if it does so before its next attempt is sent.
    delayed_by: Outage,
    /// Since a conflict, it is first among this client's transactions that update these keys.
    tickets: Vec<Ticket<'a>>,
}

impl<'a> Run<'a> {
    pub fn new(client: &'a Client, options: &Options) -> Run<'a> {
        let deadlines = Deadlines::within(options.timeout);
        Run {
            client,
            deadlines,
            deadline: deadlines.sending,
            checks: !options.skip_local_checks,
            idempotency: Idempotency::of(options, client.name()),
            attempts: 0,
            began: now(),
            conflicts: 0,
            reads_widely: false,
            met_outage: false,
            overtaken: 0,
            stale: 0,
            taken: BTreeMap::new(),
            delayed_by: Outage::TimedOut,
            tickets: Vec::new(),
        }
    }

    pub fn attempts(&self) -> u32 {
        self.attempts
    }

    fn reading(&self) -> Reading {
        let breadth = if self.reads_widely { Breadth::Wide } else { Breadth::Narrow };
        let recall = match &self.tickets[..] {
            _ if self.reads_widely || self.met_outage => Recall::Nothing,
            [] => Recall::Trusted,
            tickets if tickets.iter().any(Ticket::is_beaten) => Recall::Nothing,
            _ => Recall::Everything,
        };
        Reading { breadth, at: None, deadline: self.deadline, recall }
    }

    pub async fn enter(&self) -> Result<Pass<'a>, Error> {
        self.wait_for(self.client.admission()).await
    }

    async fn wait_for(&self, admission: &'a Admission) -> Result<Pass<'a>, Error> {
        let entered = admission.enter(self.deadline.since(now())).await;
        // It was not shed, if conflicts had left it too little time to wait its turn.
        let conflicted = self.conflicts > 0 && now() >= self.deadline;
        entered.map_err(|outage| if conflicted { Error::Conflict } else { outage.into() })
    }

    pub fn begin(&mut self) -> Transaction {
        (self.attempts, self.began) = (self.attempts + 1, now());
        let transaction = Transaction::new(self.client.clone(), self.reading());
        transaction.rw_set().taken = std::mem::take(&mut self.taken);
        if let Some(idempotency) = &self.idempotency {
            transaction.create(&idempotency.record, []);
        }
        transaction
    }

    /// Takes what an attempt has read and written, and whether its closure `succeeded`.
    pub fn end(&self, transaction: &Transaction, succeeded: bool) -> ReadWriteSet {
        let mut rw_set = std::mem::take(&mut *transaction.rw_set());
        if let Some(idempotency) = &self.idempotency {
            idempotency.fill_in(&mut rw_set, succeeded);
        }
        rw_set
    }

    pub async fn save(&mut self, rw_set: &ReadWriteSet) -> Result<Saved<()>, Setback> {
        if now() >= self.deadline {
            return Err(Error::from(self.delayed_by).into());
        }
        let lost = || Setback { error: Error::Conflict, reason: None, source: Source::Sibling };
        if self.tickets.is_empty() {
            self.tickets = self.client.queues().take_front(rw_set.updates()).ok_or_else(lost)?;
        }
        let cache = self.client.read_cache();
        if !self.reads_widely && rw_set.seen.iter().any(|(key, it)| cache.outdates(key, it)) {
            return Err(lost());
        }
        let saved = self.vote(rw_set.draft()).await?;
        self.tickets.iter_mut().for_each(Ticket::won);
        rw_set.recalled.iter().for_each(|key| cache.confirm(key, &rw_set.seen[key]));
        for (key, write) in &rw_set.writes {
            match write {
                Write::Put(value) => cache.wrote(key, saved.proof.header.stamp(), Some(value)),
                Write::Delete => cache.wrote(key, saved.proof.header.stamp(), None),
                Write::Add(_) => {}
            }
        }
        Ok(saved)
    }

    /// Checks that an attempt which failed had seen a true state, and was not a repeat.
    pub async fn confirm(&self, rw_set: &ReadWriteSet) -> Result<(), Setback> {
        if let Some(error @ (Error::Conflict | Error::Unavailable(_))) = &rw_set.failed_read {
            return Err(error.clone().into());
        }
        let mut draft = rw_set.reads();
        draft.reads.extend(self.idempotency.iter().map(|it| (it.record.clone(), Version::Absent)));
        if draft.is_empty() { Ok(()) } else { self.vote(draft).await.map(drop) }
    }

    /// Whether it only reads a record that others change. An early timestamp is more easily
    /// overtaken and has less of the grace left, so it is not tried again at once if it has failed.
    fn should_precede_writers(&self, draft: &Draft) -> bool {
        let mut only_read = draft.reads.keys().filter(|key| !draft.writes.contains_key(*key));
        (self.overtaken == 0 || self.stale > 0)
            && !self.met_outage
            && only_read.any(|key| self.client.read_cache().is_shared(key))
    }

    async fn vote(&self, draft: Draft) -> Result<Saved<()>, Setback> {
        let mut passes = Vec::new();
        for shard in draft.shards(self.client.charter()).map_err(Error::from)? {
            passes.push(self.wait_for(self.client.admission_to(shard)).await?);
        }
        let (client, checks, overtaken) = (self.client.clone(), self.checks, self.overtaken);
        let writes_nothing = draft.writes.is_empty();
        let read_at = self.should_precede_writers(&draft).then_some(self.began);
        let build = move |session: &Session, now| {
            let aim = match read_at {
                Some(read_at) => session.aim_back(now, read_at),
                None => session.aim(now, overtaken),
            };
            let submission = client.build(&draft, aim)?;
            if checks {
                submission.check(client.charter())?;
            } else if submission.parts.iter().any(|(_, part)| part.bytes() > SENDABLE_BYTES) {
                return Err(Violation::TooLarge.into());
            }
            Ok(submission)
        };
        let is_awaited = self.tickets.iter().any(Ticket::is_awaited);
        let lane = if is_awaited { Lane::Express } else { Lane::Ordinary };
        let result = self.client.send(lane, self.deadlines.outcome, build).await;
        // One that was overtaken is slow on purpose, and the express lane skips the queues.
        if let (Ok((saved, Some(took))), 0, Lane::Ordinary) = (&result, overtaken, lane) {
            self.client.admission().observe(saved.proof.header.shards(), *took);
        }
        match result {
            Err(Setback { error: Error::Unknown { .. }, .. }) if writes_nothing => {
                Err(Error::from(Outage::TimedOut).into())
            }
            result => result.map(|(saved, _)| saved),
        }
    }
}
