//! The library that members use.
//!
//! A [`Client`] runs a closure as a strictly serializable transaction, runs it again if it
//! conflicts, and returns once it holds a verified proof that the transaction is saved.
//!
//! ```no_run
//! use ledgerline_client::{Client, Error, Options, Transaction};
//!
//! async fn pay(client: &Client, invoice: &str) -> Result<(), Error> {
//!     let transfer = |transaction: Transaction| async move {
//!         if transaction.get("rec/r0/m7/frozen").await?.is_none() {
//!             transaction.add("acct/m3/main", -120);
//!             transaction.add("acct/m7/main", 120);
//!         }
//!         Ok(())
//!     };
//!     let options = Options::idempotent(invoice).with_request("pay m7 120");
//!     match client.transact_with(options, transfer).await {
//!         Ok(saved) => println!("saved at attempt {}", saved.attempts),
//!         Err(Error::AlreadySaved { .. }) => println!("an earlier run has paid it"),
//!         Err(error) => return Err(error),
//!     }
//!     Ok(())
//! }
//! ```
//!
//! Only [`Error::Unknown`] leaves any doubt. After every other error, the call has had no effect. An
//! [`Explanation`] gives the key behind a conflict or a denial.
//!
//! Each module uses only those below it, and a test checks the order.
//!
//! | module | its one idea |
//! |---|---|
//! | `opening` | starting a client from a member's files |
//! | `vault` | encrypting records, and keeping names out of their keys |
//! | `api` | what a member's program calls: transactions, snapshots, feeds and audits |
//! | `attempt` | running a closure, attempt by attempt, with the cache, the turns and the batches |
//! | `index` | the bounds and the order of a listing, and what it asks each shard |
//! | `link` | the way to the replicas: drivers, the chain of charters and the clock |
//! | `control` | retries, the concurrency limit and the queues, as state machines with no I/O |
//! | `time`, `error` | the clocks, and every way in which a call can fail |

mod api;
mod attempt;
// It is public only for the simulator.
#[doc(hidden)]
pub mod control;
mod error;
mod index;
mod link;
mod opening;
mod time;
mod vault;

pub use api::admission::Admission;
pub use api::audit::{ShardAudit, Verdict};
pub use api::client::Client;
pub use api::cursor::Cursor;
pub use api::feed::{Feed, Start};
pub use api::freeze::{FreezeError, FreezeOptions, Freezing, FrozenKey, ShardFreezing, freeze};
pub use api::moment::Moment;
pub use api::nested::Nested;
pub use api::outcome::Outcome;
pub use api::pace::{Pace, Turn, in_parallel, worker_threads};
pub use api::seals::snapshot_after;
pub use api::snapshot::Snapshot;
pub use api::status::{ClusterStatus, ReplicaStatus, ShardStatus};
pub use api::table_cursor::TableCursor;
pub use api::table_scan::{TableProgress, TableScan};
pub use api::transaction::Transaction;
pub use attempt::holding::hides_names;
pub use attempt::{
    Doubt, Options, Saved, is_loaded_mark, loaded_mark, request_shards, twinned_record, twins,
};
pub use control::Window;
pub use error::{Error, Expiry, Outage};
pub use index::bounds::{TimeSpan, parse_time};
pub use index::listing::{Listed, Listing};
pub use ledgerline_protocol::{
    Authorship, BadField, Change, Charter, ClockOffset, Culprit, Disclosure, Entry, Epoch, Fields,
    Header, Health, IDEMPOTENCY_TABLE, Key, KeyRange, Kind, LOADER, Level, Load, MemberId, Op,
    Proof, ProofKind, Proposal, Reason, Refusal, ReplicaId, Revocation, SecretKey, ShardId, Stamp,
    Stranded, Submission, TableRow, TableTerms, Terms, Timestamp, TransactionId, Value, Verified,
    Violation, Write, limits,
};
pub use ledgerline_secrecy as secrecy;
pub use ledgerline_transport::{FileError, read_charter, read_key, read_revocation};
#[doc(hidden)]
pub use link::{Asked, Meter};
pub use link::{Attempt, Commit, Explanation, Present, RangeRead, ReplyTime, on_behalf_of};
pub use vault::{
    Draft, FormerRole, NotSaved, SETTLING, Vault, VaultError, decrypt_parts, past_records,
    secrecy_tables,
};
