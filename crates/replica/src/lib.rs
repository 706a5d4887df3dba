//! The replica's state machine: voting, agreeing, sealing and starting.
//!
//! It has no sockets, files, threads or clock. Whoever drives it goes round one loop, a *tick*:
//!
//! 1. [`Replica::receive`] everything that has arrived;
//! 2. [`Replica::step`], which does the work and returns the [`Effects`];
//! 3. [`Effects::persist`] them in the [`Log`], which is the only way to get a [`Durable`];
//! 4. [`Durable::sign`], and send the messages. Those addressed to the replica go back to step 1.
//!
//! Only step 2 needs the replica. A driver can run 3 and 4 on another thread, and there also have a
//! [`Screen`] check the next batch of messages.
//!
//! After each step the driver must also [take](Replica::take_jobs) the [`Job`]s that it has begun, run them when and
//! where it likes, and [give back](Replica::receive_done) each result before a later step.
//!
//! A driver may lend it a [`Stopwatch`]. A step that has run long then leaves the rest for the next.
//!
//! A [`Recovery`] makes a replica from what is on its disk.
//!
//! Each folder uses only those below it in this table, which `tests/layers.rs` checks.
//!
//! | folder | its state | what it does |
//! |---|---|---|
//! | `upgrade` | [`Upgrade`] | Converts the log of a stopped replica of the previous disk format |
//! | `node` | [`Replica`] | Runs the tick, and hands each message to the folder that it is for |
//! | `lifecycle` | `Lifecycle` | Starts on its peers' hand-overs, and follows changes to the charter |
//! | `sync` | `Syncer` | Copies sealed data from peers, and compares it with theirs |
//! | `epoch` | `Epochs` | Closes, seals, applies and prunes epochs |
//! | `read` | `Reads` | Answers reads and feeds |
//! | `resolve` | `Resolver` | Takes the shards' verdicts to the outcome, and finishes what stalls |
//! | `agree` | `Agreement` | Exchanges votes and acks with peers, until the shard has a verdict |
//! | `vote` | `Voter` | Admits parts, queues them for keys, and votes on them |
//! | `table` | `Table` | The transactions in flight, and every durable change to one |
//! | `context` | `Context` | What all of the above are handed: the clocks, the outbox and the four below |
//! | `admit` | `Policy` | Limits what one party can make a replica hold, do or wait for |
//! | `state` | `Ledger` | Committed data, and the locks on it |
//! | `io` | [`Effects`] | What a tick asks of its driver, and of the disk |
//! | `safety` | `Gate` | The rules that promises 1 to 3 rest on. It uses no other folder |

mod admit;
mod agree;
mod context;
mod epoch;
mod io;
mod lifecycle;
mod node;
mod read;
mod resolve;
mod safety;
mod state;
mod sync;
mod table;
mod upgrade;
mod vote;

pub use admit::{READER_JOBS, Stopwatch, most_undecided};
pub use context::{DISK_FORMAT, Inbox, PREVIOUS_DISK_FORMAT, Screen, Spare};
pub use io::{
    Change, Contention, Done, Durable, Effects, Event, Events, Job, Log, Mail, Newest, Plane,
    ROW_WORK_BYTES, RowChange, Rows, Scanned, Snapshot, SortedRows, Space, Store, StoreError,
    Visit, founding_record, is_hard_state,
};
pub use lifecycle::{Awaited, Concern, Revival};
pub use node::{Laps, Recovery, Replica};
pub use read::Disclosure;
pub use safety::revival::{RevivalMark, Witnesses};
pub use safety::rounds::{Claim, FIRST_LED_ROUND, Rounds};
pub use state::DiskUse;
pub use state::schema::{LOOKED_UP, is_history, is_looked_up};
pub use sync::{Checked, Commits, Compared, Flaw, Revocations, Salvage, SealedCopy, Tail, Tails};
pub use upgrade::{Logged, NewLog, OldFolder, READY_FOLDERS, Unfit, Upgrade};
