//! The calls that run a closure as a transaction.

use ledgerline_protocol::{Entry, Key, Submission, Value, Violation, encode};

use super::client::Client;
use super::transaction::Transaction;
use crate::attempt::{Options, Saved, View};
use crate::control::{Demand, Setback, Trip};
use crate::error::{Error, Outage};
use crate::link::{Call, Commit, QUORUM_AWAITED_FOR};
use crate::time::{TIMEOUT, now};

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
        mut options: Options,
        mut work: impl FnMut(Transaction) -> Work,
    ) -> Result<Saved<T>, E>
    where
        Work: Future<Output = Result<T, E>>,
        E: From<Error>,
    {
        if options.idempotency_key.as_ref().is_some_and(Vec::is_empty) {
            return Err(Error::EmptyIdempotencyKey.into());
        }
        if options.idempotency_key.is_some() {
            Box::pin(self.vault().hide_key(&mut options)).await?;
        }
        let attempt = |view| {
            let transaction = Transaction::new(view);
            transaction.clone().conclude(work(transaction))
        };
        self.0.transact(&options, attempt).await
    }

    /// Fails with [`Error::MayBeRepeat`] where a call with an unused idempotency key would. It is for a program that
    /// keeps its own records of its requests, and has found none of one that `deletes` or does not.
    pub async fn rule_out_doubt(&self, deletes: bool) -> Result<(), Error> {
        self.0.rule_out_doubt(deletes, TIMEOUT).await
    }

    /// Reads records as a transaction of its own, without asking the vault, which calls it.
    pub(crate) async fn get_many(&self, keys: &[Key]) -> Result<Vec<Option<Value>>, Error> {
        let read = |view| async move { Transaction::new(view).get_many(keys).await };
        Ok(self.0.transact(&Options::default(), read).await?.value)
    }

    /// Reads one record, as a transaction of its own.
    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Value>, Error> {
        let key = &key.into();
        let read = |transaction: Transaction| async move { transaction.get(key).await };
        self.transact(read).await.map(|saved| saved.value)
    }

    /// Reads one counter, as a transaction of its own, however many adds it is taking.
    pub async fn counter(&self, key: impl Into<Key>) -> Result<i128, Error> {
        let key = &key.into();
        let read = |transaction: Transaction| async move { transaction.counter(key).await };
        self.transact(read).await.map(|saved| saved.value)
    }

    /// Reads one key of any kind with its version. It sees whatever was saved before it began.
    pub async fn entry(&self, key: impl Into<Key>) -> Result<Entry, Error> {
        let key = &key.into();
        let read = |transaction: Transaction| async move { transaction.entry(key.clone()).await };
        self.transact(read).await.map(|saved| saved.value)
    }

    /// An [`Options::request`] that stands for these writes. It is for a transaction that reads
    /// only to decide whether to make them, and it matches one that makes them without reading.
    pub fn request_to(&self, write: impl FnOnce(&Transaction)) -> Vec<u8> {
        let view = View::detached(self.0.clone());
        write(&Transaction::new(view.clone()));
        encode(&view.end().writes)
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
        let view = View::detached(self.0.clone());
        self.learn_charter(TIMEOUT).await?;
        let transaction = Transaction::new(view.clone());
        let value = transaction.clone().conclude(work(transaction)).await?;
        Ok((value, self.0.draft(&view).await?))
    }

    /// Sends a [drafted](Self::draft) transaction, with no retry.
    pub async fn submit(&self, submission: Submission) -> Result<Commit, Error> {
        submission.check_sendable()?;
        let (decide_by, awaited_until) = (now() + TIMEOUT, now() + QUORUM_AWAITED_FOR);
        let (link, send_by) = (self.link(), awaited_until + QUORUM_AWAITED_FOR);
        link.learn_charter_by(send_by).await?;
        let call = Call::new(link.lanes.choose(), true);
        let shards = submission.header.shards().filter(|it| self.charter().has_shard(*it));
        let bytes = submission.parts.iter().map(|(_, part)| part.bytes()).sum();
        let demand = Demand { bytes, decide_by, ..call.demand(Trip::Commit, shards, send_by) };
        loop {
            let copy = submission.clone();
            let sent = link.send(&call, demand.clone(), None, |_, _| Ok(copy)).await;
            match sent.map_err(|setback| self.explain(setback, &submission)) {
                // Nothing was sent, and an idle client may not have noticed that the shard is back.
                Err(Error::Unavailable(Outage::NoQuorum(shard)))
                    if call.await_quorum(shard, awaited_until).await => {}
                result => return result.map_err(|error| error.named(self.charter())),
            }
        }
    }

    /// Replicas give up a part that is late, perhaps before two have judged it. That is no conflict, and if it
    /// breaks a rule its author must not be told to try again.
    fn explain(&self, setback: Setback, sent: &Submission) -> Error {
        if !setback.was_not_judged() {
            return setback.error;
        }
        match (sent.check(self.charter()), setback.error) {
            (Ok(()), Error::Conflict) if !setback.is_contested => Outage::TimedOut.into(),
            (Ok(()) | Err(Violation::Outdated), error) => error,
            (Err(violation), _) => violation.into(),
        }
    }
}
