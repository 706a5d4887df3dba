//! Parcels over real sockets, with couriers and members both honest and not.

mod common;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use common::*;
use ledgerline_protocol::{
    Address, Charter, Decision, Message, ReplicaId, Reply, Request, Seat, SecretKey, Statement,
    encode,
};
use ledgerline_samples as samples;
use ledgerline_transport::bounds::{CARRIED_BYTES, MESSAGE_CHARGE_BYTES};
use ledgerline_transport::{Credentials, Event, Frame, Inbox, Parcel};
use rustls::StreamOwned;

const TARGET: u8 = 0;
const COURIER: u8 = 1;
const LIAR: u8 = 2;

fn key_of(replica: ReplicaId) -> SecretKey {
    samples::key(&replica.to_string())
}

fn inquiry() -> Message {
    Request::Inquire { header: samples::payment().header }.into()
}

fn vote() -> Message {
    let header = samples::payment().header;
    let statement = Statement::Vote { stamp: header.stamp(), decision: Decision::Commit };
    let signed = samples::signed(replica(TARGET), statement);
    Reply::Signed { signed, reason: None, macs: Vec::new() }.into()
}

fn count(node: &Node, wanted: &Message) -> usize {
    node.messages().filter(|(_, message)| *message == wanted).count()
}

/// Two honest replicas that are linked, a member of both, and a port for a liar.
struct Shard {
    target: Node,
    courier: Node,
    member: Node,
    liar: TcpListener,
}

impl Shard {
    fn new() -> Shard {
        let mut terms = samples::terms();
        let (liar, address) = mute_listener();
        terms.shards[0].replicas[usize::from(LIAR)].address = address;
        let [target, mut courier] = [TARGET, COURIER].map(|seat| {
            let mut node = Node::new(&terms, &key_of(replica(seat)));
            let address = node.endpoint.listen("127.0.0.1:0").unwrap();
            terms.shards[0].replicas[usize::from(seat)].address = address.to_string();
            node.terms = terms.clone();
            node
        });
        courier.endpoint.connect(replica(TARGET));
        let member = Node::new(&terms, &samples::key("m0"));
        let mut shard = Shard { target, courier, member, liar };
        shard.member = shard.join(0);
        shard.until(|shard| shard.courier.saw(Event::Up(replica(TARGET))));
        shard
    }

    fn join(&mut self, number: u8) -> Node {
        let mut member = Node::new(&self.courier.terms, &samples::key(&format!("m{number}")));
        member.endpoint.connect(replica(TARGET));
        member.endpoint.connect(replica(COURIER));
        run(&mut [&mut member, &mut self.target, &mut self.courier], |nodes| {
            [TARGET, COURIER].iter().all(|seat| nodes[0].saw(Event::Up(replica(*seat))))
        });
        member
    }

    #[track_caller]
    fn until(&mut self, done: impl Fn(&Shard) -> bool) {
        run(&mut [], |_| {
            [&mut self.member, &mut self.courier, &mut self.target]
                .into_iter()
                .for_each(Node::turn);
            done(self)
        });
    }

    /// The parcels of `messages`, as the member hands them to the liar.
    fn entrust_to_liar(&mut self, messages: &[Message]) -> Vec<Parcel> {
        self.member.endpoint.connect(replica(LIAR));
        let socket: TcpStream = self.member.serve(|| self.liar.accept().unwrap().0);
        let charter = Arc::new(Charter::new(self.member.terms.clone()).unwrap());
        let tls = Credentials::new(charter, &key_of(replica(LIAR))).unwrap().accept().unwrap();
        let mut stream = StreamOwned::new(tls, socket);
        self.member.serve(|| stream.write_all(&prefixed(&Frame::Welcome)).unwrap());
        self.until(|shard| shard.member.saw(Event::Up(replica(LIAR))));
        messages.iter().for_each(|message| send_through(&mut self.member, LIAR, message));
        self.member.turn();

        let (mut inbox, mut frames, mut bytes) = (Inbox::default(), Vec::new(), [0; 4_096]);
        while frames.len() < messages.len() {
            let length = stream.read(&mut bytes).unwrap();
            inbox.feed(&bytes[..length], &mut frames).unwrap();
        }
        let parcel = |frame| match frame {
            Frame::ForPeer { parcel, .. } => parcel,
            frame => panic!("{frame:?}"),
        };
        frames.into_iter().map(parcel).collect()
    }

    /// Has a `courier` hand `parcels` to the target, and waits until they are read.
    fn hand_over(&mut self, courier: ReplicaId, parcels: &[Parcel]) -> Stream {
        let mut stream = self.target.raw(&key_of(courier), replica(TARGET));
        for parcel in parcels.iter().cloned() {
            stream.write_all(&prefixed(&Frame::Carried { origin: 0, parcel })).unwrap();
        }
        let (last, before) = (health(404), count(&self.target, &health(404)));
        stream.write_all(&framed(&last)).unwrap();
        self.until(|shard| count(&shard.target, &last) > before);
        stream
    }
}

fn send_through(member: &mut Node, courier: u8, message: &Message) {
    member.endpoint.send_through(replica(courier).seat, replica(TARGET), message, None);
}

#[test]
fn a_parcel_arrives_as_its_senders_and_only_a_signature_returns_the_same_way() {
    let mut shard = Shard::new();
    let member = introduce(&mut shard.target, &mut shard.member, 0);
    send_through(&mut shard.member, COURIER, &inquiry());
    shard.until(|shard| shard.target.sender_of(&inquiry()) == Some(member));
    assert_eq!(shard.courier.messages().count(), 0);

    shard.target.endpoint.send(member, &vote());
    shard.target.endpoint.send(member, &health(1));
    run(&mut [&mut shard.member, &mut shard.target], |nodes| count(nodes[0], &health(1)) == 1);
    assert_eq!(count(&shard.member, &vote()), 0, "it is with the courier");
    shard.until(|shard| shard.member.sender_of(&vote()) == Some(Address::Replica(replica(TARGET))));
}

#[test]
fn a_courier_can_reorder_parcels_but_not_change_or_repeat_them() {
    let mut shard = Shard::new();
    let [first, second] = shard.entrust_to_liar(&[health(1), health(2)]).try_into().unwrap();
    let changed = Parcel { contents: encode(&health(3)), ..first.clone() };
    let renumbered = Parcel { number: u64::MAX, ..first.clone() };
    let parcels = [changed, renumbered, second.clone(), first.clone(), second, first];
    shard.hand_over(replica(LIAR), &parcels);
    let heard = shard.target.messages().map(|(_, message)| message.clone());
    assert_eq!(Vec::from_iter(heard), [2, 1, 404].map(health));
}

#[test]
fn a_replica_of_another_shard_is_no_courier() {
    let mut shard = Shard::new();
    let parcels = shard.entrust_to_liar(&[health(1)]);
    for (courier, heard) in [(samples::replica(1, 0), 0), (replica(LIAR), 1)] {
        shard.hand_over(courier, &parcels);
        assert_eq!(count(&shard.target, &health(1)), heard);
    }
}

#[test]
fn a_dismissed_courier_cannot_win_the_replies_back_with_a_parcel_that_it_kept() {
    for successor in [TARGET, COURIER] {
        let mut shard = Shard::new();
        let kept = shard.entrust_to_liar(&[inquiry()]);
        send_through(&mut shard.member, successor, &inquiry());
        shard.until(|shard| count(&shard.target, &inquiry()) == 1);
        let _open = shard.hand_over(replica(LIAR), &kept);
        assert_eq!(count(&shard.target, &inquiry()), 2);

        shard.target.endpoint.send(shard.target.sender_of(&inquiry()).unwrap(), &vote());
        shard.until(|shard| count(&shard.member, &vote()) == 1);
    }
}

#[test]
fn a_members_last_parcels_outlive_its_connection() {
    let mut shard = Shard::new();
    let mut leaver = shard.join(1);
    send_through(&mut leaver, COURIER, &health(1));
    leaver.turn();
    drop(leaver);
    introduce(&mut shard.target, &mut shard.member, 0);
    assert_eq!(count(&shard.target, &health(1)), 0);
    shard.until(|shard| count(&shard.target, &health(1)) == 1);
}

#[test]
fn no_parcel_outlives_its_senders_key() {
    let mut shard = Shard::new();
    let mut kept = shard.entrust_to_liar(&[health(1), health(2)]);
    shard.hand_over(replica(LIAR), &kept.split_off(1));

    let founding = Arc::new(Charter::new(samples::terms()).unwrap());
    let mut terms = samples::next_terms();
    terms.members[0].key = samples::key("new").public();
    let chain = Arc::new(founding.amended(samples::amendment(samples::proposal(terms))).unwrap());
    shard.target.endpoint.govern(&chain, chain.begins(), &mut Vec::new()).unwrap();
    shard.hand_over(replica(LIAR), &kept);
    assert_eq!([1, 2].map(|tag| count(&shard.target, &health(tag))), [0, 1]);
}

#[test]
fn flooders_put_little_ahead_of_a_peers_own_message_and_crowd_out_no_other_member() {
    let mut shard = Shard::new();
    let mut flooders = [1, 2, 3].map(|number| shard.join(number));
    for (number, flooder) in (1..).zip(&mut flooders) {
        (0..20_000).for_each(|_| send_through(flooder, COURIER, &health(0)));
        flooder.endpoint.send(Address::Replica(replica(COURIER)), &health(number));
        run(&mut [&mut shard.courier, flooder], |nodes| count(nodes[0], &health(number)) == 1);
    }
    send_through(&mut shard.member, COURIER, &health(10));
    shard.member.endpoint.send(Address::Replica(replica(COURIER)), &health(11));
    run(&mut [&mut shard.courier, &mut shard.member], |nodes| count(nodes[0], &health(11)) == 1);
    shard.courier.tell_server(&health(12));

    shard.until(|shard| count(&shard.target, &health(12)) == 1);
    assert!(count(&shard.target, &health(0)) < CARRIED_BYTES / MESSAGE_CHARGE_BYTES);
    assert_eq!(count(&shard.target, &health(10)), 1);
}

#[test]
fn a_steady_stream_of_many_windows_loses_nothing_either_way() {
    let mut shard = Shard::new();
    let (inquiry, vote) = (inquiry(), vote());
    for _ in 0..3 * CARRIED_BYTES / MESSAGE_CHARGE_BYTES / 100 {
        (0..100).for_each(|_| send_through(&mut shard.member, COURIER, &inquiry));
        shard.until(|shard| count(&shard.target, &inquiry) == 100);
        let member = shard.target.sender_of(&inquiry).unwrap();
        (0..100).for_each(|_| shard.target.endpoint.send(member, &vote));
        shard.until(|shard| count(&shard.member, &vote) == 100);
        shard.target.events.clear();
        shard.member.events.clear();
    }
}

#[test]
fn frames_keep_their_encoding() {
    let parcel = Parcel { ticket: 1, number: 2, mac: 3, contents: vec![4] };
    let wrapped = encode(&(1u128, 2u64, 3u128, 1u32, 4u8));
    let frames: [(Frame, Vec<u8>); 7] = [
        (Frame::Express, vec![3]),
        (
            Frame::ForPeer { seat: Seat::wrapping(5), parcel: parcel.clone() },
            [&[4, 5], &wrapped[..]].concat(),
        ),
        (
            Frame::ForMember { onward: 9, parcel: parcel.clone() },
            [encode(&(5u8, 9u64)), wrapped.clone()].concat(),
        ),
        (Frame::Carried { origin: 9, parcel }, [encode(&(6u8, 9u64)), wrapped].concat()),
        (Frame::Recall(9), encode(&(7u8, 9u64))),
        (Frame::Mark(9), encode(&(8u8, 9u64))),
        (Frame::Echo(9), encode(&(9u8, 9u64))),
    ];
    for (frame, bytes) in frames {
        assert_eq!(encode(&frame), bytes, "{frame:?}");
    }
}
