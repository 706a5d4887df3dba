//! Asking peers for an outcome, or for a committed or appealed part, that did not reach us.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Decision, Header, Part, Party, Peer, ReplicaId, Signed, Stamp, Statement, Tally,
};

use crate::admit::{SPARE_PART_BYTES, Work, weight};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::vote_rules::Lock;
use crate::txn::Transactions;

/// Attempts are this far apart at first, and further each time.
const RETRY_STEP: Duration = Duration::from_millis(30);
const LONGEST_RETRY: Duration = Duration::from_millis(500);

/// A transaction that no one vouches for may not exist, so we ask for only so many, and so often.
const UNVOUCHED_FETCHES: usize = 8_192;
const UNVOUCHED_ATTEMPTS: u32 = 6;

/// While there are more fetches than this, we ask only once for what only a part has cited.
const FEW_FETCHES: usize = 256;

#[derive(Default)]
pub(crate) struct Fetch {
    attempts: u32,
    is_only_cited: bool,
    outcomes: Tally<Decision>,
    pub part: Option<Arc<Part>>,
}

impl Transactions {
    /// Sets about getting whichever of the outcome and the part we lack.
    pub fn fetch(&mut self, cx: &mut Context, stamp: Stamp) {
        let committed = self.load(cx, stamp).is_some_and(|known| known.lacks_committed_part());
        let has_room = committed || self.fetches.len() < UNVOUCHED_FETCHES;
        if let Some(fetch) = self.fetches.get_mut(&stamp) {
            fetch.is_only_cited = false;
        } else if has_room {
            self.fetches.insert(stamp, Box::default());
            self.fetch_again(cx, stamp);
        }
    }

    /// The same for the writer of a version that a part has read. A crowd can make up thousands a second.
    pub(crate) fn fetch_cited(&mut self, cx: &mut Context, writer: Stamp) {
        if !self.fetches.contains_key(&writer) {
            self.fetch(cx, writer);
            self.fetches.entry(writer).and_modify(|fetch| fetch.is_only_cited = true);
        }
    }

    pub(crate) fn fetch_again(&mut self, cx: &mut Context, stamp: Stamp) {
        let known = self.table.get(&stamp);
        let needs_outcome = known.is_none_or(|known| known.state.outcome().is_none());
        let committed = known.is_some_and(|known| known.lacks_committed_part());
        let are_many = self.fetches.len() > FEW_FETCHES;
        let Some(fetch) = self.fetches.get_mut(&stamp) else { return };
        if !committed && (!needs_outcome || fetch.attempts >= UNVOUCHED_ATTEMPTS) {
            self.fetches.remove(&stamp);
            return;
        }
        // One peer at a time is asked for the part, which may be large.
        let needs_part = fetch.part.is_none() && known.is_none_or(|known| known.part.is_none());
        let turn = (stamp.id.leader(0).index() + fetch.attempts as usize) % (REPLICAS - 1);
        let only_listens = are_many && fetch.is_only_cited && !committed;
        for (number, peer) in cx.me.peers().enumerate().filter(|_| !only_listens) {
            let with_part = needs_part && number == turn;
            if needs_outcome || with_part {
                cx.effects.tell(peer, Peer::Fetch { stamp, with_part });
            }
        }
        fetch.attempts += 1;
        cx.timers.set(stamp, Timer::Fetch, cx.now + LONGEST_RETRY.min(RETRY_STEP * fetch.attempts));
    }

    /// A peer that asks for the outcome of what we hold is waiting for it, so we see that it gets finished.
    pub fn on_fetch(&mut self, cx: &mut Context, peer: ReplicaId, stamp: Stamp, with_part: bool) {
        let may_send_part = with_part && cx.may_ask_for_work(Party::Replica(peer));
        let Some(known) = self.load(cx, stamp) else { return };
        let (header, outcome) = (known.header.clone(), known.outcome_statement());
        let held = matches!(known.lock, Lock::Prepared | Lock::Committed);
        if let Some(part) = known.part.clone().filter(|_| may_send_part && held) {
            cx.spend_work(Party::Replica(peer), part.bytes());
            cx.effects.tell(peer, Peer::Part { header: header.clone(), part });
        }
        if let Some(outcome) = outcome {
            cx.effects.tell_signed([peer], outcome, |outcome| Peer::Outcome { header, outcome });
        } else {
            let stalls_at = cx.policy.stalls_at(stamp, cx.now, cx.clock);
            self.hasten_from(cx, stamp, false, stalls_at);
        }
    }

    pub fn on_outcome(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        header: &Header,
        outcome: Signed,
    ) {
        let stamp = header.stamp();
        let Statement::Outcome { stamp: about, decision } = outcome.statement else { return };
        if about != stamp {
            return;
        }
        if let Some(known) = self.load(cx, stamp).filter(|known| known.state.outcome().is_some()) {
            known.known_to[peer.seat] = true;
            return;
        }
        // A liar can make up both, and each fetch is dozens of messages.
        if self.fallbacks.contains_key(&stamp)
            && !self.fetches.contains_key(&stamp)
            && cx.policy.spend_one(Party::Replica(peer), Work::Hearsay, cx.now)
        {
            self.fetch(cx, stamp);
        }
        if !self.fetches.contains_key(&stamp) || cx.verifier.verify(peer, outcome).is_err() {
            return;
        }
        let outcomes = &mut self.fetches.get_mut(&stamp).expect("just seen").outcomes;
        outcomes.insert(peer.seat, decision);
        if let Some(outcome) = Decided::by_vouching(stamp, outcomes) {
            cx.events.note(Event::OutcomeFetched);
            self.learn(cx, header, outcome);
        }
    }

    pub fn on_part(&mut self, cx: &mut Context, header: &Header, part: Arc<Part>) {
        let stamp = header.stamp();
        let wanted = self.fetches.contains_key(&stamp) && cx.may_learn_of(header);
        if !wanted || !header.names(cx.me.shard, &part) {
            return;
        }
        cx.events.note(Event::PartFetched);
        if self.load(cx, stamp).is_some_and(|known| known.lacks_committed_part()) {
            self.take_committed_part(cx, header, part);
        } else if self.wants_appealed_part(stamp) {
            self.keep_part(cx, header, part);
            self.due.insert(stamp);
        } else if let Some(fetch) = self.fetches.get_mut(&stamp) {
            // It did not come from its author, so it must never be voted on as if it had.
            fetch.part = Some(part).filter(|part| weight(Some(part)) <= SPARE_PART_BYTES);
        }
    }
}
