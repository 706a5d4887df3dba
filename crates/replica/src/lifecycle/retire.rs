//! Passing a seat from one key to the next.
//!
//! Only the old key can speak for its own time, and without it a silent liar could keep what was in
//! flight undecided for ever. So replicas keep to the old keys until that time is sealed.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Address, Charter, Epoch, Message, Peer, Seal, Timestamp};

use super::Lifecycle;
use crate::context::Context;

/// Seals that something else holds up must not keep a successor out for good. This also bounds how
/// old a key can be that a replica with an empty disk will listen to.
const LONGEST_RETIREMENT: Duration = Duration::from_secs(300);

impl Lifecycle {
    /// The version of the charter whose replicas we are to be connected with.
    pub fn seats<'a>(&self, cx: &'a Context) -> &'a Arc<Charter> {
        self.seats_at(cx, cx.now)
    }

    fn seats_at<'a>(&self, cx: &'a Context, now: Timestamp) -> &'a Arc<Charter> {
        cx.charter.shared_at(self.unsealed(cx).clamp(now - LONGEST_RETIREMENT, now))
    }

    /// The first moment that we do not know to be sealed.
    pub(super) fn unsealed(&self, cx: &Context) -> Timestamp {
        let shown = self.startup.as_ref().and_then(|startup| startup.seal.as_ref());
        cx.charter.end_of(cx.sealed().max(shown.map_or(Epoch(0), |seal| seal.report.epoch)))
    }

    /// The version whose keys may clear our disk: an old key does, until its successor can have
    /// rejoined. That takes hand-overs from 4 peers that have turned the old key away. One of them is
    /// honest and answers us, and it has shown us the seal, or else its clock had run out.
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
            cx.gate.change_seats(seated.begins(), changed.map(|peer| peer.seat));
        }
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
