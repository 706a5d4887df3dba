//! Learning the time from replicas that are slow to tell it, or that the client's clocks have fallen out of step with.

use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use ledgerline_client::{ShardId, Start};
use ledgerline_protocol::{Health, Reply, Request, Timestamp};

use super::older_charter::Impostor;
use super::*;
use crate::common::{patiently, replica};

/// A shard that only tells the time, by clocks that the client's is ahead of.
struct Clocks {
    cluster: TestCluster,
    ahead: Arc<Mutex<Duration>>,
    /// What is added to theirs. To the client, a step of that is like a pause or a leap of its own clocks.
    lead: Arc<Mutex<Duration>>,
    resumes_at: Arc<Mutex<Instant>>,
    _replicas: Vec<Impostor>,
}

impl Clocks {
    fn behind_by(ahead: Duration) -> Clocks {
        Clocks::with_liar(ahead, None)
    }

    /// The first seat always tells any `lie`.
    fn with_liar(ahead: Duration, lie: Option<Timestamp>) -> Clocks {
        let lead = Arc::new(Mutex::new(Duration::ZERO));
        let mut cluster = start(1);
        let (health, replicas) = (cluster.health(replica(0, 0)).unwrap(), cluster.replicas());
        cluster.kill_together(&replicas).unwrap();
        let (ahead, resumes_at) =
            (Arc::new(Mutex::new(ahead)), Arc::new(Mutex::new(Instant::now())));
        let stand_in = |replica| {
            let (health, ahead, resumes_at) = (health.clone(), ahead.clone(), resumes_at.clone());
            let (lead, lie) = (lead.clone(), lie.filter(|_| replica == replicas[0]));
            let (charter, key) = (cluster.charter(), cluster.replica_key(replica));
            Impostor::start(charter, key, &charter.replica(replica).address, move |request| {
                let Request::Health { tag } = request else { return None };
                let resumes_at = *resumes_at.lock().unwrap();
                std::thread::sleep(resumes_at.saturating_duration_since(Instant::now()));
                let clock = Timestamp::from(SystemTime::now()) - *ahead.lock().unwrap();
                let clock = lie.unwrap_or(clock + *lead.lock().unwrap());
                Some(Reply::Health { tag, health: Health { clock, ..health.clone() }.into() })
            })
        };
        let _replicas = replicas.iter().copied().map(stand_in).collect();
        Clocks { cluster, ahead, lead, resumes_at, _replicas }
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

#[tokio::test]
async fn now_is_what_replicas_say_during_the_call_whatever_the_clients_clocks_have_done() {
    for lie in [Timestamp(0), Timestamp::NEVER] {
        let clocks = Clocks::with_liar(Duration::ZERO, Some(lie));
        let (client, charter) = (clocks.cluster.client(0).await, clocks.cluster.charter());
        let theirs = || Timestamp::from(SystemTime::now()) + *clocks.lead.lock().unwrap();
        // Each call comes just after the client has fallen behind by hours, or has leapt ahead.
        let mut leads = [5, 1, 7, 2, 9, 3].into_iter().cycle();
        let mut step = async || {
            patiently(|| client.learn_time()).await.unwrap();
            *clocks.lead.lock().unwrap() = Duration::from_secs(3_600 * leads.next().unwrap());
            theirs()
        };
        let begins_between = async |start, first: Timestamp, last: Timestamp| {
            let cursor = async |start: Start| {
                patiently(|| client.feed("rec", start.clone())).await.unwrap().cursor()
            };
            let (found, timing) = (cursor(start).await, charter.timing());
            let mut time = first - timing.open_at_most() - timing.skew();
            while cursor(Start::Since(time)).await != found {
                time = time + timing.epoch();
                assert!(time < last + PATIENCE, "it begins elsewhere");
            }
        };
        for _ in 0..2 {
            let (before, told) = (step().await, patiently(|| client.learn_time()).await.unwrap());
            assert!((before..=theirs()).contains(&told));
        }
        for _ in 0..2 {
            let before = step().await;
            begins_between(Start::Now, before, before).await;
        }
        let (before, closed) = (step().await, patiently(|| client.await_close()).await.unwrap());
        assert!((before..theirs()).contains(&charter.end_of(closed)));

        let (before, moment) = (step().await, client.moment());
        patiently(|| client.feed("rec", Start::AsAt(moment.clone()))).await.unwrap();
        let after = theirs();
        step().await;
        patiently(|| client.learn_time()).await.unwrap();
        begins_between(Start::AsAt(moment), before - after.since(before), after).await;
    }
}
