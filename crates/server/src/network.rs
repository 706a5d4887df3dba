//! The replica's view of the network: the endpoint, the intercept, and the way back to itself.

use std::time::Duration;

use ledgerline_protocol::{Address, Message, ReplicaId, Timestamp};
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
        let address = config.listen.as_ref().unwrap_or(&config.charter.replica(me).address);
        let address = endpoint.listen(address)?;
        tracing::info!(replica = %me, %address, "listening");
        Ok(Network { me, endpoint, intercept, arrived: Vec::new() })
    }

    /// Waits until something arrives, or until `wake` at the latest.
    pub fn wait(&mut self, now: Timestamp, wake: Timestamp) -> Result<(), TransportError> {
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
