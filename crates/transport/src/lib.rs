//! Messages between the charter's parties, over mutual TLS 1.3.
//!
//! One thread owns an [`Endpoint`] and drives it in rounds: [`poll`](Endpoint::poll) for what has
//! arrived, [`send`](Endpoint::send) any number of messages, then [`flush`](Endpoint::flush) them
//! with one write to each connection. A round costs in proportion to the connections that had
//! something to say, however many are open. A replica can [`divide`](Endpoint::divide) its
//! connections among several endpoints, for as many threads.
//!
//! The protocol survives lost messages, so nothing here blocks or grows without bound: what does
//! not fit is dropped. [`bounds`] lists what any one party can make an endpoint hold or do.

mod account;
pub mod bounds;
mod cadence;
mod connection;
pub mod courier;
mod dials;
mod endpoint;
mod fault;
mod files;
mod frame;
mod handshakes;
mod link;
mod outbox;
mod roll;
mod slots;
mod socket;
mod staging;
mod stream;
mod tails;
mod tls;

pub use cadence::Cadence;
pub use endpoint::{Endpoint, Event, lane_of};
pub use fault::{Rejection, TransportError};
pub use files::{
    FileError, read_charter, read_key, read_proposal, read_revocation, without_keys, write_key,
    write_revocation,
};
pub use frame::{Frame, Inbox};
pub use tls::Credentials;
