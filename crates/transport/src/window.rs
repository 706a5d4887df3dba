//! How many parcels may be on their way over one connection.
//!
//! Parcels share the stream with what peers have to say to each other, and sockets hold many polls'
//! worth. Unchecked, members could put seconds of them ahead of the message that renews a lease. So
//! the sender now and then puts a mark in the stream, and counts parcels until a later mark is echoed.

use std::mem;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ledgerline_protocol::Party;

use crate::bounds::CARRIED_BYTES;

/// A mark follows so much, which keeps echoes rare.
const MARK_AFTER_BYTES: usize = CARRIED_BYTES / 32;

/// A mark or its echo is dropped like any frame if too much is waiting.
const MARK_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Load {
    bytes: usize,
    by_party: HashMap<Party, usize>,
}

#[derive(Default)]
pub(crate) struct Window {
    /// What was sent before the last mark, and since.
    marked: Load,
    unmarked: Load,
    marks: u64,
    /// When the last mark was sent, until it is echoed.
    awaited_since: Option<Instant>,
}

impl Window {
    /// The mark to send now, if one is due.
    pub fn mark(&mut self, now: impl FnOnce() -> Instant) -> Option<u64> {
        if self.unmarked.bytes < MARK_AFTER_BYTES && self.awaited_since.is_none() {
            return None;
        }
        let now = now();
        match self.awaited_since {
            Some(since) if now < since + MARK_AGAIN_AFTER => return None,
            Some(_) => {}
            None => (self.marked, self.marks) = (mem::take(&mut self.unmarked), self.marks + 1),
        }
        self.awaited_since = Some(now);
        Some(self.marks)
    }

    pub fn echoed(&mut self, mark: u64) {
        if mark == self.marks {
            (self.marked, self.awaited_since) = Default::default();
        }
    }

    /// No party may hold more than it leaves free, so that those who flood lose only their own.
    pub fn admit(&mut self, party: Party, bytes: usize) -> bool {
        let loads = [&self.marked, &self.unmarked];
        let held: usize = loads.iter().filter_map(|load| load.by_party.get(&party)).sum();
        if self.marked.bytes + self.unmarked.bytes + held + 2 * bytes > CARRIED_BYTES {
            return false;
        }
        self.unmarked.bytes += bytes;
        *self.unmarked.by_party.entry(party).or_default() += bytes;
        true
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::MemberId;

    use super::*;

    fn fill(window: &mut Window, member: u16) -> usize {
        let party = Party::Member(MemberId(member));
        (0..).take_while(|_| window.admit(party, 1_024)).count() * 1_024
    }

    #[test]
    fn each_party_leaves_as_much_as_it_takes() {
        let mut window = Window::default();
        let taken = [0, 1, 2].map(|member| fill(&mut window, member));
        assert_eq!(taken, [2, 4, 8].map(|part| CARRIED_BYTES / part));
    }

    #[test]
    fn only_the_echo_of_the_last_mark_makes_room_and_a_lost_mark_is_repeated() {
        let (mut window, start) = (Window::default(), Instant::now());
        assert_eq!(window.mark(|| start), None);
        fill(&mut window, 0);
        let times = [start, start, start + MARK_AGAIN_AFTER];
        assert_eq!(times.map(|now| window.mark(|| now)), [Some(1), None, Some(1)]);
        window.echoed(0);
        assert_eq!(fill(&mut window, 0), 0);
        window.echoed(1);
        assert_eq!(fill(&mut window, 0), CARRIED_BYTES / 2);
    }
}
