//! Changes to the charter: signing them, and doing what operators do once they take effect.

use std::sync::Arc;

use ledgerline_protocol::{
    Charter, MemberId, Party, Proposal, ReplicaId, SecretKey, Terms, Timestamp,
};

use crate::setup::key_in;
use crate::{World, later_key};

impl World {
    /// The terms of the next version, with the least notice for a `ts` as late as this.
    pub fn next_terms(&self, ts: Timestamp) -> Terms {
        self.charter.successor(self.charter.epoch_of(ts) + self.charter.notice_epochs())
    }

    /// Has `terms` give a seat to a new key.
    pub fn replace_in(terms: &mut Terms, replica: ReplicaId) {
        let key = later_key(Party::Replica(replica), terms.version).public();
        terms.shards[usize::from(replica.shard.0)].replicas[replica.seat.index()].key = key;
    }

    /// The terms with the signatures of just enough members.
    pub fn propose(&self, terms: Terms) -> Proposal {
        let mut proposal = Proposal::new(terms);
        for member in (0..self.charter.terms().threshold).map(MemberId) {
            proposal.sign(&key_in(&self.charter, Party::Member(member)));
        }
        proposal
    }

    /// The key that a seat had before the newest version gave it another. Anyone may have it now.
    #[track_caller]
    pub fn retired_key(&self, replica: ReplicaId) -> SecretKey {
        let key = key_in(self.charter.earlier().expect("it is amended"), Party::Replica(replica));
        assert_ne!(key.public(), self.charter.replica(replica).key, "{replica} has kept its key");
        key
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
            self.charter = chain.clone();
            self.reseat_at = self.reseat_at.min(chain.begins());
        }
    }

    pub(super) fn reseat(&mut self) {
        let in_force = self.charter.shared_at(self.now).clone();
        self.reseat_at =
            Some(self.charter.begins()).filter(|it| *it > self.now).unwrap_or(Timestamp::NEVER);
        for replica in in_force.replicas() {
            let installed = &self.node(replica).installed;
            if installed.version() < in_force.version()
                && installed.replica(replica).key != in_force.replica(replica).key
            {
                self.seat(replica, &in_force);
            }
        }
    }

    /// Stops a replica, and starts the successor that `chain` names. That happens by itself when
    /// the successor's time comes. Half of them get the old disk, as when a key is only rotated.
    pub fn seat(&mut self, replica: ReplicaId, chain: &Arc<Charter>) {
        self.note(|| format!("{replica} is replaced"));
        self.crash(replica);
        self.node_mut(replica).rekey(chain);
        if self.dice.chance(0.5) {
            self.wipe(replica);
        }
        self.start(replica);
    }
}
