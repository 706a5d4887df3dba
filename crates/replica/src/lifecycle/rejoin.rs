//! Rejoining with a stale disk: taking over from peers the votes that we may have lost.
//!
//! A transaction that committed with our lost vote had two other honest voters, and any four peers
//! include one of them. Once those four have closed through our fence, they list it or have sealed it.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::quorum::{CONSULTED, REMEMBERING};
use ledgerline_protocol::{
    Decision, HandOver, Listed, Memory, Party, Peer, Position, ReplicaId, Seat, Stamp, Tag, Tally,
    Timestamp, TransactionId,
};

use super::{Lifecycle, witness};
use crate::admit::{PASSING_WORK_BYTES, verdict_work_bytes, weight, whole_room_bytes};
use crate::context::Context;
use crate::epoch::Epochs;
use crate::io::{BySeat, Effects, Event};
use crate::safety::finality::Decided;
use crate::safety::sign_gate::Stage;
use crate::safety::vote_rules::Verdict;
use crate::state::page_format::{PAGE_BYTES, PAGE_ROWS};
use crate::txn::{Transaction, Transactions};

const ASK_EVERY: Duration = Duration::from_millis(250);

/// Peers must say that they have lost their disks within this time of each other.
const ROLL_CALL: Duration = Duration::from_secs(1);

/// We go on with one page until checking its parts has cost so much, in bytes of reading.
const CHECKED_BYTES: usize = 16 << 20;

/// A peer is asked for no more while this much of what it alone listed is still unsettled. That may
/// wait for another shard, so the cap rises by as much again for each while that it keeps us waiting,
/// until it is past all that an honest peer has room for.
const UNSETTLED_BYTES: usize = 48 << 20;
const RAISE_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Rejoin {
    sources: BySeat<Source>,
    /// Transactions that peers have listed as committed, while they are unsettled here.
    said_committed: BTreeMap<Stamp, Tally<Decision>>,
    /// The `Hello` that a newcomer has sent last, and when the next is due.
    nonce: Tag,
    next_roll_call: Timestamp,
}

#[derive(Default)]
struct Source {
    after: Option<Stamp>,
    ask_at: Timestamp,
    listed_all: bool,
    /// By its answer to the last roll call.
    is_lost: bool,
    /// When the key that sent its last page took the seat.
    seated_at: Timestamp,
    /// A peer hands over the others' positions, and has to tell us its own itself.
    position: Option<Position>,
    /// What it alone has listed, and the weight of each.
    unsettled: BTreeMap<Stamp, usize>,
    /// What has been added to its cap, and since when it has been at that cap.
    raised_bytes: usize,
    full_since: Option<Timestamp>,
}

impl Source {
    fn is_full(&self) -> bool {
        self.unsettled.values().sum::<usize>() >= UNSETTLED_BYTES + self.raised_bytes
    }

    fn review_cap(&mut self, cx: &Context, txns: &Transactions) {
        self.unsettled.retain(|stamp, _| txns.unsettled().contains(stamp));
        self.full_since = self.is_full().then(|| self.full_since.unwrap_or(cx.now));
        if self.full_since.take_if(|since| cx.now >= *since + RAISE_AFTER).is_some() {
            let room = whole_room_bytes(cx.charter.terms().members.len());
            self.raised_bytes = room.min(self.raised_bytes + UNSETTLED_BYTES);
        }
    }

    /// We may have witnessed its key before our loss, and a predecessor cannot speak for that.
    fn is_complete(&self) -> bool {
        self.listed_all && self.position.is_some_and(|it| it.started >= self.seated_at)
    }
}

impl Rejoin {
    pub fn after(nonce: Tag) -> Rejoin {
        Rejoin { nonce, ..Rejoin::default() }
    }

    /// A newcomer whose predecessor's time is sealed has only positions to take over. Beside two lost
    /// disks it makes do with the other 3, or none of them could ever rejoin. Those 3 include a witness
    /// of each of the two, and are honest: either one of the two lies, or no one does.
    fn is_complete(&self, cx: &Context) -> bool {
        let sources = || Seat::all().map(|seat| &self.sources[seat]);
        let complete = sources().filter(|it| it.is_complete()).count();
        let accounted = sources().filter(|it| it.is_complete() || it.is_lost).count();
        let makes_do = has_no_votes_to_take_over(cx) && accounted > CONSULTED;
        complete >= if makes_do { REMEMBERING } else { CONSULTED }
    }

    fn call_the_roll(&mut self, cx: &mut Context) {
        if cx.now < self.next_roll_call || !has_no_votes_to_take_over(cx) {
            return;
        }
        (self.nonce, self.next_roll_call) = (self.nonce.wrapping_add(1), cx.now + ROLL_CALL);
        for peer in cx.me.peers() {
            self.sources[peer.seat].is_lost = false;
            cx.effects.tell(peer, Peer::Hello { nonce: self.nonce });
        }
    }

    pub fn note_memory_of(&mut self, peer: Seat, nonce: Tag, memory: Memory) {
        self.sources[peer].is_lost |= nonce == self.nonce && memory == Memory::Lost;
    }

    pub fn note_position_from(&mut self, peer: Seat, position: Position) {
        self.sources[peer].position = Some(position);
    }
}

fn has_no_votes_to_take_over(cx: &Context) -> bool {
    let seated_at = cx.gate.tenure.seated_at();
    cx.gate.hard_state().fence == seated_at && cx.charter.end_of(cx.sealed()) >= seated_at
}

pub(crate) fn on_want_hand_over(
    cx: &mut Context,
    txns: &Transactions,
    epochs: &Epochs,
    peer: ReplicaId,
    fence: Timestamp,
    after: Option<Stamp>,
) {
    let (party, sealed) = (Party::Replica(peer), cx.sealed());
    let seal = epochs.newest_seal(cx).cloned();
    // Once all of that time is sealed, a hand-over promises nothing.
    let binds = cx.charter.end_of(sealed) < fence;
    let able = cx.gate.stage() == Stage::Running
        && (cx.gate.lease.holds(cx.now) || !binds)
        && cx.charter.epoch_of(fence) <= cx.closed()
        && seal.as_ref().map(|seal| seal.report.epoch).unwrap_or_default() == sealed
        && cx.may_ask_for_work(party);
    if !able {
        return;
    }
    cx.gate.note_handed_over(peer.seat, fence);
    let start = cx.stamps(sealed, sealed).end.max(after.map(Stamp::next).unwrap_or_default());
    let end = Stamp { ts: fence + Duration::from_micros(1), id: TransactionId::default() };
    let (listed, work_bytes, more) = list_held(cx, txns, start, end.max(start));
    // Even an empty page takes a seek in the store and a sync of the log.
    cx.spend_work(party, work_bytes.max(PAGE_BYTES));
    let positions = cx.gate.hard_state().witnessed.words().cloned().collect();
    let charter = cx.charter.version();
    let hand_over = HandOver { fence, after, charter, seal, listed, more, positions };
    let tell = if binds { Effects::tell_after_witnesses } else { Effects::tell_after_sync };
    tell(&mut cx.effects, peer, Peer::HandOver(hand_over));
}

/// A page of what we hold from `start` on, in memory or spilled; its cost; and whether it is full.
fn list_held(
    cx: &Context,
    txns: &Transactions,
    mut start: Stamp,
    end: Stamp,
) -> (Vec<Listed>, usize, bool) {
    let (mut page, mut bytes, mut passed) = (Vec::new(), 0, 0);
    while start < end {
        let spilled = txns.spilled_commits(cx, start..end);
        let next = spilled.last().map_or(end, |last| last.header().stamp().next());
        passed += spilled.len();
        let in_memory = txns.range(start..next).inspect(|_| passed += 1);
        let in_memory = in_memory.filter_map(Transaction::listed);
        let mut held: Vec<Listed> = in_memory
            .take(PAGE_ROWS)
            .chain(spilled.iter().filter_map(Transaction::listed))
            .collect();
        held.sort_by_key(|listed| listed.header.stamp());
        for listed in held {
            let size = weight(Some(&listed.part));
            if !page.is_empty() && bytes + size > PAGE_BYTES {
                return (page, bytes + passed * PASSING_WORK_BYTES, true);
            }
            bytes += size;
            page.push(listed);
        }
        start = next;
    }
    (page, bytes + passed * PASSING_WORK_BYTES, false)
}

impl Lifecycle {
    pub fn rejoin(&mut self, cx: &mut Context, txns: &Transactions, epochs: &Epochs) {
        let fence = cx.gate.hard_state().fence;
        let Some(rejoin) = &mut self.rejoin else { return };
        if rejoin.is_complete(cx) {
            cx.events.note(Event::Rejoined);
            self.rejoin = None;
            cx.gate.rejoin();
            // That syncs the log, so the hand-over is durable before anything is answered from it.
            return witness::publish_position(cx);
        }
        // During a long copy the seals usually pass the fence, and leave nothing to hand over. And a
        // successor must have the data before its position lets another seat's key be replaced.
        // In a gap it has all the data, and the missing seals may need its reports.
        let applied = cx.ledger.applied();
        if applied < cx.gate.resume_at() && !epochs.is_in_a_gap(cx, applied + 1) {
            return;
        }
        rejoin.call_the_roll(cx);
        for peer in cx.me.peers() {
            let source = &mut rejoin.sources[peer.seat];
            if source.listed_all || cx.now < source.ask_at {
                continue;
            }
            source.ask_at = cx.now + ASK_EVERY;
            source.review_cap(cx, txns);
            if !source.is_full() {
                cx.effects.tell(peer, Peer::WantHandOver { fence, after: source.after });
            }
        }
        rejoin.said_committed.retain(|stamp, _| txns.unsettled().contains(stamp));
    }

    pub fn on_hand_over(
        &mut self,
        cx: &mut Context,
        txns: &mut Transactions,
        epochs: &mut Epochs,
        peer: ReplicaId,
        hand_over: HandOver,
    ) {
        let HandOver { fence, after, charter, seal, listed, more, positions } = hand_over;
        let Some(rejoin) = &self.rejoin else { return };
        let source = &rejoin.sources[peer.seat];
        let expected = (fence, after) == (cx.gate.hard_state().fence, source.after)
            && charter <= cx.charter.version()
            && !source.listed_all
            && !source.is_full();
        if !expected || !seal.is_none_or(|seal| epochs.offer_seal(cx, txns, seal)) {
            return;
        }
        let others = positions.into_iter().filter(|signed| signed.signature.seat != cx.me.seat);
        for signed in Vec::from_iter(others.take(Seat::all().count())) {
            witness::witness(cx, signed);
        }
        if after.is_some() {
            cx.events.note(Event::HandOverContinued);
        }
        // What is left of a page that is slow to check is asked for again.
        let (mut rest, mut last, mut work_bytes) = (listed.into_iter(), None, 0);
        while work_bytes < CHECKED_BYTES
            && let Some(listed) = rest.next()
        {
            last = Some(listed.header.stamp());
            work_bytes += self.take_over(cx, txns, peer.seat, listed);
        }
        let more = more || rest.len() > 0;
        if let Some(rejoin) = &mut self.rejoin {
            let source = &mut rejoin.sources[peer.seat];
            (source.after, source.listed_all, source.ask_at) = (last.or(after), !more, cx.now);
            let key = cx.charter.at(cx.now.max(cx.clock)).replica(peer).key;
            source.seated_at = cx.charter.admitted(&key).expect("the key is from this chain");
        }
    }

    /// Says what it cost to check the part, in bytes of reading.
    fn take_over(
        &mut self,
        cx: &mut Context,
        txns: &mut Transactions,
        peer: Seat,
        listed: Listed,
    ) -> usize {
        let (Listed { header, part, .. }, shard) = (&listed, cx.me.shard);
        let plausible = cx.may_learn_of(header)
            && cx.epoch_of(header.stamp()) > cx.sealed()
            && cx.gate.is_fenced(header.ts())
            && header.names(shard, part);
        if !plausible {
            return 0;
        }
        let verdict = Verdict::of(&cx.charter, shard, header, part);
        let work_bytes = verdict_work_bytes(&verdict, part);
        if verdict.is_valid() {
            self.hold(cx, txns, peer, listed);
        }
        work_bytes
    }

    fn hold(
        &mut self,
        cx: &mut Context,
        txns: &mut Transactions,
        peer: Seat,
        Listed { header, part, committed }: Listed,
    ) {
        let stamp = header.stamp();
        let bytes = weight(Some(&part));
        let (Some(is_new), Some(rejoin)) = (txns.take_over(cx, &header, part), &mut self.rejoin)
        else {
            return;
        };
        rejoin.sources[peer].unsettled.extend(is_new.then_some((stamp, bytes)));
        // What two peers list is held by an honest one, whose own limits bound it.
        for other in Seat::all().filter(|other| *other != peer) {
            rejoin.sources[other].unsettled.remove(&stamp);
        }
        if committed {
            let outcomes = rejoin.said_committed.entry(stamp).or_default();
            outcomes.insert(peer, Decision::Commit);
            if let Some(outcome) = Decided::by_vouching(stamp, outcomes) {
                txns.learn(cx, &header, outcome);
            }
        }
    }
}
