//! The flags of `ledgerline bench`.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::ensure;
use ledgerline_adversary::{LiarKind, UnknownName};
use ledgerline_protocol::Timestamp;

use crate::faults::FaultKind;
use crate::harbor::{Archive, Attack};
use crate::pulse::Pulse;
use crate::slice::Slice;
use crate::traffic::Traffic;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Contracts {
    #[default]
    Spread,
    Everywhere,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Shards of 6 replicas.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    pub shards: u16,

    /// Members, each a client of its own [default: 340, or as many as the trace has].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub members: Option<u16>,

    /// Honest transactions offered each second. With --find-rate, the first rate to try.
    #[arg(long, default_value_t = 5_000.0, value_parser = positive)]
    pub rate: f64,

    /// Search for the highest rate at which p99 is under 250 ms and 99.9% are saved.
    #[arg(long, conflicts_with = "trace")]
    pub find_rate: bool,

    /// How long to offer load for. With --find-rate, at each rate.
    #[arg(long, default_value_t = 30.0, value_parser = positive)]
    pub seconds: f64,

    /// Offer this many times the rate from a quarter of the way through the run until half way.
    #[arg(long, default_value_t = 1.0, value_parser = positive, value_name = "X")]
    #[arg(conflicts_with_all = ["trace", "find_rate"])]
    pub surge: f64,

    /// Decides the data, the arrivals and the faults.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,

    /// The mean size of a claim or a response.
    #[arg(long, default_value_t = 1_000, value_name = "BYTES")]
    pub document_bytes: u32,

    /// Patients, of whom only those with a claim in the run are loaded.
    #[arg(long, default_value_t = 1_000_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    pub patients: u32,

    /// Claims to load beforehand, which the run takes up first. Each adds 2 to 4 records.
    #[arg(long, default_value_t = 0, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=50_000_000))]
    pub backlog: u32,

    /// Old documents, of 1 and 10 KB by turns. They are loaded first, and stay for later runs.
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with_all = ["trace", "traffic"])]
    #[arg(value_parser = clap::value_parser!(u32).range(..=50_000_000))]
    pub old_documents: u32,

    /// How many of those an earlier run has loaded into this cluster.
    #[arg(long, default_value_t = 0, value_name = "N", requires_all = ["cluster", "old_documents"])]
    pub old_loaded: u32,

    /// The share of --rate that reads any one old document, and then moves a counter.
    #[arg(long, default_value_t = 0.0, value_parser = percentage, value_name = "P")]
    #[arg(requires = "old_documents")]
    pub old_percent: f64,

    /// The share of --rate that only moves a counter, as the lesser parts of other shards' claims do.
    #[arg(long, default_value_t = 0.0, value_parser = percentage, value_name = "P")]
    #[arg(conflicts_with_all = ["trace", "traffic"])]
    pub light_percent: f64,

    /// Where contracts are kept. With `everywhere`, each shard has a copy and fewer transactions
    /// cross shards, so its figure is not the benchmark's number.
    #[arg(long, value_enum, default_value_t, conflicts_with_all = ["cluster", "trace"])]
    pub contracts: Contracts,

    /// How far below 0 each insurer's account may go, in place of Harbor's billion dollars. Payments
    /// past it are denied.
    #[arg(long, value_name = "DOLLARS", conflicts_with_all = ["cluster", "trace"])]
    pub credit_limit: Option<u32>,

    /// Give every call a transaction of its own, even if others are queued for the same key.
    #[arg(long)]
    pub no_batches: bool,

    /// Give an idempotency key to each of Harbor's calls that moves money.
    #[arg(long, conflicts_with_all = ["trace", "traffic"])]
    pub idempotency_keys: bool,

    /// Make the honest replicas this far from members and from each other, within a region. A slice
    /// adds no delay, so there it only states the distance, which sets the limit on the p99.
    #[arg(long, default_value_t = 0, value_name = "MS")]
    pub round_trip_ms: u16,

    /// The same, between two regions. Members are spread evenly over them [default: --round-trip-ms]
    #[arg(long, value_name = "MS")]
    pub region_round_trip_ms: Option<u16>,

    /// One lying replica in each shard: none, silent, slow, abort, equivocate, stale, forge,
    /// bad-signatures, bad-macs, root-per-vote, out-of-step, restless, mixed, no-queue or endless-queue.
    #[arg(long, default_value = "none", value_name = "KIND")]
    pub liars: Liars,

    /// Hostile members' share of all traffic. It comes on top of --rate.
    #[arg(long, default_value_t = 0.0, value_parser = percentage, value_name = "P")]
    pub hostile_percent: f64,

    /// How many members are hostile [default: 10%].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub hostile_members: Option<u16>,

    /// What hostile members do: stall-early, stall-late, partial, equivocate, inside-grace,
    /// part-time, flood, flood-across, freeze, junk, defect [default: all of them].
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    pub misbehave: Vec<Attack>,

    /// Transactions beyond their share, with which each member opens a flood, or defects.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub hostile_burst: u64,

    /// Also write the key that raids are aimed at, and values of 1 MiB, and report those apart.
    #[arg(long, conflicts_with_all = ["trace", "traffic"])]
    pub probes: bool,

    /// Faults to inject under load, separated by commas.
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    pub faults: Vec<FaultKind>,

    /// Offer traffic of this shape instead of the Harbor workload.
    #[arg(long, value_name = "SHAPE", conflicts_with_all = ["trace", "find_rate", "slice"])]
    pub traffic: Option<Traffic>,

    /// Replay this trace instead of the Harbor workload. Its hostile members are its own.
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,

    /// Write what each client of the trace saw to this file.
    #[arg(long, value_name = "FILE", requires = "trace")]
    pub history: Option<PathBuf>,

    /// Replay the trace this many times as fast.
    #[arg(long, default_value_t = 1.0, value_parser = positive, value_name = "X")]
    pub speed: f64,

    /// Use the cluster in this folder, and keep it. It is created, and started, if need be.
    #[arg(long, value_name = "DIR")]
    pub cluster: Option<PathBuf>,

    /// Load-generating processes on this host [default: by the rate and the number of cores].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub generators: Option<u16>,

    /// Offer this share of the load to replicas that were started by hand, on any hosts. All the
    /// slices must be given the same flags.
    #[arg(long, value_name = "I/N", requires_all = ["cluster", "results"])]
    #[arg(conflicts_with_all = ["find_rate", "trace", "faults", "liars", "json"])]
    pub slice: Option<Slice>,

    /// When the slices start the clock, in seconds since 1970 [default for 1/1: once it is ready].
    #[arg(long, value_name = "TIME", requires = "slice")]
    #[arg(value_parser = clap::value_parser!(u64).range(..1 << 40))]
    pub start_at: Option<u64>,

    /// Where the slice writes what it saw, for `ledgerline bench-merge`.
    #[arg(long, value_name = "FILE", requires = "slice")]
    pub results: Option<PathBuf>,

    /// The replicas, such as s0-5, that are run as liars at any time. They are not waited for.
    #[arg(long, value_delimiter = ',', value_name = "LIST", requires = "slice")]
    pub lying: Vec<String>,

    /// Record the input of one honest replica of the first shard in this new folder, for `ledgerline-replay`.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["find_rate", "slice"])]
    pub tape: Option<PathBuf>,

    /// Make epochs and ticks this many times as long, so that they hold as much as at so many times the rate.
    #[arg(
        long,
        default_value_t = 1,
        value_name = "X",
        requires = "tape",
        conflicts_with = "cluster"
    )]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=16))]
    pub stretch: u32,

    /// End the output with the results as one line of JSON.
    #[arg(long)]
    pub json: bool,
}

impl Options {
    /// The round trips within a region and between two, in milliseconds.
    pub(crate) fn round_trips_ms(&self) -> [u16; 2] {
        [self.round_trip_ms, self.region_round_trip_ms.unwrap_or(self.round_trip_ms)]
    }

    pub(crate) fn start_time(&self) -> Option<Timestamp> {
        self.start_at.map(|seconds| Timestamp(seconds * 1_000_000))
    }

    pub(crate) fn archive(&self) -> anyhow::Result<Archive> {
        let Options { old_documents: documents, old_loaded: loaded, .. } = *self;
        let Options { old_percent, light_percent, .. } = *self;
        ensure!(loaded <= documents, "--old-loaded is more than --old-documents");
        ensure!(old_percent == 0.0 || documents > 0, "--old-percent needs some --old-documents");
        ensure!(old_percent + light_percent <= 100.0, "the old and light calls are over 100%");
        Ok(Archive { documents, loaded, old_percent, light_percent })
    }

    pub(crate) fn pulse(&self) -> Pulse {
        Pulse { duration_us: (self.seconds * 1e6) as u64, surge: self.surge }
    }
}

/// A kind of liar, or `none`.
#[derive(Clone, Copy, Debug)]
pub struct Liars(pub Option<LiarKind>);

impl FromStr for Liars {
    type Err = UnknownName;

    fn from_str(name: &str) -> Result<Liars, UnknownName> {
        Ok(Liars(if name == "none" { None } else { Some(name.parse()?) }))
    }
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or("it must be a number above 0")
}

fn percentage(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (0.0..100.0).contains(number));
    number.ok_or("it must be at least 0, and below 100")
}
