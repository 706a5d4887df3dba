//! Times reads from a cold disk, in the store of a replica that is stopped. The page on sizing quotes it.
//!
//! `cold_reads DATA/store KEY_FILE` reads the documents that `ledgerline bench --old-documents` has loaded.

use std::collections::BTreeMap;
use std::error::Error;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use ledgerline_protocol::SecretKey;
use ledgerline_replica::Store;
use ledgerline_storage::RocksStore;
use rustix::fs::{Advice, fadvise};

const READS: usize = 4_000;

/// The rows of the first region's old documents go on with eight hexadecimal digits.
const ROWS: &str = "donce/r0/archive";

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

fn any_document(store: &RocksStore) -> Option<Vec<u8>> {
    let (from, before) = (format!("{ROWS}{:08x}", rand::random::<u32>()), format!("{ROWS}g"));
    let mut found = None;
    store.scan(None, from.as_bytes(), before.as_bytes(), &mut |key, _| {
        found = Some(key.to_vec());
        ControlFlow::Break(())
    });
    found
}

fn drop_cached(folder: &str) -> Outcome {
    for file in fs::read_dir(folder)? {
        // A merge may have removed it meanwhile.
        if let Ok(file) = fs::File::open(file?.path()) {
            fadvise(file, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}

fn main() -> Outcome {
    let [_, folder, key_file] = &Vec::from_iter(env::args())[..] else {
        return Err("give the store's folder, and its replica's key file".into());
    };
    let key = SecretKey::from_hex(fs::read_to_string(key_file)?.trim()).ok_or("that is no key")?;
    let store = RocksStore::open(folder, key.row_key())?;
    let keys = Vec::from_iter((0..READS).filter_map(|_| any_document(&store)));
    drop(store);

    drop_cached(folder)?;
    let began = Instant::now();
    let store = RocksStore::open(folder, key.row_key())?;
    print!("it opened in {:.1?}", began.elapsed());
    while store.is_counting() {
        thread::sleep(Duration::from_millis(10));
    }
    println!(", and knew its keys after {:.1?}", began.elapsed());

    drop_cached(folder)?;
    let mut by_kilobytes = BTreeMap::<_, Vec<_>>::new();
    for key in keys {
        let began = Instant::now();
        let row = store.get(None, &key).ok_or("a document has gone")?;
        by_kilobytes.entry(row.len() / 1_000).or_default().push(began.elapsed());
    }
    for (kilobytes, mut times) in by_kilobytes {
        times.sort_unstable();
        let [p50, p99] = [50, 99].map(|rank| times[times.len() * rank / 100]);
        println!("{} reads of {kilobytes} KB: p50 {p50:.0?}, p99 {p99:.0?}", times.len());
    }
    Ok(store.check()?)
}
