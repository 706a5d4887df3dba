//! A whole consortium in one thread, on virtual time.

mod audit;
mod births;
mod charters;
mod clients;
mod copies;
mod evidence;
mod faults;
mod inspect;
mod messages;
mod rounds;
mod settle;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Address, Charter, Epoch, Message, Phase, ReplicaId, Reply, Timestamp, decode, encode,
};
use ledgerline_replica::StoreError;

use crate::auditor::{Auditor, check_locality};
use crate::dice::Dice;
use crate::network::{Network, signed_in};
use crate::node::{Node, Outgoing};
use crate::scheme::SharedVerdicts;
use crate::{FOUNDED, Hardware, MemoryStore, Packet, Setup, trace};

use clients::Client;
pub use clients::{Beginning, Ticket};
use settle::States;

/// How long a script waits for anything.
const PATIENCE: Duration = Duration::from_secs(60);

/// Replicas, clients, and the network between them. It checks safety as it runs, and panics if
/// that is ever lost.
pub struct World {
    /// The longest chain that anyone has.
    charter: Arc<Charter>,
    /// When next to look for retired keys to switch off, and successors to switch on.
    reseat_at: Timestamp,
    hardware: Hardware,
    now: Timestamp,
    dice: Dice,
    network: Network,
    /// One for each seat in the charter's order, and after them any second copies.
    nodes: Vec<Node>,
    clients: Vec<Client>,
    /// What bare connections and faulty replicas have received.
    inboxes: BTreeMap<Address, Vec<Packet>>,
    finished: Vec<Ticket>,
    verdicts: SharedVerdicts,
    pub(crate) auditor: Auditor,
    states: States,
    /// The newest seed that waits for each replica of a child, in its parent's folder.
    seeds: BTreeMap<ReplicaId, (Epoch, MemoryStore)>,
    /// The last that each has taken, since it was last crashed.
    seeds_taken: BTreeMap<ReplicaId, Epoch>,
    /// The chance that the power fails at each step of leaving or taking a seed.
    pub(crate) seed_crashes: f64,
    bits_flipped: usize,
    /// How many times a log has been lost, damaged, put back or copied.
    disks_changed: u64,
    /// Scripts read the inboxes. Nothing else does, so other runs save the copying.
    pub(crate) keeps_inboxes: bool,
    /// Whether clients are told when a replica goes down or comes up.
    pub(crate) hints: bool,
    /// Whether the operator of a replica that has stopped as too old starts the next build at once.
    pub(crate) upgrades_late: bool,
    /// Whether half of the transactions that it builds are itemised, where the level allows that.
    pub(crate) itemises: bool,
    pub(crate) tracing: bool,
    fingerprint: u64,
}

impl World {
    /// A world whose replicas are all serving.
    pub fn new(setup: Setup) -> World {
        let mut world = World::booting(setup);
        let replicas: Vec<ReplicaId> = world.charter.replicas().collect();
        world.run_until(|world| replicas.iter().all(|id| world.phase(*id) == Some(Phase::Serving)));
        // So that they have heard that of each other.
        world.run_for(Duration::from_millis(5));
        world
    }

    /// A world whose replicas have just been started for the first time.
    pub fn booting(setup: Setup) -> World {
        let mut world = World::unpowered(&setup);
        world.charter.clone().replicas().for_each(|replica| world.start(replica));
        world
    }

    pub(crate) fn unpowered(setup: &Setup) -> World {
        let charter = Arc::new(setup.charter());
        let mut nodes =
            Vec::from_iter(charter.replicas().map(|id| Node::new(id, &charter, &setup.hardware)));
        nodes.iter_mut().for_each(Node::found);
        World {
            hardware: setup.hardware,
            now: FOUNDED,
            dice: Dice::new(setup.seed).fork(),
            network: Network::default(),
            nodes,
            clients: Vec::new(),
            inboxes: BTreeMap::new(),
            finished: Vec::new(),
            verdicts: SharedVerdicts::default(),
            auditor: Auditor::new(charter.clone()),
            states: States::default(),
            seeds: BTreeMap::new(),
            seeds_taken: BTreeMap::new(),
            seed_crashes: 0.0,
            bits_flipped: 0,
            disks_changed: 0,
            keeps_inboxes: true,
            hints: false,
            upgrades_late: false,
            itemises: false,
            tracing: std::env::var_os("LEDGERLINE_TRACE").is_some(),
            fingerprint: 0,
            charter,
            reseat_at: Timestamp::NEVER,
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_within(duration, |_| false);
    }

    /// Runs until `condition` holds, and panics if that takes over a minute.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl FnMut(&World) -> bool) {
        assert!(self.run_within(PATIENCE, condition), "what was waited for never happened");
    }

    /// Runs until `condition` holds, but for no longer than `limit`. Returns whether it holds.
    pub fn run_within(
        &mut self,
        limit: Duration,
        mut condition: impl FnMut(&World) -> bool,
    ) -> bool {
        let end = self.now + limit;
        while !condition(self) {
            if !self.advance(end) {
                self.now = end;
                return condition(self);
            }
        }
        true
    }

    /// Does the next thing that is due, unless that is after `end`.
    fn advance(&mut self, end: Timestamp) -> bool {
        let wakes = self.nodes.iter().map(|node| node.wake);
        let wakes = wakes.chain(self.clients.iter().map(|client| client.wake));
        let (actor, wake) = wakes.enumerate().min_by_key(|(_, wake)| *wake).expect("nodes exist");
        let arrival = self.network.next_arrival();
        if self.reseat_at <= wake.min(arrival).min(end) {
            self.now = self.now.max(self.reseat_at);
            self.reseat();
            return true;
        }
        if wake.min(arrival) > end {
            return false;
        }
        self.now = self.now.max(wake.min(arrival));
        if arrival <= wake {
            let packet = self.network.take_next().expect("one is due");
            self.deliver(packet);
        } else if actor < self.nodes.len() {
            self.tick_node(actor);
        } else {
            self.tick_client(actor - self.nodes.len());
        }
        true
    }

    fn deliver(&mut self, packet: Packet) {
        self.note(|| trace::describe(&packet));
        let signature = signed_in(&packet.message).map(|signed| signed.signature.batch.ed25519[0]);
        let signature = signature.or(packet.batch().map(|batch| batch.ed25519[0]));
        let so_far = (self.fingerprint, self.now.0, packet.from, packet.to, signature);
        self.fingerprint = BuildHasherDefault::<DefaultHasher>::new().hash_one(so_far);
        match packet.to {
            Address::Replica(replica) if self.charter.has_shard(replica.shard) => {
                self.overhear(replica, &packet.message);
                if self.keeps_inboxes && self.auditor.is_faulty(replica) {
                    self.inboxes.entry(packet.to).or_default().push(packet.clone());
                }
                self.deliver_to_seat(replica, packet);
            }
            Address::Replica(_) => {}
            Address::Member { member, .. } => self.deliver_to_member(member, packet),
        }
    }

    /// Two copies of a replica mostly hear from different senders, so that they come to differ.
    fn deliver_to_seat(&mut self, replica: ReplicaId, Packet { from, message, .. }: Packet) {
        if let (Address::Replica(sender), Some(_)) = (from, self.charter.earlier())
            && !(self.admits(replica, sender) && self.admits(sender, replica))
        {
            return;
        }
        let mut index = self.index_of(replica);
        if let Some(twin) = self.copy_of(replica) {
            let side = match from {
                Address::Member { member, .. } => usize::from(member.0),
                Address::Replica(sender) => sender.seat.index(),
            };
            if matches!(message, Message::Peer(_)) && self.dice.chance(0.7) {
                self.nodes[twin].deliver(from, message.clone(), self.now);
            } else if side % 2 == 0 {
                if matches!(from, Address::Replica(it) if !self.nodes[twin].charter.has_shard(it.shard))
                {
                    return;
                }
                index = twin;
            }
        }
        self.nodes[index].deliver(from, message, self.now);
    }

    fn tick_node(&mut self, mut index: usize) {
        self.pass_seeds(index);
        let node = &mut self.nodes[index];
        if !node.is_syncing() {
            match node.step(self.now, &self.hardware, &mut self.dice) {
                Ok(immediate) => {
                    self.audit_step(index, &immediate);
                    self.emit(index, immediate);
                }
                Err(error) => return self.replace_store(index, &error),
            }
            index = self.see_chain_of(index);
            self.compare_states(index);
            if self.nodes[index].wake > self.now {
                return;
            }
        }
        let late = self.nodes[index].finish_step();
        self.audit_tick(index, &late);
        self.emit(index, late);
        self.nodes[index].set_alarm(self.now);
    }

    /// What the server does about a damaged store.
    fn replace_store(&mut self, index: usize, error: &StoreError) {
        let id = self.nodes[index].id;
        if let StoreError::Level(_) = error {
            return self.stop_as_too_old(index);
        }
        if matches!(error, StoreError::Forked(_)) && self.auditor.is_faulty(id) {
            return self.nodes[index].crash(|unsynced| unsynced);
        }
        if *error == StoreError::LostScratch && self.auditor.is_faulty(id) {
            self.note(|| format!("{id} starts again: {error}"));
            self.nodes[index].crash(|unsynced| unsynced);
            return self.start_node(index);
        }
        assert!(matches!(error, StoreError::Damaged(_)), "{id}: {error}");
        self.note(|| format!("{id} empties its store: {error}"));
        let node = &mut self.nodes[index];
        node.crash(|unsynced| unsynced);
        node.store = MemoryStore::default();
        self.start_node(index);
    }

    fn emit(&mut self, index: usize, messages: Outgoing) {
        let id = self.nodes[index].id;
        let from = Address::Replica(id);
        for (to, message) in self.nodes[index].censor(messages) {
            if to == from {
                self.overhear(id, &message);
                self.nodes[index].deliver(from, message, self.now);
            } else {
                self.transmit(Packet { from, to, message }, !self.auditor.is_faulty(id));
            }
        }
    }

    fn transmit(&mut self, mut packet: Packet, honest: bool) {
        // An altered document has the digest that was stored beside it. No wire would carry that.
        if self.bits_flipped > 0 && matches!(packet.reply(), Some(Reply::Answer { .. })) {
            packet.message = decode(&encode(&packet.message)).expect("an answer decodes");
        }
        if honest {
            check_locality(&packet, &self.charter);
            let Packet { from, to, message } = &packet;
            assert!(message.may_pass(from.party(), to.party()), "{from:?} to {to:?}: {message:?}");
        }
        self.network.send(packet, self.now, &mut self.dice);
    }

    fn index_of(&self, replica: ReplicaId) -> usize {
        usize::from(replica.shard.0) * REPLICAS + replica.seat.index()
    }

    fn node(&self, replica: ReplicaId) -> &Node {
        &self.nodes[self.index_of(replica)]
    }

    fn node_mut(&mut self, replica: ReplicaId) -> &mut Node {
        let index = self.index_of(replica);
        &mut self.nodes[index]
    }

    /// Adds a line to the trace, if there is one.
    pub fn note(&self, line: impl FnOnce() -> String) {
        if self.tracing {
            println!("{:>10.4} {}", self.now.since(FOUNDED).as_secs_f64(), line());
        }
    }
}
