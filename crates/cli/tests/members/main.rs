//! What members use, on real processes: the client, the shell and the gateway.

mod circles;
mod client;
#[path = "../common/mod.rs"]
mod common;
mod dev;
mod documents;
mod example;
mod feed;
mod http;
mod references;
mod shell;
mod sql;
mod verify;
