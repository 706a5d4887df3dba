//! Answering reads, checks of reads, and feeds.

mod check;
mod errands;
mod feed;
mod feed_cache;
mod key_list;
mod line;
mod old_indexes;
mod priority;
mod serve;
mod table_keys;
mod table_pages;
mod table_pass;
mod table_scan;

pub(crate) use check::CheckRequest;
pub(crate) use old_indexes::Deriver;
pub use serve::Disclosure;
pub(crate) use serve::Reads;
