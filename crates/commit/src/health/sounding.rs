//! Finding out when a shard that has fallen behind is through with all that we have sent it.
//!
//! A replica takes one party's messages in order. So its answer to a probe shows that nothing of ours
//! is waiting there any more, and the time that it took shows how long the next request would wait.

use std::time::Duration;

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};
use ledgerline_protocol::{ReplicaId, Seat, Tag, Tally, Timestamp};

/// A replica that says nothing for so long about a request has most likely yet to get to it.
pub(crate) const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// A shard is not taken to be behind for longer than this at a time. It may only be very far away, or
/// no one may need it any more.
pub(crate) const LONGEST: Duration = Duration::from_secs(8);

/// A shard is sent one probe at a time, until a quorum answers one promptly.
pub(crate) struct Sounding {
    /// How soon each seat must answer.
    prompt: [Duration; REPLICAS],
    ends_at: Timestamp,
    /// The latest probe, and when it was sent. Answers to earlier ones do not count.
    probe: Option<(Tag, Timestamp)>,
    answered: Tally<()>,
    answered_promptly: Tally<()>,
    /// Those that had answered the probe before it.
    answered_before: Tally<()>,
}

impl Sounding {
    /// All but the `silent` have answered the request that it begins with.
    pub fn new(silent: &[ReplicaId], prompt: [Duration; REPLICAS], now: Timestamp) -> Sounding {
        let rest = Seat::all().filter(|seat| silent.iter().all(|it| it.seat != *seat));
        let (answered, (probe, answered_promptly, answered_before)) =
            (rest.map(|it| (it, ())).collect(), Default::default());
        Sounding {
            prompt,
            ends_at: now + LONGEST,
            probe,
            answered,
            answered_promptly,
            answered_before,
        }
    }

    pub fn next_probe_at(&self) -> Timestamp {
        let wait = if self.answered.len() >= OVERLAP { OVERDUE_AFTER / 2 } else { OVERDUE_AFTER };
        self.probe.map_or(Timestamp::default(), |(_, sent_at)| sent_at + wait)
    }

    pub fn probed(&mut self, tag: Tag, now: Timestamp) {
        (self.probe, self.answered_before) = (Some((tag, now)), std::mem::take(&mut self.answered));
        self.answered_promptly = Tally::default();
    }

    pub fn heard(&mut self, seat: Seat, tag: Tag) {
        if self.probe.is_some_and(|(latest, _)| latest == tag) {
            self.answered.insert(seat, ());
        }
    }

    /// Whether the replica in `seat` has yet to answer a probe before it is overdue.
    pub fn awaits(&self, seat: Seat) -> bool {
        self.answered.get(seat).or(self.answered_before.get(seat)).is_none()
    }

    /// Answers count as of the first time that this is asked after they were heard.
    pub fn is_over(&mut self, now: Timestamp) -> bool {
        for seat in Seat::all().filter(|seat| self.answered.get(*seat).is_some()) {
            if self.probe.is_some_and(|(_, at)| now.since(at) <= self.prompt[seat.index()]) {
                self.answered_promptly.insert(seat, ());
            }
        }
        now >= self.ends_at || self.answered_promptly.len() >= OVERLAP
    }
}
