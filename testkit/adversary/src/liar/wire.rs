//! What every tactic works with: the replica's key, dice, and the way out to the network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Answer, Charter, Decision, Digest, Entry, Epoch, Finding, Hasher, Header, LastViews,
    MacKeys, Message, Past, Peer, ReplicaId, Reply, Request, SecretKey, Signed, Signer, Stamp,
    Statement, Tag, Timestamp, View,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::recent::Recent;

/// The most messages that wait in each queue. Further ones are lost.
const QUEUED: usize = 16_384;

/// The most reads that are remembered until they are answered.
const READS: usize = 4_096;

/// The most headers that are remembered, to make MACs for their replicas.
const HEADERS: usize = 4_096;

type Envelope = Box<dyn FnOnce(Signed) -> Message + Send>;

/// A read that the honest replica has been asked.
#[derive(Clone, Copy)]
pub struct Read {
    /// Names the key or range.
    pub target: Digest,
    /// Whether the reader wants the answer itself, and not only its digest.
    pub full: bool,
}

pub struct Wire {
    pub charter: Arc<Charter>,
    pub me: ReplicaId,
    pub now: Timestamp,
    pub dice: ChaCha8Rng,
    signer: Signer,
    mac_keys: MacKeys,
    headers: Recent<Stamp, Header>,
    reads: Recent<(Address, Tag), Read>,
    ready: Vec<(Address, Message)>,
    unsigned: Vec<(Address, Statement, Envelope)>,
    held: BTreeMap<(Timestamp, u64), (Address, Message)>,
    ever_held: u64,
}

impl Wire {
    pub fn new(charter: Arc<Charter>, me: ReplicaId, key: &SecretKey, seed: u64) -> Wire {
        Wire {
            signer: Signer::new(charter.consortium(), me, key),
            mac_keys: MacKeys::new(charter.clone(), me, key),
            headers: Recent::new(HEADERS),
            charter,
            me,
            now: Timestamp::default(),
            dice: ChaCha8Rng::seed_from_u64(seed),
            reads: Recent::new(READS),
            ready: Vec::new(),
            unsigned: Vec::new(),
            held: BTreeMap::new(),
            ever_held: 0,
        }
    }

    pub fn one_in(&mut self, chances: u32) -> bool {
        self.dice.random_ratio(1, chances)
    }

    pub fn any_digest(&mut self) -> Digest {
        Digest(self.dice.random())
    }

    pub fn peers(&self) -> Vec<Address> {
        self.me.peers().map(Address::Replica).collect()
    }

    /// Notes what a request is about, because its answer will not say.
    pub fn overhear(&mut self, from: Address, message: &Message) {
        let Message::Request(request) = message else { return };
        if let Some(header) = request.header().filter(|header| header.check(&self.charter).is_ok())
        {
            self.headers.entry(header.stamp(), || header.clone());
        }
        if let Request::Read { tag, query, full } = request {
            let read =
                Read { target: Hasher::new("target").with(&query.target).finish(), full: *full };
            *self.reads.entry((from, *tag), || read) = read;
        }
    }

    pub fn read(&self, reader: Address, tag: Tag) -> Option<Read> {
        self.reads.get(&(reader, tag)).copied()
    }

    pub fn send(&mut self, to: Address, message: Message) {
        self.ready.push((to, message));
    }

    pub fn reply(&mut self, to: Address, reply: Reply) {
        self.send(to, Message::Reply(reply));
    }

    pub fn peer(&mut self, to: Address, peer: Peer) {
        self.send(to, Message::Peer(Box::new(peer)));
    }

    /// Answers a read with a digest that fits the answer.
    pub fn answer(&mut self, to: Address, tag: Tag, answer: Answer) {
        let full = self.read(to, tag).is_none_or(|read| read.full);
        let (digest, answer) = (answer.digest(), full.then_some(answer));
        // It says that the key is quiet, and that all is sealed.
        self.reply(to, Reply::Answer { tag, digest, answer, quiet: Some(Epoch(u64::MAX)) });
    }

    /// Clears a reader, whatever it has missed, and says what its counters hold.
    pub fn clear(&mut self, to: Address, tag: Tag, round: u8, counters: Vec<Entry>) {
        let (finding, newest) = (Finding::Clear, Timestamp::default());
        self.reply(to, Reply::Checked { tag, round, finding, newest, counters });
    }

    pub fn send_after(&mut self, delay: Duration, to: Address, message: Message) {
        if self.held.len() < QUEUED {
            self.ever_held += 1;
            self.held.insert((self.now + delay, self.ever_held), (to, message));
        }
    }

    /// Signs `statement` in this tick's one batch, and sends what `envelope` makes of it.
    pub fn sign(
        &mut self,
        to: Address,
        statement: Statement,
        envelope: impl FnOnce(Signed) -> Message + Send + 'static,
    ) {
        if self.unsigned.len() < QUEUED {
            self.unsigned.push((to, statement, Box::new(envelope)));
        }
    }

    pub fn sign_for_peer(
        &mut self,
        to: Address,
        statement: Statement,
        envelope: impl FnOnce(Signed) -> Peer + Send + 'static,
    ) {
        self.sign(to, statement, |signed| Message::Peer(Box::new(envelope(signed))));
    }

    pub fn sign_alone(&self, statement: Statement) -> Signed {
        self.signer.sign_one(statement)
    }

    /// Replies with a vote, a confirmation or an outcome.
    pub fn say(&mut self, to: Address, statement: Statement) {
        let aborts = matches!(statement, Statement::Vote { decision: Decision::Abort, .. });
        let reason = aborts.then(|| super::fakes::reason(self));
        let header = statement.stamp().and_then(|stamp| self.headers.get(&stamp));
        let macs = match header {
            Some(header) if statement.is_relayed() => self.mac_keys.macs(header, &statement),
            _ => Vec::new(),
        };
        self.sign(to, statement, move |signed| Reply::Signed { signed, reason, macs }.into());
    }

    pub fn vote(&mut self, to: Address, header: &Header, decision: Decision) {
        self.say(to, Statement::Vote { stamp: header.stamp(), decision });
    }

    /// Sends `message` with its sender's own statement, if it has one, replaced by `statement`.
    pub fn restate(&mut self, to: Address, mut message: Message, statement: Statement) {
        match own_word(&mut message).map(|signed| signed.statement) {
            Some(said) if said == statement => self.send(to, message),
            Some(_) if matches!(message, Message::Reply(_)) => self.say(to, statement),
            _ => self.sign(to, statement, |signed| {
                own_word(&mut message).into_iter().for_each(|own| own.clone_from(&signed));
                message
            }),
        }
    }

    /// Everything that is due, after one signature for all the lies among it.
    pub fn flush(&mut self) -> Vec<(Address, Message)> {
        let mut messages = std::mem::take(&mut self.ready);
        let signed = self.signer.sign(self.unsigned.iter().map(|(_, said, _)| *said).collect());
        let sealed = self.unsigned.drain(..).zip(signed);
        messages.extend(sealed.map(|((to, _, envelope), signed)| (to, envelope(signed))));
        while let Some(due) = self.held.first_entry().filter(|first| first.key().0 <= self.now) {
            messages.push(due.remove());
        }
        messages
    }

    pub fn next_wake(&self) -> Timestamp {
        if !self.ready.is_empty() || !self.unsigned.is_empty() {
            return self.now;
        }
        self.held.first_key_value().map_or(Timestamp::NEVER, |((due, _), _)| *due)
    }
}

/// The statement that a message's sender signed for it, as opposed to any that it passes on.
pub fn own_word(message: &mut Message) -> Option<&mut Signed> {
    match message {
        Message::Reply(Reply::Signed { signed, .. }) => Some(signed),
        Message::Peer(peer) => match &mut **peer {
            Peer::Outcome { outcome: signed, .. }
            | Peer::Ack { signed, .. }
            | Peer::Fallback { signed, .. }
            | Peer::Report(signed) => Some(signed),
            _ => None,
        },
        _ => None,
    }
}

/// The same statement about a transaction, with this `decision` in it.
pub fn deciding(statement: Statement, decision: Decision) -> Statement {
    match statement {
        Statement::Vote { stamp, .. } => Statement::Vote { stamp, decision },
        Statement::Ack { stamp, view, .. } => Statement::Ack { stamp, view, decision },
        Statement::SlowVote { .. } if decision == Decision::Commit => statement,
        Statement::SlowVote { stamp } => Statement::Vote { stamp, decision },
        Statement::Confirm { stamp, view, .. } => Statement::Confirm { stamp, view, decision },
        Statement::ViewChange { stamp, view, .. } => view_change(stamp, view, decision),
        Statement::Outcome { stamp, .. } => Statement::Outcome { stamp, decision },
        Statement::Report(_) | Statement::Position(_) => statement,
    }
}

/// The view change that does the most for `decision`.
pub fn view_change(stamp: Stamp, view: View, decision: Decision) -> Statement {
    let lately = LastViews::default().with(view.saturating_sub(1), decision);
    Statement::ViewChange { stamp, view, past: Past { acked: lately, confirmed: lately } }
}

/// Orders view changes by how much they stand in the way of a proposal of `decision`.
pub fn resistance(statement: Statement, decision: Decision) -> impl Ord + use<> {
    let Statement::ViewChange { past, .. } = statement else { return None };
    Some((past.confirmed.of(decision.opposite()), std::cmp::Reverse(past.acked.of(decision))))
}
