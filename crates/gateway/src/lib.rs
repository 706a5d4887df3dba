//! A member's own HTTP front door, and the console. `docs/build/http.md` is the guide.
//!
//! It holds the member's key and calls the one [client](ledgerline_client), so it keeps the client's
//! promises and adds none. It keeps nothing between requests but measurements: a read returns
//! versions, and a commit names the versions that it rests on.

mod access;
mod access_log;
mod caller;
mod commit;
mod connections;
mod console;
mod discretion;
mod extract;
mod feed;
mod forms;
mod guard;
mod issuer;
mod meter;
mod metrics;
mod openapi;
mod paging;
mod pool;
mod problem;
mod proofs;
mod reads;
mod routes;
mod server;
mod shared;
mod status;
mod survey;
mod table;
mod tls;
mod token;

pub use access::Access;
pub use access_log::{AccessLog, AccessLogError, note_transaction};
pub use caller::Scope;
pub use commit::idempotency_key;
pub use console::Panel;
pub use discretion::caller_may_read;
pub use extract::{Body, Parameters};
pub use guard::expect_caller;
pub use issuer::{Issuer, IssuerError, IssuerSettings};
pub use meter::Meter;
pub use problem::{Problem, ProblemType};
pub use routes::Routes;
pub use server::{Application, Gateway};
pub use tls::{Tls, TlsError};
pub use token::{Token, TokenError};

/// The forms of its JSON, which the shell's commands share.
pub mod json {
    pub use crate::commit::{Saved, Write};
    pub use crate::feed::Changed;
    pub use crate::forms::{Base64, Contents, Whole, date, version};
    pub use crate::problem::Blame;
    pub use crate::proofs::{Outcome, Verdict};
    pub use crate::reads::Item;
    pub use crate::status::{Lie, Status};
}
