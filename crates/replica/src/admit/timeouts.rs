//! For how long a replica waits for anything. Each time is in graces, so that a charter for a slower network stretches
//! it, or in round trips to our peers, so that distance and load do.

use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{Priority, Stamp, Timestamp, Timing};

use super::limits::{
    BACKLOG_GRACES, FINISHER_GRACES, FINISHING_ROUND_TRIPS, IDLE_GRACES, KEY_ROUND_TRIPS,
    KEY_WAIT_GRACES, OVERDUE_GRACES, READERS_WAIT_GRACES, SLOT_ROUND_TRIPS, UNDER_WAY_ROUND_TRIPS,
    URGENT_GRACES, URGENT_ROUND_TRIPS, WAIT_ROUND_TRIPS, WRITE_GRACES,
};
use crate::safety::lease::LEASE;

pub(crate) struct Timeouts {
    pub(super) grace: Duration,
    /// To 3 peers and their disks, smoothed.
    round_trip: Duration,
    /// For how long the round trip that is under way has lasted.
    unanswered: Duration,
}

impl Timeouts {
    pub(super) fn new(grace: Duration) -> Timeouts {
        Timeouts { grace, round_trip: Duration::ZERO, unanswered: Duration::ZERO }
    }

    /// A round trip is measured only once it has ended, which in a stall is too late to stretch any timer.
    pub fn note_unanswered(&mut self, age: Duration) {
        self.unanswered = age.min(LEASE);
    }

    /// An answer that outlasted the lease measures a pause, and would stretch timers by as much.
    pub fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = (self.round_trip + took.min(LEASE)) / 2;
    }

    /// A `wait` for other replicas, stretched if they are slow. To give up before they could have answered would only add load.
    pub fn paced(&self, wait: Duration) -> Duration {
        wait.max(self.round_trip * WAIT_ROUND_TRIPS).max(2 * self.unanswered)
    }

    /// When a part stops waiting for a permit, by the shard's clock.
    pub(super) fn backlog_ends(&self, since: Timestamp) -> Timestamp {
        since + self.grace * BACKLOG_GRACES
    }

    // Waiting for a key.

    /// When a part stops waiting, by the shard's clock.
    pub fn waits_until(&self, ts: Timestamp) -> Timestamp {
        ts + self.longest_wait()
    }

    /// It leaves the time for an abort and a second attempt.
    fn longest_wait(&self) -> Duration {
        let to_spare = (self.grace * WRITE_GRACES).saturating_sub(self.paced(Duration::ZERO));
        let least = self.grace * KEY_WAIT_GRACES;
        to_spare.min(self.round_trip * KEY_ROUND_TRIPS).clamp(least, 2 * least)
    }

    /// When a `write` that is waiting begins to shut out the parts that are stamped before it. Those that
    /// had read its keys before it came are still on their way for a round trip. To refuse them would split
    /// the votes of some, and those would take longer to get out of its way than all of them do.
    pub fn shuts_at(&self, write: Stamp) -> Timestamp {
        write.ts + self.round_trip.min(self.stall()).mul_f64(UNDER_WAY_ROUND_TRIPS)
    }

    /// How long a key is kept for the reader whose turn it is.
    pub fn turn(&self) -> Duration {
        4 * self.urgent()
    }

    /// For how long turns may go unused, before all in a line are answered.
    pub fn unused_turns(&self) -> Duration {
        self.grace.max(3 * self.turn())
    }

    /// For how long a record's updates may go before a reader.
    pub fn readers_wait(&self) -> Duration {
        self.grace * READERS_WAIT_GRACES
    }

    /// The part of the [slot](Priority::slot) of `time` in which priority binds here: what a reader needs, and no more.
    pub fn slot(&self, timing: &Timing, time: Timestamp) -> Range<Timestamp> {
        let Range { start, end } = Priority::slot(timing, time);
        start
            ..(start + self.round_trip * SLOT_ROUND_TRIPS)
                .clamp(Priority::may_end_at(timing, start), end)
    }

    /// When the update of a call that began at `since` is **overdue**, and goes before readers with priority.
    pub fn overdue_at(&self, since: Timestamp) -> Timestamp {
        since + self.grace * OVERDUE_GRACES
    }

    // Finishing. A shard's replicas take turns, so that the first spares the rest.

    /// For how long a held part is left to its author, if it is in someone's way.
    pub fn urgent(&self) -> Duration {
        (self.round_trip * URGENT_ROUND_TRIPS).max(self.grace.mul_f64(URGENT_GRACES))
    }

    /// How much longer the replica that has this `turn` leaves it.
    pub fn stagger(&self, turn: u32) -> Duration {
        self.urgent() * turn / 4
    }

    /// Both together, if it is in no one's way.
    pub fn idle(&self, turn: u32) -> Duration {
        let idle = self.grace.mul_f64(IDLE_GRACES);
        self.paced(idle) + self.urgent().max(idle / 10) * turn
    }

    /// No wait that is shorter than this counts as a stall.
    pub fn stall(&self) -> Duration {
        self.grace / 2
    }

    /// When a transaction that is still undecided will have stalled, by our own clock.
    pub fn stalls_at(&self, stamp: Stamp, now: Timestamp, clock: Timestamp) -> Timestamp {
        now + (stamp.ts + self.stall()).since(clock)
    }

    /// For how long a transaction can stay undecided, while every shard has five working replicas.
    pub(super) fn longest_stall(&self) -> Duration {
        self.longest_wait() + self.round_trip * FINISHING_ROUND_TRIPS
    }

    pub fn finisher_life(&self) -> Duration {
        (self.grace * FINISHER_GRACES).max(self.longest_stall())
    }
}
