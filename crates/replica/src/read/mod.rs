//! Answering reads and feeds.

mod feed;
mod prefetch;
mod serve;

pub(crate) use prefetch::prefetch;
pub use serve::Disclosure;
pub(crate) use serve::Reads;
