//! The liar that makes things up: values, outcomes, evidence, history, and whole transactions in
//! members' names. Every forgery is as consistent as one key can make it.

use std::sync::Arc;

use ledgerline_protocol::{
    Address, Batch, Beacon, Certificate, Decision, Entry, Evidence, HandOver, Header, Holding,
    Listed, Mac, Membership, Message, Page, Part, Peer, Position, Reached, Receipt, Relayed,
    RelayedAck, Reply, Report, Request, Rest, Round, Said, Seal, SealedIds, Seat, Show, Signed,
    Stamp, StartNumber, Statement, Step, TransactionId, Verdict, Watermark,
};
use rand::RngExt;

use super::Tactic;
use super::fakes::{self, YEAR};
use super::wire::{Wire, all_for, deciding, own_word};
use crate::recent::Recent;

/// One in so many of the transactions that it is sent sets off an attack on its peers.
const ATTACK_ONE_IN: u32 = 16;

/// One batch in so many is padded, with so many votes on stamps that never were, and as many idle leaves.
const PAD_ONE_IN: u32 = 16;
const PADDING: usize = 16;

/// The most made-up transactions that it can still show after listing them.
const PLANTED: usize = 64;

pub struct Forge {
    /// The last real transaction that it was sent, to model forgeries on.
    model: Option<(Header, Arc<Part>)>,
    /// Those that it has made up for hand-overs.
    planted: Recent<Stamp, (Header, Arc<Part>)>,
}

impl Tactic for Forge {
    fn hear(&mut self, wire: &mut Wire, from: Address, message: &mut Message) {
        match message {
            Message::Request(Request::Read { full, .. }) => *full = true,
            Message::Request(Request::Inquire { header }) => wire.back(from, header, 0),
            Message::Request(Request::Prepare { header, part }) => {
                wire.back(from, header, 0);
                let real = self.model.insert((header.clone(), part.clone()));
                if wire.one_in(ATTACK_ONE_IN) {
                    impersonate(wire, real);
                    derail(wire, header);
                    wire.reply(from, Reply::Blocked { id: header.id() });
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
                (Statement::Ack { round: 0 | 1, .. }, _) => {}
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
    pub fn new() -> Forge {
        Forge { model: None, planted: Recent::new(PLANTED) }
    }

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
                    watermarks: beacon.watermarks.map(|it| Watermark { epoch, ..it }),
                    ..*beacon
                };
            }
            Peer::Echo(nonce) => *nonce = wire.dice.random(),
            Peer::Batch(batch) => return pad_batch(wire, to, batch),
            Peer::Show { quorum: Show::Certificate(Certificate { round, .. }), .. }
            | Peer::Show { quorum: Show::Verdict(Verdict { round, .. }), .. } => *round ^= 1,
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
                *part = fakes::transaction(wire, &(header.clone(), part.clone()), header.ts()).1;
            }
            Peer::Page { digest, page: Some(page), .. } => {
                falsify(page);
                *digest = page.digest();
            }
            Peer::Page { digest, .. } => *digest = wire.any_digest(),
            Peer::HandOver(hand_over) => self.pad(wire, hand_over),
            Peer::Entries(entries) => {
                for handed in &mut entries.handed {
                    handed.part = self.planted.get(&handed.stamp).cloned().or(handed.part.take());
                }
            }
            _ => {}
        }
        wire.peer(to, peer);
    }

    /// Calls everything committed, and adds writers that never were, on keys that are in use: one dated next
    /// year, which would block them until then, and one that is inside any fence. Now and then it lists a
    /// verdict that it cannot show, or never comes to an end.
    fn pad(&mut self, wire: &mut Wire, hand_over: &mut HandOver) {
        hand_over.listed.iter_mut().for_each(|listed| listed.holding = Holding::Committed);
        let (Rest::End { hellos, positions } | Rest::EndWithFreezes { hellos, positions, .. }) =
            &mut hand_over.rest
        else {
            return;
        };
        if wire.one_in(2) {
            hellos.iter_mut().chain(positions).for_each(|signed| postdate(wire, signed));
        }
        for (real, ts) in self
            .model
            .iter()
            .flat_map(|real| [(real, wire.now), (real, wire.now + YEAR)])
            .collect::<Vec<_>>()
        {
            let forged = fakes::transaction(wire, real, ts);
            let stamp = forged.0.stamp();
            let holding = if wire.one_in(2) { Holding::Committed } else { Holding::Held };
            let reached = if wire.one_in(8) { Reached::Verdict } else { Reached::Nothing };
            hand_over.listed.push(Listed { stamp, holding, reached });
            self.planted.entry(stamp, || forged);
        }
        hand_over.listed.retain(|listed| listed.stamp >= hand_over.from);
        hand_over.listed.sort_by_key(|listed| listed.stamp);
        if wire.one_in(8) {
            let ts = hand_over.from.ts.max(wire.now + YEAR) + YEAR;
            hand_over.rest = Rest::From(Stamp { ts, ..Stamp::default() });
        }
    }
}

/// Says yes to everything, and now and then votes on stamps of its own making.
fn pad_batch(wire: &mut Wire, to: Address, truth: &Batch) {
    let (mut batch, mut said) = (truth.clone(), all_for(truth, Decision::Commit));
    if wire.one_in(PAD_ONE_IN) {
        for (number, round) in (0..PADDING).zip([0, 1, Round::MAX].into_iter().cycle()) {
            let ts = if number == 0 { wire.now + YEAR } else { wire.now };
            let (stamp, step) = (Stamp { ts, id: TransactionId(wire.any_digest()) }, Step::Vote);
            said.push(Said { stamp, round, step, reason: None, is_held: true, is_repeat: true });
            batch.other_leaves.push(wire.any_digest());
        }
    }
    wire.rebatch(to, &batch, said);
}

/// Sends its peers the author's part as if it were the author, and then a transaction of its own
/// making in the author's name, with evidence that it committed.
fn impersonate(wire: &mut Wire, real: &(Header, Arc<Part>)) {
    let forged = fakes::transaction(wire, real, real.0.ts());
    let (stamp, decision) = (forged.0.stamp(), Decision::Commit);
    for peer in wire.peers() {
        for (header, part) in [real.clone(), forged.clone()] {
            wire.send(
                peer,
                Message::Request(Request::Prepare { header: header.clone(), part: part.clone() }),
            );
            wire.peer(peer, Peer::Part { header, part });
        }
        [Step::Vote, Step::Ack].into_iter().for_each(|step| wire.batch(peer, stamp, step, 0));
        decide_alone(wire, peer, &forged.0, 0);
        let header = forged.0.clone();
        wire.sign_for_peer(peer, Statement::Outcome { stamp, decision }, |outcome| Peer::Outcome {
            header,
            outcome,
        });
    }
}

/// Shows a peer a verdict of `round` from every shard, made of its own ack, in signatures and under MACs.
fn decide_alone(wire: &mut Wire, peer: Address, header: &Header, round: Round) {
    let (viewpoint, mac) = (wire.viewpoint, Mac(wire.dice.random()));
    let acks = Vec::from_iter(Seat::all().map(|seat| RelayedAck { seat, viewpoint, mac }));
    let verdicts =
        header.shards().map(|shard| Relayed { shard, round, acks: acks.clone() }).collect();
    wire.send(peer, Request::DecideRelayed { header: header.clone(), verdicts }.into());
    let (header, under_every_seat) = (header.clone(), wire.one_in(2));
    wire.sign(peer, Statement::Ack { stamp: header.stamp(), round }, move |ack| {
        let verdict = Verdict { round, acks: fakes::certificate(&ack.signature, under_every_seat) };
        let evidence =
            Evidence::Verdicts(header.shards().map(|it| (it, verdict.clone())).collect());
        Request::Decide { header, evidence }.into()
    });
}

/// Tries to abort a real transaction at its peers: with its own vote and ack counted many times, and with
/// a vote in a round far ahead.
fn derail(wire: &mut Wire, real: &Header) {
    let stamp = real.stamp();
    for peer in wire.peers() {
        let (round, under_every_seat) =
            (if wire.one_in(2) { 1 } else { Round::MAX }, wire.one_in(2));
        decide_alone(wire, peer, real, round);
        wire.batch(peer, stamp, Step::Vote, round);
        wire.sign_for_peer(peer, Statement::Vote { stamp, round }, move |vote| {
            let votes = fakes::certificate(&vote.signature, under_every_seat);
            Peer::Show { stamp, quorum: Show::Certificate(Certificate { round, votes }) }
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
        Reply::Verdict { stamp, mut verdict, reasons } => {
            verdict.round ^= 1;
            wire.reply(to, Reply::Verdict { stamp, verdict, reasons });
        }
        Reply::Sealed { id, receipt } => forge_receipt(wire, to, id, &receipt),
        Reply::Header { tag, header } => {
            let header = fakes::header(wire, header.ts());
            wire.reply(to, Reply::Header { tag, header });
        }
        Reply::Receipts { tag, mut receipts } => {
            receipts.seal.report.previous = receipts.seal.report.root;
            wire.reply(to, Reply::Receipts { tag, receipts });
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

/// Claims that a peer has made a later start than it ever did.
fn postdate(wire: &Wire, signed: &mut Signed) {
    if let Statement::Hello(start) | Statement::Position(Position { start, .. }) =
        &mut signed.statement
    {
        *start = StartNumber::new(start.seated(), wire.now + YEAR, 0);
    }
}

/// Changes the last byte of every value, which leaves most of them well-formed.
fn falsify(page: &mut Page) {
    let mut values =
        page.rows.iter_mut().filter_map(|(_, value)| value.as_mut()?.last_mut()).peekable();
    page.more ^= values.peek().is_none();
    values.for_each(|byte| *byte ^= 1);
}
