//! Running a closure as a transaction, again and again until it is saved or certainly cannot be.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::{Breadth, Session};
use ledgerline_protocol::{Key, Proof, Submission, Timestamp, Verified};

use crate::client::TIMEOUT;
use crate::concurrency::Rank;
use crate::driver::now;
use crate::reading::Reading;
use crate::run::{Effect, Run};
use crate::sending::{QUORUM_AWAITED_FOR, bytes_of};
use crate::setback::Setback;
use crate::{Client, Error, Outage, Transaction};

/// How to run one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// Of all of a member's transactions with the same key, at most one is ever saved, whichever
    /// clients run them and however they crash. The others end in [`Error::AlreadySaved`] if they
    /// have the same `request`, and in [`Error::KeyReused`] if not.
    pub idempotency_key: Option<Vec<u8>>,
    /// What the idempotency key stands for, in any form: the closure's arguments, say. It may be
    /// left out if the closure reads nothing, and is then what the closure writes.
    pub request: Option<Vec<u8>>,
    /// By when it ends. Nothing is sent in the last 40%, so that what was sent is decided in time.
    /// While commits are slow that grows to as much as 2.5 s, and a call with less is shed,
    /// unless it is in its first 2 s and its shards show that they are quick again.
    /// Only a shard without its quorum is waited for longer, until the last 20%.
    pub timeout: Duration,
    /// Lets it commit as one transaction with the other calls that this client has queued for this
    /// key, so that the key is no longer limited to one update for each commit.
    ///
    /// The calls run in turn, and each sees the writes of those before it. Each gets its own result
    /// once the batch is saved, with the batch's proof and parts, which show the others' writes too.
    /// If none is queued, it goes by itself at once.
    pub batch_on: Option<Key>,
    /// Has the replicas vote even if it writes nothing, so that there is a proof of what it read.
    /// It then takes locks, as a writer does.
    pub prove: bool,
    /// Sends even a transaction that breaks the rules, to show that the replicas enforce them.
    pub skip_local_checks: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            idempotency_key: None,
            request: None,
            timeout: TIMEOUT,
            batch_on: None,
            prove: false,
            skip_local_checks: false,
        }
    }
}

impl Options {
    pub fn idempotent(key: impl Into<Vec<u8>>) -> Options {
        Options { idempotency_key: Some(key.into()), ..Options::default() }
    }

    pub fn with_request(self, request: impl Into<Vec<u8>>) -> Options {
        Options { request: Some(request.into()), ..self }
    }

    pub fn batched(key: impl Into<Key>) -> Options {
        Options { batch_on: Some(key.into()), ..Options::default() }
    }
}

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

/// A transaction that the replicas have voted on and committed.
#[derive(Clone, Debug)]
pub struct Commit {
    pub proof: Verified<Proof>,
    /// The header and the parts, which show beside the proof what was read and written.
    pub submission: Submission,
    /// How many calls share it: 1, unless it is a [batch](Options::batch_on). A call that failed in
    /// the batch counts, for its reads are part of it.
    pub calls: usize,
    /// Whether every shard said yes in its first round: one request, and one answer.
    pub fast: bool,
}

impl Client {
    /// Runs `work` as a strictly serializable transaction, and returns once it is saved.
    ///
    /// After a conflict or a passing outage, `work` is run again, so it should have no effects but
    /// through its [`Transaction`]. It is never run again while an earlier attempt might commit.
    ///
    /// If it writes nothing, it takes no lock and has no proof, unless it [asks](Options::prove).
    /// See [`Transaction::counter`] for the one case in which that is not strict.
    ///
    /// If `work` fails or breaks a rule, nothing is written. The error is returned once the replicas
    /// have confirmed what it read, so that no error rests on a state that never was.
    ///
    /// While the replicas are overloaded it may have to wait its turn, and ends in
    /// [`Outage::Overloaded`] if that does not come soon.
    ///
    /// Dropping the future abandons the transaction, unless it has been sent: then it is taken to
    /// its outcome in the background.
    pub async fn transact<T, E, Work>(
        &self,
        work: impl FnMut(Transaction) -> Work,
    ) -> Result<Saved<T>, E>
    where
        Work: Future<Output = Result<T, E>>,
        E: From<Error>,
    {
        self.transact_with(Options::default(), work).await
    }

    /// Like [`transact`](Self::transact), with an idempotency key, another timeout, or in a batch.
    pub async fn transact_with<T, E, Work>(
        &self,
        options: Options,
        mut work: impl FnMut(Transaction) -> Work,
    ) -> Result<Saved<T>, E>
    where
        Work: Future<Output = Result<T, E>>,
        E: From<Error>,
    {
        let mut run = Run::new(self, &options);
        run.learn_charter().await?;
        loop {
            let transaction = run.begin()?;
            let result = work(transaction.clone()).await;
            let mut rw_set = run.end(&transaction, result.is_ok());
            if result.is_ok() {
                transaction.consult(&mut rw_set).await;
            }
            // Or its batch would have to be copied to take it in.
            rw_set.earlier = None;
            let setback = match (result, rw_set.failed_write.clone()) {
                (Ok(value), None) => match run.save(&rw_set).await {
                    Ok(effect) => return Ok(Saved::new(value, run.attempts(), effect)),
                    Err(
                        denial @ Setback {
                            error: Error::Denied(_) | Error::AlreadyExists { .. },
                            ..
                        },
                    ) if !denial.is_shared() => {
                        run.confirm_anew(&rw_set).await.err().unwrap_or(denial)
                    }
                    Err(setback) => setback,
                },
                (result, failed_write) => match run.fail(&rw_set).await {
                    Ok(()) => {
                        let error = failed_write.map(E::from).or(result.err());
                        return Err(error.expect("the closure or a write has failed"));
                    }
                    Err(setback) => setback,
                },
            };
            run.recover(setback, &rw_set).await?;
        }
    }

    /// Runs `work` once, and builds the transaction without checking or sending it. Its timestamp
    /// is the present, so it must be [submitted](Self::submit) within a couple of seconds.
    pub async fn draft<T, E, Work>(
        &self,
        work: impl FnOnce(Transaction) -> Work,
    ) -> Result<(T, Submission), E>
    where
        Work: Future<Output = Result<T, E>>,
        E: From<Error>,
    {
        let (reading, slots) =
            (Reading::within(TIMEOUT, Breadth::Narrow), self.concurrency().slots(Rank::New));
        self.learn_charter_by(reading.deadline).await?;
        let transaction = Transaction::new(self.clone(), reading.clone(), Arc::downgrade(&slots));
        let value = work(transaction.clone()).await?;
        let mut rw_set = transaction.end();
        transaction.consult(&mut rw_set).await;
        if let Some(error) = rw_set.failed_write {
            return Err(error.into());
        }
        let (client, mut draft) = (self.clone(), rw_set.draft());
        self.cover(&mut draft, reading, 0).await?;
        for shard in draft.shards(self.charter()).map_err(Error::from)? {
            self.check_clock(shard).await;
        }
        let build = move |session: &Session, now| client.build(&draft, session.aim(now, 0));
        Ok((value, self.driver().inspect(build).await??))
    }

    /// Sends a [drafted](Self::draft) transaction, with no retry.
    pub async fn submit(&self, submission: Submission) -> Result<Commit, Error> {
        submission.check_sendable()?;
        let (deadline, sent_by) = (now() + TIMEOUT, now() + QUORUM_AWAITED_FOR);
        self.learn_charter_by(sent_by + QUORUM_AWAITED_FOR).await?;
        loop {
            let submission = submission.clone();
            let shards = submission.header.shards().filter(|it| self.charter().has_shard(*it));
            let slots = self.concurrency().slots(Rank::Begun);
            slots
                .cover_sending(&Vec::from_iter(shards), bytes_of(&submission), sent_by.since(now()))
                .await?;
            let sent = self
                .send(slots, sent_by + QUORUM_AWAITED_FOR, deadline, |_, _| Ok(submission))
                .await;
            match sent.map_err(|setback| setback.error) {
                // Nothing was sent, and an idle client may not have noticed that the shard is back.
                Err(Error::Unavailable(Outage::NoQuorum(shard)))
                    if self.await_quorum(shard, sent_by).await => {}
                result => return result.map_err(|error| error.named(self.charter())),
            }
        }
    }
}
