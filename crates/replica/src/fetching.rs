//! Asking peers for an outcome, or for a committed part, that did not reach us.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{
    Decision, Header, Part, Party, Peer, ReplicaId, Signed, Stamp, Statement,
};

use crate::alarms::Alarm;
use crate::claims::Hold;
use crate::peers::BySeat;
use crate::{Event, Replica, Store};

/// Attempts are this far apart at first, and further each time.
const RETRY_STEP: Duration = Duration::from_millis(30);
const LONGEST_RETRY: Duration = Duration::from_millis(500);

/// A transaction that no one vouches for may not exist, so we ask for only so many, and so often.
const UNVOUCHED_FETCHES: usize = 8_192;
const UNVOUCHED_ATTEMPTS: u32 = 6;

/// A part that comes before the outcome is kept only if it is small. Others are asked for again.
const EARLY_PART_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Fetch {
    attempts: u32,
    outcomes: BySeat<Option<Decision>>,
    pub part: Option<Arc<Part>>,
}

impl<S: Store> Replica<S> {
    /// Sets about getting whichever of the outcome and the part we lack.
    pub(crate) fn fetch(&mut self, stamp: Stamp) {
        let committed = self.find(stamp).is_some_and(|known| known.lacks_committed_part());
        let has_room = committed || self.fetches.len() < UNVOUCHED_FETCHES;
        if has_room && !self.fetches.contains_key(&stamp) {
            self.fetches.insert(stamp, Box::default());
            self.fetch_again(stamp);
        }
    }

    pub(crate) fn fetch_again(&mut self, stamp: Stamp) {
        let known = self.transactions.get(&stamp);
        let needs_outcome = known.is_none_or(|known| known.outcome.is_none());
        let committed = known.is_some_and(|known| known.lacks_committed_part());
        let Some(fetch) = self.fetches.get_mut(&stamp) else { return };
        if !committed && (!needs_outcome || fetch.attempts >= UNVOUCHED_ATTEMPTS) {
            self.fetches.remove(&stamp);
            return;
        }
        // One peer at a time is asked for the part, which may be large.
        let needs_part = fetch.part.is_none() && known.is_none_or(|known| known.part.is_none());
        let turn = (stamp.id.leader(0).index() + fetch.attempts as usize) % (REPLICAS - 1);
        for (number, peer) in self.me.peers().enumerate() {
            let with_part = needs_part && number == turn;
            if needs_outcome || with_part {
                self.effects.tell(peer, Peer::Fetch { stamp, with_part });
            }
        }
        fetch.attempts += 1;
        self.alarms.set(
            stamp,
            Alarm::Fetch,
            self.now + LONGEST_RETRY.min(RETRY_STEP * fetch.attempts),
        );
    }

    pub(crate) fn on_fetch(&mut self, peer: ReplicaId, stamp: Stamp, with_part: bool) {
        let may_send_part =
            with_part && self.budgets.may_ask_for_work(Party::Replica(peer), self.now);
        let Some(known) = self.find(stamp) else { return };
        let (header, outcome) = (known.header.clone(), known.outcome_statement());
        let held = matches!(known.hold, Hold::Prepared | Hold::Committed);
        if let Some(part) = known.part.clone().filter(|_| may_send_part && held) {
            self.budgets.spend_work(Party::Replica(peer), self.now, part.bytes());
            self.effects.tell(peer, Peer::Part { header: header.clone(), part });
        }
        if let Some(outcome) = outcome {
            self.effects.tell_signed([peer], outcome, |outcome| Peer::Outcome { header, outcome });
        }
    }

    pub(crate) fn on_outcome(&mut self, peer: ReplicaId, header: &Header, outcome: Signed) {
        let stamp = header.stamp();
        let Statement::Outcome { stamp: about, decision } = outcome.statement else { return };
        if about != stamp {
            return;
        }
        if let Some(known) = self.find(stamp).filter(|known| known.outcome.is_some()) {
            known.known_to[peer.seat] = true;
            return;
        }
        if self.fallbacks.contains_key(&stamp) {
            self.fetch(stamp);
        }
        if !self.fetches.contains_key(&stamp) || self.verifier.verify(peer, outcome).is_err() {
            return;
        }
        let outcomes = &mut self.fetches.get_mut(&stamp).expect("just seen").outcomes;
        outcomes[peer.seat] = Some(decision);
        if outcomes.present().filter(|said| **said == decision).count() >= VOUCH {
            self.events.note(Event::OutcomeFetched);
            self.learn(header, decision);
        }
    }

    pub(crate) fn on_part(&mut self, header: &Header, part: Arc<Part>) {
        let stamp = header.stamp();
        let wanted = self.fetches.contains_key(&stamp) && self.may_learn_of(header);
        if !wanted || !header.names(self.me.shard, &part) {
            return;
        }
        self.events.note(Event::PartFetched);
        if self.find(stamp).is_some_and(|known| known.lacks_committed_part()) {
            self.take_committed_part(header, part);
        } else if let Some(fetch) = self.fetches.get_mut(&stamp) {
            // It did not come from its author, so it must never be voted on as if it had.
            fetch.part = Some(part).filter(|part| part.bytes() <= EARLY_PART_BYTES);
        }
    }
}
