//! The benchmark: it offers a workload to real processes, measures, and audits what happened.
//!
//! One process, in `trial`, turns the Harbor workload or a trace into a job, and splits it among
//! `generator` processes. They run the members' clients and only record. It then merges their
//! `facts`, and judges them in `audit` and `latency`. `testkit/bench/README.md` describes the results.
//! Across hosts, each does the same for its `slice`, and their `findings` are merged first.

mod audit;
mod backlog;
mod clock;
mod distant;
mod facts;
mod faults;
mod filler;
mod findings;
mod generator;
mod harbor;
mod job;
mod latency;
mod machine;
mod monitor;
mod options;
mod orders;
mod phases;
mod pool;
mod progress;
mod pulse;
mod report;
mod rig;
mod run;
mod search;
mod slice;
mod summary;
mod trace;
mod traffic;
mod trial;

pub use distant::{Distances, Distant};
pub use faults::Severable;
pub use generator::generate;
pub use ledgerline_tape::Taping;
pub use options::Options;
pub use report::Report;
pub use run::{merge, run, run_slice};
