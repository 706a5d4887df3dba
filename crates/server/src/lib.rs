//! The replica process: it drives the replica's state machine with a real network, a real disk and a
//! real clock. `pipeline.rs` shows how a batch of messages passes through it.
//!
//! A replica that is told to stop warns its peers first, but puts nothing in order on its disk. It must
//! survive losing power at any moment, so the path that a crash takes is the one that every start exercises.

mod arguments;
mod clock;
mod config;
mod disk;
mod disk_watch;
mod error;
mod founding;
mod intake;
mod intercept;
mod listening;
mod load;
mod memory;
mod metrics;
mod monitor;
mod network;
mod pace;
mod pipeline;
mod planes;
pub mod process;
mod read_log;
mod remains;
mod rereading;
mod reviving;
mod seeding;
mod server;
mod stop;
mod timetable;
mod top;
mod upgrade;
mod wire;

pub use arguments::Arguments;
pub use config::Config;
pub use disk::longest_chain;
pub use error::ServerError;
pub use intercept::Intercept;
pub use memory::warm_heap;
pub use monitor::Monitor;
pub use pace::{Pace, Tick};
pub use server::{run, run_with};
pub use upgrade::UpgradeArguments;
pub use wire::Wire;
