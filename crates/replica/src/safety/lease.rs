//! **Invariant: nothing that binds a replica leaves it until 3 peers have witnessed a position of its
//! log that covers it.**
//!
//! A starting replica hears from 4 of its 5 peers, and so from an honest one among those 3. If its disk
//! has lost the grounds of anything that it said, that peer's witnessed position proves it. `clearing.rs`
//! has the rule, and what becomes of it beside a lost disk or a change of keys.
//!
//! A peer that has yet to rejoin may go back to another disk, and forget. So it takes 2 of those to stand
//! in for the third witness. Either one of them lies or no one does, and then the other 2 are honest.
//!
//! A replica has its *lease* while that position is from the last second. Without it, it answers no
//! reads and makes no new statement, so at most a second's worth are ever waiting.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::quorum::WITNESSES;
use ledgerline_protocol::{Position, Seat, Statement, Tally, Timestamp};

/// For how long a witnessed position lets a replica serve.
pub(crate) const LEASE: Duration = Duration::from_secs(1);

pub(crate) const BEATS_PER_LEASE: u32 = 5;

/// Whether a replica that forgot this could contradict it. An outcome is true whoever remembers it.
pub(crate) fn binds(statement: &Statement) -> bool {
    !matches!(statement, Statement::Position(_) | Statement::Outcome { .. })
}

/// A position of ours, and when it was taken.
type Sent = (Position, Timestamp);

#[derive(Default)]
pub(crate) struct Lease {
    /// Our latest positions, oldest first.
    sent: VecDeque<Sent>,
    /// The newest that each peer has witnessed.
    witnessed: Tally<Sent>,
    /// The same, with the peers that have only seconded it.
    answered: Tally<Sent>,
    /// When each last began to second them without a break.
    seconding_since: Tally<Timestamp>,
    /// The newest that has enough witnesses.
    position: Position,
    expires: Timestamp,
}

impl Lease {
    pub fn holds(&self, now: Timestamp) -> bool {
        now < self.expires
    }

    pub fn witnessed(&self) -> Position {
        self.position
    }

    /// The peers that have been saying for a whole second that they have yet to rejoin. So they were all
    /// stale at once, and not one just after another.
    pub fn stale_peers(&self, now: Timestamp) -> Vec<Seat> {
        let is_stale = |(peer, since): &(Seat, &Timestamp)| {
            **since + LEASE <= now && self.has_just_seconded(*peer, now)
        };
        self.seconding_since.iter().filter(is_stale).map(|(peer, _)| peer).collect()
    }

    /// Whether its last answer was no more than that, and was to a position of the last second.
    fn has_just_seconded(&self, peer: Seat, now: Timestamp) -> bool {
        let last = self.answered.get(peer);
        last > self.witnessed.get(peer) && last.is_some_and(|(_, taken)| now < *taken + LEASE)
    }

    /// When the oldest of our last `few` positions was taken.
    pub fn taken(&self, few: u32) -> Timestamp {
        self.sent.iter().nth_back(few as usize - 1).map_or(Timestamp::default(), |sent| sent.1)
    }

    pub(super) fn note_sent(&mut self, position: Position, now: Timestamp) {
        // However long our ticks are, the answers to the last few are still awaited.
        let old = self.sent.partition_point(|(_, taken)| *taken + LEASE < now);
        self.sent.drain(..old.min(self.sent.len().saturating_sub(BEATS_PER_LEASE as usize)));
        self.sent.push_back((position, now));
    }

    pub(super) fn forget(&mut self, peer: Seat) {
        self.witnessed.remove(peer);
        self.answered.remove(peer);
        self.renew();
    }

    /// Says when the position was taken, if it has just renewed the lease.
    pub fn acknowledge(&mut self, peer: Seat, position: Position) -> Option<Timestamp> {
        let expired = self.expires;
        if let Some(newest) = self.find(position).max(self.witnessed.get(peer).copied()) {
            self.witnessed.insert(peer, newest);
        }
        self.note_answer(peer, position);
        (expired < self.expires).then(|| self.expires - LEASE)
    }

    pub fn second(&mut self, peer: Seat, position: Position, now: Timestamp) {
        if !self.has_just_seconded(peer, now) {
            self.seconding_since.insert(peer, now);
        }
        self.note_answer(peer, position);
    }

    fn note_answer(&mut self, peer: Seat, position: Position) {
        if let Some(newest) = self.find(position).max(self.answered.get(peer).copied()) {
            self.answered.insert(peer, newest);
        }
        self.renew();
    }

    fn find(&self, position: Position) -> Option<Sent> {
        let place = self.sent.binary_search_by_key(&position, |(sent, _)| *sent);
        place.ok().map(|place| self.sent[place])
    }

    fn renew(&mut self) {
        let seconded = self.answered.reached_by(WITNESSES + 1);
        let seconded = seconded.min(self.witnessed.reached_by(WITNESSES - 1));
        let newest = self.witnessed.reached_by(WITNESSES).max(seconded);
        (self.position, self.expires) =
            newest.map(|(position, taken)| (position, taken + LEASE)).unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_runs_from_when_a_position_was_taken_that_three_peers_have_witnessed() {
        let (mut lease, second) = (Lease::default(), |n: u64| Timestamp(n * 1_000_000));
        let position = |sequence| Position { sequence, ..Position::default() };
        lease.note_sent(position(1), second(10));
        lease.note_sent(position(2), second(20));
        for (peer, sequence, expires) in [
            (1, 2, second(0)),
            (1, 2, second(0)),
            (2, 2, second(0)),
            (3, 7, second(0)),
            (3, 1, second(11)),
            (4, 2, second(21)),
            (4, 1, second(21)),
        ] {
            lease.acknowledge(Seat::wrapping(peer), position(sequence));
            assert_eq!(lease.expires, expires, "after peer {peer} witnessed {sequence}");
        }
        assert!(lease.holds(second(20)) && !lease.holds(second(21)));
    }

    #[test]
    fn it_takes_two_peers_that_second_it_to_stand_in_for_one_witness() {
        for (witnesses, seconds, holds) in [(2, 1, false), (2, 2, true), (1, 4, false)] {
            let (mut lease, position) = (Lease::default(), Position::default());
            lease.note_sent(position, Timestamp(1));
            Seat::all().take(seconds).for_each(|peer| lease.second(peer, position, Timestamp(1)));
            for peer in Seat::all().skip(seconds).take(witnesses) {
                lease.acknowledge(peer, position);
            }
            assert_eq!(lease.holds(Timestamp(1)), holds, "{witnesses} and {seconds}");
        }
    }

    #[test]
    fn a_peer_is_stale_once_it_has_said_so_for_a_second_without_a_break() {
        let (mut lease, peer) = (Lease::default(), Seat::wrapping(1));
        for (tenths, is_stale) in [(10, false), (15, false), (20, true), (30, false), (39, false)] {
            let position = Position { sequence: tenths, ..Position::default() };
            let now = Timestamp(tenths * 100_000);
            lease.note_sent(position, now);
            lease.second(peer, position, now);
            assert_eq!(lease.stale_peers(now) == [peer], is_stale, "at {tenths}");
        }
    }
}
