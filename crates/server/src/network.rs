//! The replica's view of the network: its lanes, the intercept, and the way back to itself.
//!
//! The first lane is the front. It has the connections of all replicas, and of members too if there is no other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use ledgerline_protocol::quorum::RELEASING;
use ledgerline_protocol::{Address, Charter, Message, ReplicaId, Timestamp};
use ledgerline_replica::{Inbox, Mail};
use ledgerline_transport::{Event, Rejection, TransportError};
use parking_lot::Mutex;

use crate::{Intercept, Wire};

pub(crate) type Messages = Vec<(Address, Message)>;

/// Which of so many `lanes` has the connection with `address`.
pub(crate) fn lane_of(address: Address, lanes: usize) -> usize {
    ledgerline_transport::lane_of(address) % lanes
}

/// Sorts `mail` into a pile for each of so many `lanes`.
pub(crate) fn sort(mail: Mail, lanes: usize) -> Vec<Mail> {
    if lanes == 1 { vec![mail] } else { mail.sort(lanes, |to| lane_of(to, lanes)) }
}

/// Some of the connections, and what has come on them.
pub(crate) struct Lane {
    me: ReplicaId,
    wire: Box<dyn Wire>,
    /// One poll's worth, after what the replica sent itself in the tick before.
    arrived: Vec<Event>,
    /// The peers that did not know our key when we last met.
    strangers: BTreeSet<ReplicaId>,
}

impl Lane {
    /// Begins a poll, which waits up to `timeout` if nothing has arrived.
    pub fn poll(&mut self, timeout: Duration) -> Result<(), TransportError> {
        self.wire.poll(timeout, &mut self.arrived)
    }

    /// Adds what has arrived since, as far as the last poll left anyone a share.
    pub fn read_on(&mut self) -> Result<(), TransportError> {
        self.wire.read_on(&mut self.arrived)
    }

    /// Moves what has arrived through the `intercept`, and onto the end of `messages`.
    pub fn deliver(
        &mut self,
        now: Timestamp,
        intercept: &Mutex<impl Intercept>,
        messages: &mut Inbox,
    ) {
        if self.arrived.is_empty() {
            return;
        }
        let mut intercept = intercept.lock();
        for event in self.arrived.drain(..) {
            match event {
                Event::Message(from, message) => {
                    if let Some(message) = intercept.inbound(now, from, message) {
                        messages.push(from, message);
                    }
                }
                Event::Up(replica) => {
                    tracing::debug!(%replica, "connected");
                    self.strangers.remove(&replica);
                }
                Event::Down(replica) => tracing::debug!(%replica, "cannot reach"),
                Event::Rejected(peer, Rejection::UnknownKey) if peer.shard == self.me.shard => {
                    self.strangers.insert(peer);
                }
                // The transport has warned of it.
                Event::Rejected(..) => {}
            }
        }
    }

    /// The `messages` are for this lane, and have passed the intercept.
    pub fn write(&mut self, mut messages: Messages) {
        let own = messages.extract_if(.., |(to, _)| *to == Address::Replica(self.me));
        self.arrived.extend(own.map(|(me, message)| Event::Message(me, message)));
        self.wire.send(&messages);
    }
}

pub(crate) struct Network<I> {
    pub lanes: Vec<Lane>,
    /// There is one for all lanes, since a liar has one mind.
    pub intercept: Mutex<I>,
}

impl<I: Intercept> Network<I> {
    pub fn new(me: ReplicaId, wires: Vec<Box<dyn Wire>>, intercept: I) -> Self {
        let lane = |wire| Lane { me, wire, arrived: Vec::new(), strangers: BTreeSet::new() };
        Network { lanes: wires.into_iter().map(lane).collect(), intercept: Mutex::new(intercept) }
    }

    /// Waits until something arrives on any lane, or until `wake` at the latest.
    pub fn wait(&mut self, now: Timestamp, wake: Timestamp) -> Result<(), TransportError> {
        let (front, others) = self.lanes.split_first_mut().expect("there is a front");
        let has_work = !front.arrived.is_empty() || others.iter().any(|it| it.wire.is_behind());
        let wake = if has_work { now } else { wake.min(self.intercept.get_mut().next_wake()) };
        front.poll(wake.since(now))?;
        others.iter_mut().try_for_each(|lane| lane.poll(Duration::ZERO))
    }

    /// Ends a [`wait`](Self::wait) from another thread.
    pub fn waker(&self) -> Waker {
        self.lanes[0].wire.waker()
    }

    /// Takes back `messages` that were delivered and not acted on, ahead of any others.
    pub fn put_back(&mut self, messages: Messages) {
        let events = messages.into_iter().map(|(from, message)| Event::Message(from, message));
        self.lanes[0].arrived.splice(..0, events);
    }

    /// Makes sure that all that is delivered next comes from keys that count `now`, and that we are where they look.
    pub fn govern(
        &mut self,
        chain: &Arc<Charter>,
        now: Timestamp,
        seats: &Arc<Charter>,
    ) -> Result<(), TransportError> {
        self.lanes.iter_mut().try_for_each(|it| it.wire.govern(chain, now, seats, &mut it.arrived))
    }

    pub fn is_reachable(&self) -> bool {
        self.lanes[0].wire.is_reachable()
    }

    /// Whether enough peers turn our key away to show that they are done with it.
    pub fn is_turned_away(&self) -> bool {
        self.lanes[0].strangers.len() >= RELEASING
    }

    pub fn deliver(&mut self, now: Timestamp, messages: &mut Inbox) {
        self.lanes.iter_mut().for_each(|lane| lane.deliver(now, &self.intercept, messages));
    }

    pub fn send(&mut self, now: Timestamp, mail: Mail) {
        let messages = self.intercept.get_mut().outbound(now, mail.into_messages());
        let piles = sort(messages.into(), self.lanes.len());
        self.lanes.iter_mut().zip(piles).for_each(|(lane, pile)| lane.write(pile.into_messages()));
    }
}

#[cfg(test)]
impl Network<()> {
    /// With a front, and so many `lanes` for members.
    pub fn on_any_port(
        me: ReplicaId,
        key: &ledgerline_protocol::SecretKey,
        lanes: usize,
    ) -> (Self, std::net::SocketAddr) {
        let mut endpoint =
            ledgerline_transport::Endpoint::new(ledgerline_samples::charter().clone(), key)
                .unwrap();
        let address = endpoint.listen("127.0.0.1:0").unwrap();
        let front = crate::wire::Sockets { endpoint, listening: None };
        (Network::new(me, front.divide(lanes).unwrap(), ()), address)
    }

    pub fn intercepted_by<I: Intercept>(self, intercept: I) -> Network<I> {
        Network { lanes: self.lanes, intercept: Mutex::new(intercept) }
    }
}
