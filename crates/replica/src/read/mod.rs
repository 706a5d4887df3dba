//! Answering reads, checks of reads, and feeds.

mod check;
mod feed;
mod line;
mod prefetch;
mod serve;
mod table_pages;
mod table_scan;

pub(crate) use check::CheckRequest;
pub(crate) use prefetch::Prefetcher;
pub use serve::Disclosure;
pub(crate) use serve::Reads;
