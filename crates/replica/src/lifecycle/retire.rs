//! Passing a seat from one key to the next.
//!
//! Only the old key can speak for its own time. Without it a silent liar could keep what was in flight
//! undecided for ever, and two lost disks would leave too few to seal that time. So replicas keep to the
//! old keys until it is sealed, however long that takes.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::WITNESSES;
use ledgerline_protocol::{Address, Charter, Epoch, Message, Peer, ReplicaId, Seal, Timestamp};

use super::Lifecycle;
use crate::context::Context;

/// For how long an old key is listened to, from the last sign that its time is not sealed.
const HEARD_FOR: Duration = Duration::from_secs(300);

impl Lifecycle {
    /// The version of the charter whose replicas we are to be connected with.
    pub fn seats<'a>(&self, cx: &'a Context) -> &'a Arc<Charter> {
        self.seats_at(cx, cx.now)
    }

    /// Even an empty disk goes back by only one change of keys. That one could commit only because the
    /// time of the keys before it was sealed.
    fn seats_at<'a>(&self, cx: &'a Context, now: Timestamp) -> &'a Arc<Charter> {
        let earliest = cx.charter.at(now).rekeyed_at() - Duration::from_micros(1);
        cx.charter.shared_at(self.unsealed(cx).clamp(earliest, now))
    }

    /// The old keys that we keep to but do not listen to. If we are cut off, their time may be long sealed,
    /// and they in a thief's hands. An old key is of use only beside 3 other peers, so we go by theirs.
    pub fn overstaying(&self, cx: &Context) -> Vec<ReplicaId> {
        let (seats, seated) = (self.seats(cx), cx.charter.at(cx.now));
        let ended = seated.rekeyed_at();
        if seats.begins() >= ended {
            return Vec::new();
        }
        let old = Vec::from_iter(seats.rekeyed_by(seated.terms()).filter(|it| *it != cx.me));
        let mut unsealed_at = cx.peers.clocks_short_of(cx.charter.epoch_of(ended) - 1);
        for peer in cx.me.peers().filter(|peer| old.contains(peer)) {
            unsealed_at.remove(peer.seat);
        }
        let last_sign = unsealed_at.reached_by(WITNESSES).unwrap_or_default().max(ended);
        if cx.now > last_sign + HEARD_FOR { old } else { Vec::new() }
    }

    /// The first moment that we do not know to be sealed. There may be a gap before it, but never in the
    /// time of a key that has ended by then: see `seal_rules::run_limit`.
    pub(super) fn unsealed(&self, cx: &Context) -> Timestamp {
        let shown = self.startup.as_ref().and_then(|startup| startup.seal.as_ref());
        cx.charter.end_of(cx.sealed().max(shown.map_or(Epoch(0), |seal| seal.report.epoch)))
    }

    /// The version whose keys may clear our disk: an old key does, until its successor can have
    /// rejoined. That takes hand-overs from 4 peers that have turned the old key away. One of them is
    /// honest and answers us, and it has shown us the seal, or else a later change of keys that governs by
    /// its clock.
    pub(super) fn vouchers<'a>(&self, cx: &'a Context) -> &'a Arc<Charter> {
        self.seats_at(cx, cx.now.max(cx.clock) + 2 * cx.charter.timing().skew())
    }

    /// Ends the part that old keys have in our lease. Their successors could not answer for it.
    pub fn follow_seats(&self, cx: &mut Context) {
        let (seated, from) = (cx.charter.at(cx.now.max(cx.clock)), cx.gate.hard_state().seats_from);
        if seated.begins() > from {
            let before = cx.charter.at(from);
            let changed =
                cx.me.peers().filter(|it| before.replica(*it).key != seated.replica(*it).key);
            changed.clone().for_each(|peer| cx.standing.forget(peer.seat));
            cx.gate.change_seats(seated.begins(), changed.map(|peer| peer.seat));
        }
    }

    /// An old key speaks only for its own time, since it may never hear of what its successor seals.
    pub fn note_standing(
        &self,
        cx: &mut Context,
        peer: ReplicaId,
        sealed: Epoch,
        as_of: Timestamp,
    ) {
        let seated = cx.charter.at(cx.now.max(cx.clock).max(cx.gate.hard_state().seats_from));
        let is_old = self.seats(cx).replica(peer).key != seated.replica(peer).key;
        let as_of = if is_old { as_of.min(seated.rekeyed_at()) } else { as_of };
        cx.standing.hear(peer.seat, sealed, as_of, cx.ledger.applied());
    }

    /// Whether a message that has just arrived vouches for a seat that is no longer its sender's.
    /// The old key may not have heard of the change, so it cannot be left to keep quiet by itself.
    pub fn is_vouching_out_of_turn(&self, cx: &Context, from: Address, message: &Message) -> bool {
        let (Address::Replica(peer), Message::Peer(message)) = (from, message) else {
            return false;
        };
        let seated = cx.charter.at(cx.now.max(cx.clock).max(cx.gate.hard_state().seats_from));
        matches!(**message, Peer::Witnessed(_) | Peer::Seconded(_) | Peer::HandOver(_))
            && peer.shard == cx.me.shard
            && self.seats(cx).replica(peer).key != seated.replica(peer).key
    }

    /// A replica that was away may need a successor's answer in order to start, and may not write
    /// to its log before that.
    pub(super) fn see_seal_while_starting(&mut self, cx: &mut Context, seal: &Seal) {
        let is_behind = self.unsealed(cx) < cx.charter.begins();
        let is_newer = self.unsealed(cx) < cx.charter.end_of(seal.report.epoch);
        if let Some(startup) = &mut self.startup
            && is_behind
            && is_newer
            && seal.report.shard == cx.me.shard
            && seal.clone().verify(&mut cx.verifier).is_ok()
        {
            startup.seal = Some(seal.clone());
        }
    }
}
