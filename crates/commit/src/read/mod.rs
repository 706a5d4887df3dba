//! Reading committed data, and confirming it without a vote.

mod check;
mod query;
mod quiet;

pub(crate) use check::{Checker, Share};
pub(crate) use query::Read;
pub use query::{Breadth, PARKED_FOR};
pub(crate) use quiet::QuietReads;
