//! Listing an index: its bounds, its order, and what to ask each shard.

pub mod bounds;
pub mod listing;
mod places;
