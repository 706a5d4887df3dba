//! Traces, histories, and a checker of what clients saw against the promises.
//!
//! It depends on no other crate of this project, so that it shares no mistake with what it checks.

mod history;
mod lines;
mod trace;

pub use history::{FORGED, Final, History, Outcome, Record, Seen};
pub use lines::FormatError;
pub use trace::{Load, Misbehave, Operation, Trace, Transaction};
