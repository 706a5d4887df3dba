//! What voting and finishing keep about a transaction until its outcome. None of it is logged or spilled.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, LazyLock};

use ledgerline_protocol::{Approvals, Part, Reason, ReplicaId, Stamp, Timestamp};

use super::{Handle, Table};
use crate::admit::{Ending, Usage};
use crate::context::{Context, Words};
use crate::io::Timer;
use crate::safety::descriptor::Descriptor;
use crate::safety::finality::Decided;
use crate::safety::txn_state::Fact;
use crate::safety::vote_rules::Validity;

/// What the readers have been asked about a part, and have said.
#[derive(Default)]
pub(crate) struct Fetching {
    pub words: Words,
    pub is_waiting: bool,
    /// How many errands it has had since it was last judged.
    pub errands: u8,
    pub was_cut_short: bool,
}

#[derive(Default)]
pub(crate) struct Pending {
    pub usage: Usage,
    /// Kept, since a part that has to wait is judged again and again.
    pub validity: Option<Validity>,
    pub descriptor: Option<Box<Descriptor>>,
    pub fetching: Fetching,
    /// Whether its part has come in time for a vote, and whether it is still waiting for that.
    pub was_taken_in: bool,
    pub is_unvoted: bool,
    /// Whether it was backdated when it came, by our own clock.
    pub came_late: bool,
    /// Whether it is waiting here for a pause, or because its author is overdrawn.
    pub is_held_back: bool,
    /// The limit of its present wait for a key or a pause, by the shard's clock.
    pub waits_until: Option<Timestamp>,
    /// Whether it has had its keys reserved while it waited.
    pub has_reserved: bool,
    /// Why we abstain on it, if we do.
    pub abstains: Option<Reason>,
    /// Whether it was waiting for a key when round 0 ended here.
    pub was_dequeued: bool,
    /// Whether its author has asked for a no vote.
    pub is_withdrawn: bool,
    /// The last writer of a version that it read for which we have asked our peers.
    pub awaited_writer: Option<Box<Stamp>>,
    /// The other shards that have said yes.
    pub approvals: Approvals,
    pub ending: Ending,
    /// Whether our turn to finish it has come before our shard's verdict.
    pub awaits_verdict: bool,
    /// Whether we have asked our peers for its outcome, in place of finishing it.
    pub has_asked_peers: bool,
    /// Who has sent our finishers an ack or a verdict, unverified. This serves only to tell operators.
    pub answered: BTreeSet<ReplicaId>,
}

impl Pending {
    pub fn note_ending(&mut self, ending: Ending) {
        self.ending = self.ending.max(ending);
    }
}

/// An entry waits for its outcome for a fiftieth of its life, so this takes memory only from its first change until then.
#[derive(Default)]
pub(crate) struct PendingBox(Option<Box<Pending>>);

impl PendingBox {
    /// Leaves it as new.
    pub fn take(&mut self) -> Option<Box<Pending>> {
        self.0.take()
    }
}

impl Deref for PendingBox {
    type Target = Pending;

    fn deref(&self) -> &Pending {
        static NEW: LazyLock<Pending> = LazyLock::new(Pending::default);
        self.0.as_deref().unwrap_or_else(|| &NEW)
    }
}

impl DerefMut for PendingBox {
    fn deref_mut(&mut self) -> &mut Pending {
        self.0.get_or_insert_default()
    }
}

impl Table {
    /// Gives an entry the part that its header names, if it has committed without.
    pub fn keep_committed_part(&mut self, cx: &mut Context, handle: Handle, part: Arc<Part>) {
        let entry = &self[handle];
        let outcome = Decided::recalled(entry.stamp, entry.state());
        if let Some(outcome) = outcome.filter(|_| entry.lacks_committed_part()) {
            self.keep_part(cx, handle, part);
            self.record(cx, handle, Fact::outcome(outcome));
        }
    }

    /// Has a held transaction finished soon. A read or a part `is_waiting` for it, or else a seal is.
    pub fn hasten(&mut self, cx: &mut Context, stamp: Stamp, is_waiting: bool) {
        self.hasten_from(cx, stamp, is_waiting, Timestamp::default());
    }

    /// The same, but no replica is to begin before it has stalled.
    pub fn hasten_once_stalled(&mut self, cx: &mut Context, stamp: Stamp) {
        let stalls_at = cx.policy.timeouts.stalls_at(stamp, cx.now, cx.clock);
        self.hasten_from(cx, stamp, true, stalls_at);
    }

    fn hasten_from(&mut self, cx: &mut Context, stamp: Stamp, is_waiting: bool, from: Timestamp) {
        let Some(handle) = self.find(stamp) else { return };
        let usage = &mut self[handle].pending.usage;
        if let Some(at) = cx.policy.hasten(usage, is_waiting, cx.turn(stamp), cx.now) {
            cx.timers.set(stamp, Timer::Finish, at.max(from));
        }
    }
}
