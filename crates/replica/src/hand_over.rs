//! Rejoining with a stale disk: taking over from peers the votes that we may have lost.
//! Section 7 of the protocol.
//!
//! A transaction that committed with our lost vote had two other honest voters, and any four peers
//! include one of them. Once those four have closed through our fence, they list it or have sealed it.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::quorum::CONSULTED;
use ledgerline_protocol::{
    Decision, HandOver, Listed, Party, Peer, Position, ReplicaId, Seat, Stamp, Timestamp,
    TransactionId,
};

use crate::budgets::{PASSING_WORK_BYTES, TRANSACTION_BYTES, weight};
use crate::claims::Hold;
use crate::pages::{PAGE_BYTES, PAGE_ROWS};
use crate::peers::BySeat;
use crate::record::Fact;
use crate::replica::Stage;
use crate::transaction::Transaction;
use crate::{Event, Replica, Store};

const ASK_EVERY: Duration = Duration::from_millis(250);

/// A peer is asked for no more while this much of what it alone listed is still unsettled.
const UNSETTLED_BYTES: usize = 48 << 20;

#[derive(Default)]
pub(crate) struct Rejoining {
    sources: BySeat<Source>,
    /// Transactions that one peer, so far, has listed as committed.
    said_committed: BTreeMap<Stamp, Seat>,
}

#[derive(Default)]
struct Source {
    after: Option<Stamp>,
    ask_at: Timestamp,
    listed_all: bool,
    /// When the key that sent its last page took the seat.
    seated_at: Timestamp,
    /// A peer hands over the others' positions, and has to tell us its own itself.
    position: Option<Position>,
    /// What it was the first to list, and the weight of each.
    unsettled: Vec<(Stamp, usize)>,
}

impl Source {
    /// We may have witnessed its key before our loss, and a predecessor cannot speak for that.
    fn is_complete(&self) -> bool {
        self.listed_all && self.position.is_some_and(|it| it.started >= self.seated_at)
    }
}

impl Rejoining {
    pub fn note_position_from(&mut self, peer: Seat, position: Position) {
        self.sources[peer].position = Some(position);
    }
}

fn listed(transaction: &Transaction) -> Option<Listed> {
    let hold =
        Some(transaction.due_hold()).filter(|it| matches!(it, Hold::Prepared | Hold::Committed))?;
    let (header, part) = (transaction.header.clone(), transaction.part.clone()?);
    Some(Listed { header, part, committed: hold == Hold::Committed })
}

impl<S: Store> Replica<S> {
    pub(crate) fn on_want_hand_over(
        &mut self,
        peer: ReplicaId,
        fence: Timestamp,
        after: Option<Stamp>,
    ) {
        let (party, sealed) = (Party::Replica(peer), self.standing().sealed);
        let seal = self.newest_seal().cloned();
        let able = matches!(self.stage, Stage::Running)
            && self.charter.epoch_of(fence) <= self.standing().closed
            && seal.as_ref().map(|seal| seal.report.epoch).unwrap_or_default() == sealed
            && self.budgets.may_ask_for_work(party, self.now);
        if !able {
            return;
        }
        let start = self.stamps(sealed, sealed).end.max(after.map(Stamp::next).unwrap_or_default());
        let end = Stamp { ts: fence + Duration::from_micros(1), id: TransactionId::default() };
        let (listed, work_bytes, more) = self.list_held(start, end.max(start));
        // Even an empty page takes a seek in the store and a sync of the log.
        self.budgets.spend_work(party, self.now, work_bytes.max(PAGE_BYTES));
        let positions = self.standing().witnessed.present().cloned().collect();
        let charter = self.charter.version();
        let hand_over = HandOver { fence, after, charter, seal, listed, more, positions };
        self.effects.tell_after_sync(peer, Peer::HandOver(hand_over));
    }

    /// A page of what we hold from `start` on, in memory or spilled; its cost; and whether it is full.
    fn list_held(&self, mut start: Stamp, end: Stamp) -> (Vec<Listed>, usize, bool) {
        let (mut page, mut bytes, mut passed) = (Vec::new(), 0, 0);
        while start < end {
            let spilled = self.spilled_commits(start..end);
            let next = spilled.last().map_or(end, |last| last.header.stamp().next());
            passed += spilled.len();
            let in_memory = self.transactions.range(start..next).inspect(|_| passed += 1);
            let in_memory = in_memory.filter_map(|(_, it)| listed(it));
            let mut held: Vec<Listed> =
                in_memory.take(PAGE_ROWS).chain(spilled.iter().filter_map(listed)).collect();
            held.sort_by_key(|listed| listed.header.stamp());
            for listed in held {
                let size = weight(&listed.part) + TRANSACTION_BYTES;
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

    pub(crate) fn rejoin(&mut self) {
        let (fence, sealed) = (self.standing().fence, self.standing().sealed);
        let Stage::Rejoining(rejoining) = &mut self.stage else { return };
        if rejoining.sources.0.iter().filter(|source| source.is_complete()).count() >= CONSULTED {
            self.events.note(Event::Rejoined);
            (self.stage, self.resume_at) = (Stage::Running, sealed);
            self.standing_mut().stale = false;
            // That syncs the log, so the hand-over is durable before anything is answered from it.
            return self.publish_position();
        }
        // During a long copy the seals usually pass the fence, and leave nothing to hand over.
        if self.ledger.applied() < self.resume_at {
            return;
        }
        for peer in self.me.peers() {
            let source = &mut rejoining.sources[peer.seat];
            if source.listed_all || self.now < source.ask_at {
                continue;
            }
            source.ask_at = self.now + ASK_EVERY;
            source.unsettled.retain(|(stamp, _)| self.unsettled.contains(stamp));
            if source.unsettled.iter().map(|(_, bytes)| bytes).sum::<usize>() < UNSETTLED_BYTES {
                self.effects.tell(peer, Peer::WantHandOver { fence, after: source.after });
            }
        }
        rejoining.said_committed.retain(|stamp, _| self.unsettled.contains(stamp));
    }

    pub(crate) fn on_hand_over(&mut self, peer: ReplicaId, hand_over: HandOver) {
        let HandOver { fence, after, charter, seal, listed, more, positions } = hand_over;
        let Stage::Rejoining(rejoining) = &self.stage else { return };
        let source = &rejoining.sources[peer.seat];
        let unsettled_bytes: usize = source.unsettled.iter().map(|(_, bytes)| bytes).sum();
        let expected = (fence, after) == (self.standing().fence, source.after)
            && charter <= self.charter.version()
            && !source.listed_all
            && unsettled_bytes < UNSETTLED_BYTES;
        if !expected || !seal.is_none_or(|seal| self.offer_seal(seal)) {
            return;
        }
        let others = positions.into_iter().filter(|signed| signed.signature.seat != self.me.seat);
        for signed in Vec::from_iter(others.take(Seat::all().count())) {
            self.witness(signed);
        }
        if after.is_some() {
            self.events.note(Event::HandOverContinued);
        }
        let last = listed.last().map(|listed| listed.header.stamp());
        for listed in listed.into_iter().take(PAGE_ROWS) {
            self.take_over(peer.seat, listed);
        }
        if let Stage::Rejoining(rejoining) = &mut self.stage {
            let source = &mut rejoining.sources[peer.seat];
            (source.after, source.listed_all, source.ask_at) = (last.or(after), !more, self.now);
            let key = self.charter.at(self.now.max(self.clock)).replica(peer).key;
            source.seated_at = self.charter.admitted(&key).expect("the key is from this chain");
        }
    }

    fn take_over(&mut self, peer: Seat, Listed { header, part, committed }: Listed) {
        let (stamp, shard) = (header.stamp(), self.me.shard);
        let plausible = self.may_learn_of(&header)
            && self.epoch_of(stamp) > self.standing().sealed
            && self.is_fenced(header.ts())
            && header.names(shard, &part)
            && part.check(&self.charter, &header, shard).is_ok();
        if !plausible {
            return;
        }
        let (bytes, transaction) = (weight(&part) + TRANSACTION_BYTES, self.find_or_add(&header));
        if transaction.lacks_committed_part() {
            return self.take_committed_part(&header, part);
        } else if transaction.outcome.is_some() {
            return;
        }
        let is_new = !transaction.handed_over;
        if is_new {
            self.events.note(Event::HandedOver);
            self.keep_part(&header, part);
            self.record(&header, Fact::HandedOver);
            self.watch(stamp);
        }
        let Stage::Rejoining(rejoining) = &mut self.stage else { return };
        rejoining.sources[peer].unsettled.extend(is_new.then_some((stamp, bytes)));
        if committed && *rejoining.said_committed.entry(stamp).or_insert(peer) != peer {
            self.learn(&header, Decision::Commit);
        }
    }
}
