//! The pulse: a nonce that a batch takes to peers several times a second, and what their echoes show.
//!
//! A peer logs the batch's position before it echoes. So the round trip has a sync and a tick at each end, as
//! a vote and its ack have.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::quorum::LEASE_PEERS;
use ledgerline_protocol::{Batch, Seat, Tag, Tally, Timestamp};

use super::Context;
use crate::io::Store;
use crate::safety::lease::{BEATS_PER_LEASE, LEASE};

/// A wait is several round trips, and at least so long.
const SHORTEST_WAIT: Duration = Duration::from_millis(20);

/// The pulses whose echoes are awaited. One that outlasts the lease still shows that peers are slow.
const AWAITED: usize = 4 * BEATS_PER_LEASE as usize;

#[derive(Default)]
pub(super) struct Pulse {
    next_at: Timestamp,
    /// When we last came out of a stall.
    woke_at: Timestamp,
    /// When the newest that has had its echoes was sent.
    echoed: Timestamp,
    /// Oldest first.
    sent: VecDeque<Sent>,
}

struct Sent {
    nonce: Tag,
    at: Timestamp,
    echoes: Tally<()>,
}

impl<S: Store + ?Sized> Context<S> {
    /// Ticks are never further apart than pulses, unless the process has stood still.
    pub(super) fn note_stall(&mut self, now: Timestamp) {
        if now.since(self.now) > LEASE / 2 {
            self.pulse.woke_at = now;
        }
        let awaited = self.pulse.sent.iter().find(|it| it.at > self.pulse.echoed);
        self.policy.timeouts.note_unanswered(now.since(awaited.map_or(now, |it| it.at)));
    }

    /// From when a wait that `began` counts. It begins again after a stall, which peers may have shared, but
    /// not so late that stalls could keep it from ending.
    pub fn start_of_wait(&self, began: Timestamp) -> Timestamp {
        self.pulse.woke_at.clamp(began, began + 2 * LEASE)
    }

    /// Whether a batch must leave, even an empty one.
    pub fn pulse_is_due(&self) -> bool {
        self.is_running() && self.now >= self.pulse.next_at
    }

    /// When that will next be so.
    pub fn next_pulse(&self) -> Timestamp {
        if self.is_running() { self.pulse.next_at } else { Timestamp::NEVER }
    }

    /// A batch that says nothing yet. If a pulse is due, it has a nonce and a new position.
    pub fn begin_batch(&mut self) -> Batch {
        let nonce = self.pulse_is_due().then(|| self.fresh_nonce());
        if let Some(nonce) = nonce {
            self.gate.advance_position();
            self.pulse.next_at = self.now + LEASE / BEATS_PER_LEASE;
            self.pulse.sent.drain(..self.pulse.sent.len().saturating_sub(AWAITED - 1));
            self.pulse.sent.push_back(Sent { nonce, at: self.now, echoes: Tally::default() });
        }
        Batch { nonce, ..Batch::new(self.viewpoint(), self.gate.hard_state().position) }
    }

    pub fn on_echo(&mut self, peer: Seat, nonce: Tag) {
        let Some(sent) = self.pulse.sent.iter_mut().find(|sent| sent.nonce == nonce) else {
            return;
        };
        if sent.echoes.insert(peer, ()).is_none() && sent.echoes.len() == LEASE_PEERS {
            self.policy.timeouts.note_round_trip(self.now.since(sent.at));
            self.gate.note_echoed();
            self.pulse.echoed = self.pulse.echoed.max(sent.at);
        }
    }

    /// How long a replica gives its peers, in the first rounds.
    pub fn wait(&self) -> Duration {
        self.policy.timeouts.paced(SHORTEST_WAIT)
    }

    /// The same once an honest peer has voted no. An abort is then no liar's doing, and the part holds its keys meanwhile.
    pub fn wait_if_split(&self) -> Duration {
        self.policy.timeouts.urgent().max(SHORTEST_WAIT)
    }

    /// Whether a peer says that it abstains, or has been silent for a second. Without our lease the
    /// silence may have been our own stall, and giving up would abort all that arrived meanwhile.
    pub fn is_absent(&self, peer: Seat) -> bool {
        self.peers.abstains(peer) || self.has_lease() && !self.gate.lease.hears(peer, self.now)
    }
}
