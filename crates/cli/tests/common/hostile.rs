//! A member that speaks to replicas frame by frame, and an honest one that works meanwhile.

use std::io::Write as _;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use ledgerline_client::{Client, Error, Transaction};
use ledgerline_protocol::{
    KeyRange, MemberId, Message, Query, ReplicaId, Request, SecretKey, ShardId, Target, encode,
};
use ledgerline_transport::{Credentials, Frame};
use rustls::{ClientConnection, StreamOwned};

use super::{PATIENCE, TestCluster};

pub const HONEST: u16 = 5;

/// Promise 4 says "a few seconds", and a client's default timeout is 5.
pub const A_FEW_SECONDS: Duration = Duration::from_secs(5);

pub type Stream = StreamOwned<ClientConnection, TcpStream>;

pub fn dial(cluster: &TestCluster, key: &SecretKey, to: ReplicaId) -> Stream {
    let socket = TcpStream::connect(&cluster.charter().replica(to).address).unwrap();
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_nodelay(true).unwrap();
    let credentials = Credentials::new(cluster.charter().clone(), key).unwrap();
    StreamOwned::new(credentials.dial(to).unwrap(), socket)
}

pub fn framed(message: impl Into<Message>) -> Vec<u8> {
    let body = encode(&Frame::Message(message.into()));
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}

/// Has an honest member write keys of its own for so long. Returns how many it saved, and the longest
/// time for which it saved none.
pub async fn honest_work(client: &Client, span: Duration) -> (usize, Duration) {
    let (saved, pause, _) = honest_calls(client, span).await;
    (saved, pause)
}

/// The same, and how many calls were refused or left unknown.
pub async fn honest_calls(client: &Client, span: Duration) -> (usize, Duration, usize) {
    let mut failed = 0;
    let (began, mut last, mut longest, mut saved) =
        (Instant::now(), Instant::now(), Duration::ZERO, 0);
    while began.elapsed() < span {
        let key = format!("rec/r0/honest/{}", rand::random::<u64>());
        let put = |transaction: Transaction| {
            transaction.put(key.as_str(), "x");
            async { Ok::<_, Error>(()) }
        };
        if client.transact(put).await.is_ok() {
            (longest, last, saved) = (longest.max(last.elapsed()), Instant::now(), saved + 1);
        } else {
            failed += 1;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    (saved, longest.max(last.elapsed()), failed)
}

/// Sends every replica so many scans for the first row under `prefix`, once. Each is 50 bytes.
pub fn scan_everywhere(
    cluster: &TestCluster,
    member: u16,
    prefix: &str,
    times: usize,
) -> Vec<Stream> {
    let target = Target::Range { range: KeyRange::prefix(prefix).into(), limit: 1 };
    let scan = Request::Read { tag: 1, query: Query { target, at: None }, full: false };
    let (key, scans) = (cluster.member_key(MemberId(member)), framed(scan).repeat(times));
    let mut streams = Vec::from_iter(ShardId(0).replicas().map(|to| dial(cluster, key, to)));
    streams.iter_mut().for_each(|stream| stream.flush().unwrap());
    streams.iter_mut().for_each(|stream| stream.write_all(&scans).unwrap());
    streams
}
