//! Keeping each seat's newest start number and position, which are believed only under its signature.

use ledgerline_protocol::{
    Peer, Position, ReplicaId, Seat, Signed, SignedBatch, StartNumber, Statement, Verified,
};

use super::Lifecycle;
use crate::context::Context;
use crate::io::Event;
use crate::safety::sign_gate::{position_in, start_in};

/// Checks that a word about `start` is signed by the key that the number bears the version of.
fn verified(cx: &mut Context, start: StartNumber, signed: Signed) -> Option<Verified<Signed>> {
    let signer = cx.me.shard.replica(signed.signature.seat);
    let own = signed.signature.viewpoint()?.start_of(signer.seat);
    // A successor's number puts the old key's hand-overs out of step, so it waits until that key is done with.
    let is_due = cx.is_due_to_start(cx.charter.beginning_of(start.seated()));
    (own.seated() == start.seated() && is_due).then(|| cx.verifier.verify(signer, signed).ok())?
}

/// Shows a peer that has spoken under `start` the later `Hello` of its seat, if there is one.
pub(super) fn show_if_outdated(cx: &mut Context, peer: ReplicaId, start: StartNumber) {
    let hard = cx.gate.hard_state();
    if let Some(hello) = hard.hellos.get(peer.seat).filter(|_| start < hard.hello_of(peer.seat)) {
        cx.effects.tell(peer, Peer::Hello(hello.clone()));
    }
}

/// Logs a batch's position and echoes its nonce, if it has one. Says whether it is of its seat's newest start.
pub(crate) fn on_batch(cx: &mut Context, peer: ReplicaId, signed: &Verified<SignedBatch>) -> bool {
    let batch = signed.batch();
    if batch.viewpoint.start_of(peer.seat) < cx.viewpoint().start_of(peer.seat) {
        return false;
    }
    if let Some(nonce) = batch.nonce.filter(|_| peer != cx.me && !cx.is_starting()) {
        let position = signed.signed(Statement::Position(batch.position));
        keep_position(cx, position.expect("a batch's position is among its leaves"));
        if cx.gate.hard_state().position_of(peer.seat) >= batch.position {
            cx.effects.tell_after_sync(peer, Peer::Echo(nonce));
        }
    }
    true
}

/// A seat's position, if that seat has signed it.
pub(super) fn position(cx: &mut Context, signed: Signed) -> Option<(Seat, Position)> {
    let position = position_in(&signed)?;
    Some((verified(cx, position.start, signed)?.signature.seat, position))
}

pub(super) fn keep_position(cx: &mut Context, signed: Signed) {
    let known = cx.gate.hard_state().position_of(signed.signature.seat);
    let newer = position_in(&signed).filter(|position| *position > known);
    if let Some(signed) = newer.and_then(|position| verified(cx, position.start, signed)) {
        cx.gate.keep_position(signed);
    }
}

impl Lifecycle {
    /// Takes a `Hello` from a peer. Returns the number if that is the peer's own, and the newest of its seat.
    pub(super) fn on_hello(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        hello: Signed,
    ) -> Option<StartNumber> {
        let (start, is_its_own) = (start_in(&hello)?, hello.signature.seat == peer.seat);
        let is_taken = self.take_hello(cx, hello);
        if is_its_own && peer != cx.me {
            show_if_outdated(cx, peer, start);
        }
        (is_taken && is_its_own && start == cx.gate.hard_state().hello_of(peer.seat))
            .then_some(start)
    }

    /// Takes a `Hello` of any seat. Says whether we now know of that start, or of a later one.
    pub(super) fn take_hello(&mut self, cx: &mut Context, hello: Signed) -> bool {
        let (Some(start), seat) = (start_in(&hello), hello.signature.seat) else { return false };
        let (known, ours) = (cx.gate.hard_state().hello_of(seat), cx.gate.hard_state().start);
        let is_of_our_key = start.seated() == cx.gate.tenure.seated().version;
        if start <= known || (seat == cx.me.seat && (!is_of_our_key || start < ours)) {
            return true;
        }
        let Some(hello) = verified(cx, start, hello) else { return false };
        if seat == cx.me.seat && start > ours {
            self.start_above(cx, start);
            return true;
        }
        if seat != cx.me.seat && known != StartNumber::default() {
            cx.events.note(Event::PeerStarted);
            self.peer_starts[seat.index()] += 1;
        }
        cx.gate.keep_hello(hello);
        true
    }

    /// Takes a position of any seat. One of our own key's may show that our log is stale.
    pub(super) fn take_position(&mut self, cx: &mut Context, signed: Signed) {
        if signed.signature.seat != cx.me.seat {
            return keep_position(cx, signed);
        }
        // A disk that has been put back may have brought a used mark with it.
        if let Some((mark, claimed)) = cx.gate.revival_mark().zip(position_in(&signed))
            && mark.is_used_by(claimed.start, cx.now)
            && position(cx, signed.clone()).is_some()
        {
            cx.gate.drop_revival_mark();
        }
        let hard = cx.gate.hard_state();
        let is_ahead = |it: &Position| {
            it.start.seated() == cx.gate.tenure.seated().version && *it > hard.position
        };
        let ahead = position_in(&signed).filter(is_ahead).filter(|_| !hard.stale);
        // Even before we have the seal that let our key in.
        if let Some(position) = ahead
            && signed
                .signature
                .viewpoint()
                .is_some_and(|it| it.start_of(cx.me.seat) >= position.start)
            && cx.verifier.verify(cx.me, signed).is_ok()
        {
            self.find_stale(cx);
        }
    }
}
