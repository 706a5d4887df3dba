//! Telling peers how far we have got, and passing on the seals that they lack.

use ledgerline_protocol::{Beacon, Epoch, Peer, ReplicaId};

use super::Epochs;
use crate::context::Context;
use crate::safety::clock_rules::is_far_ahead;

/// A peer that is no further behind than this is sent every seal that it has missed.
const MISSED_SEALS: u64 = 8;

fn news(cx: &Context) -> [bool; 2] {
    [!cx.is_starting(), cx.abstains_for_long(cx.clock)]
}

impl Epochs {
    /// Peers wait for our vote unless we abstain, so they hear of that without waiting for a heartbeat.
    pub fn announce_changes(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.announced, news(cx)) != news(cx) {
            self.send_beacons(cx);
        }
    }

    /// Peers begin copies, and prune, on the strength of a beacon, and can take back neither. So it
    /// waits for the sync, and claims only what the log and the store could then rebuild.
    pub fn send_beacons(&self, cx: &mut Context) {
        let applied = match cx.poll_durable() {
            true => cx.ledger.applied(),
            false => cx.ledger.store().durable().unwrap_or_default(),
        };
        let [has_started, abstains] = news(cx);
        let beacon = Beacon {
            start: cx.gate.hard_state().start,
            clock: cx.now,
            sealed: self.newest_seal(cx).map_or(cx.ledger.origin(), |seal| seal.report.epoch),
            sealed_as_of: has_started.then_some(cx.clock),
            applied,
            oldest: cx.ledger.metadata().oldest,
            abstains,
            watermarks: cx.ledger.metadata().watermarks.both(),
        };
        for peer in cx.me.peers() {
            cx.effects.tell_after_sync(peer, Peer::Beacon(beacon));
        }
    }

    pub fn on_beacon(&self, cx: &mut Context, peer: ReplicaId, beacon: Beacon) {
        cx.peers.hear_beacon(peer.seat, beacon, cx.now);
        // A peer that its early clock keeps from starting must not move the time of those that have.
        let is_early = is_far_ahead(beacon.clock, cx.clock, cx.charter.timing());
        if !is_early || cx.is_starting() || cx.peers.has_started(peer.seat) {
            cx.hear_clock(peer, beacon.clock);
        }
        let newest = self.newest_seal(cx).filter(|seal| seal.report.epoch > beacon.sealed).cloned();
        let next = beacon.applied + 1;
        let is_stuck = next < cx.sealed() && next <= cx.ledger.applied();
        // Where epochs are shorter than heartbeats, the newest alone would leave it a gap to copy each time.
        let missed = (beacon.sealed.0.saturating_add(1)..cx.sealed().0).map(Epoch);
        let is_near = cx.sealed() <= beacon.sealed + MISSED_SEALS;
        let wanted = is_stuck.then_some(next).into_iter().chain(missed.take_while(|_| is_near));
        let seals =
            wanted.filter_map(|it| self.seals.get(&it).cloned().or_else(|| cx.ledger.seal_of(it)));
        for seal in Vec::from_iter(seals.chain(newest)) {
            cx.effects.tell(peer, Peer::Seal(seal));
        }
    }
}
