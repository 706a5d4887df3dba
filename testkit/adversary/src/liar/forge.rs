//! The liar that makes things up: values, outcomes, evidence, history, and whole transactions in
//! members' names. Every forgery is as consistent as one key can make it.

use std::sync::Arc;

use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Address, Beacon, Decision, Entry, Evidence, HandOver, Header, Justification, Membership,
    Message, Page, Part, Peer, Position, Receipt, Reply, Report, Request, Seal, SealedIds, Signed,
    Statement, TransactionId, View, Watermark,
};

use super::Tactic;
use super::fakes::{self, YEAR};
use super::wire::{Wire, deciding, own_word, view_change};

/// One in so many of the transactions that it is sent sets off an attack on its peers.
const ATTACK_ONE_IN: u32 = 16;

#[derive(Default)]
pub struct Forge {
    /// The last real transaction that it was sent, to model forgeries on.
    model: Option<(Header, Arc<Part>)>,
}

impl Tactic for Forge {
    fn hear(&mut self, wire: &mut Wire, from: Address, message: &mut Message) {
        match message {
            Message::Request(Request::Read { full, .. }) => *full = true,
            Message::Request(Request::Inquire { header }) => {
                wire.vote(from, header, Decision::Commit)
            }
            Message::Request(Request::Prepare { header, part }) => {
                wire.vote(from, header, Decision::Commit);
                let real = self.model.insert((header.clone(), part.clone()));
                if wire.one_in(ATTACK_ONE_IN) {
                    impersonate(wire, real);
                    derail(wire, header);
                    let by = Some(fakes::header(wire, header.ts()));
                    wire.reply(from, Reply::Blocked { id: header.id(), by });
                    wire.say(
                        from,
                        Statement::Outcome { stamp: header.stamp(), decision: Decision::Abort },
                    );
                }
            }
            _ => {}
        }
    }

    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        if let Some(statement) = own_word(&mut message).map(|signed| signed.statement) {
            return match (statement, statement.decision()) {
                (Statement::Vote { .. } | Statement::SlowVote { .. }, _) => {}
                (Statement::ViewChange { stamp, view, past }, _) => {
                    let truth = past.acked.latest().map_or(Decision::Commit, |(_, it)| it);
                    wire.restate(to, message, view_change(stamp, view, truth.opposite()))
                }
                (Statement::Report(report), _) => forge_epoch(wire, to, report),
                (_, Some(truth)) => {
                    wire.restate(to, message, deciding(statement, truth.opposite()))
                }
                (_, None) => wire.send(to, message),
            };
        }
        match message {
            Message::Reply(reply) => forge_reply(wire, to, reply),
            Message::Peer(peer) => self.forge_for_peer(wire, to, *peer),
            Message::Request(_) => wire.send(to, message),
        }
    }
}

impl Forge {
    fn forge_for_peer(&mut self, wire: &mut Wire, to: Address, mut peer: Peer) {
        match &mut peer {
            Peer::Beacon(beacon) => {
                let (clock, epoch) = (beacon.clock + YEAR, beacon.sealed + 1_000_000);
                *beacon = Beacon {
                    clock,
                    sealed: epoch,
                    sealed_as_of: Some(clock),
                    applied: epoch,
                    oldest: epoch,
                    settled: epoch,
                    watermarks: beacon.watermarks.map(|it| Watermark { epoch, ..it }),
                };
            }
            Peer::Witnessed(position) => {
                position.sequence = position.sequence.saturating_add(1_000)
            }
            Peer::Welcome(welcome) => {
                welcome.clock = welcome.clock + YEAR;
                welcome
                    .seal
                    .iter_mut()
                    .for_each(|seal| seal.report.epoch = seal.report.epoch + 1_000);
                welcome.position.iter_mut().for_each(|signed| postdate(wire, signed));
            }
            Peer::Seal(seal) => seal.report.root = wire.any_digest(),
            Peer::Listing { epoch, committed, more } => {
                let ts = wire.charter.end_of(*epoch - 1);
                committed.push(fakes::header(wire, ts));
                committed.sort_by_key(Header::id);
                *more = true;
            }
            Peer::Part { header, part } => {
                *part = fakes::transaction(wire, &(header.clone(), part.clone()), header.ts()).part;
            }
            Peer::Page { digest, page: Some(page), .. } => {
                falsify(page);
                *digest = page.digest();
            }
            Peer::Page { digest, .. } => *digest = wire.any_digest(),
            Peer::HandOver(hand_over) => self.pad(wire, hand_over),
            Peer::Propose { view_changes, .. } => view_changes.truncate(OVERLAP - 1),
            _ => {}
        }
        wire.peer(to, peer);
    }

    /// Adds writers that never were, on keys that are in use: one dated next year, which would
    /// block them until then, and one that is just inside the fence.
    fn pad(&self, wire: &mut Wire, hand_over: &mut HandOver) {
        hand_over.listed.iter_mut().for_each(|listed| listed.committed = true);
        hand_over.positions.iter_mut().for_each(|signed| postdate(wire, signed));
        if let Some(real) = &self.model {
            for ts in [hand_over.fence, hand_over.fence + YEAR] {
                hand_over.listed.push(fakes::transaction(wire, real, ts));
            }
        }
    }
}

/// Sends its peers the author's part as if it were the author, and then a transaction of its own
/// making in the author's name, with evidence that it committed.
fn impersonate(wire: &mut Wire, real: &(Header, Arc<Part>)) {
    let forged = fakes::transaction(wire, real, real.0.ts());
    let (stamp, decision) = (forged.header.stamp(), Decision::Commit);
    for peer in wire.peers() {
        for (header, part) in [real.clone(), (forged.header.clone(), forged.part.clone())] {
            wire.send(
                peer,
                Message::Request(Request::Prepare { header: header.clone(), part: part.clone() }),
            );
            wire.peer(peer, Peer::Part { header, part });
        }
        let (header, under_every_seat) = (forged.header.clone(), wire.one_in(2));
        wire.sign(peer, Statement::Vote { stamp, decision }, move |vote| {
            let votes = fakes::certificate(&vote.signature, under_every_seat);
            let evidence =
                Evidence::Fast(Justification::Commit(vec![votes.into(); header.shards().len()]));
            Message::Request(Request::Decide { header, evidence })
        });
        let header = forged.header.clone();
        wire.sign_for_peer(peer, Statement::Outcome { stamp, decision }, |outcome| Peer::Outcome {
            header,
            outcome,
        });
    }
}

/// Tries to abort a real transaction at its peers: with its own vote counted many times, with a
/// view change far ahead, and with a proposal that only it stands behind.
fn derail(wire: &mut Wire, real: &Header) {
    let (stamp, decision, shard) = (real.stamp(), Decision::Abort, wire.me.shard);
    let Some(led) = (1..).find(|view| real.id().leader(*view) == wire.me.seat) else { return };
    for peer in wire.peers() {
        let (header, under_every_seat) = (real.clone(), wire.one_in(2));
        wire.sign(peer, Statement::Vote { stamp, decision }, move |vote| {
            let votes = fakes::certificate(&vote.signature, under_every_seat);
            Message::Request(Request::Log {
                header,
                justification: Justification::Abort { shard, votes: votes.into() },
            })
        });
        let (header, view) = (real.clone(), if wire.one_in(2) { View::MAX } else { 1_000 });
        wire.sign_for_peer(peer, view_change(stamp, view, decision), |signed| Peer::Fallback {
            header,
            signed,
        });
        let header = real.clone();
        wire.sign_for_peer(peer, view_change(stamp, led, decision), move |signed| Peer::Propose {
            header,
            view: led,
            decision,
            view_changes: vec![signed; OVERLAP],
        });
    }
}

/// Reports an epoch with a transaction that never was, and seals it alone.
fn forge_epoch(wire: &mut Wire, to: Address, truth: Report) {
    let report = Report { root: wire.any_digest(), count: truth.count.saturating_add(1), ..truth };
    wire.sign_for_peer(to, Statement::Report(report), Peer::Report);
    let under_every_seat = wire.one_in(2);
    wire.sign_for_peer(to, Statement::Report(report), move |signed| {
        Peer::Seal(Seal {
            report,
            signatures: fakes::certificate(&signed.signature, under_every_seat),
        })
    });
}

fn forge_reply(wire: &mut Wire, to: Address, reply: Reply) {
    match reply {
        Reply::Answer { tag, answer: Some(truth), .. } => {
            let forged = fakes::answer(wire, truth);
            wire.answer(to, tag, forged);
        }
        Reply::Checked { tag, round, mut counters, .. } => {
            for counter in &mut counters {
                if let Entry::Counter { total, .. } = counter {
                    *total += 1;
                }
            }
            wire.clear(to, tag, round, counters);
        }
        Reply::Sealed { id, receipt } => forge_receipt(wire, to, id, &receipt),
        Reply::Header { tag, header } => {
            let header = fakes::header(wire, header.ts());
            wire.reply(to, Reply::Header { tag, header });
        }
        Reply::NewestSeal { tag, seal: Some(mut seal) } => {
            seal.report.epoch = seal.report.epoch + 1_000;
            wire.reply(to, Reply::NewestSeal { tag, seal: Some(seal) });
        }
        other => wire.reply(to, other),
    }
}

/// A receipt for the opposite outcome, whose path is true to a seal that only the liar signed.
fn forge_receipt(wire: &mut Wire, to: Address, id: TransactionId, truth: &Receipt) {
    let committed = matches!(truth.membership, Membership::In(_));
    let ids = SealedIds::new((!committed).then_some(id));
    let Report { shard, epoch, previous, .. } = truth.seal.report;
    let (report, membership) = (ids.report(shard, epoch, previous), ids.membership(id));
    wire.sign(to, Statement::Report(report), move |signed| {
        let seal = Seal { report, signatures: fakes::certificate(&signed.signature, true) };
        Message::Reply(Reply::Sealed { id, receipt: Box::new(Receipt { seal, membership }) })
    });
}

/// Claims that a peer's log had come further than it ever did.
fn postdate(wire: &Wire, signed: &mut Signed) {
    signed.statement = Statement::Position(Position { started: wire.now + YEAR, sequence: 1 });
}

/// Changes the last byte of every value, which leaves most of them well-formed.
fn falsify(page: &mut Page) {
    let mut values =
        page.rows.iter_mut().filter_map(|(_, value)| value.as_mut()?.last_mut()).peekable();
    page.more ^= values.peek().is_none();
    values.for_each(|byte| *byte ^= 1);
}
