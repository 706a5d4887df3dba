//! A development cluster of real processes on one Linux machine.
//!
//! Everything about a cluster is in its folder, the running processes included, so one process can
//! run it while others open it, use it and inject faults:
//!
//! ```text
//! charter.toml
//! keys/m0.key  keys/s0-0.key     members' and replicas' secret keys
//! data/s0-0/                     a replica's vote log and store
//! logs/s0-0.log                  what it printed, over all its starts
//! run/s0-0.pid                   its process, while it is meant to be running
//! run/s0-0.liar                  the kind of liar that it is, if it is one
//! ```

mod cluster;
mod error;
mod folder;
mod health;
mod plan;
mod ports;
mod process;
mod topology;

pub use cluster::Cluster;
pub use error::ClusterError;
pub use plan::{LiarSeat, Plan, is_trial, trace_tables};
pub use ports::Ports;
pub use process::{Usage, die_with};
pub use topology::{Placement, Topology};
