//! Shards that are added while the world runs.

use std::sync::Arc;

use ledgerline_protocol::{Charter, Levels, ReplicaId, ShardId, ShardTerms, Terms};

use crate::World;
use crate::disk::MemoryStore;
use crate::node::Node;

impl World {
    /// Has `terms` add shard `s`, alone in region `r{s}`.
    pub fn open_in(terms: &mut Terms) -> ShardId {
        let shard = ShardId(terms.shards.len() as u16);
        terms.add_shard(ShardTerms { region: format!("r{}", shard.0), ..terms.shards[0].clone() });
        shard.replicas().for_each(|replica| World::replace_in(terms, replica));
        shard
    }

    /// Has `terms` add a child of `parent`.
    pub fn split_in(terms: &mut Terms, parent: ShardId) -> ShardId {
        let shard = ShardId(terms.shards.len() as u16);
        terms.add_child(parent, terms.shards[usize::from(parent.0)].clone());
        shard.replicas().for_each(|replica| World::replace_in(terms, replica));
        shard
    }

    /// What a parent's store and a child's server do between ticks.
    pub(super) fn pass_seeds(&mut self, index: usize) {
        let id = self.nodes[index].id;
        if self.nodes[index].store.is_seeding() {
            self.risk_a_crash(index, 0.1);
        }
        if let Some((child, applied, seed)) = self.nodes[index].store.finish_seed(self.now) {
            self.note(|| format!("{id} leaves shard {} a seed of epoch {applied}", child.0));
            let heir = child.replica(id.seat);
            if self.seeds.get(&heir).is_none_or(|(older, _)| *older < applied) {
                self.seeds.insert(heir, (applied, seed));
            }
            self.risk_a_crash(index, 1.0);
        }
        if self.nodes[index].is_syncing() || index != self.index_of(id) {
            return;
        }
        let Some((applied, seed)) = self.seeds.get(&id).cloned() else { return };
        let is_first_key = self.nodes[index].installed.begins() == self.charter.born_at(id.shard);
        let is_new = self.seeds_taken.get(&id) < Some(&applied);
        if is_first_key && is_new && applied > self.instance(id).applied() {
            self.note(|| format!("{id} starts again on its seed of epoch {applied}"));
            self.nodes[index].crash(|unsynced| unsynced);
            if self.seed_crashes > 0.0 && self.dice.chance(self.seed_crashes) {
                // The power fails when its old store has gone, and the seed has yet to be copied.
                self.nodes[index].store = MemoryStore::default();
            } else {
                self.nodes[index].store = seed.duplicate();
                self.seeds_taken.insert(id, applied);
            }
            self.start_node(index);
        } else if self.instance(id).can_spare_seed() {
            self.seeds.remove(&id);
        }
    }

    fn risk_a_crash(&mut self, index: usize, weight: f64) {
        if self.seed_crashes > 0.0 && self.dice.chance(self.seed_crashes * weight) {
            self.note(|| format!("{} loses power over a seed", self.nodes[index].id));
            self.nodes[index].crash(|_| 0);
            self.start_node(index);
        }
    }

    /// A seed is on its parent's disk.
    pub(super) fn lose_seeds_of(&mut self, parent: ReplicaId) {
        for child in self.charter.children_of(parent.shard) {
            self.seeds.remove(&child.replica(parent.seat));
        }
    }

    /// Goes by a longer `chain`. As operators do, it founds and starts the replicas that this adds.
    pub(super) fn grow_to(&mut self, chain: &Arc<Charter>) {
        let before = std::mem::replace(&mut self.charter, chain.clone());
        for replica in chain.replicas().filter(|it| !before.has_shard(it.shard)) {
            let first = chain.shared_at(chain.born_at(replica.shard));
            let mut node = Node::new(replica, first, &self.hardware);
            node.found();
            node.levels = Levels::WITH_TRIAL;
            self.nodes.insert(self.index_of(replica), node);
            self.start(replica);
            let parent = chain.terms().parent_of(replica.shard);
            if parent.is_some_and(|it| self.is_faulty(it.replica(replica.seat))) {
                self.corrupt(replica);
            }
        }
    }
}
