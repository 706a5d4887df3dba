//! The timed run: each arrival starts when it is due, whatever became of the earlier ones.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use foldhash::HashSet;
use futures::future::{join_all, try_join_all};
use ledgerline_adversary::{Campaign, Misbehaviour, open_key};
use ledgerline_client::{Client, Commit, Error, Key, Options, Saved, Transaction};
use ledgerline_harbor as harbor;
use ledgerline_history::Operation;
use ledgerline_protocol::ShardId;
use tokio::task::JoinSet;

use super::hostile::Command;
use super::loading::put;
use super::{Generator, tell};
use crate::clock::{Clock, wall_clock};
use crate::facts::{Call, Change, Ending, Outcome, Reading};
use crate::filler::labelled;
use crate::harbor::{OldDocument, Stage, Task, light_call, pay_again};
use crate::job::{Arrival, Member, Raiding, Work};
use crate::orders::Notice;
use crate::traffic::{HOT_RECORD, updates_hot_record};

/// For how long after it was due a transaction is retried. It also bounds how many are in flight.
const RETRY_US: u64 = 5_000_000;

const PROGRESS_EVERY: Duration = Duration::from_millis(250);

/// How many paid claims each generator tries to pay again.
const SECOND_PAYMENTS: usize = 16;

/// What the attempts at one arrival have done.
#[derive(Default)]
struct Attempts {
    count: Cell<u32>,
    /// When the last one's closure began, and when it returned.
    last_times_us: Cell<[u64; 2]>,
    /// Those that voted on the one that was saved.
    shards: RefCell<Vec<u16>>,
    last_reads: RefCell<Vec<Reading>>,
    /// What the last attempt did, if it may be batched.
    last_call: RefCell<Option<Call>>,
}

impl Generator {
    pub(super) async fn offer(self: &Rc<Self>, clock: Clock) -> Result<()> {
        let verifications = || self.clients.values().map(Client::verifications).sum::<u64>();
        let before = verifications();
        self.start_raids(clock).await;
        let arrive = async {
            let mut running = JoinSet::new();
            for (place, arrival) in self.job.arrivals.iter().enumerate() {
                clock.sleep_until(arrival.due_us).await;
                let generator = self.clone();
                running.spawn_local(async move { generator.run(place, clock).await });
                while let Some(ended) = running.try_join_next() {
                    ended?;
                }
            }
            running.join_all().await;
            anyhow::Ok(())
        };
        tokio::select! {
            ended = arrive => ended?,
            () = self.tell_progress() => {}
        }
        self.facts.borrow_mut().verifications = verifications() - before;
        Ok(())
    }

    async fn start_raids(&self, clock: Clock) {
        for &Raiding { member, raid, ref targets, per_s, burst, until_us } in &self.job.raids {
            let [from, until] = [0, until_us].map(|time_us| wall_clock() + clock.until(time_us));
            let targets = targets.iter().cloned().map(Key::from).collect();
            let campaign = Campaign { raid, targets, per_s, burst, from, until };
            self.hostile[&member].order(Command::Raid(campaign)).await;
        }
    }

    async fn tell_progress(&self) {
        let mut told = 0;
        loop {
            tokio::time::sleep(PROGRESS_EVERY).await;
            let ended = self.facts.borrow().endings.len();
            tell(&Notice::Progress((ended - std::mem::replace(&mut told, ended)) as u64));
        }
    }

    async fn run(&self, place: usize, clock: Clock) {
        let arrival = &self.job.arrivals[place];
        let Arrival { id, member, due_us, .. } = *arrival;
        let (start_us, attempts) = (clock.now_us(), Attempts::default());
        attempts.last_times_us.set([start_us; 2]);
        let outcome = match arrival.misbehave {
            Some(misbehaviour) => self.misbehave(arrival, misbehaviour, &attempts).await,
            None => self.save(arrival, clock, &attempts).await,
        };
        let end_us = clock.now_us();
        let reads = match &arrival.work {
            Work::Trace(steps) => {
                let call = attempts.last_call.take().filter(|_| outcome.is_saved());
                let inherited = call.map(|call| call.inherited).unwrap_or_default();
                asked_for(steps, [attempts.last_reads.take(), inherited].concat())
            }
            Work::Harbor(_) | Work::Contend(_) | Work::Light(_) => Vec::new(),
        };
        let (last_attempt_us, shards) = (attempts.last_times_us.get(), attempts.shards.take());
        let attempts = attempts.count.get();
        let is_moved = matches!(&arrival.work, Work::Harbor(task)
            if task.is_moved(self.client(member).charter(), &self.job.names));
        let old = if let Work::Light(document) = arrival.work { document } else { None };
        let expected = old.map(|document| document.expected(&self.job.names));
        self.facts.borrow_mut().inherited.extend(expected);
        let ending = Ending {
            id,
            member,
            due_us,
            start_us,
            last_attempt_us,
            end_us,
            outcome,
            shards,
            attempts,
            is_moved,
            old_bytes: old.map(OldDocument::bytes),
            reads,
        };
        self.facts.borrow_mut().endings.push(ending);
    }

    async fn save(&self, arrival: &Arrival, clock: Clock, attempts: &Attempts) -> Outcome {
        let steps = if let Work::Trace(steps) = &arrival.work { Some(steps) } else { None };
        if steps.is_some_and(|steps| steps.iter().all(Vec::is_empty)) {
            attempts.count.set(1);
            return Outcome::Saved { fast_path: true, batched: false };
        }
        let batch_on = self.batch_on(arrival);
        let is_batched = batch_on.is_some();
        let timeout = clock.until(arrival.due_us.saturating_add(RETRY_US));
        let usual = self.idempotent(arrival).unwrap_or_default();
        let options = Options { timeout, batch_on, skip_local_checks: steps.is_some(), ..usual };
        let attempt = |transaction: Transaction| async move {
            let began_us = clock.now_us();
            let result = self.attempt(arrival, transaction.clone(), attempts).await;
            attempts.last_times_us.set([began_us, clock.now_us()]);
            attempts.last_call.replace(is_batched.then(|| self.account_of(&transaction, attempts)));
            result
        };
        let result = self.client(arrival.member).transact_with(options, attempt).await;
        if let Ok(Saved { commit: Some(commit), .. }) = &result {
            attempts.shards.replace(commit.submission.header.shards().map(|it| it.0).collect());
        }
        let call = attempts.last_call.borrow().clone();
        self.note_result(arrival.member, result, attempts.last_reads.borrow().clone(), call)
    }

    fn idempotent(&self, arrival: &Arrival) -> Option<Options> {
        let Work::Harbor(task) = &arrival.work else { return None };
        let request = self.job.idempotency_keys.then(|| task.transfer(&self.job.names))??;
        Some(Options::idempotent(request.clone()).with_request(request))
    }

    fn batch_on(&self, arrival: &Arrival) -> Option<Key> {
        match &arrival.work {
            _ if !self.job.batches => None,
            Work::Harbor(task) => task.batch_on(self.client(arrival.member), &self.job.names),
            Work::Trace(steps) => updates_hot_record(steps).then(|| HOT_RECORD.into()),
            Work::Contend(_) | Work::Light(_) => None,
        }
    }

    /// What the attempt that has just run has done.
    fn account_of(&self, transaction: &Transaction, attempts: &Attempts) -> Call {
        let (inherited, writes) =
            (transaction.inherited().into_iter(), transaction.writes().into_iter());
        Call {
            turn: self.turns.replace(self.turns.get() + 1),
            reads: attempts.last_reads.borrow().clone(),
            inherited: inherited.map(|(key, entry)| Reading::new(key, &entry)).collect(),
            writes: writes.map(|(key, write)| (key, Change::new(&write))).collect(),
            ..Call::default()
        }
    }

    /// Reads as an honest client does, and leaves the rest to the member's hostile one.
    async fn misbehave(
        &self,
        arrival: &Arrival,
        how: Misbehaviour,
        attempts: &Attempts,
    ) -> Outcome {
        let attempt = |transaction| self.attempt(arrival, transaction, attempts);
        let drafted = self.client(arrival.member).draft(attempt).await;
        let reads = attempts.last_reads.borrow().clone();
        match drafted {
            Ok(((), submission)) => {
                self.note_doubt(&submission, reads);
                let chain = self.client(arrival.member).charter().clone();
                self.hostile[&arrival.member]
                    .order(Command::Mistreat(submission, how, chain))
                    .await;
            }
            Err(_) => {
                self.gang.note_misfire();
                self.facts.borrow_mut().stray_reads.extend(reads);
            }
        }
        Outcome::Unknown
    }

    async fn attempt(
        &self,
        arrival: &Arrival,
        transaction: Transaction,
        attempts: &Attempts,
    ) -> Result<(), harbor::Error> {
        attempts.count.update(|count| count + 1);
        let result = match &arrival.work {
            Work::Harbor(task) => {
                task.run(&transaction, &self.job.names, &mut self.fork_random()).await
            }
            Work::Trace(steps) => replay(&transaction, arrival.id, steps).await.map_err(Into::into),
            Work::Light(document) => {
                let call = light_call(&transaction, &self.job.names, arrival.member, *document);
                call.await.map_err(Into::into)
            }
            Work::Contend(key) => contend(&transaction, key).await.map_err(Into::into),
        };
        let reads = transaction.reads().into_iter().map(|(key, entry)| Reading::new(key, &entry));
        let earlier = attempts.last_reads.replace(reads.collect());
        self.facts.borrow_mut().stray_reads.extend(earlier);
        result
    }

    fn note_result(
        &self,
        member: Member,
        result: Result<Saved<()>, harbor::Error>,
        reads: Vec<Reading>,
        call: Option<Call>,
    ) -> Outcome {
        let outcome = match result {
            Ok(Saved { commit: None, at, .. }) => {
                self.note_check(member, at, reads);
                return Outcome::Saved { fast_path: true, batched: false };
            }
            Ok(Saved {
                commit: Some(Commit { sent: mut submission, fast, calls, .. }), ..
            }) => {
                let batched = calls > 1;
                if let Some(call) = call.filter(|_| batched) {
                    self.note_call(call, &mut submission);
                }
                self.note_commit(&submission, reads);
                return Outcome::Saved { fast_path: fast, batched };
            }
            Err(harbor::Error::Ledger(error)) => match error {
                Error::Unknown { sent: Some(mut submission), .. } => {
                    if let Some(call) = call {
                        self.note_call(call, &mut submission);
                    }
                    self.note_doubt(&submission, reads);
                    return Outcome::Unknown;
                }
                Error::Unknown { .. } => Outcome::Unknown,
                Error::Conflict => Outcome::Conflict,
                Error::Unavailable(_)
                | Error::CursorExpired
                | Error::Expired(_)
                | Error::BadCursor
                | Error::BadBound(_)
                | Error::Stranger
                | Error::Setup(_) => Outcome::Unavailable,
                Error::Denied(_)
                | Error::BrokenRule { .. }
                | Error::AlreadyExists { .. }
                | Error::AlreadySaved { .. }
                | Error::KeyReused { .. }
                | Error::MayBeRepeat { .. }
                | Error::RequestUnstated
                | Error::Interleaved
                | Error::EmptyIdempotencyKey => Outcome::Denied,
            },
            Err(harbor::Error::Missing(_) | harbor::Error::WrongStage { .. }) => Outcome::Orphaned,
            Err(_) => Outcome::Denied,
        };
        self.facts.borrow_mut().stray_reads.extend(reads);
        outcome
    }

    /// The schedule pays no claim twice, so by itself it would show little. If one of these is
    /// saved, the audit finds the payment created twice.
    pub(super) async fn cheat(&self) -> Result<()> {
        let saved: HashSet<u64> = {
            let endings = &self.facts.borrow().endings;
            endings.iter().filter(|ending| ending.outcome.is_saved()).map(|e| e.id).collect()
        };
        let paid = self.job.arrivals.iter().filter_map(|arrival| match arrival.work {
            Work::Harbor(Task { claim, stage: Stage::Pay }) if saved.contains(&arrival.id) => {
                Some(claim)
            }
            _ => None,
        });
        let paid: Vec<_> = paid.collect();
        let sample = paid.iter().step_by(paid.len().div_ceil(SECOND_PAYMENTS).max(1));
        join_all(sample.map(|claim| async move {
            let attempt = |transaction: Transaction| async move {
                pay_again(&transaction, &self.job.names, *claim).await
            };
            let payer = claim.plan.payer;
            self.note_result(payer, self.client(payer).transact(attempt).await, Vec::new(), None);
        }))
        .await;
        Ok(())
    }
}

/// Leaves out what the client read of its own accord, to explain why a create failed.
fn asked_for(steps: &[Vec<Operation>], mut reads: Vec<Reading>) -> Vec<Reading> {
    let asked = steps.iter().flatten().filter(|operation| operation.reads());
    reads.retain(|read| asked.clone().any(|operation| operation.key() == read.key.as_str()));
    reads
}

async fn replay(transaction: &Transaction, id: u64, steps: &[Vec<Operation>]) -> Result<(), Error> {
    for step in steps {
        let reading = step.iter().filter(|operation| operation.reads());
        try_join_all(reading.map(|operation| async move {
            match operation.key() {
                key if operation.writes() => transaction.get_for_update(key).await.map(drop),
                key if crate::trace::holds_bytes(key) => transaction.get(key).await.map(drop),
                key => transaction.counter(key).await.map(drop),
            }
        }))
        .await?;
        for operation in step {
            match operation {
                Operation::Get(_) => {}
                Operation::Put(key, size) => put(transaction, id, key, *size),
                Operation::Update(key, size) => {
                    let key = Key::from(key.as_str());
                    transaction.put(&key, labelled(id, &key, *size));
                }
                Operation::Add(key, amount) => transaction.add(key.as_str(), *amount),
            }
        }
    }
    Ok(())
}

/// Writes a record back as it is, so that honest work on it stays valid. Reads a counter, which is
/// the only way to conflict with adds. It also reads from the next shard, since the verdict of a
/// lone shard is the outcome, and would free the key whatever its author did.
async fn contend(transaction: &Transaction, key: &str) -> Result<(), Error> {
    let (key, charter) = (Key::from(key), transaction.client().charter());
    let place = charter.locate(&key)?;
    let next = ShardId((place.shard.0 + 1) % charter.shards().len() as u16);
    transaction.get(open_key(charter, next, "anchor")).await?;
    if place.kind().is_counter() {
        transaction.counter(key).await?;
    } else if let Some(value) = transaction.get(&key).await? {
        transaction.put(key, value);
    }
    Ok(())
}
