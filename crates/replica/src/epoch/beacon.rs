//! Telling peers how far we have got, and passing on the seals that they lack.

use std::time::Duration;

use ledgerline_protocol::{Beacon, Epoch, Peer, Phase, ReplicaId, Timestamp};

use super::Epochs;
use crate::context::Context;
use crate::safety::sign_gate::{Stage, TOLERATED_LAG_EPOCHS};
use crate::txn::Transactions;

/// Peers are taken to have heard of a planned stop within this time.
const STOP_HEARD_WITHIN: Duration = Duration::from_millis(500);

/// The most epochs by which a planned stop waits for a seal that is overdue.
const STOP_PATIENCE_EPOCHS: u64 = 2;

/// What peers' reports and votes depend on, and so hear of without waiting for a heartbeat.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Announced {
    pub settled: Epoch,
    /// Our fence, while we serve and expect to go on doing so.
    votes_after: Option<Timestamp>,
}

/// What lets us foresee that we will stop voting. Peers that have been told vote slow, so that our
/// going leaves no tie.
#[derive(Default)]
pub(super) struct Absences {
    /// The last epoch in which we were not listening, and so may have missed commits.
    missed: Epoch,
    /// If we are to stop, the last epoch in which peers may have counted on us.
    stops_after: Option<Epoch>,
}

impl Absences {
    fn is_one_ahead(&self, cx: &Context) -> bool {
        // Our successor may not start until our time is sealed, so it could not break a tie of its own
        // time, and that tie could keep an appeal of ours from ending.
        let retires = cx.clock + cx.charter.timing().epoch() >= cx.gate.tenure.retired_at();
        // When seals that were held up come, we will be too far behind to serve until we have copied.
        let applied = cx.ledger.applied();
        let must_copy = self.missed > applied && cx.closed() > applied + TOLERATED_LAG_EPOCHS;
        retires || must_copy || self.stops_after.is_some()
    }
}

impl Epochs {
    pub fn announce_stop(&mut self, cx: &Context) {
        self.absences.stops_after.get_or_insert(cx.charter.epoch_of(cx.clock + STOP_HEARD_WITHIN));
    }

    pub fn may_stop(&self, cx: &Context) -> bool {
        self.absences.stops_after.is_some_and(|last| {
            let is_overdue = cx.closed() >= last + STOP_PATIENCE_EPOCHS;
            cx.sealed() >= last || is_overdue || cx.phase() != Phase::Serving
        })
    }

    pub fn announce_changes(&mut self, cx: &mut Context, txns: &Transactions) {
        // Before its hand-over, a stale replica does not know what it holds.
        let settled = if cx.gate.stage() == Stage::Running { txns.settled(cx) } else { Epoch(0) };
        if !cx.is_listening() {
            self.absences.missed = cx.charter.epoch_of(cx.clock);
        }
        let stays = cx.phase() == Phase::Serving && !self.absences.is_one_ahead(cx);
        let votes_after = stays.then_some(cx.gate.hard_state().fence);
        let announced = Announced { settled, votes_after };
        if std::mem::replace(&mut self.announced, announced) != announced {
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
        let beacon = Beacon {
            clock: cx.now,
            sealed: self.newest_seal(cx).map(|seal| seal.report.epoch).unwrap_or_default(),
            applied,
            oldest: cx.ledger.metadata().oldest,
            settled: self.announced.settled,
            votes_after: self.announced.votes_after.unwrap_or(Timestamp::NEVER),
        };
        for peer in cx.me.peers() {
            cx.effects.tell_after_sync(peer, Peer::Beacon(beacon));
        }
    }

    pub fn on_beacon(&self, cx: &mut Context, peer: ReplicaId, beacon: Beacon) {
        cx.peers.hear_beacon(peer.seat, beacon, cx.now);
        cx.hear_clock(peer, beacon.clock);
        let newest = self.newest_seal(cx).filter(|seal| seal.report.epoch > beacon.sealed).cloned();
        let next = beacon.applied + 1;
        let is_stuck = next < cx.sealed() && next <= cx.ledger.applied();
        for seal in is_stuck.then(|| cx.ledger.seal_of(next)).flatten().into_iter().chain(newest) {
            cx.effects.tell(peer, Peer::Seal(seal));
        }
    }
}
