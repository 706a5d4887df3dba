//! A call's part in a batch: joining it, having it sent, and going on if it is not saved.
//!
//! A call that finds others queued at its key has already run once, beside them, which has fetched
//! what it reads. So in its turn it runs from memory, adds itself to the open batch, and passes the
//! turn on. The batch has a ticket too, behind all who were waiting when it opened, and is sent in
//! that turn, or in the turn of the first call that cannot join it.

use std::sync::Arc;

use ledgerline_commit::Breadth;
use ledgerline_protocol::{Entry, Key, Timestamp, Violation};
use tokio::time::timeout;

use super::batch::{Batch, Gathering};
use super::member::Member;
use super::options::Options;
use super::read_write_set::{ReadWriteSet, Weight};
use super::run::Run;
use super::tickets::Ticket;
use crate::control::{Setback, Source};
use crate::error::{Error, Outage};
use crate::link::{Commit, for_same_caller, total_of};
use crate::time::now;

impl Run<'_> {
    /// Whether it holds the turn at its key, and there is anyone to share a transaction with.
    pub fn has_company(&self) -> bool {
        self.room > 1
            && (self.open_batch().is_some() || self.tickets.iter().any(Ticket::has_followers))
    }

    /// Fails an attempt that has company, if it would be denied. Its reads then join the batch as those of any call
    /// that fails do, where its writes would have had the batch cut in two.
    pub(super) async fn screen(&mut self, call: &mut ReadWriteSet) -> Result<(), Setback> {
        let weighed = self.weigh(call).inspect(|weight| call.weight = Some(*weight));
        let denial = match weighed {
            Err(Error::Denied(violation)) => Some(violation),
            Ok(_) if self.overdraws(call).await? => Some(Violation::CreditLimit),
            _ => None,
        };
        // What it read for the rules may suit another charter.
        if self.link.governing_version() == self.basis.governing {
            call.failed_write = denial.map(|it| Error::from(it).named(self.link.charter()));
        }
        Ok(())
    }

    /// If it does, the balance that shows it becomes one of its reads. Payers can make that stale, so after an abort
    /// it goes by itself. So does one that would have the batch wait for a second account's balance and round.
    async fn overdraws(&mut self, call: &mut ReadWriteSet) -> Result<bool, Setback> {
        for debit in self.member.debits(&call.draft()) {
            let (account, batch) = (&debit.account, self.open_batch());
            let added = batch.map_or(0, |it| it.added_to(account)).into();
            if self.member.fits_round(&debit, added) {
                continue;
            }
            let seen = call.seen.get(account).or_else(|| batch?.rw_set.seen.get(account));
            let known =
                seen.cloned().map(Some).or_else(|| batch?.rw_set.balances.get(account).cloned());
            let balance = match known {
                Some(known) => known,
                None if batch.is_some_and(|it| !it.rw_set.balances.is_empty()) => {
                    return Err(self.step_aside());
                }
                None => self.look_at(account).await,
            };
            call.balances.insert(account.clone(), balance.clone());
            if let Some(entry) = balance.filter(|it| debit.headroom(total_of(it) + added) < 0) {
                if self.retry.breadth == Breadth::Wide {
                    return Err(self.step_aside());
                }
                call.seen.insert(debit.account, entry);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// It is to go by itself, after those who are waiting.
    fn step_aside(&mut self) -> Setback {
        self.room = 1;
        self.tickets.clear();
        Setback::sibling()
    }

    /// The whole batch is waiting, so it does not wait for a payer that has stalled.
    async fn look_at(&self, account: &Key) -> Option<Entry> {
        let (reading, patience) = (self.reading(), self.link.charter().timing().grace() * 2);
        timeout(patience, self.link.read_entry(account.clone(), &reading)).await.ok()?.ok()
    }

    /// Adds an attempt that has company to the batch, and waits for the outcome. `None` if it is to go by itself.
    pub(super) async fn join(&mut self, call: &ReadWriteSet) -> Option<Result<Commit, Setback>> {
        // It queues again behind the batch, which those after it can still join.
        let must_follow = |it: &Batch| {
            it.offsets(call, self.link.charter())
                || it.has_timed_write_under(call, self.link.charter().at(self.link.now()))
                || it.concerns_others(call) && !self.link.has_excerpts(self.link.now())
        };
        if self.open_batch().is_some_and(must_follow) {
            self.tickets.clear();
            return Some(Err(Setback::sibling()));
        }
        // One that breaks a rule goes by itself. In a batch, two such could even mend each other.
        let weight = call.weight.or_else(|| self.weigh(call).ok());
        self.room = if weight.is_some() { self.room } else { 1 };
        let (ticket, opened) = (self.tickets.first_mut()?, self.retry.deadlines.in_batch());
        let open = ticket.take_gathering();
        let opens = open.is_none();
        let mut gathering =
            open.unwrap_or(Gathering { batch: Batch::new(), deadlines: opened, overtaken: 0 });
        let seat = weight.and_then(|weight| gathering.batch.take(call, weight, self.room));
        let Some(seat) = seat else {
            if opens {
                return None;
            }
            ticket.gather(gathering);
            let sent =
                send_ahead(self.member, self.tickets.pop()?, self.retry.deadlines.sending).await;
            let setback = sent.map(|ticket| self.tickets.push(ticket));
            return Some(Err(setback.map_or_else(Setback::from, |()| Setback::sibling())));
        };
        gathering.deadlines = gathering.deadlines.and(opened);
        gathering.overtaken = gathering.overtaken.max(self.retry.overtaken);
        if opens {
            send_in_turn(self.member, ticket.key(), &gathering.batch);
        }
        ticket.gather(gathering);
        self.tickets.clear();
        let outcome = seat.outcome(call, self.retry.deadlines.outcome.since(now())).await;
        Some(outcome.map_err(|setback| self.own_share_of(setback, call)))
    }

    /// Fails unless `call` keeps the rules.
    fn weigh(&self, call: &ReadWriteSet) -> Result<Weight, Error> {
        let mut draft = call.as_it_ran(self.link.now());
        self.member.debits(&draft).into_iter().for_each(|it| it.assume_cover(&mut draft));
        let submission = self.link.build(&draft, self.link.now())?;
        let checked = submission.check(self.link.charter());
        checked.map_err(|it| self.link.denial_of(&draft, submission.header.ts(), it))?;
        let bytes = submission.parts.iter().map(|(_, part)| part.bytes()).sum();
        Ok(Weight { bytes, version: submission.header.charter() })
    }

    /// What the batch's setback means for one of its calls.
    fn own_share_of(&mut self, setback: Setback, call: &ReadWriteSet) -> Setback {
        let charter = self.link.placing();
        match setback.error {
            Error::Unknown { .. } if call.writes.is_empty() => Setback::unanswered(),
            // It was not sent, for want of another call's time.
            Error::Unavailable(Outage::TimedOut | Outage::Overloaded)
                if setback.source == Source::Other && now() < self.retry.deadlines.sending =>
            {
                Setback::sibling()
            }
            Error::Unavailable(Outage::NoQuorum(shard)) => {
                let is_there = |key: &Key| charter.locate(key).is_ok_and(|it| it.shard == shard);
                if self.batch_on.as_ref().is_some_and(is_there) {
                    setback
                } else if call.draft().shards(charter).is_ok_and(|own| own.contains(&shard)) {
                    self.room = 1;
                    setback
                } else {
                    Setback::sibling()
                }
            }
            _ => setback,
        }
    }
}

/// Puts `batch` in the queue of `key`. It is a task of its own, so that no caller can take it along
/// by giving up.
fn send_in_turn(member: &Arc<Member>, key: &Key, batch: &Batch) {
    let (member, ticket) = (member.clone(), member.queues.join(key));
    let progress = batch.progress.clone();
    tokio::spawn(for_same_caller(async move {
        let ticket = ticket.reach_front().await;
        if ticket.gathering().is_some_and(|open| open.batch.progress.is(&progress)) {
            send(member, ticket).await;
        }
    }));
}

/// Clears the way for a call that is to be one of at most `room`, if the open batch cannot take it.
pub(super) async fn make_room(
    member: &Arc<Member>,
    ticket: Ticket,
    room: usize,
    until: Timestamp,
) -> Result<Ticket, Error> {
    match ticket.gathering() {
        Some(open) if !open.batch.has_room(room) => send_ahead(member, ticket, until).await,
        _ => Ok(ticket),
    }
}

/// Lends the turn to the open batch, and has it back when that is over.
async fn send_ahead(
    member: &Arc<Member>,
    ticket: Ticket,
    until: Timestamp,
) -> Result<Ticket, Error> {
    let sending = tokio::spawn(for_same_caller(send(member.clone(), ticket)));
    let sent = timeout(until.since(now()), sending).await;
    sent.map_err(|_| Error::Conflict)?.map_err(|_| Outage::Stopped.into())
}

/// Puts the open batch to the vote as any transaction is, and tells its calls the outcome.
async fn send(member: Arc<Member>, mut ticket: Ticket) -> Ticket {
    let open = ticket.take_gathering().filter(|open| open.batch.progress.is_open());
    let Some(Gathering { batch, deadlines, overtaken }) = open else { return ticket };
    let mut run = Run::new(&member, &Options::default(), Some(&batch));
    (run.retry.deadlines, run.retry.overtaken, run.tickets) = (deadlines, overtaken, vec![ticket]);
    let outcome = run.save_alone(batch.close()).await;
    let mut ticket = run.tickets.pop().expect("it keeps its turn until it has the outcome");
    let mut blame = |setback: Setback| match (setback.source, &setback.error) {
        (Source::Votes, Error::Conflict) | (_, Error::Denied(_) | Error::AlreadyExists { .. }) => {
            let read = batch.rw_set.seen.get(ticket.key()).map(Entry::version);
            // Replicas do not say whose key was at fault, so the batch is halved until any culprit is alone.
            // But if another client has changed the key, no call is at fault.
            let was_raced = read.is_some_and(|read| ticket.lost(read));
            let room = if was_raced { usize::MAX } else { batch.calls.div_ceil(2) };
            Setback { source: Source::Batch { room }, ..setback }
        }
        _ => setback,
    };
    batch.progress.end(outcome.map(|it| Commit { calls: batch.calls, ..it }).map_err(&mut blame));
    ticket
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Charter, Epoch, Levels, ShardId, Terms, Write};
    use ledgerline_samples::{amendment_at, key, proposal, terms};

    use super::*;

    #[tokio::test]
    async fn a_call_is_blamed_for_an_outage_by_where_its_keys_are_before_a_pending_split() {
        let (parent, founded) = (ShardId(1), std::time::SystemTime::now().into());
        let first = Arc::new(Charter::new(Terms { founded, ..terms() }).unwrap());
        let (mut next, mut child) = (first.successor(Epoch(10_000)), first.shard(parent).clone());
        for (seat, replica) in child.replicas.iter_mut().enumerate() {
            replica.rekey(&key(&format!("child {seat}")));
            replica.address = format!("127.0.0.1:790{seat}");
        }
        next.add_child(parent, child);
        let chain = Arc::new(first.amended(amendment_at(proposal(next), founded)).unwrap());
        let mut keys = (0..).map(|group| Key::from(format!("note/r1/g{group}/1")));
        let moving = keys.find(|it| chain.locate(it).unwrap().shard != parent).unwrap();

        let member = Member::new(Levels::BUILT, &chain, &key("m0")).unwrap();
        let mut run = Run::new(&member, &Options::batched("note/r0/m0/1"), None);
        let mut call = ReadWriteSet::default();
        call.write(moving, Write::Delete);
        run.own_share_of(Error::from(Outage::NoQuorum(parent)).into(), &call);
        assert_eq!(run.room, 1);
    }
}
