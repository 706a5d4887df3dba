//! A replica's connections, divided among several endpoints.

use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_protocol::limits::FRAME_BYTES;
use ledgerline_protocol::{Address, Charter, Key, Message, Query, Request, Target, Timestamp};
use ledgerline_samples::{amendment, charter, key, next_terms, proposal};
use ledgerline_transport::bounds::{ENDPOINT_BYTES, MEMBER_CONNECTIONS, SHARE_BYTES};
use ledgerline_transport::{Credentials, Endpoint, Event, Rejection, lane_of};
use rustls::StreamOwned;

use crate::common::*;

const LANES: usize = 3;

fn divided() -> Node {
    let mut server = Node::server();
    server.lanes = server.endpoint.divide(LANES).unwrap();
    server
}

#[test]
fn each_member_has_one_lane_and_replicas_have_the_front() {
    let mut server = divided();
    let mut lanes = HashSet::new();
    for number in 0..2 * LANES as u8 {
        let (mut first, mut second) = (server.member(number), server.member(number));
        server.events.clear();
        let to_first = introduce(&mut server, &mut first, 1);
        let lane = lane_of(to_first);
        assert_eq!(lane_of(introduce(&mut server, &mut second, 2)), lane);
        server.lanes[lane - 1].send(to_first, &parked(3));
        run(&mut [&mut server, &mut first], |nodes| nodes[1].sender_of(&parked(3)).is_some());
        lanes.insert(lane);
    }
    assert_eq!(lanes, HashSet::from_iter(1..=LANES));

    let mut peer = Node::new(&server.terms, &replica_key(1));
    server.lanes.clear();
    assert_eq!(introduce(&mut server, &mut peer, 4), Address::Replica(replica(1)));
}

#[test]
fn a_members_connections_are_counted_together() {
    let mut server = divided();
    let mut open = Vec::from_iter((0..MEMBER_CONNECTIONS).map(|_| server.raw_member(0)));
    let mut surplus = server.member(0);
    let rejected =
        |node: &Node| node.saw(Event::Rejected(replica(0), Rejection::TooManyConnections));
    run(&mut [&mut server, &mut surplus], |nodes| rejected(nodes[1]));
    open.pop();
    run(&mut [&mut server, &mut surplus], |nodes| nodes[1].saw(Event::Up(replica(0))));
}

#[test]
fn what_comes_with_the_end_of_a_handshake_is_handed_over_too() {
    let mut server = divided();
    let charter = Arc::new(Charter::new(server.terms.clone()).unwrap());
    let mut tls = Credentials::new(charter, &member_key(0)).unwrap().dial(replica(0)).unwrap();
    let frames = [1, 2].map(|tag| framed(&health(tag))).concat();
    let (early, late) = frames.split_at(frames.len() - 3);
    tls.writer().write_all(early).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(server.address()).unwrap());
    server.serve(|| stream.flush().unwrap());
    run(&mut [&mut server], |nodes| nodes[0].sender_of(&health(1)).is_some());
    stream.write_all(late).unwrap();
    run(&mut [&mut server], |nodes| nodes[0].sender_of(&health(2)).is_some());
    assert_eq!(server.events.len(), 2);
}

#[test]
fn a_poll_of_the_front_ends_when_a_lane_has_something_to_read() {
    let mut server = divided();
    let mut member = server.member(0);
    introduce(&mut server, &mut member, 0);
    (0..10).for_each(|_| server.turn());
    member.tell_server(&health(1));
    member.turn();
    let (began, long) = (Instant::now(), Duration::from_secs(60));
    server.endpoint.poll(Some(long), &mut server.events).unwrap();
    assert!(began.elapsed() < long);
}

#[test]
fn a_key_that_is_replaced_on_the_way_to_its_lane_is_turned_away() {
    let mut front = Endpoint::new(charter().clone(), &key("s0-0")).unwrap();
    let (mut theirs, mut next) = (ledgerline_samples::terms(), next_terms());
    theirs.shards[0].replicas[0].address = front.listen("127.0.0.1:0").unwrap().to_string();
    let mut lanes = front.divide(1).unwrap();
    let mut server = Node { endpoint: front, ..Node::new(&theirs, &key("s0-0")) };
    let mut stream = server.raw(&key("m0"), replica(0));
    stream.write_all(&framed(&health(1))).unwrap();
    run(&mut [&mut server], |_| lanes[0].next_wake().is_some());

    next.members[0].key = key("another").public();
    let chain = Arc::new(charter().amended(amendment(proposal(next))).unwrap());
    let later = chain.begins().max(Timestamp(1));
    lanes[0].govern(&chain, later, &chain, &mut Vec::new()).unwrap();
    server.lanes = lanes;
    server.serve(|| drop(stream.read_to_end(&mut Vec::new())));
    assert_eq!(server.events, []);
}

/// How many of these `members` can hold all but the last byte of a whole frame at once.
fn held_at_once(members: impl Iterator<Item = u8>) -> usize {
    let mut server = divided();
    let mut bystander = server.member(0);
    let query = Query { target: Target::Key(Key::from("k".repeat(FRAME_BYTES - 100))), at: None };
    let frame = framed(&Message::Request(Request::Read { tag: 0, query, full: true }));
    let (almost_whole, end) = frame.split_at(frame.len() - 1);
    let mut streams = Vec::from_iter(members.map(|member| server.raw_member(member)));
    server.serve(|| {
        for stream in &mut streams {
            let _may_be_cut_off = stream.write_all(almost_whole).and_then(|()| stream.flush());
        }
    });
    // Reading takes turns, so this is over only once all that has been taken in.
    for tag in 0..2 * FRAME_BYTES.div_ceil(SHARE_BYTES) as u64 {
        introduce(&mut server, &mut bystander, tag);
    }
    assert_eq!(bystander.events, [Event::Up(replica(0))]);
    server.events.clear();
    server.serve(|| {
        for mut stream in streams {
            let _may_be_cut_off = stream.write_all(&[end, &[0; 4]].concat());
            let _closed = stream.read_to_end(&mut Vec::new());
        }
    });
    server.messages().count()
}

#[test]
fn all_lanes_together_hold_no_more_than_one_endpoint_would() {
    let held = held_at_once(1..MEMBERS);
    assert!((1..=ENDPOINT_BYTES / (FRAME_BYTES - 100)).contains(&held), "{held}");
}

#[test]
fn one_lane_may_use_the_room_that_the_others_leave() {
    let of_one_lane = (1..MEMBERS).step_by(LANES);
    assert!(of_one_lane.len() * FRAME_BYTES > ENDPOINT_BYTES / LANES);
    assert_eq!(held_at_once(of_one_lane.clone()), of_one_lane.len());
}
