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

// The tick: what comes in, and what goes out.
mod effects;
mod events;
mod heartbeat;
mod replica;
mod requests;

// The life of a transaction.
mod contradictions;
mod deciding;
mod fallback;
mod fetching;
mod finishing;
mod reading;
mod reading_ahead;
mod voting;

// What holds a hostile member back.
mod blaming;
mod budgets;
mod conduct;
mod pace;
mod sore_keys;

// The life of an epoch.
mod applying;
mod feed;
mod history;
mod sealing;
mod spilling;

// The life of a replica.
mod amending;
mod fencing;
mod hand_over;
mod recovery;
mod retiring;
mod starting;
mod witnessing;

// Copying and comparing sealed data.
mod auditing;
mod catching_up;
mod pages;
mod paging;
mod scrubbing;
mod sealed_copy;
mod stretches;

// What is kept in memory.
mod alarms;
mod claims;
mod key_filter;
mod key_map;
mod ledger;
mod peers;
mod row_cache;
mod transaction;
mod transactions;
mod unsealed;

// What is kept on disk.
mod disk;
mod errands;
mod format;
mod record;
mod rows;

pub use disk::{Change, Errand, Log, Snapshot, Store, StoreError, Visit};
pub use effects::{Durable, Effects};
pub use events::{Event, Events};
pub use format::DISK_FORMAT;
pub use reading::Disclosure;
pub use record::stale_record;
pub use recovery::Recovery;
pub use replica::Replica;
pub use sealed_copy::{Checked, Compared, Flaw, SealedCopy};
