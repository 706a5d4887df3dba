//! Confirming what a transaction read, with no lock and no vote.
//!
//! Five replicas of every shard must find it clear. Four of them are honest, so a write that the
//! reader missed has at most two first commit votes: too few to commit, and too few for an appeal.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::{CLEARANCES, FAULTS, OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{
    Check, Finding, ReplicaId, Reply, Request, Seat, ShardId, Tag, Tally, Timestamp,
};

use crate::context::Context;
use crate::{Doubt, PARKED_FOR};

/// How old a time must be for a counter to be pinned at it. Adds come in a steady stream, and are
/// often a little late. A mark that was any younger would refuse some at every read.
pub const PINNED_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct Checker {
    tag: Tag,
    shards: Vec<Share>,
    /// The rounds that are still to come after this one.
    round: u8,
}

/// One round of the check in one shard.
struct Share {
    shard: ShardId,
    check: Arc<Check>,
    /// The seats, best first.
    order: [Seat; REPLICAS],
    /// How many of those have been asked.
    asked: usize,
    /// `None` stands for a refusal.
    findings: Tally<Option<Finding>>,
    /// The newest write to the keys that each replica has voted for or applied.
    newest: Tally<Timestamp>,
    began: Timestamp,
    asks_again_at: Timestamp,
    gives_up_at: Timestamp,
    result: Option<Result<(), Doubt>>,
}

impl Checker {
    pub fn new(
        tag: Tag,
        rounds: u8,
        shares: impl Iterator<Item = (ShardId, Check, [Seat; REPLICAS])>,
    ) -> Checker {
        let share = |(shard, check, order)| Share::new(shard, Arc::new(check), order);
        Checker { tag, shards: shares.map(share).collect(), round: rounds - 1 }
    }

    pub fn next_wake(&self) -> Timestamp {
        let open = self.shards.iter().filter(|share| share.result.is_none());
        open.map(|it| it.asks_again_at.min(it.gives_up_at)).min().unwrap_or(Timestamp::NEVER)
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply) {
        let Some(share) = self.shards.iter_mut().find(|share| share.shard == from.shard) else {
            return;
        };
        // A clearance stands, whatever a repeated request is told later.
        if share.findings.get(from.seat) == Some(&Some(Finding::Clear)) {
            return;
        }
        match reply {
            Reply::Checked { round, finding, newest, .. } if round == self.round => {
                share.findings.insert(from.seat, Some(finding));
                share.newest.insert(from.seat, newest);
            }
            Reply::Refused { .. } => drop(share.findings.insert(from.seat, None)),
            _ => {}
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> Option<Result<(), Doubt>> {
        for share in self.shards.iter_mut().filter(|share| share.result.is_none()) {
            share.result = share.advance(self.tag, self.round, context);
        }
        let results = || self.shards.iter().map(|share| share.result);
        if results().any(|result| result == Some(Err(Doubt::TooFew))) {
            return Some(Err(Doubt::TooFew));
        }
        if results().any(|result| result.is_none()) {
            return None;
        }
        if results().any(|result| result != Some(Ok(()))) {
            let newest: Option<Vec<_>> = self.shards.iter().map(Share::newest).collect();
            return Some(Err(Doubt::Stale { newest: newest.and_then(|it| it.into_iter().max()) }));
        }
        let Some(round) = self.round.checked_sub(1) else { return Some(Ok(())) };
        self.round = round;
        for share in &mut self.shards {
            *share = Share::new(share.shard, share.check.clone(), share.order);
        }
        self.advance(context)
    }
}

impl Share {
    fn new(shard: ShardId, check: Arc<Check>, order: [Seat; REPLICAS]) -> Share {
        let (findings, newest, began, asks_again_at, gives_up_at) = Default::default();
        let (asked, result) = (0, None);
        Share {
            shard,
            check,
            order,
            asked,
            findings,
            newest,
            began,
            asks_again_at,
            gives_up_at,
            result,
        }
    }

    fn count(&self, finding: Finding) -> usize {
        self.findings.count(|it| *it == Some(finding))
    }

    /// A time after every write to the keys that was saved before the check began. Such a write has
    /// an honest voter among any four, and the liar's word alone cannot push the time out.
    fn newest(&self) -> Option<Timestamp> {
        let beyond_four = self.newest.len().checked_sub(OVERLAP).filter(|more| *more >= FAULTS)?;
        self.newest.reached_by(beyond_four + 1)
    }

    fn advance(&mut self, tag: Tag, round: u8, context: &mut Context) -> Option<Result<(), Doubt>> {
        let (now, hedge) = (context.now, context.scores.hedge_after(self.shard));
        let patience = context.scores.retry_after(self.shard, 0);
        if self.asked == 0 {
            if !context.scores.has_five(self.shard, now) {
                return Some(Err(Doubt::TooFew));
            }
            (self.began, self.asks_again_at, self.gives_up_at) = (now, now + hedge, now + patience);
        }
        if let Some(result) = self.conclude(context) {
            return Some(result);
        }
        let is_overdue = now >= self.asks_again_at;
        if self.count(Finding::Pending) >= VOUCH {
            self.gives_up_at = (now + patience).min(self.began + PARKED_FOR).max(self.gives_up_at);
        }
        if is_overdue {
            self.asks_again_at = now + hedge.max(now.since(self.began) / 4);
        }
        let has_dissent = self.findings.len() > self.count(Finding::Clear);
        let wanted = if is_overdue || has_dissent { REPLICAS } else { CLEARANCES };
        for (place, seat) in self.order.into_iter().enumerate() {
            let may_have_changed =
                matches!(self.findings.get(seat), Some(Some(it)) if *it != Finding::Clear);
            if (self.asked..wanted).contains(&place) || is_overdue && may_have_changed {
                let check = self.check.clone();
                context.send(self.shard.replica(seat), Request::Check { tag, round, check });
            }
        }
        self.asked = self.asked.max(wanted);
        None
    }

    fn conclude(&self, context: &mut Context) -> Option<Result<(), Doubt>> {
        if self.count(Finding::Clear) >= CLEARANCES {
            // Only if the sixth had to be asked is there anything to learn about the others.
            for seat in self.order.into_iter().filter(|_| self.asked > CLEARANCES).take(CLEARANCES)
            {
                let has_cleared = self.findings.get(seat) == Some(&Some(Finding::Clear));
                context.scores.answered(self.shard.replica(seat), has_cleared);
            }
            return Some(Ok(()));
        }
        let is_late = context.now >= self.gives_up_at;
        if self.count(Finding::Stale) >= VOUCH && (self.newest().is_some() || is_late) {
            return Some(Err(Doubt::Stale { newest: None }));
        }
        if is_late {
            for seat in Seat::all().filter(|seat| self.findings.get(*seat).is_none()) {
                context.scores.missed(self.shard.replica(seat), context.now);
            }
        }
        (is_late || self.findings.count(Option::is_none) >= VOUCH).then_some(Err(Doubt::TooFew))
    }
}
