//! A long or narrow way from a member to the replicas.

use std::mem::replace;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::{Charter, Client};
use ledgerline_protocol::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::TestCluster;

pub const MEGABYTE: usize = 1_000_000;

/// One direction of a member's link, which all its connections share.
#[derive(Clone)]
pub struct Wire {
    delay: Duration,
    byte_takes: Duration,
    /// When it will be free, and how many bytes it has taken.
    load: Arc<Mutex<(Instant, usize)>>,
}

impl Wire {
    pub fn long(delay: Duration) -> Wire {
        Wire { delay, byte_takes: Duration::ZERO, load: Arc::new(Mutex::new((Instant::now(), 0))) }
    }

    pub fn of_20_mbit() -> Wire {
        Wire { byte_takes: Duration::from_nanos(400), ..Wire::long(Duration::ZERO) }
    }

    pub fn megabytes(&self) -> usize {
        self.load.lock().unwrap().1 / MEGABYTE
    }

    /// Returns when the last of them has left.
    fn take(&self, bytes: usize) -> Instant {
        let (free_at, taken) = &mut *self.load.lock().unwrap();
        *taken += bytes;
        *free_at = Instant::now().max(*free_at) + self.byte_takes * bytes as u32;
        *free_at
    }

    async fn pass_on(self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let (sent, mut on_the_way) = mpsc::unbounded_channel();
        let hear = async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(count @ 1..) = from.read(&mut buffer).await {
                let left_at = self.take(count);
                _ = sent.send((left_at + self.delay, buffer[..count].to_vec()));
                tokio::time::sleep_until(left_at).await;
            }
        };
        let tell = async move {
            while let Some((due, bytes)) = on_the_way.recv().await {
                tokio::time::sleep_until(due).await;
                _ = to.write_all(&bytes).await;
            }
        };
        tokio::join!(hear, tell);
    }
}

/// A client of member 0 that reaches shard 0 by these two.
pub async fn client_behind(cluster: &TestCluster, up: &Wire, down: &Wire) -> Client {
    member_behind(cluster, MemberId(0), up, down).await
}

pub async fn member_behind(
    cluster: &TestCluster,
    member: MemberId,
    up: &Wire,
    down: &Wire,
) -> Client {
    let mut terms = cluster.charter().terms().clone();
    for replica in &mut terms.shards[0].replicas {
        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = replace(&mut replica.address, relay.local_addr().unwrap().to_string());
        let (up, down) = (up.clone(), down.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = relay.accept().await {
                let Ok(far) = TcpStream::connect(&address).await else { continue };
                [&near, &far].into_iter().for_each(|it| _ = it.set_nodelay(true));
                let ((from_near, to_near), (from_far, to_far)) =
                    (near.into_split(), far.into_split());
                tokio::spawn(up.clone().pass_on(from_near, to_far));
                tokio::spawn(down.clone().pass_on(from_far, to_near));
            }
        });
    }
    let charter = Arc::new(Charter::new(terms).unwrap());
    Client::connect(charter, cluster.member_key(member)).await.unwrap()
}
