//! Whether an attempt that was not saved is followed by another, how soon, and what the call ends in if not.

use std::time::Duration;

use ledgerline_commit::{Breadth, Session};
use ledgerline_protocol::{Priority, Reason, Refusal, Timestamp, Timing};

use super::deadlines::Deadlines;
use super::setback::{Setback, Source};
use crate::error::{Error, Outage};

/// The pause before a retry is random, up to a bound that doubles from the first to the last.
const BACK_OFF_FIRST: Duration = Duration::from_millis(2);
const BACK_OFF_LAST: Duration = Duration::from_millis(500);

/// An outage does not end as soon as a conflict does.
const OUTAGE_PAUSE: Duration = Duration::from_millis(50);

/// A call that has spent more than this share of its time without a quorum had too little left to blame its rivals.
const OUTAGES_SHARE: f64 = 0.75;

/// A call asks for priority once it has lost so many races, or one that took it [too long](Priority::due_after).
const LOSSES_BEFORE_PRIORITY: u32 = 2;

/// What a call does after a setback.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Next {
    Fail(Error),
    /// It runs again at once, to be one of at most `room` calls in a batch.
    Regroup {
        room: usize,
    },
    /// It waits for its turn among this client's calls.
    Queue,
    /// It has lost to another client. If that keeps happening one of its keys may be stuck, so it
    /// `yields` its turn at the others, and pauses.
    Contest {
        yields: bool,
    },
    WaitOut(Outage),
}

/// How an attempt is stamped.
#[derive(Clone, Copy, Debug)]
pub enum Aim {
    /// Further ahead for each earlier attempt that was overtaken.
    Ahead { overtaken: u32 },
    /// Before the writes that its reads did not meet.
    Back { read_at: Timestamp },
}

impl Aim {
    pub fn timestamp(self, session: &Session, now: Timestamp) -> Timestamp {
        match self {
            Aim::Ahead { overtaken } => session.aim(now, overtaken),
            Aim::Back { read_at } => session.aim_back(now, read_at),
        }
    }
}

/// What has kept a call from being saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Blamed {
    Rivals,
    Outage(Outage),
}

fn is_want_of_quorum(outage: Outage) -> bool {
    matches!(outage, Outage::NoQuorum(_) | Outage::Refused(Refusal::NotReady))
}

/// What one call's attempts have shown.
#[derive(Clone, Debug)]
pub struct Retry {
    pub deadlines: Deadlines,
    pub called_at: Timestamp,
    pub attempts: u32,
    /// When the latest attempt began.
    pub began: Timestamp,
    ended: Timestamp,
    /// It is wide once what it read has been found wanting.
    pub breadth: Breadth,
    /// Since its last conflict. It then recalls nothing, since a stale record may be what leads it
    /// to a shard that is down, and only a vote would show that.
    pub met_outage: bool,
    /// Conflicts that an earlier arrival might have avoided.
    pub overtaken: u32,
    /// Aborts for a debit that the replicas could not see to be within its credit limit.
    pub uncovered: u32,
    /// Whether the latest abort was put down to a stale read.
    was_stale: bool,
    /// The races that it has lost to other clients.
    losses: u32,
    /// The latest attempts in a row that made way for another call's priority, which is no such loss.
    yielded: u32,
    blamed: Blamed,
    /// The latest want of a quorum, and how long the call has waited for quorums in all.
    waited_out: Option<(Outage, Duration)>,
    /// Full replicas abstain, so the last attempt may run out of time, or be withdrawn, before they say why.
    met_no_room: bool,
}

impl Retry {
    pub fn new(now: Timestamp, timeout: Duration) -> Retry {
        Retry {
            deadlines: Deadlines::new(now, timeout),
            called_at: now,
            attempts: 0,
            began: now,
            ended: now,
            breadth: Breadth::Narrow,
            met_outage: false,
            overtaken: 0,
            uncovered: 0,
            was_stale: false,
            losses: 0,
            yielded: 0,
            blamed: Blamed::Outage(Outage::Late),
            waited_out: None,
            met_no_room: false,
        }
    }

    pub fn begin(&mut self, now: Timestamp) {
        if let Blamed::Outage(outage) = self.blamed
            && is_want_of_quorum(outage)
        {
            let before = self.waited_out.map_or(Duration::ZERO, |(_, waited)| waited);
            self.waited_out = Some((outage, before + now.since(self.began)));
        }
        (self.attempts, self.began) = (self.attempts + 1, now);
    }

    /// It is stamped early if it only reads a record that others change. An early timestamp is more easily
    /// overtaken and has less of the grace left, so it is not tried again at once if it has failed.
    pub fn aim(&self, reads_what_others_change: impl FnOnce() -> bool) -> Aim {
        let may_be_early = (self.overtaken == 0 || self.was_stale) && !self.met_outage;
        match may_be_early && reads_what_others_change() {
            true => Aim::Back { read_at: self.began },
            false => Aim::Ahead { overtaken: self.overtaken },
        }
    }

    /// Takes in how the latest attempt ended, and whether replicas said that it `waited_for_key`.
    pub fn after(&mut self, setback: &Setback, waited_for_key: bool, now: Timestamp) -> Next {
        let Setback { ref error, reason, is_contested, source } = *setback;
        let was_aborted = source == Source::Votes || setback.is_shared();
        if waited_for_key {
            self.blamed = Blamed::Rivals;
        }
        match error {
            Error::Unavailable(outage) if source == Source::Silence => {
                self.blamed = Blamed::Outage(*outage);
            }
            // It has spent most of its time in line, and not on rivals.
            Error::Unavailable(Outage::Overloaded)
                if !waited_for_key && now.since(self.began) > self.began.since(self.called_at) =>
            {
                self.blamed = Blamed::Outage(Outage::Overloaded);
            }
            Error::Unavailable(outage) => self.blame(*outage),
            // No replica saw a conflict. Where only four work, one that is late aborts a part.
            Error::Conflict if was_aborted && reason.is_none() && !is_contested => {
                self.blame(Outage::TimedOut)
            }
            _ => self.blamed = Blamed::Rivals,
        }
        self.ended = now;
        self.met_no_room |= *error == Outage::NoRoom.into();
        self.uncovered += u32::from(reason == Some(Reason::Uncovered));
        if source != Source::Sibling {
            self.was_stale = source == Source::Votes && reason == Some(Reason::StaleRead);
        }
        let has_yielded = reason == Some(Reason::Priority);
        self.yielded = if has_yielded { self.yielded + 1 } else { 0 };
        let was_overtaken = reason == Some(Reason::Overtaken);
        match (error, source) {
            (_, Source::Batch { .. }) if now >= self.deadlines.sending => Next::Fail(self.cause()),
            (_, Source::Batch { room }) => {
                self.lose_race(was_overtaken, now);
                Next::Regroup { room }
            }
            (Error::Conflict, Source::Sibling) => Next::Queue,
            (Error::Conflict, _) => {
                let yields = was_overtaken && self.overtaken > 0;
                self.losses += u32::from(!has_yielded && reason != Some(Reason::Uncovered));
                self.lose_race(was_aborted && !self.was_stale && !has_yielded, now);
                Next::Contest { yields }
            }
            (Error::Unavailable(Outage::Overloaded | Outage::Late), _) => Next::Fail(self.cause()),
            (
                Error::Unavailable(
                    Outage::Stopped | Outage::Rejected(_) | Outage::TooOld(_) | Outage::FirstLevel,
                ),
                _,
            ) => Next::Fail(error.clone()),
            (Error::Unavailable(outage), _) => {
                if is_want_of_quorum(*outage) {
                    self.deadlines.begin_outage();
                }
                self.met_outage = true;
                Next::WaitOut(*outage)
            }
            _ => Next::Fail(error.clone()),
        }
    }

    /// Every call that keeps losing ends with an attempt that runs out of time, in line or on its way. That
    /// says nothing new, so the blame stays with what made another attempt necessary.
    fn blame(&mut self, outage: Outage) {
        use Outage::{Late, Overloaded, TimedOut};
        let is_cut_short =
            matches!((self.blamed, outage), (_, Late) | (Blamed::Rivals, Overloaded | TimedOut));
        if !is_cut_short {
            self.blamed = Blamed::Outage(outage);
        }
    }

    fn lose_race(&mut self, was_overtaken: bool, now: Timestamp) {
        (self.breadth, self.met_outage) = (Breadth::Wide, false);
        self.overtaken += u32::from(was_overtaken);
        self.deadlines.end_outage(now);
    }

    /// How long to pause before the next attempt, given a `lot` that is drawn between 0 and 1.
    pub fn pause(&self, lot: f64) -> Duration {
        let most = (BACK_OFF_FIRST * (1 << (self.attempts - 1).min(16))).min(BACK_OFF_LAST);
        most.mul_f64(lot) + if self.met_outage { OUTAGE_PAUSE } else { Duration::ZERO }
    }

    /// Whether it is to ask for priority at what its latest attempt used.
    pub fn needs_priority(&self, timing: &Timing) -> bool {
        let is_late = self.ended.since(self.called_at) > Priority::due_after(timing);
        self.losses >= if is_late { 1 } else { LOSSES_BEFORE_PRIORITY }
    }

    /// Fits a `pause` to the slots, given the replicas' `clock`. A write that has made way is back when the slot ends,
    /// and after a second refusal no sooner, since each costs the shard a vote. A call that needs a `slot_by` some time misses
    /// none by pausing, nor by an attempt that may run into one.
    pub fn fit_to_slot(
        &self,
        pause: Duration,
        slot_by: Option<Timestamp>,
        (timing, clock): (&Timing, Timestamp),
    ) -> Duration {
        let slot = Priority::slot(timing, clock);
        let (begins_in, ran_for) = (slot.start.since(clock), self.ended.since(self.began));
        match (self.yielded, slot.contains(&clock)) {
            (1, true) => pause.min(slot.end.since(clock)),
            (2.., true) => Priority::may_end_at(timing, clock).since(clock),
            (1.., false) => Duration::ZERO,
            _ if slot_by.is_none() || self.met_outage => pause,
            (0, true) => pause.min(BACK_OFF_FIRST),
            _ if pause + 2 * ran_for > begins_in && Some(self.ended + begins_in) < slot_by => {
                begins_in
            }
            _ => pause,
        }
    }

    /// What the call ends in if it has no time for another attempt.
    pub fn cause(&self) -> Error {
        let most = self.ended.since(self.called_at).mul_f64(OUTAGES_SHARE);
        let outage = self.waited_out.filter(|(_, waited)| *waited > most);
        match self.blamed {
            _ if self.met_no_room => Outage::NoRoom.into(),
            Blamed::Rivals => outage.map_or(Error::Conflict, |(outage, _)| outage.into()),
            Blamed::Outage(outage) => outage.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::ShardId;
    use ledgerline_samples::payment;

    use super::*;

    fn aborted(reason: Option<Reason>) -> Setback {
        Setback::aborted(&payment(), reason, None)
    }

    fn outage(outage: Outage) -> Setback {
        Error::from(outage).into()
    }

    /// A call of 5 s, after attempts that each took so many milliseconds.
    fn after(attempts: &[(u64, Setback)], waited_for_key: bool) -> Retry {
        let mut now = Timestamp::default();
        let mut retry = Retry::new(now, Duration::from_secs(5));
        for (took, setback) in attempts {
            retry.begin(now);
            now = now + Duration::from_millis(*took);
            retry.after(setback, waited_for_key, now);
        }
        retry
    }

    #[test]
    fn a_call_that_has_spent_its_time_waiting_for_keys_does_not_blame_the_replicas() {
        let attempts = [(3_000, outage(Outage::TimedOut))];
        assert_eq!(after(&attempts, false).cause(), Outage::TimedOut.into());
        assert_eq!(after(&attempts, true).cause(), Error::Conflict);
    }

    #[test]
    fn a_call_that_has_lost_a_race_and_then_runs_out_of_time_blames_its_rivals() {
        let ends = [Outage::Overloaded, Outage::TimedOut, Outage::Late];
        for last in ends.map(outage).into_iter().chain([aborted(None)]) {
            for lost in [aborted(Some(Reason::Uncovered)), Setback::sibling()] {
                let attempts = [(1_400, lost.clone()), (1_400, lost), (200, last.clone())];
                assert_eq!(after(&attempts, false).cause(), Error::Conflict);
            }
            assert_eq!(after(&[(3_000, last)], true).cause(), Error::Conflict);
        }
        for end in ends {
            assert_eq!(after(&[(3_000, outage(end))], false).cause(), end.into());
        }
    }

    #[test]
    fn one_that_has_been_in_line_for_most_of_its_time_blames_the_overload() {
        let ending_in =
            |last| after(&[(20, aborted(Some(Reason::StaleRead))), (2_980, last)], false).cause();
        assert_eq!(ending_in(outage(Outage::Overloaded)), Outage::Overloaded.into());
        for last in [outage(Outage::TimedOut), outage(Outage::Late), aborted(None)] {
            assert_eq!(ending_in(last), Error::Conflict);
        }
    }

    #[test]
    fn one_that_has_spent_most_of_its_time_in_an_outage_blames_that() {
        let down = outage(Outage::NoQuorum(ShardId(0)));
        let attempts = [(3_950, down.clone()), (50, aborted(Some(Reason::StaleRead)))];
        assert_eq!(after(&attempts, false).cause(), down.error, "the last race is blamed");
    }

    #[test]
    fn rivals_are_not_blamed_for_a_lost_quorum_or_for_a_commit_that_is_never_answered() {
        let (lost, down) = (aborted(Some(Reason::StaleRead)), outage(Outage::NoQuorum(ShardId(0))));
        for failure in [down.clone(), Setback::unanswered()] {
            let attempts = [(2_000, lost.clone()), (1_000, failure.clone())];
            assert_eq!(after(&attempts, false).cause(), failure.error);
        }
        assert_eq!(after(&[(2_000, down), (1_000, lost)], false).cause(), Error::Conflict);
    }

    /// Replicas that have abstained vote no as overtaken once the part is withdrawn.
    #[test]
    fn nor_are_they_blamed_for_a_full_shard_however_the_last_attempt_ends() {
        let full = (700, aborted(Some(Reason::NoRoom)));
        for last in [aborted(Some(Reason::Overtaken)), aborted(None), Setback::unanswered()] {
            for waited_for_key in [false, true] {
                let attempts = [full.clone(), full.clone(), (400, last.clone())];
                assert_eq!(after(&attempts, waited_for_key).cause(), Outage::NoRoom.into());
            }
        }
    }

    #[test]
    fn an_abort_for_which_no_two_replicas_gave_a_reason_is_not_called_a_conflict() {
        assert_eq!(after(&[(3_000, aborted(None))], false).cause(), Outage::TimedOut.into());
    }

    #[test]
    fn a_call_needs_priority_after_two_losses_or_a_slow_one_and_not_for_making_way() {
        let [lost, yielded] = [Reason::StaleRead, Reason::Priority].map(|it| aborted(Some(it)));
        let needs = |attempts: &[_]| after(attempts, false).needs_priority(&Timing::default());
        assert!(!needs(&[(50, lost.clone())]));
        assert!(needs(&[(50, lost.clone()), (50, lost.clone())]) && needs(&[(500, lost)]));
        assert!(!needs(&[(300, yielded.clone()), (300, yielded)]));
    }

    #[test]
    fn pauses_are_fitted_to_the_slots() {
        let fitted = |reason, needs_slot: bool, clock_ms: u64| {
            let slot_by = needs_slot.then_some(Timestamp::NEVER);
            let (retry, clock) =
                (after(&[(50, aborted(Some(reason)))], false), Timestamp(clock_ms * 1_000));
            retry
                .fit_to_slot(Duration::from_millis(200), slot_by, (&Timing::default(), clock))
                .as_millis()
        };
        assert_eq!([100, 300, 500].map(|it| fitted(Reason::Priority, false, it)), [200, 100, 0]);
        assert_eq!(
            [100, 500, 750, 900].map(|it| fitted(Reason::StaleRead, true, it)),
            [2, 200, 250, 100]
        );
        assert_eq!([100, 900].map(|it| fitted(Reason::StaleRead, false, it)), [200; 2]);
    }

    /// Bug 591.
    #[test]
    fn a_write_that_has_made_way_twice_waits_until_the_slot_may_end() {
        let retry = after(&vec![(10, aborted(Some(Reason::Priority))); 2], false);
        let fitted = |clock_ms: u64| {
            let clock = (&Timing::default(), Timestamp(clock_ms * 1_000));
            retry.fit_to_slot(BACK_OFF_FIRST, None, clock).as_millis()
        };
        assert_eq!([30, 250, 500].map(fitted), [170, 150, 0]);
    }

    /// Bug 681.
    #[test]
    fn a_reader_waits_for_a_slot_for_as_long_as_it_may_read() {
        let retry = after(&[(2_900, aborted(Some(Reason::StaleRead)))], false);
        let (timing, pause) = (Timing::default(), Duration::from_millis(400));
        let fitted = |by| retry.fit_to_slot(pause, Some(by), (&timing, Timestamp(800_000)));
        assert_eq!(fitted(retry.deadlines.outcome), Duration::from_millis(200));
        assert_eq!(fitted(retry.deadlines.sending), pause);
    }

    #[test]
    fn a_call_that_has_come_through_a_brief_outage_keeps_the_usual_time_for_its_outcome() {
        for why in [Outage::NoQuorum(ShardId(0)), Outage::Refused(Refusal::NotReady)] {
            let attempts = [(10, outage(why)), (10, aborted(Some(Reason::StaleRead)))];
            let sends_until = |made| after(&attempts[..made], false).deadlines.sending.0;
            assert_eq!([0, 1, 2].map(sends_until), [3_000_000, 4_000_000, 3_000_000]);
        }
    }
}
