//! The heartbeat, and the witnesses without whom a replica may not sign. Section 7 of the protocol.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::quorum::WITNESSES;
use ledgerline_protocol::{
    Beacon, Peer, Phase, Position, ReplicaId, Seat, Signed, Statement, Timestamp,
};

use crate::peers::{BySeat, reached_by};
use crate::replica::Stage;
use crate::{Replica, Store};

/// For how long a witnessed position lets a replica sign. It is also the most that a disk can lose
/// and still pass for current.
pub(crate) const LEASE: Duration = Duration::from_secs(1);

/// A lease mostly lapses because ticks are long. For this long afterwards a replica goes on taking
/// in parts and outcomes, since having to fetch or copy them all would only add to its load.
const BRIEF_LAPSE: Duration = Duration::from_secs(2);

const BEATS_PER_LEASE: u32 = 5;

#[derive(Default)]
pub(crate) struct Lease {
    pub next_beat: Timestamp,
    /// Our latest positions, and when each was taken.
    sent: VecDeque<(Position, Timestamp)>,
    /// When the newest position that each peer has witnessed was taken.
    witnessed: BySeat<Option<Timestamp>>,
    expires: Timestamp,
}

impl Lease {
    pub fn holds(&self, now: Timestamp) -> bool {
        now < self.expires
    }

    pub fn acknowledge(&mut self, peer: Seat, position: Position) {
        let taken = self.sent.iter().find(|(sent, _)| *sent == position).map(|(_, taken)| *taken);
        self.witnessed[peer] = self.witnessed[peer].max(taken);
        if let Some(taken) = reached_by(WITNESSES, self.witnessed.present().copied()) {
            self.expires = taken + LEASE;
        }
    }
}

pub(crate) fn position_in(signed: &Signed) -> Option<Position> {
    match signed.statement {
        Statement::Position(position) => Some(position),
        _ => None,
    }
}

impl<S: Store> Replica<S> {
    /// Whether we serve, or probably will in a moment.
    pub(crate) fn is_listening(&self) -> bool {
        match self.phase() {
            Phase::Isolated => self.lease.holds(self.now - BRIEF_LAPSE),
            phase => phase == Phase::Serving,
        }
    }

    /// The rule that every statement passes on its way out, whatever produced it.
    pub(crate) fn may_sign(&self, statement: &Statement) -> bool {
        let earliest_time = statement.time(&self.charter);
        match statement {
            Statement::Position(_) => return true,
            _ if !self.amending.speaks_for(earliest_time) => return false,
            // It repeats what a seal says, whatever we may have forgotten.
            Statement::Report(report) if self.is_proved_by_a_seal(*report) => {
                return self.lease.holds(self.now);
            }
            _ => {}
        }
        matches!(self.stage, Stage::Running)
            && self.lease.holds(self.now)
            && !self.is_silenced(earliest_time)
            && earliest_time <= self.clock.max(self.charter.end_of(self.standing().closed))
    }

    pub(crate) fn beat(&mut self) {
        if self.now >= self.lease.next_beat {
            self.lease.next_beat = self.now + LEASE / BEATS_PER_LEASE;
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
        self.wake_by(self.lease.next_beat);
    }

    fn send_beacons(&mut self) {
        let beacon = Beacon {
            clock: self.now,
            sealed: self.newest_seal().map(|seal| seal.report.epoch).unwrap_or_default(),
            applied: self.ledger.applied(),
            oldest: self.ledger.mark.oldest,
        };
        for peer in self.me.peers() {
            self.effects.tell(peer, Peer::Beacon(beacon));
        }
    }

    pub(crate) fn publish_position(&mut self) {
        self.standing_mut().position.sequence += 1;
        let position = self.standing().position;
        self.lease.sent.truncate(BEATS_PER_LEASE as usize);
        self.lease.sent.push_front((position, self.now));
        self.effects.tell_signed(self.me.peers(), Statement::Position(position), Peer::Position);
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

    pub(crate) fn on_position(&mut self, peer: ReplicaId, signed: Signed) {
        let Some(position) = position_in(&signed).filter(|_| signed.signature.seat == peer.seat)
        else {
            return;
        };
        self.witness(signed);
        // Holding a later position proves an old disk old just as well.
        if self.witnessed(peer.seat) >= Some(position) {
            if !self.is_retired() {
                self.effects.tell_after_sync(peer, Peer::Witnessed(position));
            }
            if let Stage::Rejoining(rejoining) = &mut self.stage {
                rejoining.note_position_from(peer.seat, position);
            }
        }
    }

    fn witnessed(&self, seat: Seat) -> Option<Position> {
        self.standing().witnessed[seat].as_ref().and_then(position_in)
    }

    /// Keeps a peer's position if it is genuine, and newer than the one that we have.
    pub(crate) fn witness(&mut self, signed: Signed) {
        let signer = self.me.shard.replica(signed.signature.seat);
        if position_in(&signed) > self.witnessed(signer.seat)
            && let Ok(signed) = self.verifier.verify(signer, signed)
        {
            self.standing_mut().witnessed[signer.seat] = Some(signed.into_inner());
        }
    }
}
