//! The messages that wait for a tick, each with what a [`Screen`](super::Screen) has found in it.
//!
//! **Invariant: a finding is about the message that it rides with.** A driver can add messages and take them all back,
//! but cannot change one.

use std::mem;

use ledgerline_protocol::{Address, Message, Peer};

use super::screen::Screened;
use super::signatures::ArrivedBatch;

pub(crate) struct Arrival {
    pub from: Address,
    pub message: Message,
    pub screened: Screened,
}

/// Messages on their way to [`Replica::receive_all`](crate::Replica::receive_all).
#[derive(Default)]
pub struct Inbox {
    pub(crate) arrivals: Vec<Arrival>,
    /// Replicas' votes and acks, which wait for no scheduler.
    pub(crate) batches: Vec<ArrivedBatch>,
    /// The signatures that screening them has verified.
    pub(crate) verifications: u64,
}

impl Inbox {
    pub fn len(&self) -> usize {
        self.arrivals.len() + self.batches.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn push(&mut self, from: Address, message: Message) {
        if let (Address::Replica(peer), Message::Peer(message)) = (from, &message)
            && let Peer::Batch(batch) = &**message
        {
            return self.batches.push(ArrivedBatch::new(peer, batch.clone()));
        }
        self.arrivals.push(Arrival { from, message, screened: Screened::Nothing });
    }

    /// Empties `other`, and leaves it room for more. Nothing is copied into an inbox that is empty.
    pub fn append(&mut self, other: &mut Inbox) {
        if self.is_empty() && self.verifications == 0 {
            return mem::swap(self, other);
        }
        self.arrivals.append(&mut other.arrivals);
        self.batches.append(&mut other.batches);
        self.verifications += mem::take(&mut other.verifications);
    }

    /// Copies of all the messages. Batches come last.
    pub fn to_messages(&self) -> Vec<(Address, Message)> {
        let batches =
            self.batches.iter().map(|it| (it.peer.into(), Peer::Batch(it.batch.clone()).into()));
        self.arrivals.iter().map(|it| (it.from, it.message.clone())).chain(batches).collect()
    }

    pub(crate) fn senders(&self) -> impl Iterator<Item = Address> {
        self.arrivals.iter().map(|it| it.from).chain(self.batches.iter().map(|it| it.peer.into()))
    }

    pub(crate) fn drop_from(&mut self, sender: Address) {
        self.arrivals.retain(|it| it.from != sender);
        self.batches.retain(|it| sender != it.peer.into());
    }
}
