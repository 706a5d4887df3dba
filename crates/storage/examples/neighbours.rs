//! Measures how long a vote log's syncs take beside the stores of other replicas on the same disk.
//! The journal quotes it.
//!
//! `neighbours STORES KB_PER_SECOND_EACH SECONDS`

use std::error::Error;
use std::time::{Duration, Instant};
use std::{env, io, thread};

use ledgerline_protocol::{Epoch, SecretKey};
use ledgerline_replica::{Change, Log, Store};
use ledgerline_storage::{RocksStore, VoteLog};
use tempfile::TempDir;

const TICK: Duration = Duration::from_millis(10);

fn fill(mut store: RocksStore, rows: u64, seconds: u64) {
    let row = |_| Change::Put { key: rand::random::<[u8; 24]>().into(), value: vec![1; 1_000] };
    for epoch in 1..=seconds {
        store.write((0..rows).map(row).collect());
        store.pin(Epoch(epoch));
        thread::sleep(Duration::from_secs(1));
    }
}

/// How long after it was due each tick's vote was durable, quickest first.
fn vote(mut log: VoteLog, ticks: u32) -> io::Result<Vec<Duration>> {
    let (began, mut waits) = (Instant::now(), Vec::new());
    let (mut asked, mut synced) = (began, began);
    for due in (1..=ticks).map(|tick| began + TICK * tick) {
        if due > asked {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            asked = Instant::now();
            log.append(Epoch(1), &rand::random::<[u8; 16_000]>())?;
            log.sync()?;
            synced = Instant::now();
        }
        waits.push(synced - due);
    }
    waits.sort();
    Ok(waits)
}

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Result<Vec<u64>, _> = env::args().skip(1).map(|it| it.parse()).collect();
    let [stores, rows, seconds] = numbers?[..] else {
        return Err("say `STORES KB_PER_SECOND_EACH SECONDS`".into());
    };
    let (folder, row_key) = (TempDir::new()?, SecretKey::from_seed([0; 32]).row_key());
    let open =
        |number: u64| RocksStore::open(folder.path().join(number.to_string()), row_key.clone());
    let stores: Vec<RocksStore> = (0..stores).map(open).collect::<Result<_, _>>()?;
    let (log, _) = VoteLog::open(folder.path().join("log"), |_| {})?;
    let waits = thread::scope(|scope| {
        stores.into_iter().for_each(|store| _ = scope.spawn(move || fill(store, rows, seconds)));
        vote(log, Duration::from_secs(seconds).div_duration_f64(TICK) as u32)
    })?;
    let [p50, p90, p99] = [50, 90, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}");
    Ok(())
}
