//! A deterministic simulator of whole clusters. It runs the state machines that ship, with real
//! signatures, on virtual time, a virtual network and virtual disks.
//!
//! A [`World`] is driven by a script, as the tests in `tests/` do, or by [`random`] from one seed.
//! Either way it panics the moment that safety is lost. `README.md` lists what it checks.
//!
//! ```
//! use ledgerline_commit::Done;
//! use ledgerline_protocol::MemberId;
//! use ledgerline_sim::{Setup, World, replica};
//!
//! let mut world = World::new(Setup::default());
//! world.take_over(replica(0, 5));
//! let submission = world.put(MemberId(1), "rec/r0/patient/note", "hello");
//! assert!(matches!(world.commit(&submission), Done::Committed { fast: true, .. }));
//! world.settle();
//! ```

mod auditor;
mod dice;
mod disk;
mod jobs;
mod network;
mod node;
pub mod planted;
pub mod random;
mod scheme;
mod setup;
mod trace;
mod trade;
mod ward;
mod world;

pub use dice::Dice;
pub use disk::{DiskImage, Hardware, MemoryStore};
pub use network::{Fate, Packet, Rule, Weather};
pub use setup::{FOUNDED, Setup, client, hostile, later_key, ms, raw, replica, secret_key};
pub use trade::{CREDIT_LIMIT, trade_tables};
pub use world::{Beginning, Ticket, World};
