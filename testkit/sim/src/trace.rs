//! One readable line for each packet.

use ledgerline_protocol::{
    Address, Evidence, Header, Message, Peer, Relayed, Reply, Request, Stamp, Statement, Timestamp,
};

use crate::{FOUNDED, Packet};

/// Of a message that has no shorter form here, so many characters are shown.
const DETAIL: usize = 240;

pub fn describe(packet: &Packet) -> String {
    let what = match &packet.message {
        Message::Request(asked) => request(asked),
        Message::Reply(answered) => reply(answered),
        Message::Peer(told) => peer(told),
    };
    format!("{} > {} {what}", address(packet.from), address(packet.to))
}

fn address(address: Address) -> String {
    match address {
        Address::Member { member, connection } => format!("m{}.{connection}", member.0),
        Address::Replica(replica) => replica.to_string(),
    }
}

fn time(ts: Timestamp) -> String {
    format!("{:.3}", (ts.0 as f64 - FOUNDED.0 as f64) / 1e6)
}

pub fn stamp(stamp: Stamp) -> String {
    format!("{:?}@{}", stamp.id.0, time(stamp.ts))
}

fn header(header: &Header) -> String {
    let shards: Vec<u16> = header.shards().map(|shard| shard.0).collect();
    format!("{} by m{} on {shards:?}", stamp(header.stamp()), header.author().0)
}

pub fn in_detail(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take(DETAIL).collect()
}

pub fn statement(statement: &Statement) -> String {
    match *statement {
        Statement::Vote { stamp: of, decision } => format!("vote {decision:?} {}", stamp(of)),
        Statement::Outcome { stamp: of, decision } => format!("outcome {decision:?} {}", stamp(of)),
        Statement::Ack { stamp: of, view, decision } => {
            format!("ack {decision:?} in view {view} {}", stamp(of))
        }
        Statement::SlowVote { stamp: of } => format!("slow vote {}", stamp(of)),
        Statement::Confirm { stamp: of, view, decision } => {
            format!("confirm {decision:?} in view {view} {}", stamp(of))
        }
        Statement::ViewChange { stamp: of, view, past } => {
            format!("view change to {view} after {past:?} {}", stamp(of))
        }
        Statement::Report(report) => {
            format!("report of epoch {}: {} ids, {:?}", report.epoch, report.count, report.digest())
        }
        Statement::Position(at) => format!("position {}+{}", time(at.started), at.sequence),
    }
}

fn relayed(relayed: &Relayed) -> String {
    let signers: Vec<String> =
        relayed.macs.iter().chain(&relayed.slow).map(|(signer, _)| signer.to_string()).collect();
    format!("{} under the MACs of {}", statement(&relayed.statement), signers.join(" "))
}

fn request(request: &Request) -> String {
    match request {
        Request::Prepare { header: of, part, .. } => {
            format!("prepare {} {}", header(of), in_detail(&(&part.items, &part.scans)))
        }
        Request::Withdraw { header: of } => format!("withdraw {}", header(of)),
        Request::Appeal { header: of, .. } => format!("appeal {}", header(of)),
        Request::Inquire { header: of } => format!("inquire {}", header(of)),
        Request::Log { header: of, justification } => {
            format!("log {:?} {}", justification.decision(), header(of))
        }
        Request::Decide { header: of, evidence } => {
            let kind = match evidence {
                Evidence::Fast(votes) => format!("fast {:?}", votes.decision()),
                Evidence::Slow { view, decision, .. } => format!("{decision:?} in view {view}"),
                Evidence::Vouched { decision, .. } => format!("vouched {decision:?}"),
                Evidence::Sealed(_) => "by seal".into(),
            };
            format!("decide {kind} {}", header(of))
        }
        Request::LogRelayed { votes, .. } => format!("log {}", relayed(votes)),
        Request::DecideRelayed { evidence, .. } => format!("decide {}", relayed(evidence)),
        other => in_detail(other),
    }
}

fn reply(reply: &Reply) -> String {
    match reply {
        Reply::Signed { signed, reason: None, .. } => statement(&signed.statement),
        Reply::Signed { signed, reason: Some(reason), .. } => {
            format!("{} ({reason:?})", statement(&signed.statement))
        }
        Reply::Blocked { id, by: Some(by) } => format!("{:?} is blocked by {}", id.0, header(by)),
        Reply::Sealed { id, receipt } => {
            format!("{:?} is sealed in epoch {}", id.0, receipt.seal.report.epoch)
        }
        other => in_detail(other),
    }
}

fn peer(peer: &Peer) -> String {
    match peer {
        Peer::Position(signed)
        | Peer::Report(signed)
        | Peer::Outcome { outcome: signed, .. }
        | Peer::Ack { signed, .. }
        | Peer::Fallback { signed, .. } => format!("tells {}", statement(&signed.statement)),
        Peer::Seconded(at) => format!("seconded {}+{}", time(at.started), at.sequence),
        Peer::Witnessed(at) => format!("witnessed {}+{}", time(at.started), at.sequence),
        Peer::Beacon(beacon) => format!(
            "beacon at {}: sealed {}, applied {}, oldest {}, settled {}",
            time(beacon.clock),
            beacon.sealed,
            beacon.applied,
            beacon.oldest,
            beacon.settled
        ),
        Peer::Welcome(welcome) => format!(
            "welcome at {}: {:?}, memory {:?}, seal {:?}",
            time(welcome.clock),
            welcome.position.as_ref().map(|signed| statement(&signed.statement)),
            welcome.memory,
            welcome.seal.as_ref().map(|seal| seal.report.epoch.0)
        ),
        Peer::Seal(seal) => format!("seal: {}", statement(&Statement::Report(seal.report))),
        Peer::Fetch { stamp: of, with_part } => format!("fetch {}, part {with_part}", stamp(*of)),
        Peer::Part { header: of, .. } => format!("part {}", header(of)),
        Peer::Propose { header: of, view, decision, .. } => {
            format!("propose {decision:?} in view {view} {}", header(of))
        }
        Peer::Listing { epoch, committed, more } => {
            let ids: Vec<_> = committed.iter().map(|header| header.id().0).collect();
            format!("listing of epoch {epoch}: {ids:?}, more {more}")
        }
        Peer::Page { tag, digest, page } => {
            let rows = page.as_ref().map(|page| (page.rows.len(), page.more));
            format!("page {tag}: {digest:?}, rows and more {rows:?}")
        }
        Peer::HandOver(page) => {
            let listed = page.listed.iter().map(|one| (one.header.id().0, one.committed));
            format!("hand-over to {}: {:?}", time(page.fence), listed.collect::<Vec<_>>())
        }
        other => in_detail(other),
    }
}
