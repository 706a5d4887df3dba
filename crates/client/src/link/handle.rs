//! Giving work to a driver, and waiting for the result.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use ledgerline_commit::{Done, Session};
use ledgerline_protocol::quorum::BLOCKING;
use ledgerline_protocol::{Health, ReplicaId, SecretKey, ShardId, Tag, Timestamp};
use tokio::sync::{mpsc, oneshot};

use super::chain::SharedChain;
use super::clock::Clock;
use super::driver::{Cargo, Command, Driver, Ended, Gauges, Job, Start};
use super::reply_times::ReplyTime;
use crate::control::Demand;
use crate::error::{Error, Outage};
use crate::time::{TIMEOUT, now};

/// The way to a driver, which runs until every handle is dropped and its work is done.
#[derive(Clone)]
pub(crate) struct Handle {
    /// It needs no bound, since a caller waits for what it has asked.
    commands: mpsc::UnboundedSender<Command>,
    gauges: Arc<Gauges>,
}

impl Handle {
    pub fn spawn(
        chain: &Arc<SharedChain>,
        clock: &Arc<Clock>,
        key: &SecretKey,
    ) -> Result<Handle, Error> {
        let ((commands, queue), gauges) = (mpsc::unbounded_channel(), Arc::default());
        tokio::spawn(Driver::new(chain, clock, &gauges, key)?.run(queue));
        Ok(Handle { commands, gauges })
    }

    pub fn verifications(&self) -> u64 {
        self.gauges.verifications.load(Ordering::Relaxed)
    }

    pub fn time_replies(&self) {
        self.gauges.reply_times.get_or_init(Default::default);
    }

    pub fn slowest_replica(&self) -> Option<ReplyTime> {
        self.gauges.reply_times.get()?.lock().slowest(std::time::Instant::now())
    }

    /// Nothing that has a later tag has been sent yet.
    pub fn last_tag(&self) -> Tag {
        self.gauges.last_tag.load(Ordering::SeqCst)
    }

    /// A stopped driver drops the `order`, which its caller sees as a closed channel.
    fn order(&self, order: impl FnOnce(&mut Driver) + Send + 'static) {
        drop(self.commands.send(Command::Order(Box::new(order))));
    }

    async fn query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, receiver) = oneshot::channel();
        self.order(move |driver| drop(sender.send(query(driver))));
        receiver.await.or(Err(Outage::Stopped.into()))
    }

    /// Sends the outcomes that are waiting for other messages.
    pub fn hurry(&self) {
        self.order(Driver::hurry);
    }

    /// The same, and returns once they are sent.
    pub async fn flush(&self) {
        _ = self.query(Driver::hurry).await;
    }

    /// Tells the session something that has no answer.
    pub fn tell(&self, tell: impl FnOnce(&mut Session) + Send + 'static) {
        self.order(|driver| tell(driver.session_mut()));
    }

    /// Looks at the session between two steps.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Session, Timestamp) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.query(|driver| look(driver.session(), now())).await
    }

    /// Whether `shard` seems to have its quorum.
    pub async fn has_quorum(&self, shard: ShardId) -> bool {
        self.query(move |driver| driver.lost_quorum(shard, now())).await == Ok(None)
    }

    /// Any of `shards` that lacks its quorum, or has stopped answering.
    pub async fn stuck_among(&self, shards: Vec<ShardId>) -> Option<ShardId> {
        self.query(|driver| shards.into_iter().find(|it| driver.is_stuck(*it, now()))).await.ok()?
    }

    /// Fails if replicas are turning this driver away, or if it has stopped.
    pub async fn check_welcome(&self) -> Result<(), Error> {
        self.check_welcome_of(BLOCKING).await
    }

    /// The same, if that takes so many `replicas` of one shard.
    pub async fn check_welcome_of(&self, replicas: usize) -> Result<(), Error> {
        let rejection = self.query(move |driver| driver.rejection(None, replicas)).await?;
        rejection.map_or(Ok(()), |why| Err(Outage::Rejected(why).into()))
    }

    /// Runs the task that `start` gives the session, once the concurrency limit has met its `demand`.
    ///
    /// Once started, a task runs to its end even if this future is dropped, so that no transaction
    /// is left stalled. If the driver stops first, its result is [`Outage::Stopped`].
    pub fn run(&self, demand: Option<Demand>, start: Start) -> impl Future<Output = Ended> {
        self.ship(demand, None, start)
    }

    /// The same, once any `cargo` has arrived.
    pub fn ship(
        &self,
        demand: Option<Demand>,
        cargo: Option<Cargo>,
        start: Start,
    ) -> impl Future<Output = Ended> {
        let (reply, ended) = oneshot::channel();
        drop(self.commands.send(Command::Run(Job { cargo, start, reply }, demand)));
        async {
            let ended = ended.await.unwrap_or_else(|_| Ended::unsent(Outage::Stopped.into()));
            self.gauges
                .lag_us
                .fetch_min(now().since(ended.at).as_micros() as u64, Ordering::Relaxed);
            ended
        }
    }

    /// Runs a task that changes nothing, and is no part of a transaction.
    pub async fn ask(
        &self,
        start: impl FnOnce(&mut Session) -> Tag + Send + 'static,
    ) -> Result<Done, Error> {
        self.run(None, Box::new(|session, _| Ok((start(session), None)))).await.done
    }

    /// Ends a task that no one is waiting for any more.
    pub fn cancel(&self, tag: impl FnOnce() -> Option<Tag> + Send + 'static) {
        self.order(|driver| tag().into_iter().for_each(|tag| driver.cancel(tag)));
    }

    /// One replica's word on itself, unchecked.
    pub async fn health(&self, replica: ReplicaId) -> Result<Health, Error> {
        match self.ask(move |session| session.health(replica, now() + TIMEOUT)).await? {
            Done::Health(health) => Ok(*health?),
            _ => unreachable!("a question about health ends with its answer"),
        }
    }
}
