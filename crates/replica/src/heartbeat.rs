//! The heartbeat: what a replica does several times a second, whether or not anything arrives.

use ledgerline_protocol::{Beacon, Peer, ReplicaId};

use crate::replica::Stage;
use crate::witnessing::{BEATS_PER_LEASE, LEASE};
use crate::{Replica, Store};

impl<S: Store> Replica<S> {
    pub(crate) fn beat(&mut self) {
        if self.now >= self.next_beat {
            self.next_beat = self.now + LEASE / BEATS_PER_LEASE;
            self.send_beacons();
            self.tell_charter_version();
            if !matches!(self.stage, Stage::Starting(_)) {
                self.publish_position();
                self.prune_history();
                self.ledger.age_snapshots(self.now);
                self.budgets.forget_the_past(self.now);
                self.conduct.forget_the_past(self.now);
                self.sore_keys.forget_the_past(self.now);
            }
        }
        self.wake_by(self.next_beat);
    }

    /// Peers begin copies, and prune, on the strength of a beacon, and can take back neither. So it
    /// waits for the sync, and claims only what the log and the store could then rebuild.
    pub(crate) fn send_beacons(&mut self) {
        let applied = match self.catch_up_is_durable() {
            true => self.ledger.applied(),
            false => self.ledger.store.durable().unwrap_or_default(),
        };
        let beacon = Beacon {
            clock: self.now,
            sealed: self.newest_seal().map(|seal| seal.report.epoch).unwrap_or_default(),
            applied,
            oldest: self.ledger.mark.oldest,
        };
        for peer in self.me.peers() {
            self.effects.tell_after_sync(peer, Peer::Beacon(beacon));
        }
    }

    /// Notes where a peer is, and passes on the seals that it lacks.
    pub(crate) fn on_beacon(&mut self, peer: ReplicaId, beacon: Beacon) {
        self.peers.beacons[peer.seat] = Some(beacon);
        self.peers.hear_clock(peer.seat, beacon.clock, self.now);
        self.read_clock();
        let newest = self.newest_seal().filter(|seal| seal.report.epoch > beacon.sealed).cloned();
        let next = beacon.applied + 1;
        let is_stuck = next < self.standing().sealed && next <= self.ledger.applied();
        for seal in is_stuck.then(|| self.sealed_with(next)).flatten().into_iter().chain(newest) {
            self.effects.tell(peer, Peer::Seal(seal));
        }
    }
}
