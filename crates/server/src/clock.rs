//! The wall clock, made never to go backwards, and not to leap ahead on its own word.
//!
//! A shard closes every epoch that its clocks have passed, and cannot open one again. If the replicas
//! followed a shared source of time that was an hour ahead for a moment, nothing could be written for
//! an hour. So after a leap the replica counts on from where it was, until the leap is borne out.

use std::time::{Duration, SystemTime};

use ledgerline_protocol::Timestamp;
use rustix::time::{ClockId, clock_gettime};

/// After a step back of up to this much, time stands still until the wall clock has caught up.
/// Standing still for longer would stop the replica's timers, so it is restarted instead.
/// A step ahead of up to this much is followed at once.
const TOLERATED_STEP: Duration = Duration::from_secs(1);

/// A leap that no peer bears out is followed once it has lasted as long as it is large, and this long.
const LEAST_DOUBT: Duration = Duration::from_secs(5 * 60);

#[derive(Clone, Copy, Default)]
pub(crate) struct Clock {
    latest: Timestamp,
    behind: Duration,
    /// When the machine started, by the wall clock as it was last believed.
    booted: Timestamp,
    /// The latest that has been believed. To come back to it is no leap, but the end of a step back.
    latest_booted: Option<Timestamp>,
    leap: Option<Leap>,
}

/// A step ahead that has not been followed.
#[derive(Clone, Copy)]
struct Leap {
    by: Duration,
    /// The machine's uptime when it was first seen.
    since: Duration,
}

/// It counts the time for which the machine was suspended, which would otherwise look like a leap.
fn uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("an uptime is not negative")
}

impl Clock {
    pub fn now(&mut self) -> Timestamp {
        // In this order, a delay between the two cannot look like a leap.
        self.observe(SystemTime::now().into(), uptime())
    }

    fn observe(&mut self, wall: Timestamp, uptime: Duration) -> Timestamp {
        let booted = wall - uptime;
        let by = self.latest_booted.map_or(Duration::ZERO, |believed| booted.since(believed));
        let is_same = |leap: &Leap| leap.by.abs_diff(by) <= TOLERATED_STEP;
        let since = self.leap.filter(is_same).map_or(uptime, |leap| leap.since);
        let is_doubted = by > TOLERATED_STEP && uptime - since < by.max(LEAST_DOUBT);
        if is_doubted && since == uptime {
            tracing::warn!(?by, "the clock has leapt ahead. If it is right, restart the replica");
        }
        self.leap = is_doubted.then_some(Leap { by, since });
        if !is_doubted {
            (self.booted, self.latest_booted) = (booted, self.latest_booted.max(Some(booted)));
        }
        let time = if is_doubted { self.booted + uptime } else { wall };
        self.behind = self.latest.since(time);
        self.latest = self.latest.max(time);
        self.latest
    }

    /// Follows a leap if it only brings us to where our `peers` are, or if all that we have believed is
    /// behind what is `closed` already, so that we were wrong before.
    pub fn weigh_leap(&mut self, peers: Option<Timestamp>, closed: Timestamp) {
        let (Some(leap), Some(latest_booted)) = (self.leap, self.latest_booted) else { return };
        // Not `latest` itself, which is behind what is closed after any step back.
        let believed = self.latest + latest_booted.since(self.booted);
        let wall = believed + leap.by;
        if peers.is_some_and(|peers| wall <= peers + TOLERATED_STEP) || believed < closed {
            self.latest_booted = None;
        }
    }

    /// How far the wall clock was behind when last read, if that is too far to wait out.
    pub fn stepped_back(&self) -> Option<Duration> {
        Some(self.behind).filter(|behind| *behind > TOLERATED_STEP)
    }

    /// For a replica that starts again within its process, and so may go back in time.
    pub fn restarted(self) -> Clock {
        Clock { latest: Timestamp::default(), behind: Duration::ZERO, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_step_back_is_waited_out_and_a_large_one_is_reported() {
        let mut clock = Clock::default();
        let mut observe = |wall_ms: u64| {
            let now = clock.observe(Timestamp(wall_ms * 1_000), Duration::ZERO);
            (now.0 / 1_000, clock.stepped_back())
        };
        assert_eq!(observe(5_000), (5_000, None));
        assert_eq!(observe(4_000), (5_000, None));
        assert_eq!(observe(5_001), (5_001, None));
        assert_eq!(observe(4_000), (5_001, Some(Duration::from_millis(1_001))));
    }

    fn second(number: u64) -> Timestamp {
        Timestamp(number * 1_000_000)
    }

    /// All in seconds.
    fn read(clock: &mut Clock, wall: u64, uptime: u64) -> u64 {
        clock.observe(second(wall), Duration::from_secs(uptime)).0 / 1_000_000
    }

    /// It was at 10,000 s, and a second later shows an hour more.
    fn leapt() -> Clock {
        let mut clock = Clock::default();
        read(&mut clock, 10_000, 0);
        assert_eq!(read(&mut clock, 13_601, 1), 10_001);
        clock
    }

    #[test]
    fn a_leap_that_is_taken_back_leaves_no_trace() {
        let mut clock = leapt();
        assert_eq!(read(&mut clock, 13_605, 5), 10_005);
        assert_eq!((read(&mut clock, 10_006, 6), clock.stepped_back()), (10_006, None));
    }

    #[test]
    fn a_leap_is_followed_once_it_has_lasted_as_long_as_it_is_large() {
        let mut clock = leapt();
        assert_eq!(read(&mut clock, 17_200, 3_600), 13_600);
        assert_eq!(read(&mut clock, 17_201, 3_601), 17_201);
    }

    #[test]
    fn a_leap_is_followed_at_once_if_it_corrects_the_clock() {
        for (peers, closed, then) in
            [(10_001, 9_998, 10_002), (13_601, 9_998, 13_602), (10_001, 13_000, 13_602)]
        {
            let mut clock = leapt();
            clock.weigh_leap(Some(second(peers)), second(closed));
            assert_eq!(read(&mut clock, 13_602, 2), then);
        }
    }

    #[test]
    fn a_source_that_is_behind_and_then_ahead_is_not_followed() {
        let mut clock = Clock::default();
        read(&mut clock, 10_000, 0);
        read(&mut clock, 9_001, 1);
        let mut clock = clock.restarted();
        assert_eq!(read(&mut clock, 13_602, 2), 9_002);
        clock.weigh_leap(Some(second(9_002)), second(9_998));
        assert_eq!(read(&mut clock, 13_603, 3), 9_003);
    }

    #[test]
    fn neither_a_suspension_nor_the_end_of_a_step_back_is_a_leap() {
        let mut clock = Clock::default();
        read(&mut clock, 10_000, 0);
        assert_eq!(read(&mut clock, 20_000, 10_000), 20_000);
        read(&mut clock, 15_001, 10_001);
        assert_eq!(read(&mut clock.restarted(), 20_002, 10_002), 20_002);
    }
}
