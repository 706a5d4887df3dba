//! What members use, on real processes: the client, the shell and the gateway.

mod circles;
mod client;
#[path = "../common/mod.rs"]
mod common;
mod dev;
mod documents;
mod example;
#[allow(dead_code, reason = "each test binary uses only some of this")]
#[path = "../harbor/exchange.rs"]
mod exchange;
mod feed;
mod http;
mod references;
mod shell;
mod verify;
