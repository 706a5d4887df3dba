//! The replica's view of the network: the wire, the intercept, and the way back to itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::RELEASING;
use ledgerline_protocol::{Address, Charter, Message, ReplicaId, Timestamp};
use ledgerline_transport::{Event, Rejection, TransportError};

use crate::{Intercept, Wire};

pub(crate) type Messages = Vec<(Address, Message)>;

pub(crate) struct Network<I> {
    me: ReplicaId,
    wire: Box<dyn Wire>,
    intercept: I,
    /// One poll's worth, after what the replica sent itself in the tick before.
    arrived: Vec<Event>,
    /// The peers that did not know our key when we last met.
    strangers: BTreeSet<ReplicaId>,
}

impl<I: Intercept> Network<I> {
    pub fn new(me: ReplicaId, wire: Box<dyn Wire>, intercept: I) -> Self {
        let (arrived, strangers) = Default::default();
        Network { me, wire, intercept, arrived, strangers }
    }

    /// Waits until something arrives, or until `wake` at the latest.
    pub fn wait(&mut self, now: Timestamp, wake: Timestamp) -> Result<(), TransportError> {
        let timeout = match self.arrived.is_empty() {
            true => wake.min(self.intercept.next_wake()).since(now),
            false => Duration::ZERO,
        };
        self.wire.poll(timeout, &mut self.arrived)
    }

    /// Adds what has arrived since, as far as the last wait left anyone a share.
    pub fn read_on(&mut self) -> Result<(), TransportError> {
        self.wire.read_on(&mut self.arrived)
    }

    /// Takes back `messages` that were delivered and not acted on, ahead of any others.
    pub fn put_back(&mut self, messages: Messages) {
        let events = messages.into_iter().map(|(from, message)| Event::Message(from, message));
        self.arrived.splice(..0, events);
    }

    /// Makes sure that all that is delivered next comes from keys that count `now`, and that we are where they look.
    pub fn govern(
        &mut self,
        chain: &Arc<Charter>,
        now: Timestamp,
        seats: &Arc<Charter>,
    ) -> Result<(), TransportError> {
        self.wire.govern(chain, now, seats, &mut self.arrived)
    }

    pub fn is_reachable(&self) -> bool {
        self.wire.is_reachable()
    }

    /// Whether enough peers turn our key away to show that they are done with it.
    pub fn is_turned_away(&self) -> bool {
        self.strangers.len() >= RELEASING
    }

    pub fn arrived(&self) -> usize {
        self.arrived.len()
    }

    pub fn deliver(&mut self, now: Timestamp, mut receive: impl FnMut(Address, Message)) {
        for event in self.arrived.drain(..) {
            match event {
                Event::Message(from, message) => {
                    if let Some(message) = self.intercept.inbound(now, from, message) {
                        receive(from, message);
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

    pub fn send(&mut self, now: Timestamp, messages: Messages) {
        let mut messages = self.intercept.outbound(now, messages);
        let own = messages.extract_if(.., |(to, _)| *to == Address::Replica(self.me));
        self.arrived.extend(own.map(|(me, message)| Event::Message(me, message)));
        self.wire.send(&messages);
    }
}

#[cfg(test)]
impl Network<()> {
    pub fn on_any_port(
        me: ReplicaId,
        key: &ledgerline_protocol::SecretKey,
    ) -> (Self, std::net::SocketAddr) {
        let mut endpoint =
            ledgerline_transport::Endpoint::new(ledgerline_samples::charter().clone(), key)
                .unwrap();
        let address = endpoint.listen("127.0.0.1:0").unwrap();
        let sockets = crate::wire::Sockets { endpoint, listening: None };
        (Network::new(me, Box::new(sockets), ()), address)
    }

    pub fn intercepted_by<I: Intercept>(self, intercept: I) -> Network<I> {
        Network::new(self.me, self.wire, intercept)
    }
}
