//! The links that may be dialled now, and which goes next.
//!
//! When many replicas come back at once, every party has a handshake to make with each. Those that
//! a message is waiting for go first. The rest are spread out, so that they take little from those.

use std::collections::VecDeque;
use std::time::Instant;

use ledgerline_protocol::ReplicaId;

use crate::bounds::IDLE_DIALS_APART;

/// Holds each link at most once.
pub(crate) struct Dials {
    wanted: VecDeque<ReplicaId>,
    idle: VecDeque<ReplicaId>,
    next_idle: Instant,
}

impl Dials {
    pub fn new(now: Instant) -> Dials {
        Dials { wanted: VecDeque::new(), idle: VecDeque::new(), next_idle: now }
    }

    pub fn add(&mut self, replica: ReplicaId, is_wanted: bool) {
        if is_wanted { &mut self.wanted } else { &mut self.idle }.push_back(replica);
    }

    /// Moves `replica` ahead of the idle ones, if it is among them.
    pub fn want(&mut self, replica: ReplicaId) {
        if let Some(place) = self.idle.iter().position(|idle| *idle == replica) {
            self.wanted.extend(self.idle.remove(place));
        }
    }

    pub fn take(&mut self, now: Instant) -> Option<ReplicaId> {
        if self.wanted.is_empty() && now >= self.next_idle {
            return self.idle.pop_front().inspect(|_| self.next_idle = now + IDLE_DIALS_APART);
        }
        self.wanted.pop_front()
    }

    pub fn has_wanted(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// When the next idle one may be taken.
    pub fn next_idle(&self) -> Option<Instant> {
        self.idle.front().map(|_| self.next_idle)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::ShardId;

    use super::*;

    #[test]
    fn wanted_links_go_at_once_and_idle_ones_one_at_a_time() {
        let (replicas, start) = (Vec::from_iter(ShardId(0).replicas()), Instant::now());
        let mut dials = Dials::new(start);
        replicas[..4].iter().for_each(|replica| dials.add(*replica, false));
        dials.add(replicas[4], true);
        dials.want(replicas[2]);
        dials.want(replicas[5]);

        let mut taken_at = |now| {
            let seats = std::iter::from_fn(|| dials.take(now)).map(|replica| replica.seat.index());
            (seats.collect::<Vec<_>>(), dials.next_idle())
        };
        let later = start + 10 * IDLE_DIALS_APART;
        assert_eq!(taken_at(start), (vec![4, 2, 0], Some(start + IDLE_DIALS_APART)));
        assert_eq!(taken_at(later), (vec![1], Some(later + IDLE_DIALS_APART)));
        assert_eq!(taken_at(later + IDLE_DIALS_APART), (vec![3], None));
    }
}
