//! Calls beside members that never stop writing what they read.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_client::{Client, Error, Options, Transaction};
use ledgerline_cluster::Plan;
use ledgerline_protocol::{KeyRange, Level};

use super::write;
use crate::common::{PATIENCE, TestCluster};

/// Four members keep putting each.
const BUSY: [&str; 3] = ["rec/r0/a/x", "rec/r1/b/x", "rec/r1/c/x"];

#[derive(Clone, Copy, Debug)]
enum Shape {
    Read,
    ReadsInSteps,
    Scan,
    Update,
    ScanAndInsert,
    ReadAndUpdate,
}

impl Shape {
    const ALL: [Shape; 6] = {
        use Shape::*;
        [Read, ReadsInSteps, Scan, Update, ScanAndInsert, ReadAndUpdate]
    };

    async fn run(self, transaction: Transaction) -> Result<(), Error> {
        match self {
            Shape::Read => drop(transaction.get(BUSY[0]).await?),
            Shape::ReadsInSteps => {
                for key in BUSY {
                    transaction.get(key).await?;
                }
            }
            Shape::Scan | Shape::ScanAndInsert => {
                drop(transaction.scan(KeyRange::prefix("rec/r0/a/"), 100).await?)
            }
            Shape::Update => drop(transaction.get(BUSY[0]).await?),
            Shape::ReadAndUpdate => {
                transaction.get(BUSY[1]).await?;
                transaction.get_for_update(BUSY[0]).await?;
            }
        }
        match self {
            Shape::Update | Shape::ReadAndUpdate => transaction.put(BUSY[0], "updated"),
            Shape::ScanAndInsert => {
                transaction.put(format!("rec/r0/a/{}", rand::random::<u64>()), "")
            }
            Shape::Read | Shape::ReadsInSteps | Shape::Scan => {}
        }
        Ok(())
    }
}

fn distant_cluster(level: Level, round_trip_ms: u64) -> TestCluster {
    let mut cluster = TestCluster::create(&Plan { level: Some(level), ..Plan::new(2, 13) });
    let switch = cluster.charter_path().with_file_name("switch");
    std::fs::write(&switch, "").unwrap();
    let words = [
        "bench-replica".into(),
        format!("--switch={}", switch.display()),
        format!("--round-trip-ms={round_trip_ms}"),
        format!("--region-round-trip-ms={round_trip_ms}"),
    ];
    cluster.replicas().into_iter().for_each(|it| cluster.set_subcommand(it, words.to_vec()));
    cluster.serving()
}

/// Makes so many `calls` of each shape, one after another. Returns the failures, with those of the writers.
async fn beside_writers(cluster: &TestCluster, calls: u32, timeout: Duration) -> Vec<String> {
    let clients = join_all((0..13).map(|member| cluster.client(member))).await;
    let (is_over, puts) = (&Cell::new(false), &Cell::new(0));
    let options = || Options { timeout, ..Options::default() };
    let keep_putting = async |client: &Client, key: &'static str| {
        let mut failures = Vec::new();
        while !is_over.get() {
            match write(client, options(), |it| it.put(key, "blind")).await {
                Ok(_) => puts.update(|it| it + 1),
                Err(error) => failures.push(format!("a put: {error}")),
            }
        }
        failures
    };
    let writers = clients.iter().zip(BUSY.repeat(4)).map(|(client, key)| keep_putting(client, key));
    let puts_per_s = |since: Instant| f64::from(puts.take()) / since.elapsed().as_secs_f64();
    let reader = async {
        let (mut failures, began) = (Vec::new(), Instant::now());
        while puts.get() < 100 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        println!("alone: {:.0} puts a second", puts_per_s(began));
        for shape in Shape::ALL {
            let (began, mut slowest) = (Instant::now(), Duration::ZERO);
            for _ in 0..calls {
                tokio::time::sleep(Duration::from_millis(rand::random_range(0..1_000))).await;
                let called_at = Instant::now();
                let result = clients[12].transact_with(options(), |it| shape.run(it)).await;
                failures.extend(result.err().map(|error| format!("{shape:?}: {error}")));
                slowest = slowest.max(called_at.elapsed());
            }
            println!("{shape:?}: {slowest:.1?} at most, {:.0} puts a second", puts_per_s(began));
        }
        is_over.set(true);
        failures
    };
    let (failed_puts, failures) = tokio::join!(join_all(writers), reader);
    [failed_puts.concat(), failures].concat()
}

#[tokio::test]
async fn members_that_keep_putting_records_starve_no_read_scan_or_update() {
    let cluster = distant_cluster(Level::THIRD, 10);
    assert_eq!(beside_writers(&cluster, 1, PATIENCE).await, [""; 0]);
}

/// Level 2, which has no priority, is the control.
#[tokio::test]
#[ignore = "it takes five minutes, and needs a machine that keeps up"]
async fn each_is_saved_in_the_usual_time_at_10_and_30_ms() {
    let mut failed = Vec::new();
    for (level, calls) in [(Level::THIRD, 10), (Level::SECOND, 3)] {
        for round_trip_ms in [10, 30] {
            let cluster = distant_cluster(level, round_trip_ms);
            let failures = beside_writers(&cluster, calls, Options::default().timeout).await;
            println!("{level}, {round_trip_ms} ms, {calls} of each: {failures:#?}");
            failed.push(!failures.is_empty());
        }
    }
    assert_eq!(failed, [false, false, true, true]);
}
