//! Each member's queue delay, which its client's window follows.
//!
//! It is how long the member's oldest request has waited for the scheduler or for a permit, plus the work in a tick.
//! Rests and the disk's latency do not count, since a smaller window would not shorten them.
//! While the scheduler puts jobs off, a member that has lately had none waiting is within its fair share, and its delay is
//! zero. So a flood is reported only to those who make it.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::{Address, Party, Reply, Timestamp};

use super::backlog::Backlogs;
use super::limits::{DELAY_STEP, OVER_SHARE_FOR, TICK_PER_STEP};

/// What one connection was last told.
#[derive(Default)]
struct Told {
    delay: Duration,
    at: Timestamp,
    /// When it last sent anything.
    active_at: Timestamp,
    /// When its member last had a job put off.
    put_off_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct Delays {
    connections: BTreeMap<Address, Told>,
    /// Those whose jobs have been put off since the last round of reports, and for how long.
    put_off: BTreeMap<Party, Duration>,
    /// The lengths of the last three ticks. The shortest counts, since one stall is no queue.
    ticks: [Duration; 3],
    /// The same for the slowest of the driver's own threads, as it says.
    pub intake: Duration,
    /// For how much of the last tick the driver says that it had nothing to do, or waited out the disk's latency.
    pub idle: Duration,
    last_tick: Timestamp,
    reported_at: Timestamp,
}

impl Delays {
    pub fn note_senders(&mut self, senders: impl Iterator<Item = Address>, now: Timestamp) {
        let mut last = None;
        for from in senders.filter(|it| last.replace(*it) != Some(*it)) {
            if let Address::Member { .. } = from {
                self.connections.entry(from).or_default().active_at = now;
            }
        }
    }

    pub fn note_put_off(&mut self, waits: impl Iterator<Item = (Party, Duration)>) {
        for (party, waited) in waits {
            let longest = self.put_off.entry(party).or_default();
            *longest = waited.max(*longest);
        }
    }

    /// A tick lasts from one step to the next. If its step `took` next to none of that, the replica was idle.
    /// A step can run while the disk syncs, so `idle` takes nothing off the step itself.
    pub(super) fn note_tick(&mut self, took: Duration, now: Timestamp) {
        self.ticks.rotate_left(1);
        let lasted = now.since(self.last_tick);
        let worked = lasted - self.idle.min(lasted.saturating_sub(took));
        self.ticks[2] = worked.min(took * TICK_PER_STEP);
        self.last_tick = now;
    }

    /// Tells each active connection whose delay has changed by a step, or is about to be forgotten. A replica that
    /// has no queue thus sends nothing.
    pub(super) fn report(
        &mut self,
        backlogs: &Backlogs,
        (now, clock): (Timestamp, Timestamp),
        mut tell: impl FnMut(Address, Duration),
    ) {
        if now.since(self.reported_at) < DELAY_STEP {
            return;
        }
        let since = std::mem::replace(&mut self.reported_at, now);
        let put_off = std::mem::take(&mut self.put_off);
        let tick = self.ticks.into_iter().min().unwrap_or_default().max(self.intake);
        self.connections.retain(|to, told| {
            let Address::Member { member, .. } = *to else { return false };
            let for_time = put_off.get(&to.party()).map(|waited| tick + *waited);
            let for_permit = backlogs.oldest(member).map(|came| clock.since(came));
            if told.active_at > since || for_time.or(for_permit).is_some() {
                told.put_off_at = for_time.map_or(told.put_off_at, |_| now);
                let is_spared = !put_off.is_empty() && now.since(told.put_off_at) >= OVER_SHARE_FOR;
                let unqueued = if is_spared { Duration::ZERO } else { tick };
                let delay = for_time.unwrap_or(unqueued) + for_permit.unwrap_or_default();
                let delay = if delay < 2 * DELAY_STEP { Duration::ZERO } else { delay };
                if told.is_outdated_by(delay, now) {
                    (told.delay, told.at) = (delay, now);
                    tell(*to, delay);
                }
            }
            now.since(told.active_at.max(told.at)) < Reply::DELAY_HOLDS_FOR
        });
    }
}

impl Told {
    fn is_outdated_by(&self, delay: Duration, now: Timestamp) -> bool {
        delay.abs_diff(self.delay) >= DELAY_STEP
            || !delay.is_zero() && now.since(self.at) >= Reply::DELAY_HOLDS_FOR / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_work_in_a_tick_counts_as_a_queue() {
        let ms = Duration::from_millis;
        let counted = |(step, idle)| {
            let mut delays = Delays { idle: ms(idle), ..Delays::default() };
            delays.note_tick(ms(step), Timestamp::default() + ms(64));
            delays.ticks[2]
        };
        assert_eq!([(5, 0), (5, 57), (60, 57), (1, 0)].map(counted), [64, 7, 60, 16].map(ms));
    }
}
