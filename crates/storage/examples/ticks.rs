//! Measures the store under a replica's load, with the processor's caches emptied between ticks as
//! they are when many replicas share a machine. `journal/store-costs.md` quotes it.
//!
//! `ticks DOCUMENT_BYTES PARTS`. Each part creates a key, every other one a document, and updates a
//! record; every third one also reads a record that is not at hand.

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};
use std::{env, fs};

use ledgerline_protocol::Epoch;
use ledgerline_replica::{Change, Store};
use ledgerline_storage::RocksStore;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;

const PARTS_IN_A_TICK: u64 = 120;
const PARTS_IN_A_SLICE: u64 = 4 * PARTS_IN_A_TICK;
const PARTS_IN_AN_EPOCH: u64 = 16 * PARTS_IN_A_SLICE;
const RECORD_BYTES: usize = 200;

fn cpu_us(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn timed(total_us: &mut f64, work: impl FnOnce()) {
    let start = cpu_us(ClockId::ThreadCPUTime);
    work();
    *total_us += cpu_us(ClockId::ThreadCPUTime) - start;
}

fn key(table: &str, part: u64) -> Vec<u8> {
    format!("d{table}/r1/{:016x}/{part}", part.wrapping_mul(0x9e37_79b9_7f4a_7c15)).into_bytes()
}

fn slice(end: u64, document_bytes: usize) -> Vec<Change> {
    let mut rows = Vec::new();
    for part in end - PARTS_IN_A_SLICE..end {
        rows.push((key("claim", part), if part % 2 == 0 { document_bytes } else { RECORD_BYTES }));
        rows.push((key("status", part / 2), RECORD_BYTES));
    }
    rows.sort();
    rows.into_iter().map(|(key, bytes)| Change::Put { key, value: vec![1; bytes] }).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [document_bytes, parts] = &env::args().skip(1).collect::<Vec<_>>()[..] else {
        return Err("say `DOCUMENT_BYTES PARTS`".into());
    };
    let (document_bytes, parts): (usize, u64) = (document_bytes.parse()?, parts.parse()?);
    let directory = TempDir::new()?;
    let mut store = RocksStore::open(&directory)?;
    let mut other_work = vec![0u8; 8 << 20];
    let (mut miss, mut hit, mut write, mut longest) = (0.0, 0.0, 0.0, Duration::ZERO);
    for end in (PARTS_IN_A_TICK..=parts).step_by(PARTS_IN_A_TICK as usize) {
        black_box(&mut other_work).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
        let get_all = |keys: Vec<Vec<u8>>| keys.iter().for_each(|key| drop(store.get(None, key)));
        let new = (end - PARTS_IN_A_TICK..end).map(|part| key("claim", part)).collect();
        timed(&mut miss, || get_all(new));
        let old = (0..PARTS_IN_A_TICK / 3).map(|_| key("status", rand::random_range(0..end / 2)));
        let old = old.collect();
        timed(&mut hit, || get_all(old));
        if end % PARTS_IN_A_SLICE == 0 {
            let (batch, start) = (slice(end, document_bytes), Instant::now());
            timed(&mut write, || store.write(batch));
            longest = longest.max(start.elapsed());
        }
        if end % PARTS_IN_AN_EPOCH == 0 {
            store.pin(Epoch(end / PARTS_IN_AN_EPOCH));
            store.unpin(Epoch(end / PARTS_IN_AN_EPOCH) - 60);
        }
    }
    let background = cpu_us(ClockId::ProcessCPUTime) - cpu_us(ClockId::ThreadCPUTime);
    let [miss, hit, write, background] = [miss, hit, write, background].map(|us| us / parts as f64);
    print!("µs a part: miss {miss:.2}, hit {hit:.2}, write {write:.2}, background {background:.2}");
    print!("; longest write {longest:.0?}");
    for (file, field) in [("/proc/self/io", "wchar"), ("/proc/self/status", "VmHWM")] {
        let text = fs::read_to_string(file)?;
        text.lines().filter(|line| line.starts_with(field)).for_each(|line| print!("; {line}"));
    }
    println!();
    Ok(store.check()?)
}
