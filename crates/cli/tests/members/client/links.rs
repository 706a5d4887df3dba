//! Members whose way to the replicas is long or narrow.

use std::mem::replace;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::{Charter, Client, Options};
use ledgerline_protocol::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::{patient, put, start, write};
use crate::common::TestCluster;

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

    fn of_20_mbit() -> Wire {
        Wire { byte_takes: Duration::from_nanos(400), ..Wire::long(Duration::ZERO) }
    }

    fn megabytes(&self) -> usize {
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

const MEGABYTE: usize = 1_000_000;
const KEY: &str = "rec/r0/g/large";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_megabyte_is_saved_in_ten_times_as_long_as_its_copies_take_to_send() {
    let (cluster, up) = (start(1), Wire::of_20_mbit());
    let client = client_behind(&cluster, &up, &Wire::of_20_mbit()).await;
    let options = Options { timeout: Duration::from_secs(24), ..patient() };
    write(&client, options, |it| it.put(KEY, vec![7; MEGABYTE])).await.unwrap();
    assert!(up.megabytes() <= 12, "{} copies fill the link", up.megabytes());
}

/// The copies take longer than an epoch stays open, and the other shard has its part at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_is_saved_although_one_of_its_parts_takes_seven_seconds_to_send() {
    let cluster = start(2);
    let client = client_behind(&cluster, &Wire::of_20_mbit(), &Wire::of_20_mbit()).await;
    let saved = write(&client, patient(), |transaction| {
        (0..3).for_each(|number| transaction.put(format!("{KEY}{number}"), vec![7; MEGABYTE]));
        transaction.put("rec/r1/g/small", "x");
    });
    saved.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_replica_is_asked_twice_for_a_megabyte_that_is_arriving() {
    let (cluster, down) = (start(1), Wire::of_20_mbit());
    put(&cluster.client(0).await, KEY, &"x".repeat(MEGABYTE)).await;
    let client = client_behind(&cluster, &Wire::of_20_mbit(), &down).await;
    let read = super::run(&client, |transaction| async move { transaction.get(KEY).await });
    assert_eq!(read.await.unwrap().value.unwrap().len(), MEGABYTE);
    assert!(down.megabytes() <= 6, "{} copies fill the link", down.megabytes());
}
