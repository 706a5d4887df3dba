//! A task that joins a session and its concurrency limit to their connections and the clock.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use ledgerline_commit::{Done, Goal, Idle, ReadError, Session};
use ledgerline_protocol::quorum::BLOCKING;
use ledgerline_protocol::{
    Address, Message, Part, ReplicaId, Request, SecretKey, ShardId, Submission, Tag, Timestamp,
    Verifier,
};
use ledgerline_transport::{Cadence, Endpoint, Event, Rejection};
use parking_lot::Mutex;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::chain::SharedChain;
use super::clock::Clock;
use super::reply_times::ReplyTimes;
use crate::control::{Demand, Feedback, Limit, Permit, Shed};
use crate::error::{Error, Outage};
use crate::time::now;

/// The most commands in one step.
const COMMANDS: usize = 4_096;

/// Beyond this many reads and commits in flight, new ones are shed.
const TASKS: usize = 32_768;

/// For how long after its timestamp a transaction is pursued although its caller has given up.
/// Until it is decided it holds its keys, and a slot in its member's window at each replica.
const PURSUED_FOR: Duration = Duration::from_secs(3);

/// How far apart steps get when the machine is short of processors. A step costs far less than a replica's tick, and a
/// call waits for more of them, so they are kept closer.
const LONGEST_ROUND: Duration = Duration::from_millis(8);

/// A thread that ends a rest this late is behind.
const BEHIND: Duration = Duration::from_millis(32);

/// No one is waiting for most outcomes, so they wait this many steps for another message to ride with.
const OUTCOME_PATIENCE: u32 = 6;

/// In less time it would seldom find one.
const LEAST_PATIENCE: Duration = Duration::from_millis(16);

/// While a window is in use, a driver runs at least this often. So a longer gap shows that it was kept from running.
const HEARTBEAT: Duration = Duration::from_millis(50);

/// Tokio cannot time a shorter one.
const SHORTEST_REST: Duration = Duration::from_millis(1);

/// Gives a session one task. If that sends a transaction, it returns that too.
pub(crate) type Start =
    Box<dyn FnOnce(&mut Session, Timestamp) -> Result<(Tag, Option<Submission>), Error> + Send>;

/// Parts that must have reached their shards before a job starts.
pub(crate) struct Cargo {
    pub parts: Vec<(ShardId, Arc<Part>)>,
    pub due_by: Timestamp,
}

pub(super) struct Job {
    pub cargo: Option<Cargo>,
    pub start: Start,
    pub reply: oneshot::Sender<Ended>,
}

pub(super) enum Command {
    /// With a demand, it waits for the concurrency limit.
    Run(Job, Option<Demand>),
    Order(Box<dyn FnOnce(&mut Driver) + Send>),
}

/// How a job ended.
pub(crate) struct Ended {
    pub done: Result<Done, Error>,
    /// The transaction that it sent, which may commit unless it is known to have aborted.
    pub sent: Option<Submission>,
    pub waited_for_key: bool,
    pub at: Timestamp,
}

impl Ended {
    pub fn unsent(error: Error) -> Ended {
        Ended { done: Err(error), sent: None, waited_for_key: false, at: now() }
    }
}

/// A job whose cargo is on its way.
struct Shipping {
    job: Job,
    permit: Option<Permit>,
}

/// A job that the session has.
struct Running {
    reply: oneshot::Sender<Ended>,
    permit: Option<Permit>,
    /// The replicas keep it for as long as we do.
    _cargo: Option<Cargo>,
    sent: Option<Submission>,
    began: Timestamp,
    waited_for_key: bool,
}

impl Running {
    fn end(self, done: Result<Done, Error>, at: Timestamp) {
        drop(self.reply.send(Ended {
            done,
            sent: self.sent,
            waited_for_key: self.waited_for_key,
            at,
        }));
    }
}

/// What a driver and its callers tell each other without a message.
#[derive(Default)]
pub(super) struct Gauges {
    pub verifications: AtomicU64,
    pub last_tag: AtomicU64,
    /// The least time that a result has waited for its caller, since the driver last looked.
    pub lag_us: AtomicU64,
    /// Once someone has asked for them.
    pub reply_times: OnceLock<Mutex<ReplyTimes>>,
}

pub(super) struct Driver {
    chain: Arc<SharedChain>,
    clock: Arc<Clock>,
    endpoint: AsyncFd<Endpoint>,
    session: Session,
    verifier: Verifier,
    cadence: Cadence,
    limit: Limit<Job>,
    shipping: HashMap<Tag, Shipping>,
    running: HashMap<Tag, Running>,
    /// How late callers were in taking their results, the last two times. The lesser counts, since one stall is no queue.
    lags: [Duration; 2],
    ran_at: Timestamp,
    /// Why each replica that is not connected turned us away, if it did.
    rejections: BTreeMap<ReplicaId, Rejection>,
    events: Vec<Event>,
    gauges: Arc<Gauges>,
}

impl Driver {
    pub fn new(
        chain: &Arc<SharedChain>,
        clock: &Arc<Clock>,
        gauges: &Arc<Gauges>,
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
            limit: Limit::new(charter.shards().len()),
            shipping: HashMap::default(),
            running: HashMap::default(),
            lags: Default::default(),
            ran_at: now(),
            rejections: BTreeMap::new(),
            events: Vec::new(),
            gauges: gauges.clone(),
        })
    }

    pub async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Command>) -> io::Result<()> {
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut commands = Vec::new();
        let (mut is_open, mut is_behind) = (true, false);
        while is_open || !self.running.is_empty() {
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
                count = queue.recv_many(&mut commands, COMMANDS), if is_open && !is_due => {
                    is_open = count > 0;
                    false
                }
            };
            self.keep_to_charter()?;
            let began = std::time::Instant::now();
            let messages = if may_have_input { self.take_input()? } else { 0 };
            let next_round = self.cadence.next_round(began, messages);
            let rests = next_round >= began + SHORTEST_REST;
            let has_results = self.step(&mut queue, &mut commands);
            // What the callers do next would otherwise wait out the whole rest. But a thread that is
            // behind would keep our requests unsent for long, and then time them out unheard.
            if rests && has_results {
                if !is_behind {
                    tokio::task::yield_now().await;
                }
                self.step(&mut queue, &mut commands);
            }
            self.endpoint.get_mut().flush();
            if rests {
                timer.as_mut().reset(next_round.into());
                let due = next_round.max(std::time::Instant::now());
                timer.as_mut().await;
                is_behind = due.elapsed() > BEHIND;
            }
        }
        Ok(())
    }

    fn next_wake(&self) -> Option<Instant> {
        let session = self.session.next_wake().min(self.limit.next_wake()).min(self.next_beat());
        let session = Some(session).filter(|wake| *wake != Timestamp::NEVER);
        let session = session.map(|wake| Instant::now() + wake.since(now()));
        let endpoint = self.endpoint.get_ref().next_wake().map(Instant::from_std);
        session.into_iter().chain(endpoint).min()
    }

    fn next_beat(&self) -> Timestamp {
        if self.limit.is_in_use() { self.ran_at + HEARTBEAT } else { Timestamp::NEVER }
    }

    /// Tells the limit for how long this driver has been kept from running, if at all.
    fn check_in(&mut self, now: Timestamp) {
        let absence = now.since(std::mem::replace(&mut self.ran_at, now) + HEARTBEAT);
        if !absence.is_zero() {
            self.limit.note_absence(absence, now);
        }
    }

    fn keep_to_charter(&mut self) -> io::Result<()> {
        self.session.follow(self.chain.newest());
        let chain = self.session.charter();
        let now = self.clock.estimate().max(chain.proven_time());
        let governed =
            self.endpoint.get_mut().govern(chain, now, chain.shared_at(now), &mut self.events);
        governed.map_err(io::Error::other)
    }

    /// Says how many things had arrived.
    fn take_input(&mut self) -> io::Result<usize> {
        self.endpoint.get_mut().poll(Some(Duration::ZERO), &mut self.events)?;
        let count = self.events.len();
        self.session.note_time(now());
        for event in self.events.drain(..) {
            match event {
                Event::Message(Address::Replica(from), Message::Reply(reply)) => {
                    if let Some(times) = self.gauges.reply_times.get() {
                        times.lock().heard(from, &reply, std::time::Instant::now());
                    }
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
        self.endpoint.get_ref().arriving().for_each(|it| self.session.arriving(it, now()));
        self.chain.grow(self.session.charter());
        Ok(count)
    }

    /// Runs the commands that are waiting, steps the session, and queues what it has to send. Says whether
    /// any task has ended.
    fn step(
        &mut self,
        queue: &mut mpsc::UnboundedReceiver<Command>,
        commands: &mut Vec<Command>,
    ) -> bool {
        let room = COMMANDS - commands.len();
        commands.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room));
        self.session.correct_clock(self.clock.offset());
        let began = now();
        self.check_in(began);
        self.session.note_time(began);
        for command in commands.drain(..) {
            match command {
                Command::Run(job, Some(demand)) => self.limit.request(job, demand, began),
                Command::Run(job, None) => self.ship(job, None),
                Command::Order(order) => order(self),
            }
        }
        self.admit(began);
        let now = now();
        self.check_in(now);
        let step = self.session.step(now, &mut self.verifier);
        self.gauges.last_tag.store(self.session.last_tag(), Ordering::SeqCst);
        self.gauges.verifications.store(self.verifier.verifications(), Ordering::Relaxed);
        self.send(step.requests);
        for (tag, shard, why) in step.idle {
            let Some(running) = self.running.get_mut(&tag) else { continue };
            running.waited_for_key |= why == Idle::WaitsForKey;
            running.permit.iter_mut().for_each(|permit| self.limit.release(permit, shard, now));
        }
        let lag_us = self.gauges.lag_us.swap(u64::MAX, Ordering::Relaxed);
        if lag_us != u64::MAX {
            self.lags = [self.lags[1], Duration::from_micros(lag_us)];
        }
        let has_results = !step.done.is_empty();
        step.done.into_iter().for_each(|(tag, done)| self.report(tag, done, now));
        self.admit(now);
        has_results
    }

    /// Starts the jobs that the limit has room for, and ends those that it sheds.
    fn admit(&mut self, now: Timestamp) {
        while let Some((job, permit)) = self.limit.next(now) {
            match permit {
                Ok(permit) => self.ship(job, Some(permit)),
                Err(Shed(shard)) => {
                    // A shard that answers nothing is not overloaded, and the call is to wait for it.
                    let is_stalled = self.limit.is_stalled(shard, now);
                    let why = if is_stalled { Outage::TimedOut } else { Outage::Overloaded };
                    let why = self.lost_quorum(shard, now).unwrap_or(why);
                    drop(job.reply.send(Ended::unsent(self.explain(why.into(), Some(shard)))));
                }
            }
        }
    }

    pub fn is_stuck(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.limit.is_stalled(shard, now) || self.lost_quorum(shard, now).is_some()
    }

    pub fn lost_quorum(&mut self, shard: ShardId, now: Timestamp) -> Option<Outage> {
        (!self.session.reachable(shard, now)).then_some(Outage::NoQuorum(shard))
    }

    /// Sends a job's cargo. One that has none, or would fail anyway, starts at once.
    fn ship(&mut self, job: Job, permit: Option<Permit>) {
        let has_quorums = |cargo: &&Cargo| {
            cargo.parts.iter().all(|(shard, _)| self.session.reachable(*shard, now()))
        };
        let cargo = job.cargo.as_ref().filter(|_| !job.reply.is_closed());
        let Some(Cargo { parts, due_by }) = cargo.filter(has_quorums) else {
            return self.start(job, permit);
        };
        for (shard, part) in parts {
            shard.replicas().for_each(|to| self.endpoint.get_mut().send_ahead(to, part));
        }
        let tag = self.session.call_roll(parts.iter().map(|(shard, _)| *shard), *due_by);
        self.shipping.insert(tag, Shipping { job, permit });
    }

    fn end_shipping(&mut self, shipping: Shipping, done: &Done, now: Timestamp) {
        let Shipping { job, permit } = shipping;
        if *done == Done::Quorum(true) {
            return self.start(job, permit);
        }
        let mut parts = job.cargo.iter().flat_map(|cargo| &cargo.parts);
        let why = parts.find_map(|(shard, _)| self.lost_quorum(*shard, now));
        self.give_back(permit, Some(done), now);
        let error = self.explain(why.unwrap_or(Outage::TimedOut).into(), None);
        drop(job.reply.send(Ended::unsent(error)));
    }

    fn start(&mut self, job: Job, permit: Option<Permit>) {
        let Job { cargo: _cargo, start, reply } = job;
        let started = match reply.is_closed() || self.session.in_flight() >= TASKS {
            true => Err(Outage::Overloaded.into()),
            false => self
                .chain
                .require_level(|| self.clock.estimate())
                .and_then(|()| start(&mut self.session, now())),
        };
        match started {
            Ok((tag, sent)) => {
                let (began, waited_for_key) = (now(), false);
                let running = Running { reply, permit, _cargo, sent, began, waited_for_key };
                self.running.insert(tag, running);
            }
            Err(error) => {
                self.give_back(permit, None, now());
                drop(reply.send(Ended::unsent(self.explain(error, None))));
            }
        }
    }

    fn give_back(&mut self, permit: Option<Permit>, done: Option<&Done>, now: Timestamp) {
        let Some(permit) = permit else { return };
        // A request that sat out an outage says nothing of the queues that follow it.
        let met_outage = |shard| self.session.has_lacked_quorum(shard, permit.sent_at());
        let done = done.filter(|_| !permit.shards().any(met_outage));
        let reported = &|shard| self.session.queue_delay(shard, now);
        let lag = self.lags[0].min(self.lags[1]);
        self.limit.finish(permit, done.map(|done| Feedback { done, reported, lag }), now);
    }

    fn send(&mut self, requests: Vec<(ReplicaId, Request)>) {
        let patience =
            Some(self.cadence.patience() * OUTCOME_PATIENCE).filter(|it| *it > LEAST_PATIENCE);
        let sent_at = std::time::Instant::now();
        let endpoint = self.endpoint.get_mut();
        for (replica, request) in requests {
            if let Some(times) = self.gauges.reply_times.get() {
                times.lock().sent(replica, &request, sent_at);
            }
            let is_outcome = matches!(request, Request::DecideRelayed { .. });
            let deadline = patience.filter(|_| is_outcome).map(|patience| sent_at + patience);
            endpoint.send_by(Address::Replica(replica), &Message::Request(request), deadline);
        }
    }

    fn report(&mut self, tag: Tag, done: Done, now: Timestamp) {
        if let Some(shipping) = self.shipping.remove(&tag) {
            return self.end_shipping(shipping, &done, now);
        }
        let Some(mut running) = self.running.remove(&tag) else { return };
        let shard = running.permit.as_ref().and_then(|permit| permit.shards().next());
        self.give_back(running.permit.take(), Some(&done), now);
        if running.sent.is_some() && !running.waited_for_key {
            self.cadence.note_trip(now.since(running.began));
        }
        if let Done::Unknown { header } = &done {
            let until = self.clock.offset().to_ours(header.ts()).min(now) + PURSUED_FOR;
            if now < until {
                self.session.finish(header.clone(), Goal::Outcome, until);
            }
        }
        let done = match done {
            Done::Read(Err(ReadError::Unavailable)) => {
                let why = shard.and_then(|shard| self.lost_quorum(shard, now));
                Err(self.explain(why.unwrap_or(Outage::TimedOut).into(), shard))
            }
            done => Ok(done),
        };
        running.end(done, now);
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    pub fn session_mut(&mut self) -> &mut Session {
        &mut self.session
    }

    pub fn hurry(&mut self) {
        self.endpoint.get_mut().flush();
        self.endpoint.get_mut().flush_deferred(None);
    }

    pub fn cancel(&mut self, tag: Tag) {
        self.session.cancel(tag);
        let permit = self.running.remove(&tag).and_then(|running| running.permit);
        self.give_back(permit, None, now());
    }

    /// Why replicas turn us away, if at `least` so many have given one reason: in `shard`, or else in any.
    pub fn rejection(&self, shard: Option<ShardId>, least: usize) -> Option<Rejection> {
        let blocks = |(replica, why): &(&ReplicaId, &Rejection)| {
            let agree = |other: &ReplicaId| self.rejections.get(other) == Some(why);
            shard.is_none_or(|shard| shard == replica.shard)
                && replica.shard.replicas().filter(agree).count() >= least
        };
        self.rejections.iter().find(blocks).map(|(_, why)| *why)
    }

    /// Puts a silence down to a rejection, if that leaves no quorum in the shard that was `asked`. Fewer replicas may
    /// only be behind.
    fn explain(&self, error: Error, asked: Option<ShardId>) -> Error {
        let rejection = match error {
            Error::Unavailable(Outage::NoQuorum(shard)) => self.rejection(Some(shard), BLOCKING),
            Error::Unavailable(Outage::TimedOut) => self.rejection(asked, BLOCKING),
            _ => None,
        };
        rejection.map_or(error, |why| Outage::Rejected(why).into())
    }
}

/// A transaction that was sent may still commit, so its caller must hear more than a closed channel.
impl Drop for Driver {
    fn drop(&mut self) {
        self.hurry();
        self.running.drain().for_each(|(_, it)| it.end(Err(Outage::Stopped.into()), now()));
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_commit::Breadth;
    use ledgerline_protocol::{Query, Reply, Target};
    use ledgerline_samples::{charter, key, payment, replica};

    use super::*;
    use crate::control::{Caller, Stage, Trip};

    const LONG: Duration = Duration::from_secs(600);

    type Task = fn(&mut Session) -> Tag;

    /// One job fills shard 0's limit and `start`s its task. A read waits behind it.
    fn full_driver(start: Task) -> (Driver, [oneshot::Receiver<Ended>; 2]) {
        let chain = Arc::new(SharedChain::new(charter().clone()));
        let mut driver = Driver::new(&chain, &Arc::default(), &Arc::default(), &key("m0")).unwrap();
        let ((_, mut queue), mut commands) = (mpsc::unbounded_channel(), Vec::new());
        let callers = [(0, start), (1, read)].map(|(call, start)| {
            let demand = Demand {
                caller: Caller::default(),
                call,
                stage: Stage::New,
                trip: Trip::Read,
                shards: [ShardId(0)].into_iter().collect(),
                bytes: 1 << 20,
                send_by: now() + LONG,
                decide_by: Timestamp::NEVER,
            };
            let start: Start = Box::new(move |session, _| Ok((start(session), None)));
            let (reply, caller) = oneshot::channel();
            commands.push(Command::Run(Job { cargo: None, start, reply }, Some(demand)));
            caller
        });
        driver.step(&mut queue, &mut commands);
        (driver, callers)
    }

    #[tokio::test]
    async fn a_request_that_is_shed_by_a_silent_shard_is_not_told_of_an_overload() {
        let (mut driver, [_first, mut second]) = full_driver(read);
        driver.admit(now() + LONG);
        assert_eq!(second.try_recv().unwrap().done, Err(Outage::TimedOut.into()));
    }

    #[tokio::test]
    async fn a_driver_keeps_a_beat_while_a_window_is_in_use_and_so_knows_when_it_stood_still() {
        let (mut driver, _callers) = full_driver(read);
        assert_eq!(driver.next_beat(), driver.ran_at + HEARTBEAT);
        let later = driver.ran_at + LONG / 2;
        assert!(driver.is_stuck(ShardId(0), later));
        driver.check_in(later);
        assert!(!driver.is_stuck(ShardId(0), later));
    }

    /// The replicas say that they are keeping the first task.
    fn assert_makes_way(start: Task, kept: fn(Tag) -> Reply) {
        let (mut driver, _callers) = full_driver(start);
        let ((_, mut queue), mut commands) = (mpsc::unbounded_channel(), Vec::new());
        let tag = *driver.running.keys().next().unwrap();
        let seen = [0, 1, 2, 3, 4, 5].map(|seat| {
            driver.session.receive(replica(0, seat), kept(tag));
            driver.step(&mut queue, &mut commands);
            (driver.running.len(), driver.running[&tag].waited_for_key)
        });
        assert_eq!(seen[0], (1, false), "the first may be a liar");
        assert_eq!(seen[5], (2, true));
    }

    fn read(session: &mut Session) -> Tag {
        let query = Query { target: Target::Key("note/r0/m0/1".into()), at: None };
        session.read(query, Breadth::Narrow, now() + LONG)
    }

    #[tokio::test]
    async fn a_read_that_waits_for_a_key_gives_its_permit_to_others() {
        assert_makes_way(read, |tag| Reply::Parked { tag });
    }

    #[tokio::test]
    async fn a_commit_that_waits_for_a_key_gives_its_permit_to_others() {
        let blocked = |_| Reply::Blocked { id: payment().header.id() };
        assert_makes_way(|session| session.commit(payment(), now() + LONG), blocked);
    }
}
