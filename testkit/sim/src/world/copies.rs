//! Two processes that run under one key.

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{Peer, ReplicaId, Signed};

use crate::node::Node;
use crate::{DiskImage, Rule, World};

impl World {
    /// Starts a second honest process with `replica`'s key, from `image`, and leaves the first running.
    /// That is the shard's one bad disk, so it may stand beside a liar.
    pub fn start_copy(&mut self, replica: ReplicaId, image: &DiskImage) {
        assert!(!self.has_copy(replica), "{replica} has a copy already");
        self.note(|| format!("a second copy of {replica} starts"));
        self.node_mut(replica).is_sound = false;
        let original = self.node(replica);
        let mut copy = Node::new(replica, &original.installed, &self.hardware);
        copy.clock = original.clock;
        self.nodes.push(copy);
        self.change_disk(self.nodes.len() - 1, image.clone());
        self.start_node(self.nodes.len() - 1);
    }

    /// Corrupts `replica`, and starts a copy of it on a founder's disk, which runs for good.
    pub fn add_twin(&mut self, replica: ReplicaId) {
        self.corrupt(replica);
        let mut founder = Node::new(replica, &self.charter, &self.hardware);
        founder.found();
        self.start_copy(replica, &DiskImage { log: founder.log, store: founder.store });
    }

    /// Ends the second process, if there is one.
    pub fn stop_copy(&mut self, replica: ReplicaId) {
        if let Some(copy) = self.copy_of(replica) {
            self.note(|| format!("one copy of {replica} is gone"));
            self.nodes.remove(copy);
        }
    }

    /// Ends the first process instead, and throws its disk away.
    pub fn keep_copy(&mut self, replica: ReplicaId) {
        if let Some(copy) = self.copy_of(replica) {
            self.note(|| format!("the second copy of {replica} takes the first one's place"));
            self.crash(replica);
            let (mut copy, original) = (self.nodes.remove(copy), self.node_mut(replica));
            copy.count_events_of(original);
            *original = copy;
            self.hint(replica, true);
        }
    }

    /// Keeps each process under `replica`'s key from being told of the other, so that both go on signing.
    pub fn hide_later_starts(&mut self, replica: ReplicaId) -> Rule {
        self.drop_if(move |packet| {
            let is_own = |hello: &Signed| hello.signature.seat == replica.seat;
            packet.is_to(replica)
                && matches!(packet.peer(), Some(Peer::Hello(hello)) if is_own(hello))
        })
    }

    /// Whether no one has heard of a later start than that of the first process.
    pub(crate) fn is_newest_start(&self, replica: ReplicaId) -> bool {
        self.auditor.start_of(self.node(replica).speaker())
            == Some(self.auditor.newest_start(replica))
    }

    pub fn has_copy(&self, replica: ReplicaId) -> bool {
        self.copy_of(replica).is_some()
    }

    pub(super) fn copy_of(&self, replica: ReplicaId) -> Option<usize> {
        let seats = self.charter.shards().len() * REPLICAS;
        (seats..self.nodes.len()).find(|index| self.nodes[*index].id == replica)
    }
}
