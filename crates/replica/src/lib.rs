//! The replica's state machine: voting, deciding, sealing and rejoining.

mod disk;

pub use disk::{Change, Log, Store, StoreError, Visit};
