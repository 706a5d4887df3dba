//! The vote log and the store, on a real disk.

mod common;
mod damaged_manifest;
mod log;
mod model;
mod repair;
mod store;
mod volume;
