//! Telling peers of the adds that have committed.
//!
//! Four votes commit, so an author can keep a transaction from two replicas. If it wrote a record, they
//! fetch it when someone cites that version. But nothing cites an add, and until they have it they
//! disagree with the rest on its counter. At least three honest replicas held it, so they say so.

use std::collections::BTreeSet;

use ledgerline_protocol::lists::NAMED_ADDS;
use ledgerline_protocol::quorum::VOUCH;
use ledgerline_protocol::{Decision, Peer, ReplicaId, Stamp, Write};

use crate::context::Context;
use crate::io::BySeat;
use crate::safety::finality::Decided;
use crate::safety::vote_rules::Lock;
use crate::txn::Transactions;

/// How many names we keep of each peer's, while we wait for a second.
const REMEMBERED: usize = 4 * NAMED_ADDS;

#[derive(Default)]
pub(crate) struct Spreading {
    /// What we are to name at the end of this tick.
    news: Vec<Stamp>,
    /// The newest that each peer has named, of those that we did not hold.
    named_by: BySeat<BTreeSet<Stamp>>,
}

impl Spreading {
    /// Says whether the name is new. One that is too old to keep is not, or it would be new every time.
    fn remember(&mut self, peer: ReplicaId, stamp: Stamp) -> bool {
        let named = &mut self.named_by[peer.seat];
        named.insert(stamp) && (named.len() <= REMEMBERED || named.pop_first() != Some(stamp))
    }
}

impl Transactions {
    /// We are about to learn an outcome, which some peers may have had no vote in.
    pub(crate) fn spread(&mut self, outcome: Decided) {
        let held = self.table.get(&outcome.stamp()).filter(|it| it.lock == Lock::Prepared);
        let mut writes = held.iter().flat_map(|it| &it.part).flat_map(|part| part.writes());
        if outcome.decision() == Decision::Commit
            && writes.any(|(_, write)| matches!(write, Write::Add(_)))
        {
            self.spreading.news.push(outcome.stamp());
        }
    }

    pub fn name_adds(&mut self, cx: &mut Context) {
        for stamps in std::mem::take(&mut self.spreading.news).chunks(NAMED_ADDS) {
            cx.me.peers().for_each(|peer| cx.effects.tell(peer, Peer::Added(stamps.to_vec())));
        }
    }

    /// A fetch is dozens of messages, so it takes the word of two. What we hold, we would finish anyway.
    pub fn on_added(&mut self, cx: &mut Context, peer: ReplicaId, stamps: Vec<Stamp>) {
        for stamp in stamps {
            let is_held = |lock| matches!(lock, Lock::Prepared | Lock::Committed);
            if self.table.get(&stamp).is_some_and(|it| is_held(it.lock))
                || cx.epoch_of(stamp) <= cx.sealed()
                || !cx.is_listening()
            {
                continue;
            }
            let is_new = self.spreading.remember(peer, stamp);
            let named_by = &self.spreading.named_by;
            let witnesses =
                Vec::from_iter(cx.me.peers().filter(|it| named_by[it.seat].contains(&stamp)));
            if is_new && witnesses.len() == VOUCH {
                self.fetch(cx, stamp);
                // One of these has the part. The fetch would try peers in an order that the author chose.
                for witness in witnesses {
                    cx.effects.tell(witness, Peer::Fetch { stamp, with_part: true });
                }
            }
        }
    }
}
