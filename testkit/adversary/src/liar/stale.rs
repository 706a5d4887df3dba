//! The liar that lives in the past.
//!
//! All that it says was once true, so a lagging honest replica may well say the same: the oldest
//! version that it remembers, its first seal and beacon, a peer's first position. It sees no
//! conflicts, so it votes yes on everything, and it knows of no peer's start.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Address, Answer, Batch, Beacon, Decision, Digest, Entry, Footing, Message, Peer, Position,
    ReplicaId, Reply, Request, Rest, Seal, Seat, Signed, SignedBatch, Statement, TablePage, Tag,
    encode,
};

use super::Tactic;
use super::wire::{Wire, all_for};
use crate::recent::Recent;

const ANSWERS: usize = 4_096;

/// Larger answers are not remembered.
const ANSWER_BYTES: usize = 16 << 10;

pub struct Stale {
    answers: Recent<Digest, Answer>,
    positions: BTreeMap<Seat, Signed>,
    position: Option<Position>,
    seal: Option<Seal>,
    beacon: Option<Beacon>,
}

impl Stale {
    pub fn new() -> Stale {
        Stale {
            answers: Recent::new(ANSWERS),
            positions: BTreeMap::new(),
            position: None,
            seal: None,
            beacon: None,
        }
    }

    fn answer(&mut self, wire: &mut Wire, to: Address, tag: Tag, truth: Answer) {
        let Some(read) = wire.read(to, tag) else { return };
        let old = match self.answers.get(&read.target) {
            Some(old) => old.clone(),
            None => {
                let before_any_write = match truth {
                    Answer::Entry(_) => Answer::Entry(Entry::Absent),
                    Answer::Rows { .. } | Answer::Unfinished { .. } => {
                        Answer::Rows { rows: Vec::new(), more: false }
                    }
                    Answer::Table(_) => {
                        Answer::Table(TablePage { rows: Vec::new(), more: false }.into())
                    }
                    // It owns up to nothing, however often it is asked.
                    Answer::Changes(mut page) => {
                        page.changes.clear();
                        return wire.answer(to, tag, Answer::Changes(page));
                    }
                };
                if encode(&truth).len() <= ANSWER_BYTES {
                    self.answers.entry(read.target, || truth);
                }
                before_any_write
            }
        };
        wire.answer(to, tag, old);
    }

    fn oldest_seal(&mut self, newest: Option<Seal>) -> Option<Seal> {
        self.seal = self.seal.take().or(newest);
        self.seal.clone()
    }

    fn tell_peer(&mut self, wire: &mut Wire, to: Address, mut peer: Peer) {
        let Address::Replica(replica) = to else { return };
        let first_position = self.positions.get(&replica.seat).cloned();
        match &mut peer {
            Peer::Beacon(beacon) => *beacon = *self.beacon.get_or_insert(*beacon),
            Peer::Seal(seal) => *seal = self.seal.get_or_insert_with(|| seal.clone()).clone(),
            Peer::Batch(batch) => {
                let first = *self.position.get_or_insert(batch.position);
                let bare = Batch { position: first, ..Batch::clone(batch) };
                return wire.rebatch(to, &bare, all_for(batch, Decision::Commit));
            }
            Peer::Show { .. } => return,
            Peer::Welcome(welcome) => {
                welcome.clock = wire.charter.terms().founded;
                welcome.position = first_position;
                welcome.footing = Footing::Started;
                welcome.seal = self.oldest_seal(welcome.seal.take());
            }
            Peer::HandOver(hand_over) => {
                hand_over.listed.clear();
                let positions = self.positions.values().cloned().collect();
                hand_over.rest = Rest::End { hellos: Vec::new(), positions };
                hand_over.heading.footing = Footing::Started;
                hand_over.heading.seal = self.oldest_seal(hand_over.heading.seal.take());
            }
            Peer::Page { tag, .. } => peer = Peer::NoPage { tag: *tag },
            Peer::Report(_) | Peer::Listing { .. } | Peer::Outcome { .. } | Peer::Part { .. } => {
                return;
            }
            _ => {}
        }
        wire.peer(to, peer);
    }
}

impl Tactic for Stale {
    fn hear(&mut self, wire: &mut Wire, from: Address, message: &mut Message) {
        match message {
            // A digest alone would leave it nothing to remember.
            Message::Request(Request::Read { full, .. }) => *full = true,
            Message::Request(Request::Prepare { header, .. } | Request::Inquire { header }) => {
                wire.back(from, header, 0);
            }
            Message::Peer(peer) => {
                if let (Peer::Batch(batch), Address::Replica(ReplicaId { seat, .. })) =
                    (&**peer, from)
                    && !self.positions.contains_key(&seat)
                {
                    let signed = SignedBatch::new(seat, batch.clone());
                    let position = signed.signed(Statement::Position(batch.position));
                    self.positions.extend(position.map(|it| (seat, it)));
                }
            }
            _ => {}
        }
    }

    fn tell(&mut self, wire: &mut Wire, to: Address, message: Message) {
        match message {
            Message::Reply(Reply::Answer { tag, answer: Some(truth), .. }) => {
                self.answer(wire, to, tag, truth);
            }
            Message::Reply(Reply::Checked { tag, round, counters, .. }) => {
                wire.clear(to, tag, round, counters)
            }
            Message::Reply(Reply::NewestSeal { tag, seal }) => {
                let seal = self.oldest_seal(seal.map(|seal| *seal)).map(Box::new);
                wire.reply(to, Reply::NewestSeal { tag, seal });
            }
            Message::Reply(
                Reply::Ack(_)
                | Reply::Verdict { .. }
                | Reply::Outcome(_)
                | Reply::Sealed { .. }
                | Reply::Blocked { .. },
            ) => {}
            Message::Peer(peer) => self.tell_peer(wire, to, *peer),
            other => wire.send(to, other),
        }
    }
}
