//! A long round trip on loopback, without privileges: a wrapper that holds back what a replica sends.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use ledgerline_protocol::{Address, Message, ReplicaId, Timestamp};
use ledgerline_server::Intercept;

/// A member's messages arrive at once, so what is sent to one waits for the whole round trip. Other
/// replicas are as distant as this one, so what is sent to them waits for half.
pub struct Distant<Inner> {
    me: ReplicaId,
    inner: Inner,
    round_trip: Duration,
    /// For members and for replicas, each with when it is due.
    held: [VecDeque<(Timestamp, Address, Message)>; 2],
}

impl<Inner> Distant<Inner> {
    pub fn new(me: ReplicaId, inner: Inner, round_trip: Duration) -> Distant<Inner> {
        Distant { me, inner, round_trip, held: Default::default() }
    }
}

impl<Inner: Intercept> Intercept for Distant<Inner> {
    fn inbound(&mut self, now: Timestamp, from: Address, message: Message) -> Option<Message> {
        self.inner.inbound(now, from, message)
    }

    fn outbound(
        &mut self,
        now: Timestamp,
        messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        // Not `now`, when the tick began: the delay would then hide its work and its sync.
        let (sent, mut due) = (Timestamp::from(SystemTime::now()), Vec::new());
        let [members, replicas] = &mut self.held;
        for (to, message) in self.inner.outbound(now, messages) {
            match to {
                Address::Replica(replica) if replica == self.me => due.push((to, message)),
                Address::Replica(_) => {
                    replicas.push_back((sent + self.round_trip / 2, to, message))
                }
                Address::Member { .. } => members.push_back((sent + self.round_trip, to, message)),
            }
        }
        for held in &mut self.held {
            let count = held.partition_point(|(at, ..)| *at <= sent);
            due.extend(held.drain(..count).map(|(_, to, message)| (to, message)));
        }
        due
    }

    fn next_wake(&self) -> Timestamp {
        let first = self.held.iter().filter_map(|held| Some(held.front()?.0));
        first.fold(self.inner.next_wake(), Timestamp::min)
    }
}
