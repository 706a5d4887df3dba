//! Harbor on real processes: claims, their commands and routes, and the mirror.

mod billing;
mod boundary;
mod cheating;
mod client;
#[path = "../../crates/cli/tests/common/mod.rs"]
mod common;
mod demo;
mod documents;
mod exchange;
mod http;
mod inbox;
mod mirror;
mod operators;
mod settling;
mod shell;
