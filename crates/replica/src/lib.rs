//! The replica's state machine: voting, deciding, sealing and rejoining.
//!
//! It has no sockets, files, threads or clock. Whoever drives it goes round one loop, a *tick*:
//!
//! 1. [`Replica::receive`] everything that has arrived;
//! 2. [`Replica::step`], which does the work and returns the [`Effects`];
//! 3. [`Effects::persist`] them in the [`Log`], which is the only way to get a [`Durable`];
//! 4. [`Durable::sign`], and send the messages. Those addressed to the replica go back to step 1.
//!
//! A [`Recovery`] makes a replica from what is on its disk.

// The life of a transaction.
mod conduct;
mod deciding;
mod fallback;
mod fetching;
mod finishing;
mod reading;
mod reading_ahead;
mod requests;
mod retiring;
mod voting;

// The life of an epoch.
mod applying;
mod feed;
mod history;
mod sealing;
mod spilling;

// The life of a replica.
mod amending;
mod auditing;
mod catching_up;
mod hand_over;
mod pages;
mod paging;
mod recovery;
mod scrubbing;
mod sealed_copy;
mod starting;
mod witnessing;

// What they keep their state in.
mod alarms;
mod blaming;
mod budgets;
mod claims;
mod disk;
mod effects;
mod errands;
mod events;
mod format;
mod key_filter;
mod key_map;
mod ledger;
mod pace;
mod peers;
mod record;
mod replica;
mod row_cache;
mod rows;
mod sore_keys;
mod stretches;
mod transaction;
mod transactions;
mod unsealed;

pub use disk::{Change, Errand, Log, Snapshot, Store, StoreError, Visit};
pub use effects::{Durable, Effects};
pub use events::{Event, Events};
pub use format::DISK_FORMAT;
pub use reading::Disclosure;
pub use record::stale_record;
pub use recovery::Recovery;
pub use replica::Replica;
pub use sealed_copy::{Checked, Compared, Flaw, SealedCopy};
