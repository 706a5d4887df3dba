//! Liveness once the faults stop, and the agreement of honest stores.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::fast::FixedState;
use ledgerline_protocol::{
    Epoch, Key, MemberId, Owned, Phase, Query, ReplicaId, Reply, Request, ShardId, Target,
    Timestamp,
};

use super::PATIENCE;
use crate::{Weather, World, ms, raw};

/// Of more keys than this, a sample is read back. Whole stores are compared at every epoch anyway.
const KEYS_READ_BACK: usize = 100;

/// Who reads everything back at the end.
const READER: MemberId = MemberId(0);

/// A hash of each shard's store at each epoch, and who was the first to hold it.
pub(super) type States = BTreeMap<(ShardId, Epoch), (u64, ReplicaId)>;

// The next two know the layout of the replica's store, which is in its `state/schema.rs`.

pub(super) fn is_record_row(key: &[u8]) -> bool {
    key.starts_with(b"drec/")
}

/// All the shard's own data, and the history of `epoch` but for its seal, whose signers may differ.
fn is_shared_row(key: &[u8], epoch: Epoch, owned: Owned) -> bool {
    match key.split_first() {
        Some((b'd', key)) => owned.has(&String::from_utf8_lossy(key)),
        Some((b'h', place)) => {
            place.strip_prefix(&epoch.0.to_be_bytes()).is_some_and(|row| row != [0; 4])
        }
        _ => false,
    }
}

impl World {
    /// Checks that an honest store holds what every other held at the same epoch.
    pub(super) fn compare_states(&mut self, index: usize) {
        let node = &self.nodes[index];
        if self.auditor.is_faulty(node.id) {
            return;
        }
        node.store.inspect_new_pins(|epoch, rows| {
            let id = node.id;
            assert!(
                epoch <= self.auditor.sealed(id.shard),
                "{id} applied {epoch}, which is unsealed"
            );
            let mut hasher = FixedState::default().build_hasher();
            let owned = self.charter.owned_in(epoch, id.shard);
            rows.filter(|(key, _)| is_shared_row(key, epoch, owned))
                .for_each(|row| row.hash(&mut hasher));
            let state = hasher.finish();
            let (usual, first) = *self.states.entry((id.shard, epoch)).or_insert((state, id));
            assert!(usual == state, "the stores of {first} and {id} differ at epoch {epoch}");
        });
    }

    fn honest_replicas(&self) -> Vec<ReplicaId> {
        self.charter.replicas().filter(|replica| !self.is_faulty(*replica)).collect()
    }

    /// Runs until every honest replica that is up and awake has applied the epoch of `ts`.
    #[track_caller]
    pub fn run_until_sealed(&mut self, ts: Timestamp) {
        let (epoch, mut replicas) = (self.charter.epoch_of(ts), self.honest_replicas());
        replicas.retain(|id| self.is_running(*id) && !self.is_paused(*id));
        self.wait_for_all(&replicas, "sealing has stopped", |world, replica| {
            world.health(replica).applied >= epoch
        });
    }

    /// Waits until `condition` has held of each of `replicas`.
    #[track_caller]
    fn wait_for_all(
        &mut self,
        replicas: &[ReplicaId],
        otherwise: &str,
        condition: impl Fn(&World, ReplicaId) -> bool,
    ) {
        let (mut lagging, end) = (replicas.to_vec(), self.now + PATIENCE);
        loop {
            lagging.retain(|replica| !condition(self, *replica));
            let Some(first) = lagging.first() else { return };
            assert!(self.now < end, "{otherwise} at {first}:{}", self.survey());
            self.run_for(ms(20));
        }
    }

    pub(crate) fn survey(&self) -> String {
        let line = |id| match self.is_running(id).then(|| self.health(id)) {
            None => format!("\n  {id} is down"),
            Some(health) => format!(
                "\n  {id}{} {:?}, closed {}, applied {}, holds {}, of which {} undecided {:?}",
                if self.is_faulty(id) { " (faulty)" } else { "" },
                health.phase,
                health.closed,
                health.applied,
                health.transactions,
                health.undecided,
                Vec::from_iter(
                    health.stranded.iter().map(|it| crate::trace::stamp(it.header.stamp()))
                )
            ),
        };
        self.charter.replicas().map(line).collect()
    }

    /// Lifts every rule, stops second copies, and starts or resumes every honest replica.
    pub fn heal(&mut self) {
        self.network.rules().into_iter().for_each(|rule| self.lift(rule));
        for replica in self.honest_replicas() {
            self.stop_copy(replica);
            self.start(replica);
            self.resume(replica);
        }
    }

    /// Heals the world, waits until all that has happened is decided and sealed, and checks it and
    /// every honest replica's data against a serial replay.
    #[track_caller]
    pub fn settle(&mut self) {
        self.heal();
        let replicas = self.honest_replicas();
        let voted_on = self.auditor.cases_heard();
        let soon = self.now + self.charter.timing().horizon();
        let latest = voted_on.map(|case| case.header.ts()).filter(|ts| *ts < soon).max();
        let epoch = self.charter.epoch_of(latest.unwrap_or_default().max(self.now));
        self.wait_for_all(&replicas, "the shard does not recover", |world, replica| {
            let health = world.health(replica);
            health.phase == Phase::Serving && health.applied >= epoch
        });
        // A liar may go on making up stamps for ever. All that it has made up by now must go.
        let liars = Vec::from_iter(self.charter.replicas().filter(|it| self.is_faulty(*it)));
        let now = self.now;
        let inventions = self.withhold(move |packet, claim| {
            claim.stamp().is_some_and(|it| it.ts > now)
                && liars.iter().any(|it| packet.is_from(*it))
        });
        self.wait_for_all(&replicas, "memory is not released", |world, replica| {
            world.health(replica).transactions == 0
        });
        self.lift(inventions);
        self.wait_for_all(&replicas, "corruption is not repaired", |world, replica| {
            !world.is_tainted(replica) && world.phase(replica) == Some(Phase::Serving)
        });
        self.read_back(&replicas);
        self.auditor.replay();
    }

    /// Waits until no honest replica's log holds anything about the epochs sealed by now.
    pub(crate) fn wait_for_pruning(&mut self) {
        let replicas = self.honest_replicas();
        let sealed = self.charter.shards().map(|shard| self.auditor.sealed(shard)).min();
        self.wait_for_all(&replicas, "the log is not pruned", |world, replica| {
            world.node(replica).log.oldest_epoch() > sealed
        });
    }

    /// Has each replica answer for every key that anyone tried to write.
    fn read_back(&mut self, replicas: &[ReplicaId]) {
        let mut questions = Vec::new();
        let keys = self.auditor.written_keys();
        for key in keys.iter().step_by(1 + keys.len() / KEYS_READ_BACK) {
            let location = self.charter.locate(key).expect("only valid keys are listed");
            if location.may_read(self.charter.member(READER)) {
                let holders = replicas.iter().filter(|replica| replica.shard == location.shard);
                questions.extend(holders.map(|replica| (*replica, key.clone())));
            }
        }
        let kept_inboxes = std::mem::replace(&mut self.keeps_inboxes, true);
        let end = self.now + PATIENCE;
        while let Some((replica, key)) = questions.first() {
            assert!(self.now < end, "{replica} does not answer for {key}:{}", self.survey());
            questions = self.read_snapshots(questions);
        }
        self.keeps_inboxes = kept_inboxes;
    }

    /// Asks for keys as of each replica's newest seal. Returns the questions left unanswered.
    fn read_snapshots(&mut self, questions: Vec<(ReplicaId, Key)>) -> Vec<(ReplicaId, Key)> {
        let seen = self.inbox(raw(READER)).len();
        let mut open = BTreeMap::new();
        for (replica, key) in questions {
            let (tag, at) = (self.dice.seed(), Some(self.health(replica).applied));
            let query = Query { target: Target::Key(key.clone()), at };
            self.send(
                raw(READER),
                replica,
                Request::Read { tag, query: query.clone(), full: true },
            );
            open.insert(tag, (replica, key, query));
        }
        let Weather { latency, jitter, .. } = self.network.weather;
        self.run_for(2 * (latency + jitter + self.hardware.sync) + ms(5));
        for packet in self.inboxes.get(&raw(READER)).into_iter().flat_map(|inbox| &inbox[seen..]) {
            if let Some(Reply::Answer { tag, answer: Some(answer), .. }) = packet.reply()
                && let Some((_, _, query)) = open.remove(tag)
            {
                self.auditor.answered(&query, answer);
            }
        }
        open.into_values().map(|(replica, key, _)| (replica, key)).collect()
    }
}
