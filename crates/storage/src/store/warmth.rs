//! Whether reads are coming from memory or from the disk.
//!
//! RocksDB cannot say, because most of the memory in question is the kernel's page cache.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

/// No disk is as quick as this, so only after a longer read is the kernel asked.
const QUICK: Duration = Duration::from_micros(40);

/// The store is cold while more than one read in so many goes to the disk.
const MISSES_ONE_IN: u32 = 32;

/// A miss adds to the debt, and a hit takes from it. Its bound is how soon it is forgotten.
const COLD_DEBT: u32 = 8 * MISSES_ONE_IN;
const MOST_DEBT: u32 = 16 * COLD_DEBT;

/// The bytes that this thread has had from any disk.
fn bytes_from_disk() -> Option<u64> {
    thread_local!(static COUNTS: Option<File> = File::open("/proc/thread-self/io").ok());
    let mut text = [0; 256];
    let length = COUNTS.with(|counts| counts.as_ref()?.read_at(&mut text, 0).ok())?;
    let mut lines = str::from_utf8(&text[..length]).ok()?.lines();
    lines.find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
}

/// Whether this thread has read from a disk since it last asked. Time alone would not tell: on a
/// busy or a virtual machine, many reads from memory take as long.
fn has_read_from_disk() -> bool {
    thread_local!(static BEFORE: Cell<Option<u64>> = const { Cell::new(None) });
    let bytes = bytes_from_disk();
    BEFORE.replace(bytes) != bytes
}

#[derive(Default)]
pub struct Warmth {
    debt: AtomicU32,
}

impl Warmth {
    pub fn observe<T>(&self, read: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = read();
        self.note(began.elapsed() > QUICK && has_read_from_disk());
        result
    }

    /// Threads may overwrite each other's notes, which leaves a fair sample.
    fn note(&self, missed: bool) {
        let debt = self.debt.load(Ordering::Relaxed);
        let debt = if missed { debt + MISSES_ONE_IN } else { debt.saturating_sub(1) };
        self.debt.store(debt.min(MOST_DEBT), Ordering::Relaxed);
    }

    pub fn is_cold(&self) -> bool {
        self.debt.load(Ordering::Relaxed) > COLD_DEBT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_share_of_reads_that_miss() {
        let warmth = Warmth::default();
        for (one_in, is_cold) in [(100, false), (10, true), (100, false)] {
            (0..10_000).for_each(|read| warmth.note(read % one_in == 0));
            assert_eq!(warmth.is_cold(), is_cold);
        }
    }

    #[test]
    fn reads_that_are_slow_for_another_reason_do_not_make_it_cold() {
        let warmth = Warmth::default();
        (0..50).for_each(|_| warmth.observe(|| std::thread::sleep(10 * QUICK)));
        assert!(!warmth.is_cold());
    }
}
