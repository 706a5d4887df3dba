//! Parts that travel ahead of their headers, and messages that are still arriving.

use std::io::Write;
use std::sync::Arc;

use ledgerline_protocol::limits::{FRAME_BYTES, PART_BYTES};
use ledgerline_protocol::{Answer, Digest, Entry, Message, Part, Reply, Request, encode};
use ledgerline_samples::payment;
use ledgerline_transport::bounds::{PARTY_INPUT_BYTES, SHARE_BYTES, TAILS};
use ledgerline_transport::{Frame, Inbox, Rejection};

use crate::common::*;

fn prepare() -> (Message, Arc<Part>) {
    let (header, part) = (payment().header, payment().parts.remove(0).1);
    let copy = Arc::new(Part::clone(&part));
    (Request::Prepare { header, part }.into(), copy)
}

fn tail(name: u8, bytes: Vec<u8>) -> Vec<u8> {
    prefixed(&Frame::Tail { name: Digest([name; 32]), bytes })
}

fn head(name: u8, bytes: Vec<u8>) -> Vec<u8> {
    prefixed(&Frame::Head { name: Digest([name; 32]), bytes })
}

#[test]
fn a_prepare_arrives_whole_whether_or_not_its_part_went_ahead() {
    let mut server = Node::server();
    let mut member = server.member(0);
    let (message, part) = prepare();
    member.endpoint.send_ahead(replica(0), &part);
    introduce(&mut server, &mut member, 1);
    member.tell_server(&message);
    member.tell_server(&message);
    member.endpoint.send_ahead(replica(0), &part);
    drop(part);
    member.tell_server(&message);
    introduce(&mut server, &mut member, 2);
    let sent = [&health(1), &message, &message, &message, &health(2)];
    assert!(server.messages().map(|(_, message)| message).eq(sent));
}

#[test]
fn only_so_many_tails_are_kept_and_a_head_without_one_is_a_lost_message() {
    let (mut inbox, mut frames) = (Inbox::default(), Vec::new());
    let whole = encode(&Frame::Message(&health(7)));
    let (first, rest) = whole.split_at(2);
    for name in 0..=TAILS as u8 {
        inbox.feed(&tail(name, rest.to_vec()), &mut frames).unwrap();
    }
    assert_eq!(inbox.held_bytes(), TAILS * rest.len());
    inbox.feed(&prefixed(&Frame::NoHead { name: Digest([1; 32]) }), &mut frames).unwrap();
    for name in [0, 1, 2, 2] {
        inbox.feed(&head(name, first.to_vec()), &mut frames).unwrap();
    }
    assert_eq!(frames, [Frame::Message(health(7))]);
    assert_eq!(inbox.held_bytes(), (TAILS - 2) * rest.len());
}

#[test]
fn a_head_and_its_tail_are_no_longer_than_a_frame() {
    let half = vec![0; FRAME_BYTES / 2 + 1];
    let bytes = [tail(0, half.clone()), head(0, half)].concat();
    assert_eq!(Inbox::default().feed(&bytes, &mut Vec::new()), Err(Rejection::Oversized));
}

#[test]
fn a_member_with_too_much_in_tails_loses_them_and_keeps_its_connection() {
    let mut server = Node::server();
    let mut stream = server.raw_member(0);
    server.serve(|| {
        stream.write_all(&tail(0, encode(&Frame::Message(&health(1))))).unwrap();
        for _ in 0..=PARTY_INPUT_BYTES / PART_BYTES {
            stream.write_all(&tail(1, vec![0; PART_BYTES])).unwrap();
        }
        stream.write_all(&[head(0, Vec::new()), framed(&health(2))].concat()).unwrap();
        stream.flush().unwrap();
    });
    run(&mut [&mut server], |nodes| nodes[0].sender_of(&health(2)).is_some());
    assert_eq!(server.sender_of(&health(1)), None);
}

#[test]
fn a_client_is_told_of_an_answer_that_is_still_arriving() {
    let mut server = Node::server();
    let mut member = server.member(0);
    let address = introduce(&mut server, &mut member, 0);
    let (stamp, value) = (payment().header.stamp(), vec![0; SHARE_BYTES].into());
    let answer = Answer::Entry(Entry::Record { stamp, value });
    let long = Reply::Answer { tag: 1, digest: answer.digest(), answer: Some(answer), quiet: None };
    server.endpoint.send(address, &long.into());
    run(&mut [&mut server, &mut member], |nodes| nodes[1].endpoint.arriving().eq([replica(0)]));
    run(&mut [&mut server, &mut member], |nodes| nodes[1].messages().count() == 1);
    assert_eq!(member.endpoint.arriving().count(), 0);
}
