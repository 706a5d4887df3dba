//! What every tactic works with: the replica's key, dice, and the way out to the network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::lists::BATCH_STATEMENTS;
use ledgerline_protocol::{
    Ack, Address, Answer, Batch, Charter, Decision, Digest, Entry, Epoch, Finding, Hasher, Header,
    MacKeys, Message, Peer, Position, Quiet, Reasons, ReplicaId, Reply, Request, Round, Said, Seat,
    SecretKey, Signed, Signer, Stamp, StartNumber, Statement, Step, Tag, Timestamp, Viewpoint,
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
    /// What it signs under. It owns up to no start but its own, so that its lies fit any quorum.
    pub viewpoint: Viewpoint,
    /// The newest that the honest replica has sent.
    position: Position,
    signer: Signer,
    mac_keys: MacKeys,
    headers: Recent<Stamp, Header>,
    reads: Recent<(Address, Tag), Read>,
    ready: Vec<(Address, Message)>,
    unsigned: Vec<(Address, Statement, Envelope)>,
    /// Votes and acks of its own making, for this tick's batch to each peer.
    unbatched: BTreeMap<Address, Vec<Said>>,
    /// The last batch that it signed, which will often do for the next peer too.
    last_batch: Option<Arc<Batch>>,
    held: BTreeMap<(Timestamp, u64), (Address, Message)>,
    ever_held: u64,
}

impl Wire {
    pub fn new(charter: Arc<Charter>, me: ReplicaId, key: &SecretKey, seed: u64) -> Wire {
        let start = StartNumber::new(charter.seated(me).version, Timestamp::default(), 0);
        let mut viewpoint = Viewpoint { chain: charter.version(), ..Viewpoint::default() };
        viewpoint.starts[me.seat.index()] = start;
        Wire {
            viewpoint,
            position: Position { start, sequence: 0 },
            unbatched: BTreeMap::new(),
            last_batch: None,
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

    /// Keeps up with the honest replica's starts, from what it sends.
    pub fn follow(&mut self, message: &Message) {
        if let Message::Peer(peer) = message
            && let Peer::Batch(batch) = &**peer
        {
            self.position = batch.position;
            let own = &mut self.viewpoint.starts[self.me.seat.index()];
            *own = batch.viewpoint.start_of(self.me.seat).max(*own);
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
        let quiet = Some(Quiet { sealed: Epoch(u64::MAX), viewpoint: self.viewpoint });
        self.reply(to, Reply::Answer { tag, digest, answer, quiet });
    }

    /// Clears a reader, whatever it has missed, and says what its counters hold.
    pub fn clear(&mut self, to: Address, tag: Tag, round: u8, counters: Vec<Entry>) {
        let (finding, newest, viewpoint) = (Finding::Clear, Timestamp::default(), self.viewpoint);
        self.reply(to, Reply::Checked { tag, round, finding, newest, counters, viewpoint });
    }

    pub fn send_after(&mut self, delay: Duration, to: Address, message: Message) {
        if self.held.len() < QUEUED {
            self.ever_held += 1;
            self.held.insert((self.now + delay, self.ever_held), (to, message));
        }
    }

    /// Signs `statement` under this tick's one root, and sends what `envelope` makes of it.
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

    /// Signs at once, under a root of its own.
    pub fn sign_under(&self, viewpoint: Viewpoint, statement: Statement) -> Signed {
        self.signer.sign_one(viewpoint, statement)
    }

    /// Replies with an ack or an outcome. An ack has its MACs, and a reason from every seat if it is of a no.
    pub fn say(&mut self, to: Address, statement: Statement) {
        let Statement::Ack { stamp, round } = statement else {
            return self.sign(to, statement, |signed| Reply::Outcome(Box::new(signed)).into());
        };
        let objectors = Seat::all().filter(|_| Decision::of_round(round) == Decision::Abort);
        let reason = super::fakes::reason(self);
        let reasons = Reasons(objectors.map(|seat| (seat, reason)).collect());
        let header = self.headers.get(&stamp);
        let macs =
            header.map(|it| self.mac_keys.macs(it, round, &self.viewpoint)).unwrap_or_default();
        self.sign(to, statement, |signed| {
            Reply::Ack(Box::new(Ack { signed, macs, reasons, is_held: true })).into()
        });
    }

    /// Puts a vote or an ack in this tick's batch for `peer`.
    pub fn batch(&mut self, peer: Address, stamp: Stamp, step: Step, round: Round) {
        let reason =
            (Decision::of_round(round) == Decision::Abort).then(|| super::fakes::reason(self));
        // It claims the part, to be allowed the larger budget.
        let said = Said { stamp, round, step, reason, is_held: true, is_repeat: false };
        let batch = self.unbatched.entry(peer).or_default();
        if batch.len() < BATCH_STATEMENTS {
            batch.push(said);
        }
    }

    /// Votes in `round` and acks it at once, to its peers and to whoever has asked.
    pub fn back(&mut self, asker: Address, header: &Header, round: Round) {
        let stamp = header.stamp();
        for peer in self.peers() {
            [Step::Vote, Step::Ack]
                .into_iter()
                .for_each(|step| self.batch(peer, stamp, step, round));
        }
        self.say(asker, Statement::Ack { stamp, round });
    }

    /// Signs `batch` as it is, and sends it.
    pub fn send_batch(&mut self, to: Address, mut batch: Batch) {
        batch.ed25519 = self.last_batch.as_ref().map_or([0; 64], |last| last.ed25519);
        let signed = match self.last_batch.take() {
            Some(last) if *last == batch => last,
            _ => self.signer.sign_batch(batch).batch().clone(),
        };
        self.last_batch = Some(signed.clone());
        self.peer(to, Peer::Batch(signed));
    }

    /// Sends the honest replica's `batch` with other votes and acks in it.
    pub fn rebatch(&mut self, to: Address, batch: &Batch, said: Vec<Said>) {
        self.send_batch(to, Batch { viewpoint: self.viewpoint, said, ..batch.clone() });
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

    /// Everything that is due, after one signature for the batches and one for the other lies.
    pub fn flush(&mut self) -> Vec<(Address, Message)> {
        for (peer, said) in std::mem::take(&mut self.unbatched) {
            self.send_batch(peer, Batch { said, ..Batch::new(self.viewpoint, self.position) });
        }
        let mut messages = std::mem::take(&mut self.ready);
        if !self.unsigned.is_empty() {
            let statements = self.unsigned.iter().map(|(_, said, _)| *said).collect();
            let sealed = self.unsigned.drain(..).zip(self.signer.sign(self.viewpoint, statements));
            messages.extend(sealed.map(|((to, _, envelope), signed)| (to, envelope(signed))));
        }
        while let Some(due) = self.held.first_entry().filter(|first| first.key().0 <= self.now) {
            messages.push(due.remove());
        }
        messages
    }

    pub fn next_wake(&self) -> Timestamp {
        if !self.ready.is_empty() || !self.unsigned.is_empty() || !self.unbatched.is_empty() {
            return self.now;
        }
        self.held.first_key_value().map_or(Timestamp::NEVER, |((due, _), _)| *due)
    }
}

/// The statement that a message's sender signed for it, as opposed to any that it passes on.
pub fn own_word(message: &mut Message) -> Option<&mut Signed> {
    match message {
        Message::Reply(Reply::Ack(ack)) => Some(&mut ack.signed),
        Message::Reply(Reply::Outcome(signed)) => Some(signed),
        Message::Peer(peer) => match &mut **peer {
            Peer::Outcome { outcome: signed, .. } | Peer::Report(signed) => Some(signed),
            _ => None,
        },
        _ => None,
    }
}

/// `round`, or else its neighbour, whichever can reach `decision`.
pub fn round_for(round: Round, decision: Decision) -> Round {
    round ^ Round::from(Decision::of_round(round) != decision)
}

/// The same statement about a transaction, for this `decision`.
pub fn deciding(statement: Statement, decision: Decision) -> Statement {
    match statement {
        Statement::Ack { stamp, round } => {
            Statement::Ack { stamp, round: round_for(round, decision) }
        }
        Statement::Outcome { stamp, .. } => Statement::Outcome { stamp, decision },
        _ => statement,
    }
}

/// The votes and acks of `batch`, each moved to a round that can reach `decision`.
pub fn all_for(batch: &Batch, decision: Decision) -> Vec<Said> {
    batch.said.iter().map(|said| Said { round: round_for(said.round, decision), ..*said }).collect()
}
