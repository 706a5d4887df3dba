//! Many seeds on many threads. Each run is still one thread, and the same wherever it runs.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::time::Duration;

use super::{Coverage, run};

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub violation: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "seed {} FAILED: {}", self.seed, self.violation)?;
        write!(formatter, "replay it with: ledgerline-sim --from {} --trace", self.seed)
    }
}

#[derive(Debug, Default)]
pub struct Sweep {
    pub passed: u64,
    /// In the order of their seeds. No seed before the first was skipped.
    pub failures: Vec<Failure>,
    /// Of each seed that passed.
    pub fingerprints: BTreeMap<u64, u64>,
    pub coverage: Coverage,
    pub simulated: Duration,
}

/// Runs `seeds` until they are done or `most_failures` have failed, and tells `progress` of each
/// as it ends.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    most_failures: usize,
    progress: impl Fn(Option<&Failure>) + Sync,
) -> Sweep {
    let shared = Mutex::new((seeds, Sweep::default()));
    let lock = || shared.lock().expect("nothing panics while it holds the lock");
    let next_seed = || {
        let (seeds, sweep) = &mut *lock();
        seeds.next().filter(|_| sweep.failures.len() < most_failures)
    };
    let work = || {
        while let Some(seed) = next_seed() {
            let result = catch_unwind(|| run(seed, false));
            let result = result.map_err(|panic| Failure { seed, violation: message(&*panic) });
            progress(result.as_ref().err());
            let (_, sweep) = &mut *lock();
            match result {
                Ok(summary) => {
                    sweep.passed += 1;
                    sweep.fingerprints.insert(seed, summary.fingerprint);
                    sweep.simulated += summary.simulated;
                    sweep.coverage.merge(&summary.coverage);
                }
                Err(failure) => sweep.failures.push(failure),
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut sweep = std::mem::take(&mut lock().1);
    sweep.failures.sort_by_key(|failure| failure.seed);
    sweep
}

fn message(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned()
}
