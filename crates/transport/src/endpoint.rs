//! All of one party's connections.

mod acknowledging;
mod couriers;
mod governing;
mod lanes;
mod lifecycle;
mod reading;
mod shedding;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::io;
use std::mem;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, OnceLock};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashMap;
use ledgerline_protocol::{Address, Charter, Message, Part, Party, ReplicaId, Reply, SecretKey};
use mio::net::TcpListener;
use mio::{Interest, Poll, Token};

use crate::account::Accounts;
use crate::bounds::{CONNECTION_OUTPUT_BYTES, PARTY_OUTPUT_BYTES};
use crate::connection::{Connection, Stage};
use crate::dials::Dials;
use crate::fault::Warnings;
use crate::frame::Frame;
use crate::handshakes::Handshakes;
use crate::link::Link;
use crate::roll::Roll;
use crate::slots::{ConnectionId, Slots};
use crate::staging::Staging;
use crate::stream::READ_BYTES;
use crate::tails::SentTails;
use crate::{Credentials, Rejection, TransportError, socket};
pub use lanes::lane_of;
use lanes::{Gauge, Lanes};

const LISTENER: Token = Token(0);
const LANES: Token = Token(1);
const BELL: Token = Token(usize::MAX);
const SOCKETS_PER_POLL: usize = 1_024;

struct Bell(mio::Waker);

impl Wake for Bell {
    /// If it fails, the poll still ends at its timeout.
    fn wake(self: Arc<Self>) {
        let _ = self.0.wake();
    }
}

#[derive(Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is a message")]
pub enum Event {
    /// From the holder of the key that the address names.
    Message(Address, Message),
    /// There is a connection with the replica, and each end has accepted the other's key.
    Up(ReplicaId),
    /// There is no connection with the replica. It will be dialled until there is.
    Down(ReplicaId),
    /// The replica turned us away. It may be lying, like with anything else that it says.
    Rejected(ReplicaId, Rejection),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Accept,
    Dial(ReplicaId),
}

pub struct Endpoint {
    /// The seat that our key holds in any version of the charter. Without one, we are a member.
    seat: Option<ReplicaId>,
    /// The newest version, unless that is the founding one.
    notice: Option<u32>,
    credentials: Credentials,
    poll: Poll,
    /// Only an endpoint that is to be woken spends a descriptor on it.
    bell: OnceLock<Waker>,
    readiness: mio::Events,
    listener: Option<TcpListener>,
    lanes: Lanes,

    connections: Slots<Connection>,
    handshakes: Handshakes,
    links: HashMap<ReplicaId, Link>,
    dials: Dials,
    accounts: Accounts,
    /// At most one for each link, and one for the listener.
    timers: BTreeSet<(Instant, Timer)>,
    accept_scheduled: bool,
    /// A heavy account has been used since the accounts were last added up.
    may_be_overfull: bool,

    /// Counts polls.
    round: u64,
    /// The sum of the shares that one of the crowd has had of all earlier polls.
    offered: usize,
    /// Its share of this poll, and what all of the crowd have spent of theirs.
    crowd_share: usize,
    spent: usize,
    /// Connections that may have something to read, in the order of their turns.
    readable: Vec<ConnectionId>,
    /// The replicas that the last poll left in the middle of a message.
    arriving: BTreeSet<ReplicaId>,
    staging: Staging,
    /// Connections with a message that is waiting for company, and until when.
    deferred: BinaryHeap<Reverse<(Instant, ConnectionId)>>,
    /// Connections that have been read, and when, until the kernel has stopped waiting for an answer.
    unanswered: VecDeque<(Instant, ConnectionId)>,
    /// What the next poll will return.
    events: Vec<Event>,
    /// Where every socket is read into.
    scratch: Box<[u8]>,
    frames: Vec<Frame>,
    warnings: Warnings,
}

impl Endpoint {
    pub fn new(charter: Arc<Charter>, key: &SecretKey) -> Result<Endpoint, TransportError> {
        let seat = match charter.holder(&key.public()) {
            Some(Party::Replica(replica)) => Some(replica),
            _ => None,
        };
        let present = Roll::of(charter.seats_by(SystemTime::now().into()).clone());
        let roll = Roll { chain: charter, ..present };
        Endpoint::with(Credentials::claiming(key.public(), roll, key)?, seat, Lanes::new(1))
    }

    fn with(
        credentials: Credentials,
        seat: Option<ReplicaId>,
        lanes: Lanes,
    ) -> Result<Endpoint, TransportError> {
        Ok(Endpoint {
            seat,
            notice: governing::notice_of(&credentials.roll.chain),
            credentials,
            poll: Poll::new()?,
            bell: OnceLock::new(),
            readiness: mio::Events::with_capacity(SOCKETS_PER_POLL),
            listener: None,
            connections: Slots::new(lanes.own),
            lanes,
            handshakes: Handshakes::default(),
            links: HashMap::default(),
            dials: Dials::new(Instant::now()),
            accounts: Accounts::default(),
            timers: BTreeSet::new(),
            accept_scheduled: false,
            may_be_overfull: false,
            round: 0,
            offered: 0,
            crowd_share: 0,
            spent: 0,
            readable: Vec::new(),
            arriving: BTreeSet::new(),
            staging: Staging::default(),
            deferred: BinaryHeap::new(),
            unanswered: VecDeque::new(),
            events: Vec::new(),
            scratch: vec![0; READ_BYTES].into(),
            frames: Vec::new(),
            warnings: Warnings::default(),
        })
    }

    /// Takes connections at `host:port` from now on, and returns the address that it bound. After an error it
    /// goes on listening where it did.
    pub fn listen(&mut self, address: &str) -> Result<SocketAddr, TransportError> {
        match self.bind(address) {
            // Perhaps by us, under another name.
            Err(TransportError::PortInUse(_)) if self.listener.is_some() => {}
            result => return result,
        }
        let earlier = self.listener.take().and_then(|it| it.local_addr().ok());
        self.bind(address).inspect_err(|_| drop(earlier.map(|it| self.bind(&it.to_string()))))
    }

    fn bind(&mut self, address: &str) -> Result<SocketAddr, TransportError> {
        let mut listener = socket::listen(address)?;
        self.poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(self.listener.insert(listener).local_addr()?)
    }

    /// A client shares its thread with its callers, and perhaps with many other clients. Handshakes
    /// are the dearest thing that it does, so one poll begins only one, and ends only one.
    fn is_client(&self) -> bool {
        self.listener.is_none() && self.lanes.own == 0
    }

    /// Whether `party` is a replica of our own shard.
    fn is_peer(&self, party: Party) -> bool {
        matches!((party, self.seat), (Party::Replica(it), Some(seat)) if it.shard == seat.shard)
    }

    /// Keeps a connection with `replica` from now on. Sending to it does so too.
    pub fn connect(&mut self, replica: ReplicaId) {
        if self.credentials.roll.chain.has_shard(replica.shard)
            && !self.links.contains_key(&replica)
        {
            self.links.entry(replica).or_default().dialling = true;
            self.dials.add(replica, true);
        }
    }

    /// Queues a message for the next [`flush`](Self::flush). It is dropped if too much is already
    /// waiting, if the member's connection has gone, or if the next dial of the replica fails.
    pub fn send(&mut self, to: Address, message: &Message) {
        self.send_by(to, message, None);
    }

    /// Like [`send`](Self::send), but with a `deadline` the message waits until then for another to
    /// share its write.
    pub fn send_by(&mut self, to: Address, message: &Message, deadline: Option<Instant>) {
        if matches!(message, Message::Reply(Reply::Freezes { .. }))
            && self.answer_courier(to, message)
        {
            return;
        }
        while let Some(recall) = self.tails_sent(to).and_then(SentTails::recall) {
            self.send_frame(to, &recall, deadline);
        }
        let head = self.tails_sent(to).and_then(|tails| tails.head(message));
        self.send_frame(to, &head.unwrap_or(Frame::Message(message)), deadline);
    }

    /// Sends `part` now, so that the next `Prepare` of an equal one takes only a few bytes, if `part` has
    /// not been dropped by then. A replica that does not speak level 2 would close the connection.
    pub fn send_ahead(&mut self, to: ReplicaId, part: &Arc<Part>) {
        self.connect(to);
        if let Some(tail) = self.tails_sent(to.into()).and_then(|tails| tails.tail(part)) {
            self.send_frame(to.into(), &tail, None);
        }
    }

    fn tails_sent(&mut self, to: Address) -> Option<&mut SentTails> {
        let (Address::Replica(replica), true) = (to, self.is_client()) else { return None };
        self.links.get_mut(&replica).map(|link| &mut link.tails)
    }

    fn send_frame(&mut self, to: Address, frame: &Frame<&Message>, deadline: Option<Instant>) {
        let account = self.accounts.get_mut(to.party());
        let id = match (to, account.as_ref().and_then(|account| account.connections.last())) {
            (Address::Member { connection, .. }, _) => connection,
            (Address::Replica(_), Some(newest)) => *newest,
            (Address::Replica(replica), None) => return self.send_when_connected(replica, frame),
        };
        let (Some(account), Some(connection)) = (account, self.connections.get_mut(id)) else {
            return;
        };
        let before = connection.output_bytes();
        if connection.stage != Stage::Open(to.party())
            || before >= CONNECTION_OUTPUT_BYTES
            || account.output_bytes >= PARTY_OUTPUT_BYTES
        {
            return;
        }
        match deadline {
            Some(deadline) if connection.staged_bytes == 0 => {
                connection.outbox.push(frame);
                if connection.deferred_until.is_none_or(|until| deadline < until) {
                    connection.deferred_until = Some(deadline);
                    self.deferred.push(Reverse((deadline, id)));
                }
            }
            _ => connection.staged_bytes += self.staging.push(id, frame),
        }
        account.output_bytes += connection.output_bytes() - before;
        self.may_be_overfull |= account.is_heavy();
    }

    fn send_when_connected(&mut self, replica: ReplicaId, frame: &Frame<&Message>) {
        self.connect(replica);
        if let Some(link) = self.links.get_mut(&replica)
            && link.outbox.len() < CONNECTION_OUTPUT_BYTES
        {
            if link.outbox.is_empty() {
                self.dials.want(replica);
            }
            link.outbox.push(frame);
        }
    }

    /// Writes what was queued. What a socket does not take now goes out during later polls.
    pub fn flush(&mut self) {
        self.expect_answers_again();
        let mut staging = mem::take(&mut self.staging);
        staging.drain(|id, staged| self.write_with(id, staged));
        self.staging = staging;
        if !self.deferred.is_empty() {
            self.flush_deferred(Some(Instant::now()));
        }
    }

    /// Writes the messages whose deadline has come by `now`, or without it, all that have one.
    pub fn flush_deferred(&mut self, now: Option<Instant>) {
        while let Some(Reverse((deadline, id))) = self.deferred.peek().copied() {
            let waits =
                self.connections.get(id).is_some_and(|it| it.deferred_until == Some(deadline));
            if waits && now.is_some_and(|now| now < deadline) {
                return;
            }
            self.deferred.pop();
            if waits {
                self.write(id);
            }
        }
    }

    fn write(&mut self, id: ConnectionId) {
        self.write_with(id, &[]);
    }

    fn write_with(&mut self, id: ConnectionId, staged: &[u8]) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        let before = connection.output_bytes();
        connection.deferred_until = None;
        connection.write(staged);
        let written = before - connection.output_bytes();
        self.accounts.of(connection.stage.party()).output_bytes -= written;
        if connection.hung_up && !mem::replace(&mut connection.readable, true) {
            self.readable.push(id);
        }
        if written > 0 {
            self.note_write(id);
        }
    }

    /// Waits up to `timeout` for something to happen, and adds it to `events`. It may return early
    /// with nothing. Each party gets a bounded share of one poll, so none can starve the others.
    pub fn poll(&mut self, timeout: Option<Duration>, events: &mut Vec<Event>) -> io::Result<()> {
        let own = self.next_wake().map(|wake| wake.saturating_duration_since(Instant::now()));
        self.offered += mem::take(&mut self.crowd_share);
        (self.round, self.spent) = (self.round + 1, 0);
        self.lanes.show(Gauge::Spent, 0);
        self.arriving.clear();
        self.gather(timeout.into_iter().chain(own).min(), events)
    }

    /// Ends the present [`poll`](Self::poll), or else the next, from any thread. Without a descriptor to spare, it
    /// does nothing, and polls end at their timeouts.
    pub fn waker(&self) -> Waker {
        let bell = || match mio::Waker::new(self.poll.registry(), BELL) {
            Ok(bell) => Arc::new(Bell(bell)).into(),
            Err(_) => Waker::noop().clone(),
        };
        self.bell.get_or_init(bell).clone()
    }

    /// At a client, the replicas from which the last poll read some of a message, but not its end.
    pub fn arriving(&self) -> impl Iterator<Item = ReplicaId> {
        self.arriving.iter().copied()
    }

    /// Goes on with the last [`poll`](Self::poll), without waiting. However often it is called, no
    /// party gets more than that poll could have given it.
    pub fn read_on(&mut self, events: &mut Vec<Event>) -> io::Result<()> {
        self.gather(Some(Duration::ZERO), events)
    }

    fn gather(&mut self, timeout: Option<Duration>, events: &mut Vec<Event>) -> io::Result<()> {
        match self.poll.poll(&mut self.readiness, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        // It borrows the caller's list, because events are too large to copy once more.
        events.append(&mut self.events);
        mem::swap(events, &mut self.events);
        self.note_readiness();
        self.take_arrivals();
        self.read_fairly();
        self.expect_answers_again();
        self.shed_excess();
        self.run_timers();
        self.run_dials();
        mem::swap(events, &mut self.events);
        Ok(())
    }

    /// When [`poll`](Self::poll) next has work that the descriptor will not announce. Only a caller
    /// that waits on the descriptor itself needs this.
    pub fn next_wake(&self) -> Option<Instant> {
        let saturated = self.readiness.iter().nth(SOCKETS_PER_POLL - 1).is_some();
        let is_behind = saturated || !self.readable.is_empty() || self.dials.has_wanted();
        if is_behind || !self.events.is_empty() || self.lanes.has_arrivals() {
            return Some(Instant::now());
        }
        let timer = self.timers.first().map(|(due, _)| *due);
        let deferred = self.deferred.peek().map(|Reverse((due, _))| *due);
        timer
            .into_iter()
            .chain(deferred)
            .chain(self.dials.next_idle())
            .chain(self.handshakes.next_deadline().map(|(due, _)| due))
            .min()
    }

    fn note_readiness(&mut self) {
        let mut relieved = Vec::new();
        for ready in self.readiness.iter().filter(|ready| ready.token() != BELL) {
            if ready.token() == LISTENER && !mem::replace(&mut self.accept_scheduled, true) {
                self.timers.insert((Instant::now(), Timer::Accept));
            }
            let id = ready.token().0 as ConnectionId;
            let Some(connection) = self.connections.get_mut(id) else { continue };
            connection.hung_up |= ready.is_read_closed() || ready.is_error();
            if (ready.is_readable() || connection.hung_up)
                && !mem::replace(&mut connection.readable, true)
            {
                self.readable.push(id);
            }
            if ready.is_writable() && mem::take(&mut connection.congested) {
                relieved.push(id);
            }
        }
        relieved.into_iter().for_each(|id| self.write(id));
    }
}

/// Becomes readable when [`poll`](Endpoint::poll) has work, so that an async runtime can wait on
/// it. See also [`next_wake`](Endpoint::next_wake).
impl AsRawFd for Endpoint {
    fn as_raw_fd(&self) -> RawFd {
        self.poll.as_raw_fd()
    }
}
