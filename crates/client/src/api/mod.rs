//! What a member's program calls.

pub mod admission;
mod amend;
pub mod audit;
pub mod client;
pub mod cursor;
pub mod feed;
mod feed_rights;
mod footprint;
pub mod freeze;
mod layer;
pub mod moment;
pub mod nested;
pub mod outcome;
pub mod pace;
mod receipts;
pub mod seals;
pub mod snapshot;
pub mod status;
pub mod table_cursor;
pub mod table_scan;
mod transact;
pub mod transaction;
