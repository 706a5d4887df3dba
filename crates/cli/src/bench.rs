//! `ledgerline bench` and `bench-merge`, and the two kinds of process that the first starts beside
//! replicas and liars.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
pub use ledgerline_bench::Options as Arguments;
use ledgerline_bench::{Distances, Distant, Report, Severable, Taping};
use ledgerline_transport::read_charter;

pub fn run(arguments: Arguments) -> Result<()> {
    let binary = std::env::current_exe()?;
    match &arguments.results {
        Some(results) => ledgerline_bench::run_slice(&binary, &arguments, results),
        None => show(&ledgerline_bench::run(&binary, &arguments)?, arguments.json),
    }
}

#[derive(clap::Args)]
pub struct MergeArguments {
    /// The charter of the cluster that was measured.
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,

    /// End the output with the results as one line of JSON.
    #[arg(long)]
    json: bool,

    /// What each slice wrote with --results.
    #[arg(required = true)]
    results: Vec<PathBuf>,
}

pub fn merge(arguments: MergeArguments) -> Result<()> {
    let charter = read_charter(&arguments.charter)?;
    show(&ledgerline_bench::merge(&charter, &arguments.results)?, arguments.json)
}

fn show(report: &Report, json: bool) -> Result<()> {
    write!(io::stdout(), "{report}")?;
    if json {
        writeln!(io::stdout(), "{}", report.to_json())?;
    }
    if report.violations > 0 {
        // With no error message, which would come after the JSON where both streams are captured.
        std::process::exit(1);
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct GeneratorArguments {
    /// The cluster's folder.
    cluster: PathBuf,
    /// The path of its job and of its facts, without their extensions.
    files: PathBuf,
}

pub fn run_generator(arguments: GeneratorArguments) -> Result<()> {
    ledgerline_bench::generate(&arguments.cluster, &arguments.files)
}

#[derive(clap::Args)]
pub struct ReplicaArguments {
    /// A file that says whom the replica is cut off from: replicas, members or everyone.
    #[arg(long, value_name = "FILE")]
    switch: PathBuf,

    /// How far it is from members and from other replicas in its region.
    #[arg(long, default_value_t = 0, value_name = "MS")]
    round_trip_ms: u64,

    /// How far it is from the rest.
    #[arg(long, default_value_t = 0, value_name = "MS")]
    region_round_trip_ms: u64,

    #[command(flatten)]
    taping: Taping,

    #[command(flatten)]
    replica: ledgerline_server::Arguments,
}

pub fn run_replica(arguments: ReplicaArguments) -> Result<()> {
    let config = arguments.replica.config()?;
    let me = config.replica().context("the key is not a replica's")?;
    let distances = Distances {
        within: Duration::from_millis(arguments.round_trip_ms),
        between: Duration::from_millis(arguments.region_round_trip_ms),
    };
    let severable = Severable::new(me, arguments.switch);
    let distant = Distant::new(me, &config.charter, severable, distances);
    arguments.taping.run(config, distant)
}
