//! The vote log and the store, on a real disk.

mod common;
mod damaged_manifest;
mod levels;
mod log;
mod model;
mod repair;
mod store;
mod volume;

use ledgerline_protocol::Level;

/// That of the folders in `log`.
const LEVEL: Level = Level::SECOND;
