//! Positions, and the witnesses without whom a replica may not sign. Section 7 of the protocol.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::quorum::WITNESSES;
use ledgerline_protocol::{Peer, Phase, Position, ReplicaId, Seat, Signed, Statement, Timestamp};

use crate::peers::{BySeat, reached_by};
use crate::replica::Stage;
use crate::{Replica, Store};

/// For how long a witnessed position lets a replica sign. It is also the most that a disk can lose
/// and still pass for current.
pub(crate) const LEASE: Duration = Duration::from_secs(1);

/// A lease mostly lapses because ticks are long. For this long afterwards a replica goes on taking
/// in parts and outcomes, since having to fetch or copy them all would only add to its load.
const BRIEF_LAPSE: Duration = Duration::from_secs(2);

pub(crate) const BEATS_PER_LEASE: u32 = 5;

#[derive(Default)]
pub(crate) struct Lease {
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

    pub(crate) fn publish_position(&mut self) {
        self.standing_mut().position.sequence += 1;
        let position = self.standing().position;
        self.lease.sent.truncate(BEATS_PER_LEASE as usize);
        self.lease.sent.push_front((position, self.now));
        self.effects.tell_signed(self.me.peers(), Statement::Position(position), Peer::Position);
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
