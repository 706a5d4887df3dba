//! The library that members use.

pub use ledgerline_protocol::{Kind, TableTerms};
