//! Which transactions we may deal with at this moment.

use std::time::Duration;

use ledgerline_protocol::{
    Charter, Epoch, Header, Part, Phase, ReplicaId, Stamp, Terms, Timestamp,
};

use super::Context;
use crate::admit::SMALL_PART_BYTES;
use crate::io::{Space, Store};
use crate::safety::sign_gate::{Stage, TOLERATED_LAG_EPOCHS};

/// A lease mostly lapses because ticks are long. For this long afterwards a replica goes on taking
/// in parts and outcomes, since having to fetch or copy them all would only add to its load.
const BRIEF_LAPSE: Duration = Duration::from_secs(2);

/// Closed epochs whose commits may wait in memory for their seals. Nothing else of theirs may, since
/// anyone can go on adding aborted transactions to a closed epoch.
pub(crate) const EPOCHS_IN_MEMORY: u64 = 3;

/// A disk has room for history that has expired while it could take this share of the store again.
const ROOMY_ONE_IN: u64 = 8;

impl<S: Store + ?Sized> Context<S> {
    /// Only a replica that is [`Phase::Serving`] answers reads and checks.
    pub fn phase(&self) -> Phase {
        match self.gate.stage() {
            Stage::Starting if self.gate.hard_state().stale => Phase::Rejoining,
            Stage::Starting => Phase::Starting,
            _ if !self.is_caught_up() || self.gate.is_fenced(self.clock) => Phase::CatchingUp,
            _ if !self.has_lease() => Phase::Isolated,
            _ => Phase::Serving,
        }
    }

    /// See [`Health::ready`](ledgerline_protocol::Health::ready).
    pub fn is_ready(&self) -> bool {
        self.phase() == Phase::Serving && !self.lags()
    }

    /// Whether the store is too far behind the seals for us to vouch for a read, whether or not we serve.
    pub fn lags(&self) -> bool {
        self.sealed() > self.ledger.applied() + TOLERATED_LAG_EPOCHS
    }

    pub fn is_starting(&self) -> bool {
        self.gate.stage() == Stage::Starting
    }

    /// Whether we have applied our start's seal, and so may vote, ack and send batches.
    pub fn is_running(&self) -> bool {
        self.gate.stage() == Stage::Running
    }

    fn is_caught_up(&self) -> bool {
        self.is_running() && !self.gate.is_behind(self.ledger.applied())
    }

    pub fn has_lease(&self) -> bool {
        self.gate.lease.holds(self.now)
    }

    /// Whether we serve, or probably will in a moment, and could store what we hear.
    pub fn is_listening(&self) -> bool {
        !self.is_starting()
            && self.has_room_to_log()
            && !self.gate.is_behind(self.ledger.applied())
            && self.gate.lease.holds(self.now - BRIEF_LAPSE)
    }

    /// While seals keep up, the log is pruned as fast as it grows.
    fn has_room_to_log(&self) -> bool {
        let is_held_up = self.closed() > self.ledger.applied() + EPOCHS_IN_MEMORY;
        !(self.ledger.room.is_exhausted() || is_held_up && self.ledger.room.is_brimming())
    }

    /// Whether a part could run the disk out, if we took it in and were outvoted. This costs no yes vote. Small ones
    /// are left to the disk's last bytes, so that their authors are told why they fail.
    pub fn is_too_large_for_disk(&self, header: &Header, part: &Part) -> bool {
        let room = &self.ledger.room;
        part.bytes() > SMALL_PART_BYTES
            && !room.could_store(part, self.policy.held_bytes() as u64)
            && !room.takes(header.author(), part)
    }

    pub fn is_short_of_disk(&self) -> bool {
        self.ledger.room.is_spent()
    }

    /// Whether we cast no yes vote on this time, whatever the part.
    pub fn abstains(&self, ts: Timestamp) -> bool {
        !self.has_lease() || self.abstains_for_long(ts)
    }

    /// The same, but for a brief lapse of our lease. Peers are not told of that, or a stall of a second
    /// would have them give up every part that we are about to vote for.
    pub fn abstains_for_long(&self, ts: Timestamp) -> bool {
        self.gate.is_fenced(ts)
            || ts >= self.gate.tenure.retired_at()
            || !self.is_caught_up()
            || self.awaits_elders
            || !self.gate.lease.holds(self.now - BRIEF_LAPSE)
            || self.is_short_of_disk()
    }

    /// Whether our log shows that we have gone by a charter which our chain no longer has. Those whom we take
    /// for our peers may then be keys that we have seen retired.
    pub fn has_lost_links(&self) -> bool {
        self.charter.begins() < self.gate.hard_state().seats_from
    }

    /// Whether our seat is another key's by now.
    pub fn is_retired(&self) -> bool {
        self.now.max(self.clock) >= self.gate.tenure.retired_at()
    }

    /// The last moment that we know to be sealed.
    pub fn sealed_through(&self) -> Timestamp {
        self.charter.end_of(self.sealed()) - Duration::from_micros(1)
    }

    /// Whether a key that was `seated` then may start. A successor waits for a seal of its own time.
    pub fn is_due_to_start(&self, seated: Timestamp) -> bool {
        seated <= self.sealed_through().max(self.charter.born_at(self.me.shard))
    }

    /// Whether a change to these `terms` would replace a replica before the last replacement is complete.
    /// That takes a seal of the new keys' time. In one shard it takes the successor's position too, unless that
    /// is the one to be replaced. A key sends none until it has the data.
    pub fn is_premature(&self, header: &Header, terms: &Terms) -> bool {
        let charter = self.charter.at(header.ts());
        let is_awaited = |peer| self.awaits_successor(charter, peer);
        let is_unsealed = self.sealed_through() < charter.rekeyed_at();
        let mut seats = charter.rekeyed_by(terms);
        seats.any(|seat| {
            is_unsealed || (seat.shard == self.me.shard && seat.peers().any(is_awaited))
        })
    }

    /// Whether `charter` gives a peer a new key, which has yet to show us that it has the data.
    fn awaits_successor(&self, charter: &Charter, peer: ReplicaId) -> bool {
        let (seated, known) = (charter.seated(peer), self.gate.hard_state().position_of(peer.seat));
        peer != self.me
            && seated.begins > charter.born_at(peer.shard)
            && known.start.seated() < seated.version
    }

    /// How far we may prune, of what has `expired`. A seat that changes hands is one source fewer for a full copy. So
    /// from the change's commit until the successor has the data, we put no other peer in need of one. That goes
    /// by each peer's own word, so it ends when the disk gets short.
    pub fn spared_by_replacement(&self, expired: Epoch) -> Epoch {
        let (new, staying): (Vec<_>, Vec<_>) =
            self.me.peers().partition(|it| self.awaits_successor(&self.charter, *it));
        let is_pending = !new.is_empty() || self.gate.tenure.retired_at() != Timestamp::NEVER;
        let has_room = |it: Space| it.free_bytes > it.reserve_bytes + it.used_bytes / ROOMY_ONE_IN;
        if !is_pending || !has_room(self.ledger.store().space()) {
            return expired;
        }
        let oldest = self.ledger.metadata().oldest;
        let applied = staying.iter().map(|it| self.peers.applied(it.seat).unwrap_or(oldest - 1));
        applied.filter(|it| *it >= oldest - 1).fold(expired, Epoch::min)
    }

    /// Whether `header` names `part` for this shard, and it is in a form that we may log and pass on.
    pub fn is_our_part(&self, header: &Header, part: &Part) -> bool {
        header.names(self.me.shard, part) && part.may_exist(&self.charter, header.ts())
    }

    /// Whether a header is well-formed and concerns this shard.
    pub fn is_ours(&self, header: &Header) -> bool {
        header.check(&self.charter).is_ok() && header.touches(self.me.shard)
    }

    /// Whether we may vote on, or ack, a transaction of this time, now or when that comes.
    pub fn may_speak_on(&self, ts: Timestamp) -> bool {
        self.is_running()
            && self.charter.epoch_of(ts) > self.sealed()
            && self.gate.tenure.speaks_for(ts)
    }

    /// The same, now.
    pub fn may_speak_of(&self, stamp: Stamp) -> bool {
        stamp.ts <= self.clock && self.may_speak_on(stamp.ts)
    }

    /// Whether we take requests about this transaction.
    pub fn may_hear_of(&self, header: &Header) -> bool {
        self.is_ours(header)
            && self.is_listening()
            && self.epoch_of(header.stamp()) > self.sealed()
            && self.gate.tenure.speaks_for(header.ts())
    }

    /// Whether we can still take in news of this transaction.
    pub fn may_learn_of(&self, header: &Header) -> bool {
        self.is_ours(header) && self.epoch_of(header.stamp()) > self.ledger.applied_or_applying()
    }

    pub fn is_past_grace(&self, header: &Header) -> bool {
        self.clock > header.ts() + self.charter.timing().grace()
    }
}
