//! How long each replica takes to answer, by this client's own clock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledgerline_protocol::{ReplicaId, Reply, Request, Subject};

/// Beyond so many requests without an answer from one replica, no more of its are timed.
const MOST_AWAITED: usize = 1_024;

/// The longest that a replica has taken over a read, a check or a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyTime {
    pub replica: ReplicaId,
    pub took: Duration,
    /// If not, it has taken that long so far. No call waits for all six.
    pub has_answered: bool,
}

#[derive(Default)]
pub(super) struct ReplyTimes(BTreeMap<ReplicaId, Times>);

#[derive(Default)]
struct Times {
    awaited: BTreeMap<Subject, Instant>,
    longest: Duration,
    /// Whether it has sent any reply at all, timed or not.
    has_spoken: bool,
}

impl ReplyTimes {
    pub fn sent(&mut self, to: ReplicaId, request: &Request, now: Instant) {
        let subject = match request {
            Request::Read { tag, .. } | Request::Check { tag, .. } => Subject::Tag(*tag),
            Request::Prepare { header, .. } => Subject::Transaction(header.id()),
            _ => return,
        };
        let awaited = &mut self.0.entry(to).or_default().awaited;
        if awaited.len() < MOST_AWAITED {
            awaited.entry(subject).or_insert(now);
        }
    }

    /// Any word on a request counts, since a wait for a key is not the replica's doing.
    pub fn heard(&mut self, from: ReplicaId, reply: &Reply, now: Instant) {
        let times = self.0.entry(from).or_default();
        times.has_spoken = true;
        if let Some(sent) = reply.subject().and_then(|it| times.awaited.remove(&it)) {
            times.longest = times.longest.max(now - sent);
        }
    }

    /// A quorum leaves two that were asked together, and have been silent equally long. If one has never spoken, it is that one.
    pub fn slowest(&self, now: Instant) -> Option<ReplyTime> {
        let of_each = self.0.iter().map(|(&replica, Times { awaited, longest, has_spoken })| {
            let silent = awaited.values().map(|sent| now - *sent).max().unwrap_or_default();
            let (took, has_answered) = (silent.max(*longest), silent <= *longest);
            (ReplyTime { replica, took, has_answered }, !has_spoken)
        });
        let timed = of_each.filter(|(it, _)| !it.took.is_zero());
        timed.max_by_key(|(it, is_mute)| (it.took, *is_mute)).map(|(it, _)| it)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Query, Target};
    use ledgerline_samples::replica;

    use super::*;

    #[test]
    fn the_slowest_is_the_last_to_answer_and_a_replica_can_speak_only_for_itself() {
        let (mut times, began) = (ReplyTimes::default(), Instant::now());
        let at = |ms| began + Duration::from_millis(ms);
        let query = Query { target: Target::Key("a".into()), at: None };
        let read = Request::Read { tag: 7, query, full: true };
        (0..2).for_each(|seat| times.sent(replica(0, seat), &read, began));
        let mut answer = |seat, ms| {
            times.heard(replica(0, seat), &Reply::Parked { tag: 7 }, at(ms));
            let slowest = times.slowest(at(50)).unwrap();
            (slowest.replica, slowest.took.as_millis(), slowest.has_answered)
        };
        assert_eq!([answer(0, 3), answer(0, 4)], [(replica(0, 1), 50, false); 2]);
        assert_eq!(answer(1, 9), (replica(0, 1), 9, true));
    }

    #[test]
    fn of_two_that_are_equally_late_the_one_that_has_never_spoken_is_named() {
        for (mute, spoken) in [(0, 1), (1, 0)] {
            let (mut times, began) = (ReplyTimes::default(), Instant::now());
            times.heard(replica(0, spoken), &Reply::Parked { tag: 6 }, began);
            assert_eq!(times.slowest(began), None);
            let query = Query { target: Target::Key("a".into()), at: None };
            let read = Request::Read { tag: 7, query, full: true };
            (0..2).for_each(|seat| times.sent(replica(0, seat), &read, began));
            let slowest = times.slowest(began + Duration::from_millis(5)).unwrap();
            assert_eq!(slowest.replica, replica(0, mute));
        }
    }
}
