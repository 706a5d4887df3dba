//! Changes to the charter: signing them, and doing what operators do once they take effect.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::RELEASING;
use ledgerline_protocol::{
    Charter, Levels, MemberId, Party, Proposal, ReplicaId, SecretKey, Terms, Timestamp,
};

use crate::setup::key_in;
use crate::{World, later_key, ms};

/// How often an operator looks whether its retired replica has stopped.
const LOOK_EVERY: Duration = ms(10);

impl World {
    /// The terms of the next version, with the least notice for a `ts` as late as this.
    pub fn next_terms(&self, ts: Timestamp) -> Terms {
        self.charter.successor(self.charter.epoch_of(ts) + self.charter.notice_epochs())
    }

    /// Has `terms` give a seat to a new key.
    pub fn replace_in(terms: &mut Terms, replica: ReplicaId) {
        let key = later_key(Party::Replica(replica), terms.version);
        terms.shards[usize::from(replica.shard.0)].replicas[replica.seat.index()].rekey(&key);
    }

    /// The terms with the signatures of just enough members.
    pub fn propose(&self, terms: Terms) -> Proposal {
        let mut proposal = Proposal::new(terms);
        for member in (0..self.charter.terms().threshold).map(MemberId) {
            proposal.sign(&key_in(&self.charter, Party::Member(member)));
        }
        proposal
    }

    /// The key that speaks for a member at present.
    pub fn member_key(&self, member: MemberId) -> SecretKey {
        key_in(self.charter.at(self.now), Party::Member(member))
    }

    /// The key that a seat had before the newest version gave it another. Anyone may have it now.
    #[track_caller]
    pub fn retired_key(&self, replica: ReplicaId) -> SecretKey {
        let key = key_in(self.charter.earlier().expect("it is amended"), Party::Replica(replica));
        assert_ne!(key.public(), self.charter.replica(replica).key, "{replica} has kept its key");
        key
    }

    /// Restarts `replica` on a build that speaks `levels`.
    pub fn switch_build(&mut self, replica: ReplicaId, levels: Levels) {
        self.kill(replica);
        self.install_for_next_start(replica, levels);
        self.start(replica);
    }

    pub(crate) fn install_for_next_start(&mut self, replica: ReplicaId, levels: Levels) {
        self.node_mut(replica).levels = levels;
    }

    /// As in the server, it keeps the link and nothing else of that tick.
    pub(super) fn stop_as_too_old(&mut self, index: usize) {
        self.note(|| format!("{} stops, since its build is too old", self.nodes[index].id));
        let node = &mut self.nodes[index];
        let chain = node.process.as_ref().expect("it has just stepped").replica.charter().clone();
        node.charter = chain;
        node.crash(|unsynced| unsynced);
        let index = self.see_chain_of(index);
        if self.upgrades_late {
            self.nodes[index].levels = Levels::WITH_TRIAL;
            self.start_node(index);
        }
    }

    /// Returns where the node is afterwards, since new seats go in before any second copies.
    pub(super) fn see_chain_of(&mut self, index: usize) -> usize {
        let (count, is_copy) = (self.nodes.len(), index != self.index_of(self.nodes[index].id));
        self.see_chain(&self.nodes[index].charter.clone());
        if is_copy { index + self.nodes.len() - count } else { index }
    }

    /// Checks that no two parties ever hold different chains.
    pub(super) fn see_chain(&mut self, chain: &Arc<Charter>) {
        if Arc::ptr_eq(chain, &self.charter) {
            return;
        }
        assert!(
            chain.extends(&self.charter) || self.charter.extends(chain),
            "the chain has forked"
        );
        if chain.version() > self.charter.version() {
            self.note(|| format!("version {} of the charter is proved", chain.version()));
            self.auditor.follow(chain);
            self.grow_to(chain);
            self.reseat_at = self.reseat_at.min(chain.begins());
        }
    }

    /// As in the server, a retired replica runs until three of its peers turn it away.
    pub(super) fn reseat(&mut self) {
        self.reseat_at =
            Some(self.charter.begins()).filter(|it| *it > self.now).unwrap_or(Timestamp::NEVER);
        for replica in self.charter.clone().replicas() {
            if !self.is_succeeded_in(replica, self.charter.at(self.now)) {
                continue;
            }
            self.reseat_at = self.reseat_at.min(self.now + LOOK_EVERY);
            let mut seats = Vec::from_iter(replica.peers().filter_map(|peer| self.seats_at(peer)));
            seats.sort_by_key(|seats| seats.version());
            let vouched = seats.into_iter().nth_back(RELEASING - 1);
            if let Some(seats) = vouched.filter(|it| self.is_succeeded_in(replica, it)).cloned() {
                self.seat(replica, &seats);
            }
        }
    }

    /// Whether the key that runs as `replica` is the one for the present.
    pub fn is_seated(&self, replica: ReplicaId) -> bool {
        !self.is_succeeded_in(replica, self.charter.at(self.now))
    }

    /// Whether a charter that has been proved names another key, however far off its time is.
    pub(crate) fn has_successor(&self, replica: ReplicaId) -> bool {
        self.is_succeeded_in(replica, &self.charter)
    }

    fn is_succeeded_in(&self, replica: ReplicaId, charter: &Charter) -> bool {
        let installed = &self.node(replica).installed;
        installed.version() < charter.version()
            && installed.replica(replica).key != charter.replica(replica).key
    }

    fn seats_at(&self, replica: ReplicaId) -> Option<&Arc<Charter>> {
        self.node(replica).process.as_ref().map(|process| &process.seats)
    }

    /// Whether `judge`'s transport would have a connection with the key that runs as `other`. One
    /// that a script has started before its time is let in, to show that nothing rests on this.
    pub(super) fn admits(&self, judge: ReplicaId, other: ReplicaId) -> bool {
        let installed = &self.node(other).installed;
        let key = installed.replica(other).key;
        let chain = &self.node(judge).charter;
        let is_seated = |seats: &Arc<Charter>| {
            chain.seating(other.shard, seats.begins()).replica(other).key == key
        };
        chain.has_shard(other.shard)
            && (self.now < installed.begins() || self.seats_at(judge).is_none_or(is_seated))
    }

    /// Stops a replica, and starts the successor that `chain` names. That happens by itself when
    /// its peers are done with it. Half of them get the old disk, as when a key is only rotated.
    /// The MACs in its store are then another key's.
    pub fn seat(&mut self, replica: ReplicaId, chain: &Arc<Charter>) {
        self.note(|| format!("{replica} is replaced"));
        self.crash(replica);
        self.stop_copy(replica);
        self.node_mut(replica).rekey(chain);
        if self.dice.chance(0.5) {
            self.wipe(replica);
        } else {
            self.damage_store(replica);
        }
        self.start(replica);
    }
}
