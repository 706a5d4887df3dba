//! Messages that wait for company, and connections that need not.

mod common;

use std::io::Write;
use std::time::{Duration, Instant};

use common::*;
use ledgerline_protocol::Address;
use ledgerline_transport::Frame;
use ledgerline_transport::bounds::{MESSAGE_CHARGE_BYTES, SHARE_BYTES};

const MOMENT: Duration = Duration::from_millis(1);

fn express_member(server: &mut Node, number: u8) -> Node {
    let mut member = server.member(number);
    member.endpoint.dial_express();
    introduce(server, &mut member, number.into());
    member
}

#[test]
fn a_deferred_message_waits_for_another_or_to_be_hurried() {
    let mut server = Node::server();
    let (mut member, mut other) = (server.member(0), server.member(1));
    introduce(&mut server, &mut member, 0);
    let much_later = Some(Instant::now() + Duration::from_secs(3_600));

    member.endpoint.send_by(Address::Replica(replica(0)), &health(1), much_later);
    member.turn();
    introduce(&mut server, &mut other, 2);
    assert_eq!(server.sender_of(&health(1)), None);
    introduce(&mut server, &mut member, 3);
    assert!(server.sender_of(&health(1)).is_some());

    member.endpoint.send_by(Address::Replica(replica(0)), &health(4), much_later);
    member.endpoint.flush_deferred(None);
    run(&mut [&mut server], |nodes| nodes[0].sender_of(&health(4)).is_some());
    assert_eq!(member.endpoint.next_wake(), None);
}

#[test]
fn a_deferred_message_goes_alone_at_its_deadline() {
    let mut server = Node::server();
    let mut member = server.member(0);
    introduce(&mut server, &mut member, 0);
    let deadline = Instant::now() + 50 * MOMENT;
    member.endpoint.send_by(Address::Replica(replica(0)), &health(1), Some(deadline));
    assert_eq!(member.endpoint.next_wake(), Some(deadline));
    run(&mut [&mut server, &mut member], |nodes| nodes[0].sender_of(&health(1)).is_some());
    assert!(Instant::now() >= deadline);
}

#[test]
fn messages_keep_their_order_whichever_of_them_are_deferred() {
    let mut server = Node::server();
    let mut member = server.member(0);
    introduce(&mut server, &mut member, 0);
    let much_later = Some(Instant::now() + Duration::from_secs(3_600));
    for (tag, deadline) in (1..).zip([much_later, None, much_later, None, much_later]) {
        member.endpoint.send_by(Address::Replica(replica(0)), &health(tag), deadline);
    }
    run(&mut [&mut server, &mut member], |nodes| nodes[0].events.len() == 6);
    assert!(server.messages().map(|(_, message)| message.clone()).eq((0..6).map(health)));
}

#[test]
fn an_express_poll_hears_only_express_connections_and_loses_nothing_of_the_others() {
    let mut server = Node::server();
    let (mut express, mut ordinary) = (express_member(&mut server, 0), server.member(1));
    introduce(&mut server, &mut ordinary, 1);
    ordinary.tell_server(&health(2));
    ordinary.turn();
    express.tell_server(&health(3));
    run(&mut [&mut express], |_| {
        server.endpoint.poll_express(MOMENT, &mut server.events).unwrap();
        server.sender_of(&health(3)).is_some()
    });
    assert_eq!(server.sender_of(&health(2)), None);
    run(&mut [&mut server], |nodes| nodes[0].sender_of(&health(2)).is_some());
}

#[test]
fn express_polls_add_nothing_to_a_flooders_share() {
    let mut server = Node::server();
    let mut flooder = express_member(&mut server, 0);
    server.events.clear();
    for _ in 0..50 {
        (0..1_000).for_each(|_| flooder.tell_server(&health(0)));
        flooder.turn();
        server.endpoint.poll_express(MOMENT, &mut server.events).unwrap();
    }
    assert!((1..3 * SHARE_BYTES / MESSAGE_CHARGE_BYTES).contains(&server.events.len()));
    run(&mut [&mut server, &mut flooder], |nodes| nodes[0].events.len() == 50_000);
}

#[test]
fn asking_twice_to_be_express_costs_the_connection() {
    let mut server = Node::server();
    let mut stream = server.raw_member(0);
    stream.write_all(&prefixed(&Frame::Express).repeat(2)).unwrap();
    let ended = server.serve(|| std::io::copy(&mut stream, &mut std::io::sink()));
    assert_ne!(ended.unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}
