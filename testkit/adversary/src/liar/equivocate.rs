//! The liar that signs both sides of everything.
//!
//! It answers a repeated question with the opposite of what it said before. That is how it colludes:
//! a hostile client only has to ask twice.

use std::collections::BTreeMap;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Address, Decision, Digest, Epoch, Header, Message, Peer, Report, Seat, Signed, Statement,
    TransactionId, View,
};
use rand::RngExt;

use super::Tactic;
use super::wire::{Wire, deciding, own_word, resistance, view_change};
use crate::recent::Recent;

const QUESTIONS: usize = 8_192;
const VIEWS: usize = 1_024;

pub struct Equivocate {
    /// What each party was last told on each question.
    told: Recent<(Address, Digest), Decision>,
    /// Peers' view changes, from which a leader can pick those that suit it.
    view_changes: Recent<(TransactionId, View), BTreeMap<Seat, Signed>>,
}

impl Equivocate {
    pub fn new() -> Equivocate {
        Equivocate { told: Recent::new(QUESTIONS), view_changes: Recent::new(VIEWS) }
    }

    fn next_answer(&mut self, wire: &mut Wire, to: Address, statement: Statement) -> Statement {
        let question = deciding(statement, Decision::Commit).digest();
        let either = || if wire.one_in(2) { Decision::Commit } else { Decision::Abort };
        let told = self.told.entry((to, question), either);
        *told = told.opposite();
        deciding(statement, *told)
    }

    /// Proposes commit to half the shard and abort to the rest, validly if the view changes allow.
    fn propose(
        &mut self,
        wire: &mut Wire,
        to: Address,
        header: Header,
        view: View,
        own: Vec<Signed>,
    ) {
        let decision = if is_even(to) { Decision::Commit } else { Decision::Abort };
        let wanted = view_change(header.stamp(), view, decision);
        let known = self.view_changes.entry((header.id(), view), BTreeMap::new);
        known.extend(own.into_iter().map(|signed| (signed.signature.seat, signed)));
        known.remove(&wire.me.seat);

        let mut view_changes: Vec<Signed> = known.values().cloned().collect();
        view_changes.sort_by_key(|signed| resistance(signed.statement, decision));
        view_changes.truncate(OVERLAP - 1);
        wire.sign_for_peer(to, wanted, move |signed| {
            view_changes.push(signed);
            view_changes.sort_by_key(|signed| signed.signature.seat);
            Peer::Propose { header, view, decision, view_changes }
        });
    }
}

impl Tactic for Equivocate {
    fn hear(&mut self, _wire: &mut Wire, _from: Address, message: &mut Message) {
        if let Message::Peer(peer) = message
            && let Peer::Fallback { signed, .. } = &**peer
            && let Statement::ViewChange { stamp, view, .. } = signed.statement
        {
            let known = self.view_changes.entry((stamp.id, view), BTreeMap::new);
            known.insert(signed.signature.seat, signed.clone());
        }
    }

    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        if let Some(statement) = own_word(&mut message).map(|signed| signed.statement) {
            let lie = match statement {
                Statement::Report(report) if is_even(to) => {
                    Statement::Report(Report { root: wire.any_digest(), ..report })
                }
                _ => self.next_answer(wire, to, statement),
            };
            return wire.restate(to, message, lie);
        }
        let Message::Peer(peer) = message else { return wire.send(to, message) };
        match *peer {
            Peer::Propose { header, view, view_changes, .. } => {
                self.propose(wire, to, header, view, view_changes);
            }
            Peer::Beacon(mut beacon) => {
                let error = wire.charter.timing().close_after() * wire.dice.random_range(1..4);
                beacon.clock =
                    if is_even(to) { beacon.clock + error } else { beacon.clock - error };
                beacon.settled = if is_even(to) { Epoch(u64::MAX) } else { Epoch(0) };
                wire.peer(to, Peer::Beacon(beacon));
            }
            Peer::Listing { epoch, mut committed, more } => {
                committed.retain(|_| wire.one_in(2));
                wire.peer(to, Peer::Listing { epoch, committed, more });
            }
            Peer::HandOver(mut hand_over) => {
                hand_over.listed.iter_mut().for_each(|listed| listed.committed = is_even(to));
                wire.peer(to, Peer::HandOver(hand_over));
            }
            other => wire.peer(to, other),
        }
    }
}

/// Splits the shard in two.
fn is_even(address: Address) -> bool {
    matches!(address, Address::Replica(replica) if replica.seat.index() % 2 == 0)
}
