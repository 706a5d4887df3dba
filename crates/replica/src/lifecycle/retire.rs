//! Passing a seat from one key to the next.
//!
//! Only the old key can speak for its own time, and without it a silent liar could keep what was in
//! flight undecided for ever. So replicas keep to the old keys until that time is sealed.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Address, Charter, Epoch, Message, Peer, Seal};

use super::Lifecycle;
use crate::context::Context;

/// Seals that something else holds up must not keep a successor out for good. This also bounds how
/// old a key can be that a replica with an empty disk will listen to.
const LONGEST_RETIREMENT: Duration = Duration::from_secs(300);

impl Lifecycle {
    /// The version of the charter whose replicas we are to be connected with.
    pub fn seats<'a>(&self, cx: &'a Context) -> &'a Arc<Charter> {
        let shown = self.startup.as_ref().map_or(Epoch(0), |startup| startup.sealed);
        let unsealed = cx.charter.end_of(cx.sealed().max(shown));
        cx.charter.shared_at(unsealed.clamp(cx.now - LONGEST_RETIREMENT, cx.now))
    }

    /// Whether a message that has just arrived vouches for a seat that is no longer its sender's.
    /// The old key may not have heard of the change, so it cannot be left to keep quiet by itself.
    pub fn is_vouching_out_of_turn(&self, cx: &Context, from: Address, message: &Message) -> bool {
        let (Address::Replica(peer), Message::Peer(message)) = (from, message) else {
            return false;
        };
        let seated = cx.charter.at(cx.now.max(cx.clock));
        matches!(**message, Peer::Welcome(_) | Peer::Witnessed(_) | Peer::HandOver(_))
            && peer.shard == cx.me.shard
            && self.seats(cx).replica(peer).key != seated.replica(peer).key
    }

    /// A replica that was away may need a successor's answer in order to start, and may not write
    /// to its log before that.
    pub(super) fn see_seal_while_starting(&mut self, cx: &mut Context, seal: &Seal) {
        let is_behind = self.seats(cx).version() < cx.charter.at(cx.now).version();
        if let Some(startup) = &mut self.startup
            && is_behind
            && seal.report.shard == cx.me.shard
            && seal.clone().verify(&mut cx.verifier).is_ok()
        {
            startup.sealed = startup.sealed.max(seal.report.epoch);
        }
    }
}
