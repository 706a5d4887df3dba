//! The attackers that Ledgerline is tested against: replicas that lie, and clients that misbehave.
//!
//! They are pure state machines, deterministic for a seed, so the simulator and real processes run
//! the same ones. They hold real keys and act only on the wire: no honest code knows of them.

mod hostile;
mod liar;
mod raid;
mod recent;

pub use hostile::{Hostile, Misbehaviour};
pub use liar::{Liar, LiarKind};
pub use raid::{Campaign, Raid, Raider, Volley, open_key};

/// A name that is not one of those listed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("\"{given}\" is not one of: {known}")]
pub struct UnknownName {
    given: String,
    known: String,
}

/// Finds the one of `all` that displays as `name`.
fn named<T: Copy + ToString>(all: &[T], name: &str) -> Result<T, UnknownName> {
    all.iter().copied().find(|one| one.to_string() == name).ok_or_else(|| UnknownName {
        given: name.to_owned(),
        known: all.iter().map(T::to_string).collect::<Vec<_>>().join(", "),
    })
}
