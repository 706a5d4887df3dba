//! Measures what `journal/storage.md` quotes, in the temporary directory.
//!
//! `measure log WRITERS GROUP_BYTES`, or `measure store VALUE_BYTES TOTAL_MEGABYTES`.

use std::error::Error;
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use ledgerline_protocol::{Epoch, SecretKey};
use ledgerline_replica::{Change, Log, Store};
use ledgerline_storage::{RocksStore, VoteLog};
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;

const SYNCS: u64 = 1_500;
const GETS: u64 = 50_000;

type Outcome = Result<(), Box<dyn Error>>;

fn main() -> Outcome {
    match &env::args().skip(1).collect::<Vec<_>>()[..] {
        [what, writers, bytes] if what == "log" => log(writers.parse()?, bytes.parse()?),
        [what, bytes, total] if what == "store" => store(bytes.parse()?, total.parse()?),
        _ => Err("say `log WRITERS GROUP_BYTES` or `store VALUE_BYTES TOTAL_MEGABYTES`".into()),
    }
}

/// Of the whole process, background threads included.
fn cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn log(writers: usize, bytes: usize) -> Outcome {
    let writers: Vec<_> = (0..writers).map(|_| thread::spawn(move || time_syncs(bytes))).collect();
    let mut times = Vec::new();
    for writer in writers {
        times.extend(writer.join().expect("a writer panicked")?);
    }
    times.sort();
    let [median, p99, worst] =
        [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    let cpu = cpu_us() / times.len() as f64;
    println!("sync: {cpu:.0} µs of CPU, median {median:.1?}, p99 {p99:.1?}, worst {worst:.1?}");
    Ok(())
}

fn time_syncs(bytes: usize) -> io::Result<Vec<Duration>> {
    let directory = TempDir::new()?;
    let (mut log, _) = VoteLog::open(&directory, |_| {})?;
    let record = vec![1; bytes];
    let time_sync = |number| {
        let start = Instant::now();
        log.append(Epoch(number), &record)?;
        log.sync()?;
        log.prune(Epoch(number) - 100)?;
        Ok(start.elapsed())
    };
    (0..SYNCS).map(time_sync).collect()
}

fn store(bytes: u64, megabytes: u64) -> Outcome {
    let key = |row: u64| format!("d{:040x}", row.wrapping_mul(0x9e37_79b9_7f4a_7c15)).into_bytes();
    let directory = TempDir::new()?;
    let mut store = RocksStore::open(&directory, SecretKey::from_seed([0; 32]).row_key())?;
    let rows = (megabytes << 20) / bytes / 100 * 100;
    for first in (0..rows).step_by(100) {
        let put = |row| Change::Put { key: key(row), value: vec![1; bytes as usize] };
        store.write((first..first + 100).map(put).collect());
    }
    thread::sleep(Duration::from_secs(2));
    print!("µs of CPU: put {:.1}", cpu_us() / rows as f64);
    for (name, first) in [("hit", 0), ("miss", rows)] {
        let start = cpu_us();
        (0..GETS).for_each(|_| drop(store.get(None, &key(first + rand::random_range(0..rows)))));
        print!(", {name} {:.1}", (cpu_us() - start) / GETS as f64);
    }
    for (file, field) in [("/proc/self/io", "wchar"), ("/proc/self/status", "VmHWM")] {
        let text = fs::read_to_string(file)?;
        text.lines().filter(|line| line.starts_with(field)).for_each(|line| print!("; {line}"));
    }
    println!();
    Ok(store.check()?)
}
