//! Learning the time from replicas that are slow to tell it.

use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use ledgerline_client::ShardId;
use ledgerline_protocol::{Health, Reply, Request, Timestamp};

use super::older_charter::Impostor;
use super::*;
use crate::common::replica;

/// A shard that only tells the time, by clocks that the client's is ahead of.
struct Clocks {
    cluster: TestCluster,
    ahead: Arc<Mutex<Duration>>,
    resumes_at: Arc<Mutex<Instant>>,
    _replicas: Vec<Impostor>,
}

impl Clocks {
    fn behind_by(ahead: Duration) -> Clocks {
        let mut cluster = start(1);
        let (health, replicas) = (cluster.health(replica(0, 0)).unwrap(), cluster.replicas());
        cluster.kill_together(&replicas).unwrap();
        let (ahead, resumes_at) =
            (Arc::new(Mutex::new(ahead)), Arc::new(Mutex::new(Instant::now())));
        let stand_in = |replica| {
            let (health, ahead, resumes_at) = (health.clone(), ahead.clone(), resumes_at.clone());
            let (charter, key) = (cluster.charter(), cluster.replica_key(replica));
            Impostor::start(charter, key, &charter.replica(replica).address, move |request| {
                let Request::Health { tag } = request else { return None };
                let resumes_at = *resumes_at.lock().unwrap();
                std::thread::sleep(resumes_at.saturating_duration_since(Instant::now()));
                let clock = Timestamp::from(SystemTime::now()) - *ahead.lock().unwrap();
                Some(Reply::Health { tag, health: Health { clock, ..health.clone() }.into() })
            })
        };
        let _replicas = replicas.into_iter().map(stand_in).collect();
        Clocks { cluster, ahead, resumes_at, _replicas }
    }

    fn stall(&self, time: Duration) {
        *self.resumes_at.lock().unwrap() = Instant::now() + time;
    }

    fn assert_is_the_time(&self, time: Timestamp) {
        let ahead = *self.ahead.lock().unwrap();
        let error = time.since(Timestamp::from(SystemTime::now()) - ahead);
        assert!(error < ahead / 2, "it is {error:?} ahead");
    }
}

#[tokio::test]
async fn a_clock_that_is_ahead_by_less_than_an_outage_lasted_is_corrected() {
    let clocks = Clocks::behind_by(Duration::from_secs(2));
    let client = clocks.cluster.client(0).await;
    clocks.stall(Duration::from_secs(3));
    // As a snapshot or a feed does. It gives up, and leaves the charter to be learnt.
    client.check_clock(ShardId(0)).await;
    clocks.assert_is_the_time(client.learn_time().await.unwrap());
}

#[tokio::test]
async fn answers_that_were_slow_to_come_do_not_undo_a_correction() {
    let clocks = Clocks::behind_by(Duration::from_secs(2));
    let client = clocks.cluster.client(0).await;
    clocks.assert_is_the_time(client.learn_time().await.unwrap());
    clocks.stall(Duration::from_secs(3));
    client.status(PATIENCE).await;
    clocks.assert_is_the_time(client.learn_time().await.unwrap());
}

#[tokio::test]
async fn a_clock_that_has_gained_while_its_client_was_idle_is_corrected_before_it_is_used() {
    let (clocks, gain) = (Clocks::behind_by(Duration::ZERO), Duration::from_secs(7));
    let client = clocks.cluster.client(0).await;
    client.learn_time().await.unwrap();
    tokio::time::sleep(Duration::from_secs(45)).await;
    *clocks.ahead.lock().unwrap() = gain;
    client.check_clock(ShardId(0)).await;
    let error = client.now().since(Timestamp::from(SystemTime::now()) - gain);
    assert!(error < gain / 2, "it is {error:?} ahead");
}
