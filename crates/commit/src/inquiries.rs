//! A window on the inquiries that each replica has yet to answer.
//!
//! An inquiry is sent because an answer is late, and the usual cause is a replica or a link that is behind. Without a
//! window, lateness buys more traffic, which makes everything later still. `journal/late-messages.md` has the runs.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashSet;
use ledgerline_protocol::{Header, ReplicaId, Request, Timestamp, TransactionId};

/// What a replica may leave unanswered, beyond as many as it has lately answered.
const LEAST_WINDOW: usize = 8;

/// What counts as lately. The window grows while answers take less than this, and shrinks if they take longer.
const LATELY: Duration = Duration::from_millis(125);

#[derive(Default)]
struct Window {
    unanswered: usize,
    /// In the period that ends at `turns_at`, and in the one before.
    answered: [usize; 2],
    turns_at: Timestamp,
    /// The newest goes first, since its task has the most time left to use the answer.
    waiting: Vec<Header>,
    waiting_ids: HashSet<TransactionId>,
}

impl Window {
    fn has_room(&self) -> bool {
        self.unanswered < LEAST_WINDOW + self.answered[0].max(self.answered[1])
    }

    fn turn(&mut self, now: Timestamp, is_wanted: impl Fn(&TransactionId) -> bool) {
        // Only silence suggests a loss. To forgive any of a replica that is answering would keep its queue growing.
        if self.answered == [0, 0] {
            self.unanswered = self.unanswered.min(LEAST_WINDOW).saturating_sub(1);
        }
        self.answered = [0, self.answered[0]];
        self.turns_at = now + LATELY;
        self.waiting.retain(|header| is_wanted(&header.id()));
        self.waiting_ids.retain(is_wanted);
    }

    fn is_idle(&self) -> bool {
        self.unanswered == 0 && self.answered == [0, 0] && self.waiting.is_empty()
    }
}

/// Only replicas that have lately been asked have a window, so a session in no trouble pays nothing.
#[derive(Default)]
pub(crate) struct Inquiries(BTreeMap<ReplicaId, Window>);

impl Inquiries {
    /// Notes a reply of `replica` about any transaction.
    pub fn answered(&mut self, replica: ReplicaId) {
        if let Some(window) = self.0.get_mut(&replica).filter(|it| it.unanswered > 0) {
            window.unanswered -= 1;
            window.answered[0] += 1;
        }
    }

    /// Holds back the inquiries in `requests` that have no room, and adds those that have waited and now have.
    pub fn pace(
        &mut self,
        requests: &mut Vec<(ReplicaId, Request)>,
        now: Timestamp,
        is_wanted: impl Fn(&TransactionId) -> bool,
    ) {
        self.0.retain(|_, window| {
            if now >= window.turns_at {
                window.turn(now, &is_wanted);
            }
            !window.is_idle()
        });
        requests.retain(|(to, request)| {
            let Request::Inquire { header } = request else { return true };
            let fresh = || Window { turns_at: now + LATELY, ..Window::default() };
            let window = self.0.entry(*to).or_insert_with(fresh);
            let has_room = window.has_room();
            if has_room {
                window.unanswered += 1;
                window.waiting_ids.remove(&header.id());
            } else if window.waiting_ids.insert(header.id()) {
                window.waiting.push(header.clone());
            }
            has_room
        });
        for (to, window) in &mut self.0 {
            while window.has_room()
                && let Some(header) = window.waiting.pop()
            {
                if window.waiting_ids.remove(&header.id()) && is_wanted(&header.id()) {
                    window.unanswered += 1;
                    requests.push((*to, Request::Inquire { header }));
                }
            }
        }
    }

    /// When an inquiry that is waiting may next have room.
    pub fn next_wake(&self) -> Timestamp {
        let backlogged = self.0.values().filter(|window| !window.waiting.is_empty());
        let wakes =
            backlogged.map(|it| if it.has_room() { Timestamp::default() } else { it.turns_at });
        wakes.min().unwrap_or(Timestamp::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Draft, MemberId, Version};
    use ledgerline_samples::{TS, charter, replica};

    use super::*;

    fn inquiry(number: u64) -> (ReplicaId, Request) {
        let reads = [("deed/r0/m0/7".into(), Version::Absent)].into();
        let (draft, ts) = (Draft { reads, ..Draft::default() }, Timestamp(TS.0 + number));
        let header = draft.build(charter(), MemberId(0), ts, [0; 32]).unwrap().header;
        (replica(0, 0), Request::Inquire { header })
    }

    /// How many of 1,000 inquiries are sent in each round trip, if all are answered that are `heard`.
    fn sent_in_each(round_trip: Duration, is_heard: bool) -> Vec<usize> {
        let (mut inquiries, mut requests) =
            (Inquiries::default(), Vec::from_iter((0..1_000).map(inquiry)));
        let trip = |number| {
            inquiries.pace(&mut requests, TS + round_trip * number, |_| true);
            let sent = requests.len();
            requests.drain(..).filter(|_| is_heard).for_each(|(to, _)| inquiries.answered(to));
            sent
        };
        (0..6).map(trip).collect()
    }

    #[test]
    fn the_window_doubles_for_a_prompt_replica_and_stays_shut_for_a_silent_one() {
        assert_eq!(sent_in_each(Duration::from_millis(10), true), [8, 16, 32, 64, 128, 256]);
        assert_eq!(sent_in_each(LATELY, false), [8, 1, 1, 1, 1, 1]);
    }

    #[test]
    fn what_waits_is_sent_once_and_only_while_its_task_lasts() {
        let (mut inquiries, wanted) = (Inquiries::default(), inquiry(9));
        let mut requests = Vec::from_iter((0..12).chain(8..12).map(inquiry));
        inquiries.pace(&mut requests, TS, |_| true);
        requests.drain(..).for_each(|(to, _)| inquiries.answered(to));
        assert!(inquiries.next_wake() <= TS);
        let Request::Inquire { header } = &wanted.1 else { unreachable!() };
        inquiries.pace(&mut requests, TS, |id| *id == header.id());
        assert_eq!((requests, inquiries.next_wake()), (vec![wanted.clone()], Timestamp::NEVER));
    }
}
