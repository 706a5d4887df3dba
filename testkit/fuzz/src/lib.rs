//! What must hold of every decoder, whatever bytes it is given.
//!
//! Each module is one target: `run` panics if the input breaks something, and otherwise says whether
//! the input was accepted; `seeds` are valid inputs to start from. libFuzzer drives them from the
//! `fuzz` folder, and `tests/mutations.rs` drives them on every test run.

pub mod charter;
pub mod claims;
pub mod message;
pub mod names;
pub mod proof;
pub mod vote_log;
pub mod x12;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]) -> bool,
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const CHARTER: Target = Target { name: "charter", run: charter::run, seeds: charter::seeds };
pub const CLAIMS: Target = Target { name: "claims", run: claims::run, seeds: claims::seeds };
pub const MESSAGE: Target = Target { name: "message", run: message::run, seeds: message::seeds };
pub const NAMES: Target = Target { name: "names", run: names::run, seeds: names::seeds };
pub const PROOF: Target = Target { name: "proof", run: proof::run, seeds: proof::seeds };
pub const VOTE_LOG: Target =
    Target { name: "vote_log", run: vote_log::run, seeds: vote_log::seeds };
pub const X12: Target = Target { name: "x12", run: x12::run, seeds: x12::seeds };
