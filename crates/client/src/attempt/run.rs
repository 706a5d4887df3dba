//! The attempts at one transaction: how each reads, and how it is put to the vote.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_commit::{Breadth, Session};
use ledgerline_protocol::{Draft, Entry, Key, Tag, Timestamp, Write};

use super::batch::{Batch, MOST_CALLS, Progress};
use super::checks::Checks;
use super::idempotency::Idempotency;
use super::losses::Losses;
use super::member::Member;
use super::options::Options;
use super::read_cache::Recalled;
use super::read_write_set::ReadWriteSet;
use super::tickets::Ticket;
use super::turns::Turns;
use super::view::{Aside, Recall, View};
use crate::control::{Demand, Retry, Setback, Trip};
use crate::error::{Error, Outage};
use crate::link::{Basis, Call, Commit, Link, Reading};
use crate::time::now;

/// What the attempts at one transaction have in common.
pub(super) struct Run<'a> {
    pub member: &'a Arc<Member>,
    pub link: &'a Arc<Link>,
    pub call: Arc<Call>,
    pub retry: Retry,
    pub checks_rules: bool,
    pub proves: bool,
    turns: Turns,
    aside: Aside,
    pub recalled: Recalled,
    pub checks: Checks,
    pub idempotency: Option<Arc<Idempotency>>,
    /// The newest tag that had been sent when the latest attempt began.
    pub began_after: Tag,
    /// The versions of the charter that it then went by.
    pub basis: Basis,
    pub taken: BTreeMap<Key, Entry>,
    /// Since a conflict, it is first among this client's transactions that update these keys.
    pub tickets: Vec<Ticket>,
    pub losses: Losses,
    pub batch_on: Option<Key>,
    /// The most calls that it will be one of in a transaction.
    pub room: usize,
    /// If it has prepared for its turn in a batch: the keys that it found absent, which no cache holds.
    pub found_absent: Option<BTreeSet<Key>>,
    /// If it is not a call, but a batch of them: its progress, and its [version](Batch::version).
    sends: Option<(Progress, u32)>,
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        self.call.end_priority();
    }
}

/// About what its parts will come to, once they are built.
fn bytes_to_send(draft: &Draft) -> usize {
    let keys = draft.reads.keys().chain(draft.writes.keys()).map(|key| key.as_str().len());
    let value = |write: &Write| if let Write::Put(value) = write { value.len() } else { 0 };
    keys.chain(draft.writes.values().map(value)).sum()
}

impl<'a> Run<'a> {
    /// For one call, unless it `sends` a batch.
    pub fn new(member: &'a Arc<Member>, options: &Options, sends: Option<&Batch>) -> Run<'a> {
        let link = &member.link;
        Run {
            member,
            link,
            call: Call::new(link.lanes.choose(), sends.is_some()),
            retry: Retry::new(now(), options.timeout),
            checks_rules: !options.skip_local_checks,
            proves: options.prove,
            turns: Turns::None,
            aside: Aside::default(),
            recalled: Recalled::default(),
            checks: Checks::default(),
            idempotency: Idempotency::of(options, link.name()).map(Arc::new),
            began_after: Tag::MAX,
            basis: link.basis(),
            taken: BTreeMap::new(),
            tickets: Vec::new(),
            losses: Losses::default(),
            batch_on: options.batch_on.clone(),
            room: if options.batch_on.is_some() { MOST_CALLS } else { 1 },
            found_absent: None,
            sends: sends.map(|batch| (batch.progress.clone(), batch.version)),
        }
    }

    /// Until when it may begin an attempt, and read. A check leaves no outcome to wait for, and the one
    /// pause that a hostile payer cannot spoil may be a whole cycle away. So may a slot.
    pub fn reading_deadline(&self) -> Timestamp {
        if self.checks.is_timed {
            self.retry.deadlines.outcome
        } else {
            self.retry.deadlines.sending
        }
    }

    /// The time at which an attempt wants its place, if it turns out to write nothing.
    pub fn time(&self) -> Timestamp {
        self.link.clock.offset().to_theirs(self.retry.began).max(self.checks.not_before)
    }

    /// The time as of which an attempt reads counters, unless it is expected to need a vote.
    fn counters_as_of(&self) -> Option<Timestamp> {
        let will_vote = self.proves || self.idempotency.is_some() || self.batch_on.is_some();
        (!will_vote && !self.checks.has_voted).then(|| self.time())
    }

    /// The batch that is open at the key whose turn this call holds.
    pub fn open_batch(&self) -> Option<&Batch> {
        self.tickets.first()?.gathering().map(|gathering| &gathering.batch)
    }

    pub fn reading(&self) -> Reading {
        Reading {
            breadth: self.retry.breadth,
            at: None,
            counters_as_of: self.counters_as_of(),
            deadline: self.reading_deadline(),
            call: Some(self.call.clone()),
        }
    }

    fn recall(&self) -> Recall {
        let is_beaten = self.tickets.iter().any(Ticket::is_beaten) && self.open_batch().is_none();
        match &self.tickets[..] {
            _ if is_beaten => Recall::Nothing,
            _ if self.found_absent.is_some() => Recall::Everything,
            _ if self.retry.breadth == Breadth::Wide || self.retry.met_outage => Recall::Nothing,
            [] => Recall::Trusted,
            _ => Recall::Everything,
        }
    }

    /// What an attempt need not ask the replicas, beyond what the cache will tell it.
    fn known(&self) -> BTreeMap<Key, Entry> {
        let (cache, Some(key)) = (&self.member.cache, &self.batch_on) else {
            return BTreeMap::new();
        };
        let absent = self.found_absent.iter().flatten();
        let absent = absent.filter(|it| *it != key && cache.stamp(it).is_none());
        let mut known = BTreeMap::from_iter(absent.map(|it| (it.clone(), Entry::Absent)));
        // Outside its turn the key is always being written, and any recent value will do.
        if self.tickets.is_empty() && self.member.queues.is_busy(key) {
            known.extend(cache.last_seen(key).map(|entry| (key.clone(), entry)));
        }
        known
    }

    pub fn begin(&mut self) -> Arc<View> {
        self.retry.begin(now());
        self.began_after = self.call.driver.last_tag();
        self.basis = self.link.basis();
        let (reading, recall) = (self.reading(), self.recall());
        let known = self.checks.take_known().into_iter().chain(self.known()).collect();
        let has_lost = self.retry.breadth == Breadth::Wide;
        let beaten = self.tickets.iter().filter(|ticket| has_lost || ticket.is_beaten());
        let mut rw_set = ReadWriteSet {
            taken: std::mem::take(&mut self.taken),
            known,
            turns: beaten.map(|ticket| ticket.key().clone()).collect(),
            earlier: self.open_batch().map(|batch| batch.rw_set.clone()),
            ..ReadWriteSet::default()
        };
        if let Some(idempotency) = &self.idempotency {
            rw_set.create(idempotency.record.clone(), [].into());
        }
        let (member, called_at) = (self.member.clone(), self.retry.called_at);
        let idempotency = self.idempotency.clone();
        Arc::new(View {
            member,
            idempotency,
            turns: self.turns.clone(),
            aside: self.aside.clone(),
            recalled: self.recalled.clone(),
            reading,
            recall,
            may_guess: self.retry.attempts == 1,
            called_at,
            rw_set: rw_set.into(),
        })
    }

    /// Whether an attempt is void, because its [pieces](crate::Nested) ran side by side where their order may have
    /// mattered. The next then runs them in turn, on what this one has read.
    pub fn reruns_in_turn(&mut self, rw_set: &ReadWriteSet) -> bool {
        let Some(turns) = self.turns.after(&rw_set.pieces) else { return false };
        (self.turns, self.checks.known) = (turns, rw_set.seen.clone());
        rw_set.recalled.iter().for_each(|key| _ = self.checks.known.remove(key));
        true
    }

    pub fn trust_recalled(&self, confirmed: &ReadWriteSet) {
        let cache = &self.member.cache;
        confirmed.recalled.iter().for_each(|key| cache.confirm(key, &confirmed.seen[key]));
    }

    /// Makes sure that it is first among this client's transactions at the keys that it updates.
    pub fn take_turn(&mut self, rw_set: &ReadWriteSet) -> Result<(), Setback> {
        if now() >= self.reading_deadline() && !self.checks.is_confirmed(self.retry.attempts) {
            return Err(Error::from(Outage::Late).into());
        }
        if self.tickets.is_empty() {
            let tickets = self.member.queues.take_front(self.queues_at(rw_set).iter());
            self.tickets = tickets.ok_or_else(Setback::sibling)?;
        }
        Ok(())
    }

    /// The keys at which it takes turns, in order.
    pub fn queues_at(&self, rw_set: &ReadWriteSet) -> Vec<Key> {
        match &self.batch_on {
            Some(key) => vec![key.clone()],
            None => rw_set.updates().cloned().collect(),
        }
    }

    pub async fn save_alone(&mut self, rw_set: &ReadWriteSet) -> Result<Commit, Setback> {
        assert!(self.open_batch().is_none(), "what ran on top of a batch cannot go without it");
        let cache = &self.member.cache;
        let may_be_outdated = self.retry.breadth == Breadth::Narrow || self.batch_on.is_some();
        if may_be_outdated && rw_set.seen.iter().any(|(key, it)| cache.outdates(key, it)) {
            return Err(Setback::sibling());
        }
        let saved = self.vote(rw_set.draft()).await;
        // Others may be in line for its outcome. In its own lane, that would ride with their requests.
        let has_lanes = self.link.lanes.all().len() > 1;
        if !rw_set.turns.is_empty() || has_lanes && self.tickets.iter().any(Ticket::has_followers) {
            self.call.driver.hurry();
        }
        let saved = saved?;
        self.tickets.iter_mut().for_each(Ticket::won);
        self.trust_recalled(rw_set);
        let filled = rw_set.expected_absent.iter().filter(|key| rw_set.writes.contains_key(*key));
        filled.for_each(|key| cache.note_filled(key));
        for (key, write) in &rw_set.writes {
            match write {
                Write::Put(value) => cache.wrote(key, saved.proof.header.stamp(), Some(value)),
                Write::Delete => cache.wrote(key, saved.proof.header.stamp(), None),
                Write::Add(_) => {}
            }
        }
        Ok(saved)
    }

    /// What it takes to ask the shards of `draft`, once their time is known.
    pub async fn demand(&self, trip: Trip, draft: &Draft) -> Result<Demand, Error> {
        let demand =
            self.call.demand(trip, draft.shards(self.link.placing())?, self.reading_deadline());
        if let Some(shard) = demand.shards.first() {
            self.link.check_clock_before(*shard, self.retry.deadlines.sending).await;
        }
        Ok(demand)
    }

    pub async fn vote(&mut self, mut draft: Draft) -> Result<Commit, Setback> {
        self.checks.note_vote();
        let recalls = self.recall() != Recall::Nothing && self.retry.breadth == Breadth::Narrow;
        let _turn =
            self.member.cover(&mut draft, &self.reading(), recalls, self.retry.uncovered).await?;
        let demand = self.demand(Trip::Commit, &draft).await?;
        let demand = Demand {
            bytes: bytes_to_send(&draft),
            decide_by: self.retry.deadlines.outcome,
            ..demand
        };
        let aim = self.retry.aim(|| {
            let mut only_read = draft.reads.keys().filter(|key| !draft.writes.contains_key(*key));
            only_read.any(|key| self.member.cache.is_shared(key))
        });
        let (link, checks, writes_nothing) =
            (self.link.clone(), self.checks_rules, draft.writes.is_empty());
        let (batch, began_under) = (self.sends.clone(), self.basis.governing);
        let entropy = rand::random();
        let cargo = link.cargo(&draft, entropy, &demand, self.retry.met_outage);
        let build = move |session: &Session, now| {
            let built = link.assemble(&draft, aim.timestamp(session, now), entropy)?;
            let (checked, submission) = (checks.then(|| built.check()), built.into_submission());
            if batch.as_ref().is_some_and(|(_, version)| *version != submission.header.charter()) {
                return Err(Error::Conflict);
            }
            if let Some(checked) = checked {
                // What it read for the rules, and the rounds of its debits, may suit another charter.
                let versions = [submission.header.charter(), link.governing_version()];
                checked.map_err(|violation| match versions == [began_under; 2] {
                    true => link.denial_of(&draft, submission.header.ts(), violation),
                    false => Error::Conflict,
                })?;
            } else {
                submission.check_sendable()?;
            }
            let is_given_up = batch.is_some_and(|(batch, _)| !batch.commit_to(&submission));
            if is_given_up { Err(Error::Conflict) } else { Ok(submission) }
        };
        match self.link.send(&self.call, demand, cargo, build).await {
            Err(Setback { error: Error::Unknown { .. }, .. }) if writes_nothing => {
                Err(Setback::unanswered())
            }
            result => result,
        }
    }
}
