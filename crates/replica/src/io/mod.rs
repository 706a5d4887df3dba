//! What a tick asks of its driver and of the disk, and what it knows of time and of its peers.

mod contention;
mod disk;
mod effects;
mod events;
mod jobs;
mod own_batches;
mod peers;
mod rows;
mod timers;
mod wal_record;

pub use contention::Contention;
pub(crate) use disk::Onward;
pub use disk::{
    Change, Log, Newest, ROW_WORK_BYTES, Scanned, Snapshot, Space, Store, StoreError, Visit,
};
pub use effects::{Durable, Effects, Mail};
pub use events::{Event, Events};
pub use jobs::{Done, Job, Plane};
pub(crate) use jobs::{Jobs, Ticket};
pub(crate) use own_batches::OwnBatches;
pub(crate) use peers::{BySeat, Peers};
pub use rows::{RowChange, Rows, SortedRows};
pub(crate) use timers::{Timer, Timers};
pub(crate) use wal_record::{Citation, Cited, Name, WalRecord};
pub use wal_record::{founding_record, is_hard_state};
