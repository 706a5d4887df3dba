//! Connections that die without a word, as when a firewall forgets them.

#![cfg(target_os = "linux")]

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use ledgerline_protocol::Address;
use ledgerline_transport::Event;
use ledgerline_transport::bounds::{
    DEAD_AFTER, MEMBER_CONNECTIONS, REPLICA_CONNECTIONS, SELDOM_PROBED_CONNECTIONS,
};
use socket2::{SockFilter, SockRef};

use crate::common::*;

/// A connection from replica 1, which is now the server's newest.
fn connect(server: &mut Node, tag: u64) -> Stream {
    let mut stream = server.raw(&replica_key(1), replica(0));
    stream.write_all(&framed(&health(tag))).unwrap();
    run(&mut [server], |nodes| nodes[0].sender_of(&health(tag)).is_some());
    // This acknowledges what was sent, so that it is not sent again.
    talk(server);
    server.turn();
    stream
}

/// Has the kernel drop every packet that comes for `stream`.
fn forget(stream: &Stream) {
    const RETURN: u16 = 0x06;
    SockRef::from(&stream.sock).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
}

/// Serves until replica 1 is reported down, or for `longest`, and says which it was.
fn is_found_down(
    server: &mut Node,
    longest: Duration,
    mut each_turn: impl FnMut(&mut Node),
) -> bool {
    let began = Instant::now();
    run(&mut [server], |nodes| {
        each_turn(nodes[0]);
        nodes[0].saw(Event::Down(replica(1))) || began.elapsed() >= longest
    });
    server.saw(Event::Down(replica(1)))
}

fn talk(server: &mut Node) {
    server.endpoint.send(Address::Replica(replica(1)), &parked(0));
}

/// The older ones die a little later, so that no probe has found them out when their turn comes.
#[test]
fn a_replicas_dead_connections_are_not_waited_for_one_after_another() {
    let mut server = Node::server();
    let streams = Vec::from_iter((0..REPLICA_CONNECTIONS).map(|n| connect(&mut server, n as u64)));
    let (newest, older) = streams.split_last().unwrap();
    forget(newest);
    assert!(!is_found_down(&mut server, DEAD_AFTER * 3 / 5, talk));
    older.iter().for_each(forget);
    assert!(is_found_down(&mut server, DEAD_AFTER * 6 / 5, talk));
}

/// The kernel tells only the first call that meets the error, and a read then finds a plain end.
#[test]
fn nor_are_they_when_a_write_is_the_first_to_learn_of_the_silence() {
    let mut server = Node::server();
    let streams = [0, 1].map(|tag| connect(&mut server, tag));
    forget(&streams[1]);
    for pause in [DEAD_AFTER * 3 / 2, Duration::ZERO] {
        talk(&mut server);
        server.endpoint.flush();
        std::thread::sleep(pause);
    }
    assert!(is_found_down(&mut server, DEAD_AFTER, |_| ()));
}

#[test]
fn an_idle_connection_is_found_dead_as_soon_as_a_busy_one() {
    let mut server = Node::server();
    let stream = connect(&mut server, 0);
    forget(&stream);
    assert!(is_found_down(&mut server, 2 * DEAD_AFTER, |_| ()));
}

#[test]
fn the_death_of_an_old_connection_leaves_the_newest_in_use() {
    let mut server = Node::server();
    let streams = [0, 1].map(|tag| connect(&mut server, tag));
    forget(&streams[0]);
    assert!(!is_found_down(&mut server, DEAD_AFTER * 3 / 2, |_| ()));
}

/// So many connections of member 0, which are idle and have nothing unacknowledged.
fn idle_connections(server: &mut Node, count: usize) -> Vec<Stream> {
    let connect = |tag| {
        let mut stream = server.raw_member(0);
        // Its welcome has come before this is written, which acknowledges it.
        server.serve(|| stream.read(&mut [0; 64]).unwrap());
        stream.write_all(&framed(&health(tag))).unwrap();
        run(&mut [server], |nodes| nodes[0].sender_of(&health(tag)).is_some());
        stream
    };
    (0..count as u64).map(connect).collect()
}

#[test]
fn a_members_idle_connection_is_not_probed_while_it_has_few() {
    let mut server = Node::server();
    let mut stream = idle_connections(&mut server, 1).remove(0);
    forget(&stream);
    server.serve(|| std::thread::sleep(DEAD_AFTER * 3 / 2));
    SockRef::from(&stream.sock).detach_filter().unwrap();
    stream.write_all(&framed(&health(1))).unwrap();
    run(&mut [&mut server], |nodes| nodes[0].sender_of(&health(1)).is_some());
}

/// As when its host has lost power. The patience of this test is a tenth of the time until a rare probe.
#[test]
fn a_members_dead_connections_do_not_keep_out_its_new_ones() {
    let mut server = Node::server();
    let dead = idle_connections(&mut server, SELDOM_PROBED_CONNECTIONS);
    dead.iter().for_each(forget);
    let mut all = Vec::from_iter((0..MEMBER_CONNECTIONS).map(|_| server.member(0)));
    let mut nodes = Vec::from_iter(all.iter_mut().chain([&mut server]));
    run(&mut nodes, |nodes| {
        nodes[..MEMBER_CONNECTIONS].iter().all(|it| it.saw(Event::Up(replica(0))))
    });
}
