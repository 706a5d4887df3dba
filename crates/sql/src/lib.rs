//! Mirrors: a member's records, kept in SQLite or PostgreSQL. `docs/build/sql.md` is the guide.
//!
//! A [`Mirror`] goes in steps. Each takes one snapshot of the ledger, and has its [`Contents`] write what has changed
//! and their new place in one SQL transaction. All that matters is in the database, so a step that is cut short has
//! not happened. [`Tables`] are the contents for any table of the charter, and an application can bring its own.

mod database;
mod error;
mod mirror;
mod owner;
mod postgres;
mod tables;

pub use database::{Connection, Database, IfTaken, Table};
pub use error::Error;
pub use mirror::{Contents, Mirror, Progress, Step, is_history_gone, read_patiently};
pub use owner::Owner;
pub use tables::Tables;
