//! The messages that wait for a tick, each with what a [`Screen`](super::Screen) has found in it.
//!
//! **Invariant: a finding is about the message that it rides with.** A driver can add messages and take them all back,
//! but cannot change one.

use std::mem;
use std::sync::Arc;

use ledgerline_protocol::{
    Address, Charter, Header, Key, Message, Part, Peer, Query, Relayed, Request, Shown, Stamp, Tag,
    Target,
};

use super::FoundRow;
use super::signatures::ArrivedBatch;
use crate::admit::ScreenedPart;

pub(crate) struct Arrival {
    pub from: Address,
    pub content: Content,
}

/// A message. The usual ones are a third of the size of a [`Message`], and each is moved several times.
pub(crate) enum Content {
    Prepare { header: Header, part: Arc<Part>, screened: ScreenedPart },
    Decide(RelayedDecide),
    Read(Box<ArrivedRead>),
    Other(Box<Message>),
}

const _: () = assert!(size_of::<Arrival>() <= 144);

/// A [`Request::DecideRelayed`].
pub(crate) struct RelayedDecide {
    pub header: Header,
    pub verdicts: Vec<Relayed>,
    /// What its MACs have shown, and under which version of the charter.
    pub(super) shown: Option<(Shown, u32)>,
}

impl RelayedDecide {
    /// A longer chain may have retired the keys that showed it.
    pub fn take_shown(&mut self, charter: &Charter) -> Option<Shown> {
        self.shown.take().filter(|(_, under)| *under == charter.version()).map(|(shown, _)| shown)
    }
}

/// A [`Request::Read`].
pub(crate) struct ArrivedRead {
    pub tag: Tag,
    pub query: Query,
    pub full: bool,
    /// A version of the charter under which its key is ours, and its asker may read that.
    pub allowed_under: Option<u32>,
    /// Its row, if that is so and memory had it.
    pub glimpse: Option<FoundRow>,
}

impl ArrivedRead {
    /// The key whose newest record it asks for, if it does.
    pub fn key(&self) -> Option<&Key> {
        match &self.query {
            Query { target: Target::Key(key) | Target::Turn { key, .. }, at: None } => Some(key),
            _ => None,
        }
    }
}

impl From<Message> for Content {
    #[inline]
    fn from(message: Message) -> Content {
        match message {
            Message::Request(Request::Prepare { header, part }) => {
                Content::Prepare { header, part, screened: ScreenedPart::default() }
            }
            Message::Request(Request::DecideRelayed { header, verdicts }) => {
                Content::Decide(RelayedDecide { header, verdicts, shown: None })
            }
            Message::Request(Request::Read { tag, query, full }) => {
                let (allowed_under, glimpse) = (None, None);
                Content::Read(Box::new(ArrivedRead { tag, query, full, allowed_under, glimpse }))
            }
            other => Content::Other(Box::new(other)),
        }
    }
}

impl Content {
    fn to_message(&self) -> Message {
        match self {
            Content::Prepare { header, part, .. } => {
                Request::Prepare { header: header.clone(), part: part.clone() }.into()
            }
            Content::Decide(RelayedDecide { header, verdicts, .. }) => {
                Request::DecideRelayed { header: header.clone(), verdicts: verdicts.clone() }.into()
            }
            Content::Read(read) => {
                Request::Read { tag: read.tag, query: read.query.clone(), full: read.full }.into()
            }
            Content::Other(message) => Message::clone(message),
        }
    }

    /// The transaction that it is about, if any.
    pub fn subject(&self) -> Option<Stamp> {
        match self {
            Content::Prepare { header, .. } | Content::Decide(RelayedDecide { header, .. }) => {
                Some(header.stamp())
            }
            Content::Read(_) => None,
            Content::Other(message) => match &**message {
                Message::Request(Request::FindHeader { stamp, .. }) => Some(*stamp),
                Message::Request(request) => request.header().map(|header| header.stamp()),
                Message::Peer(peer) => match &**peer {
                    Peer::Fetch { stamp, .. } => Some(*stamp),
                    Peer::Outcome { header, .. } | Peer::Part { header, .. } => {
                        Some(header.stamp())
                    }
                    _ => None,
                },
                Message::Reply(_) => None,
            },
        }
    }

    pub fn key_read(&self) -> Option<&Key> {
        if let Content::Read(read) = self { read.key() } else { None }
    }

    /// Unless it is one of the usual ones.
    pub fn other(&self) -> Option<&Message> {
        if let Content::Other(message) = self { Some(message) } else { None }
    }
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
        self.arrivals.push(Arrival { from, content: message.into() });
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
        self.arrivals.iter().map(|it| (it.from, it.content.to_message())).chain(batches).collect()
    }

    pub(crate) fn senders(&self) -> impl Iterator<Item = Address> {
        self.arrivals.iter().map(|it| it.from).chain(self.batches.iter().map(|it| it.peer.into()))
    }

    pub(crate) fn drop_from(&mut self, sender: Address) {
        self.arrivals.retain(|it| it.from != sender);
        self.batches.retain(|it| sender != it.peer.into());
    }
}
