//! The two cases in which four replicas have to wait for a fifth. Anything else they must decide.

use ledgerline_protocol::{Header, Key, ReplicaId, ShardId, Statement, VoteKind};

use super::{Auditor, Case};

/// Why a transaction waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    /// Two fast votes against two aborts: the absent two may have made a fast commit of it.
    Tie,
    /// Three against one, and just one of the four has had an outcome from the absent two.
    LoneWitness,
}

impl Auditor {
    /// Why the replicas that are `present` cannot decide a transaction by themselves.
    pub fn excuse(&self, header: &Header, present: &[ReplicaId]) -> Option<Excuse> {
        let case = self.case(header)?;
        header.shards().find_map(|shard| {
            let four = present.iter().filter(|replica| replica.shard == shard);
            let first_votes = Vec::from_iter(four.filter_map(|replica| case.first_vote(*replica)));
            let count = |kind| first_votes.iter().filter(|vote| **vote == kind).count();
            match (count(VoteKind::Fast), count(VoteKind::Slow), count(VoteKind::Abort)) {
                (2, 0, 2) => Some(Excuse::Tie),
                (fast, slow, 1)
                    if fast + slow == 3 && self.has_lone_witness(case, shard, present) =>
                {
                    Some(Excuse::LoneWitness)
                }
                _ => None,
            }
        })
    }

    pub fn has_committed_rival(&self, header: &Header, shard: ShardId) -> bool {
        let is_rival =
            |other: &Case| self.case(header).is_some_and(|it| it.may_conflict(other, shard));
        self.cases().any(|other| other.is_committed() && is_rival(other))
    }

    /// Of the transaction itself, or of one that may conflict with it.
    fn has_lone_witness(&self, case: &Case, shard: ShardId, present: &[ReplicaId]) -> bool {
        self.cases().filter(|other| case.may_conflict(other, shard)).any(|other| {
            let knows = |(by, said): &(ReplicaId, &Statement)| {
                by.shard == shard
                    && present.contains(by)
                    && matches!(said, Statement::Outcome { .. })
            };
            other.statements().filter(knows).count() == 1
        })
    }
}

impl Case {
    fn first_vote(&self, replica: ReplicaId) -> Option<VoteKind> {
        self.statements().filter(|(by, _)| *by == replica).find_map(|(_, said)| said.vote_kind())
    }

    fn may_conflict(&self, other: &Case, shard: ShardId) -> bool {
        let (Some(ours), Some(theirs)) = (self.parts.get(&shard), other.parts.get(&shard)) else {
            return false;
        };
        let is_shared = |key: &Key| theirs.items.iter().any(|item| item.key == *key);
        !ours.scans.is_empty()
            || !theirs.scans.is_empty()
            || ours.items.iter().any(|item| is_shared(&item.key))
    }
}
