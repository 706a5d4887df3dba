//! Taking hand-overs. `safety/start_rules.rs` says how many are needed, and why.
//!
//! A peer lists its entries a page at a time, and is then asked for what we lack of them. Its hand-over is
//! *whole* once it has answered for all of that, or seals have covered it. Whatever it hands over is merged
//! with our own entries at once: to hold a valid part, or to know of a quorum, is always safe.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::lists::HANDED_ENTRIES;
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Decision, Entries, Footing, HandOver, Handed, Header, Heading, Holding, Lack, Listed, Part,
    Party, Peer, ReplicaId, Rest, Seat, Show, Signed, Stamp, Tally, Timestamp,
};

use super::lacking::Comparison;
use super::startup::is_newest_key;
use super::{Lifecycle, freezing, numbers};
use crate::admit::{validity_work_bytes, weight, whole_room_bytes};
use crate::context::Context;
use crate::epoch::Epochs;
use crate::io::{BySeat, Event};
use crate::resolve::{self, Resolver};
use crate::safety::finality::Decided;
use crate::safety::start_rules::{self, Giver};
use crate::safety::vote_rules::Validity;
use crate::table::Table;

/// A question is repeated after this long, and then after twice as long each time, up to the longest.
const ASK_AFTER: Duration = Duration::from_millis(100);
const LONGEST_FOR_A_PAGE: Duration = Duration::from_millis(800);
const LONGEST_FOR_ENTRIES: Duration = Duration::from_secs(4);

/// How long the last peer is waited for, when it could take the place of one that is stale.
const PATIENCE: Duration = Duration::from_secs(1);

/// How often a tick goes to the spill for one peer's list.
const READS_AT_ONCE: usize = 4;

/// We go on with one answer until checking its parts has cost so much, in bytes of reading.
const CHECKED_BYTES: usize = 16 << 20;

/// A peer is asked for no more while this much of what it alone listed is still unsettled. That may
/// wait for another shard, so the cap rises by as much again for each while that it keeps us waiting,
/// until it is past all that an honest peer has room for.
const UNSETTLED_BYTES: usize = 48 << 20;
const RAISE_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Gathering {
    began: Option<Timestamp>,
    sources: BySeat<Source>,
    caps: BySeat<Cap>,
    /// Transactions that peers have listed as committed, while they are unsettled here.
    said_committed: BTreeMap<Stamp, Tally<Decision>>,
}

/// One peer's hand-over, all from one start of it.
#[derive(Default)]
struct Source {
    giver: Option<Giver>,
    /// What we may lack of its last page.
    lacking: VecDeque<Listed>,
    /// Where its next page begins, unless it has listed all.
    from: Stamp,
    until: Option<Timestamp>,
    has_listed_all: bool,
    /// From its last page.
    positions: Vec<Signed>,
    ask_at: Timestamp,
    unanswered: u32,
}

/// What one peer alone has had us hold.
#[derive(Default)]
struct Cap {
    weights: BTreeMap<Stamp, usize>,
    bytes: usize,
    /// What has been added to the cap, and since when it has been reached.
    raised_bytes: usize,
    full_since: Option<Timestamp>,
}

impl Cap {
    fn is_full(&self) -> bool {
        self.bytes >= UNSETTLED_BYTES + self.raised_bytes
    }

    fn charge(&mut self, stamp: Stamp, bytes: usize) {
        self.bytes += bytes;
        self.weights.insert(stamp, bytes);
    }

    fn refund(&mut self, stamp: Stamp) {
        self.bytes -= self.weights.remove(&stamp).unwrap_or(0);
    }

    fn review(&mut self, cx: &Context, table: &Table) {
        if self.is_full() {
            self.weights.retain(|stamp, _| table.unsettled().contains(stamp));
            self.bytes = self.weights.values().sum();
        }
        self.full_since = self.is_full().then(|| self.full_since.unwrap_or(cx.now));
        if self.full_since.take_if(|since| cx.now >= *since + RAISE_AFTER).is_some() {
            let room = whole_room_bytes(cx.charter.terms().members.len());
            self.raised_bytes = room.min(self.raised_bytes + UNSETTLED_BYTES);
        }
    }
}

impl Source {
    fn whole(&self) -> Option<Giver> {
        self.giver.filter(|_| self.has_listed_all && self.lacking.is_empty())
    }

    /// Whether its peer would now give a hand-over that counts for more.
    fn is_outdated(&self, cx: &Context, seat: Seat) -> bool {
        self.giver.is_some_and(|giver| {
            // We may have missed its `Hello`. It would then answer for no list of its earlier start.
            let is_cut_short = self.whole().is_none() && Some(giver.start) < cx.peers.start(seat);
            is_cut_short
                || giver.start < cx.gate.hard_state().hello_of(seat)
                || (giver.footing == Footing::Stale && cx.peers.has_started(seat))
        })
    }

    /// For its next page, or for what we lack of the last.
    fn question(&self, cx: &Context, lacks: Vec<Lack>) -> Option<Peer> {
        let hard = cx.gate.hard_state();
        if self.lacking.is_empty() {
            let hello = hard.hellos.get(cx.me.seat).filter(|_| !self.has_listed_all)?.clone();
            return Some(Peer::WantHandOver { hello, from: self.from, until: self.until });
        }
        (!lacks.is_empty()).then_some(Peer::WantEntries { start: hard.start, lacks })
    }

    fn ask(&mut self, cx: &mut Context, peer: ReplicaId, question: Option<Peer>) {
        let longest =
            if self.lacking.is_empty() { LONGEST_FOR_A_PAGE } else { LONGEST_FOR_ENTRIES };
        self.ask_at = cx.now + longest.min(ASK_AFTER * (1 << self.unanswered.min(8)));
        if let Some(question) = question {
            self.unanswered += 1;
            cx.effects.tell(peer, question);
        }
    }
}

/// Whether an answer is to this start, may count, and can be understood. Its seal is then ours too.
fn is_heeded(cx: &mut Context, table: &mut Table, epochs: &mut Epochs, heading: Heading) -> bool {
    let hard = cx.gate.hard_state();
    heading.asker == hard.start
        && start_rules::may_count(hard.stale, heading.footing)
        && heading.chain <= cx.charter.version()
        && heading.seal.is_none_or(|seal| epochs.offer_seal(cx, table, seal))
}

fn take_quorum(cx: &mut Context, table: &mut Table, stamp: Stamp, quorum: Show) {
    let shard = cx.me.shard;
    match quorum {
        Show::Certificate(certificate) => {
            if let Ok(certificate) = certificate.verify(shard, stamp, &mut cx.verifier) {
                let handle = table.add(cx, stamp);
                table.keep_certificate(cx, handle, &certificate);
            }
        }
        Show::Verdict(verdict) => {
            if let Ok(verdict) = verdict.verify(shard, stamp, &mut cx.verifier) {
                let handle = table.add(cx, stamp);
                table.keep_verdict(cx, handle, &verdict);
            }
        }
    }
}

impl Gathering {
    /// Asks for what is due, and says whether we have a quorum of whole hand-overs.
    pub fn step(&mut self, cx: &mut Context, table: &mut Table, resolver: &mut Resolver) -> bool {
        let patient_until = *self.began.get_or_insert(cx.now) + PATIENCE;
        // Most are settled by their verdicts, before a second peer has listed them.
        if self.said_committed.len() > 2 * table.unsettled().len() {
            self.said_committed.retain(|stamp, _| table.unsettled().contains(stamp));
        }
        for peer in cx.me.peers() {
            let seat = peer.seat;
            if self.sources[seat].is_outdated(cx, seat) {
                self.sources[seat] = Source::default();
            }
            if self.sources[seat].whole().is_none() && cx.now >= self.sources[seat].ask_at {
                self.caps[seat].review(cx, table);
                if let Some(lacks) = self.strike_off(cx, table, resolver, seat) {
                    let source = &mut self.sources[seat];
                    let question =
                        source.question(cx, lacks).filter(|_| !self.caps[seat].is_full());
                    source.ask(cx, peer, question);
                }
            }
            if self.sources[seat].whole().is_none() {
                cx.wake_by(self.sources[seat].ask_at);
            }
        }
        if cx.now < patient_until {
            cx.wake_by(patient_until);
        }
        start_rules::suffice(&self.whole(), &cx.viewpoint(), self.has_waited(cx.now))
    }

    pub fn whole(&self) -> Tally<Giver> {
        Seat::all().filter_map(|seat| Some((seat, self.sources[seat].whole()?))).collect()
    }

    /// For the peers that have yet to answer.
    pub fn has_waited(&self, now: Timestamp) -> bool {
        self.began.is_some_and(|began| now >= began + PATIENCE)
    }

    pub fn positions_from(&self, seat: Seat) -> &[Signed] {
        &self.sources[seat].positions
    }

    /// Only once we have all else. Until then our positions show how far our own log goes, which a revival asks.
    pub fn keep_positions(&self, cx: &mut Context) {
        let positions = Seat::all().flat_map(|seat| self.positions_from(seat));
        let others = Vec::from_iter(positions.filter(|it| it.signature.seat != cx.me.seat));
        others.into_iter().for_each(|signed| numbers::keep_position(cx, signed.clone()));
    }

    /// Takes off the front of a peer's list what we do not lack, and says what to ask for next. `None` if that
    /// takes another tick. What is ahead of our clock waits, since a part that is dated next year would lock
    /// its keys until then.
    fn strike_off(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        resolver: &mut Resolver,
        seat: Seat,
    ) -> Option<Vec<Lack>> {
        let (mut comparison, mut lacks, mut kept) = (Comparison::default(), Vec::new(), Vec::new());
        while lacks.len() < HANDED_ENTRIES
            && comparison.reads < READS_AT_ONCE
            && let Some(listed) = self.sources[seat].lacking.pop_front()
        {
            match comparison.lack(cx, table, listed) {
                None => self.note_listed(cx, table, resolver, seat, listed),
                Some(lack) => {
                    lacks.extend((listed.stamp.ts <= cx.clock).then_some(lack));
                    kept.push(listed);
                }
            }
        }
        kept.into_iter().rev().for_each(|listed| self.sources[seat].lacking.push_front(listed));
        (comparison.reads < READS_AT_ONCE || !lacks.is_empty()).then_some(lacks)
    }

    /// What two peers hold, an honest one does, whose own limits bound it. What two have committed, has.
    fn note_listed(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        resolver: &mut Resolver,
        seat: Seat,
        Listed { stamp, holding, .. }: Listed,
    ) {
        let Some(held) = table.get(stamp).filter(|it| it.is_held() && holding != Holding::Nothing)
        else {
            return;
        };
        Seat::all().filter(|other| *other != seat).for_each(|other| self.caps[other].refund(stamp));
        if holding == Holding::Committed {
            let outcomes = self.said_committed.entry(stamp).or_default();
            outcomes.insert(seat, Decision::Commit);
            if let Some(outcome) = Decided::by_vouching(stamp, outcomes) {
                self.said_committed.remove(&stamp);
                resolver.learn(cx, table, &held.header().clone(), outcome);
            }
        }
    }

    /// Holds a part unless it fails rule 1. Says what it cost to check, in bytes of reading.
    fn take_part(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        seat: Seat,
        (header, part): (Header, Arc<Part>),
    ) -> usize {
        if !cx.may_learn_of(&header) || !cx.is_our_part(&header, &part) {
            return 0;
        }
        let validity = Validity::of(&cx.charter, cx.me.shard, &header, &part);
        let (work_bytes, bytes) = (validity_work_bytes(&validity, &part), weight(Some(&part)));
        if validity.is_valid() && resolve::take_over(cx, table, &header, part) == Some(true) {
            self.caps[seat].charge(header.stamp(), bytes);
        }
        work_bytes
    }
}

impl Lifecycle {
    pub(super) fn on_hand_over(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        epochs: &mut Epochs,
        peer: ReplicaId,
        HandOver { heading, from, until, listed, rest }: HandOver,
    ) {
        let mut giver = Giver { start: heading.sender, footing: heading.footing };
        // Its chain may be too short to show it a newer key.
        if giver.footing == Footing::New && !is_newest_key(cx, peer, giver.start.seated()) {
            giver.footing = Footing::Stale;
        }
        self.reviver.note_footing(peer.seat, giver.footing);
        let is_awaited = |it: &mut Gathering| {
            let source = &it.sources[peer.seat];
            source.from == from && !source.has_listed_all && source.lacking.is_empty()
        };
        if !self.gathering().is_some_and(is_awaited) || !is_heeded(cx, table, epochs, heading) {
            return;
        }
        if let Rest::EndWithFreezes { revocations, .. } = &rest {
            freezing::take(cx, Party::Replica(peer), revocations);
        }
        let (next, positions) = match rest {
            Rest::From(next) => (Some(next), Vec::new()),
            Rest::End { hellos, positions } | Rest::EndWithFreezes { hellos, positions, .. } => {
                let me = cx.me.seat;
                let ours = positions.iter().filter(|it| it.signature.seat == me);
                ours.for_each(|signed| self.take_position(cx, signed.clone()));
                if !hellos.into_iter().all(|hello| self.take_hello(cx, hello)) {
                    return;
                }
                (None, positions)
            }
        };
        // Either of those may have begun the gathering again.
        let Some(gathering) = self.gathering().filter(|it| it.began.is_some()) else { return };
        let source = &mut gathering.sources[peer.seat];
        match source.giver {
            Some(earlier) if earlier.start != giver.start => return *source = Source::default(),
            Some(earlier) => {
                cx.events.note(Event::HandOverContinued);
                giver = if earlier.footing == Footing::Stale { earlier } else { giver };
            }
            None => {}
        }
        // Each peer is asked for another stretch first, so that little comes twice.
        let mut lacking = VecDeque::from(listed);
        lacking.rotate_left(lacking.len() * peer.seat.index() / REPLICAS);
        let (from, has_listed_all) = (next.unwrap_or(from), next.is_none());
        *source = Source {
            giver: Some(giver),
            lacking,
            from,
            until: Some(until),
            has_listed_all,
            positions,
            ..Source::default()
        };
    }

    pub(super) fn on_entries(
        &mut self,
        cx: &mut Context,
        table: &mut Table,
        resolver: &mut Resolver,
        epochs: &mut Epochs,
        peer: ReplicaId,
        Entries { heading, handed }: Entries,
    ) {
        let (Some(gathering), seat) = (self.gathering(), peer.seat) else { return };
        let is_awaited = gathering.sources[seat].giver.is_some_and(|it| it.start == heading.sender);
        if !is_awaited || !is_heeded(cx, table, epochs, heading) {
            return;
        }
        let (mut comparison, mut work_bytes) = (Comparison::default(), 0);
        for Handed { stamp, part, quorum } in handed {
            let source = &mut gathering.sources[seat];
            let is_due = |it: &Listed| it.stamp == stamp && stamp.ts <= cx.clock;
            let Some(place) = source.lacking.iter().position(is_due) else { continue };
            // What is left of an answer that is slow to check is asked for again.
            let is_slow = work_bytes >= CHECKED_BYTES || comparison.reads > READS_AT_ONCE;
            if is_slow || gathering.caps[seat].is_full() {
                break;
            }
            let listed = source.lacking.remove(place).expect("it was just found");
            (source.ask_at, source.unanswered) = (cx.now, 0);
            if let Some(lack) = comparison.lack(cx, table, listed) {
                if let Some(part) = part.filter(|(header, _)| lack.part && header.stamp() == stamp)
                {
                    work_bytes += gathering.take_part(cx, table, seat, part);
                }
                if let Some(quorum) = quorum.filter(|_| lack.quorum) {
                    take_quorum(cx, table, stamp, quorum);
                }
            }
            gathering.note_listed(cx, table, resolver, seat, listed);
        }
    }
}
