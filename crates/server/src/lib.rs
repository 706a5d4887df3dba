//! The replica process: one thread that drives the replica's state machine with a real network, a
//! real disk and a real clock.

mod config;
mod intercept;

pub use config::Config;
pub use intercept::Intercept;
