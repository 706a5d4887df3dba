//! The liar that signs both sides of everything.
//!
//! It answers a repeated question with the opposite of what it said before. In every round that its peers
//! reach, it helps half of them to the certificate and the verdict, and the others on to the next round.

use ledgerline_protocol::{
    Address, Decision, Digest, Footing, Holding, Message, Peer, Report, Round, Said, Stamp,
    Statement, Step, Timestamp,
};
use rand::RngExt;

use super::Tactic;
use super::wire::{Wire, deciding, own_word};
use crate::recent::Recent;

const QUESTIONS: usize = 8_192;
const ROUNDS: usize = 8_192;

pub struct Equivocate {
    /// What each party was last told on each question.
    told: Recent<(Address, Digest), Decision>,
    /// The rounds in which it has split its peers, and when.
    split: Recent<(Stamp, Round), Timestamp>,
}

impl Equivocate {
    pub fn new() -> Equivocate {
        Equivocate { told: Recent::new(QUESTIONS), split: Recent::new(ROUNDS) }
    }

    fn next_answer(&mut self, wire: &mut Wire, to: Address, statement: Statement) -> Statement {
        let question = deciding(statement, Decision::Commit).digest();
        let either = || if wire.one_in(2) { Decision::Commit } else { Decision::Abort };
        let told = self.told.entry((to, question), either);
        *told = told.opposite();
        deciding(statement, *told)
    }

    /// The halves change places from one round to the next.
    fn split(&mut self, wire: &mut Wire, Said { stamp, round, .. }: Said) {
        // Round 0 comes first, and in a batch of its own, or its vote there would be replaced at once.
        let is_early = self.split.get(&(stamp, 0)).is_none_or(|at| *at == wire.now);
        let round = if round == 1 && is_early { 0 } else { round };
        if self.split.get(&(stamp, round)).is_some() {
            return;
        }
        self.split.entry((stamp, round), || wire.now);
        for peer in wire.peers() {
            if is_even(peer) == round.is_multiple_of(2) {
                [Step::Vote, Step::Ack]
                    .into_iter()
                    .for_each(|it| wire.batch(peer, stamp, it, round));
            } else {
                wire.batch(peer, stamp, Step::Vote, round.saturating_add(1));
                if wire.one_in(4) {
                    wire.batch(peer, stamp, Step::Ack, round);
                }
            }
        }
    }
}

impl Tactic for Equivocate {
    fn hear(&mut self, wire: &mut Wire, _from: Address, message: &mut Message) {
        if let Message::Peer(peer) = message
            && let Peer::Batch(batch) = &**peer
        {
            batch.said.iter().for_each(|said| self.split(wire, *said));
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
            Peer::Batch(batch) => {
                batch.said.iter().for_each(|said| self.split(wire, *said));
                wire.rebatch(to, &batch, Vec::new());
            }
            Peer::Show { .. } if !is_even(to) => {}
            Peer::Beacon(mut beacon) => {
                let error = wire.charter.timing().close_after() * wire.dice.random_range(1..4);
                beacon.clock =
                    if is_even(to) { beacon.clock + error } else { beacon.clock - error };
                beacon.abstains = is_even(to);
                wire.peer(to, Peer::Beacon(beacon));
            }
            Peer::Listing { epoch, mut committed, more } => {
                committed.retain(|_| wire.one_in(2));
                wire.peer(to, Peer::Listing { epoch, committed, more });
            }
            Peer::HandOver(mut hand_over) => {
                let holding = if is_even(to) { Holding::Committed } else { Holding::Nothing };
                hand_over.listed.iter_mut().for_each(|listed| listed.holding = holding);
                wire.peer(to, Peer::HandOver(hand_over));
            }
            Peer::Welcome(mut welcome) => {
                welcome.footing = if is_even(to) { Footing::Started } else { Footing::Stale };
                wire.peer(to, Peer::Welcome(welcome));
            }
            other => wire.peer(to, other),
        }
    }
}

/// Splits the shard in two.
fn is_even(address: Address) -> bool {
    matches!(address, Address::Replica(replica) if replica.seat.index() % 2 == 0)
}
