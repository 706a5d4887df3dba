//! Portable evidence that a replica lied.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Charter, Decision, Invalid, Party, ReplicaId, ShardId, Signed, Statement, Timestamp, Verifier,
};

/// Two statements that no honest replica would both sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contradiction {
    pub shard: ShardId,
    pub first: Signed,
    pub second: Signed,
}

impl Contradiction {
    /// The contradiction between two statements from `shard`, if they make one.
    pub fn between(shard: ShardId, first: &Signed, second: &Signed) -> Option<Contradiction> {
        contradict(first, second).then(|| Contradiction {
            shard,
            first: first.clone(),
            second: second.clone(),
        })
    }

    pub fn accused(&self) -> ReplicaId {
        self.shard.replica(self.first.signature.seat)
    }

    /// The member that ran the accused replica at the time. Only for evidence that is verified.
    pub fn operator<'a>(&self, charter: &'a Charter) -> &'a str {
        &charter.at(self.first.statement.time(charter)).replica(self.accused()).operator
    }

    /// Whether the key that signed it has its seat `now`. A successor does not inherit the blame.
    pub fn stands(&self, charter: &Charter, now: Timestamp) -> bool {
        let key_at = |time| charter.at(time).key_of(Party::Replica(self.accused()));
        key_at(self.first.statement.time(charter)) == key_at(now)
    }

    /// Checks the evidence, and names the liar.
    pub fn verify(&self, verifier: &mut Verifier) -> Result<ReplicaId, Invalid> {
        if !contradict(&self.first, &self.second) {
            return Err(Invalid::Mismatch);
        }
        for signed in [&self.first, &self.second] {
            verifier.check_signed(self.shard, signed)?;
        }
        Ok(self.accused())
    }
}

/// Reports are not compared: an honest replica reports again when it learns of more commits.
fn contradict(first: &Signed, second: &Signed) -> bool {
    use Statement::{Ack, Confirm, Outcome, SlowVote, ViewChange, Vote};
    let same_question = match (first.statement, second.statement) {
        (Vote { stamp: a, .. }, Vote { stamp: b, .. })
        | (Outcome { stamp: a, .. }, Outcome { stamp: b, .. }) => a == b,
        // A late vote may follow an abort, but never goes with a fast vote.
        (Vote { stamp: a, decision }, SlowVote { stamp: b })
        | (SlowVote { stamp: b }, Vote { stamp: a, decision }) => {
            a == b && decision == Decision::Commit
        }
        (Ack { stamp: a, view: v, .. }, Ack { stamp: b, view: w, .. })
        | (Confirm { stamp: a, view: v, .. }, Confirm { stamp: b, view: w, .. })
        | (ViewChange { stamp: a, view: v, .. }, ViewChange { stamp: b, view: w, .. }) => {
            (a, v) == (b, w)
        }
        _ => false,
    };
    same_question
        && first.signature.seat == second.signature.seat
        && first.statement != second.statement
}
