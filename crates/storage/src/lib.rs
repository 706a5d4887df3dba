//! A replica's disk: the vote log, which makes its word durable, and the store, which holds what
//! has been sealed. `ledgerline_replica::{Log, Store}` say what each must do.

mod directory;
mod log;
#[cfg(feature = "store")]
mod store;

pub use directory::create as create_directory;
pub use log::{Condition, VoteLog};
#[cfg(feature = "store")]
pub use store::RocksStore;
