//! Looking at a world without disturbing it.

use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Decision, Epoch, Header, Health, Key, MemberId, Phase, ReplicaId, Report, Round,
    ShardId, Signed, Statement, Timestamp, Verifier,
};
use ledgerline_replica::{Event, Replica, Store};

use crate::{MemoryStore, World};

impl World {
    /// The true time.
    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// A verifier that has seen nothing yet.
    pub fn verifier(&self) -> Verifier {
        self.verdicts.verifier(&self.charter)
    }

    /// One of `member`'s accounts that is in `shard`.
    pub fn account(&self, member: MemberId, shard: ShardId) -> Key {
        let mut keys = (0..).map(|number| Key::from(format!("acct/m{}/a{number}", member.0)));
        let is_there = |key: &Key| self.charter.locate(key).expect("it is valid").shard == shard;
        keys.find(is_there).expect("the names never end")
    }

    /// The region and a group that begins with `name`, such as `r0/g`, which put a key in `shard`.
    pub fn group_in(&self, shard: ShardId, name: &str) -> String {
        let region = &self.charter.shard(shard).region;
        let mut groups = (0..).map(|count| format!("{region}/{name}{}", "x".repeat(count)));
        let is_there = |group: &String| {
            self.charter.locate(&format!("rec/{group}/k").into()).expect("it is valid").shard
                == shard
        };
        groups.find(is_there).expect("the names never end")
    }

    pub fn is_faulty(&self, replica: ReplicaId) -> bool {
        self.auditor.is_faulty(replica)
    }

    pub fn is_running(&self, replica: ReplicaId) -> bool {
        self.node(replica).process.is_some()
    }

    pub fn is_paused(&self, replica: ReplicaId) -> bool {
        self.node(replica).process.as_ref().is_some_and(|process| process.paused)
    }

    /// The version of the charter that it was installed with, which gave it its key.
    pub(crate) fn installed_version(&self, replica: ReplicaId) -> u32 {
        self.node(replica).installed.version()
    }

    /// Whether its store holds a silently corrupted row, or would after a crash.
    pub fn is_tainted(&self, replica: ReplicaId) -> bool {
        // Nothing shows a row that a split has given to another shard, so nothing repairs one.
        let applied = self.node(replica).process.as_ref().map(|it| it.replica.applied());
        let owned = self.charter.owned_in(applied.unwrap_or_default(), replica.shard);
        self.node(replica).store.is_tainted(|row| owned.has(&String::from_utf8_lossy(&row[1..])))
    }

    /// A key's row as the store has it, whatever the replica holds in memory. A value comes last.
    pub fn stored_row(&self, replica: ReplicaId, key: &str) -> Option<Vec<u8>> {
        self.node(replica).store.get(None, format!("d{key}").as_bytes())
    }

    /// Whether its server would delete damaged files, if it needed their room.
    pub fn can_be_refilled(&self, replica: ReplicaId) -> bool {
        self.instance(replica).can_be_refilled()
    }

    /// How much its store has been given that it had already.
    pub fn repeated_bytes(&self, replica: ReplicaId) -> usize {
        self.nodes[self.index_of(replica)].store.repeated_bytes()
    }

    pub fn store_writes(&self, replica: ReplicaId) -> u64 {
        self.node(replica).store.batches_written()
    }

    pub(crate) fn is_syncing(&self, replica: ReplicaId) -> bool {
        self.node(replica).is_syncing()
    }

    #[track_caller]
    pub fn instance(&self, replica: ReplicaId) -> &Replica<MemoryStore> {
        &self.node(replica).process.as_ref().expect("the replica is down").replica
    }

    #[track_caller]
    pub fn health(&self, replica: ReplicaId) -> Health {
        self.instance(replica).health()
    }

    /// `None` while it is down.
    pub fn phase(&self, replica: ReplicaId) -> Option<Phase> {
        self.is_running(replica).then(|| self.instance(replica).phase())
    }

    /// How often `event` has happened at `replica`, over all its starts.
    pub fn count(&self, replica: ReplicaId, event: Event) -> u64 {
        self.node(replica).count(event)
    }

    /// How many records its vote log holds.
    pub fn log_records(&self, replica: ReplicaId) -> usize {
        self.node(replica).log.len()
    }

    pub fn log_bytes(&self, replica: ReplicaId) -> usize {
        self.node(replica).log.bytes()
    }

    /// All that its honest instances have ever signed but for positions, each once, in order.
    pub fn statements(&self, replica: ReplicaId) -> &[Signed] {
        self.auditor.statements(replica)
    }

    /// Its first vote.
    pub fn vote(&self, replica: ReplicaId, header: &Header) -> Option<Decision> {
        self.votes_of(replica, header).first().copied().map(Decision::of_round)
    }

    /// The rounds that it has voted in, in order.
    pub fn votes_of(&self, replica: ReplicaId, header: &Header) -> Vec<Round> {
        let round = |signed: &Signed| match signed.statement {
            Statement::Vote { stamp, round } if stamp == header.stamp() => Some(round),
            _ => None,
        };
        self.statements(replica).iter().filter_map(round).collect()
    }

    /// The rounds that it has acked, in order.
    pub fn acks_of(&self, replica: ReplicaId, header: &Header) -> Vec<Round> {
        let round = |signed: &Signed| match signed.statement {
            Statement::Ack { stamp, round } if stamp == header.stamp() => Some(round),
            _ => None,
        };
        self.statements(replica).iter().filter_map(round).collect()
    }

    /// The verdict that could be shown by now, with the faulty replica's help.
    pub fn verdict(&self, header: &Header, shard: ShardId) -> Option<Decision> {
        self.auditor.verdict(header.stamp(), shard)
    }

    /// The first round in which it could.
    pub fn deciding_round(&self, header: &Header, shard: ShardId) -> Option<Round> {
        self.auditor.deciding_round(header.stamp(), shard)
    }

    /// The outcome that could be proved by now, with the faulty replicas' help.
    pub fn outcome(&self, header: &Header) -> Option<Decision> {
        self.auditor.outcome(header)
    }

    /// The report that could be shown as a seal by now, with the faulty replica's help.
    pub fn seal(&self, shard: ShardId, epoch: Epoch) -> Option<Report> {
        self.auditor.seal(shard, epoch)
    }

    /// Differs between two runs unless the same things were delivered at the same instants.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }
}
