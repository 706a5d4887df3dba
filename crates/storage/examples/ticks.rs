//! Measures the store under the rows of the Harbor workload, with the processor's caches emptied
//! between ticks as they are when many replicas share a machine. The journal quotes it.
//!
//! `ticks DOCUMENT_BYTES TRANSACTIONS`. A claim is submitted, adjudicated and paid. Each stage checks
//! that a key is absent and creates it, rewrites the claim's status, moves two index rows, and reads
//! an old record.

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use ledgerline_protocol::{Epoch, SecretKey};
use ledgerline_replica::{Change, Store};
use ledgerline_storage::RocksStore;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;

const IN_A_TICK: u64 = 64;
const IN_A_SLICE: u64 = 4 * IN_A_TICK;
const IN_AN_EPOCH: u64 = 32 * IN_A_SLICE;
const RECORD_BYTES: usize = 330;
const INDEX_ROW_BYTES: usize = 45;
const STAGES: [&str; 3] = ["claim", "response", "payment"];

/// How many claims are submitted between one stage of a claim and the next.
const LAG: u64 = 2 * IN_AN_EPOCH;

fn cpu_us(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn timed(total_us: &mut f64, work: impl FnOnce()) {
    let start = cpu_us(ClockId::ThreadCPUTime);
    work();
    *total_us += cpu_us(ClockId::ThreadCPUTime) - start;
}

/// The claim that a transaction is about, and its stage.
fn subject(transaction: u64) -> (u64, usize) {
    let stage = transaction % 3;
    (transaction / 3 + (2 - stage) * LAG, stage as usize)
}

/// A claim's patient, provider and payer.
fn parties(claim: u64) -> [u64; 3] {
    let draw = claim.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    [draw % 999_983, draw % 293, draw % 41]
}

fn key(table: &str, claim: u64) -> Vec<u8> {
    let [patient, provider, payer] = parties(claim);
    format!("d{table}/r1/p{patient}/m{provider}/m{payer}/{claim}").into_bytes()
}

fn index_keys(claim: u64, stage: usize) -> [Vec<u8>; 2] {
    let ([patient, provider, payer], second) = (parties(claim), claim / (IN_AN_EPOCH / 3));
    [("provider", provider, payer), ("payer", payer, provider)].map(|(by, one, other)| {
        format!("dstatus.by_{by}/1/m{one}/{stage}/{second:020}/r1/p{patient}/m{other}/{claim}")
            .into_bytes()
    })
}

fn slice(end: u64, document_bytes: usize) -> Vec<Change> {
    let put = |key, bytes| Change::Put { key, value: vec![1; bytes] };
    let mut rows = Vec::new();
    for (claim, stage) in (end - IN_A_SLICE..end).map(subject) {
        let bytes = if stage < 2 { document_bytes } else { RECORD_BYTES };
        rows.extend([
            put(key(STAGES[stage], claim), bytes),
            put(key("status", claim), RECORD_BYTES),
        ]);
        rows.extend(index_keys(claim, stage).map(|key| put(key, INDEX_ROW_BYTES)));
        let stale = stage.checked_sub(1).into_iter().flat_map(|stage| index_keys(claim, stage));
        rows.extend(stale.map(|key| Change::Delete { key }));
    }
    rows
}

fn main() -> Result<(), Box<dyn Error>> {
    let [document_bytes, count] = &env::args().skip(1).collect::<Vec<_>>()[..] else {
        return Err("say `DOCUMENT_BYTES TRANSACTIONS`".into());
    };
    let (document_bytes, count): (usize, u64) = (document_bytes.parse()?, count.parse()?);
    let directory = TempDir::new()?;
    let mut store = RocksStore::open(&directory, SecretKey::from_seed([0; 32]).row_key())?;
    let mut other_work = vec![0u8; 2 << 20];
    let (mut miss, mut hit, mut write, mut behind) = (0.0, 0.0, 0.0, Duration::ZERO);
    let began = Instant::now();
    for end in (IN_A_TICK..=count).step_by(IN_A_TICK as usize) {
        black_box(&mut other_work).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
        let get_all = |keys: Vec<Vec<u8>>| keys.iter().for_each(|key| drop(store.get(None, key)));
        let new = (end - IN_A_TICK..end).map(subject).map(|(it, stage)| key(STAGES[stage], it));
        let new = new.collect();
        timed(&mut miss, || get_all(new));
        let old = (0..IN_A_TICK).map(|_| key("status", rand::random_range(0..end / 3 + 2 * LAG)));
        let old = old.collect();
        timed(&mut hit, || get_all(old));
        if end % IN_A_SLICE == 0 {
            let (batch, start) = (slice(end, document_bytes), Instant::now());
            while store.is_behind() {
                thread::sleep(Duration::from_millis(1));
            }
            behind += start.elapsed();
            timed(&mut write, || store.write(batch));
        }
        if end % IN_AN_EPOCH == 0 {
            store.pin(Epoch(end / IN_AN_EPOCH));
            store.unpin(Epoch(end / IN_AN_EPOCH) - 60);
        }
    }
    let background = cpu_us(ClockId::ProcessCPUTime) - cpu_us(ClockId::ThreadCPUTime);
    let [miss, hit, write, background] = [miss, hit, write, background].map(|us| us / count as f64);
    print!("µs each: miss {miss:.2}, hit {hit:.2}, write {write:.2}, background {background:.2}");
    print!("; behind for {behind:.1?} of {:.1?}", began.elapsed());
    for (file, field) in [("/proc/self/io", "wchar"), ("/proc/self/status", "VmHWM")] {
        let text = fs::read_to_string(file)?;
        text.lines().filter(|line| line.starts_with(field)).for_each(|line| print!("; {line}"));
    }
    println!();
    Ok(store.check()?)
}
