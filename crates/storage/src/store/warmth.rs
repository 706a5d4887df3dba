//! Whether reads are coming from memory or from the disk, judged by how long they take.
//!
//! RocksDB cannot say, because most of the memory in question is the kernel's page cache.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

/// A read from memory takes a tenth of this, and one from the quickest disk takes longer.
const SLOW: Duration = Duration::from_micros(70);

/// The store is cold while more than one read in so many is slow. A read from memory is slow too
/// if its thread loses the processor meanwhile, but that is much rarer.
const SLOW_ONE_IN: u32 = 32;

/// A slow read adds to the debt, and a quick one takes from it. Its bound is how soon it is forgotten.
const COLD_DEBT: u32 = 8 * SLOW_ONE_IN;
const MOST_DEBT: u32 = 16 * COLD_DEBT;

#[derive(Default)]
pub struct Warmth {
    debt: AtomicU32,
}

impl Warmth {
    pub fn observe<T>(&self, read: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = read();
        self.note(began.elapsed());
        result
    }

    /// Threads may overwrite each other's notes, which leaves a fair sample.
    fn note(&self, took: Duration) {
        let debt = self.debt.load(Ordering::Relaxed);
        let debt = if took > SLOW { debt + SLOW_ONE_IN } else { debt.saturating_sub(1) };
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
    fn it_goes_by_how_many_reads_are_slow_and_not_by_how_slow() {
        let warmth = Warmth::default();
        for (one_in, took, is_cold) in
            [(100, 1_000 * SLOW, false), (10, 2 * SLOW, true), (100, 1_000 * SLOW, false)]
        {
            for read in 0..10_000 {
                warmth.note(if read % one_in == 0 { took } else { SLOW / 10 });
            }
            assert_eq!(warmth.is_cold(), is_cold);
        }
    }
}
