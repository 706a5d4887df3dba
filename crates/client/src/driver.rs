//! The one task behind a client, which joins its session to its connections and the clock.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::time::Duration;

use foldhash::HashMap;
use ledgerline_commit::{Done, Goal, ReadError, Session};
use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{
    Address, Message, ReplicaId, Request, SecretKey, ShardId, Tag, Timestamp, Verifier,
};
use ledgerline_transport::{Cadence, Endpoint, Event, Rejection};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::chain::SharedChain;
use crate::clock::{Clock, wall_clock};
use crate::concurrency::{ConcurrencyLimit, Slots};
use crate::{Error, Outage};

/// Callers wait their turn beyond this many commands, which is also the most in one step.
const QUEUED_COMMANDS: usize = 4_096;

/// Beyond this many reads and commits in flight, new ones are shed.
const TASKS: usize = 32_768;

/// For how long after its timestamp a transaction is pursued although its caller has given up.
/// Until it is decided it holds its keys, and a slot in its member's window at each replica.
const PURSUED_FOR: Duration = Duration::from_secs(3);

/// How far apart steps get when the machine is short of processors.
const LONGEST_ROUND: Duration = Duration::from_millis(8);

/// No one is waiting for most outcomes, so they wait this many steps for another message to ride with.
const OUTCOME_PATIENCE: u32 = 3;

/// Tokio cannot time a shorter one.
const SHORTEST_REST: Duration = Duration::from_millis(1);

/// The steady clock, on which all deadlines and timers run. It is set by the machine's clock once, and
/// no later step of that moves it.
pub(crate) fn now() -> Timestamp {
    static SET: LazyLock<(Timestamp, std::time::Instant)> =
        LazyLock::new(|| (wall_clock(), std::time::Instant::now()));
    SET.0 + SET.1.elapsed()
}

/// Comes before each trip to a driver that a transaction makes. On a busy thread such a trip is slow,
/// so a call whose time is up must not make another just to be told so.
pub(crate) fn in_time(deadline: Timestamp) -> Result<(), Error> {
    if now() < deadline { Ok(()) } else { Err(Outage::TimedOut.into()) }
}

type Command = Box<dyn FnOnce(&mut Driver, Timestamp) + Send>;

/// Whoever has started a task.
struct Waiter {
    tell: Box<dyn FnOnce(Result<Done, Error>) + Send>,
    /// Its slots, which go to others if the task has to wait for a key.
    slots: Weak<Slots>,
}

/// The way to a driver, which runs until every handle is dropped and its work is done.
pub(crate) struct Handle {
    commands: mpsc::Sender<Command>,
    verifications: Arc<AtomicU64>,
    last_tag: Arc<AtomicU64>,
}

impl Handle {
    pub fn spawn(
        chain: &Arc<SharedChain>,
        clock: &Arc<Clock>,
        limit: &ConcurrencyLimit,
        key: &SecretKey,
    ) -> Result<Handle, Error> {
        let driver = Driver::new(chain, clock, limit, key)?;
        let (commands, queue) = mpsc::channel(QUEUED_COMMANDS);
        let (verifications, last_tag) = (driver.verifications.clone(), driver.last_tag.clone());
        tokio::spawn(driver.run(queue));
        Ok(Handle { commands, verifications, last_tag })
    }

    pub fn verifications(&self) -> u64 {
        self.verifications.load(Ordering::Relaxed)
    }

    /// Nothing that has a later tag has been sent yet.
    pub fn last_tag(&self) -> Tag {
        self.last_tag.load(Ordering::SeqCst)
    }

    /// Sends now the outcomes that are waiting for other messages.
    pub async fn hurry(&self) {
        self.send(Box::new(|driver, _| driver.endpoint.get_mut().flush_deferred(None))).await;
    }

    /// Looks at the session between two steps.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Session, Timestamp) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, receiver) = oneshot::channel();
        self.send(Box::new(move |driver, now| drop(sender.send(look(&driver.session, now))))).await;
        receiver.await.map_err(|_| Outage::Stopped.into())
    }

    /// Fails if replicas are turning this client away, or if it has stopped.
    pub async fn check_welcome(&self) -> Result<(), Error> {
        let (sender, receiver) = oneshot::channel();
        self.send(Box::new(move |driver, _| _ = sender.send(driver.rejection()))).await;
        let rejection = receiver.await.or(Err(Outage::Stopped))?;
        rejection.map_or(Ok(()), |why| Err(Outage::Rejected(why).into()))
    }

    /// Runs the task that `start` gives the session, and returns its result beside what `start` kept.
    ///
    /// Once started, a task runs to its end even if this future is dropped, so that no transaction
    /// is left stalled. If the driver stops first, a started task's result is [`Outage::Stopped`].
    pub async fn run<T: Send + 'static>(
        &self,
        slots: Weak<Slots>,
        start: impl FnOnce(&mut Session, Timestamp) -> Result<(Tag, T), Error> + Send + 'static,
    ) -> Result<(Result<Done, Error>, T), Error> {
        let (sender, receiver) = oneshot::channel();
        let command = move |driver: &mut Driver, now| {
            let started = match driver.session.in_flight() {
                _ if sender.is_closed() => return,
                TASKS.. => Err(Outage::Overloaded.into()),
                _ => start(&mut driver.session, now),
            };
            match started {
                Ok((tag, kept)) => {
                    let tell = Box::new(move |done| drop(sender.send(Ok((done, kept)))));
                    driver.waiters.insert(tag, Waiter { tell, slots });
                }
                Err(error) => drop(sender.send(Err(driver.explain(error)))),
            }
        };
        self.send(Box::new(command)).await;
        receiver.await.unwrap_or(Err(Outage::Stopped.into()))
    }

    /// Runs a task that changes nothing.
    pub async fn ask(
        &self,
        start: impl FnOnce(&mut Session) -> Tag + Send + 'static,
    ) -> Result<Done, Error> {
        self.run(Weak::new(), |session, _| Ok((start(session), ()))).await?.0
    }

    /// The same, but the task ends if this future is dropped. It is for one that keeps others waiting.
    pub async fn ask_while_wanted(
        &self,
        start: impl FnOnce(&mut Session) -> Tag + Send + 'static,
    ) -> Result<Done, Error> {
        let tag = Arc::new(OnceLock::new());
        let mut unwanted = Unwanted { handle: self, tag: Some(tag.clone()) };
        let done = self.ask(move |session| *tag.get_or_init(|| start(session))).await;
        unwanted.tag = None;
        done
    }

    /// A stopped driver drops the command, which its caller sees as a closed channel.
    async fn send(&self, command: Command) {
        drop(self.commands.send(command).await);
    }
}

/// Cancels a task when it is dropped. If the driver's queue is full, the task runs to its end.
struct Unwanted<'a> {
    handle: &'a Handle,
    tag: Option<Arc<OnceLock<Tag>>>,
}

impl Drop for Unwanted<'_> {
    fn drop(&mut self) {
        let Some(tag) = self.tag.take() else { return };
        _ = self.handle.commands.try_send(Box::new(move |driver, _| {
            if let Some(tag) = tag.get() {
                driver.session.cancel(*tag);
                driver.waiters.remove(tag);
            }
        }));
    }
}

struct Driver {
    chain: Arc<SharedChain>,
    clock: Arc<Clock>,
    endpoint: AsyncFd<Endpoint>,
    session: Session,
    verifier: Verifier,
    cadence: Cadence,
    waiters: HashMap<Tag, Waiter>,
    limit: ConcurrencyLimit,
    /// The shards that the limit has been told are behind.
    behind: BTreeSet<ShardId>,
    /// Why each replica that is not connected turned us away, if it did.
    rejections: BTreeMap<ReplicaId, Rejection>,
    events: Vec<Event>,
    verifications: Arc<AtomicU64>,
    last_tag: Arc<AtomicU64>,
}

impl Driver {
    fn new(
        chain: &Arc<SharedChain>,
        clock: &Arc<Clock>,
        limit: &ConcurrencyLimit,
        key: &SecretKey,
    ) -> Result<Driver, Error> {
        let charter = chain.newest();
        let endpoint =
            Endpoint::new(charter.clone(), key).map_err(|error| Error::Setup(error.to_string()))?;
        // Its successor is `unsafe` only to insist that the descriptor stays open and the same.
        #[expect(deprecated, reason = "an endpoint owns one descriptor for life")]
        let endpoint = AsyncFd::with_interest(endpoint, Interest::READABLE)
            .map_err(|error| Error::Setup(error.to_string()))?;
        Ok(Driver {
            chain: chain.clone(),
            clock: clock.clone(),
            endpoint,
            session: Session::new(charter.clone(), rand::random()),
            verifier: Verifier::new(charter.clone(), rand::random()),
            cadence: Cadence::new(LONGEST_ROUND),
            waiters: HashMap::default(),
            limit: limit.clone(),
            behind: BTreeSet::new(),
            rejections: BTreeMap::new(),
            events: Vec::new(),
            verifications: Arc::default(),
            last_tag: Arc::default(),
        })
    }

    async fn run(mut self, mut queue: mpsc::Receiver<Command>) -> io::Result<()> {
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut commands = Vec::new();
        let (mut is_open, mut is_behind) = (true, false);
        while is_open || !self.waiters.is_empty() {
            let wake = self.next_wake();
            let is_due = wake.is_some_and(|wake| wake <= Instant::now());
            if let Some(wake) = wake.filter(|_| !is_due) {
                timer.as_mut().reset(wake);
            }
            // A busy driver must still let the tasks that it has woken run.
            tokio::task::coop::consume_budget().await;
            let may_have_input = tokio::select! {
                biased;
                () = tokio::task::yield_now(), if is_due => true,
                readable = self.endpoint.readable(), if !is_due => {
                    readable?.clear_ready();
                    true
                }
                () = &mut timer, if wake.is_some() && !is_due => true,
                count = queue.recv_many(&mut commands, QUEUED_COMMANDS), if is_open && !is_due => {
                    is_open = count > 0;
                    false
                }
            };
            self.keep_to_charter()?;
            let began = std::time::Instant::now();
            let messages = if may_have_input { self.take_input()? } else { 0 };
            let next_round = self.cadence.next_round(began, messages);
            let rests = next_round >= began + SHORTEST_REST;
            let mut done = self.step(&mut queue, &mut commands);
            // What the callers do next would otherwise wait out the whole rest. But a thread that is
            // behind would keep our requests unsent for long, and then time them out unheard.
            if rests && !done.is_empty() && !is_behind {
                self.report(done);
                tokio::task::yield_now().await;
                done = self.step(&mut queue, &mut commands);
            }
            self.endpoint.get_mut().flush();
            self.report(done);
            if rests {
                timer.as_mut().reset(next_round.into());
                let due = next_round.max(std::time::Instant::now());
                timer.as_mut().await;
                is_behind = due.elapsed() > 2 * LONGEST_ROUND;
            }
        }
        Ok(())
    }

    fn next_wake(&self) -> Option<Instant> {
        let session = Some(self.session.next_wake()).filter(|wake| *wake != Timestamp::NEVER);
        let session = session.map(|wake| Instant::now() + wake.since(now()));
        let endpoint = self.endpoint.get_ref().next_wake().map(Instant::from_std);
        session.into_iter().chain(endpoint).min()
    }

    fn keep_to_charter(&mut self) -> io::Result<()> {
        self.session.follow(self.chain.newest());
        let (chain, now) = (self.session.charter(), self.clock.offset().to_theirs(now()));
        let governed =
            self.endpoint.get_mut().govern(chain, now, chain.shared_at(now), &mut self.events);
        governed.map_err(io::Error::other)
    }

    /// Says how many things had arrived.
    fn take_input(&mut self) -> io::Result<usize> {
        self.endpoint.get_mut().poll(Some(Duration::ZERO), &mut self.events)?;
        let count = self.events.len();
        for event in self.events.drain(..) {
            match event {
                Event::Message(Address::Replica(from), Message::Reply(reply)) => {
                    self.session.receive(from, reply);
                }
                Event::Message(..) => {}
                Event::Up(replica) => {
                    self.rejections.remove(&replica);
                    self.session.connected(replica, true);
                }
                Event::Down(replica) => self.session.connected(replica, false),
                Event::Rejected(replica, why) => drop(self.rejections.insert(replica, why)),
            }
        }
        self.chain.grow(self.session.charter());
        Ok(count)
    }

    /// Runs the commands that are waiting, steps the session, and queues what it has to send.
    fn step(
        &mut self,
        queue: &mut mpsc::Receiver<Command>,
        commands: &mut Vec<Command>,
    ) -> Vec<(Tag, Done)> {
        let room = QUEUED_COMMANDS - commands.len();
        commands.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room));
        let now = now();
        self.session.correct_clock(self.clock.offset());
        commands.drain(..).for_each(|command| command(self, now));
        let step = self.session.step(now, &mut self.verifier);
        self.last_tag.store(self.session.last_tag(), Ordering::SeqCst);
        let patience =
            Some(self.cadence.patience() * OUTCOME_PATIENCE).filter(|it| *it > LONGEST_ROUND);
        let sent_at = std::time::Instant::now();
        let endpoint = self.endpoint.get_mut();
        for (replica, request) in step.requests {
            let is_outcome = matches!(request, Request::DecideRelayed { .. });
            let deadline = patience.filter(|_| is_outcome).map(|patience| sent_at + patience);
            endpoint.send_by(Address::Replica(replica), &Message::Request(request), deadline);
        }
        let slots_of = |tag| std::mem::take(&mut self.waiters.get_mut(tag)?.slots).upgrade();
        step.held.iter().filter_map(slots_of).for_each(|slots| slots.make_way());
        let before = std::mem::replace(&mut self.behind, self.session.behind().collect());
        for shard in before.symmetric_difference(&self.behind) {
            self.limit.note_behind(*shard, self.behind.contains(shard));
        }
        self.verifications.store(self.verifier.verifications(), Ordering::Relaxed);
        step.done
    }

    fn report(&mut self, done: Vec<(Tag, Done)>) {
        for (tag, done) in done {
            let result = match done {
                Done::Read(Err(error @ ReadError::Unavailable)) => Err(self.explain(error.into())),
                done => Ok(done),
            };
            let Some(waiter) = self.waiters.remove(&tag) else { continue };
            if let Ok(Done::Unknown { header }) = &result {
                let until = self.clock.offset().to_ours(header.ts()).min(now()) + PURSUED_FOR;
                if now() < until {
                    self.session.finish(header.clone(), Goal::Outcome, until);
                }
            }
            (waiter.tell)(result);
        }
    }

    /// Why replicas turn us away, if enough of one shard's have given the same reason.
    fn rejection(&self) -> Option<Rejection> {
        let is_vouched = |(replica, why): &(&ReplicaId, &Rejection)| {
            let agree = |other: &ReplicaId| self.rejections.get(other) == Some(why);
            replica.shard.replicas().filter(agree).count() >= VOUCH
        };
        self.rejections.iter().find(is_vouched).map(|(_, why)| *why)
    }

    /// Puts a silence down to a rejection, if there is one.
    fn explain(&self, error: Error) -> Error {
        match (error, self.rejection()) {
            (Error::Unavailable(Outage::TimedOut | Outage::NoQuorum(_)), Some(why)) => {
                Outage::Rejected(why).into()
            }
            (error, _) => error,
        }
    }
}

/// A transaction that was sent may still commit, so its caller must hear more than a closed channel.
impl Drop for Driver {
    fn drop(&mut self) {
        self.endpoint.get_mut().flush();
        self.endpoint.get_mut().flush_deferred(None);
        self.waiters.drain().for_each(|(_, it)| (it.tell)(Err(Outage::Stopped.into())));
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use ledgerline_commit::Breadth;
    use ledgerline_protocol::{Query, Reply, ShardId, Target};
    use ledgerline_samples::{charter, key, payment, replica};

    use super::*;
    use crate::concurrency::{ConcurrencyLimit, Rank};

    const LONG: Duration = Duration::from_secs(60);

    /// Fills shard 0's limit, and has one attempt `start` a task that replicas say they are keeping.
    async fn assert_makes_way(start: fn(&mut Session) -> Tag, kept: fn(Tag) -> Reply) {
        let (chain, limit) =
            (Arc::new(SharedChain::new(charter().clone())), ConcurrencyLimit::new(2));
        let mut driver = Driver::new(&chain, &Arc::default(), &limit, &key("m0")).unwrap();
        let attempts = [(); 9].map(|()| limit.slots(Rank::New));
        for slots in &attempts[..8] {
            slots.cover(&[ShardId(0)], LONG).await.unwrap();
        }
        let mut next = Box::pin(attempts[8].cover(&[ShardId(0)], LONG));
        assert!(poll!(&mut next).is_pending());

        let (tag, (_, mut queue)) = (start(&mut driver.session), mpsc::channel(1));
        driver
            .waiters
            .insert(tag, Waiter { tell: Box::new(drop), slots: Arc::downgrade(&attempts[0]) });
        driver.step(&mut queue, &mut Vec::new());
        // The first may be a liar.
        for seat in 0..6 {
            driver.session.receive(replica(0, seat), kept(tag));
            driver.step(&mut queue, &mut Vec::new());
            assert!(seat > 0 || !attempts[0].has_waited_for_key());
        }
        assert!(poll!(&mut next).is_ready() && attempts[0].has_waited_for_key());
    }

    #[tokio::test]
    async fn nothing_is_admitted_to_a_shard_that_has_left_a_read_unanswered_for_a_second() {
        let (chain, limit) =
            (Arc::new(SharedChain::new(charter().clone())), ConcurrencyLimit::new(2));
        let mut driver = Driver::new(&chain, &Arc::default(), &limit, &key("m0")).unwrap();
        let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
        driver.session.read(query, Breadth::Wide, now() + LONG);
        driver.session.step(now() - Duration::from_secs(1), &mut driver.verifier);
        driver.step(&mut mpsc::channel(1).1, &mut Vec::new());
        for (shard, is_admitted) in [(0, false), (1, true)] {
            let (slots, shards) = (limit.slots(Rank::New), [ShardId(shard)]);
            assert_eq!(poll!(Box::pin(slots.cover(&shards, LONG))).is_ready(), is_admitted);
        }
    }

    #[tokio::test]
    async fn a_read_that_waits_for_a_key_gives_its_slots_to_others() {
        let read = |session: &mut Session| {
            let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
            session.read(query, Breadth::Narrow, now() + LONG)
        };
        assert_makes_way(read, |tag| Reply::Parked { tag }).await;
    }

    #[tokio::test]
    async fn a_commit_that_waits_for_a_key_gives_its_slots_to_others() {
        let blocked = |_| Reply::Blocked { id: payment().header.id(), by: None };
        assert_makes_way(|session| session.commit(payment(), now() + LONG), blocked).await;
    }
}
