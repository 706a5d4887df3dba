//! Answering a peer that is starting. Nothing is remembered of it but its number, and how much it has been handed.

use std::ops::{ControlFlow, Range};

use ledgerline_protocol::lists::LISTED_ENTRIES;
use ledgerline_protocol::{
    Charter, Entries, HandOver, Handed, Heading, Holding, Lack, Listed, Party, Peer, Reached,
    ReplicaId, Rest, Show, Stamp, StartNumber, Tag, Timestamp, Welcome,
};

use crate::admit::{Bucket, PASSING_WORK_BYTES, Rate, weight};
use crate::context::{Context, EPOCHS_IN_MEMORY};
use crate::epoch::Epochs;
use crate::io::{BySeat, Event};
use crate::state::page_format::PAGE_BYTES;
use crate::table::{Entry, Outline, Table};

/// How many times its own size a page of entries may take to read.
const READ_PER_PAGE: usize = 4;

/// About what the signatures of a certificate or a verdict take.
const QUORUM_BYTES: usize = 2 << 10;

/// A seat that the shard can spare is handed our whole table so many times at once, and once more in so many epochs.
const TABLES_AT_ONCE: u64 = 2;
const EPOCHS_FOR_A_TABLE: u32 = 30;

/// A smaller table counts as this many entries.
const SMALLEST_TABLE: usize = 4_096;

/// Spaces out the hand-overs to each seat, since a liar can start, or ask, as often as it likes. An honest seat that
/// runs out waits a few seconds, until what it lacks is sealed.
#[derive(Default)]
pub(super) struct Spacing(BySeat<Bucket>);

impl Spacing {
    /// Pays for so many `entries`, unless it is too soon. That costs nothing while the shard may need `peer`.
    pub fn pay(
        &mut self,
        cx: &mut Context,
        table: &Table,
        peer: ReplicaId,
        entries: usize,
    ) -> bool {
        let can_spare = cx.is_ready()
            && cx.closed() <= cx.ledger.applied() + EPOCHS_IN_MEMORY
            && cx.me.peers().all(|it| it == peer || !cx.is_absent(it.seat));
        let table_us = (cx.charter.timing().epoch() * EPOCHS_FOR_A_TABLE).as_micros() as u64;
        let rate = Rate { per_s: 1_000_000, burst: TABLES_AT_ONCE * table_us };
        let cost_us = table_us * entries as u64 / table.len().max(SMALLEST_TABLE) as u64;
        let is_paid = !can_spare || self.0[peer.seat].spend(rate, cost_us, cx.now);
        if !is_paid {
            cx.events.note(Event::PeerThrottled);
        }
        is_paid
    }
}

pub(super) fn welcome(cx: &mut Context, epochs: &Epochs, peer: ReplicaId, nonce: Tag) {
    let welcome = Welcome {
        nonce,
        clock: cx.now,
        footing: cx.gate.footing(),
        position: cx.gate.hard_state().positions.get(peer.seat).cloned(),
        seal: epochs.newest_seal(cx).cloned(),
    };
    cx.effects.tell(peer, Peer::Welcome(welcome));
}

/// What a hand-over says of an entry. A no vote with no certificate is left to the asker's fence, since
/// anyone can make up those without end.
pub(super) fn listed(entry: Outline) -> Option<Listed> {
    let holding = match entry.is_held {
        true => Holding::Held,
        false if entry.has_committed_part() => Holding::Committed,
        false => Holding::Nothing,
    };
    let reached = match entry.verdict {
        Some(_) => Reached::Verdict,
        None => entry.certified.map_or(Reached::Nothing, Reached::Certificate),
    };
    let listed = Listed { stamp: entry.stamp, holding, reached };
    (holding != Holding::Nothing || reached != Reached::Nothing).then_some(listed)
}

/// Looks at one entry, without bringing it back if it is spilled.
fn peek<T>(cx: &Context, table: &Table, stamp: Stamp, look: impl Fn(&Entry) -> T) -> Option<T> {
    let mut seen = table.get(stamp).map(&look);
    if table.may_be_spilled(cx, stamp) {
        table.visit(cx, stamp..stamp.next(), |entry| {
            seen = Some(look(entry));
            ControlFlow::Break(())
        });
    }
    seen
}

/// `None` unless we can answer the `asker` now. Every answer waits for the sync of its number, after which
/// nothing that we say is in step with an earlier start of its seat.
fn heading(cx: &Context, epochs: &Epochs, peer: ReplicaId, asker: StartNumber) -> Option<Heading> {
    let (hard, seal) = (cx.gate.hard_state(), epochs.newest_seal(cx));
    // Having lost our store, we may have pruned entries under a seal that we cannot show.
    let is_able = seal.map_or(cx.ledger.origin(), |seal| seal.report.epoch) == cx.sealed()
        && hard.start == hard.hello_of(cx.me.seat)
        && asker == hard.hello_of(peer.seat)
        && cx.may_ask_for_work(Party::Replica(peer));
    is_able.then(|| Heading {
        asker,
        sender: hard.start,
        footing: cx.gate.footing(),
        chain: cx.charter.version(),
        seal: seal.cloned(),
    })
}

/// The unsealed stamps of the time for which the `asker`'s key has its seat, or had it.
fn stamps_for(cx: &Context, peer: ReplicaId, asker: StartNumber) -> Range<Stamp> {
    let since =
        cx.charter.chain_of(peer.shard).take_while(|it| it.seated(peer).version > asker.seated());
    let end =
        Stamp { ts: since.last().map_or(Timestamp::NEVER, Charter::begins), ..Stamp::default() };
    cx.stamps(cx.sealed(), cx.sealed()).end.min(end)..end
}

pub(super) fn list(
    cx: &mut Context,
    table: &Table,
    epochs: &Epochs,
    peer: ReplicaId,
    asker: StartNumber,
    (from, until): (Stamp, Option<Timestamp>),
) {
    let Some(heading) = heading(cx, epochs, peer, asker) else { return };
    let until = until.unwrap_or_else(|| table.end(cx));
    let Range { start, end } = stamps_for(cx, peer, asker);
    let end = Stamp { ts: until, ..Stamp::default() }.clamp(start, end);
    let (outlines, next) = table.outlines(cx, from.clamp(start, end)..end, LISTED_ENTRIES);
    // Even an empty page takes a seek in the store and a sync of the log.
    cx.spend_work(Party::Replica(peer), PAGE_BYTES + outlines.len() * PASSING_WORK_BYTES);
    let page = outlines.into_iter().filter_map(listed).collect();
    let hard = cx.gate.hard_state();
    let end = || {
        let hellos = hard.hellos.words().cloned().collect();
        let positions = hard.positions.words().cloned().collect();
        match cx.revocations_from(cx.freezes_matter_from()) {
            revocations if revocations.is_empty() => Rest::End { hellos, positions },
            revocations => Rest::EndWithFreezes { hellos, positions, revocations },
        }
    };
    let rest = next.map_or_else(end, Rest::From);
    cx.effects.tell_after_sync(
        peer,
        Peer::HandOver(HandOver { heading, from, until, listed: page, rest }),
    );
}

pub(super) fn hand(
    cx: &mut Context,
    table: &Table,
    epochs: &Epochs,
    peer: ReplicaId,
    asker: StartNumber,
    lacks: &[Lack],
) {
    let Some(heading) = heading(cx, epochs, peer, asker) else { return };
    let stamps = stamps_for(cx, peer, asker);
    let (mut handed, mut bytes, mut work_bytes) = (Vec::new(), 0, PAGE_BYTES);
    for lack in lacks {
        let look = |entry: &Entry| (of(entry, lack), weight(entry.part.as_deref()));
        let found =
            stamps.contains(&lack.stamp).then(|| peek(cx, table, lack.stamp, look)).flatten();
        let nothing = Handed { stamp: lack.stamp, part: None, quorum: None };
        let (one, read_bytes) = found.unwrap_or((nothing, PASSING_WORK_BYTES));
        work_bytes += read_bytes;
        bytes += QUORUM_BYTES + one.part.as_ref().map_or(0, |_| read_bytes);
        if !handed.is_empty() && bytes.max(work_bytes / READ_PER_PAGE) > PAGE_BYTES {
            break;
        }
        handed.push(one);
    }
    cx.spend_work(Party::Replica(peer), work_bytes);
    cx.effects.tell_after_sync(peer, Peer::Entries(Entries { heading, handed }));
}

/// What an entry has of what the asker lacks.
fn of(entry: &Entry, lack: &Lack) -> Handed {
    let is_locked = entry.is_held() || entry.is_committed();
    let part = entry.part.clone().filter(|_| lack.part && is_locked);
    let quorum =
        || entry.verdict().map(Show::Verdict).or(entry.certificate().map(Show::Certificate));
    Handed {
        stamp: entry.stamp,
        part: part.map(|part| (entry.header().clone(), part)),
        quorum: lack.quorum.then(quorum).flatten(),
    }
}
