//! Connections that bring a revocation.

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Charter, Digest, Freezes, Level, MemberId, Message, Reply, Request, Revocation,
    SecretKey, Terms, Viewpoint,
};
use ledgerline_transport::bounds::{HANDSHAKE_BYTES, MEMBER_CONNECTIONS};
use ledgerline_transport::courier::{Undelivered, deliver};
use ledgerline_transport::{Frame, Rejection};

use crate::common::*;

const REFUSED: Result<Freezes, Undelivered> = Err(Undelivered::Rejected(Rejection::UnknownKey));

fn server_at(level: Level) -> Node {
    let at = |address: &str| Terms { level, ..terms(address) };
    let mut server = Node::new(&at("127.0.0.1:1"), &replica_key(0));
    server.terms = at(&server.endpoint.listen("127.0.0.1:0").unwrap().to_string());
    server
}

fn request(revocation: Revocation) -> Message {
    Request::Freeze(Box::new(revocation)).into()
}

/// The server answers whatever reaches it, as member 1's.
fn bring(server: &mut Node, revocation: Revocation) -> Result<Freezes, Undelivered> {
    let charter = Arc::new(Charter::new(server.terms.clone()).unwrap());
    let courier = std::thread::spawn(move || {
        deliver(&charter, replica(0), revocation, Duration::from_secs(60))
    });
    run(&mut [server], |nodes| {
        if let Some(from) = nodes[0].sender_of(&request(revocation)) {
            assert!(matches!(from, Address::Member { member: MemberId(1), .. }));
            nodes[0].events.clear();
            let freezes = Box::new(Freezes {
                revocations: vec![revocation],
                viewpoint: Viewpoint::default(),
            });
            nodes[0].endpoint.send(from, &Reply::Freezes { tag: 0, freezes }.into());
        }
        courier.is_finished()
    });
    courier.join().unwrap()
}

#[test]
fn a_courier_is_heard_and_answered_while_a_thief_holds_all_the_members_connections() {
    let (mut server, revocation) = (server_at(Level::THIRD), Revocation::of(&member_key(1)));
    let _thief = Vec::from_iter((0..MEMBER_CONNECTIONS as u64).map(|tag| {
        let mut connection = server.member(1);
        introduce(&mut server, &mut connection, tag);
        connection
    }));
    assert_eq!(bring(&mut server, revocation).unwrap().revocations, [revocation]);
}

#[test]
fn only_a_members_own_revocation_gets_through_and_only_from_level_3() {
    let mut server = server_at(Level::THIRD);
    let framed = Revocation { key: member_key(1).public(), ..Revocation::of(&member_key(2)) };
    for revocation in [framed, Revocation::of(&replica_key(1)), Revocation::of(&member_key(99))] {
        assert_eq!(bring(&mut server, revocation), REFUSED);
    }
    assert_eq!(bring(&mut server_at(Level::SECOND), Revocation::of(&member_key(1))), REFUSED);
}

#[test]
fn a_courier_can_say_nothing_else_and_no_member_can_say_this() {
    let couriers = SecretKey::from_seed(*b"ledgerline courier of revocation");
    let freeze = request(Revocation::of(&member_key(1)));
    for (key, said, heard, why) in [
        (&couriers, vec![health(1)], 0, Rejection::Malformed),
        (&couriers, vec![freeze.clone(), health(1)], 1, Rejection::Malformed),
        (&couriers, vec![freeze.clone(), freeze.clone()], 1, Rejection::Malformed),
        (&member_key(1), vec![freeze.clone()], 0, Rejection::NotARequest),
    ] {
        let (mut server, mut answer) = (server_at(Level::THIRD), Vec::new());
        let mut stream = server.raw(key, replica(0));
        server.serve(|| {
            stream.write_all(&Vec::from_iter(said.iter().flat_map(framed))).unwrap();
            drop(stream.read_to_end(&mut answer));
        });
        assert!(answer.ends_with(&prefixed(&Frame::Goodbye(why))), "{said:?}");
        assert_eq!(server.messages().count(), heard);
    }
}

/// These frames leave nothing to hold and nothing to deliver, but reading them uses the share of all handshakes.
#[test]
fn a_courier_may_send_no_more_than_a_handshake() {
    let (mut server, freeze) = (server_at(Level::THIRD), request(Revocation::of(&member_key(1))));
    let idle = prefixed(&Frame::NoHead { name: Digest::default() });
    let mut stream =
        server.raw(&SecretKey::from_seed(*b"ledgerline courier of revocation"), replica(0));
    server.serve(|| {
        drop(
            stream.write_all(
                &[idle.repeat(HANDSHAKE_BYTES / idle.len() + 1), framed(&freeze)].concat(),
            ),
        );
        drop(stream.read_to_end(&mut Vec::new()));
    });
    assert_eq!(server.messages().count(), 0);
}
