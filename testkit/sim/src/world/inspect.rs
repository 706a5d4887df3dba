//! Looking at a world without disturbing it.

use std::sync::Arc;

use ledgerline_protocol::{
    Appeal, Charter, Decision, Epoch, Evidence, Header, Health, Justification, Key, MemberId,
    Phase, Relayed, ReplicaId, Report, Request, ShardId, Signatures, Signed, Statement, Timestamp,
    Verifier, View, VoteKind, Votes,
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

    pub fn is_faulty(&self, replica: ReplicaId) -> bool {
        self.auditor.is_faulty(replica)
    }

    pub fn is_running(&self, replica: ReplicaId) -> bool {
        self.node(replica).process.is_some()
    }

    pub fn is_paused(&self, replica: ReplicaId) -> bool {
        self.node(replica).process.as_ref().is_some_and(|process| process.paused)
    }

    /// Whether its store holds a silently corrupted row, or would after a crash.
    pub fn is_tainted(&self, replica: ReplicaId) -> bool {
        self.node(replica).store.is_tainted()
    }

    /// A key's row as the store has it, whatever the replica holds in memory. A value comes last.
    pub fn stored_row(&self, replica: ReplicaId, key: &str) -> Option<Vec<u8>> {
        self.node(replica).store.get(None, format!("d{key}").as_bytes())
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

    /// All that its honest instances have ever signed, each once, in order.
    pub fn statements(&self, replica: ReplicaId) -> &[Signed] {
        self.auditor.statements(replica)
    }

    /// Its first vote.
    pub fn vote(&self, replica: ReplicaId, header: &Header) -> Option<Decision> {
        let first = *self.vote_kinds(replica, header).first()?;
        Some(if first == VoteKind::Abort { Decision::Abort } else { Decision::Commit })
    }

    /// Its votes, in order.
    pub fn vote_kinds(&self, replica: ReplicaId, header: &Header) -> Vec<VoteKind> {
        let said = self.statements(replica).iter().map(|signed| signed.statement);
        said.filter(|it| it.stamp() == Some(header.stamp()))
            .filter_map(|it| it.vote_kind())
            .collect()
    }

    /// The most votes that an attacker could show for `decision` from `shard`.
    pub fn votes_for(&self, header: &Header, shard: ShardId, decision: Decision) -> Votes {
        let [first, slow] = [VoteKind::first(decision), VoteKind::Slow]
            .map(|kind| self.certificate(shard, kind.statement(header.stamp())));
        Votes { first, slow }
    }

    /// The same from every shard for a commit, and from `shard` for an abort.
    pub fn justification(
        &self,
        header: &Header,
        shard: ShardId,
        decision: Decision,
    ) -> Justification {
        let votes = |shard| self.votes_for(header, shard, decision);
        match decision {
            Decision::Commit => Justification::Commit(header.shards().map(votes).collect()),
            Decision::Abort => Justification::Abort { shard, votes: votes(shard) },
        }
    }

    /// The strongest appeal that an attacker could make to `shard`.
    pub fn appeal(&self, header: &Header, shard: ShardId) -> Request {
        let commits = self.votes_for(header, shard, Decision::Commit);
        let aborts = self.votes_for(header, shard, Decision::Abort).first;
        Request::Appeal { header: header.clone(), appeal: Appeal { commits, aborts } }
    }

    /// The most confirmations that an attacker could show.
    pub fn confirmations(&self, header: &Header, view: View, decision: Decision) -> Evidence {
        let said = Statement::Confirm { stamp: header.stamp(), view, decision };
        Evidence::Slow { view, decision, confirmations: self.certificate(header.log_shard(), said) }
    }

    /// The most that an attacker could assemble: the signatures of all in `shard` who have signed
    /// `statement`, and of its faulty replica.
    pub fn certificate(&self, shard: ShardId, statement: Statement) -> Signatures {
        let signed = shard.replicas().filter_map(|replica| {
            let said = self.statements(replica).iter().find(|said| said.statement == statement);
            said.cloned().or_else(|| self.is_faulty(replica).then(|| self.sign(replica, statement)))
        });
        signed.map(|signed| signed.signature).collect()
    }

    /// Whether an attacker could have `replica`'s word on `statement`.
    pub(crate) fn vouches(&self, replica: ReplicaId, statement: Statement) -> bool {
        let mut said = self.statements(replica).iter().rev();
        self.is_faulty(replica) || said.any(|said| said.statement == statement)
    }

    /// The most that an attacker could relay to `recipient`, as [`certificate`](Self::certificate)
    /// is the most that it could show in signatures.
    pub fn relayed(&self, header: &Header, statement: Statement, recipient: ReplicaId) -> Relayed {
        let place = header.replicas().position(|replica| replica == recipient);
        let macs_on = |statement| {
            let signers = header.replicas().filter(|signer| self.vouches(*signer, statement));
            let mac = |signer| Some((signer, self.macs(signer, header, statement)[place?]));
            signers.filter_map(mac).collect()
        };
        let slow = statement.vote_kind().map(|_| macs_on(VoteKind::Slow.statement(header.stamp())));
        Relayed { statement, macs: macs_on(statement), slow: slow.unwrap_or_default() }
    }

    /// The MACs that `recipient` has itself made on `statement`, each passed off as coming from the
    /// replica that it was made for.
    pub fn reflected(
        &self,
        header: &Header,
        statement: Statement,
        recipient: ReplicaId,
    ) -> Relayed {
        let own =
            self.vouches(recipient, statement).then(|| self.macs(recipient, header, statement));
        Relayed {
            statement,
            macs: header.replicas().zip(own.unwrap_or_default()).collect(),
            slow: Vec::new(),
        }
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
