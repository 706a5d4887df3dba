//! Runs the simulator over a range of seeds.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use indicatif::ProgressBar;
use ledgerline_sim::random::{self, Sweep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// From this many seeds on, a path that none reached is a failure.
const THOROUGH_SEEDS: u64 = 10_000;

/// Simulates whole clusters under liars and faults, one for each seed, and checks every promise.
#[derive(Parser)]
struct Options {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// The first seed. From 1000000000000 on, each has a liar and an outage together. From
    /// 500000000000 and from 1500000000000, bills race against credit limits. From 2000000000000 on, each adds shards, and from 3000000000000 on splits them.
    /// From 4000000000000 these ranges repeat at level 3, with itemised parts.
    /// Add 100000000000 to one of the first eight for level 2, or 200000000000 for level 3.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Print every message and fault.
    #[arg(long)]
    trace: bool,
    /// Print only a hash of each seed's run: of the time, ends and signature of every message.
    /// A change that is meant to keep behaviour as it is must leave these as they are.
    #[arg(long)]
    fingerprints: bool,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value = "1")]
    failures: NonZeroUsize,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let seeds = options.from..options.from.saturating_add(options.seeds);
    if options.trace {
        seeds.for_each(|seed| drop(random::run(seed, true)));
        return ExitCode::SUCCESS;
    }
    // A violation is a panic, and is reported below with its seed.
    std::panic::set_hook(Box::new(|_| {}));
    let threads = options.threads.or(std::thread::available_parallelism().ok());
    let (began, bar) = (Instant::now(), ProgressBar::new(options.seeds));
    let threads = threads.map_or(1, NonZeroUsize::get);
    let sweep = random::sweep(seeds, threads, options.failures.get(), |failure| {
        bar.inc(1);
        failure.into_iter().for_each(|failure| bar.suspend(|| eprintln!("{failure}\n")));
    });
    bar.finish_and_clear();

    if options.fingerprints {
        sweep.fingerprints.iter().for_each(|(seed, hash)| println!("{seed} {hash:016x}"));
        return ExitCode::from(u8::from(!sweep.failures.is_empty()));
    }
    print_coverage(&sweep);
    println!(
        "\n{} seeds passed and {} failed: {:.1} simulated hours in {:.1} s on {threads} threads",
        sweep.passed,
        sweep.failures.len(),
        sweep.simulated.as_secs_f64() / 3_600.0,
        began.elapsed().as_secs_f64()
    );
    if let Some(first) = sweep.failures.first() {
        println!("\n{first}");
    }
    let unreached = sweep.coverage.unreached(options.from);
    let has_gaps = sweep.passed >= THOROUGH_SEEDS && !unreached.is_empty();
    if has_gaps {
        println!("\nFAILED: no seed reached {}", unreached.join("; "));
    }
    if has_gaps || !sweep.failures.is_empty() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

fn print_coverage(sweep: &Sweep) {
    println!("{:>12}  path", "reached");
    let mut counts: Vec<_> = sweep.coverage.counts().collect();
    counts.sort_by_key(|(name, _)| !name.contains(": "));
    for (name, count) in counts {
        println!("{count:>12}  {}{name}", if name.contains(": ") { "" } else { "replica: " });
    }
}
