//! What is written differently from level 3, and only from then.

use std::collections::BTreeSet;
use std::fs;
use std::ops::ControlFlow;

use ledgerline_protocol::{Epoch, Level, SecretKey};
use ledgerline_replica::{Change, Log, Store};
use ledgerline_storage::{Condition, RocksStore, VoteLog};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::common::{Image, Scratch, eventually};

const LEVEL: Level = Level::THIRD;

#[expect(clippy::duplicate_mod, reason = "the same tests, in the other format")]
#[path = "log.rs"]
mod log;

const REPEATED_BYTES: usize = 50_000;

/// A log whose records each have a sync of their own, and differ only in their numbers.
struct Repeating {
    scratch: Scratch,
    written: Vec<Vec<u8>>,
}

impl Repeating {
    /// Checks that all is there, and goes on until it is `done`.
    fn resume(&mut self, done: impl Fn(&Repeating) -> bool) {
        let mut replayed = Vec::new();
        let opened = VoteLog::open(&self.scratch, |record| replayed.push(record.to_vec()));
        let (mut log, condition) = opened.unwrap();
        assert!(condition == Condition::Intact && replayed == self.written);
        eventually(|| {
            let mut record = vec![0; REPEATED_BYTES];
            StdRng::seed_from_u64(1).fill_bytes(&mut record);
            record[..8].copy_from_slice(&(256 * self.written.len()).to_le_bytes());
            log.append(Epoch(1), &record).unwrap();
            log.sync().unwrap();
            self.written.push(record);
            done(self)
        });
    }

    /// The segment and the offset where the last sync ended.
    fn end(&self) -> [u64; 2] {
        let note = fs::read(self.scratch.path().join("synced")).unwrap();
        [0, 1].map(|place| u64::from_le_bytes(note.as_chunks().0[place]))
    }

    fn versions(&self) -> BTreeSet<u8> {
        let image = Image::take(self.scratch.path());
        image.names(".segment").iter().map(|name| image.0[name][8]).collect()
    }
}

#[test]
fn a_log_changes_its_format_once_its_folder_is_at_level_3_and_keeps_all_its_records() {
    let mut log = Repeating { scratch: Scratch::at(Level::SECOND), written: Vec::new() };
    log.resume(|log| log.end()[0] == 2);
    assert_eq!(log.versions(), [3].into());
    log.scratch.raise_to(Level::THIRD);
    log.resume(|log| log.end()[0] == 4);
    assert_eq!(log.versions(), [3, 4].into());
    for _ in 0..3 {
        let enough = log.written.len() + 2;
        log.resume(|log| log.written.len() == enough);
    }
}

#[test]
fn what_one_sync_repeats_of_an_earlier_one_is_not_written_again() {
    let mut log = Repeating { scratch: Scratch::at(Level::THIRD), written: Vec::new() };
    log.resume(|log| log.written.len() == 10);
    let [segment, offset] = log.end();
    assert!(segment == 0 && offset < 2 * REPEATED_BYTES as u64, "{segment}, {offset}");
    log.resume(|_| true);
}

#[test]
fn history_is_compressed_only_from_level_3_and_reads_the_same() {
    const ROW_BYTES: usize = 100_000;
    let scratch = Scratch::at(Level::SECOND);
    let open = || RocksStore::open(&scratch, SecretKey::from_seed([0; 32]).row_key()).unwrap();
    let blob_bytes = || {
        let image = Image::take(scratch.path());
        image.names(".blob").iter().map(|name| image.0[name].len()).sum::<usize>()
    };
    let rows = [b"h1", b"h2"].map(|key| (key.to_vec(), vec![key[1]; ROW_BYTES]));
    let mut store = open();
    for (epoch, (key, value)) in (1..).map(Epoch).zip(rows.clone()) {
        store.write(vec![Change::Put { key, value }]);
        store.pin(epoch);
        store.flush();
        eventually(|| store.durable() == Some(epoch));
        assert_eq!(blob_bytes() / ROW_BYTES, 1, "the first row is whole, and the second is not");
        scratch.raise_to(Level::THIRD);
    }
    drop(store);

    let (store, mut scanned) = (open(), Vec::new());
    store.scan(None, b"h", b"i", &mut |key, value| {
        scanned.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    });
    assert!(scanned == rows);
    assert!(rows.iter().all(|(key, value)| store.get(None, key).as_ref() == Some(value)));
}
