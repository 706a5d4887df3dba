//! What a tick asks its driver to do, in types that allow only one order: store, then send.
//!
//! A tick only says what is to be logged and signed. Encoding, MACs, Merkle paths and the signature
//! come afterwards, for the whole batch, on whichever thread the driver likes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_protocol::{
    Address, Epoch, Header, MacKeys, Message, Peer, Position, Reason, ReplicaId, Reply, Signed,
    Signer, Stamp, Statement,
};

use super::{Log, WalRecord};
use crate::safety::lease::binds;

/// The most messages that a tick makes room for beforehand.
const EXPECTED_MESSAGES: usize = 1_024;

/// Enough for the record of most parts.
const RECORD_BYTES: usize = 8 << 10;

type Messages = Vec<(Address, Message)>;

/// Where a statement goes, once it has been signed.
enum Envelope {
    Reply { to: Address, header: Header, reason: Option<Reason> },
    Peers(Telling),
}

type Telling = Box<dyn FnOnce(Signed, &mut Messages) + Send>;

/// The result of one [`step`](crate::Replica::step).
#[derive(Default)]
#[must_use]
pub struct Effects {
    immediate: Messages,
    clear_log: bool,
    records: Vec<(Epoch, WalRecord)>,
    prune_through: Option<Epoch>,
    /// Even if no message waits for it.
    must_sync: bool,
    after_sync: Durable,
    /// Unsigned messages that bind us, as most statements do.
    after_witnesses: Messages,
}

/// What binds us, and waits until peers have witnessed a position that covers its grounds.
#[derive(Default)]
pub(crate) struct Unwitnessed {
    /// By the last position that was taken before its grounds were logged.
    held: BTreeMap<Position, Durable>,
}

/// Messages whose grounds are on disk.
#[derive(Default)]
#[must_use]
pub struct Durable {
    unsigned: Messages,
    statements: Vec<(Statement, Envelope)>,
    mac_keys: Option<Arc<MacKeys>>,
}

fn from_peer(peer: Peer) -> Message {
    Message::Peer(Box::new(peer))
}

impl Effects {
    /// The messages that promise nothing, and so need not wait for the disk.
    pub fn take_immediate(&mut self) -> Vec<(Address, Message)> {
        std::mem::take(&mut self.immediate)
    }

    /// Whether [`persist`](Self::persist) will wait for the disk.
    pub fn will_sync(&self) -> bool {
        self.must_sync || (!self.records.is_empty() && !self.after_sync.is_empty())
    }

    /// Appends the tick's records, and syncs them if anything depends on the log.
    pub fn persist(self, log: &mut impl Log) -> io::Result<Durable> {
        let mut durable = self.after_sync;
        if self.clear_log {
            log.clear()?;
        }
        let mut encoded = Vec::with_capacity(RECORD_BYTES);
        for (epoch, record) in self.records {
            encoded.clear();
            record.serialize(&mut encoded)?;
            log.append(epoch, &encoded)?;
        }
        if self.must_sync || !durable.is_empty() {
            log.sync()?;
            if let Some(epoch) = self.prune_through {
                log.prune(epoch)?;
            }
        }
        // These are the many, and have room behind them for what is to be signed.
        let few = std::mem::replace(&mut durable.unsigned, self.immediate);
        durable.unsigned.splice(..0, few);
        Ok(durable)
    }

    /// Makes room for what so many messages usually lead to, since growing copies it all each time.
    pub(crate) fn expect(&mut self, messages: usize) {
        let messages = messages.min(EXPECTED_MESSAGES);
        self.immediate.reserve(messages);
        self.records.reserve(messages);
        self.after_sync.statements.reserve(messages);
    }

    pub(crate) fn log(&mut self, needed_through: Epoch, record: WalRecord) {
        self.records.push((needed_through, record));
    }

    pub(crate) fn sync_log(&mut self) {
        self.must_sync = true;
    }

    pub(crate) fn clear_log(&mut self) {
        self.clear_log = true;
        self.records.clear();
    }

    pub(crate) fn prune_log(&mut self, through: Option<Epoch>) {
        self.prune_through = through;
    }

    pub(crate) fn send(&mut self, to: Address, message: Message) {
        self.immediate.push((to, message));
    }

    pub(crate) fn reply(&mut self, to: Address, reply: Reply) {
        self.send(to, Message::Reply(reply));
    }

    pub(crate) fn reply_after_witnesses(&mut self, to: Address, reply: Reply) {
        self.after_witnesses.push((to, Message::Reply(reply)));
    }

    pub(crate) fn tell(&mut self, peer: ReplicaId, message: Peer) {
        self.send(Address::Replica(peer), from_peer(message));
    }

    pub(crate) fn tell_after_sync(&mut self, peer: ReplicaId, message: Peer) {
        self.after_sync.unsigned.push((Address::Replica(peer), from_peer(message)));
    }

    pub(crate) fn tell_after_witnesses(&mut self, peer: ReplicaId, message: Peer) {
        self.after_witnesses.push((Address::Replica(peer), from_peer(message)));
    }

    pub(crate) fn reply_signed(
        &mut self,
        to: Address,
        header: &Header,
        statement: Statement,
        reason: Option<Reason>,
    ) {
        let envelope = Envelope::Reply { to, header: header.clone(), reason };
        self.after_sync.statements.push((statement, envelope));
    }

    /// The keys for the MACs of those statements that clients relay.
    pub(crate) fn relay_under(&mut self, mac_keys: Arc<MacKeys>) {
        self.after_sync.mac_keys = Some(mac_keys);
    }

    pub(crate) fn tell_signed(
        &mut self,
        peers: impl IntoIterator<Item = ReplicaId> + Send + 'static,
        statement: Statement,
        message: impl FnOnce(Signed) -> Peer + Send + 'static,
    ) {
        let telling = move |signed, messages: &mut Messages| {
            let message = from_peer(message(signed));
            messages
                .extend(peers.into_iter().map(|peer| (Address::Replica(peer), message.clone())));
        };
        self.after_sync.statements.push((statement, Envelope::Peers(Box::new(telling))));
    }

    /// Drops the statements that may not be signed, and says whether there were any.
    pub(crate) fn withhold_unless(&mut self, allowed: impl Fn(&Statement) -> bool) -> bool {
        let statements = &mut self.after_sync.statements;
        let before = statements.len();
        statements.retain(|(statement, _)| allowed(statement));
        statements.len() < before
    }
}

impl Unwitnessed {
    /// Takes all that binds us out of the `effects` of a tick that began at `position`. What is said of a
    /// transaction rests only on the facts about it, which may have been `logged_after` an earlier one.
    pub fn hold(
        &mut self,
        effects: &mut Effects,
        position: Position,
        logged_after: impl Fn(Stamp) -> Option<Position>,
    ) {
        for binding in effects.after_sync.statements.extract_if(.., |(it, _)| binds(it)) {
            let before = binding.0.stamp().and_then(&logged_after).unwrap_or(position);
            self.held.entry(before.min(position)).or_default().statements.push(binding);
        }
        for message in effects.after_witnesses.drain(..) {
            self.held.entry(position).or_default().unsigned.push(message);
        }
    }

    /// Whether it takes a later `position` than this to cover all that waits.
    pub fn is_past(&self, position: Position) -> bool {
        self.held.range(position..).next().is_some()
    }

    /// Puts back all that a `witnessed` position covers.
    pub fn release(&mut self, effects: &mut Effects, witnessed: Position) {
        for (_, held) in self.held.extract_if(..witnessed, |_, _| true) {
            effects.after_sync.statements.extend(held.statements);
            effects.after_sync.unsigned.extend(held.unsigned);
        }
    }
}

impl Durable {
    fn is_empty(&self) -> bool {
        self.statements.is_empty() && self.unsigned.is_empty()
    }

    /// Signs all of the tick's statements under one root.
    pub fn sign(self, signer: &Signer) -> Vec<(Address, Message)> {
        let mut messages = self.unsigned;
        messages.reserve(self.statements.len());
        let digests = Vec::from_iter(self.statements.iter().map(|(it, _)| it.digest()));
        let signatures = signer.sign_digests(&digests).zip(&digests);
        for ((statement, envelope), (signature, digest)) in
            self.statements.into_iter().zip(signatures)
        {
            let signed = Signed { statement, signature };
            match envelope {
                Envelope::Reply { to, header, reason } => {
                    let keys = self.mac_keys.as_ref().filter(|_| signed.statement.is_relayed());
                    let macs = keys.map_or(Vec::new(), |it| it.macs_on(&header, digest));
                    messages.push((to, Reply::Signed { signed, reason, macs }.into()));
                }
                Envelope::Peers(telling) => telling(signed, &mut messages),
            }
        }
        messages
    }
}
