//! Asking peers for a part, or an outcome, that did not reach us.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Decision, Header, MemberId, Part, Party, Peer, ReplicaId, Signed, Stamp, Statement, Tally,
};

use super::Resolver;
use crate::admit::{SMALL_PART_BYTES, weight};
use crate::context::Context;
use crate::io::{Event, Timer};
use crate::safety::finality::Decided;
use crate::safety::vote_rules::Lock;
use crate::table::{Entry, Table, Talk};
use crate::vote::{self, OverQuota};

/// Attempts are this far apart at first, and further each time. None is made before the last could have been
/// answered, or a replica that is behind would be sent everything several times.
const RETRY_STEP: Duration = Duration::from_millis(30);
const LONGEST_RETRY: Duration = Duration::from_millis(500);

/// A transaction that no one vouches for may not exist, so we ask for only so many, and so often.
const UNVOUCHED_FETCHES: usize = 8_192;
const UNVOUCHED_ATTEMPTS: u32 = 6;

/// A replica that lags still fetches so many at once. It could not otherwise complete an epoch by itself.
const FEW_FETCHES: usize = 32;

/// Why we want a transaction's outcome, from the weakest reason to the strongest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Interest {
    /// We do not: the fetch is for the part.
    #[default]
    None,
    /// A part says that it read the transaction's write.
    Cited,
    /// A peer says that it committed.
    Listed,
}

#[derive(Default)]
pub(super) struct Fetch {
    attempts: u32,
    interest: Interest,
    outcomes: Tally<Decision>,
    /// One that came before anything showed that its author had sent it.
    pub part: Option<Arc<Part>>,
}

/// Whether we lack a part that an honest peer has held, and that we have a use for.
fn needs_part(entry: &Entry) -> bool {
    entry.part.is_none()
        && match entry.outcome().or(entry.verdict_says()) {
            Some(decision) => decision == Decision::Commit,
            None => entry.wants_part && entry.may_vote(),
        }
}

/// A replica that is far behind copies what is sealed, and its peers pay for pages and parts from one budget.
/// They also let go of a part once they have applied it. So of those epochs it fetches only for the next to apply, in
/// case too few peers can vouch for a copy.
fn is_worth_fetching(cx: &Context, stamp: Stamp) -> bool {
    let (epoch, next) = (cx.epoch_of(stamp), cx.ledger.applied() + 1);
    let is_far_behind = cx.lags() || cx.gate.is_behind(cx.ledger.applied());
    epoch == next || epoch > next && (epoch > cx.sealed() || !is_far_behind)
}

/// Whether a part that we need only for its writes had better be waited for, when so many are `lacking`. Its author's
/// copy is most likely in our own backlog, and a copy of its epoch will bring it if not.
fn can_wait(cx: &Context, entry: &Entry, lacking: usize) -> bool {
    let is_backlog = cx.lags() && lacking > FEW_FETCHES;
    is_backlog && !entry.wants_part && cx.epoch_of(entry.stamp) > cx.sealed()
}

impl Resolver {
    /// Sets about getting whichever of the outcome and the part we lack.
    pub fn fetch(&mut self, cx: &mut Context, table: &mut Table, stamp: Stamp) {
        self.fetch_outcome(cx, table, stamp, Interest::Listed);
    }

    /// The same for the `writer` of a version that a part has read. A crowd can make up thousands a second.
    pub(super) fn fetch_cited(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        writer: Stamp,
        author: MemberId,
    ) {
        if table.may_be_spilled(cx, writer) && !cx.may_ask_for_work(Party::Member(author)) {
            return;
        }
        let before = table.restored_bytes();
        self.fetch_outcome(cx, table, writer, Interest::Cited);
        let restored_bytes = table.restored_bytes() - before;
        cx.spend_work(Party::Member(author), restored_bytes);
        if restored_bytes > 0 && !self.fetches.contains_key(&writer) {
            table.wake_waiters(writer);
        }
    }

    fn fetch_outcome(&mut self, cx: &mut Context, table: &mut Table, stamp: Stamp, why: Interest) {
        let is_vouched = table.load(cx, stamp).is_some_and(|handle| needs_part(&table[handle]));
        if is_vouched || self.fetches.len() < UNVOUCHED_FETCHES || self.fetches.contains_key(&stamp)
        {
            let fetch = self.fetches.entry(stamp).or_default();
            let before = fetch.interest;
            fetch.interest = before.max(why);
            if before == Interest::None {
                self.ask_peers(cx, table, stamp);
            }
        }
    }

    /// The author's own copy is often only a little behind its shard's verdict, so that gets a moment.
    pub(super) fn fetch_part_if_needed(&mut self, cx: &mut Context, entry: &Entry) {
        if needs_part(entry) && !self.fetches.contains_key(&entry.stamp) {
            self.fetches.insert(entry.stamp, Fetch::default());
            let is_overdue =
                entry.wants_part || cx.clock > entry.stamp.ts + cx.policy.timeouts.urgent() * 2;
            let delay = if is_overdue { Duration::ZERO } else { cx.policy.timeouts.urgent() / 2 };
            cx.timers.set(entry.stamp, Timer::Fetch, cx.now + delay);
        }
    }

    pub(super) fn ask_peers(&mut self, cx: &mut Context, table: &Table, stamp: Stamp) {
        let lacking = self.fetches.len();
        let Some(fetch) = self.fetches.get_mut(&stamp) else { return };
        let entry = table.get(stamp);
        let is_vouched = entry.is_some_and(needs_part);
        let wants_outcome = fetch.interest > Interest::None
            && entry.is_none_or(|entry| entry.outcome().is_none())
            && (is_vouched || fetch.attempts < UNVOUCHED_ATTEMPTS);
        if !is_vouched && !wants_outcome || !is_worth_fetching(cx, stamp) {
            self.fetches.remove(&stamp);
            return;
        }
        if !wants_outcome && entry.is_some_and(|it| can_wait(cx, it, lacking)) {
            return cx.timers.set(stamp, Timer::Fetch, cx.now + LONGEST_RETRY);
        }
        // One peer at a time is asked for the part, which may be large.
        let lacks_part =
            is_vouched || fetch.part.is_none() && entry.is_none_or(|it| it.part.is_none());
        let source = source(cx, stamp, entry, fetch.attempts);
        // An honest reader had that version from peers that knew its outcome already.
        let only_listens = fetch.attempts > 0 && fetch.interest == Interest::Cited && !is_vouched;
        for peer in cx.me.peers().filter(|_| !only_listens) {
            let with_part = lacks_part && peer == source && !cx.ledger.room.is_exhausted();
            if wants_outcome || with_part {
                cx.effects.tell(peer, Peer::Fetch { stamp, with_part });
            }
        }
        fetch.attempts += 1;
        let pause = LONGEST_RETRY.min(RETRY_STEP * fetch.attempts);
        cx.timers.set(stamp, Timer::Fetch, cx.now + pause.max(cx.policy.timeouts.urgent()));
    }

    pub fn on_outcome(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        peer: ReplicaId,
        header: &Header,
        outcome: Signed,
    ) {
        let stamp = header.stamp();
        let Statement::Outcome { stamp: about, decision } = outcome.statement else { return };
        let is_open = table.get(stamp).is_none_or(|entry| entry.outcome().is_none());
        let Some(fetch) = self.fetches.get_mut(&stamp).filter(|_| about == stamp && is_open) else {
            return;
        };
        if cx.verifier.verify(peer, outcome).is_err() {
            return;
        }
        fetch.outcomes.insert(peer.seat, decision);
        if let Some(outcome) = Decided::by_vouching(stamp, &fetch.outcomes) {
            cx.events.note(Event::OutcomeFetched);
            self.learn(cx, table, header, outcome);
        }
    }

    pub fn on_part(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        header: &Header,
        part: Arc<Part>,
    ) {
        let stamp = header.stamp();
        let is_vouched = |it: &Entry| it.talk.vouched_at.is_some() && it.part.is_none();
        if let Some(handle) = table.find(stamp).filter(|it| is_vouched(&table[*it]))
            && table[handle].may_vote()
        {
            // A peer may offer it before we would have asked.
            table[handle].wants_part = true;
            self.fetch_part_if_needed(cx, &table[handle]);
        }
        let Some(fetch) = self.fetches.get_mut(&stamp) else { return };
        if !cx.may_learn_of(header) || !cx.is_our_part(header, &part) {
            return;
        }
        cx.events.note(Event::PartFetched);
        if table.load(cx, stamp).is_some_and(|handle| needs_part(&table[handle])) {
            // If its author's limits refuse it, the shard's verdict will bring it all the same.
            if vote::take_part(cx, table, header, part, Default::default(), OverQuota::Refuse)
                .is_err()
            {
                let handle = table.load_or_add(cx, header);
                table[handle].wants_part = false;
            }
        } else {
            // Nothing shows that its author sent it, so it must never be voted on.
            fetch.part = Some(part).filter(|part| weight(Some(part)) <= SMALL_PART_BYTES);
        }
    }
}

/// Whom to ask for a part. Those that we heard vote yes go first, since the author chose the id.
fn source(cx: &Context, stamp: Stamp, entry: Option<&Entry>, attempt: u32) -> ReplicaId {
    let mut peers = Vec::from_iter(cx.me.peers());
    peers.rotate_left(stamp.id.leader(0).index() % (REPLICAS - 1));
    let has_voted_yes = |peer: &ReplicaId| {
        entry.and_then(|it| it.talk.votes.get(peer.seat)).is_some_and(|vote| vote.round == 0)
    };
    peers.sort_by_key(|peer| (cx.is_absent(peer.seat), !has_voted_yes(peer)));
    peers[attempt as usize % peers.len()]
}

/// Sends a small part that is in someone's way to the peers that we have not heard on it. They would fetch it
/// after a wait, but an author that leaves out three could hold a key for that long again and again.
pub(super) fn offer(cx: &mut Context, entry: &Entry) {
    let Some(part) = entry.part.as_ref().filter(|_| entry.charge.bytes <= SMALL_PART_BYTES) else {
        return;
    };
    let Talk { votes, acks, vouched_at, .. } = &entry.talk;
    let is_unheard = |peer: &ReplicaId| votes.get(peer.seat).or(acks.get(peer.seat)).is_none();
    let is_short = vouched_at.is_some() && entry.rounds().cert().is_none();
    for peer in cx.me.peers().filter(|peer| is_short && is_unheard(peer)) {
        cx.effects.tell(peer, Peer::Part { header: entry.header().clone(), part: part.clone() });
    }
}

pub(crate) fn on_fetch(
    cx: &mut Context,
    table: &mut Table,
    peer: ReplicaId,
    stamp: Stamp,
    with_part: bool,
) {
    let may_send_part = with_part && cx.may_ask_for_work(Party::Replica(peer));
    let Some(entry) = table.load(cx, stamp).map(|handle| &table[handle]) else { return };
    let Some(header) = entry.header.clone() else { return };
    let is_held = matches!(entry.lock, Lock::Prepared | Lock::Committed);
    if let Some(part) = entry.part.clone().filter(|_| may_send_part && is_held) {
        cx.spend_work(Party::Replica(peer), part.bytes());
        cx.effects.tell(peer, Peer::Part { header: header.clone(), part });
    }
    if let Some(outcome) = entry.outcome_statement() {
        cx.effects.tell_signed([peer], outcome, |outcome| Peer::Outcome { header, outcome });
    }
}
