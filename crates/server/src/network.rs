//! The replica's view of the network: the endpoint, the intercept, and the way back to itself.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Address, Charter, Message, ReplicaId, Timestamp};
use ledgerline_transport::{Endpoint, Event, TransportError};

use crate::{Config, Intercept};

pub(crate) struct Network<I> {
    me: ReplicaId,
    endpoint: Endpoint,
    intercept: I,
    /// One poll's worth, after what the replica sent itself in the tick before.
    arrived: Vec<Event>,
}

impl<I: Intercept> Network<I> {
    pub fn listen(config: &Config, me: ReplicaId, intercept: I) -> Result<Self, TransportError> {
        let mut endpoint = Endpoint::new(config.charter.clone(), &config.key)?;
        let mut seats = config.charter.chain().map(|version| version.replica(me));
        let own = seats.find(|seat| seat.key == config.key.public());
        let address =
            config.listen.as_ref().unwrap_or(&own.expect("the key is this replica's").address);
        let address = endpoint.listen(address)?;
        tracing::info!(replica = %me, %address, "listening");
        Ok(Network { me, endpoint, intercept, arrived: Vec::new() })
    }

    /// Waits until something arrives, or until `wake` at the latest.
    pub fn wait(&mut self, now: Timestamp, wake: Timestamp) -> Result<(), TransportError> {
        self.endpoint.set_carrying(self.intercept.carries(now));
        let timeout = match self.arrived.is_empty() {
            true => wake.min(self.intercept.next_wake()).since(now),
            false => Duration::ZERO,
        };
        Ok(self.endpoint.poll(Some(timeout), &mut self.arrived)?)
    }

    /// Waits up to `timeout` on the express connections alone, and says whether anything has arrived.
    pub fn wait_express(&mut self, timeout: Duration) -> Result<bool, TransportError> {
        let before = self.arrived.len();
        self.endpoint.poll_express(timeout, &mut self.arrived)?;
        Ok(self.arrived.len() > before)
    }

    /// Makes sure that all that is delivered next comes from keys that count `now`.
    pub fn govern(&mut self, chain: &Arc<Charter>, now: Timestamp) -> Result<(), TransportError> {
        self.endpoint.govern(chain, now, &mut self.arrived)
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
                Event::Up(replica) => tracing::debug!(%replica, "connected"),
                Event::Down(replica) => tracing::debug!(%replica, "cannot reach"),
                // The transport has warned of it.
                Event::Rejected(..) => {}
            }
        }
    }

    pub fn send(&mut self, now: Timestamp, messages: Vec<(Address, Message)>) {
        for (to, message) in self.intercept.outbound(now, messages) {
            if to == Address::Replica(self.me) {
                self.arrived.push(Event::Message(to, message));
            } else {
                self.endpoint.send(to, &message);
            }
        }
    }

    pub fn flush(&mut self) {
        self.endpoint.flush();
    }
}
