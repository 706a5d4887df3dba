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
//! Only [`Error::Unknown`] leaves any doubt. After every other error, the call has had no effect.

mod audit;
mod batch;
mod callers;
mod chain;
mod client;
mod clock;
mod concurrency;
mod credit;
mod cursor;
mod driver;
mod error;
mod feed;
mod idempotency;
mod listing;
mod queues;
mod read_cache;
mod read_write_set;
mod reading;
mod run;
mod seals;
mod sending;
mod setback;
mod snapshot;
mod status;
mod transact;
mod transaction;
mod vault;

pub use audit::{ShardAudit, Verdict};
pub use callers::on_behalf_of;
pub use client::{Client, Outcome};
pub use cursor::Cursor;
pub use error::{Error, Expiry, Outage};
pub use feed::{Feed, Start};
pub use ledgerline_protocol::{
    Change, Charter, ClockOffset, Entry, Epoch, Fields, Header, Health, IDEMPOTENCY_TABLE, Key,
    KeyRange, Kind, MemberId, Proof, ProofKind, Proposal, Reason, Refusal, ReplicaId, SecretKey,
    ShardId, Stamp, Stranded, Submission, TableTerms, Timestamp, TransactionId, Value, Verified,
    Violation, Write, limits,
};
pub use ledgerline_secrecy as secrecy;
pub use ledgerline_transport::{FileError, read_charter, read_key};
pub use listing::{Listed, Listing};
pub use reading::RangeRead;
pub use snapshot::Snapshot;
pub use status::{ClusterStatus, ReplicaStatus, ShardStatus};
pub use transact::{Commit, Options, Saved};
pub use transaction::Transaction;
pub use vault::{SETTLING, Vault, VaultError, secrecy_tables};
