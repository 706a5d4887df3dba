//! A member's connection to the consortium, and what it can do outside a transaction.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_commit::{Done, Goal, ReadError};
use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Charter, Entry, Header, Health, Key, MemberId, Party, Phase, Proof, Refusal, ReplicaId,
    SecretKey, ShardId, Stamp, Timestamp, Value, Verified,
};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::chain::{Currency, SharedChain};
use crate::clock::Clock;
use crate::concurrency::ConcurrencyLimit;
use crate::driver::{Handle, now};
use crate::queues::Queues;
use crate::read_cache::ReadCache;
use crate::vault::Holding;
use crate::{Error, Expiry, Outage, Transaction};

/// How long a call may take unless it is told otherwise.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

/// What a search for an outcome keeps of its time, if it may have to ask the seals why it failed.
const EXPLAINING: Duration = Duration::from_secs(2);

/// One member's client. Clones share its connections and caches, and may be used concurrently.
///
/// Its first call dials the replicas, to learn the newest charter. It costs nothing while it is idle.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    chain: Arc<SharedChain>,
    currency: Currency,
    clock: Arc<Clock>,
    member: MemberId,
    driver: Handle,
    concurrency: ConcurrencyLimit,
    queues: Queues,
    read_cache: ReadCache,
    round_turn: Mutex<()>,
    holding: Holding,
}

/// What became of a transaction, for good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed(Verified<Proof>),
    Aborted,
}

impl Client {
    /// Starts a client for the member that holds `key`, as one task on the current Tokio runtime.
    pub async fn connect(charter: Arc<Charter>, key: &SecretKey) -> Result<Client, Error> {
        let Some(Party::Member(member)) = charter.holder(&key.public()) else {
            return Err(Error::Stranger);
        };
        let concurrency = ConcurrencyLimit::new(charter.shards().len());
        let holding = Holding::new(&charter, member, key);
        let chain = Arc::new(SharedChain::new(charter));
        let clock = Arc::default();
        let driver = Handle::spawn(&chain, &clock, &concurrency, key)?;
        Ok(Client(Arc::new(Shared {
            chain,
            currency: Currency::default(),
            clock,
            member,
            driver,
            concurrency,
            queues: Queues::default(),
            read_cache: ReadCache::default(),
            round_turn: Mutex::default(),
            holding,
        })))
    }

    /// The chain of charters as far as this client has it. Until its first call, or
    /// [`learn_charter`](Self::learn_charter), that is what it was given. Then it follows the replicas'.
    pub fn charter(&self) -> &Arc<Charter> {
        self.0.chain.newest()
    }

    pub(crate) fn chain(&self) -> &SharedChain {
        &self.0.chain
    }

    pub(crate) fn currency(&self) -> &Currency {
        &self.0.currency
    }

    pub(crate) fn clock(&self) -> &Clock {
        &self.0.clock
    }

    pub fn member(&self) -> MemberId {
        self.0.member
    }

    /// The member's name in the charter, as keys spell it.
    pub fn name(&self) -> &str {
        &self.charter().member(self.0.member).name
    }

    /// How many signatures this client has verified.
    pub fn verifications(&self) -> u64 {
        self.0.driver.verifications()
    }

    pub(crate) fn driver(&self) -> &Handle {
        &self.0.driver
    }

    pub(crate) fn concurrency(&self) -> &ConcurrencyLimit {
        &self.0.concurrency
    }

    pub(crate) fn queues(&self) -> &Queues {
        &self.0.queues
    }

    pub(crate) fn round_turn(&self) -> &Mutex<()> {
        &self.0.round_turn
    }

    pub(crate) fn holding(&self) -> &Holding {
        &self.0.holding
    }

    pub(crate) fn read_cache(&self) -> &ReadCache {
        &self.0.read_cache
    }

    /// Dials every replica now, and returns once a quorum of every shard has answered.
    pub async fn warm_up(&self) -> Result<(), Error> {
        self.hear_quorums(|_| true).await?;
        self.learn_charter(TIMEOUT).await?;
        self.check_clock(ShardId(0)).await;
        Ok(())
    }

    /// Returns once a quorum of every shard has said that it is serving. Unlike
    /// [`status`](Self::status), it never waits for a replica that it can do without.
    pub async fn check_ready(&self) -> Result<(), Error> {
        self.hear_quorums(|health| health.phase == Phase::Serving).await
    }

    async fn hear_quorums(&self, counts: fn(&Health) -> bool) -> Result<(), Error> {
        let greet = |shard: ShardId| async move {
            let greetings: FuturesUnordered<_> =
                shard.replicas().map(|replica| self.health(replica)).collect();
            let answers =
                greetings.filter(|health| std::future::ready(health.as_ref().is_ok_and(counts)));
            let quorum = answers.take(OVERLAP).count().await == OVERLAP;
            quorum.then_some(()).ok_or(Outage::NoQuorum(shard))
        };
        try_join_all(self.charter().shards().map(greet)).await?;
        Ok(())
    }

    /// Sends the outcomes that were waiting to share a packet. A process that exits without either
    /// this or dropping its runtime loses nothing, but leaves replicas to finish its last commits.
    pub async fn flush(&self) {
        self.driver().hurry().await;
        // Commands run in order, so when this one has, they are sent.
        let _ = self.driver().inspect(|_, _| ()).await;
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

    /// Learns what became of anyone's transaction, and finishes it if it is still undecided.
    pub async fn outcome(&self, header: &Header) -> Result<Outcome, Error> {
        self.finish(header, Goal::Proof, now() + TIMEOUT).await
    }

    /// Like [`outcome`](Self::outcome), but the proof is made of every touched shard's receipt: its
    /// seal, and the transaction's place under it. For a new transaction that takes a few seconds.
    pub async fn receipt(&self, header: &Header) -> Result<Outcome, Error> {
        let timing = self.charter().timing();
        let deadline = now() + timing.epoch() + timing.close_after() + TIMEOUT + EXPLAINING;
        self.finish(header, Goal::Receipts, deadline).await
    }

    /// One replica's word on itself, unchecked.
    pub async fn health(&self, replica: ReplicaId) -> Result<Health, Error> {
        match self.driver().ask(move |session| session.health(replica, now() + TIMEOUT)).await? {
            Done::Health(health) => Ok(*health?),
            _ => unreachable!("a question about health ends with its answer"),
        }
    }

    /// The proof of the transaction that wrote the version of `key` with this `stamp`.
    pub async fn provenance(&self, key: &Key, stamp: Stamp) -> Result<Verified<Proof>, Error> {
        let deadline = now() + TIMEOUT;
        self.learn_charter_by(deadline).await?;
        let shard = self.charter().locate(key)?.shard;
        let found = self.driver().ask(move |session| session.find_header(shard, stamp, deadline));
        let Done::Header(header) = found.await? else {
            unreachable!("a search for a header ends with one")
        };
        let epoch = self.charter().epoch_of(stamp.ts);
        if header == Err(ReadError::Refused(Refusal::NotKept))
            && self.has_expired(epoch, self.newest_epoch(shard).await?)
        {
            return Err(Error::Expired(Expiry::Transaction));
        }
        match self.finish(&header?, Goal::Proof, deadline).await? {
            Outcome::Committed(proof) => Ok(proof),
            Outcome::Aborted => Err(Error::Conflict),
        }
    }

    async fn finish(
        &self,
        header: &Header,
        goal: Goal,
        deadline: Timestamp,
    ) -> Result<Outcome, Error> {
        let unknown = || Error::Unknown { header: header.clone(), submission: None };
        self.learn_charter_by(deadline).await.map_err(|_| unknown())?;
        // If this fails, the shards that the header names may still supply the link.
        _ = timeout(deadline.since(now()) / 2, self.charter_for(header)).await;
        let is_explicable = self.may_seals_explain(header, goal);
        let until = if is_explicable { deadline - EXPLAINING } else { deadline };
        let asked = header.clone();
        match self.driver().ask(move |session| session.finish(asked, goal, until)).await {
            Ok(Done::Committed { proof: Some(proof), .. }) => Ok(Outcome::Committed(proof)),
            Ok(Done::Aborted { .. }) => Ok(Outcome::Aborted),
            _ if is_explicable => {
                let why = timeout(deadline.since(now()), self.explain_by_seals(header, goal)).await;
                Err(why.ok().flatten().unwrap_or_else(unknown))
            }
            _ => Err(unknown()),
        }
    }
}
