//! A replica's disk: the vote log, which makes its word durable, and the store, which holds what
//! has been sealed. `ledgerline_replica::{Log, Store}` say what each must do.

mod arrivals;
mod aside;
#[cfg(feature = "store")]
mod backup;
mod damage;
mod data_folder;
mod directory;
mod inventory;
mod log;
mod marks;
mod pool;
mod revival;
mod seeds;
#[cfg(feature = "store")]
mod store;
#[cfg(feature = "store")]
mod upgrade;

#[cfg(feature = "store")]
pub use backup::{Backup, BackupError, Rereading, Transfer, Unread};
pub use damage::{Patience, is_damage, is_full, stays_unreadable, unless_all_fail};
pub use data_folder::{DataFolder, FolderError, Owner};
pub use log::{Condition, VoteLog};
pub use marks::Marking;
pub use pool::Pool;
pub use seeds::Seed;
#[cfg(feature = "store")]
pub use store::{DEFAULT_CACHE_BYTES, MERGING_NICENESS, RocksStore};
#[cfg(feature = "store")]
pub use upgrade::{Progress, Upgrading};
