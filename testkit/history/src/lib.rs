//! Traces, histories, and checkers of what clients saw against the promises.
//!
//! [`check`] knows only what the clients knew; [`serial`] also knows the serial order. This crate
//! depends on no other of this project, so that it shares no mistake with what it checks.

mod anomaly;
mod check;
mod counter;
pub mod examples;
mod generate;
mod graph;
mod history;
mod ideal;
mod lines;
mod rules;
pub mod serial;
mod trace;

pub use anomaly::{Anomaly, Dependency, Link, Observer, Rule};
pub use check::check;
pub use generate::{Workload, generate};
pub use history::{FORGED, Final, History, Outcome, Record, Seen};
pub use ideal::ideal_history;
pub use lines::FormatError;
pub use trace::{Load, Misbehave, Operation, Trace, Transaction};
