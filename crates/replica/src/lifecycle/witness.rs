//! Publishing our position, and witnessing our peers'. `safety/lease.rs` says what for.

use ledgerline_protocol::{Peer, Position, ReplicaId, Seat, Signed, Statement};

use super::Lifecycle;
use crate::admit::{POSITION_GAP, POSITIONS_AT_ONCE};
use crate::context::Context;
use crate::safety::sign_gate::Stage;

pub(super) fn position_in(signed: &Signed) -> Option<Position> {
    match signed.statement {
        Statement::Position(position) => Some(position),
        _ => None,
    }
}

/// A replica that has yet to rejoin may only be on the wrong folder. A position from there would make
/// its real disk look stale.
pub(crate) fn publish_position(cx: &mut Context) {
    if cx.gate.stage() == Stage::Rejoining {
        return;
    }
    let position = cx.gate.next_position(cx.now);
    cx.effects.tell_signed(cx.me.peers(), Statement::Position(position), Peer::Position);
}

/// Something waits for the next position.
pub(crate) fn publish_position_soon(cx: &mut Context) {
    let last_few = cx.gate.lease.taken(POSITIONS_AT_ONCE);
    match last_few + POSITION_GAP * POSITIONS_AT_ONCE {
        due if due <= cx.now => publish_position(cx),
        due => cx.wake_by(due),
    }
}

fn witnessed(cx: &Context, seat: Seat) -> Option<Position> {
    cx.gate.hard_state().witnessed.get(seat).and_then(position_in)
}

/// Keeps a peer's position if it is genuine, and newer than the one that we have.
pub(super) fn witness(cx: &mut Context, signed: Signed) {
    let signer = cx.me.shard.replica(signed.signature.seat);
    if position_in(&signed) > witnessed(cx, signer.seat)
        && let Ok(signed) = cx.verifier.verify(signer, signed)
    {
        cx.gate.witness(signed);
    }
}

/// Before its retirement was known, a key could sign a position so late that it would hide all
/// of its successor's, and with them a stale disk.
pub(super) fn forget_retired_positions(cx: &mut Context) {
    if cx.charter.earlier().is_none() {
        return;
    }
    for (seat, signed) in cx.gate.hard_state().witnessed.clone().iter() {
        if cx.verifier.check_signed(cx.me.shard, signed).is_err() {
            cx.gate.forget_witnessed(seat);
        }
    }
}

impl Lifecycle {
    /// `safety/clearing.rs` counts on a newcomer being no witness. One that has lost its disk may only be
    /// on the wrong folder. It answers if it is needed in a retiring key's place, and counts for less.
    fn may_witness(&self, cx: &Context) -> bool {
        let is_retiring = || self.seats(cx).version() < cx.charter.at(cx.now).version();
        cx.gate.stage() == Stage::Running || (self.may_have_forgotten(cx) && is_retiring())
    }

    pub fn on_position(&mut self, cx: &mut Context, peer: ReplicaId, signed: Signed) {
        let Some(position) = position_in(&signed).filter(|_| signed.signature.seat == peer.seat)
        else {
            return;
        };
        witness(cx, signed);
        // Holding a later position proves an old disk old just as well.
        if witnessed(cx, peer.seat) >= Some(position) {
            if !cx.is_retired() && self.may_witness(cx) {
                let is_sound = cx.gate.stage() == Stage::Running;
                let word = if is_sound { Peer::Witnessed } else { Peer::Seconded };
                cx.effects.tell_after_sync(peer, word(position));
            }
            if let Some(rejoin) = &mut self.rejoin {
                rejoin.note_position_from(peer.seat, position);
            }
        }
    }
}
