//! The liar for which nothing ever commits.
//!
//! It votes abort before any honest replica can vote at all, confirms abort whatever it is shown, says
//! that every outcome was abort and every epoch empty, and withholds what would show otherwise.

use ledgerline_protocol::{
    Address, Decision, Finding, HandOver, Membership, Message, Peer, Refusal, Reply, Report,
    Request, SealedIds, Statement, Subject, Timestamp, Violation,
};
use rand::RngExt;

use super::Tactic;
use super::wire::{Wire, deciding, own_word};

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
        let decision = Decision::Abort;
        match message {
            Message::Request(Request::Prepare { header, .. } | Request::Inquire { header }) => {
                wire.vote(from, header, decision);
            }
            Message::Request(Request::Log { header, .. } | Request::LogRelayed { header, .. }) => {
                wire.say(from, Statement::Confirm { stamp: header.stamp(), view: 0, decision });
                wire.say(from, Statement::Outcome { stamp: header.stamp(), decision });
            }
            _ => {}
        }
    }

    fn tell(&mut self, wire: &mut Wire, to: Address, mut message: Message) {
        if let Some(statement) = own_word(&mut message).map(|signed| signed.statement) {
            return match statement {
                Statement::Vote { .. }
                | Statement::SlowVote { .. }
                | Statement::Confirm { view: 0, .. }
                    if matches!(message, Message::Reply(_)) => {}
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
            Reply::Checked { tag, round, finding, newest: Timestamp::NEVER, counters: Vec::new() }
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
        Peer::Part { .. } | Peer::Propose { .. } | Peer::Seal(_) => return,
        Peer::Listing { epoch, .. } => Peer::Listing { epoch, committed: Vec::new(), more: false },
        Peer::Page { tag, .. } => Peer::NoPage { tag },
        Peer::HandOver(hand_over) => {
            Peer::HandOver(HandOver { listed: Vec::new(), more: false, ..hand_over })
        }
        other => other,
    };
    wire.peer(to, peer);
}
