//! Passing a seat from one key to the next. Section 10 of the protocol.
//!
//! Only the old key can speak for its own time, and without it a silent liar could keep what was in
//! flight undecided for ever. So replicas keep to the old keys until that time is sealed.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Address, Charter, Epoch, Message, Peer, Seal};

use crate::replica::Stage;
use crate::{Replica, Store};

/// Seals that something else holds up must not keep a successor out for good. This also bounds how
/// old a key can be that a replica with an empty disk will listen to.
const LONGEST_RETIREMENT: Duration = Duration::from_secs(300);

impl<S: Store> Replica<S> {
    /// The version of the charter whose replicas we are to be connected with. It goes for other
    /// shards' seats too, since we need their old keys only for what we have yet to seal.
    pub fn seats(&self) -> &Arc<Charter> {
        let shown = match &self.stage {
            Stage::Starting(starting) => starting.sealed,
            _ => Epoch(0),
        };
        let unsealed = self.charter.end_of(self.standing().sealed.max(shown));
        self.charter.shared_at(unsealed.clamp(self.now - LONGEST_RETIREMENT, self.now))
    }

    /// Whether our seat is another key's by now. We then stay only to settle our own time, and must
    /// not be counted on for anything that our successor might do unknown to us.
    pub fn is_retired(&self) -> bool {
        self.now.max(self.clock) >= self.amending.retired_at()
    }

    /// Whether a message that has just arrived vouches for a seat that is no longer its sender's.
    /// The old key may not have heard of the change, so it cannot be left to keep quiet by itself.
    pub(crate) fn is_vouching_out_of_turn(&self, from: Address, message: &Message) -> bool {
        let (Address::Replica(peer), Message::Peer(message)) = (from, message) else {
            return false;
        };
        let seated = self.charter.at(self.now.max(self.clock));
        matches!(**message, Peer::Welcome(_) | Peer::Witnessed(_) | Peer::HandOver(_))
            && peer.shard == self.me.shard
            && self.seats().replica(peer).key != seated.replica(peer).key
    }

    /// A replica that was away may need a successor's answer in order to start, and may not write
    /// to its log before that.
    pub(crate) fn see_seal_while_starting(&mut self, seal: &Seal) {
        let is_behind = self.seats().version() < self.charter.at(self.now).version();
        if let Stage::Starting(starting) = &mut self.stage
            && is_behind
            && seal.report.shard == self.me.shard
            && seal.clone().verify(&mut self.verifier).is_ok()
        {
            starting.sealed = starting.sealed.max(seal.report.epoch);
        }
    }
}
