//! One readable line for each packet.

use ledgerline_protocol::{
    Address, Batch, Evidence, Header, Heading, Message, Peer, Relayed, Reply, Request, Rest, Show,
    Signatures, Stamp, StartNumber, Statement, Timestamp, Viewpoint,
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
        Statement::Vote { stamp: of, round } => format!("vote {round} {}", stamp(of)),
        Statement::Ack { stamp: of, round } => format!("ack {round} {}", stamp(of)),
        Statement::Outcome { stamp: of, decision } => format!("outcome {decision:?} {}", stamp(of)),
        Statement::Report(report) => {
            format!("report of epoch {}: {} ids, {:?}", report.epoch, report.count, report.digest())
        }
        Statement::Position(at) => format!("position {}+{}", start(at.start), at.sequence),
        Statement::Hello(number) => format!("hello {}", start(number)),
        Statement::Format6(old) => in_detail(&old),
    }
}

fn start(number: StartNumber) -> String {
    match number == StartNumber::default() {
        true => "-".into(),
        false => format!("{}/{}", number.seated(), time(number.time())),
    }
}

fn viewpoint(viewpoint: &Viewpoint) -> String {
    format!("(chain {}, starts {})", viewpoint.chain, viewpoint.starts.map(start).join(" "))
}

fn seats(signatures: &Signatures) -> String {
    format!("by {:?}", Vec::from_iter(signatures.0.iter().map(|it| it.seat.index())))
}

fn relayed(relayed: &Relayed) -> String {
    let seats = Vec::from_iter(relayed.acks.iter().map(|it| it.seat.index()));
    format!("round {} of shard {} by {seats:?}", relayed.round, relayed.shard.0)
}

fn batch(batch: &Batch) -> String {
    let said = batch.said.iter().map(|said| {
        let reason = said.reason.map_or(String::new(), |it| format!(" ({it:?})"));
        let flags = [(said.is_held, " held"), (said.is_repeat, " repeat")];
        let flags = String::from_iter(flags.iter().filter(|(is, _)| *is).map(|(_, flag)| *flag));
        format!("{}{reason}{flags}", statement(&said.statement()))
    });
    let said = Vec::from_iter(said).join(", ");
    format!("batch [{said}] at {} {}", batch.position.sequence, viewpoint(&batch.viewpoint))
}

fn request(request: &Request) -> String {
    match request {
        Request::Prepare { header: of, part, .. } => {
            let form = if part.is_itemised { " itemised" } else { "" };
            format!("prepare {}{form} {}", header(of), in_detail(&(&part.items, &part.scans)))
        }
        Request::Withdraw { header: of } => format!("withdraw {}", header(of)),
        Request::Inquire { header: of } => format!("inquire {}", header(of)),
        Request::Decide { header: of, evidence } => {
            let kind = match evidence {
                Evidence::Verdicts(verdicts) => {
                    let verdicts = verdicts.iter().map(|(shard, it)| {
                        format!("round {} of shard {} {}", it.round, shard.0, seats(&it.acks))
                    });
                    format!("{:?}", Vec::from_iter(verdicts))
                }
                Evidence::Vouched { decision, .. } => format!("vouched {decision:?}"),
                Evidence::Sealed(_) => "by seal".into(),
            };
            format!("decide {kind} {}", header(of))
        }
        Request::DecideRelayed { header: of, verdicts } => {
            format!(
                "decide under MACs {:?} {}",
                Vec::from_iter(verdicts.iter().map(relayed)),
                header(of)
            )
        }
        other => in_detail(other),
    }
}

fn reply(reply: &Reply) -> String {
    match reply {
        Reply::Ack(ack) => format!("{} {:?}", statement(&ack.signed.statement), ack.reasons.0),
        Reply::Verdict { stamp: of, verdict, reasons } => {
            format!(
                "verdict {} {} {} {:?}",
                verdict.round,
                stamp(*of),
                seats(&verdict.acks),
                reasons.0
            )
        }
        Reply::Outcome(signed) => statement(&signed.statement),
        Reply::Blocked { id } => format!("{:?} is blocked", id.0),
        Reply::Sealed { id, receipt } => {
            format!("{:?} is sealed in epoch {}", id.0, receipt.seal.report.epoch)
        }
        other => in_detail(other),
    }
}

fn peer(peer: &Peer) -> String {
    match peer {
        Peer::Hello(signed) => {
            format!("{} of seat {}", statement(&signed.statement), signed.signature.seat.index())
        }
        Peer::Report(signed) | Peer::Outcome { outcome: signed, .. } => {
            format!("tells {}", statement(&signed.statement))
        }
        Peer::Batch(told) => batch(told),
        Peer::Show { stamp: of, quorum: Show::Certificate(it) } => {
            format!("shows certificate {} {} {}", it.round, stamp(*of), seats(&it.votes))
        }
        Peer::Show { stamp: of, quorum: Show::Verdict(it) } => {
            format!("shows verdict {} {} {}", it.round, stamp(*of), seats(&it.acks))
        }
        Peer::Beacon(beacon) => format!(
            "beacon at {}: sealed {}, applied {}, oldest {}, abstains {}",
            time(beacon.clock),
            beacon.sealed,
            beacon.applied,
            beacon.oldest,
            beacon.abstains
        ),
        Peer::Welcome(welcome) => format!(
            "welcome at {}: {:?}, {:?}, seal {:?}",
            time(welcome.clock),
            welcome.footing,
            welcome.position.as_ref().map(|signed| statement(&signed.statement)),
            welcome.seal.as_ref().map(|seal| seal.report.epoch.0)
        ),
        Peer::Seal(seal) => format!("seal: {}", statement(&Statement::Report(seal.report))),
        Peer::Fetch { stamp: of, with_part } => format!("fetch {}, part {with_part}", stamp(*of)),
        Peer::Part { header: of, .. } => format!("part {}", header(of)),
        Peer::Listing { epoch, committed, more } => {
            let ids: Vec<_> = committed.iter().map(|header| header.id().0).collect();
            format!("listing of epoch {epoch}: {ids:?}, more {more}")
        }
        Peer::Page { tag, digest, page } => {
            let rows = page.as_ref().map(|page| (page.rows.len(), page.more));
            format!("page {tag}: {digest:?}, rows and more {rows:?}")
        }
        Peer::WantHandOver { hello, from, .. } => {
            format!("want hand-over for {} from {}", statement(&hello.statement), stamp(*from))
        }
        Peer::HandOver(page) => {
            let listed = page
                .listed
                .iter()
                .map(|it| format!("{} {:?} {:?}", stamp(it.stamp), it.holding, it.reached));
            let rest = match &page.rest {
                Rest::From(next) => format!("more from {}", stamp(*next)),
                Rest::End { hellos, .. } | Rest::EndWithFreezes { hellos, .. } => {
                    Vec::from_iter(hellos.iter().map(|it| statement(&it.statement))).join(" ")
                }
            };
            format!("hand-over {}: {:?}, {rest}", heading(&page.heading), Vec::from_iter(listed))
        }
        Peer::WantEntries { lacks, .. } => {
            let lacks = lacks.iter().map(|it| (stamp(it.stamp), it.part, it.quorum));
            format!("want entries, parts and quorums {:?}", Vec::from_iter(lacks))
        }
        Peer::Entries(entries) => {
            let handed = entries
                .handed
                .iter()
                .map(|it| (stamp(it.stamp), it.part.is_some(), it.quorum.is_some()));
            format!(
                "entries, parts and quorums {}: {:?}",
                heading(&entries.heading),
                Vec::from_iter(handed)
            )
        }
        other => in_detail(other),
    }
}

fn heading(heading: &Heading) -> String {
    let seal = heading.seal.as_ref().map(|seal| seal.report.epoch.0);
    format!(
        "of {} ({:?}, seal {seal:?}) to {}",
        start(heading.sender),
        heading.footing,
        start(heading.asker)
    )
}
