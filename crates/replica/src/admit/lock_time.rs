//! For how long each member's locks may keep others waiting.
//!
//! Only a transaction whose part was withheld is charged. Its author's allowance fills again with time, and a
//! little with each commit, since a busy member has more slow transactions through no fault of its own.

use std::time::Duration;

use ledgerline_protocol::{MemberId, Timestamp};

use super::by_member::ByMember;
use super::limits::{LOCK_TIME, LOCK_TIME_PER_COMMIT, LOCK_TIME_REFILL};

#[derive(Clone, Copy, Default)]
struct Spent {
    time: Duration,
    as_of: Timestamp,
    /// Stalls that overlap are charged once, so that one crash costs a member little.
    charged_through: Timestamp,
}

impl Spent {
    fn at(&self, now: Timestamp) -> Duration {
        self.time.saturating_sub(now.since(self.as_of) / LOCK_TIME_REFILL)
    }
}

#[derive(Default)]
pub(super) struct LockTime(ByMember<Spent>);

impl LockTime {
    pub fn is_overdrawn(&self, member: MemberId, now: Timestamp) -> bool {
        let spent = self.0.get(member);
        spent.at(now) > LOCK_TIME
    }

    /// Charges for the time `since` then. No one owes more than `overdraft` beyond its allowance,
    /// because an outage looks just like a stall.
    pub fn charge(
        &mut self,
        member: MemberId,
        since: Timestamp,
        overdraft: Duration,
        now: Timestamp,
    ) {
        let spent = self.0.get_mut(member);
        let time = spent.at(now) + now.since(since.max(spent.charged_through));
        *spent = Spent { time: time.min(LOCK_TIME + overdraft), as_of: now, charged_through: now };
    }

    pub fn reward(&mut self, member: MemberId) {
        let spent = self.0.get_mut(member);
        spent.time = spent.time.saturating_sub(LOCK_TIME_PER_COMMIT);
    }
}
