//! What an honest replica may say in the rounds of a transaction, and the one verdict of each shard.

use ledgerline_protocol::{
    Decision, ReplicaId, Round, ShardId, Signed, Stamp, Statement, Timestamp,
};

use super::Auditor;
use super::in_step::viewpoint;
use crate::trace;

/// Who signs, and on which of its disks. A replica answers for nothing that it said on another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Speaker {
    pub replica: ReplicaId,
    pub disk: u64,
}

/// A statement about a transaction.
pub struct Said {
    pub by: Speaker,
    pub at: Timestamp,
    pub signed: Signed,
}

/// Even rounds can only decide yes, and odd rounds only no.
fn decision_of(round: Round) -> Decision {
    if round.is_multiple_of(2) { Decision::Commit } else { Decision::Abort }
}

impl Said {
    /// The rule that one replica, on one disk, breaks by saying `later` after this.
    fn broken_by(&self, later: &Said) -> Option<&'static str> {
        use Statement::{Ack, Outcome, Vote};
        let start = |said: &Said| viewpoint(&said.signed.signature).start_of(self.by.replica.seat);
        let is_restarted = start(self) != start(later);
        match (self.signed.statement, later.signed.statement) {
            (Ack { round: acked, .. }, Vote { round, .. })
            | (Vote { round, .. }, Ack { round: acked, .. })
                if round.checked_sub(1) == Some(acked) =>
            {
                Some("acks a round and gives it up")
            }
            (Vote { round: 0, .. }, Vote { round: 0, .. }) if is_restarted => {
                Some("repeats the yes vote of an earlier start")
            }
            (Ack { round: first, .. }, Ack { round, .. }) if is_restarted && first == round => {
                Some("repeats the ack of an earlier start")
            }
            (Vote { round: 1.., .. }, Vote { round: 0, .. }) if self.at < later.at => {
                Some("votes yes after it has left round 0")
            }
            (Outcome { decision: first, .. }, Outcome { decision, .. }) if first != decision => {
                Some("signs both outcomes")
            }
            _ => None,
        }
    }
}

impl Auditor {
    /// Takes note of a statement about `stamp`. Returns whether its signer had never made it.
    pub(super) fn hear(&mut self, stamp: Stamp, said: Said) -> bool {
        let (signer, statement, now) = (said.by.replica, said.signed.statement, said.at);
        let is_honest = !self.is_faulty(signer);
        let all = self.said.entry(stamp).or_default();
        let mut is_news = true;
        for earlier in all.iter().rev().filter(|it| it.by.replica == signer) {
            if earlier.signed.statement == statement {
                is_news = false;
                if viewpoint(&earlier.signed.signature) == viewpoint(&said.signed.signature) {
                    return false;
                }
            }
            if let Some(rule) =
                earlier.broken_by(&said).filter(|_| is_honest && earlier.by == said.by)
            {
                let [first, second] = [&earlier.signed.statement, &statement].map(trace::statement);
                panic!("{signer} {rule}: {first}, and now {second}");
            }
        }
        all.push(said);
        if is_honest {
            let founded = self.is_founded(signer.shard, statement);
            assert!(founded, "{signer} had no grounds to sign: {}", trace::statement(&statement));
            if let Statement::Ack { round, .. } = statement {
                self.judge_acks(stamp, signer.shard, round, now);
            }
        }
        is_news
    }

    /// Whether an honest replica of `shard` could have had reason to sign this.
    fn is_founded(&self, shard: ShardId, statement: Statement) -> bool {
        let is_certified = |stamp, round| self.has_quorum(shard, Statement::Vote { stamp, round });
        match statement {
            Statement::Vote { stamp, round: 0 } => {
                self.cases.get(&stamp).is_some_and(|case| case.parts.contains_key(&shard))
            }
            // Anyone can get a no.
            Statement::Vote { round: 1, .. } => true,
            // It gives up the round before this one, which takes the certificate before that.
            Statement::Vote { stamp, round } => is_certified(stamp, round - 2),
            Statement::Ack { stamp, round } => is_certified(stamp, round),
            Statement::Outcome { stamp, decision } => self.cases.get(&stamp).is_some_and(|case| {
                case.header.touches(shard) && self.outcome(&case.header) == Some(decision)
            }),
            _ => false,
        }
    }

    /// Notes the verdict, if the acks of `round` now make one.
    pub(super) fn judge_acks(
        &mut self,
        stamp: Stamp,
        shard: ShardId,
        round: Round,
        now: Timestamp,
    ) {
        let decision = decision_of(round);
        let known = self.verdict(stamp, shard);
        if known != Some(decision) && self.has_quorum(shard, Statement::Ack { stamp, round }) {
            assert!(
                known.is_none(),
                "{} has two verdicts in shard {}",
                trace::stamp(stamp),
                shard.0
            );
            self.verdicts.insert((stamp, shard), round);
            self.judge(stamp, now);
        }
    }

    /// The first round of which `shard`'s verdict could be shown.
    pub fn deciding_round(&self, stamp: Stamp, shard: ShardId) -> Option<Round> {
        self.verdicts.get(&(stamp, shard)).copied()
    }

    pub fn verdict(&self, stamp: Stamp, shard: ShardId) -> Option<Decision> {
        self.deciding_round(stamp, shard).map(decision_of)
    }

    /// All that has been signed about a transaction, in order. A statement recurs with each viewpoint.
    pub fn said(&self, stamp: Stamp) -> &[Said] {
        self.said.get(&stamp).map_or(&[], Vec::as_slice)
    }
}
