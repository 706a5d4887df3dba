//! Suspending a member that keeps leaving its transactions for the replicas to clear away.
//!
//! A strike rests only on what the author did or failed to do, never on how long others made it take.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_protocol::{MemberId, Stamp, Timestamp};

/// An honest author announces every outcome, even one that replicas reached first. It gets this long.
const ANNOUNCE_WITHIN: Duration = Duration::from_millis(500);

/// A first suspension takes this many strikes, for transactions sent over at least this long. So a
/// crash is forgiven, and so is the time that a client needs to notice that it is cut off.
const STRIKES: usize = 4;
const STRIKES_SPAN: Duration = Duration::from_millis(1_500);
const STRIKES_AGAIN: usize = 2;

/// Transactions that were sent this close together draw one strike between them.
const STRIKES_APART: Duration = Duration::from_millis(50);
const STRIKES_KEPT: usize = 64;
const STRIKE_LIFE: Duration = Duration::from_secs(30);

/// So many announced outcomes make up for one strike.
const ANNOUNCEMENTS_PER_STRIKE: u32 = 8;

/// Each suspension is several times the last, which is forgotten a while after it has ended.
const FIRST_SUSPENSION: Duration = Duration::from_secs(4);
const LONGEST_SUSPENSION: Duration = Duration::from_secs(64);
const SUSPENSION_GROWTH: u32 = 4;
const SUSPENSION_REMEMBERED: Duration = Duration::from_secs(60);

/// A bad network looks like deserting, so a member that sees a refused transaction through to its
/// abort, as an honest client does, has no more than this left to serve.
const SUSPENSION_ON_APPEAL: Duration = Duration::from_secs(8);

/// A member on probation gets one transaction in so long, until it announces an outcome. That costs
/// a restarted client one round trip, so it need not wait for the evidence that a suspension does.
const TRIALS_APART: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Offence {
    /// We learned the outcome, and not from the author, who may yet announce it.
    Deserted,
    /// The author kept its part from so many replicas that no one could finish it.
    Withheld,
}

struct Strike {
    stamp: Stamp,
    offence: Offence,
    prepared_at: Timestamp,
    counts_from: Timestamp,
}

#[derive(Default)]
struct History {
    strikes: VecDeque<Strike>,
    announcements: u32,
    announced_at: Timestamp,
    /// The latest suspension's length, or zero, and its start and end.
    suspension: Duration,
    suspended_at: Timestamp,
    suspended_until: Timestamp,
    /// While it is on probation, when it may send its next transaction.
    next_trial: Option<Timestamp>,
    /// The latest timestamp among the transactions that we have refused it.
    refused_through: Timestamp,
}

impl History {
    fn refuses(&self, now: Timestamp) -> bool {
        now < self.next_trial.unwrap_or(self.suspended_until)
    }

    fn hear_appeal(&mut self, stamp: Stamp, now: Timestamp) {
        if stamp.ts > self.suspended_at {
            self.suspended_until = self.suspended_until.min(now + SUSPENSION_ON_APPEAL);
            self.next_trial = self.next_trial.map(|at| at.min(now + SUSPENSION_ON_APPEAL));
        }
    }

    fn counting(&self, now: Timestamp) -> impl Iterator<Item = Timestamp> + Clone {
        self.strikes.iter().filter(move |it| it.counts_from <= now).map(|it| it.prepared_at)
    }

    fn has_fallen_silent(&self, now: Timestamp) -> bool {
        self.counting(now).filter(|prepared_at| *prepared_at > self.announced_at).count() >= STRIKES
    }

    fn deserves_suspension(&self, now: Timestamp) -> bool {
        let times = self.counting(now);
        let (Some(first), Some(last)) = (times.clone().min(), times.clone().max()) else {
            return false;
        };
        if self.suspension.is_zero() {
            times.count() >= STRIKES && last.since(first) >= STRIKES_SPAN
        } else {
            times.count() >= STRIKES_AGAIN
        }
    }
}

/// Only members with a recent strike or suspension have a record.
#[derive(Default)]
pub(crate) struct Conduct(BTreeMap<MemberId, History>);

impl Conduct {
    pub fn strike(
        &mut self,
        member: MemberId,
        stamp: Stamp,
        offence: Offence,
        prepared_at: Timestamp,
        now: Timestamp,
    ) {
        let record = self.0.entry(member).or_default();
        let is_close = |other: &Strike| {
            prepared_at.since(other.prepared_at).max(other.prepared_at.since(prepared_at))
                < STRIKES_APART
        };
        if prepared_at < record.suspended_until || record.strikes.iter().any(is_close) {
            return;
        }
        if record.strikes.len() == STRIKES_KEPT {
            record.strikes.pop_front();
        }
        let counts_from = if offence == Offence::Deserted { now + ANNOUNCE_WITHIN } else { now };
        record.strikes.push_back(Strike { stamp, offence, prepared_at, counts_from });
    }

    /// A member has told us the outcome of one of its own transactions.
    pub fn announced(&mut self, member: MemberId, stamp: Stamp, now: Timestamp) {
        let Some(record) = self.0.get_mut(&member) else { return };
        record.hear_appeal(stamp, now);
        if stamp.ts > record.suspended_at {
            record.next_trial = None;
        }
        record.strikes.retain(|it| (it.stamp, it.offence) != (stamp, Offence::Deserted));
        record.announced_at = now;
        record.announcements = (record.announcements + 1) % ANNOUNCEMENTS_PER_STRIKE;
        if record.announcements == 0 {
            record.strikes.pop_front();
        }
    }

    /// The same for a transaction that we do not hold, because it is sealed or we refused it. It
    /// may as well be made up, so it earns credit only in place of a strike that it drew.
    pub fn announced_unknown(&mut self, member: MemberId, stamp: Stamp, now: Timestamp) {
        let Some(record) = self.0.get_mut(&member) else { return };
        if record.strikes.iter().any(|it| (it.stamp, it.offence) == (stamp, Offence::Deserted)) {
            self.announced(member, stamp, now);
        } else if stamp.ts <= record.refused_through {
            record.hear_appeal(stamp, now);
        }
    }

    /// Puts a member on probation or suspends it, as its strikes call for. Says if it did the latter.
    pub fn review(&mut self, member: MemberId, now: Timestamp) -> bool {
        let Some(record) = self.0.get_mut(&member) else { return false };
        if record.has_fallen_silent(now) {
            record.next_trial.get_or_insert(now);
        }
        if !record.deserves_suspension(now) {
            return false;
        }
        record.suspension =
            (record.suspension * SUSPENSION_GROWTH).clamp(FIRST_SUSPENSION, LONGEST_SUSPENSION);
        (record.suspended_at, record.suspended_until) = (now, now + record.suspension);
        record.next_trial = Some(record.suspended_until);
        record.strikes.clear();
        true
    }

    /// Whether it may be our own doing that we lack a part. That outlasts the refusing.
    pub fn may_have_refused(&self, member: MemberId, ts: Timestamp, now: Timestamp) -> bool {
        self.0.get(&member).is_some_and(|it| it.refuses(now) || ts <= it.refused_through)
    }

    /// Whether a member may send a transaction now, which if it is on probation is its trial.
    pub fn admit(&mut self, member: MemberId, ts: Timestamp, now: Timestamp) -> bool {
        let Some(record) = self.0.get_mut(&member) else { return true };
        if record.refuses(now) {
            record.refused_through = record.refused_through.max(ts);
            return false;
        }
        if let Some(next_trial) = &mut record.next_trial {
            *next_trial = now + TRIALS_APART;
        }
        true
    }

    pub fn forget_the_past(&mut self, now: Timestamp) {
        self.0.retain(|_, record| {
            record.strikes.retain(|strike| now.since(strike.prepared_at) < STRIKE_LIFE);
            if now.since(record.suspended_until) >= SUSPENSION_REMEMBERED {
                record.suspension = Duration::ZERO;
            }
            !(record.strikes.is_empty() && record.suspension.is_zero())
        });
    }
}
