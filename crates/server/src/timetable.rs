//! When a lane reads: once for each tick, and just in time for it.
//!
//! It does not wait on its sockets, since it would be woken for each packet. And to read earlier would gain nothing: it
//! costs a wake-up, and a call of the kernel for each connection, and the messages would only wait in the mailbox.

use std::time::{Duration, Instant};

/// The least time from one read to the next.
pub(crate) const READ_EVERY: Duration = Duration::from_millis(1);

/// About how late a thread wakes. A read that is due this soon is not worth another rest.
const WAKING: Duration = Duration::from_micros(300);

/// When the voter means to empty the mailbox next, and how far apart its ticks are.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Collection {
    pub at: Instant,
    pub beat: Duration,
}

pub(crate) struct Timetable {
    /// When the last read began, and for which collection.
    last: (Instant, Option<Collection>),
    /// How long a read usually takes, with its screening.
    takes: Duration,
}

impl Timetable {
    pub fn new(now: Instant) -> Timetable {
        Timetable { last: (now, None), takes: Duration::ZERO }
    }

    /// If the voter has yet to make the collection that we last read for, we go on at its beat.
    pub fn due(&self, next: Option<Collection>) -> Instant {
        let (began, served) = self.last;
        let due = next.map_or(began, |Collection { at, beat }| match next == served {
            true => began + beat,
            false => at - beat.min(self.takes * 3 / 2 + WAKING),
        });
        due.max(began + READ_EVERY)
    }

    pub fn is_due(&self, next: Option<Collection>, now: Instant) -> bool {
        self.due(next) <= now + WAKING
    }

    pub fn note_read(&mut self, next: Option<Collection>, began: Instant, ended: Instant) {
        (self.last, self.takes) = ((began, next), (3 * self.takes + (ended - began)) / 4);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Duration = Duration::from_millis(8);
    const TAKES: Duration = Duration::from_millis(2);

    #[test]
    fn a_lane_reads_once_for_each_tick_and_ends_shortly_before_it() {
        let start = Instant::now();
        let mut timetable = Timetable::new(start);
        for tick in 1..50 {
            let at = start + tick * BEAT;
            let next = Some(Collection { at, beat: BEAT });
            let began = timetable.due(next);
            timetable.note_read(next, began, began + TAKES);
            assert!(!timetable.is_due(next, at));
            assert!(tick < 10 || (at - TAKES..at).contains(&(began + TAKES)));
        }
    }

    #[test]
    fn it_reads_on_while_the_voter_is_late() {
        let start = Instant::now();
        let next = Some(Collection { at: start, beat: BEAT });
        let mut timetable = Timetable::new(start);
        timetable.note_read(next, start + 5 * BEAT, start + 5 * BEAT + TAKES);
        assert_eq!(timetable.due(next), start + 6 * BEAT);
    }
}
