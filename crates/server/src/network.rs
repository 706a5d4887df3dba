//! The replica's view of the network: the endpoint, the intercept, and the way back to itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use std::{io, panic, thread};

use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{Address, Charter, Message, ReplicaId, Timestamp};
use ledgerline_transport::{Endpoint, Event, Rejection, TransportError};

use crate::{Config, Intercept};

pub(crate) type Messages = Vec<(Address, Message)>;

pub(crate) struct Network<I> {
    me: ReplicaId,
    endpoint: Endpoint,
    intercept: I,
    /// One poll's worth, after what the replica sent itself in the tick before.
    arrived: Vec<Event>,
    /// At most one tick's worth, which is not even encoded yet.
    outgoing: Vec<Messages>,
    /// The peers that did not know our key when we last met.
    strangers: BTreeSet<ReplicaId>,
}

impl<I: Intercept> Network<I> {
    pub fn listen(config: &Config, me: ReplicaId, intercept: I) -> Result<Self, TransportError> {
        let mut endpoint = Endpoint::new(config.charter.clone(), &config.key)?;
        let address = config.listen.as_ref().unwrap_or(&config.own_terms(me).address);
        let address = endpoint.listen(address)?;
        tracing::info!(replica = %me, %address, "listening");
        let (arrived, outgoing, strangers) = Default::default();
        Ok(Network { me, endpoint, intercept, arrived, outgoing, strangers })
    }

    /// Waits until something arrives, or until `wake` at the latest.
    pub fn wait(&mut self, now: Timestamp, wake: Timestamp) -> Result<(), TransportError> {
        let timeout = match self.arrived.is_empty() {
            true => wake.min(self.intercept.next_wake()).since(now),
            false => Duration::ZERO,
        };
        Ok(self.endpoint.poll(Some(timeout), &mut self.arrived)?)
    }

    /// Makes sure that all that is delivered next comes from keys that count `now`.
    pub fn govern(
        &mut self,
        chain: &Arc<Charter>,
        now: Timestamp,
        seats: &Arc<Charter>,
    ) -> Result<(), TransportError> {
        self.endpoint.govern(chain, now, seats, &mut self.arrived)
    }

    /// Whether an honest peer turns our key away.
    pub fn is_turned_away(&self) -> bool {
        self.strangers.len() >= VOUCH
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
        self.outgoing.push(messages);
    }

    pub fn flush(&mut self) {
        write(&mut self.endpoint, &mut self.outgoing);
    }

    /// Does `work`, while a second thread flushes and then reads what has arrived.
    pub fn exchange_during<T>(&mut self, work: impl FnOnce() -> T) -> Result<T, TransportError> {
        let Network { endpoint, arrived, outgoing, .. } = self;
        let exchanged: io::Result<T> = thread::scope(|scope| {
            let exchange =
                thread::Builder::new().name("exchange".into()).spawn_scoped(scope, || {
                    write(endpoint, outgoing);
                    endpoint.poll(Some(Duration::ZERO), arrived)
                })?;
            let result = work();
            exchange.join().unwrap_or_else(|cause| panic::resume_unwind(cause))?;
            Ok(result)
        });
        Ok(exchanged?)
    }
}

fn write(endpoint: &mut Endpoint, outgoing: &mut Vec<Messages>) {
    for messages in outgoing.drain(..) {
        messages.iter().for_each(|(to, message)| endpoint.send(*to, message));
    }
    endpoint.flush();
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use ledgerline_protocol::Request;
    use ledgerline_samples::{charter, key, replica, terms};

    use super::*;

    const NOW: Timestamp = Timestamp(0);

    /// A replica's network, and the endpoint of a member that knows where to find it.
    fn both_ends() -> (Network<()>, Endpoint) {
        let mut endpoint = Endpoint::new(charter().clone(), &key("s0-0")).unwrap();
        let mut terms = terms();
        terms.shards[0].replicas[0].address = endpoint.listen("127.0.0.1:0").unwrap().to_string();
        let member = Endpoint::new(Arc::new(Charter::new(terms).unwrap()), &key("m0")).unwrap();
        let (arrived, outgoing, strangers) = Default::default();
        (
            Network { me: replica(0, 0), endpoint, intercept: (), arrived, outgoing, strangers },
            member,
        )
    }

    fn until(mut is_done: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_done() {
            assert!(Instant::now() < deadline, "it never happened");
        }
    }

    #[test]
    fn messages_come_and_go_while_the_replica_works() {
        let (mut network, mut member) = both_ends();
        let mut events = Vec::new();
        let mut has_heard = |member: &mut Endpoint| {
            member.poll(Some(Duration::from_millis(1)), &mut events).unwrap();
            events.iter().any(|event| matches!(event, Event::Message(..)))
        };
        let message = Message::Request(Request::Health { tag: 7 });
        member.send(Address::Replica(replica(0, 0)), &message);
        member.flush();
        let mut delivered = Vec::new();
        until(|| {
            assert!(!network.exchange_during(|| has_heard(&mut member)).unwrap());
            network.deliver(NOW, |from, message| delivered.push((from, message)));
            !delivered.is_empty()
        });
        assert_eq!(delivered[0].1, message);

        // This work cannot end until the echo has been written.
        network.send(NOW, delivered);
        network.exchange_during(|| until(|| has_heard(&mut member))).unwrap();
    }
}
