//! Passing a seat from one key to the next.
//!
//! Only the old key can speak for its own time, and it may have one of the last copies of it. So replicas keep
//! to the old keys until they have a seal of the new time, however long that takes. The 4 that signed it have
//! durably applied all of the old time, and no old key is among them.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::LEASE_PEERS;
use ledgerline_protocol::{Beacon, Charter, ReplicaId};

use super::Lifecycle;
use crate::context::Context;

/// For how long an old key is listened to, from the last sign that it is still needed.
const HEARD_FOR: Duration = Duration::from_secs(300);

impl Lifecycle {
    /// The version of the charter whose replicas we are to be connected with. Even an empty disk goes back
    /// by only one change of keys. That one could commit only because the keys before it were done with.
    pub fn seats<'a>(&self, cx: &'a Context) -> &'a Arc<Charter> {
        let now = cx.now.max(cx.charter.proven_time());
        let earliest = cx.charter.at(now).rekeyed_at() - Duration::from_micros(1);
        let born_at = cx.charter.born_at(cx.me.shard);
        cx.charter.shared_at(cx.sealed_through().clamp(earliest, now).max(born_at))
    }

    /// The old keys that we keep to but do not listen to. If we are cut off, they may be long done with,
    /// and in a thief's hands. An old key is of use only beside 3 other peers, so we go by theirs.
    pub fn overstaying(&self, cx: &Context) -> Vec<ReplicaId> {
        let (seats, seated) = (self.seats(cx), cx.charter.at(cx.now));
        let ended = seated.rekeyed_at();
        if seats.begins() >= ended {
            return Vec::new();
        }
        let old = Vec::from_iter(seats.rekeyed_by(seated.terms()).filter(|it| *it != cx.me));
        let mut unsealed_at = cx.peers.clocks_short_of(cx.charter.epoch_of(ended));
        for peer in cx.me.peers().filter(|peer| old.contains(peer)) {
            unsealed_at.remove(peer.seat);
        }
        let last_sign = unsealed_at.reached_by(LEASE_PEERS).unwrap_or_default().max(ended);
        if cx.now > last_sign + HEARD_FOR { old } else { Vec::new() }
    }

    /// Notes each charter that we come to go by, so that a start on a shorter chain is found out.
    pub fn follow_seats(&self, cx: &mut Context) {
        let seated = cx.charter.seating(cx.me.shard, cx.now.max(cx.clock));
        let from = cx.gate.hard_state().seats_from;
        if seated.begins() > from {
            let before = cx.charter.seating(cx.me.shard, from);
            let changed =
                cx.me.peers().filter(|it| before.replica(*it).key != seated.replica(*it).key);
            changed.for_each(|peer| cx.standing.forget(peer.seat));
            cx.gate.follow_seats(seated.begins());
        }
    }

    /// An old key speaks only for its own time, since it may never hear of what its successor seals.
    pub(super) fn note_standing(&self, cx: &mut Context, peer: ReplicaId, beacon: &Beacon) {
        let Some(as_of) = beacon.sealed_as_of else { return };
        let now = cx.now.max(cx.clock).max(cx.gate.hard_state().seats_from);
        let seated = cx.charter.seating(cx.me.shard, now);
        let is_old = self.seats(cx).replica(peer).key != seated.replica(peer).key;
        let as_of = if is_old { as_of.min(seated.rekeyed_at()) } else { as_of };
        cx.standing.hear(peer.seat, beacon.sealed, as_of, cx.ledger.applied());
    }
}
