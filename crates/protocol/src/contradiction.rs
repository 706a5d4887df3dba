//! Portable evidence that a replica lied.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Charter, Invalid, Party, ReplicaId, ShardId, Signed, Statement, Timestamp, Verifier, format6,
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

/// Reports are not compared: an honest replica reports again when it learns of more commits. And one
/// that has lost its disk may give up a round that it acked in an earlier start.
fn contradict(first: &Signed, second: &Signed) -> bool {
    use Statement::{Ack, Format6, Outcome, Vote};
    let seat = first.signature.seat;
    let start = |signed: &Signed| signed.signature.viewpoint().map(|it| it.start_of(seat));
    let clash = match (first.statement, second.statement) {
        (Outcome { stamp: a, decision: one }, Outcome { stamp: b, decision: other }) => {
            a == b && one != other
        }
        (Ack { stamp: a, round: acked }, Vote { stamp: b, round: voted })
        | (Vote { stamp: b, round: voted }, Ack { stamp: a, round: acked }) => {
            a == b && acked.checked_add(1) == Some(voted) && start(first) == start(second)
        }
        (Format6(one), Format6(other)) => format6::contradict(one, other),
        _ => false,
    };
    clash && seat == second.signature.seat
}
