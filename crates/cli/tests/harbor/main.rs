//! Harbor on real processes: claims, their commands and routes, and the mirror.

mod billing;
mod cheating;
#[path = "../common/mod.rs"]
mod common;
mod demo;
mod exchange;
mod http;
mod mirror;
mod settling;
mod shell;
