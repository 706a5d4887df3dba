//! What a tick asks its driver to do, in types that allow only one order: store, then send.
//!
//! A tick only says what is to be logged and signed. Encoding, MACs, Merkle paths and the signature
//! come afterwards, for the whole batch, on whichever threads the driver likes.

use std::io;
use std::sync::Arc;

use borsh::BorshSerialize;
use foldhash::HashSet;
use ledgerline_protocol::lists::BATCH_LEAVES;
use ledgerline_protocol::{
    Ack, Address, Batch, Digest, Epoch, Header, MacKeys, Message, Peer, Reasons, ReplicaId, Reply,
    Round, Signed, SignedTree, Signer, Statement, Step, Viewpoint,
};

use super::{Log, OwnBatches, WalRecord};

/// The most messages that a tick makes room for beforehand.
const EXPECTED_MESSAGES: usize = 1_024;

/// A part takes two or three messages, and leaves five records.
const RECORDS_PER_MESSAGE: usize = 3;

/// Enough for the record of most parts.
const RECORD_BYTES: usize = 8 << 10;

type Messages = Vec<(Address, Message)>;

/// Where a statement goes, once it has been signed.
enum Envelope {
    Ack { to: Address, header: Header, round: Round, reasons: Reasons, is_held: bool },
    Outcome { to: Address },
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
}

/// Messages whose grounds are on disk.
#[derive(Default)]
#[must_use]
pub struct Durable {
    unsigned: Messages,
    statements: Vec<(Statement, Envelope)>,
    batch: Option<(Batch, OwnBatches)>,
    /// What we knew at the end of the tick, and the keys for the MACs of our acks.
    speaker: Option<(Viewpoint, Arc<MacKeys>)>,
}

/// What a tick sends, once it is durable and signed. Each statement has yet to get its path, and each ack its MACs.
#[derive(Default)]
#[must_use]
pub struct Mail {
    messages: Messages,
    signed: Vec<Leaves>,
}

/// Some of the statements under one root.
struct Leaves {
    root: Arc<Root>,
    statements: Vec<(Statement, Envelope)>,
}

struct Root {
    tree: SignedTree,
    viewpoint: Viewpoint,
    mac_keys: Arc<MacKeys>,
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
        self.records.reserve(messages * RECORDS_PER_MESSAGE);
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

    pub(crate) fn reply_after_sync(&mut self, to: Address, reply: Reply) {
        self.after_sync.unsigned.push((to, Message::Reply(reply)));
    }

    pub(crate) fn tell(&mut self, peer: ReplicaId, message: Peer) {
        self.send(Address::Replica(peer), from_peer(message));
    }

    pub(crate) fn tell_after_sync(&mut self, peer: ReplicaId, message: Peer) {
        self.after_sync.unsigned.push((Address::Replica(peer), from_peer(message)));
    }

    pub(crate) fn reply_ack(
        &mut self,
        to: Address,
        header: &Header,
        round: Round,
        reasons: Reasons,
        is_held: bool,
    ) {
        let statement = Statement::Ack { stamp: header.stamp(), round };
        let envelope = Envelope::Ack { to, header: header.clone(), round, reasons, is_held };
        self.after_sync.statements.push((statement, envelope));
    }

    pub(crate) fn reply_outcome(&mut self, to: Address, outcome: Statement) {
        self.after_sync.statements.push((outcome, Envelope::Outcome { to }));
    }

    /// Sends the tick's one batch to every replica of the shard, ourselves included.
    pub(crate) fn send_batch(&mut self, batch: Batch, own: OwnBatches) {
        assert!(self.after_sync.batch.replace((batch, own)).is_none(), "a tick has one batch");
    }

    /// All of the tick's statements bear this `viewpoint`.
    pub(crate) fn sign_as(&mut self, viewpoint: Viewpoint, mac_keys: Arc<MacKeys>) {
        self.after_sync.speaker = Some((viewpoint, mac_keys));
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
        let before = self.after_sync.count();
        let Durable { statements, batch, .. } = &mut self.after_sync;
        statements.retain(|(statement, _)| allowed(statement));
        batch.take_if(|(batch, _)| !allowed(&Statement::Position(batch.position)));
        if let Some((batch, _)) = batch {
            batch.said.retain(|said| allowed(&said.statement()));
        }
        self.after_sync.count() < before
    }
}

impl Durable {
    /// The statements to sign. A batch has its position too.
    fn count(&self) -> usize {
        self.statements.len() + self.batch.as_ref().map_or(0, |(batch, _)| 1 + batch.said.len())
    }

    fn is_empty(&self) -> bool {
        self.count() == 0 && self.unsigned.is_empty()
    }

    /// Signs, and makes all the messages.
    pub fn sign(self, signer: &Signer) -> Vec<(Address, Message)> {
        self.into_mail(signer).into_messages()
    }

    /// Signs all of the tick's statements under one root, or under two if a batch cannot hold them.
    pub fn into_mail(self, signer: &Signer) -> Mail {
        let Durable { unsigned, mut statements, batch, speaker } = self;
        let mut mail = Mail::from(unsigned);
        let Some((viewpoint, mac_keys)) = speaker else { return mail };
        let root = |tree| Arc::new(Root { tree, viewpoint, mac_keys: mac_keys.clone() });
        if let Some((batch, own)) = batch {
            let rest = statements.split_off(statements.len().min(BATCH_LEAVES));
            let other_leaves = leaves_beside(&batch, &statements);
            let signed = signer.sign_batch(Batch { viewpoint, other_leaves, ..batch });
            let message = from_peer(Peer::Batch(signed.batch().clone()));
            let shard = signer.replica().shard.replicas();
            mail.messages.extend(shard.map(|it| (it.into(), message.clone())));
            if !statements.is_empty() {
                mail.signed.push(Leaves { root: root(SignedTree::clone(&signed)), statements });
            }
            own.keep(signed);
            statements = rest;
        }
        if !statements.is_empty() {
            let digests = statements.iter().map(|(statement, _)| statement.digest()).collect();
            let root = root(signer.sign_digests(viewpoint, digests));
            mail.signed.push(Leaves { root, statements });
        }
        mail
    }
}

/// The digests of those `statements` that are not in the `batch`, as nearly all acks for authors are.
fn leaves_beside(batch: &Batch, statements: &[(Statement, Envelope)]) -> Vec<Digest> {
    let acks = batch.said.iter().filter(|said| said.step == Step::Ack);
    let acks = HashSet::from_iter(acks.map(|said| (said.stamp, said.round)));
    let is_beside = |statement: &&Statement| match **statement {
        Statement::Ack { stamp, round } => !acks.contains(&(stamp, round)),
        _ => true,
    };
    statements
        .iter()
        .map(|(statement, _)| statement)
        .filter(is_beside)
        .map(Statement::digest)
        .collect()
}

impl From<Messages> for Mail {
    fn from(messages: Messages) -> Mail {
        Mail { messages, signed: Vec::new() }
    }
}

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.signed.is_empty()
    }

    /// Sorts it into so many piles, by the `pile_of` each recipient. What all peers are told goes on the first.
    pub fn sort(self, piles: usize, pile_of: impl Fn(Address) -> usize) -> Vec<Mail> {
        let messages = deal(self.messages, piles, |(to, _)| pile_of(*to));
        let mut piles = Vec::from_iter(messages.into_iter().map(Mail::from));
        for Leaves { root, statements } in self.signed {
            let dealt = deal(statements, piles.len(), |(_, envelope)| match envelope {
                Envelope::Ack { to, .. } | Envelope::Outcome { to } => pile_of(*to),
                Envelope::Peers(_) => 0,
            });
            for (pile, statements) in piles.iter_mut().zip(dealt).filter(|(_, it)| !it.is_empty()) {
                pile.signed.push(Leaves { root: root.clone(), statements });
            }
        }
        piles
    }

    pub fn into_messages(self) -> Vec<(Address, Message)> {
        let Mail { mut messages, signed } = self;
        signed.into_iter().for_each(|leaves| leaves.deliver(&mut messages));
        messages
    }
}

fn deal<T>(items: Vec<T>, piles: usize, pile_of: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let mut sizes = vec![0; piles];
    items.iter().for_each(|item| sizes[pile_of(item)] += 1);
    let mut piles = Vec::from_iter(sizes.into_iter().map(Vec::with_capacity));
    items.into_iter().for_each(|item| piles[pile_of(&item)].push(item));
    piles
}

impl Leaves {
    fn deliver(self, messages: &mut Messages) {
        let Root { tree, viewpoint, mac_keys } = &*self.root;
        messages.reserve(self.statements.len());
        for (statement, envelope) in self.statements {
            let signed = tree.signed(statement).expect("every statement is a leaf");
            match envelope {
                Envelope::Ack { to, header, round, reasons, is_held } => {
                    let macs = mac_keys.macs(&header, round, viewpoint);
                    let ack = Ack { signed, macs, reasons, is_held };
                    messages.push((to, Reply::Ack(Box::new(ack)).into()));
                }
                Envelope::Outcome { to } => {
                    messages.push((to, Reply::Outcome(Box::new(signed)).into()))
                }
                Envelope::Peers(telling) => telling(signed, messages),
            }
        }
    }
}
