//! What the player does in place of a replica's peers, which cannot react on a tape.

use std::collections::{BTreeSet, HashMap};
use std::mem;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Message, Peer, ReplicaId, Request, Subject, Timestamp, Timing, TransactionId, decode,
};
use ledgerline_transport::Event;

use crate::said::{Said, Topic};

type Frames = HashMap<TransactionId, Vec<(Address, Vec<u8>)>>;

pub(crate) struct Peers {
    /// The one that parts come from.
    helper: ReplicaId,
    /// A replica that still asks about a transaction of this age has missed something.
    overdue_after: Duration,
    kept_for: Duration,
    /// What has arrived about each transaction, before and since `turned_at`.
    frames: [Frames; 2],
    turned_at: Timestamp,
    overdue: BTreeSet<TransactionId>,
    /// Answers to a request for a page that the replay has yet to make.
    pages: Vec<(Topic, Address, Message)>,
}

fn transaction_in(message: &Message) -> Option<TransactionId> {
    match message {
        Message::Request(request) => request.header().map(|header| header.id()),
        Message::Reply(reply) => match reply.subject()? {
            Subject::Transaction(id) => Some(id),
            Subject::Tag(_) => None,
        },
        Message::Peer(message) => match &**message {
            Peer::Outcome { header, .. } | Peer::Part { header, .. } => Some(header.id()),
            Peer::Show { stamp, .. } => Some(stamp.id),
            _ => None,
        },
    }
}

fn page_in(message: &Message) -> Option<Topic> {
    let Message::Peer(message) = message else { return None };
    let (Peer::Page { tag, .. } | Peer::NoPage { tag }) = **message else { return None };
    Some(Topic::Page(tag))
}

impl Peers {
    pub fn new(me: ReplicaId, timing: &Timing) -> Peers {
        Peers {
            helper: me.peers().next().expect("a shard has several replicas"),
            overdue_after: timing.close_after() / 2,
            kept_for: timing.close_after() + 2 * timing.epoch(),
            frames: Default::default(),
            turned_at: Timestamp::default(),
            overdue: BTreeSet::new(),
            pages: Vec::new(),
        }
    }

    /// Takes a recorded `frame` and its `message`, and returns that if it is to be delivered now.
    pub fn pass(&mut self, from: Address, frame: Vec<u8>, message: Message) -> Option<Event> {
        if let Some(topic) = page_in(&message) {
            self.pages.push((topic, from, message));
            return None;
        }
        if let Some(id) = transaction_in(&message) {
            self.frames[1].entry(id).or_default().push((from, frame));
        }
        Some(Event::Message(from, message))
    }

    /// Takes what the replay has sent.
    pub fn hear(&mut self, now: Timestamp, messages: &[(Address, Message)]) {
        let asked = messages.iter().filter_map(|(_, message)| match message {
            Message::Request(request) => request.header().map(|header| header.stamp()),
            Message::Peer(message) => match **message {
                Peer::Fetch { stamp, .. } => Some(stamp),
                _ => None,
            },
            Message::Reply(_) => None,
        });
        self.overdue.extend(asked.filter(|it| now > it.ts + self.overdue_after).map(|it| it.id));
    }

    /// Adds what the replay has asked for to a tick's `events`.
    pub fn answer(&mut self, now: Timestamp, said: &[Said; 2], events: &mut Vec<Event>) {
        // The same tag may now stand for another page, or another epoch. Given the recorded answers, the replica would
        // find that its peers agree against it, and condemn its store.
        let questions = |topic| said.each_ref().map(|side| side.on(topic));
        let asked = self.pages.extract_if(.., |(topic, ..)| !questions(*topic).contains(&None));
        let fitting = asked.filter(|(topic, ..)| matches!(questions(*topic), [a, b] if a == b));
        events.extend(fitting.map(|(_, from, message)| Event::Message(from, message)));

        // An answer that came a tick before the replay asked was wasted, and without it no later epoch could be sealed.
        for id in mem::take(&mut self.overdue) {
            for (from, frame) in self.frames.iter().filter_map(|it| it.get(&id)).flatten() {
                events.push(match decode(frame).expect("it has been decoded before") {
                    Message::Request(Request::Prepare { header, part }) => {
                        Event::Message(self.helper.into(), Peer::Part { header, part }.into())
                    }
                    message => Event::Message(*from, message),
                });
            }
        }
        if now > self.turned_at + self.kept_for {
            (self.frames, self.turned_at) = ([mem::take(&mut self.frames[1]), Frames::new()], now);
        }
    }
}
