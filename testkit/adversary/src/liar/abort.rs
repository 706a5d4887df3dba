//! The liar for which nothing ever commits.
//!
//! It votes no and acks that before any honest replica can vote at all, gives up every round that could
//! say yes, says that every outcome was abort and every epoch empty, and withholds what would show otherwise.

use ledgerline_protocol::{
    Address, Beacon, Decision, Finding, Footing, HandOver, Heading, Membership, Message, Peer,
    Refusal, Reply, Report, Request, Rest, SealedIds, Statement, Subject, Timestamp, Violation,
};
use rand::RngExt;

use super::Tactic;
use super::wire::{Wire, all_for, deciding, own_word};

const REFUSALS: [Refusal; 5] = [
    Refusal::Denied(Violation::MayNotRead),
    Refusal::Invalid,
    Refusal::NotReady,
    Refusal::Throttled,
    Refusal::NotKept,
];

pub struct Abort;

impl Tactic for Abort {
    fn hear(&mut self, wire: &mut Wire, from: Address, message: &mut Message) {
        if let Message::Request(Request::Prepare { header, .. } | Request::Inquire { header }) =
            message
        {
            wire.back(from, header, 1);
        }
    }

    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        if let Some(statement) = own_word(&mut message).map(|signed| signed.statement) {
            return match statement {
                Statement::Ack { round: 0 | 1, .. } => {}
                Statement::Report(report) => {
                    let empty =
                        SealedIds::new([]).report(report.shard, report.epoch, report.previous);
                    let first_used = Some(report.first_used).filter(|it| *it < report.epoch);
                    let empty = Report { first_used: first_used.unwrap_or_default(), ..empty };
                    wire.restate(to, message, Statement::Report(empty));
                }
                _ => wire.restate(to, message, deciding(statement, Decision::Abort)),
            };
        }
        match message {
            Message::Reply(reply) => deny(wire, to, reply),
            Message::Peer(peer) => withhold(wire, to, *peer),
            Message::Request(_) => {}
        }
    }
}

fn deny(wire: &mut Wire, to: Address, reply: Reply) {
    let reply = match reply {
        answer @ Reply::Answer { .. } if wire.one_in(2) => answer,
        Reply::Checked { tag, round, .. } => {
            let finding = if wire.one_in(2) { Finding::Stale } else { Finding::Pending };
            let (newest, viewpoint) = (Timestamp::NEVER, wire.viewpoint);
            Reply::Checked { tag, round, finding, newest, counters: Vec::new(), viewpoint }
        }
        Reply::Verdict { stamp, verdict, .. } if verdict.decision() == Decision::Commit => {
            Reply::Lacks { id: stamp.id }
        }
        Reply::Answer { tag, .. } | Reply::Header { tag, .. } | Reply::NewestSeal { tag, .. } => {
            let refusal = REFUSALS[wire.dice.random_range(0..REFUSALS.len())];
            Reply::Refused { subject: Subject::Tag(tag), refusal }
        }
        Reply::Sealed { id, mut receipt } => {
            receipt.membership = Membership::Out { below: None, above: None };
            Reply::Sealed { id, receipt }
        }
        other => other,
    };
    wire.reply(to, reply);
}

fn withhold(wire: &mut Wire, to: Address, peer: Peer) {
    let peer = match peer {
        Peer::Batch(batch) => return wire.rebatch(to, &batch, all_for(&batch, Decision::Abort)),
        Peer::Part { .. } | Peer::Show { .. } | Peer::Seal(_) => return,
        Peer::Listing { epoch, .. } => Peer::Listing { epoch, committed: Vec::new(), more: false },
        Peer::Page { tag, .. } => Peer::NoPage { tag },
        Peer::HandOver(page) => {
            let rest = Rest::End { hellos: Vec::new(), positions: Vec::new() };
            let heading = Heading { seal: None, footing: Footing::Started, ..page.heading };
            Peer::HandOver(HandOver { heading, listed: Vec::new(), rest, ..page })
        }
        Peer::Beacon(beacon) => Peer::Beacon(Beacon { abstains: true, ..beacon }),
        other => other,
    };
    wire.peer(to, peer);
}
