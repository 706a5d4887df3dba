//! Confirming what a transaction read, with no lock and no vote.
//!
//! A quorum of every shard must find it clear. That shares an honest replica with the yes votes of any
//! write that the reader could have missed. [Quiet answers](super::quiet) may stand in for some of it.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::{BLOCKING, FAULTS, OVERLAP, REPLICAS, VOUCH};
use ledgerline_protocol::{
    Check, Entry, Finding, Key, Pause, Refusal, ReplicaId, Reply, Request, Seat, ShardId, Tag,
    Tally, Timestamp, Viewpoint,
};

use super::PARKED_FOR;
use crate::context::Context;
use crate::done::{Cleared, Doubt};

pub(crate) struct Checker {
    tag: Tag,
    at: Timestamp,
    shards: Vec<Share>,
    /// The rounds that are still to come after this one.
    round: u8,
    /// A long pause is kept open by asking. Its last round only ends it, and is not waited for, or a
    /// replica that had answered would let adds pass one that has yet to.
    long_pause: Option<Pause>,
    renews_at: Timestamp,
}

struct Clearance {
    /// What the check's counters hold.
    counters: Vec<Entry>,
    viewpoint: Viewpoint,
}

/// One round of the check in one shard.
pub(crate) struct Share {
    shard: ShardId,
    check: Arc<Check>,
    /// The seats, best first.
    order: [Seat; REPLICAS],
    /// How many of those have been asked.
    asked: usize,
    /// `None` stands for a refusal.
    findings: Tally<Option<Finding>>,
    /// Which of those that are pending only refuse us for now, and wait for no write.
    is_throttling: [bool; REPLICAS],
    clearances: Tally<Clearance>,
    /// The newest write to the keys that each replica holds or has applied.
    newest: Tally<Timestamp>,
    began: Timestamp,
    /// No clearance was given before this, or before it began.
    cleared_since: Timestamp,
    asks_again_at: Timestamp,
    gives_up_at: Timestamp,
    result: Option<Result<(), Doubt>>,
}

impl Checker {
    pub fn new(
        tag: Tag,
        at: Timestamp,
        rounds: u8,
        shards: Vec<Share>,
        long_pause: Option<Pause>,
    ) -> Checker {
        let round = rounds - u8::from(long_pause.is_none());
        Checker { tag, at, shards, round, long_pause, renews_at: Timestamp::NEVER }
    }

    pub fn next_wake(&self) -> Timestamp {
        let open = self.shards.iter().filter(|share| share.result.is_none());
        open.map(|it| it.asks_again_at.min(it.gives_up_at)).fold(self.renews_at, Timestamp::min)
    }

    /// The shards in which an honest replica is waiting for a write.
    pub fn held_in(&self) -> impl Iterator<Item = ShardId> {
        let is_held = |share: &&Share| {
            let throttling = share.is_throttling.iter().filter(|it| **it).count();
            share.count(Finding::Pending) >= VOUCH + throttling
        };
        self.shards.iter().filter(is_held).map(|it| it.shard)
    }

    pub fn receive(&mut self, from: ReplicaId, reply: Reply) {
        let Some(share) = self.shards.iter_mut().find(|share| share.shard == from.shard) else {
            return;
        };
        // A clearance stands until the next, whatever else a repeated request is told.
        let clears = matches!(reply, Reply::Checked { finding: Finding::Clear, .. });
        if share.clearances.get(from.seat).is_some() && !clears {
            return;
        }
        match reply {
            Reply::Checked { round, finding, newest, counters, viewpoint, .. }
                if round == self.round =>
            {
                share.note(from.seat, Some(finding), false);
                share.newest.insert(from.seat, newest);
                // Once a quorum has agreed on the totals, no one can take its word back.
                if finding == Finding::Clear && share.cleared().is_none() {
                    share.clearances.insert(from.seat, Clearance { counters, viewpoint });
                }
            }
            // The pages that it confirms may have just spent our budget, which is back in a moment.
            Reply::Refused { refusal: Refusal::Throttled, .. } => {
                share.note(from.seat, Some(Finding::Pending), true);
            }
            Reply::Refused { .. } => share.note(from.seat, None, false),
            _ => {}
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> Option<Result<Cleared, Doubt>> {
        let kept_for = self.long_pause.map(|pause| pause.limit.since(pause.begins));
        for share in self.shards.iter_mut().filter(|share| share.result.is_none()) {
            share.result = share.advance(self.tag, self.round, kept_for, context);
        }
        let results = || self.shards.iter().map(|share| share.result);
        if results().any(|result| result == Some(Err(Doubt::TooFew))) {
            return Some(Err(Doubt::TooFew));
        }
        if results().any(|result| result.is_none()) {
            self.keep_pause_open(context);
            return None;
        }
        if results().any(|result| result != Some(Ok(()))) {
            let newest: Option<Vec<_>> = self.shards.iter().map(Share::newest).collect();
            return Some(Err(Doubt::Stale { newest: newest.and_then(|it| it.into_iter().max()) }));
        }
        if self.round == u8::from(self.long_pause.is_some()) {
            if self.long_pause.is_some() {
                self.ask_all_that_pause(0, context);
            }
            let counters = self.shards.iter().flat_map(Share::counters).collect();
            return Some(Ok(Cleared { at: self.at, counters }));
        }
        self.round -= 1;
        for share in &mut self.shards {
            *share = Share::new(share.shard, share.check.clone(), share.order);
        }
        self.advance(context)
    }

    /// Even where it is clear: the add that holds it up may be in another shard, or have been shown to few.
    fn keep_pause_open(&mut self, context: &mut Context) {
        let is_due = context.now >= self.renews_at;
        let has_failed = self.shards.iter().any(|share| matches!(share.result, Some(Err(_))));
        if is_due && !has_failed {
            self.ask_all_that_pause(self.round, context);
        }
        if is_due || self.renews_at == Timestamp::NEVER && self.long_pause.is_some() {
            self.renews_at = context.now + context.verifier.charter().timing().grace() / 2;
        }
    }

    fn ask_all_that_pause(&self, round: u8, context: &mut Context) {
        for share in self.shards.iter().filter(|share| share.is_at_a_pause()) {
            for replica in share.shard.replicas() {
                let check = share.check.clone();
                context.send(replica, Request::Check { tag: self.tag, round, check });
            }
        }
    }
}

impl Share {
    pub fn new(shard: ShardId, check: Arc<Check>, order: [Seat; REPLICAS]) -> Share {
        Share {
            shard,
            check,
            order,
            asked: 0,
            findings: Tally::default(),
            is_throttling: [false; REPLICAS],
            clearances: Tally::default(),
            newest: Tally::default(),
            began: Timestamp::NEVER,
            cleared_since: Timestamp::NEVER,
            asks_again_at: Timestamp::default(),
            gives_up_at: Timestamp::default(),
            result: None,
        }
    }

    /// Counts those that have `cleared` it already, `since` some time. They are not asked.
    pub fn cleared_by(mut self, cleared: &Tally<Viewpoint>, since: Timestamp) -> Share {
        self.order.sort_by_key(|seat| cleared.get(*seat).is_none());
        for (seat, &viewpoint) in cleared.iter() {
            self.findings.insert(seat, Some(Finding::Clear));
            self.clearances.insert(seat, Clearance { counters: Vec::new(), viewpoint });
            self.newest.insert(seat, Timestamp::default());
        }
        Share { asked: cleared.len(), cleared_since: since, ..self }
    }

    fn note(&mut self, seat: Seat, finding: Option<Finding>, is_throttling: bool) {
        self.findings.insert(seat, finding);
        self.is_throttling[seat.index()] = is_throttling;
    }

    fn count(&self, finding: Finding) -> usize {
        self.findings.count(|it| *it == Some(finding))
    }

    /// What a quorum of the replicas that cleared it agree that the counters hold.
    fn cleared(&self) -> Option<&Vec<Entry>> {
        let totals = self.clearances.by(|it| Some(&it.counters));
        let totals = *totals.agreed_by(OVERLAP)?;
        self.clearances.quorum(|it| (it.counters == *totals).then_some(&it.viewpoint))?;
        Some(totals)
    }

    fn counters(&self) -> impl Iterator<Item = (Key, Entry)> {
        let totals = self.cleared().expect("a share that has been cleared stays so");
        self.check.counters.iter().cloned().zip(totals.iter().cloned())
    }

    /// Whether clearances that make no quorum differ in their totals, or are out of step.
    fn is_split(&self) -> bool {
        let totals = self.clearances.by(|it| Some(&it.counters));
        totals.len() >= OVERLAP || !totals.is_empty() && totals.agreed_by(totals.len()).is_none()
    }

    fn is_at_a_pause(&self) -> bool {
        !self.check.counters.is_empty()
    }

    /// A time after every write to the keys that was saved before the check began. Such a write has
    /// an honest voter among any four, and the liar's word alone cannot push the time out.
    fn newest(&self) -> Option<Timestamp> {
        let beyond_four = self.newest.len().checked_sub(OVERLAP).filter(|more| *more >= FAULTS)?;
        self.newest.reached_by(beyond_four + 1)
    }

    /// Its pause can be `kept_for` so long, if that is a long one.
    fn advance(
        &mut self,
        tag: Tag,
        round: u8,
        kept_for: Option<Duration>,
        context: &mut Context,
    ) -> Option<Result<(), Doubt>> {
        let (now, hedge) = (context.now, context.health.hedge_after(self.shard));
        let patience = context.health.retry_after(self.shard, 0);
        if self.began == Timestamp::NEVER {
            if now.since(self.cleared_since) > Check::SEALED_SPAN / 3 {
                *self = Share::new(self.shard, self.check.clone(), self.order);
            }
            if !context.health.reachable(self.shard, now) {
                return Some(Err(Doubt::TooFew));
            }
            (self.began, self.asks_again_at, self.gives_up_at) = (now, now + hedge, now + patience);
        }
        if self.check.is_sealed && now > self.began.min(self.cleared_since) + Check::SEALED_SPAN {
            return Some(Err(Doubt::TooFew));
        }
        if let Some(result) = self.conclude(round, context) {
            return Some(result);
        }
        let is_overdue = now >= self.asks_again_at;
        let may_yet_clear = self.count(Finding::Clear) + self.count(Finding::Pending) >= OVERLAP;
        match kept_for.filter(|_| self.is_at_a_pause() && may_yet_clear) {
            Some(kept_for) => {
                self.wait_until((now + patience).min(self.began + kept_for + patience))
            }
            None if self.count(Finding::Pending) >= VOUCH => {
                self.wait_until((now + patience).min(self.began + PARKED_FOR));
            }
            None => {}
        }
        let interval = match self.is_at_a_pause() && !self.is_split() {
            // Replicas answer unasked when the pause ends.
            true => patience / 2,
            false => hedge.max(now.since(self.began) / 4),
        };
        if is_overdue || now + interval < self.asks_again_at {
            self.asks_again_at = now + interval;
        }
        let has_dissent = self.findings.len() > self.count(Finding::Clear) || self.is_split();
        // By the end of a pause it would be too late to ask the others.
        let wanted =
            if is_overdue || has_dissent || self.is_at_a_pause() { REPLICAS } else { OVERLAP };
        for (place, seat) in self.order.into_iter().enumerate() {
            let may_have_changed = matches!(self.findings.get(seat), Some(Some(it)) if *it != Finding::Clear || self.is_split());
            if (self.asked..wanted).contains(&place) || is_overdue && may_have_changed {
                let check = self.check.clone();
                context.send(self.shard.replica(seat), Request::Check { tag, round, check });
            }
        }
        self.asked = self.asked.max(wanted);
        None
    }

    fn wait_until(&mut self, time: Timestamp) {
        self.gives_up_at = self.gives_up_at.max(time);
    }

    fn conclude(&self, round: u8, context: &mut Context) -> Option<Result<(), Doubt>> {
        if self.cleared().is_some() {
            // Only if the rest had to be asked is there anything to learn about the others.
            let was_needed = self.asked > OVERLAP && !self.is_at_a_pause();
            for seat in self.order.into_iter().filter(|_| was_needed).take(OVERLAP) {
                let has_cleared = self.findings.get(seat) == Some(&Some(Finding::Clear));
                context.health.answered(self.shard.replica(seat), has_cleared);
            }
            return Some(Ok(()));
        }
        let is_late = context.now >= self.gives_up_at;
        if self.count(Finding::Stale) >= VOUCH
            && (self.newest().is_some()
                || is_late
                || !context.health.has_five(self.shard, context.now))
        {
            return Some(Err(Doubt::Stale { newest: None }));
        }
        // One that an add has not reached counts differently, and can catch up only before the last
        // round. The next pause may do, and a vote would not.
        let answers = self.count(Finding::Clear) + self.count(Finding::Stale);
        let is_hopeless = answers == REPLICAS && round == 0 || answers >= OVERLAP && is_late;
        if self.is_at_a_pause() && is_hopeless {
            return Some(Err(Doubt::Stale { newest: None }));
        }
        if is_late {
            for seat in Seat::all().filter(|seat| self.findings.get(*seat).is_none()) {
                context.health.missed(self.shard.replica(seat), context.now);
            }
        }
        (is_late || self.findings.count(Option::is_none) >= BLOCKING).then_some(Err(Doubt::TooFew))
    }
}
