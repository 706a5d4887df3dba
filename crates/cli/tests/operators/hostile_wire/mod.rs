//! Running replicas and clients, given whatever bytes a stranger, a member or a liar cares to send.

mod evidence;
mod long_paths;
mod padded_health;
mod unasked_lists;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use ledgerline_cluster::Plan;
use ledgerline_protocol::limits::FRAME_BYTES;
use ledgerline_protocol::{
    Draft, Key, MemberId, Message, Peer, Phase, Query, ReplicaId, Request, SecretKey, Submission,
    Target, decode, encode,
};
use ledgerline_transport::{Credentials, Endpoint, Event, Frame, Inbox, Rejection};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustls::{ClientConnection, StreamOwned};

use crate::common::{PATIENCE, TestCluster, eventually, replica};

const HOSTILE: MemberId = MemberId(7);

type Stream = StreamOwned<ClientConnection, TcpStream>;

fn target() -> ReplicaId {
    replica(0, 0)
}

fn dial(cluster: &TestCluster) -> TcpStream {
    let socket = TcpStream::connect(&cluster.charter().replica(target()).address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn dial_as_member(cluster: &TestCluster) -> Stream {
    let credentials = Credentials::new(cluster.charter().clone(), cluster.member_key(HOSTILE));
    StreamOwned::new(credentials.unwrap().dial(target()).unwrap(), dial(cluster))
}

fn framed(message: impl Into<Message>) -> Vec<u8> {
    let body = encode(&Frame::Message(message.into()));
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}

/// Asserts that the target answers another member, and goes on sealing with its peers.
fn assert_serving(cluster: &TestCluster) {
    let before = cluster.health(target()).unwrap().applied;
    cluster
        .wait_for(&[target()], |health| health.phase == Phase::Serving && health.applied > before)
        .unwrap();
}

/// One of each of the requests that a member can make up by itself.
fn requests(cluster: &TestCluster) -> Vec<Request> {
    let key = Key::from("rec/r0/group/record");
    let writes = [(key.clone(), ledgerline_protocol::Write::Put(vec![1; 20].into()))].into();
    let draft = Draft { writes, ..Draft::default() };
    let submission = draft.build(cluster.charter(), HOSTILE, SystemTime::now().into(), [0; 32]);
    let Submission { header, mut parts } = submission.unwrap();
    let query = Query { target: Target::Key(key.clone()), at: None };
    vec![
        Request::Read { tag: 1, query, full: true },
        Request::FindHeader { tag: 2, key, stamp: header.stamp() },
        Request::NewestSeal { tag: 3 },
        Request::Health { tag: 4 },
        Request::Inquire { header: header.clone() },
        Request::Prepare { header, part: parts.remove(0).1 },
    ]
}

#[test]
fn a_stranger_is_told_that_its_key_is_not_in_the_charter() {
    let cluster = TestCluster::start(&Plan::default());
    let key = SecretKey::from_seed([9; 32]);
    let (mut stranger, mut events) =
        (Endpoint::new(cluster.charter().clone(), &key).unwrap(), vec![]);
    stranger.connect(target());
    eventually("the stranger is turned away", || {
        stranger.poll(Some(Duration::ZERO), &mut events).unwrap();
        events.contains(&Event::Rejected(target(), Rejection::UnknownKey))
    });
    assert!(!events.contains(&Event::Up(target())));
    assert!(cluster.log(target()).contains("the key is not in the charter"));
    assert_serving(&cluster);
}

#[test]
fn garbage_and_idle_callers_without_a_key_leave_a_replica_serving() {
    let cluster = TestCluster::start(&Plan::default());
    let mut random = StdRng::seed_from_u64(1);
    for length in 0..300 {
        let mut garbage = vec![0; length];
        random.fill(&mut garbage[..]);
        // Half of them begin as a TLS handshake does.
        let start: &[u8] = if length % 2 == 0 { &[22, 3, 1, 0, (length / 2) as u8] } else { &[] };
        dial(&cluster).write_all(&[start, &garbage].concat()).unwrap();
    }
    let _idle: Vec<TcpStream> = (0..300).map(|_| dial(&cluster)).collect();
    assert_serving(&cluster);
}

#[test]
fn a_members_bad_frame_is_answered_with_the_reason() {
    let cluster = TestCluster::start(&Plan::default());
    let cases = [
        ((FRAME_BYTES as u32 + 1).to_le_bytes().to_vec(), Rejection::Oversized),
        (vec![3, 0, 0, 0, 0, 0, 99], Rejection::Malformed),
        (framed(Peer::Probe { nonce: 1 }), Rejection::NotARequest),
    ];
    for (bytes, rejection) in cases {
        let (mut stream, mut answer, mut frames) = (dial_as_member(&cluster), vec![], vec![]);
        stream.write_all(&bytes).unwrap();
        let _closed = stream.read_to_end(&mut answer);
        Inbox::default().feed(&answer, &mut frames).unwrap();
        assert_eq!(frames, [Frame::Welcome, Frame::Goodbye(rejection)]);
        assert!(cluster.log(target()).contains(&rejection.to_string()));
    }
    assert_serving(&cluster);
}

#[test]
fn a_members_mangled_requests_leave_a_replica_serving() {
    let cluster = TestCluster::start(&Plan::default());
    let mut random = StdRng::seed_from_u64(2);
    let mut stream = dial_as_member(&cluster);
    let originals: Vec<Vec<u8>> = requests(&cluster).iter().map(encode).collect();
    for mut bytes in originals.into_iter().cycle().take(20_000) {
        for _ in 0..random.random_range(0..4) {
            let place = random.random_range(0..bytes.len());
            bytes[place] = [0, 1, 255, random.random()][random.random_range(0..4)];
        }
        // What does not decode would only end the connection.
        if let Ok(request) = decode::<Request>(&bytes) {
            stream.write_all(&framed(request)).unwrap();
        }
    }
    // Requests are read in order, so the goodbye shows that the replica has had them all.
    stream.write_all(&[0; 4]).unwrap();
    let _closed = stream.read_to_end(&mut Vec::new());
    assert!(cluster.log(target()).contains(&Rejection::Malformed.to_string()));
    assert_serving(&cluster);
}

#[test]
fn a_member_that_floods_and_never_reads_neither_stops_a_replica_nor_fills_its_memory() {
    let cluster = TestCluster::start(&Plan::default());
    let burst = requests(&cluster).into_iter().flat_map(framed).collect::<Vec<u8>>().repeat(100);
    let (sent_bytes, over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let flood = || {
        while !over.load(Ordering::Relaxed) {
            let mut stream = dial_as_member(&cluster);
            while !over.load(Ordering::Relaxed) && stream.write_all(&burst).is_ok() {
                sent_bytes.fetch_add(burst.len(), Ordering::Relaxed);
            }
        }
    };
    std::thread::scope(|scope| {
        let _flooders = [(); 4].map(|()| scope.spawn(flood));
        let watcher = scope.spawn(|| {
            eventually("the flood is large", || sent_bytes.load(Ordering::Relaxed) > 200 << 20);
            assert_serving(&cluster);
        });
        let verdict = watcher.join();
        over.store(true, Ordering::Relaxed);
        verdict.unwrap();
    });
    let peak_bytes = cluster.usage(target()).unwrap().peak_rss_bytes;
    assert!(peak_bytes < 200 << 20, "the replica grew to {peak_bytes} bytes");
}
